//! Copies of the pages that a program may store to.
//!
//! Stores are found by comparing a page with the file. After an absence the file may have another machine's save, and the old
//! bytes there would pass for stores. So they are then found by the page's copy. Without one, all of its bytes count as stored
//! to, and any save to that page has them dropped.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::iter::repeat;
use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Bytes, MIB};
use larkfs_host::{Budget, Permit};

use crate::pages::PAGE_BYTES;

const PAGE: usize = PAGE_BYTES as usize;
/// For all of a node's files. Linux does not say which are mapped, so every handle that can read and write has its share.
const BYTES_MAX: usize = 64 * MIB;

pub(crate) struct CopyRoom(Budget);

impl Default for CopyRoom {
    fn default() -> CopyRoom {
        CopyRoom(Budget::new(BYTES_MAX))
    }
}

/// What each page held when it was last clean, by its offset.
#[derive(Default)]
pub(crate) struct Copies(RefCell<BTreeMap<u64, (Bytes, Rc<Permit>)>>);

/// The copies of a write-back's pages, from before it.
pub(super) struct Earlier(BTreeMap<u64, Bytes>);

impl Copies {
    /// The pages of `range` are clean, and hold `pieces` and then zeroes. They get no copy unless there is `room`.
    pub fn note_clean(&self, range: Range<u64>, pieces: &[Bytes], room: Option<&CopyRoom>) {
        let is_zero = |piece: &Bytes| piece.chunks(PAGE).all(|page| *page == [0; PAGE][..page.len()]);
        let copy = || if pieces.iter().all(is_zero) { Bytes::new() } else { pieces.concat().into() };
        self.keep(range, pieces.iter().map(Bytes::len).sum(), room, copy);
    }

    /// Whatever `bytes` lacks of `len` is zeroes.
    fn keep(&self, range: Range<u64>, len: usize, room: Option<&CopyRoom>, bytes: impl FnOnce() -> Bytes) {
        self.forget(&range);
        if let Some(permit) = room.and_then(|room| room.0.try_take(len.next_multiple_of(PAGE))).map(Rc::new) {
            let bytes = bytes();
            let pages = bytes.chunks(PAGE).map(|page| bytes.slice_ref(page)).chain(repeat(Bytes::new()));
            let pages = pages.take(len.div_ceil(PAGE)).map(|page| (page, permit.clone()));
            self.0.borrow_mut().extend(range.step_by(PAGE).zip(pages));
        }
    }

    /// It must be called in the kernel's order. `data` is kept as it is, so it should own no more memory than it shows.
    pub(super) fn note_write_back(&self, offset: u64, data: &Bytes, room: &CopyRoom) -> Earlier {
        let range = offset..offset + data.len() as u64;
        let earlier = self.0.borrow().range(range.clone()).map(|(&at, it)| (at, it.0.clone())).collect();
        self.keep(range, data.len(), Some(room), || data.clone());
        Earlier(earlier)
    }

    pub fn forget(&self, bytes: &Range<u64>) {
        let pages = bytes.start - bytes.start % PAGE_BYTES..bytes.end;
        self.0.borrow_mut().extract_if(pages, |_, _| true).for_each(drop);
    }
}

impl Earlier {
    /// `present` is what the file has at `offset`, and may be newer than the pages. Where it differs from a page of `new`,
    /// it is replaced by bytes that differ wherever that page may have been stored to.
    pub fn put_back(&self, offset: u64, present: &mut [u8], new: &[u8]) {
        let pages = (offset..).step_by(PAGE).zip(present.chunks_mut(PAGE).zip(new.chunks(PAGE)));
        for (at, (old, new)) in pages.filter(|(_, (old, new))| old != new) {
            match self.0.get(&at) {
                Some(copy) => old
                    .iter_mut()
                    .zip(copy.iter().chain([0].iter().cycle()))
                    .for_each(|(byte, was)| *byte = *was),
                None => old.iter_mut().zip(new).for_each(|(byte, is)| *byte = !is),
            }
        }
    }
}
