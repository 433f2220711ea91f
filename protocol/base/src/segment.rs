//! Addresses of stored bytes. An address is never used twice, and what it names never changes.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{GroupId, LeaseId, MIB, ShardId};

pub const SEGMENT_BYTES_MAX: usize = 8 * MIB;
pub const PARITY_FRAGMENTS: usize = 2;
/// Of a [wide](Layout::wide) stripe.
pub const WIDE_PARITY_FRAGMENTS: usize = 4;

/// Names a segment. One node's ids rise in the order in which it makes them, across its leases.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub writer: LeaseId,
    pub counter: u64,
}

impl SegmentId {
    /// The least id above this one.
    pub fn successor(self) -> SegmentId {
        SegmentId { counter: self.counter.saturating_add(1), ..self }
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.writer, self.counter)
    }
}

/// Which slots of its group a stripe uses.
///
/// A group is a little wider than a stripe, so that a writer can leave out members that are down,
/// slow or full. Fragments take the chosen slots in ring order, data first and then parity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u16, u8)", into = "(u16, u8)")]
pub struct Layout {
    slots: u16,
    first: u8,
    is_wide: bool,
}

impl Layout {
    pub const SLOTS_MAX: usize = u16::BITS as usize;
    /// Stored beside `first`, where a release before level 8 refuses it.
    const WIDE_BIT: u8 = 0x80;

    /// `slots` is a bit mask, and the ring starts at slot `first`. `None` if that is no stripe.
    pub fn new(slots: u16, first: u8) -> Option<Layout> {
        let valid = slots.count_ones() as usize > PARITY_FRAGMENTS && usize::from(first) < Self::SLOTS_MAX;
        valid.then_some(Layout { slots, first, is_wide: false })
    }

    /// The same with four parities. It takes level 8.
    pub fn wide(slots: u16, first: u8) -> Option<Layout> {
        let narrow = Layout::new(slots, first).filter(|it| it.fragments() > WIDE_PARITY_FRAGMENTS)?;
        Some(Layout { is_wide: true, ..narrow })
    }

    pub fn parity_fragments(self) -> usize {
        if self.is_wide { WIDE_PARITY_FRAGMENTS } else { PARITY_FRAGMENTS }
    }

    pub fn fragments(self) -> usize {
        self.slots.count_ones() as usize
    }

    pub fn data_fragments(self) -> usize {
        self.fragments() - self.parity_fragments()
    }

    /// The slot of each fragment, in the fragments' order.
    pub fn slots(self) -> impl Iterator<Item = usize> {
        (0..Self::SLOTS_MAX)
            .map(move |step| (usize::from(self.first) + step) % Self::SLOTS_MAX)
            .filter(move |slot| self.slots >> slot & 1 == 1)
    }

    /// The fragment that `slot` keeps, if any.
    pub fn fragment_in(self, slot: usize) -> Option<usize> {
        self.slots().position(|used| used == slot)
    }
}

impl TryFrom<(u16, u8)> for Layout {
    type Error = &'static str;

    fn try_from((slots, first): (u16, u8)) -> Result<Layout, Self::Error> {
        let make = if first & Layout::WIDE_BIT == 0 { Layout::new } else { Layout::wide };
        make(slots, first & !Layout::WIDE_BIT).ok_or("not a stripe layout")
    }
}

impl From<Layout> for (u16, u8) {
    fn from(layout: Layout) -> (u16, u8) {
        (layout.slots, layout.first | if layout.is_wide { Layout::WIDE_BIT } else { 0 })
    }
}

/// A segment, with all that a reader needs besides the map to find and rebuild its bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    /// The only shard that may point to it, and so the only one whose word can free it.
    pub shard: ShardId,
    pub group: GroupId,
    pub layout: Layout,
    /// Bytes of data, without parity.
    pub len: u32,
}

/// A run of bytes in a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub segment: Segment,
    pub offset: u32,
    pub len: u32,
}

impl Span {
    pub fn whole(segment: Segment) -> Span {
        Span { segment, offset: 0, len: segment.len }
    }

    /// The `len` bytes that start `skip` bytes into this span.
    pub fn slice(self, skip: u32, len: u32) -> Span {
        debug_assert!(skip + len <= self.len);
        Span { segment: self.segment, offset: self.offset + skip, len }
    }

    pub fn is_within_segment(self) -> bool {
        self.offset.checked_add(self.len).is_some_and(|end| end <= self.segment.len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn fragments_take_the_chosen_slots_in_ring_order() {
        let layout = Layout::new(0b10_1101, 3).unwrap();
        assert_eq!(layout.slots().collect::<Vec<_>>(), [3, 5, 0, 2]);
        assert_eq!((layout.fragment_in(0), layout.fragment_in(1)), (Some(2), None));
    }

    #[test]
    fn a_layout_without_data_does_not_decode() {
        assert!(codec::decode::<Layout>(&codec::encode(&(0b11u16, 0u8))).is_err());
    }
}
