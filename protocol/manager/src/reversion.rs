//! Restoring a file in place, unless it has been written meanwhile. No system call can demand that.
//!
//! A reversion and a save exclude each other. It does not begin while the file is being saved, and it has
//! the file's turn from its first step to its last. So to every client it is one truncation, which leaves the old contents.
//! A saver that is away cannot be asked. It finds the restore [on record](larkfs_shard::State::restored_at) when it returns.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Epoch, Ino, LeaseId, Level, NodeId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Caller, Change, HasOpenSave, Redirect, Refusal, SetAttr, Submit, Token, WriteMode};
use larkfs_shard::{Obstacle, Reversion};
use serde::{Deserialize, Serialize};

use crate::revival::RETRY_PAUSE;
use crate::{Failure, Manager};

/// Nodes are numbered from 1. No client has made this change, so none is spared a recall.
const NOBODY: LeaseId = LeaseId { node: NodeId(0), epoch: 0 };
/// A node hears of the last `close` only after that has returned, and stays listed for a second after an append.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(2);

/// Since level 7. If it is repeated, it goes on from where it was.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Revert {
    pub snapshot: Epoch,
    pub ino: Ino,
    /// If the file has been written since it had this version, this fails with [`Refusal::Overtaken`]. If it
    /// [is being saved](Manager::is_being_saved), it fails with [`Refusal::HasWriters`].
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

/// The files that are being reverted, each with how many savers have returned meanwhile. Those may not have been asked.
#[derive(Default)]
pub(crate) struct Reverting(RefCell<BTreeMap<Ino, Weak<Cell<u64>>>>);

impl Reverting {
    /// The result says whether any has returned since this call.
    fn watch(&self, ino: Ino) -> impl Fn() -> bool + use<> {
        let mut files = self.0.borrow_mut();
        files.retain(|_, it| it.strong_count() > 0);
        let returns = files.get(&ino).and_then(Weak::upgrade).unwrap_or_default();
        files.insert(ino, Rc::downgrade(&returns));
        let before = returns.get();
        move || returns.get() != before
    }

    pub fn note_saver(&self, ino: Ino) {
        self.0.borrow().get(&ino).and_then(Weak::upgrade).inspect(|it| it.update(|count| count + 1));
    }
}

impl Manager {
    pub(crate) async fn revert(self: Rc<Self>, request: Revert) -> <Revert as Request>::Reply {
        let Revert { snapshot, ino, version, stamp, caller, .. } = request;
        self.carry_out(&Reversion { snapshot, ino, version, caller }, Some(stamp)).await
    }

    /// Whether a program on a live node may be amid a save of the file: that node [says so](HasOpenSave), or is listed as a writer.
    pub async fn is_being_saved(self: &Rc<Self>, ino: Ino) -> Result<bool, Redirect> {
        let has_writers = async || !self.live_writers(ino, None).await.is_empty();
        if has_writers().await {
            self.clone().drain(ino, NOBODY).await?;
        }
        let mut savers = Vec::new();
        if self.view.map().allows(Level(9)) {
            savers.extend(self.audience(Token::Inode(ino), NOBODY).await.into_keys());
        }
        let deadline = self.host().now() + CLOSING_TIME_MAX;
        loop {
            let ask =
                async |lease| self.ask_while_present(lease, ino, &HasOpenSave(ino)).await?.then_some(lease);
            savers = join_all(savers.into_iter().map(ask)).await.into_iter().flatten().collect();
            let is_being_saved = !savers.is_empty() || has_writers().await;
            if !is_being_saved || self.host().now() >= deadline {
                return Ok(is_being_saved);
            }
            self.host().sleep(RETRY_PAUSE).await;
        }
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
        let has_saver_returned = self.reverting.watch(ino);
        if !self.tip(|state| state.has_begun(reversion)).await && self.is_being_saved(ino).await? {
            return Ok(Err(Refusal::HasWriters));
        }
        let mut turn = Some(self.take_from_all(ino, NOBODY, WriteMode::Write, true).await?);
        let outcome = loop {
            match self.revert_some(reversion, stamp, &has_saver_returned).await {
                Ok(true) => break Ok(()),
                Ok(false) => {}
                Err(Failure::Obstacle(Obstacle::Refused(refusal))) => {
                    self.record(|draft| draft.abandon(reversion)).await?;
                    break Err(refusal);
                }
                Err(Failure::Redirect(redirect)) => return Err(redirect),
                Err(_) => self.host().sleep(self.host().jitter(RETRY_PAUSE)).await,
            }
        };
        // Also after a refusal, since the last manager may have taken a step and not got this far.
        self.await_in_turn(self.announce_truncation(ino, NOBODY), &mut turn).await;
        drop(turn);
        if outcome.is_err() {
            return Ok(outcome);
        }
        self.await_sweeps(ino).await;
        self.merge_pending(ino).await?;
        self.forget_expired_writers(ino).await.map(Ok)
    }

    /// Returns whether it is done.
    async fn revert_some(
        &self,
        reversion: &Reversion,
        stamp: Option<u64>,
        has_saver_returned: impl Fn() -> bool,
    ) -> Result<bool, Failure> {
        let &Reversion { snapshot, ino, .. } = reversion;
        let emptying = Change::SetAttr { ino, set: SetAttr { size: Some(0), ..SetAttr::default() } };
        let submit = Submit { lease: NOBODY, change: Some(emptying.clone()), ..Submit::default() };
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
            if !draft.state().has_begun(reversion)
                && (has_saver_returned() || !self.live_writers_in(draft.state(), ino, None).is_empty())
            {
                return Err(Refusal::HasWriters.into());
            }
            self.past(draft.state(), snapshot).ok_or(Refusal::Stale)?;
            (draft.stamp, draft.writer) =
                (stamp.unwrap_or(0).max(self.view.map().version), Some(NOBODY.node));
            Ok(draft.revert(reversion)?)
        });
        step.await
    }
}
