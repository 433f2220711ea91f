//! Holes that cover more extents than one change should remove.
//!
//! Truncating or punching a file is atomic and bounded: it cuts the extents at the hole's edges,
//! and records the hole. Readers skip whatever still lies in it, and later changes clear that away.

use std::ops::Range;

use larkfs_base::Ino;
use larkfs_meta::{Attr, Extent, Token};

use crate::{Draft, State, keys};

/// Each takes two records with it, and its segment's usage.
pub(crate) const EXTENTS_PER_CHANGE_MAX: usize = 512;

impl State<'_> {
    /// The part of a file that reads as a hole, but still has extents in it.
    pub fn uncleared(self, ino: Ino) -> Option<Range<u64>> {
        self.get(keys::hole(ino)).map(|(_, range)| range)
    }

    pub fn files_with_uncleared_holes(self) -> Vec<Ino> {
        self.scan_while(keys::hole(Ino::default()), |_| true).into_iter().map(|(ino, _)| ino).collect()
    }

    /// Up to `limit` extents that count, starting with the one at `from`.
    pub(crate) fn extents(self, ino: Ino, from: u64, limit: usize) -> Vec<Extent> {
        let mut extents = self.scan(keys::extent(ino, from).successor(), limit);
        if let Some(hole) = self.uncleared(ino)
            && let Some(first) = extents.iter().position(|extent| hole.contains(&extent.offset))
        {
            extents.truncate(first);
            extents.extend(self.scan(keys::extent(ino, hole.end).successor(), limit - first));
        }
        extents
    }
}

impl Draft<'_> {
    /// The file must have no uncleared hole.
    pub(crate) fn make_hole(&mut self, attr: &mut Attr, range: Range<u64>) {
        if !range.is_empty() {
            attr.stored_bytes -= self.punch(attr.ino, range.end - 1..range.end);
            self.clear_front(attr, range);
        }
    }

    /// Removes some more of what lies in a file's hole.
    pub fn clear_some(&mut self, ino: Ino) {
        if let (Ok(mut attr), Some(hole)) = (self.load_attr(ino), self.state().uncleared(ino)) {
            self.clear_front(&mut attr, hole);
            // Only its count of blocks changes, which is no cause for a new time.
            attr.version += 1;
            self.put(keys::inode(ino), &attr);
            self.effects.falsified.insert(Token::Inode(ino));
        }
    }

    /// Before a change to a file's extents. A manager that has cleared the hole leaves nothing to do.
    pub(crate) fn clear_all(&mut self, attr: &mut Attr) {
        if let Some(hole) = self.state().uncleared(attr.ino) {
            attr.stored_bytes -= self.punch(attr.ino, hole);
            self.delete(keys::hole(attr.ino));
        }
    }

    fn clear_front(&mut self, attr: &mut Attr, hole: Range<u64>) {
        let (ino, mut room) = (attr.ino, EXTENTS_PER_CHANGE_MAX + 1);
        let front = self.state().scan_while(keys::extent(ino, hole.start).successor(), |extent| {
            room = room.saturating_sub(1);
            room > 0 && extent.offset < hole.end
        });
        let end = front.get(EXTENTS_PER_CHANGE_MAX - 1).map_or(hole.end, |last| last.end().min(hole.end));
        attr.stored_bytes -= self.punch(ino, hole.start..end);
        if end < hole.end {
            self.put(keys::hole(ino), &(ino, end..hole.end));
        } else if self.state().uncleared(ino).is_some() {
            self.delete(keys::hole(ino));
        }
    }
}
