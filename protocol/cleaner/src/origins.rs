//! Which dead segments a shard's unreadable files may yet be copied back from.
//!
//! After a restore, the bytes of a lost segment may be whole only where the cleaner had them from. An operator may accept
//! the loss before they have been copied, so those segments are kept for as long as the loss has a record.

use std::collections::BTreeSet;

use larkfs_base::SegmentId;
use larkfs_manager::Manager;
use larkfs_shard::State;

use crate::Cleaner;

/// Each may have thousands of origins, and the node's lock is held meanwhile.
const LOSSES_PER_STEP: usize = 16;

impl Cleaner {
    /// Those of `candidates` that are an origin of a segment which is recorded as unreadable.
    pub(crate) async fn origins_of_losses(
        &self,
        manager: &Manager,
        candidates: &BTreeSet<SegmentId>,
    ) -> BTreeSet<SegmentId> {
        let (mut from, mut found) = (SegmentId::default(), BTreeSet::new());
        while found.len() < candidates.len() {
            let step = |state: State<'_>| {
                let losses = state.losses(from, LOSSES_PER_STEP);
                let origins = losses.iter().flat_map(|loss| state.moves_into(loss.segment));
                let ids = origins.map(|it| it.from.segment.id).filter(|id| candidates.contains(id));
                Some((losses.last()?.segment.id, BTreeSet::from_iter(ids)))
            };
            let Some((last, ids)) = manager.applied(step).await else { break };
            from = last.successor();
            found.extend(ids);
            self.0.view.host().give_way().await;
        }
        found
    }
}
