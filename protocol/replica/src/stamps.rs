//! Telling that a disk is an old copy of itself.
//!
//! An old copy passes every checksum, so only others can tell. A disk's stamp is the number of the
//! last frame that its log has synced. It rides on the node's messages, its peers remember the
//! highest that they saw, and a node that starts asks them before it takes part in any group.
//!
//! Stamps also leap each time that the replicas start. So once a node has run again from one copy of its disk, a later
//! copy from the same run is old too, although it has more frames.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{NodeId, ReplicaId};
use larkfs_host::Signal;
use larkfs_host::rpc::{CallError, Peer, Rpc};
use serde::{Deserialize, Serialize};

use crate::storage::LEAP_FRAMES;
use crate::wire::AskStamp;

const ASK_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Whether a disk has reached this stamp from `earlier` without a leap.
    pub fn is_later_in_run(self, earlier: Stamp) -> bool {
        (1..LEAP_FRAMES).contains(&self.0.saturating_sub(earlier.0))
    }
}

/// This disk's stamp, and the highest seen of others.
#[derive(Clone, Default)]
pub struct Stamps(Rc<Shared>);

#[derive(Default)]
struct Shared {
    own: Cell<Stamp>,
    /// Of each node's latest incarnation only.
    seen: RefCell<BTreeMap<NodeId, (ReplicaId, Stamp)>>,
    /// The highest that had been seen of each node before its last leap. These are never saved.
    before_leaps: RefCell<BTreeMap<NodeId, (ReplicaId, Stamp)>>,
    /// Saved with the next frame or checkpoint, and never worth a sync of their own.
    unsaved: RefCell<BTreeSet<NodeId>>,
    changed: Signal,
}

impl Stamps {
    /// This disk's stamp, which is durable. It stands still until the replicas are started.
    pub fn own(&self) -> Stamp {
        self.0.own.get()
    }

    pub fn observe(&self, of: ReplicaId, stamp: Stamp) {
        let mut seen = self.0.seen.borrow_mut();
        if seen.get(&of.node) < Some(&(of, stamp)) {
            // A leap from an older copy of the disk falls a little short.
            if let Some(last @ (_, Stamp(before))) = seen.insert(of.node, (of, stamp))
                && stamp.0.saturating_sub(before) > LEAP_FRAMES / 2
            {
                self.0.before_leaps.borrow_mut().insert(of.node, last);
            }
            self.0.unsaved.borrow_mut().insert(of.node);
            self.0.changed.notify();
        }
    }

    /// Answers [`Stamps::ask`] from now on.
    pub fn serve(&self, rpc: &Rpc) {
        let stamps = self.clone();
        rpc.serve(move |_, AskStamp(of)| std::future::ready(stamps.highest(of)));
    }

    /// The highest stamp of `me` that `peer` has seen, or zero. If it has met a later incarnation,
    /// the answer is above any that a disk can have.
    pub async fn ask(rpc: &Rpc, peer: impl Into<Peer>, me: ReplicaId) -> Result<Stamp, CallError> {
        rpc.call(peer, &AskStamp(me), ASK_TIME_MAX).await
    }

    fn highest(&self, of: ReplicaId) -> Stamp {
        match self.0.seen.borrow().get(&of.node) {
            Some(&(latest, stamp)) if latest == of => stamp,
            Some(&(latest, _)) if latest > of => Stamp(u64::MAX),
            _ => Stamp(0),
        }
    }

    pub(crate) fn set_own(&self, stamp: Stamp) {
        self.0.own.set(stamp);
    }

    /// The highest that have been seen of others.
    pub fn all(&self) -> Vec<(ReplicaId, Stamp)> {
        self.0.seen.borrow().values().copied().collect()
    }

    /// The highest of each node's earlier run, as far as this process knows of one.
    pub fn before_leaps(&self) -> Vec<(ReplicaId, Stamp)> {
        self.0.before_leaps.borrow().values().copied().collect()
    }

    pub(crate) fn take_unsaved(&self) -> Vec<(ReplicaId, Stamp)> {
        let seen = self.0.seen.borrow();
        self.0.unsaved.take().iter().map(|node| seen[node]).collect()
    }

    pub(crate) async fn until_unsaved(&self) {
        self.0.changed.wait_until(|| !self.0.unsaved.borrow().is_empty()).await;
    }
}
