//! Which bytes of which segments are live, and the fence that makes "dead" final.
//!
//! Only this shard may point to its segments, so the count is exact. A segment is admitted by one
//! change, and from then on only loses pointers. When it has none it goes on the dead list, and
//! stays there until its fragments are deleted and the fence for its writer has passed it. A segment
//! that was never admitted is dead once that fence has passed it.

use std::collections::BTreeMap;

use itertools::Itertools;
use larkfs_base::codec::Since;
use larkfs_base::{Epoch, Ino, Segment, SegmentId, Span, Timestamp};
use larkfs_meta::{Data, Extent, Refusal};
use serde::{Deserialize, Serialize};

use crate::lifetimes::Dated;
use crate::{Draft, Loss, State, keys};

/// Bounds the work of one [`Draft::relocate`].
pub const PIECES_PER_RELOCATION_MAX: usize = 2048;
/// Bounds the record of one segment's origins: for each part, and in all.
const ORIGINS_PER_PART_MAX: usize = 16;
const ORIGINS_MAX: usize = 2 * PIECES_PER_RELOCATION_MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub segment: Segment,
    pub live_bytes: u32,
    /// How many [`Piece`]s hold the live bytes. One relocation moves only so many.
    pub live_pieces: u32,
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
    /// If only snapshots have these bytes, the last that may.
    #[serde(with = "Since::<6>")]
    pub retired_in: Option<Epoch>,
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

/// Where the bytes of `span` were before, latest first, given the [`State::moves_into`] its segment.
pub fn earlier_places(moves: &[Move], span: Span) -> impl Iterator<Item = Span> {
    let before = &moves[..moves.partition_point(|it| it.to.offset <= span.offset)];
    let of_one_part = before.chunk_by(|a, b| a.to.offset == b.to.offset).next_back().unwrap_or_default();
    of_one_part.iter().filter_map(move |Move { from, to }| {
        let skip = span.offset - to.offset;
        (skip.saturating_add(span.len) <= from.len - larkfs_base::planted("origins-are-forgotten") as u32)
            .then(|| from.slice(skip, span.len))
    })
}

impl State<'_> {
    pub fn usage(self, segment: SegmentId) -> Option<Usage> {
        self.get(keys::usage(segment))
    }

    /// Live segments, from `from` on.
    pub fn usages(self, from: SegmentId, limit: usize) -> Vec<Usage> {
        self.scan(keys::usage(from), limit)
    }

    /// The first `limit` pieces that overlap `span`, whole and in order. Bytes that are still pending have none.
    pub fn pieces(self, span: Span, limit: usize) -> Vec<Piece> {
        let (first, mut count) = (keys::piece(span.segment.id, span.offset).successor(), 0);
        self.scan_while(first, |piece| {
            count += 1;
            count <= limit && piece.offset < span.offset + span.len
        })
    }

    /// Each move with each piece that it overlaps, up to [`PIECES_PER_RELOCATION_MAX`]. A victim is scanned once
    /// for all its moves, because every scan has to step over the pieces that unapplied changes have deleted.
    fn pieces_to_move(self, moves: &[Move]) -> Vec<(&Move, Piece)> {
        let end = |each: &Move| each.from.offset + each.from.len;
        let sorted: Vec<&Move> = moves.iter().sorted_by_key(|each| each.from).collect();
        let (mut found, mut unscanned) = (Vec::new(), PIECES_PER_RELOCATION_MAX);
        for of_victim in sorted.chunk_by(|a, b| a.from.segment == b.from.segment) {
            let first = of_victim[0].from;
            let len = of_victim.iter().map(|each| end(each) - first.offset).max().unwrap_or_default();
            let pieces = self.pieces(Span { len, ..first }, unscanned);
            unscanned -= pieces.len();
            let overlaps = of_victim.iter().flat_map(|&each| {
                let skipped = pieces.partition_point(|piece| piece.offset + piece.len <= each.from.offset);
                let overlapping = pieces[skipped..].iter().take_while(move |piece| piece.offset < end(each));
                overlapping.map(move |&piece| (each, piece))
            });
            found.extend(overlaps.take(PIECES_PER_RELOCATION_MAX - found.len()));
        }
        found
    }

    /// The moves that filled a live segment, in its order. What they came from has been deleted, except in backups.
    /// Bytes that were moved several times have one from each place, latest first.
    pub fn moves_into(self, segment: Segment) -> Vec<Move> {
        let origins = self.get(keys::origins(segment.id)).unwrap_or_default().into_iter();
        origins.map(|(offset, from)| Move { from, to: Span { segment, offset, len: from.len } }).collect()
    }

    /// Whether the cleaner has moved bytes out of a segment that is live or on the dead list.
    pub fn is_moved_from(self, segment: SegmentId) -> bool {
        self.get(keys::moved_from(segment)).is_some()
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

    /// Whether the shard will never admit it, even with no other record of it.
    pub fn is_fenced(self, segment: SegmentId) -> bool {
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

    /// Takes a segment whose fragments have been deleted off the dead list, if it is fenced. Otherwise it would be
    /// open again, and a request that is repeated late could point a file at it.
    pub fn forget_dead(&mut self, segment: SegmentId) {
        if self.state().is_fenced(segment) || larkfs_base::planted("dead-segments-are-forgotten") {
            self.delete(keys::dead(segment));
            self.delete(keys::origins(segment));
            self.delete(keys::moved_from(segment));
        }
        self.set_loss(segment, self.state().loss(segment).filter(Loss::outlives_segment));
    }

    /// Points whatever still points into each `from` at its copy instead. Bytes overwritten since
    /// they were copied have no pointer left, so the user's write wins. No token is made false.
    /// Pieces beyond [`PIECES_PER_RELOCATION_MAX`] stay where they are.
    pub fn relocate(&mut self, moves: &[Move]) -> Result<(), Refusal> {
        if moves.len() > PIECES_PER_RELOCATION_MAX {
            return Err(Refusal::Invalid);
        }
        for Move { from, to } in moves {
            if from.len != to.len || !from.is_within_segment() {
                return Err(Refusal::Invalid);
            }
            self.admit(*to)?;
        }
        self.record_origins(moves);
        for (each, piece) in self.state().pieces_to_move(moves) {
            self.move_piece(each, piece);
        }
        // If the last live bytes have been copied, then no file has lost anything with the segment.
        for Move { from, .. } in moves {
            if self.usages.get(&from.segment.id).is_some_and(|usage| usage.live_bytes == 0) {
                self.set_loss(from.segment.id, None);
            }
        }
        Ok(())
    }

    fn record_origins(&mut self, moves: &[Move]) {
        let mut into_victims = BTreeMap::new();
        for victim in moves.iter().map(|each| each.from.segment).sorted().dedup() {
            if self.state().usage(victim.id).is_some() {
                self.put(keys::moved_from(victim.id), &());
                into_victims.insert(victim, self.state().moves_into(victim));
            }
        }
        let places_max = (ORIGINS_MAX / moves.len().max(1)).min(ORIGINS_PER_PART_MAX);
        let origins_of = |&&Move { from, to }: &&Move| {
            let earlier = into_victims.get(&from.segment).map_or(&[][..], Vec::as_slice);
            let places = [from].into_iter().chain(earlier_places(earlier, from));
            places.take(places_max).map(move |place| (to.offset, place))
        };
        let sorted: Vec<&Move> = moves.iter().sorted_by_key(|each| each.to).collect();
        for into_one in sorted.chunk_by(|a, b| a.to.segment == b.to.segment) {
            let origins = into_one.iter().flat_map(origins_of).collect();
            self.put(keys::origins(into_one[0].to.segment.id), &origins);
        }
    }

    fn move_piece(&mut self, Move { from, to }: &Move, piece: Piece) {
        let start = piece.offset.max(from.offset);
        let len = (piece.offset + piece.len).min(from.offset + from.len) - start;
        let offset = piece.file_offset + u64::from(start - piece.offset);
        let moved = Extent { offset, data: Data::Stored(to.slice(start - from.offset, len)) };
        let data = Data::Stored(Span { offset: piece.offset, len: piece.len, ..*from });
        let old = Extent { offset: piece.file_offset, data };
        // It differs only if two moves share a piece, or if the victim was described wrongly.
        let found = self.state().extent(piece.ino, old.end(), piece.retired_in);
        if let Some(found) = found.filter(|found| len > 0 && found.extent == old) {
            let part = self.take_part(piece.ino, &found, offset..moved.end());
            let is_reborn = larkfs_base::planted("cleaner-forgets-lifetimes") && piece.retired_in.is_none();
            let part = if is_reborn { part.reborn(self.effects.epoch) } else { part };
            self.add_extent(piece.ino, &Dated { extent: moved, ..part });
        }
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
        self.usages.entry(segment.id).or_insert(Usage {
            segment,
            live_bytes: 0,
            live_pieces: 0,
            admitted: self.now,
        });
        Ok(())
    }

    pub(crate) fn point_to(&mut self, span: Span, ino: Ino, from: &Dated) {
        let (file_offset, retired_in) = (from.extent.offset, from.retired_in());
        let piece = Piece { offset: span.offset, len: span.len, ino, file_offset, retired_in };
        self.put(keys::piece(span.segment.id, span.offset + span.len), &piece);
        self.count_live(span);
        if let Some(usage) = self.usage_of(span.segment.id) {
            usage.live_pieces += 1;
        }
    }

    pub(crate) fn stop_pointing_to(&mut self, span: Span) {
        self.delete(keys::piece(span.segment.id, span.offset + span.len));
        self.count_dead(span);
        if let Some(usage) = self.usage_of(span.segment.id) {
            usage.live_pieces -= 1;
        }
    }

    pub(crate) fn count_live(&mut self, span: Span) {
        if let Some(usage) = self.usage_of(span.segment.id) {
            usage.live_bytes += span.len;
        }
    }

    pub(crate) fn count_dead(&mut self, span: Span) {
        if let Some(usage) = self.usage_of(span.segment.id) {
            usage.live_bytes -= span.len;
        }
    }

    /// `None` only if the reading is partial, when the counts no longer matter.
    fn usage_of(&mut self, id: SegmentId) -> Option<&mut Usage> {
        let stored = || self.state().expect(keys::usage(id), "an extent points only to an admitted segment");
        let usage = self.usages.get(&id).copied().or_else(stored).filter(|_| !self.state().is_partial())?;
        Some(self.usages.entry(id).or_insert(usage))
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
