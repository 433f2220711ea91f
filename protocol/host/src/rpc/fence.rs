//! Shutting out the processes that the cluster has given up while they may still be running.
//!
//! An operator may write off machines that are only out of reach. They go on voting and answering among themselves, so
//! nothing that they say may be acted on once they are back. Every message therefore names its sender's [`Life`]. A
//! node that knows that life to be over drops the message, and says so. The sender then starts afresh.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkfs_base::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::Rpc;
use super::wire::{Envelope, Kind, Refusal};

/// Whose word a process relies on. One that is still finding that out has no life, and is heard by all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// Changes whenever the council is founded anew.
    pub era: u64,
    pub incarnation: Incarnation,
}

#[derive(Default)]
pub(super) struct Fence {
    pub own: Cell<Option<Life>>,
    earlier_eras: RefCell<BTreeSet<u64>>,
    /// The first incarnation of each node that has not been written off.
    written_off: RefCell<BTreeMap<NodeId, Incarnation>>,
}

impl Rpc {
    pub fn begin_life(&self, life: Life) {
        self.0.fence.own.set(Some(life));
    }

    pub fn shut_out_eras(&self, eras: impl Iterator<Item = u64>) {
        self.0.fence.earlier_eras.borrow_mut().extend(eras);
    }

    /// Shuts out the incarnations of `node` that are before `first_heard`.
    pub fn shut_out(&self, node: NodeId, first_heard: Incarnation) {
        let mut written_off = self.0.fence.written_off.borrow_mut();
        let known = written_off.entry(node).or_default();
        *known = first_heard.max(*known);
    }

    /// Whether a message may be acted on. A sender whose life is over is told so.
    pub(super) fn check_sender(&self, from: SocketAddr, envelope: &Envelope) -> Result<(), Refusal> {
        let fence = &self.0.fence;
        let (Some(own), Some(life)) = (fence.own.get(), envelope.life) else { return Ok(()) };
        let is_over = match life.era == own.era {
            true => {
                fence.written_off.borrow().get(&envelope.from).is_some_and(|&first| life.incarnation < first)
            }
            false => fence.earlier_eras.borrow().contains(&life.era),
        };
        if is_over && !matches!(envelope.kind, Kind::LifeIsOver(_)) {
            self.send_datagram(from, self.seal(envelope.from, Kind::LifeIsOver(life), &[]));
        }
        if is_over || life.era != own.era { Err(Refusal::OtherLife) } else { Ok(()) }
    }

    pub(super) fn hear_that_life_is_over(&self, life: Life) {
        if self.0.fence.own.get() == Some(life) {
            self.0
                .host
                .machine()
                .restart("an operator has had the cluster go on without this node's metadata");
        }
    }
}
