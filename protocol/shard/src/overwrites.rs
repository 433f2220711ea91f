//! What has been saved in a file while another node may have had unsaved writes to it.
//!
//! Those writes can arrive hours later. This record lets the manager refuse just the ones that would undo a save.
//! A file with one writer has none.
//!
//! The record is bounded, so old ranges are joined. Within those, each extent's [`Saving`] says whether it is a later one.

use std::ops::Range;

use larkfs_base::{Ino, NodeId};
use larkfs_meta::WRITES_PER_COMMIT_MAX;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::extents::Cursor;

/// Beyond this, old ones are joined.
const OVERWRITES_MAX: usize = 256;
/// How many extents are looked at for one commit or query. Any further ones in a joined range count as later.
const EXTENTS_SEARCHED_MAX: usize = 2 * WRITES_PER_COMMIT_MAX;
/// Only a truncation reaches this far, so nothing else overtakes an append.
pub(crate) const END_OF_FILE: Range<u64> = u64::MAX - 1..u64::MAX;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Overwrites {
    /// The nodes that have been listed as writers beside another's change, each with the version that the first such change
    /// made. An absent node can lose its place on the list, but it stays here until it says that it has no writes left.
    rivals: Vec<(NodeId, u64)>,
    saved: Vec<Overwrite>,
}

/// What a change has made of a range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Made {
    Data,
    Hole,
    /// Whole pages of stores, most of whose bytes may only have been copied.
    Merged,
    /// It counts as saved, though no extent says so. From level 8.
    Restated,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Overwrite {
    range: Range<u64>,
    made: Made,
    is_joined: bool,
    /// The inode's version after it.
    version: u64,
    /// `None` if it stands for the changes of several nodes.
    by: Option<NodeId>,
}

/// The commit that made an extent. It is kept only if that commit is recorded.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Saving {
    /// The inode's version after it.
    pub version: u64,
    pub by: NodeId,
    pub made: Made,
}

/// Finds what other nodes have changed of a file behind one writer's back.
pub(crate) struct Search {
    record: Overwrites,
    ino: Ino,
    writer: NodeId,
    extents_left: usize,
}

impl Search {
    pub fn new(state: State<'_>, ino: Ino, writer: NodeId) -> Search {
        Search { record: state.overwrites(ino), ino, writer, extents_left: EXTENTS_SEARCHED_MAX }
    }

    /// Within a joined range, nothing tells a new hole from one that has always been there.
    pub fn without_joined_holes(mut self) -> Search {
        self.record.saved.retain(|it| !(it.is_joined && it.made == Made::Hole));
        self
    }

    /// Whether the writer's own change will be recorded.
    pub fn has_rivals(&self, state: State<'_>) -> bool {
        let listed = state.marks(self.ino).map(|lease| lease.node);
        self.record.rivals.iter().map(|&(rival, _)| rival).chain(listed).any(|it| it != self.writer)
    }

    /// The parts of `range` that have been changed since the writer saw the file at `version`. They may overlap.
    pub fn changed(&mut self, state: State<'_>, version: u64, range: &Range<u64>) -> Vec<(Range<u64>, Made)> {
        let mut parts = Vec::new();
        for (both, it) in self.record.overlapping(self.writer, version, range) {
            let (mut cursor, mut at) = (Cursor::new(self.ino), both.start);
            while it.is_joined && it.made != Made::Restated && self.extents_left > 0 && at < both.end {
                self.extents_left -= 1;
                let next = cursor.first_in(state, at..both.end);
                let data = (next.as_ref())
                    .map_or(both.end..both.end, |next| next.extent.offset.max(at)..next.end().min(both.end));
                let is_later = |saving: Saving| {
                    saving.made == it.made
                        && self.record.is_later(self.writer, version, saving.version, Some(saving.by))
                };
                if it.made == Made::Hole {
                    parts.push((at..data.start, it.made));
                } else if next.and_then(|next| next.saving).is_some_and(is_later) {
                    parts.push((data.clone(), it.made));
                }
                at = data.end;
            }
            parts.push((at..both.end, it.made));
        }
        parts.retain(|(part, _)| !part.is_empty());
        parts
    }
}

impl Overwrites {
    pub fn add_rival(&mut self, node: NodeId, first_version: u64) {
        if let Err(place) = self.rivals.binary_search_by_key(&node, |&(rival, _)| rival) {
            self.rivals.insert(place, (node, first_version));
        }
    }

    pub fn add(
        &mut self,
        by: NodeId,
        version: u64,
        ranges: Vec<(Range<u64>, Made)>,
        listed: impl Iterator<Item = NodeId>,
    ) {
        listed.filter(|&node| node != by).for_each(|node| self.add_rival(node, version));
        if self.rivals.iter().any(|&(rival, _)| rival != by) {
            self.saved.extend(ranges.into_iter().map(|(range, made)| Overwrite {
                range,
                made,
                is_joined: false,
                version,
                by: Some(by),
            }));
        }
        if self.saved.len() > OVERWRITES_MAX {
            self.join_old_ones();
        }
    }

    /// The widest gaps between them stay.
    fn join_old_ones(&mut self) {
        let recent = self.saved.split_off(self.saved.len() - OVERWRITES_MAX / 2);
        self.saved.sort_by_key(|it| (it.made, it.range.start));
        let gap = |one: &Overwrite, next: &Overwrite| match one.made == next.made {
            true => next.range.start.saturating_sub(one.range.end),
            false => u64::MAX,
        };
        let mut gaps = Vec::from_iter(self.saved.windows(2).map(|pair| gap(&pair[0], &pair[1])));
        gaps.sort_unstable();
        let gap_max = gaps[gaps.len() - OVERWRITES_MAX / 4];
        self.saved.dedup_by(|next, one| {
            let is_joined = gap(one, next) <= gap_max;
            if is_joined {
                one.range.end = one.range.end.max(next.range.end);
                one.is_joined = true;
                one.version = one.version.max(next.version);
                one.by = one.by.filter(|_| one.by == next.by);
            }
            is_joined
        });
        self.saved.extend(recent);
    }

    /// Other nodes' changes since `writer` saw the file at `version`, each with its part of `range`.
    fn overlapping(
        &self,
        writer: NodeId,
        version: u64,
        range: &Range<u64>,
    ) -> impl Iterator<Item = (Range<u64>, &Overwrite)> {
        let parts =
            self.saved.iter().map(|it| (it.range.start.max(range.start)..it.range.end.min(range.end), it));
        parts.filter(move |(both, it)| !both.is_empty() && self.is_later(writer, version, it.version, it.by))
    }

    /// The version after another node's last change to `range`, or zero if none is recorded.
    pub fn last_change(&self, writer: NodeId, range: &Range<u64>) -> u64 {
        self.overlapping(writer, 0, range).map(|(_, it)| it.version).max().unwrap_or(0)
    }

    pub fn has_rival(&self, node: NodeId) -> bool {
        self.rivals.iter().any(|&(rival, _)| rival == node)
    }

    fn is_later(&self, writer: NodeId, seen: u64, version: u64, by: Option<NodeId>) -> bool {
        let place = self.rivals.binary_search_by_key(&writer, |&(rival, _)| rival);
        version > seen && by != Some(writer) && place.is_ok_and(|place| version >= self.rivals[place].1)
    }

    /// The node has no unsaved writes. Returns whether that changes anything.
    pub fn forget(&mut self, writer: NodeId) -> bool {
        let was_rival = self.rivals.extract_if(.., |(rival, _)| *rival == writer).count() > 0;
        let oldest = self.rivals.iter().map(|&(_, first)| first).min();
        self.saved.retain(|it| oldest.is_some_and(|oldest| it.version >= oldest));
        was_rival
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_record_forgets_no_save_and_keeps_wide_gaps() {
        let (mut record, absent, saver) = (Overwrites::default(), NodeId(1), NodeId(2));
        let place = |version: u64| (version % 2) * (1 << 30) + version * 10;
        let range = |version| place(version)..place(version) + 5;
        for version in 1..=2000 {
            record.add(saver, version, vec![(range(version), Made::Data)], [absent, saver].into_iter());
            assert!(record.saved.len() <= OVERWRITES_MAX);
        }
        assert!(
            (1..=2000).all(|version| record.overlapping(absent, version - 1, &range(version)).count() > 0)
        );
        assert_eq!(record.overlapping(absent, 0, &(1 << 20..1 << 29)).count(), 0);
        assert!(record.forget(absent) && record == Overwrites::default());
    }
}
