//! Noticing a last fragment that never came, even if its writer has died.
//!
//! A little after a node stores a fragment, or as soon as its writer's lease ends, it asks the owners of the
//! stripe's next two whether they have theirs. Two, because one of those who would ask may have been the
//! writer. This costs nothing while nothing is written, however much is stored.
//!
//! While the writer lives, a fragment that is late is its business: it alone knows whether the save has been confirmed, and
//! whether another disk keeps the fragment. So the question is only put again, until the writer has had its time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Instant, NodeId};
use larkfs_host::Signal;
use larkfs_store::{DELIVERY_TIME_MAX, Lacking, slot_of};
use larkfs_stripe::Fragment;

use crate::{Repair, Stage};

/// Long enough for a last fragment to arrive by itself, as nearly all do.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const UNCHECKED_MAX: usize = 65_536;

/// This node's fragments, each with the time from which a neighbour that is absent is overdue.
type Watched = BTreeMap<Fragment, Instant>;

/// Those whose neighbours have yet to be seen.
#[derive(Default)]
struct Unchecked {
    fragments: RefCell<Watched>,
    grew: Signal,
}

impl Unchecked {
    fn add(&self, ours: Fragment, overdue_at: Instant) {
        if self.fragments.borrow().len() < UNCHECKED_MAX {
            self.fragments.borrow_mut().insert(ours, overdue_at);
            self.grew.notify();
        }
    }
}

impl Repair {
    pub(crate) async fn check_on_neighbours(self) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let newer = Rc::new(Unchecked::default());
        let (arrivals, clock) = (newer.clone(), host.clone());
        self.0.store.on_stored(move |fragment| arrivals.add(fragment, clock.now() + DELIVERY_TIME_MAX));
        loop {
            newer.grew.wait_until(|| !newer.fragments.borrow().is_empty()).await;
            let (mut older, due) = (newer.fragments.take(), host.now() + SETTLING_TIME);
            while host.until(due, view.map_changed().notified()).await.is_ok() {
                older.retain(|&ours, _| !self.remind_if_writer_has_gone(ours));
                newer.fragments.borrow_mut().retain(|&ours, _| !self.remind_if_writer_has_gone(ours));
            }
            host.spawn(self.clone().check_beside(older, newer.clone()));
        }
    }

    fn remind_if_writer_has_gone(&self, ours: Fragment) -> bool {
        let has_gone = self.0.view.map().has_ended(ours.segment.id.writer);
        if has_gone {
            self.beside(ours).for_each(|theirs| self.0.reminders.add(theirs));
        }
        has_gone
    }

    fn beside(&self, ours: Fragment) -> impl Iterator<Item = Fragment> {
        self.0.store.has(ours).then(|| next_two(ours)).into_iter().flatten()
    }

    /// They are almost surely there, so nothing counts as missing until that has been confirmed.
    async fn check_beside(self, watched: Watched, unchecked: Rc<Unchecked>) {
        let (view, absences) = (&self.0.view, &self.0.absences);
        let mut by_owner: BTreeMap<NodeId, BTreeSet<Fragment>> = BTreeMap::new();
        let mut askers: BTreeMap<Fragment, (Fragment, Instant)> = BTreeMap::new();
        for (&ours, &overdue_at) in &watched {
            for theirs in self.beside(ours) {
                if let Some(slot) = slot_of(&view.map(), theirs).filter(|it| view.map().is_up(it.node)) {
                    by_owner.entry(slot.node).or_default().insert(theirs);
                    askers.insert(theirs, (ours, overdue_at));
                }
            }
        }
        let check = async |(owner, fragments): (NodeId, BTreeSet<Fragment>)| {
            let ask = Lacking {
                map_version: view.map().version,
                fragments: Vec::from_iter(fragments),
                mend: false,
            };
            let doubted = match view.rpc().call(owner, &ask, ANSWER_TIME_MAX).await {
                Ok(Ok(lacking)) => lacking.into_iter().filter(|it| askers.contains_key(it)).collect(),
                _ => ask.fragments,
            };
            let has_writer = |it: &Fragment| !view.map().has_ended(it.segment.id.writer);
            let (late, overdue): (BTreeSet<_>, _) =
                doubted.into_iter().partition(|it| has_writer(it) && view.host().now() < askers[it].1);
            late.iter().for_each(|theirs| unchecked.add(askers[theirs].0, askers[theirs].1));
            let absent = absences.confirm(overdue, Stage::Uncommitted).await;
            let of_live =
                absences.confirm(absent.iter().copied().filter(has_writer).collect(), Stage::Live).await;
            for theirs in absent {
                match has_writer(&theirs) && !of_live.contains(&theirs) {
                    true => unchecked.add(askers[&theirs].0, askers[&theirs].1),
                    false => self.0.reminders.add(theirs),
                }
            }
        };
        join_all(by_owner.into_iter().map(check)).await;
    }
}

pub fn next_two(ours: Fragment) -> impl Iterator<Item = Fragment> {
    let count = ours.segment.layout.fragments() as u8;
    [1, 2].into_iter().map(move |step| Fragment { index: (ours.index + step) % count, ..ours })
}
