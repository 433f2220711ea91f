//! The record of segments that cannot be read.
//!
//! A store cannot tell a lost segment from a deleted one, and knows nothing of a segment whose fragments have all
//! vanished. Only the shard knows which segments should exist, so the shard is where a loss is remembered.

use larkfs_base::{Segment, SegmentId};
use larkfs_meta::{Data, Extent};
use serde::{Deserialize, Serialize};

use crate::{Draft, State, keys};

/// A segment that files pointed to when it was found to be unreadable.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub segment: Segment,
    pub kind: LossKind,
    /// Some of its fragments are there but rotten. A store forgets that when it restarts, so the segment counts as
    /// readable again only after its fragments have been read.
    pub has_damage: bool,
    /// Some machine was without its disk when the loss was found, so that disk may have the fragments.
    pub may_be_on_missing_disk: bool,
}

impl Loss {
    /// Deleting the files must not hide a loss from the operator.
    pub fn outlives_segment(&self) -> bool {
        self.kind == LossKind::Lost
    }
}

/// A record moves only forwards through these, until the segment can be read again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LossKind {
    /// A node that is down may have the missing fragments.
    Unavailable,
    Lost,
    /// An operator has seen the loss. Reads still fail.
    Accepted,
}

/// How many records of each kind the shard has, and how far its segments have been verified.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossSummary {
    /// The version of the cluster map up to which every suspicion of a stripe group has been looked into.
    pub verified_through: u64,
    pub unavailable: u64,
    pub lost: u64,
    pub accepted: u64,
}

impl LossSummary {
    pub fn has_records(self) -> bool {
        self.unavailable + self.lost + self.accepted > 0
    }

    fn count_of(&mut self, kind: LossKind) -> &mut u64 {
        match kind {
            LossKind::Unavailable => &mut self.unavailable,
            LossKind::Lost => &mut self.lost,
            LossKind::Accepted => &mut self.accepted,
        }
    }
}

impl State<'_> {
    pub fn loss(self, segment: SegmentId) -> Option<Loss> {
        self.get(keys::loss(segment))
    }

    /// The records from `from` on.
    pub fn losses(self, from: SegmentId, limit: usize) -> Vec<Loss> {
        self.scan(keys::loss(from), limit)
    }

    /// Whether any of `extents` points to a segment that is lost.
    pub fn has_lost_bytes(self, extents: &[Extent]) -> bool {
        let is_lost = |extent: &Extent| match extent.data {
            Data::Stored(span) => self.loss(span.segment.id).is_some_and(|loss| loss.kind >= LossKind::Lost),
            Data::Inline(_) => false,
        };
        self.loss_summary().has_records() && extents.iter().any(is_lost)
    }

    pub fn loss_summary(self) -> LossSummary {
        self.get(keys::loss_summary()).unwrap_or_default()
    }
}

impl Draft<'_> {
    /// Replaces the segment's record, or removes it.
    pub fn set_loss(&mut self, segment: SegmentId, new: Option<Loss>) {
        let old = self.state().loss(segment);
        if old == new {
            return;
        }
        self.edit_loss_summary(|summary| {
            if let Some(count) = old.map(|old| summary.count_of(old.kind)) {
                *count = count.saturating_sub(1);
            }
            new.inspect(|new| *summary.count_of(new.kind) += 1);
        });
        match new {
            Some(loss) => self.put(keys::loss(segment), &loss),
            None => self.delete(keys::loss(segment)),
        }
    }

    /// Notes that an operator has seen the loss. The record stays for as long as files point to the segment.
    pub fn accept_loss(&mut self, segment: SegmentId) {
        let kept = self.state().loss(segment).filter(|_| self.state().usage(segment).is_some());
        self.set_loss(segment, kept.map(|loss| Loss { kind: LossKind::Accepted, ..loss }));
    }

    pub fn set_verified_through(&mut self, map_version: u64) {
        self.edit_loss_summary(|summary| summary.verified_through = map_version);
    }

    fn edit_loss_summary(&mut self, edit: impl FnOnce(&mut LossSummary)) {
        let mut summary = self.state().loss_summary();
        edit(&mut summary);
        self.put(keys::loss_summary(), &summary);
        self.effects.losses_changed = true;
    }
}
