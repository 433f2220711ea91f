//! What a file's pages held before the kernel began to accept [unseen writes](crate::Client::allow_unseen_writes).
//!
//! Those come as whole pages. If another node has saved bytes of one meanwhile, this says whether any program here wrote them.
//! The kernel has none of the file's pages at first, so it must fill a page before it can write only a part of it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::{Bytes, KIB, Rope};

const PAGE_BYTES: u64 = 4 * KIB as u64;

pub(crate) struct Earlier {
    /// The file's size. All was zero from there on.
    end: u64,
    /// By their offsets. `None` for one that was written before it was filled, and so was written whole.
    pages: RefCell<BTreeMap<u64, Option<Bytes>>>,
}

impl Earlier {
    pub fn new(end: u64) -> Earlier {
        Earlier { end, pages: RefCell::default() }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn page_count(&self) -> usize {
        self.pages.borrow().len()
    }

    fn pages_in(&self, bytes: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        (bytes.start.next_multiple_of(PAGE_BYTES)..bytes.end.min(self.end)).step_by(PAGE_BYTES as usize)
    }

    pub fn note_fill(&self, offset: u64, bytes: &Rope) {
        for page in self.pages_in(offset..offset + bytes.len() as u64) {
            let start = (page - offset) as usize;
            let copy = || bytes.slice(start..bytes.len().min(start + PAGE_BYTES as usize)).pieces().concat();
            self.pages.borrow_mut().entry(page).or_insert_with(|| Some(copy().into()));
        }
    }

    pub fn note_written(&self, bytes: Range<u64>) {
        self.pages_in(bytes).for_each(|page| _ = self.pages.borrow_mut().entry(page).or_insert(None));
    }

    /// Whether the file is known to have had these bytes at `offset`.
    pub fn had(&self, offset: u64, bytes: &[u8]) -> bool {
        let (pages, (old, new)) =
            (self.pages.borrow(), bytes.split_at(bytes.len().min(self.end.saturating_sub(offset) as usize)));
        let byte_at = |at: u64| pages.get(&(at - at % PAGE_BYTES))?.as_ref()?.get((at % PAGE_BYTES) as usize);
        (offset..).zip(old).all(|(at, byte)| byte_at(at) == Some(byte)) && new.iter().all(|&byte| byte == 0)
    }
}
