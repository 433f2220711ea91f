//! Reading a shard from outside the token protocol. What comes back may be a moment old.
//!
//! A manager can be deposed without hearing of it, and only the holders of tokens are told. It would call every newer
//! file missing. So each answer to an operator follows a barrier, which such a manager cannot pass.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, NodeId, ShardId, Span};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_manager::Manager;
use larkfs_map::ClusterMap;
use larkfs_meta::{Data, Entry, InodeView, Name, Redirect, Refusal, Token};
use serde::{Deserialize, Serialize};

use crate::{Operator, OperatorError};

pub(crate) const ENTRIES_PER_STEP_MAX: usize = 256;
const EXTENTS_PER_VIEW_MAX: usize = 1024;
const MANAGER_WAIT_MAX: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
struct InspectNames {
    dir: Ino,
    after: Option<Name>,
    complaint: bool,
}

impl Request for InspectNames {
    const METHOD: Method = Method(Service::Operator, 0);
    type Reply = Result<Result<Vec<(Name, Entry)>, Refusal>, Redirect>;
}

#[derive(Serialize, Deserialize)]
struct InspectInode {
    ino: Ino,
    from: u64,
    complaint: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Inspected {
    pub view: InodeView,
    pub manager: NodeId,
    pub token_holders: Vec<NodeId>,
    /// Whether an extent in `view` points to a segment that the shard has recorded as lost.
    pub has_lost_bytes: bool,
}

impl Request for InspectInode {
    const METHOD: Method = Method(Service::Operator, 1);
    type Reply = Result<Result<Inspected, Refusal>, Redirect>;
}

impl Inspected {
    pub fn spans(&self) -> impl Iterator<Item = (u64, Span)> {
        self.view.extents.iter().filter_map(|extent| match extent.data {
            Data::Stored(span) => Some((extent.offset, span)),
            Data::Inline(_) => None,
        })
    }

    /// Where the next window of the extent map starts, if there is one.
    pub fn next(&self) -> Option<u64> {
        Some(self.view.mapped.end).filter(|&end| end != u64::MAX)
    }
}

impl Operator {
    pub(crate) fn serve_inspections(&self) {
        self.managers.serve(
            |ask: &InspectNames| (ask.dir.shard(), ask.complaint),
            async |manager: Rc<Manager>, ask| {
                manager.barrier().await?;
                Ok(manager
                    .applied(|state| state.entries(ask.dir, ask.after.as_ref(), ENTRIES_PER_STEP_MAX))
                    .await)
            },
        );
        let me = self.view.me();
        self.managers.serve(
            |ask: &InspectInode| (ask.ino.shard(), ask.complaint),
            move |manager, InspectInode { ino, from, .. }| async move {
                // A name may point to an inode whose shard has yet to hear the decision.
                manager.await_intents(&[Token::Inode(ino)]).await;
                manager.barrier().await?;
                let view = manager.applied(|state| state.view(ino, from, EXTENTS_PER_VIEW_MAX)).await;
                let extents = view.as_ref().map_or(&[][..], |view| &view.extents);
                let has_lost_bytes = manager.applied(|state| state.has_lost_bytes(extents)).await;
                Ok(view.map(|view| Inspected {
                    has_lost_bytes,
                    view,
                    manager: me,
                    token_holders: manager.holders(&Token::Inode(ino)),
                }))
            },
        );
    }

    pub(crate) async fn inspect_names(
        &self,
        dir: Ino,
        after: Option<&Name>,
    ) -> Result<Vec<(Name, Entry)>, OperatorError> {
        self.inspect(dir.shard(), |complaint| InspectNames { dir, after: after.cloned(), complaint }).await
    }

    pub(crate) async fn inspect_inode(&self, ino: Ino, from: u64) -> Result<Inspected, OperatorError> {
        self.inspect(ino.shard(), |complaint| InspectInode { ino, from, complaint }).await
    }

    pub(crate) async fn inspect<R, T>(
        &self,
        shard: ShardId,
        request: impl Fn(bool) -> R,
    ) -> Result<T, OperatorError>
    where
        R: Request<Reply = Result<Result<T, Refusal>, Redirect>>,
    {
        // No manager can answer without its majority, so that is not waited for.
        let has_quorum = |map: &ClusterMap| map.shard(shard).is_some_and(|shard| map.has_quorum(shard));
        if !has_quorum(&self.view.map()) {
            return Err(OperatorError::NoManager);
        }
        match self.view.host().timeout(MANAGER_WAIT_MAX, self.managers.router().call(shard, request)).await {
            Ok(Ok(answer)) => Ok(answer?),
            _ => Err(OperatorError::NoManager),
        }
    }
}
