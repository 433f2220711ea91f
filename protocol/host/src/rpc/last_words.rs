//! Telling a caller that its request has crashed this node.
//!
//! Otherwise the caller sees only an outage, and takes the request to the next node. A panic leaves the node's state in
//! doubt, so the message is made from a note that the thread keeps of the call that it is working on.

use std::cell::Cell;
use std::net::SocketAddr;

use larkfs_base::{Bytes, codec};

use super::wire::{Envelope, Kind};
use super::{Caller, Refusal, Rpc};

thread_local! {
    static IN_HAND: Cell<Option<(SocketAddr, Envelope)>> = const { Cell::new(None) };
}

/// For a thread that is panicking: the message to send, and where to, if it was working on a call.
pub fn last_words() -> Option<(SocketAddr, Bytes)> {
    IN_HAND.get().map(|(caller, envelope)| (caller, codec::encode(&envelope).into()))
}

/// What a crash during one call would say.
#[derive(Clone, Copy)]
pub(super) struct Blame(Option<(SocketAddr, Envelope)>);

impl Blame {
    /// A panic during `work` is put down to the call.
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = IN_HAND.replace(self.0);
        let result = work();
        IN_HAND.set(outer);
        result
    }
}

impl Rpc {
    pub(super) fn blame(&self, caller: Caller, call: Option<u64>) -> Blame {
        let ((cluster, from), life) = (self.0.identity.get(), self.0.fence.own.get());
        let kind = call.map(|call| Kind::Refused { call, refusal: Refusal::Crashed });
        Blame(kind.map(|kind| {
            (
                caller.address,
                Envelope { cluster, from, to: caller.node, life, reign: None, epoch: self.epoch(), kind },
            )
        }))
    }
}
