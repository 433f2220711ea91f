//! A manager's word on whether segments are live, dead, or still undecided.
//!
//! A segment that the shard has never admitted may be an orphan, or may be committed a moment from now. The
//! manager settles that by committing a fence, below which it will admit none of that writer's segments. The
//! fence alone makes deletion safe. Asking the writer where to put it only spares the writer from saving twice.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{LeaseId, NodeId, SegmentId, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_log::LowestPending;
use larkfs_manager::Manager;
use larkfs_meta::Redirect;
use larkfs_shard::Fate;
use serde::{Deserialize, Serialize};

use crate::Cleaner;

const WRITER_ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// The reply has the fate of each, in order.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct AskFates {
    pub shard: ShardId,
    pub segments: Vec<SegmentId>,
    pub complaint: bool,
}

impl Request for AskFates {
    const METHOD: Method = Method(Service::Cleaner, 2);
    type Reply = Result<Vec<Fate>, Redirect>;
}

impl Cleaner {
    pub(crate) fn serve_fates(&self) {
        let cleaner = self.clone();
        self.0.managers.serve(
            |ask: &AskFates| (ask.shard, ask.complaint),
            move |manager, ask| cleaner.clone().fates_for_sweep(manager, ask.segments),
        );
    }

    /// Backups of different ages may hold a file's bytes where its shard no longer has them, or does not yet. So nothing from
    /// before the cluster last started is swept until the shard is known to have no unreadable file, or an operator has
    /// accepted their loss. Such files may be kept for years, so then only what they might be copied back from stays.
    async fn fates_for_sweep(
        self,
        manager: Rc<Manager>,
        segments: Vec<SegmentId>,
    ) -> Result<Vec<Fate>, Redirect> {
        let started_at = self.0.view.map().started_at;
        let summary = manager.applied(|state| state.loss_summary()).await;
        let mut fates = self.clone().fates(manager.clone(), segments.clone()).await?;
        let not_live = segments.iter().zip(&fates).filter(|&(_, &fate)| fate != Fate::Live);
        let not_live = Vec::from_iter(not_live.map(|(&id, _)| id));
        let origins = self.origins_of_losses(&manager, &not_live.iter().copied().collect()).await;
        let pinned = manager.pinned_among(&not_live).await;
        for (id, fate) in segments.iter().zip(&mut fates).filter(|(id, _)| {
            !larkfs_base::planted("restored-bytes-are-swept") || id.writer.epoch > started_at
        }) {
            let is_old = id.writer.epoch < started_at;
            if is_old && summary.verified_through < started_at {
                *fate = Fate::Open;
            } else if is_old && summary.lost + summary.unavailable > 0 || origins.contains(id) {
                *fate = Fate::Live;
            } else if pinned.contains(id) {
                *fate = Fate::Open;
            }
        }
        Ok(fates)
    }

    pub(crate) async fn fates(
        self,
        manager: Rc<Manager>,
        segments: Vec<SegmentId>,
    ) -> Result<Vec<Fate>, Redirect> {
        // Only the real shard knows, and a copy of it may yet turn up.
        if self.0.view.map().is_placeholder(manager.shard()) {
            return Ok(vec![
                if larkfs_base::planted("placeholders-sweep") { Fate::Dead } else { Fate::Live };
                segments.len()
            ]);
        }
        let fates = || manager.applied(|state| segments.iter().map(|&id| state.fate(id)).collect::<Vec<_>>());
        if larkfs_base::planted("free-without-fence") {
            return Ok(fates()
                .await
                .into_iter()
                .map(|it| if it == Fate::Open { Fate::Dead } else { it })
                .collect());
        }
        let open = segments.iter().zip(fates().await).filter(|&(_, fate)| fate == Fate::Open);
        let fences = self.fences_past(manager.shard(), open.map(|(&id, _)| id)).await;
        if !fences.is_empty() {
            manager.record(|draft| fences.iter().for_each(|&it| draft.raise_fence(it))).await?;
            self.0.view.host().meters().add("cleaner_fences", 1);
        }
        Ok(fates().await)
    }

    /// At most one fence for each writer of `unfenced`, which passes the earliest of its segments at least.
    pub(crate) async fn fences_past(
        &self,
        shard: ShardId,
        unfenced: impl Iterator<Item = SegmentId>,
    ) -> Vec<SegmentId> {
        let mut earliest: BTreeMap<NodeId, SegmentId> = BTreeMap::new();
        for id in unfenced {
            earliest.entry(id.writer.node).and_modify(|it| *it = id.min(*it)).or_insert(id);
        }
        let fences = join_all(earliest.into_values().map(|id| self.fence_past(shard, id))).await;
        fences.into_iter().flatten().collect()
    }

    /// A fence above `open` that overtakes no live writer, if there is one.
    async fn fence_past(&self, shard: ShardId, open: SegmentId) -> Option<SegmentId> {
        let (view, writer) = (&self.0.view, open.writer);
        if view.is_client_responsive(writer.node)
            && let Ok(Some(lowest)) =
                view.rpc().call(writer.node, &LowestPending(shard), WRITER_ANSWER_TIME_MAX).await
        {
            return (lowest > open && lowest.writer.node == writer.node).then_some(lowest);
        }
        let past_its_lease =
            SegmentId { writer: LeaseId { epoch: writer.epoch.checked_add(1)?, ..writer }, counter: 0 };
        view.map().has_ended(writer).then_some(past_its_lease)
    }
}
