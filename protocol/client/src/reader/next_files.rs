//! Prefetching the next files of a directory, where files are being read whole, one after another.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use larkfs_base::{Ino, MIB};
use larkfs_meta::{Entry, INLINE_BYTES_MAX, Kind, Name};

use super::{Plan, Reader};
use crate::files::OpenFile;

const DIRECTORIES_WATCHED_MAX: usize = 4096;
/// Each file that is read in its turn doubles how many are prefetched, up to these.
const FILES_AHEAD_MAX: usize = 16;
/// The link must stay busy while a program works through several files slowly. The cache bounds the memory.
const BYTES_AHEAD_MAX: u64 = 64 * MIB as u64;
/// Where files are read whole, another is fetched whole once one part in this many of it has been read, in any order.
const CONVINCING_PARTS: u64 = 8;
/// A larger file is left to its own read-ahead, since the cache might not keep it until it is read.
const WHOLE_FILE_BYTES_MAX: u64 = 256 * MIB as u64;

/// For each directory in which a file has lately been read whole, how far its files have been read in order.
#[derive(Default)]
pub(super) struct Sequences(BTreeMap<Ino, Sequence>);

#[derive(Default)]
struct Sequence {
    last_read: Option<Name>,
    /// Files in a row that have followed their neighbour.
    streak: u32,
    prefetched: Vec<Ino>,
}

impl Sequences {
    fn of(&mut self, dir: Ino) -> &mut Sequence {
        if self.0.len() >= DIRECTORIES_WATCHED_MAX {
            self.0.clear();
        }
        self.0.entry(dir).or_default()
    }
}

impl Reader {
    /// Counts `read`, and returns whether the file now seems to be wanted whole, like another in its directory. A texture
    /// cache reads a file in no order. The file's own read-ahead cannot follow that, and the link would stand idle.
    pub(super) fn turns_out_wanted_whole(&self, opened: &OpenFile, read: &Plan) -> bool {
        let before = opened.read_bytes.get();
        let after = before.saturating_add(read.range.end.saturating_sub(read.range.start));
        opened.read_bytes.set(after);
        let needed = read.file_size.div_ceil(CONVINCING_PARTS);
        let has_precedent = |(dir, _): (Ino, Name)| self.sequences.borrow().0.contains_key(&dir);
        before < needed
            && needed <= after
            && read.file_size <= WHOLE_FILE_BYTES_MAX
            && self.metadata.origin(opened.file().ino).is_some_and(has_precedent)
    }

    /// All of a file has been read or prefetched, from its start.
    pub(super) async fn read_next_files(&self, ino: Ino) {
        let Some((dir, name)) = self.metadata.origin(ino) else { return };
        let last = self.sequences.borrow_mut().of(dir).last_read.replace(name.clone());
        let Some(last) = last.filter(|last| *last != name) else { return };
        if self.session.cached_page(dir, None, 1).is_none() {
            self.metadata.list_unless_paused(dir).await;
        }
        let next = self.files_following(dir, &last, &name);
        let (count, earlier) = {
            let mut sequences = self.sequences.borrow_mut();
            let sequence = sequences.of(dir);
            sequence.streak =
                if next.is_empty() { 0 } else { FILES_AHEAD_MAX.ilog2().min(sequence.streak + 1) };
            (1 << sequence.streak, std::mem::take(&mut sequence.prefetched))
        };
        let (mut room, mut prefetched) = (BYTES_AHEAD_MAX, Vec::new());
        for view in next.into_iter().take(count).map_while(|ino| self.session.cached_inode(ino, Some(0))) {
            if !earlier.contains(&view.attr.ino) {
                self.session.host().meters().add("client_files_prefetched", 1);
                self.prefetch(view.attr.ino, 0..BYTES_AHEAD_MAX).await;
            }
            prefetched.push(view.attr.ino);
            room = room.saturating_sub(view.attr.size);
            if room == 0 {
                break;
            }
        }
        self.sequences.borrow_mut().of(dir).prefetched = prefetched;
    }

    /// The files after `name`, if it comes straight after `last`: as listed, or as people count.
    fn files_following(&self, dir: Ino, last: &Name, name: &Name) -> Vec<Ino> {
        let is_large = |(_, entry): &(Name, Entry)| {
            entry.kind == Kind::File
                && self
                    .session
                    .cached_inode(entry.ino, None)
                    .is_none_or(|view| view.attr.size > INLINE_BYTES_MAX as u64)
        };
        let after_name = |entries: Vec<(Name, Entry)>| {
            let mut files = entries.into_iter().filter(is_large).take(1 + FILES_AHEAD_MAX);
            (files.next()?.0 == *name).then(|| files.map(|(_, entry)| entry.ino).collect())
        };
        let counted = || {
            let (mut entries, _) =
                self.session.cached_page(dir, None, 16 * FILES_AHEAD_MAX).filter(|(_, all)| *all)?;
            entries.retain(|(other, _)| by_numbers(other, last).is_gt());
            entries.sort_by(|a, b| by_numbers(&a.0, &b.0));
            after_name(entries)
        };
        let listed = || after_name(self.session.cached_page(dir, Some(last), 4 * FILES_AHEAD_MAX)?.0);
        counted().or_else(listed).unwrap_or_default()
    }
}

/// Puts `frame9` before `frame10`.
fn by_numbers(a: &Name, b: &Name) -> Ordering {
    fn runs(name: &Name) -> impl Iterator<Item = (usize, &[u8])> {
        let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
        runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { 0 }, run))
    }
    runs(a).cmp(runs(b))
}
