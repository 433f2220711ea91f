//! What a shard remembers of each client: whether it may answer it, and what it has answered.

use std::cmp::Ordering;

use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_meta::{Attr, ChangeId, Done, Refusal, SavedFile};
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

    /// `attr` must be of this state.
    pub fn saved_file(self, attr: Attr, node: NodeId) -> SavedFile {
        let receipts = (0..SavedFile::SLOTS).filter_map(|slot| self.get(keys::receipt(node, slot)));
        let own =
            receipts.filter(|(_, receipt)| matches!(receipt, Ok(Done::Inode(it)) if it.ino == attr.ino));
        SavedFile { attr, own_changes: own.map(|(id, _)| id).collect() }
    }

    /// `None` only if the change has yet to be made. A straggler that its client has long since
    /// settled gets an answer that nobody will read.
    pub fn receipt(self, node: NodeId, id: ChangeId) -> Option<Receipt> {
        let (last, receipt) = self.get(keys::receipt(node, id.slot))?;
        match id.cmp(&last) {
            Ordering::Less => Some(Ok(Done::Withdrawn)),
            Ordering::Equal => Some(receipt),
            Ordering::Greater => None,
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

    /// In place of the last one in its slot, which the client no longer needs.
    pub fn keep_receipt(&mut self, node: NodeId, id: ChangeId, receipt: Receipt) {
        self.put(keys::receipt(node, id.slot), &(id, receipt));
    }
}
