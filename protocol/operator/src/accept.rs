//! Accepting the losses that the shards have recorded.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{SegmentId, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_manager::Manager;
use larkfs_map::View;
use larkfs_meta::Redirect;
use larkfs_shard::{Fate, Loss, LossKind, State};
use serde::{Deserialize, Serialize};

use crate::{CALLS_AT_ONCE_MAX, Operator};

const RECORDS_PER_STEP: usize = 256;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(4);
/// Every shard has just answered, so one that is late now is only slow. To ask them all again would slow it more.
const PROOF_TIME_MAX: Duration = Duration::from_secs(20);

/// What came of one round of acceptance, in one shard or in all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// Segments whose loss had not been accepted before.
    pub segments: u64,
    /// Shards that did not answer, or are still finding out what they have lost. It is not zero while names are being mended.
    pub shards_pending: u64,
    pub are_names_pending: bool,
    /// Unreadable segments of which more may yet be copied back, by now or from nodes that are down.
    pub segments_unsalvaged: u64,
}

impl Acceptance {
    /// Whether no file that is unreadable now can come back, unless a disk turns up that nobody waits for.
    pub fn is_final(self) -> bool {
        self.shards_pending == 0 && self.segments_unsalvaged == 0
    }
}

#[derive(Serialize, Deserialize)]
struct AcceptLosses {
    shard: ShardId,
    /// The shard counts as pending until it has looked into the suspicions up to this version of the map.
    last_suspicion: u64,
    needs_quorum: bool,
    complaint: bool,
}

impl Request for AcceptLosses {
    const METHOD: Method = Method(Service::Operator, 8);
    type Reply = Result<Acceptance, Redirect>;
}

impl Operator {
    /// Accepts every loss that is on record now, except those that a node which is only down may undo.
    /// The files stay, and reads of their lost parts go on failing.
    ///
    /// A deposed manager could find no record, and so say that nothing is left to wait for. To rule that out takes a commit in
    /// every shard, and this is called again and again while the cluster mends. So only a round that seems final is proved.
    pub async fn accept_losses(&self) -> Acceptance {
        let first = self.ask_every_shard(false).await;
        if !first.is_final() {
            return first;
        }
        let proved = self.ask_every_shard(true).await;
        Acceptance { segments: proved.segments.saturating_add(first.segments), ..proved }
    }

    async fn ask_every_shard(&self, needs_quorum: bool) -> Acceptance {
        let limit = if needs_quorum { PROOF_TIME_MAX } else { ANSWER_TIME_MAX };
        let (shards, last_suspicion) = (self.view.map().shards.len(), self.view.map().last_suspicion());
        let ask = async |shard| {
            let request = |complaint| AcceptLosses { shard, last_suspicion, needs_quorum, complaint };
            let reply = self.view.host().timeout(limit, self.managers.router().call(shard, request));
            reply
                .await
                .ok()
                .and_then(Result::ok)
                .unwrap_or(Acceptance { shards_pending: 1, ..Acceptance::default() })
        };
        let replies = stream::iter((0..=u16::MAX).map(ShardId).take(shards)).map(ask);
        let add = async |all: Acceptance, one: Acceptance| Acceptance {
            segments: all.segments.saturating_add(one.segments),
            shards_pending: all.shards_pending.saturating_add(one.shards_pending),
            are_names_pending: self.view.map().names_doubted_at.is_some(),
            segments_unsalvaged: all.segments_unsalvaged.saturating_add(one.segments_unsalvaged),
        };
        let mut all = replies.buffer_unordered(CALLS_AT_ONCE_MAX).fold(Acceptance::default(), add).await;
        all.shards_pending = all.shards_pending.max(all.are_names_pending.into());
        all
    }

    pub(crate) fn serve_acceptance(&self) {
        let view = self.view.clone();
        self.managers.serve(
            |ask: &AcceptLosses| (ask.shard, ask.complaint),
            move |manager, ask| accept(view.clone(), manager, ask),
        );
    }
}

async fn accept(view: View, manager: Rc<Manager>, ask: AcceptLosses) -> Result<Acceptance, Redirect> {
    if ask.needs_quorum {
        manager.barrier().await?;
    }
    let is_pending =
        manager.applied(|state| state.loss_summary()).await.verified_through < ask.last_suspicion;
    let (mut from, mut segments, mut segments_unsalvaged) = (SegmentId::default(), 0, 0);
    while let page @ [.., last] = &manager.applied(|state| state.losses(from, RECORDS_PER_STEP)).await[..] {
        from = last.segment.id.successor();
        let is_unsalvaged = |state: State<'_>, loss: &Loss| {
            !manager.salvaged().borrow().contains(&loss.segment.id)
                && state.fate(loss.segment.id) == Fate::Live
        };
        // An accepted loss no longer keeps `forget` from giving up a disk, which may have the last copy.
        let is_due = |state: State<'_>, loss: &Loss| {
            loss.kind != LossKind::Accepted
                && !(is_unsalvaged(state, loss) && view.map().may_depend_on_absent_node(loss.segment.group))
        };
        let due: Vec<&Loss> =
            manager.applied(|state| page.iter().filter(|it| is_due(state, it)).collect()).await;
        if !due.is_empty() {
            manager.record(|draft| due.iter().for_each(|loss| draft.accept_loss(loss.segment.id))).await?;
        }
        segments += due.len() as u64;
        segments_unsalvaged +=
            manager.applied(|state| page.iter().filter(|it| is_unsalvaged(state, it)).count() as u64).await;
    }
    if segments > 0 {
        tracing::warn!(shard = %ask.shard, segments, "an operator has accepted the loss of data");
    }
    Ok(Acceptance {
        segments,
        shards_pending: is_pending.into(),
        are_names_pending: false,
        segments_unsalvaged,
    })
}
