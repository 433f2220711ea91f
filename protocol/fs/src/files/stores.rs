//! Stores to a shared mapping: pages, of which only some bytes may be written to the file.
//!
//! The kernel hands a page over whole. Its other bytes are as old as the page, and would undo what has been saved since.

use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::{Bytes, KIB};

const PAGE_BYTES: usize = 4 * KIB;

/// One page, or less of it at the end of a file.
#[derive(Clone)]
pub(crate) struct StoredPage {
    pub bytes: Bytes,
    /// Not zero for each byte that has been stored to.
    marks: Bytes,
    /// What those bytes held before. `None` if that is not known.
    originals: Option<Bytes>,
}

impl StoredPage {
    /// Copies the stored bytes from `start` on into `target`, as far as that reaches.
    pub fn paint(&self, start: usize, target: &mut [u8]) {
        for (target, (&byte, &mark)) in target.iter_mut().zip(self.bytes.iter().zip(&*self.marks).skip(start))
        {
            *target = if mark != 0 { byte } else { *target };
        }
    }

    /// Whether a stored byte has a third value in `saved`, which is neither its old one nor its new one.
    pub fn collides_with(&self, saved: &[u8]) -> bool {
        let bytes = self.bytes.iter().zip(&*self.marks).zip(self.originals.iter().flatten());
        bytes.zip(saved).any(|(((new, &mark), old), saved)| mark != 0 && saved != old && saved != new)
    }

    /// The runs of stored bytes. If there are over `count_max`, one range covers them all.
    pub fn runs(&self, count_max: usize) -> Vec<Range<usize>> {
        let (mut runs, mut at) = (Vec::new(), 0);
        for run in self.marks.chunk_by(|one, next| (*one == 0) == (*next == 0)) {
            runs.extend((run[0] != 0).then_some(at..at + run.len()));
            at += run.len();
        }
        if runs.len() > count_max {
            runs[0].end = runs[runs.len() - 1].end;
            runs.truncate(1);
        }
        runs
    }

    fn followed_by(&self, later: &StoredPage) -> StoredPage {
        let len = self.bytes.len().max(later.bytes.len());
        let (mut bytes, mut marks) = (self.bytes.to_vec(), self.marks.to_vec());
        bytes.resize(len, 0);
        marks.resize(len, 0);
        later.paint(0, &mut bytes);
        marks.iter_mut().zip(&*later.marks).for_each(|(mark, later)| *mark |= later);
        let originals = self.originals.as_ref().zip(later.originals.as_ref()).map(|(first, later)| {
            let mut originals = later.to_vec();
            originals.resize(len, 0);
            let stored = originals.iter_mut().zip(first).zip(&*self.marks).filter(|&(_, &mark)| mark != 0);
            stored.for_each(|((original, &first), _)| *original = first);
            originals.into()
        });
        StoredPage { bytes: bytes.into(), marks: marks.into(), originals }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Stores {
    /// By their offsets in the file.
    pub pages: BTreeMap<u64, StoredPage>,
    /// It covers the dirty pages in which no byte has changed.
    pub restated: Option<Range<u64>>,
}

impl Stores {
    /// The bytes in which `new` differs from `old`. Both begin at `offset`, which is the start of a page. Unless `old`
    /// `is_original`, it only says which bytes count as stored to.
    pub fn between(offset: u64, old: &[u8], new: &[u8], is_original: bool) -> Stores {
        let pages = (offset..).step_by(PAGE_BYTES).zip(old.chunks(PAGE_BYTES).zip(new.chunks(PAGE_BYTES)));
        let (changed, same): (Vec<_>, Vec<_>) = pages.partition(|(_, (old, new))| old != new);
        let restated = same.into_iter().map(|(at, (page, _))| at..at + page.len() as u64).reduce(hull);
        let changed = changed.into_iter().map(|(offset, (old, new))| {
            let extra = u8::from(larkfs_base::planted("pages-are-written-whole"));
            let marks = old.iter().zip(new).map(|(old, new)| (old ^ new) | extra).collect();
            // A copy, so that one page does not keep the memory of a whole request.
            let (bytes, originals) =
                (Bytes::copy_from_slice(new), is_original.then(|| Bytes::copy_from_slice(old)));
            (offset, StoredPage { bytes, marks, originals })
        });
        Stores { pages: changed.collect(), restated }
    }

    pub fn bytes(&self) -> usize {
        self.pages.values().map(|page| page.bytes.len()).sum()
    }

    pub fn end(&self) -> u64 {
        self.pages.last_key_value().map_or(0, |(offset, page)| offset + page.bytes.len() as u64)
    }

    pub fn add(&mut self, later: Stores) {
        self.restated = self.restated.take().into_iter().chain(later.restated).reduce(hull);
        for (offset, page) in later.pages {
            self.pages
                .entry(offset)
                .and_modify(|earlier| *earlier = earlier.followed_by(&page))
                .or_insert(page);
        }
    }

    /// The pages that may overlap `range`.
    pub fn around(&self, range: &Range<u64>) -> impl Iterator<Item = (&u64, &StoredPage)> {
        self.pages.range(range.start - range.start % PAGE_BYTES as u64..range.end.max(range.start))
    }
}

fn hull(one: Range<u64>, other: Range<u64>) -> Range<u64> {
    one.start.min(other.start)..one.end.max(other.end)
}
