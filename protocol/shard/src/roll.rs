//! What a shard remembers of each client: whether it may answer it, and what it has answered.

use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_meta::{ChangeId, Done, Refusal};
use serde::{Deserialize, Serialize};

use crate::{Draft, State, keys};

/// A node's latest lease that the shard has met. Its earlier ones have all ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub lease: LeaseId,
    pub presence: Presence,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    OnRoll,
    /// Of its own will, with nothing open. It may come back.
    Left,
    /// The lease has ended. The node may still have files open, but none as new as `next_ino`.
    StruckOff {
        next_ino: Ino,
    },
}

/// The answer that a change got, kept so that a repeat of it gets the same.
pub type Receipt = Result<Done, Refusal>;

/// The client process whose receipts are kept.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Run {
    id: u64,
    settled_below: u64,
}

impl State<'_> {
    pub fn enrolment(self, node: NodeId) -> Option<Enrolment> {
        self.get(keys::enrolment(node))
    }

    pub fn enrolments(self) -> Vec<Enrolment> {
        self.scan_while(keys::enrolment(NodeId::default()), |_| true)
    }

    pub fn roll(self) -> impl Iterator<Item = LeaseId> + use<> {
        self.enrolments()
            .into_iter()
            .filter(|entry| entry.presence == Presence::OnRoll)
            .map(|entry| entry.lease)
    }

    pub fn is_on_roll(self, lease: LeaseId) -> bool {
        self.enrolment(lease.node) == Some(Enrolment { lease, presence: Presence::OnRoll })
    }

    pub fn has_ended(self, lease: LeaseId) -> bool {
        self.enrolment(lease.node).is_some_and(|known| {
            known.lease > lease
                || known.lease == lease && matches!(known.presence, Presence::StruckOff { .. })
        })
    }

    /// `None` only if the change has yet to be made. A straggler that its client has long since
    /// settled gets an answer that nobody will read.
    pub fn receipt(self, node: NodeId, id: ChangeId) -> Option<Receipt> {
        let run = self.get(keys::run(node))?;
        if id.run > run.id {
            None
        } else if id.run < run.id || id.count < run.settled_below {
            Some(Ok(Done::Withdrawn))
        } else {
            self.get(keys::receipt(node, id.count)).map(|(_, receipt)| receipt)
        }
    }
}

impl Draft<'_> {
    /// Does nothing to a lease that is known to have ended.
    pub fn set_presence(&mut self, lease: LeaseId, presence: Presence) {
        if !self.state().has_ended(lease) {
            self.put(keys::enrolment(lease.node), &Enrolment { lease, presence });
        }
    }

    /// Keeps a receipt, and drops those that the client no longer needs.
    pub fn keep_receipt(&mut self, node: NodeId, id: ChangeId, settled_below: u64, receipt: Receipt) {
        let old = self.state().get(keys::run(node)).unwrap_or_default();
        let (settled_below, drop_below) = match old.id == id.run {
            true => (settled_below.max(old.settled_below), settled_below),
            false => (settled_below, u64::MAX),
        };
        let oldest = keys::receipt(node, old.settled_below);
        for (count, _) in self.state().scan_while(oldest, |(count, _)| *count < drop_below) {
            self.delete(keys::receipt(node, count));
        }
        self.put(keys::run(node), &Run { id: id.run, settled_below });
        self.put(keys::receipt(node, id.count), &(id.count, receipt));
    }
}
