//! Deleting the fragments of a shard's dead segments.
//!
//! A segment stays on the replicated dead list until every holder that is up has deleted its part, so a new
//! manager just carries on. A holder that is down finds out by its own sweep when it returns.
//! The segment also stays until its writer's fence has passed it, so that it is never admitted again.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use larkfs_base::{NodeId, Segment, SegmentId};
use larkfs_manager::Manager;
use larkfs_meta::Redirect;
use larkfs_store::{Delete, slot_of};
use larkfs_stripe::Fragment;

use crate::Cleaner;

const SEGMENTS_PER_ROUND_MAX: usize = 1024;
/// Lets deaths gather into one round, and reads that are under way finish.
const GATHERING_TIME: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const DELETE_TIME_MAX: Duration = Duration::from_secs(5);

impl Cleaner {
    pub(crate) async fn reap(self, manager: Rc<Manager>) -> Result<(), Redirect> {
        let host = self.0.view.host();
        let mut from = SegmentId::default();
        loop {
            let changed = manager.segments_changed().notified();
            let dead = manager.applied(|state| state.dead_segments(from, SEGMENTS_PER_ROUND_MAX)).await;
            if dead.is_empty() && from == SegmentId::default() {
                changed.await;
                host.sleep(GATHERING_TIME).await;
                continue;
            }
            from = dead.get(SEGMENTS_PER_ROUND_MAX - 1).map_or(SegmentId::default(), |last| last.id);

            let ids = || dead.iter().map(|it| it.id);
            let unfenced: BTreeSet<SegmentId> =
                manager.applied(|state| ids().filter(|&id| !state.is_fenced(id)).collect()).await;
            let fencing = self.fences_past(manager.shard(), unfenced.iter().copied());
            let (undeleted, fences) = join(self.delete_everywhere(&dead), fencing).await;
            let fence_of: BTreeMap<NodeId, SegmentId> =
                fences.iter().map(|&it| (it.writer.node, it)).collect();
            let is_passed = |id: &SegmentId| fence_of.get(&id.writer.node).is_some_and(|fence| id < fence);
            let is_done =
                |id: &SegmentId| !undeleted.contains(id) && (!unfenced.contains(id) || is_passed(id));
            let deleted: Vec<_> = ids().filter(is_done).collect();
            if deleted.is_empty() {
                // A holder or writer that has just died keeps these on the list, and must not hold up the next to die.
                let _or_retry = host.timeout(RETRY_PAUSE, changed).await;
                host.sleep(GATHERING_TIME).await;
                continue;
            }
            manager
                .record(|draft| {
                    fences.iter().for_each(|&fence| draft.raise_fence(fence));
                    deleted.iter().for_each(|&id| draft.forget_dead(id));
                })
                .await?;
            host.meters().add("cleaner_segments_deleted", deleted.len() as u64);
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
            let delete = Delete(fragments);
            view.rpc().call(holder, &delete, DELETE_TIME_MAX).await.err().map(|_| delete.0)
        }));
        undeleted.extend(failures.await.into_iter().flatten().flatten().map(|fragment| fragment.segment.id));
        undeleted
    }
}
