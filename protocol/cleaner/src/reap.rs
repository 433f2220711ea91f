//! Deleting the fragments of a shard's dead segments.
//!
//! A segment stays on the replicated dead list until every holder that is up has deleted its part, so a new
//! manager just carries on. A holder that is down finds out by its own sweep when it returns.
//! The segment also stays until its writer's fence has passed it, so that it is never admitted again.
//!
//! Rounds overlap, so that one holder with a slow or hung disk keeps no room from coming free on the others.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{join, join_all, select};
use futures::{StreamExt, TryStreamExt};
use larkfs_base::{NodeId, Segment, SegmentId};
use larkfs_host::Signal;
use larkfs_manager::Manager;
use larkfs_meta::Redirect;
use larkfs_shard::State;
use larkfs_store::{Delete, slot_of};
use larkfs_stripe::Fragment;

use crate::Cleaner;
use crate::pressure::Pressure;

const SEGMENTS_PER_ROUND_MAX: usize = 1024;
/// No further round starts while so many are under way.
const SEGMENTS_AT_ONCE_MAX: usize = 2 * SEGMENTS_PER_ROUND_MAX;
/// Lets deaths gather into one round, and reads that are under way finish.
const GATHERING_TIME: Duration = Duration::from_millis(100);
/// When writers are about to wait. Each copy of the cleaner then needs the room that the last one has won.
const DIRE_GATHERING_TIME: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const DELETE_TIME_MAX: Duration = Duration::from_secs(5);

/// The segments of the rounds that are under way.
#[derive(Default)]
struct Busy {
    ids: RefCell<BTreeSet<SegmentId>>,
    shrank: Signal,
}

impl Cleaner {
    pub(crate) async fn reap(self, manager: Rc<Manager>) -> Result<(), Redirect> {
        let (host, busy) = (self.0.view.host(), Busy::default());
        let (rounds, started) = mpsc::unbounded();
        let starting = async {
            let mut from = SegmentId::default();
            loop {
                busy.shrank.wait_until(|| busy.ids.borrow().len() < SEGMENTS_AT_ONCE_MAX).await;
                let changed = select(manager.segments_changed().notified(), busy.shrank.notified());
                let mut dead =
                    manager.applied(|state| state.dead_segments(from, SEGMENTS_PER_ROUND_MAX)).await;
                let next = dead.get(SEGMENTS_PER_ROUND_MAX - 1).map(|last| last.id);
                let is_whole_list =
                    std::mem::replace(&mut from, next.unwrap_or_default()) == SegmentId::default();
                dead.retain(|segment| busy.ids.borrow_mut().insert(segment.id));
                let is_idle = dead.is_empty();
                if !is_idle {
                    let _the_receiver_lives_as_long = rounds.unbounded_send(dead);
                }
                if next.is_none() && is_whole_list {
                    changed.await;
                }
                if next.is_none() || is_idle {
                    let is_dire = Pressure::now(&self.0.view).is_dire();
                    host.sleep(if is_dire { DIRE_GATHERING_TIME } else { GATHERING_TIME }).await;
                }
            }
        };
        let finishing = started.map(Ok).try_for_each_concurrent(None, async |dead: Vec<Segment>| {
            // A holder or writer that has just died keeps some on the list, and so does a pin.
            if !self.delete_and_forget(&manager, &dead).await? {
                host.sleep(RETRY_PAUSE).await;
            }
            dead.iter().for_each(|segment| _ = busy.ids.borrow_mut().remove(&segment.id));
            busy.shrank.notify();
            Ok(())
        });
        select(pin!(starting), pin!(finishing)).await.factor_first().0
    }

    /// Returns whether all of `dead` are off the list.
    async fn delete_and_forget(&self, manager: &Manager, dead: &[Segment]) -> Result<bool, Redirect> {
        let ids = || dead.iter().map(|it| it.id);
        let unfenced: BTreeSet<SegmentId> =
            manager.applied(|state| ids().filter(|&id| !state.is_fenced(id)).collect()).await;
        let fencing = self.fences_past(manager.shard(), unfenced.iter().copied());
        let is_moved = |state: State<'_>| Vec::from_iter(ids().filter(|&id| state.is_moved_from(id)));
        let mut undeleted = self.kept_for_a_restore(manager, &manager.applied(is_moved).await).await;
        undeleted.extend(manager.pinned_among(&Vec::from_iter(ids())).await);
        let doomed = Vec::from_iter(dead.iter().copied().filter(|it| !undeleted.contains(&it.id)));
        let (failed, fences) = join(self.delete_everywhere(&doomed), fencing).await;
        undeleted.extend(failed);
        let fence_of: BTreeMap<NodeId, SegmentId> = fences.iter().map(|&it| (it.writer.node, it)).collect();
        let is_passed = |id: &SegmentId| fence_of.get(&id.writer.node).is_some_and(|fence| id < fence);
        let is_done = |id: &SegmentId| !undeleted.contains(id) && (!unfenced.contains(id) || is_passed(id));
        let deleted: Vec<_> = ids().filter(is_done).collect();
        if !deleted.is_empty() {
            manager
                .record(|draft| {
                    fences.iter().for_each(|&fence| draft.raise_fence(fence));
                    deleted.iter().for_each(|&id| draft.forget_dead(id));
                })
                .await?;
            self.0.view.host().meters().add("cleaner_segments_deleted", deleted.len() as u64);
        }
        Ok(deleted.len() == dead.len())
    }

    /// A shard may have been backed up between a move and the deletion. Its files may then be whole only in the old segment.
    ///
    /// So those of the `moved` that are from before the last start of the whole cluster stay until it is known what the shard
    /// has lost, unless room is short. The origins of what it has lost stay in any case.
    async fn kept_for_a_restore(&self, manager: &Manager, moved: &[SegmentId]) -> BTreeSet<SegmentId> {
        let summary = manager.applied(|state| state.loss_summary()).await;
        let started_at = self.0.view.map().started_at;
        let earlier = moved.iter().copied().filter(|id| id.writer.epoch < started_at).collect();
        match summary.verified_through < started_at && Pressure::now(&self.0.view).is_easy() {
            true => earlier,
            false => self.origins_of_losses(manager, &earlier).await,
        }
    }

    /// Returns the segments that a holder who is up may still have.
    pub(crate) async fn delete_everywhere(&self, dead: &[Segment]) -> BTreeSet<SegmentId> {
        let view = &self.0.view;
        let mut by_holder: BTreeMap<NodeId, Vec<Fragment>> = BTreeMap::new();
        let mut undeleted = BTreeSet::new();
        for fragment in dead.iter().flat_map(|&segment| Fragment::all_of(segment)) {
            let map = view.map();
            let Some(slot) = slot_of(&map, fragment) else {
                undeleted.insert(fragment.segment.id);
                continue;
            };
            for holder in slot.holders().filter(|&node| map.is_up(node)) {
                by_holder.entry(holder).or_default().push(fragment);
            }
        }
        let failures = join_all(by_holder.into_iter().map(async |(holder, fragments)| {
            view.rpc()
                .call(holder, &Delete(fragments.clone()), DELETE_TIME_MAX)
                .await
                .err()
                .map(|_| fragments)
        }));
        undeleted.extend(failures.await.into_iter().flatten().flatten().map(|fragment| fragment.segment.id));
        undeleted
    }
}
