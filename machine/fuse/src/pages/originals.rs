//! What each page held when it was filled, so that writing it back need not undo another node's save.
//!
//! The kernel writes a dirty page back whole, and does not say which bytes a program stored to. If the file has been
//! changed since the fill, the page's other bytes are old. Then only the bytes that differ from the original are written.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::{Ino, MIB, Rope};

use crate::guard::PAGE_BYTES;
use crate::runs::append;

const PAGE: usize = PAGE_BYTES as usize;
/// Over all files. A page that has no original is written whole.
const ORIGINALS_MAX: usize = 64 * MIB / PAGE;
/// Each run becomes an extent. In a page with more, everything from the first change to the last is written.
const RUNS_PER_PAGE_MAX: usize = 8;

struct Original {
    bytes: Box<[u8; PAGE]>,
    /// The file's generation at the fill.
    generation: u64,
}

#[derive(Default)]
struct FileOriginals {
    by_offset: BTreeMap<u64, Original>,
    /// Advances whenever the file may have changed. Pages of an earlier generation may be out of date.
    generation: u64,
}

/// The originals of the pages that a mapping could make dirty.
#[derive(Default)]
pub(crate) struct Originals {
    files: RefCell<BTreeMap<Ino, FileOriginals>>,
    count: Cell<usize>,
}

impl Originals {
    /// Records a fill of `asked`. The kernel pads `contents` with zeroes.
    pub(super) fn note_fill(&self, ino: Ino, asked: Range<u64>, contents: &Rope) {
        let mut files = self.files.borrow_mut();
        let FileOriginals { by_offset: pages, generation } = files.entry(ino).or_default();
        for offset in asked.clone().step_by(PAGE) {
            self.count.update(|count| count - usize::from(pages.remove(&offset).is_some()));
            let start = (offset - asked.start) as usize;
            if start < contents.len() && self.count.get() < ORIGINALS_MAX {
                let filled = contents.slice(start..contents.len().min(start + PAGE)).to_bytes();
                let mut bytes = Box::new([0; PAGE]);
                bytes[..filled.len()].copy_from_slice(&filled);
                pages.insert(offset, Original { bytes, generation: *generation });
                self.count.update(|count| count + 1);
            }
        }
    }

    /// The file may have changed since its present pages were filled.
    pub fn outdate(&self, ino: Ino) {
        if let Some(file) = self.files.borrow_mut().get_mut(&ino) {
            file.generation += 1;
        }
    }

    /// At the last close, and whenever the pages or the file may change in a way that is not followed here.
    pub fn forget(&self, ino: Ino) {
        if let Some(file) = self.files.borrow_mut().remove(&ino) {
            self.count.update(|count| count - file.by_offset.len());
        }
    }

    /// Returns the parts of `written`, whole pages from `offset` on, that must go to the file. They become the originals.
    pub fn take_changes(&self, ino: Ino, offset: u64, written: &[u8]) -> Vec<Range<usize>> {
        let (mut files, mut parts) = (self.files.borrow_mut(), Vec::<Range<usize>>::new());
        let mut file = files.get_mut(&ino);
        let generation = file.as_ref().map_or(0, |file| file.generation);
        for (start, page) in (0..).step_by(PAGE).zip(written.chunks(PAGE)) {
            let original = file.as_mut().and_then(|file| file.by_offset.get_mut(&(offset + start as u64)));
            let runs = match &original {
                Some(original) if original.generation < generation => differences(&original.bytes[..], page),
                _ => Vec::from_iter(std::iter::once(0..page.len())),
            };
            if let Some(original) = original {
                original.bytes[..page.len()].copy_from_slice(page);
            }
            runs.into_iter().for_each(|run| append(&mut parts, start + run.start..start + run.end));
        }
        parts
    }
}

fn differences(original: &[u8], page: &[u8]) -> Vec<Range<usize>> {
    let mut runs = Vec::new();
    (0..page.len()).filter(|&at| original[at] != page[at]).for_each(|at| append(&mut runs, at..at + 1));
    if runs.len() > RUNS_PER_PAGE_MAX {
        runs[0].end = runs[runs.len() - 1].end;
        runs.truncate(1);
    }
    runs
}
