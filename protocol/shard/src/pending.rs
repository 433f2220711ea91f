//! Writes and holes that cover more extents than one change should remove.
//!
//! A commit or a truncation is atomic and bounded. It removes a few hundred old extents at most, and records whatever
//! it has not got to as *pending* replacements. Readers lay those over the extent map, so they see the whole change at
//! once. Later changes then merge them into the map, a bounded number of extents at a time, which no reader notices.
//!
//! Pending bytes count as live in their segment. They have no piece until they are merged, so the cleaner leaves them
//! alone. It may move the old extents that they hide, which stay hidden.

use std::ops::Range;

use larkfs_base::codec::Since;
use larkfs_base::{Epoch, Ino, Span};
use larkfs_meta::{Attr, Data, Extent, Token};
use serde::{Deserialize, Serialize};

use crate::extents::Cursor;
use crate::overwrites::Saving;
use crate::{Draft, State, keys};

/// Each takes two records with it, and its segment's usage.
pub(crate) const EXTENTS_PER_CHANGE_MAX: usize = 512;

/// New contents for a range of a file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Replacement {
    ino: Ino,
    pub range: Range<u64>,
    /// `None` makes a hole.
    data: Option<Data>,
    /// The old extents in the range have been removed up to here.
    cleared_to: u64,
    /// Of the change that left it pending. It is merged as if that were still the present.
    #[serde(with = "Since::<6>")]
    epoch: Epoch,
    #[serde(with = "Since::<7>")]
    pub saving: Option<Saving>,
}

impl Replacement {
    pub fn new(ino: Ino, range: Range<u64>, data: Option<Data>) -> Replacement {
        Replacement { ino, cleared_to: range.start, range, data, epoch: Epoch::default(), saving: None }
    }

    /// The part that lies within `range`, if any.
    pub fn clip(&self, range: Range<u64>) -> Option<Replacement> {
        let range = range.start.max(self.range.start)..range.end.min(self.range.end);
        let data = self.extent().and_then(|extent| extent.clip(range.clone())).map(|extent| extent.data);
        (!range.is_empty()).then(|| Replacement::new(self.ino, range, data))
    }

    pub fn is_hole(&self) -> bool {
        self.data.is_none()
    }

    fn extent(&self) -> Option<Extent> {
        Some(Extent { offset: self.range.start, data: self.data.clone()? })
    }

    fn span(&self) -> Option<Span> {
        if let Some(Data::Stored(span)) = self.data { Some(span) } else { None }
    }
}

impl State<'_> {
    /// Until a file has nothing pending, its contents must not be changed again.
    pub fn has_pending(self, ino: Ino) -> bool {
        !self.scan(keys::pending(ino, 0), 1).is_empty()
    }

    /// The first file, from `from` on, that has something pending.
    pub fn next_with_pending(self, from: Ino) -> Option<Ino> {
        Some(self.scan(keys::all_pending(from), 1).pop()?.ino)
    }

    /// Up to `limit` extents as readers should see them, starting with the one at `from`. Also returns where the
    /// window ends: at `u64::MAX` if no extent follows.
    pub fn window(self, ino: Ino, from: u64, limit: usize) -> (Vec<Extent>, u64) {
        let pending = self.scan(keys::pending(ino, from).successor(), limit + 1);
        let (mut extents, end) = match &pending[..] {
            [] => {
                let found = self.scan_keyed(keys::extent(ino, from).successor(), limit + 1);
                (found.map(|(_, it)| it.extent).collect(), u64::MAX)
            }
            pending => {
                // A full page says nothing of what follows its last.
                let end = pending.get(limit).map_or(u64::MAX, |last| last.range.end);
                (self.overlaid(ino, from..end, pending, limit + 1), end)
            }
        };
        let end = extents.get(limit).map_or(end, |next| next.offset);
        extents.truncate(limit);
        (extents, end)
    }

    /// At least the first `limit` extents of `range`, over which `pending` is laid.
    fn overlaid(self, ino: Ino, range: Range<u64>, pending: &[Replacement], limit: usize) -> Vec<Extent> {
        let (mut extents, mut cursor, mut at) = (Vec::new(), Cursor::new(ino), range.start);
        for next in pending.iter().map(Some).chain([None]) {
            let gap_end = next.map_or(range.end, |next| next.range.start);
            while extents.len() < limit
                && let Some(old) = cursor.first_in(self, at..gap_end)
            {
                extents.extend(old.extent.clip(at..gap_end));
                at = old.end();
            }
            extents.extend(next.and_then(Replacement::extent));
            at = next.map_or(at, |next| next.range.end);
        }
        extents
    }
}

/// One change's progress through a file.
struct Merge {
    cursor: Cursor,
    /// How many more extents the change may remove.
    room: usize,
    /// No old extent reaches beyond this, so an append has nothing to look for.
    old_end: u64,
}

impl Merge {
    fn new(ino: Ino, old_end: u64) -> Merge {
        let room =
            if larkfs_base::planted("commits-are-unbounded") { usize::MAX } else { EXTENTS_PER_CHANGE_MAX };
        Merge { cursor: Cursor::new(ino), room, old_end }
    }
}

impl Draft<'_> {
    /// Makes `replacements` visible, which must be in order and must not overlap. `attr` has the size from before them.
    pub(crate) fn publish(&mut self, attr: &mut Attr, replacements: impl IntoIterator<Item = Replacement>) {
        debug_assert!(!self.state().has_pending(attr.ino), "the manager merges what is pending first");
        let mut merge = Merge::new(attr.ino, attr.size);
        attr.written_in = self.effects.epoch;
        for mut replacement in replacements {
            replacement.epoch = self.effects.epoch;
            self.effects.rewritten.push((attr.ino, replacement.range.clone()));
            attr.stored_bytes += replacement.data.as_ref().map_or(0, Data::len);
            let is_left = larkfs_base::planted("large-holes-show-old-bytes") && replacement.data.is_none();
            if !self.try_merge(attr, &mut replacement, &mut merge) && !is_left {
                replacement.span().inspect(|&span| self.count_live(span));
                self.put(keys::pending(attr.ino, replacement.range.end), &replacement);
            }
        }
    }

    /// Merges some more of a file's pending replacements into its extent map, or drops them if the file has gone.
    pub fn merge_some(&mut self, ino: Ino) {
        let (mut attr, mut merge) = (self.load_attr(ino).ok(), Merge::new(ino, u64::MAX));
        let present = self.effects.epoch;
        for mut replacement in self.state().scan(keys::pending(ino, 0), EXTENTS_PER_CHANGE_MAX) {
            let key = keys::pending(ino, replacement.range.end);
            self.effects.epoch = replacement.epoch;
            if attr.as_mut().is_some_and(|attr| !self.try_merge(attr, &mut replacement, &mut merge)) {
                self.put(key, &replacement);
                break;
            }
            replacement.span().inspect(|&span| self.count_dead(span));
            self.delete(key);
        }
        self.effects.epoch = present;
        let Some(mut attr) = attr else { return };
        // Only the count of blocks changes, which is no cause for a new time. Holders hear of it once, at the end.
        attr.version += 1;
        if !self.state().has_pending(ino) {
            self.effects.falsified.insert(Token::Inode(ino));
        }
        self.put(keys::inode(ino), &attr);
    }

    /// Removes the old extents under `replacement` as far as there is room. If that is all of them, puts the
    /// replacement in their place and returns true.
    fn try_merge(&mut self, attr: &mut Attr, replacement: &mut Replacement, merge: &mut Merge) -> bool {
        let Range { start, end } = replacement.range;
        let covered_end = end.min(merge.old_end);
        while replacement.cleared_to < covered_end {
            if merge.room == 0 {
                return false;
            }
            let Some(old) = merge.cursor.first_in(self.state(), replacement.cleared_to..covered_end) else {
                break;
            };
            attr.stored_bytes -= self.cut_extent(attr.ino, old, start..end);
            replacement.cleared_to = old.end().min(end);
            if let Some(rest) = old.clip(end..u64::MAX) {
                *old = rest;
            }
            merge.room -= 1;
        }
        replacement
            .extent()
            .into_iter()
            .for_each(|extent| self.add_new_extent(attr, extent, replacement.saving));
        true
    }
}
