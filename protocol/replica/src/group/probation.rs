//! Making up for what a disk may have forgotten, before its replica votes or acknowledges.
//!
//! No start can be sure that the disk was not wound back a little. So each replica first sits out, and
//! [sounds](super::sounding) the other voters: whatever it helped to decide, some of them know too. The latest
//! that they know is its *floor*. It then refuses earlier terms, and supports no candidate whose log ends below that.

use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_base::ReplicaId;
use larkfs_host::Task;

use super::{Replica, sounding};
use crate::RaftGroup;
use crate::driver::Node;
use crate::storage::{Origin, Position};
use crate::wire::{Body, Floor};

const CALLERS_MAX: usize = 16;

#[derive(Default)]
pub struct Probation {
    /// `None` while the replica sits out.
    floor: Option<Floor>,
    /// `None` once the log on the disk has reached the floor.
    sounding: Option<Task>,
    /// Whoever has written to it meanwhile: the members that it remembers may be long gone.
    callers: BTreeSet<ReplicaId>,
}

impl Probation {
    pub fn begin(node: &Rc<Node>, group: RaftGroup) -> Probation {
        if node.store.origin == Origin::New || larkfs_base::planted("old-disk-votes") {
            return Probation { floor: Some(Floor::default()), ..Probation::default() };
        }
        let sounding = node.host().spawn_scoped(sounding::keep_sounding(node.clone(), group));
        Probation { sounding: Some(sounding), ..Probation::default() }
    }

    pub fn is_over(&self) -> bool {
        self.sounding.is_none()
    }

    pub(super) fn callers(&self) -> &BTreeSet<ReplicaId> {
        &self.callers
    }

    /// Whether the replica may act on a letter. One that it may not is as good as lost.
    pub(super) fn admits(&mut self, from: ReplicaId, term: u64, body: &Body) -> bool {
        if !self.is_over() && self.callers.len() < CALLERS_MAX {
            self.callers.insert(from);
        }
        self.floor.is_some_and(|floor| match *body {
            Body::AskVote { trial, last, .. } => last >= floor.last && (trial || term > floor.term),
            Body::TakeOver => self.is_over(),
            _ => true,
        })
    }
}

impl Replica {
    pub(super) fn take_floor(&mut self, floor: Floor) {
        if self.probation.is_over() {
            return;
        }
        let term = floor.term.max(self.probation.floor.map_or(0, |earlier| earlier.term));
        self.probation.floor = Some(Floor { term, ..floor });
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    pub(super) fn review_probation(&mut self) {
        let synced = self.log.borrow().position(self.raft.raft_log.persisted);
        let is_installed = self.untold_snapshot.is_none();
        if let Probation { floor: Some(floor), sounding: sounding @ Some(_), callers } = &mut self.probation
            && is_installed
            && synced >= Some(floor.last)
        {
            tracing::debug!(group = %self.group, ?floor, "probation is over");
            (floor.last, *sounding) = (Position::default(), None);
            callers.clear();
        }
    }
}

/// A copy is this disk's own once every replica on it has caught up.
pub async fn claim_when_caught_up(node: Rc<Node>) {
    let is_caught_up = || node.replicas.borrow().values().all(|replica| replica.borrow().probation.is_over());
    node.passed.wait_until(is_caught_up).await;
    if let Err(error) = node.store.claim().await {
        tracing::warn!(%error, "cannot note that this copy of the data directory has caught up");
    }
}
