//! Shutting out the processes that the cluster has given up while they may still be running.
//!
//! An operator may write off machines that are only out of reach. They go on voting and answering among themselves, so
//! nothing that they say may be acted on once they are back. Every message therefore names its sender's [`Life`]. A
//! node that knows that life to be over drops the message, and says so. The sender then starts afresh.
//!
//! Nor may a process be heard whose lease is from a council that old disks have formed among themselves.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;

use larkfs_base::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use super::wire::{Envelope, Kind, Refusal};
use super::{Peer, Request, Rpc};

/// Whose word a process relies on. One that is still finding that out has no life, and is heard by all.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// Changes whenever the council is founded anew.
    pub era: u64,
    pub incarnation: Incarnation,
}

/// The reign of the chair that has given a node its latest lease. Two histories of a cluster share none after they fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReignId {
    /// The first version of the map that this chair wrote.
    pub from: u64,
    pub tag: u32,
}

type Ask = Rc<dyn Fn(SocketAddr)>;
type IsFork = Rc<dyn Fn(SocketAddr, ReignId) -> bool>;

#[derive(Default)]
pub(super) struct Fence {
    pub own: Cell<Option<Life>>,
    earlier_eras: RefCell<BTreeSet<u64>>,
    /// The first incarnation of each node that has not been written off.
    written_off: RefCell<BTreeMap<NodeId, Incarnation>>,
    on_later_era: RefCell<Option<Ask>>,
    pub own_reign: Cell<Option<ReignId>>,
    is_fork: RefCell<Option<IsFork>>,
}

impl Rpc {
    pub fn begin_life(&self, life: Life) {
        self.0.fence.own.set(Some(life));
    }

    pub fn set_reign(&self, reign: Option<ReignId>) {
        self.0.fence.own_reign.set(reign);
    }

    /// `is_fork` is asked about each message that names another reign than this node's.
    pub fn shut_out_forks(&self, is_fork: impl Fn(SocketAddr, ReignId) -> bool + 'static) {
        self.0.fence.is_fork.replace(Some(Rc::new(is_fork)));
    }

    pub fn shut_out_eras(&self, eras: impl Iterator<Item = u64>) {
        self.0.fence.earlier_eras.borrow_mut().extend(eras);
    }

    /// `ask` is called in place of a restart when a node of another era says that this one's life is over. Its side may
    /// be the one that has to yield.
    pub fn on_later_era(&self, ask: impl Fn(SocketAddr) + 'static) {
        self.0.fence.on_later_era.replace(Some(Rc::new(ask)));
    }

    /// Shuts out the incarnations of `node` that are before `first_heard`.
    pub fn shut_out(&self, node: NodeId, first_heard: Incarnation) {
        let mut written_off = self.0.fence.written_off.borrow_mut();
        let known = written_off.entry(node).or_default();
        *known = first_heard.max(*known);
    }

    /// Like [`cast`](Self::cast), but it names no life, and so is heard by all. It must not speak for any metadata.
    pub fn cast_past_fence<R: Request>(&self, to: impl Into<Peer>, request: &R) {
        let life = self.0.fence.own.take();
        self.cast(to, request);
        self.0.fence.own.set(life);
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
        let is_fork = |reign| {
            let judge = fence.is_fork.borrow().clone();
            Some(reign) != fence.own_reign.get() && judge.is_some_and(|is_fork| is_fork(from, reign))
        };
        let is_shut_out = is_over
            || life.era != own.era
            || envelope.reign.is_some_and(is_fork) && !larkfs_base::planted("forks-are-heard");
        if is_shut_out { Err(Refusal::OtherLife) } else { Ok(()) }
    }

    pub(super) fn hear_that_life_is_over(&self, life: Life, from: SocketAddr, sender: Option<Life>) {
        if self.0.fence.own.get() != Some(life) {
            return;
        }
        let ask = self.0.fence.on_later_era.borrow().clone();
        if let Some(ask) = ask.filter(|_| sender.is_some_and(|it| it.era != life.era)) {
            ask(from);
        } else {
            self.0
                .host
                .machine()
                .restart("an operator has had the cluster go on without this node's metadata");
        }
    }
}
