//! In a long stream of changes, only a majority is sent each entry at once.
//!
//! The other followers get theirs in bundles, which spares them most of their syncs and messages. A
//! bundle is only a message that is late, so nothing safe depends on this. It costs time when one of
//! the majority is slow, so the first such entry ends it, and a save's few changes never begin it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Instant, KIB, ReplicaId};

use super::Replica;
use crate::RaftGroup;
use crate::storage::{Entry, Position};
use crate::wire::Body;

/// Proposals that come closer together than this make a stream, once there are enough of them.
const BUNDLE_TIME: Duration = Duration::from_millis(10);
const STREAM_PROPOSALS_MIN: u32 = 16;
const BUNDLE_BYTES_MAX: usize = 64 * KIB;

#[derive(Default)]
pub struct Thrift {
    last_proposal: Instant,
    streak: u32,
    bundles: BTreeMap<ReplicaId, Bundle>,
    /// When the bundles must go, and the entry that should be committed by then.
    due: Option<(Instant, u64)>,
}

struct Bundle {
    after: Position,
    entries: Vec<Entry>,
    commit: u64,
}

impl Thrift {
    pub fn note_proposal(&mut self, now: Instant) {
        let follows = now - std::mem::replace(&mut self.last_proposal, now) < BUNDLE_TIME;
        self.streak = if follows { self.streak.saturating_add(1) } else { 0 };
    }

    pub fn due(&self) -> Option<Instant> {
        self.due.map(|(due, _)| due)
    }
}

impl Replica {
    /// Returns what is to be sent now. A bundle is never overtaken.
    pub(super) fn bundle(&mut self, to: ReplicaId, body: Body) -> Option<Body> {
        let (can_wait, now) = (matches!(body, Body::Append { .. }) && self.is_spare(to), self.now());
        let Some(thrift) = self.leading.as_mut().map(|leading| &mut leading.thrift) else {
            return Some(body);
        };
        let earlier = thrift.bundles.remove(&to);
        let bundle = match (earlier, body) {
            (None, Body::Append { after, entries, commit }) if can_wait => Bundle { after, entries, commit },
            (Some(mut bundle), Body::Append { after, entries, commit })
                if after.index == bundle.after.index + bundle.entries.len() as u64 =>
            {
                bundle.entries.extend(entries);
                Bundle { commit, ..bundle }
            }
            (None, body) => return Some(body),
            (Some(earlier), body) => {
                self.send_raft(to, self.raft.term, earlier.into());
                return Some(body);
            }
        };
        if !can_wait || bundle.entries.iter().map(Entry::weight).sum::<usize>() > BUNDLE_BYTES_MAX {
            return Some(bundle.into());
        }
        thrift.due.get_or_insert((now + BUNDLE_TIME, bundle.after.index + 1));
        thrift.bundles.insert(to, bundle);
        None
    }

    pub(super) fn send_due_bundles(&mut self, now: Instant) {
        let Some(thrift) = self.leading.as_mut().map(|leading| &mut leading.thrift) else { return };
        let Some((_, oldest)) = thrift.due.take_if(|(due, _)| now >= *due) else { return };
        if self.raft.raft_log.committed < oldest {
            thrift.streak = 0;
        }
        for (to, bundle) in std::mem::take(&mut thrift.bundles) {
            self.send_raft(to, self.raft.term, bundle.into());
        }
    }

    /// Whether this leader and the voters that are ahead of `follower` are a majority.
    fn is_spare(&self, follower: ReplicaId) -> bool {
        let rank = |replica| (self.matched(replica), Reverse(replica));
        let is_ahead = |voter| voter == self.node.me || rank(voter) > rank(follower);
        self.group != RaftGroup::Council
            && self.leading.as_ref().is_some_and(|leading| leading.thrift.streak >= STREAM_PROPOSALS_MIN)
            && self.log.borrow().head.members.has_majority(is_ahead)
    }
}

impl From<Bundle> for Body {
    fn from(Bundle { after, entries, commit }: Bundle) -> Body {
        Body::Append { after, entries, commit }
    }
}
