//! A manager's part in snapshots. Nobody tells it of one, so an idle shard commits nothing until a snapshot is read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use larkfs_base::{Epoch, Ino};
use larkfs_map::{Catalog, HistorySpace, Weights, with_parity};
use larkfs_meta::Redirect;
use larkfs_shard::{Past, State, Weight};

use crate::Manager;

const REPORT_PAUSE: Duration = Duration::from_millis(100);

/// All of the catalog that trimming goes by.
#[derive(PartialEq)]
struct Outline {
    latest: Epoch,
    kept: BTreeSet<Epoch>,
    pinned: BTreeSet<Epoch>,
}

impl Outline {
    fn of(catalog: &Catalog) -> Outline {
        let kept = BTreeSet::from_iter(catalog.snapshots.keys().copied());
        let pinned = kept.iter().copied().filter(|&it| catalog.is_firm(it)).collect();
        Outline { latest: catalog.head.latest, kept, pinned }
    }

    /// The epochs whose old records may be of no use now, or of another kind, after having been in line with `earlier`.
    fn doubtful_since(&self, earlier: &Outline) -> Vec<Range<Epoch>> {
        let above = |epoch: &Epoch| Epoch(epoch.0.saturating_add(1));
        let until_next =
            |from, among: &BTreeSet<Epoch>| from..*among.range(from..).next().unwrap_or(&Epoch::END);
        let dropped = earlier.kept.difference(&self.kept).map(|&it| until_next(it, &self.kept));
        let repinned = earlier.pinned.symmetric_difference(&self.pinned);
        let repinned = repinned.map(|it| *it..until_next(above(it), &self.pinned).end);
        let all = dropped.chain(repinned).chain([above(&earlier.latest)..Epoch::END]);
        let join = |a: Range<Epoch>, b: Range<Epoch>| {
            if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) }
        };
        all.sorted_by_key(|it| it.start).coalesce(join).collect()
    }
}

impl Manager {
    /// Returns once the applied state has all that the snapshot holds. It never changes after that, so it may be read
    /// with no token, and with no place on the roll.
    pub async fn seal(&self, snapshot: Epoch) -> Result<(), Redirect> {
        self.view.fetch_map_until(|map| map.catalog.head.latest >= snapshot).await;
        if self.sealed.get() < snapshot {
            self.record(|draft| draft.enter_epoch()).await?;
            self.unblocked
                .wait_until(|| {
                    self.prepared.borrow().values().all(|(it, _)| it.epoch >= snapshot)
                        || larkfs_base::planted("snapshots-ignore-intents")
                })
                .await;
            self.sealed.update(|sealed| sealed.max(snapshot));
        }
        Ok(())
    }

    /// After [`seal`](Self::seal), this does the same for a file's extents.
    pub async fn seal_contents(&self, ino: Ino) -> Result<(), Redirect> {
        if self.applied(|state| state.has_pending(ino)).await {
            self.merge_pending(ino).await?;
            self.barrier().await?;
        }
        Ok(())
    }

    /// `None` if the snapshot has been dropped.
    pub fn past<'a>(&self, state: State<'a>, snapshot: Epoch) -> Option<Past<'a>> {
        state.at(snapshot).filter(|_| !self.view.map().catalog.is_dropped(snapshot))
    }

    /// What has been trimmed is remembered only for the term, so that a shard with nothing to trim commits nothing.
    pub(crate) async fn trim_history(self: Rc<Self>) -> Result<(), Redirect> {
        let outline = || Outline::of(&self.view.map().catalog);
        self.view.map_changed().wait_until(|| outline().latest > Epoch::default()).await;
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        let mut done = outline();
        self.trim(Epoch::default()..Epoch::END).await?;
        loop {
            let next = self.view.map_changed().wait_for(|| Some(outline()).filter(|it| *it != done)).await;
            for epochs in next.doubtful_since(if larkfs_base::planted("dropped-snapshots-are-not-trimmed") {
                &next
            } else {
                &done
            }) {
                self.trim(epochs).await?;
            }
            done = next;
        }
    }

    async fn trim(&self, epochs: Range<Epoch>) -> Result<(), Redirect> {
        self.view.update_report(|report| report.history.shards_trimming += 1);
        scopeguard::defer!(self.view.update_report(|report| report.history.shards_trimming -= 1));
        let mut from = None;
        loop {
            let step = self.draft(self.host().wall_clock(), |draft| draft.trim(&epochs, from.as_ref()));
            let (next, batch, effects) = step.await;
            if !batch.is_empty() {
                self.host().meters().add("manager_trim_steps", 1);
                self.shortage.trimmed_at.set(Some(self.host().now()));
                self.propose(batch, &effects).await?;
            }
            let Some(next) = next else { return Ok(()) };
            from = Some(next);
        }
    }

    /// Which snapshots hold what the shard keeps for them.
    pub(crate) async fn weigh(&self) -> Weight {
        let (catalog, mut all, mut after) = (self.view.map().catalog.clone(), Weight::default(), None);
        let births = self.applied(|state| state.births(&catalog)).await;
        loop {
            let (weight, last) = self.applied(|state| state.weigh(&catalog, &births, after.as_ref())).await;
            all.stored.absorb(weight.stored);
            all.records.absorb(weight.records);
            if last.is_none() {
                return all;
            }
            after = last;
            self.host().give_way().await;
        }
    }

    /// This shard's part of the answer to [`larkfs_map::Weigh`].
    pub(crate) async fn weights(&self) -> Result<Weights, Redirect> {
        self.barrier().await?;
        let Weight { stored, records } = self.weigh().await;
        let replicas = self.view.map().shard(self.shard).map_or(1, |it| it.replicas.len());
        Ok(Weights {
            shards: vec![self.shard],
            stored,
            records: records.clone().times(replicas as u64),
            short_shards: Vec::from_iter(self.as_short_shard(records)),
        })
    }

    pub(crate) async fn report_history(self: Rc<Self>) {
        let replace = |old: HistorySpace, new: HistorySpace| {
            self.view.update_report(|report| {
                let all = &mut report.history;
                all.scheduled_bytes = all.scheduled_bytes - old.scheduled_bytes + new.scheduled_bytes;
                all.pinned_bytes = all.pinned_bytes - old.pinned_bytes + new.pinned_bytes;
                self.host().meters().set("manager_scheduled_history_bytes", all.scheduled_bytes);
            })
        };
        let mut reported =
            scopeguard::guard(HistorySpace::default(), |last| replace(last, HistorySpace::default()));
        self.view.map_changed().wait_until(|| self.view.map().catalog.head.latest > Epoch::default()).await;
        loop {
            let changed = self.segments_changed.notified();
            let held = self.applied(|state| state.held()).await;
            let [scheduled_bytes, pinned_bytes] =
                [held.scheduled_bytes, held.pinned_bytes].map(|it| with_parity(it, &self.view.map()));
            let space = HistorySpace { scheduled_bytes, pinned_bytes, ..HistorySpace::default() };
            replace(std::mem::replace(&mut *reported, space), space);
            changed.await;
            self.host().sleep(REPORT_PAUSE).await;
        }
    }
}
