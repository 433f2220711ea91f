//! Segment ids, and the promise that lets orphans be told from segments that are about to be committed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_base::{LeaseId, Segment, SegmentId, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_map::View;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::place::Placement;

/// Asks a writer for the lowest id that it may still commit to a shard. `None` while it has no lease.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LowestPending(pub ShardId);

impl Request for LowestPending {
    const METHOD: Method = Method(Service::Log, 0);
    type Reply = Option<SegmentId>;
}

/// Each process counts from a random start below this. A council that was put back from old disks may give out a lease
/// for a second time before anybody can tell, and the addresses made under it must still be new.
const FIRST_COUNTER_MAX: u64 = 1 << 34;

pub struct Ids {
    /// A lease belongs to one process, so this need not outlive the process.
    next_counter: Cell<u64>,
    pending: RefCell<BTreeSet<(ShardId, SegmentId)>>,
}

/// A saved segment. Hold this until its commit is settled: after that it may be taken for an orphan.
pub struct Saved {
    segment: Segment,
    ids: Rc<Ids>,
}

impl Saved {
    pub fn segment(&self) -> Segment {
        self.segment
    }
}

impl std::fmt::Debug for Saved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Saved({})", self.segment.id)
    }
}

impl Drop for Saved {
    fn drop(&mut self) {
        self.ids.pending.borrow_mut().remove(&(self.segment.shard, self.segment.id));
    }
}

impl Ids {
    pub fn start(view: &View) -> Rc<Ids> {
        let first = view.host().random(|random| random.random_range(..FIRST_COUNTER_MAX));
        let ids = Rc::new(Ids { next_counter: Cell::new(first), pending: RefCell::default() });
        let (served, own_view) = (ids.clone(), view.clone());
        view.rpc().serve(move |_, LowestPending(shard)| {
            std::future::ready(own_view.lease().map(|lease| served.lowest_pending(lease.id, shard)))
        });
        ids
    }

    pub fn issue(
        self: &Rc<Ids>,
        writer: LeaseId,
        shard: ShardId,
        placement: &Placement,
        len: usize,
    ) -> Saved {
        let id = SegmentId { writer, counter: self.next_counter.replace(self.next_counter.get() + 1) };
        self.pending.borrow_mut().insert((shard, id));
        let segment =
            Segment { id, shard, group: placement.group, layout: placement.layout, len: len as u32 };
        Saved { segment, ids: self.clone() }
    }

    fn lowest_pending(&self, writer: LeaseId, shard: ShardId) -> SegmentId {
        match self.pending.borrow().range((shard, SegmentId::default())..).next() {
            Some(&(of, id)) if of == shard => id,
            _ => SegmentId { writer, counter: self.next_counter.get() },
        }
    }
}
