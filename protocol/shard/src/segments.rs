//! Which bytes of which segments are live, and the fence that makes "dead" final.
//!
//! Only this shard may point to its segments, so the count is exact. A segment is admitted by one
//! change, and from then on only loses pointers. When it has none it goes on the dead list, and
//! stays there until its fragments are deleted. A segment that was never admitted is dead once the
//! fence for its writer has passed it.

use larkfs_base::{Ino, Segment, SegmentId, Span, Timestamp};
use larkfs_meta::{Data, Extent, Refusal};
use serde::{Deserialize, Serialize};

use crate::{Draft, State, keys};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub segment: Segment,
    pub live_bytes: u32,
    /// By the wall clock of whoever committed it: good for choosing victims, and for nothing else.
    pub admitted: Timestamp,
}

/// Live bytes of a segment, and whose they are.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub offset: u32,
    pub len: u32,
    pub ino: Ino,
    pub file_offset: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Live,
    /// Nothing points to it, and nothing ever will.
    Dead,
    /// Nothing points to it, but its writer may yet commit it.
    Open,
}

/// The cleaner's word that `to` holds a copy of `from`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: Span,
    pub to: Span,
}

impl State<'_> {
    pub fn usage(self, segment: SegmentId) -> Option<Usage> {
        self.get(keys::usage(segment))
    }

    /// Live segments, from `from` on.
    pub fn usages(self, from: SegmentId, limit: usize) -> Vec<Usage> {
        self.scan(keys::usage(from), limit)
    }

    /// The pieces that overlap `span`, whole and in order.
    pub fn pieces(self, span: Span) -> Vec<Piece> {
        let first = keys::piece(span.segment.id, span.offset).successor();
        self.scan_while(first, |piece| piece.offset < span.offset + span.len)
    }

    /// The dead list, from `from` on.
    pub fn dead_segments(self, from: SegmentId, limit: usize) -> Vec<Segment> {
        self.scan(keys::dead(from), limit)
    }

    /// `Dead` in any committed state, however old, is dead for ever.
    pub fn fate(self, segment: SegmentId) -> Fate {
        if self.usage(segment).is_some() {
            Fate::Live
        } else if self.is_fenced(segment) || self.get(keys::dead(segment)).is_some() {
            Fate::Dead
        } else {
            Fate::Open
        }
    }

    fn is_fenced(self, segment: SegmentId) -> bool {
        self.get(keys::fence(segment.writer.node)).is_some_and(|fence| segment < fence)
    }
}

impl Draft<'_> {
    /// From now on, the shard admits none of that node's segments below `fence`.
    pub fn raise_fence(&mut self, fence: SegmentId) {
        if !self.state().is_fenced(fence) {
            self.put(keys::fence(fence.writer.node), &fence);
        }
    }

    /// Takes a segment whose fragments have been deleted off the dead list.
    pub fn forget_dead(&mut self, segment: SegmentId) {
        self.delete(keys::dead(segment));
    }

    /// Points whatever still points into each `from` at its copy instead. Bytes overwritten since
    /// they were copied have no pointer left, so the user's write wins. No token is made false.
    pub fn relocate(&mut self, moves: &[Move]) -> Result<(), Refusal> {
        for Move { from, to } in moves {
            if from.len != to.len || !from.is_within_segment() {
                return Err(Refusal::Invalid);
            }
            self.admit(*to)?;
        }
        for Move { from, to } in moves {
            for piece in self.state().pieces(*from) {
                let start = piece.offset.max(from.offset);
                let len = (piece.offset + piece.len).min(from.offset + from.len) - start;
                let offset = piece.file_offset + u64::from(start - piece.offset);
                let extent = Extent { offset, data: Data::Stored(to.slice(start - from.offset, len)) };
                if len > 0 {
                    self.punch(piece.ino, offset..extent.end());
                    self.add_extent(piece.ino, &extent);
                }
            }
        }
        Ok(())
    }

    /// Lets this change, and no later one, point to the span's segment.
    pub(crate) fn admit(&mut self, span: Span) -> Result<(), Refusal> {
        let segment = span.segment;
        if segment.shard != self.shard || !span.is_within_segment() {
            return Err(Refusal::Invalid);
        }
        match self.state().fate(segment.id) {
            Fate::Live => return Err(Refusal::Invalid),
            Fate::Dead => return Err(Refusal::Fenced),
            Fate::Open => {}
        }
        self.usages.entry(segment.id).or_insert(Usage { segment, live_bytes: 0, admitted: self.now });
        Ok(())
    }

    pub(crate) fn point_to(&mut self, span: Span, ino: Ino, file_offset: u64) {
        let piece = Piece { offset: span.offset, len: span.len, ino, file_offset };
        self.put(keys::piece(span.segment.id, span.offset + span.len), &piece);
        self.usage_of(span).live_bytes += span.len;
    }

    pub(crate) fn stop_pointing_to(&mut self, span: Span) {
        self.delete(keys::piece(span.segment.id, span.offset + span.len));
        self.usage_of(span).live_bytes -= span.len;
    }

    fn usage_of(&mut self, span: Span) -> &mut Usage {
        let id = span.segment.id;
        let usage = self.usages.get(&id).copied().or_else(|| self.state().usage(id));
        self.usages.entry(id).or_insert(usage.expect("an extent points only to an admitted segment"))
    }

    pub(crate) fn settle_usages(&mut self) {
        self.effects.segments_changed |= !self.usages.is_empty();
        for (id, usage) in std::mem::take(&mut self.usages) {
            if usage.live_bytes > 0 {
                self.put(keys::usage(id), &usage);
            } else {
                self.delete(keys::usage(id));
                self.put(keys::dead(id), &usage.segment);
            }
        }
    }
}
