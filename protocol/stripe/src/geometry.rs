//! Where each byte of a segment lies.
//!
//! A segment is padded with zeros and cut into equal runs of whole blocks, one for each data
//! fragment. The runs are not interleaved, so most reads need one node.

use std::ops::Range;

use larkfs_base::{KIB, SEGMENT_BYTES_MAX, Segment, Span};
use serde::{Deserialize, Serialize};

/// The unit of checksums, and so the least that can be read.
pub const BLOCK_BYTES: usize = 4 * KIB;

/// One node's part of a segment. Data fragments are numbered first, then the two of parity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fragment {
    pub segment: Segment,
    pub index: u8,
}

impl Fragment {
    pub fn all_of(segment: Segment) -> impl Iterator<Item = Fragment> {
        (0..segment.layout.fragments() as u8).map(move |index| Fragment { segment, index })
    }

    /// The fragment that `slot` of the segment's group keeps, if any.
    pub fn in_slot(segment: Segment, slot: usize) -> Option<Fragment> {
        segment.layout.fragment_in(slot).map(|index| Fragment { segment, index: index as u8 })
    }

    /// `None` if the segment has no such fragment.
    pub fn slot(self) -> Option<usize> {
        self.segment.layout.slots().nth(usize::from(self.index))
    }

    /// Whether a writer could have made it. Check this of whatever came from a wire or a disk.
    pub fn is_valid(self) -> bool {
        self.slot().is_some() && (1..=SEGMENT_BYTES_MAX).contains(&(self.segment.len as usize))
    }

    /// The same for all fragments of a segment.
    pub fn blocks(self) -> u32 {
        self.segment.len.div_ceil((self.segment.layout.data_fragments() * BLOCK_BYTES) as u32)
    }

    pub fn bytes(self) -> usize {
        self.blocks() as usize * BLOCK_BYTES
    }

    /// Whether it is all zeros from `block` on, because the segment has ended before.
    pub fn is_padding_from(self, block: u32) -> bool {
        let offset = usize::from(self.index) * self.bytes() + block as usize * BLOCK_BYTES;
        usize::from(self.index) < self.segment.layout.data_fragments() && offset >= self.segment.len as usize
    }
}

/// The part of a span that lies in one data fragment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Piece {
    pub fragment: Fragment,
    /// Counted from the start of the fragment.
    pub bytes: Range<usize>,
}

impl Piece {
    /// The blocks that hold it.
    pub fn blocks(&self) -> Range<u32> {
        (self.bytes.start / BLOCK_BYTES) as u32..self.bytes.end.div_ceil(BLOCK_BYTES) as u32
    }
}

/// The pieces of a span, in order.
pub fn locate(span: Span) -> impl Iterator<Item = Piece> {
    let (start, end) = (span.offset as usize, span.offset as usize + span.len as usize);
    Fragment::all_of(span.segment).take(span.segment.layout.data_fragments()).filter_map(move |fragment| {
        let base = usize::from(fragment.index) * fragment.bytes();
        let (from, to) = (start.max(base), end.min(base + fragment.bytes()));
        (from < to).then(|| Piece { fragment, bytes: from - base..to - base })
    })
}
