//! Telling managers of the segments that this node's repair has given up on.
//!
//! Each such segment counts as a missing fragment until its manager has answered. So the cluster is never called
//! healthy between a failed repair and the record of a loss.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{Segment, ShardId};
use larkfs_host::Signal;
use larkfs_map::Missing;
use larkfs_meta::{SegmentState, Verify};

use crate::Cleaner;

/// Any more are dropped. So many mean a real loss, and `larkfs fsck` has the managers verify all that it finds.
const PENDING_MAX: usize = 65_536;
const CALLS_AT_ONCE: usize = 8;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The segments whose managers have yet to give a final answer.
struct Pending {
    segments: RefCell<BTreeSet<Segment>>,
    /// Those of them that no file points to yet, and so cannot count as missing.
    uncommitted: RefCell<BTreeSet<Segment>>,
    missing: Missing,
    grew: Signal,
}

impl Pending {
    fn add(&self, segment: Segment) {
        if self.segments.borrow().len() < PENDING_MAX {
            self.segments.borrow_mut().insert(segment);
            self.recount();
            self.grew.notify();
        }
    }

    fn take_answer(&self, segment: Segment, state: SegmentState) {
        let (mut segments, mut uncommitted) = (self.segments.borrow_mut(), self.uncommitted.borrow_mut());
        match state {
            SegmentState::Uncommitted => _ = uncommitted.insert(segment),
            SegmentState::Undecided => _ = uncommitted.remove(&segment),
            _ => _ = (segments.remove(&segment), uncommitted.remove(&segment)),
        }
    }

    fn recount(&self) {
        self.missing.set((self.segments.borrow().len() - self.uncommitted.borrow().len()) as u64);
    }
}

impl Cleaner {
    pub(crate) async fn pass_on_unrestorable(self) {
        let missing = Missing::new(&self.0.view, 0);
        let (segments, uncommitted, grew) = Default::default();
        let pending = Rc::new(Pending { segments, uncommitted, missing, grew });
        let subscriber = pending.clone();
        self.0.repair.on_unrestorable(move |segment| subscriber.add(segment));
        loop {
            pending.grew.wait_until(|| !pending.segments.borrow().is_empty()).await;
            let mut by_shard: BTreeMap<ShardId, Vec<Segment>> = BTreeMap::new();
            for &segment in &*pending.segments.borrow() {
                by_shard.entry(segment.shard).or_default().push(segment);
            }
            stream::iter(by_shard)
                .for_each_concurrent(CALLS_AT_ONCE, |(shard, all)| self.pass_on(shard, all, &pending))
                .await;
            self.0.view.host().sleep(RETRY_PAUSE).await;
        }
    }

    async fn pass_on(&self, shard: ShardId, all: Vec<Segment>, pending: &Pending) {
        for segments in all.chunks(Verify::SEGMENTS_MAX) {
            let ids = || segments.iter().map(|segment| segment.id).collect();
            let ask = self.0.managers.router().call(shard, |complaint| Verify {
                shard,
                segments: ids(),
                complaint,
            });
            let Ok(Ok(states)) = self.0.view.host().timeout(ANSWER_TIME_MAX, ask).await else { return };
            segments.iter().zip(states).for_each(|(&segment, state)| pending.take_answer(segment, state));
            pending.recount();
        }
    }
}
