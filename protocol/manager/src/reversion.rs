//! Restoring a file in place, unless it has been written meanwhile. No system call can demand that.
//!
//! To every client, each step is as if another node had emptied the file and written it anew.

use std::rc::Rc;

use larkfs_base::{Epoch, Ino, LeaseId, NodeId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Caller, Change, Redirect, Refusal, SetAttr, Submit};
use larkfs_shard::{Obstacle, Reversion};
use serde::{Deserialize, Serialize};

use crate::revival::RETRY_PAUSE;
use crate::{Failure, Manager};

/// Nodes are numbered from 1. No client has made this change, so none is spared a recall.
const NOBODY: LeaseId = LeaseId { node: NodeId(0), epoch: 0 };

/// Since level 7. If it is repeated, it goes on from where it was.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Revert {
    pub snapshot: Epoch,
    pub ino: Ino,
    /// If the file has been written since it had this version, this fails with [`Refusal::Overtaken`].
    pub version: u64,
    /// See [`Submit::stamp`].
    pub stamp: u64,
    /// It must be able to write the file now.
    pub caller: Option<Caller>,
    pub complaint: bool,
}

impl Request for Revert {
    const METHOD: Method = Method(Service::Manager, 46);
    type Reply = Result<Result<(), Refusal>, Redirect>;
}

impl Manager {
    pub(crate) async fn revert(self: Rc<Self>, request: Revert) -> <Revert as Request>::Reply {
        let Revert { snapshot, ino, version, stamp, caller, .. } = request;
        self.carry_out(&Reversion { snapshot, ino, version, caller }, Some(stamp)).await
    }

    /// The last manager may have left some, and their commands may be gone too.
    pub(crate) async fn finish_inherited_reversions(self: Rc<Self>) {
        self.unblocked.wait_until(|| self.knows_intents.get()).await;
        let mut from = Ino::default();
        while let Some(reversion) = self.applied(|state| state.next_reversion(from)).await {
            from = Ino(reversion.ino.0 + 1);
            let manager = self.clone();
            self.spawn(async move { manager.carry_out(&reversion, None).await });
        }
    }

    /// One that was inherited has no `stamp`.
    async fn carry_out(
        self: &Rc<Self>,
        reversion: &Reversion,
        stamp: Option<u64>,
    ) -> <Revert as Request>::Reply {
        let ino = reversion.ino;
        self.seal(reversion.snapshot).await?;
        self.await_killed_before_truncation(ino, NOBODY.node, None).await;
        loop {
            let step = self.revert_some(reversion, stamp).await;
            if let Err(Failure::Redirect(redirect)) = step {
                return Err(redirect);
            }
            // Also after a refusal, since the last manager may have taken a step and not got this far.
            self.recall_contents(ino, NOBODY, true).await;
            match step {
                Ok(true) => break,
                Ok(false) => {}
                Err(Failure::Obstacle(Obstacle::Refused(refusal))) => {
                    return self.record(|draft| draft.abandon(reversion)).await.map(|()| Err(refusal));
                }
                Err(_) => self.host().sleep(self.host().jitter(RETRY_PAUSE)).await,
            }
        }
        self.await_sweeps(ino).await;
        self.merge_pending(ino).await?;
        self.forget_expired_writers(ino).await.map(Ok)
    }

    /// Returns whether it is done.
    async fn revert_some(&self, reversion: &Reversion, stamp: Option<u64>) -> Result<bool, Failure> {
        let &Reversion { snapshot, ino, .. } = reversion;
        let emptying = Change::SetAttr { ino, set: SetAttr { size: Some(0), ..SetAttr::default() } };
        let submit = Submit { lease: NOBODY, change: Some(emptying.clone()), ..Submit::default() };
        let _visit = self.begin_handover(&submit).await?;
        let _turn = self.size_holds.admit(self.host(), &submit, &emptying, async || false).await;
        self.scan_turns.wait(self.host(), ino).await;
        self.merge_pending(ino).await?;
        let step = self.commit(self.host().wall_clock(), |draft| {
            // Its command has finished it after all, and may have set attributes since that a further step would undo.
            if stamp.is_none() && !draft.state().is_under_way(reversion) {
                return Ok(true);
            }
            if draft.state().has_pending(ino) {
                return Err(Obstacle::Retry.into());
            }
            self.past(draft.state(), snapshot).ok_or(Refusal::Stale)?;
            (draft.stamp, draft.writer) =
                (stamp.unwrap_or(0).max(self.view.map().version), Some(NOBODY.node));
            Ok(draft.revert(reversion)?)
        });
        step.await
    }
}
