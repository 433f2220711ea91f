//! What a page held before it was stored to.
//!
//! That is normally what the client would read, so nothing is kept. But another machine's parting commit changes the file
//! before the pages have gone. The file's extents are pinned just before that, or its old bytes would pass for stores.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{Client, Handle, PinnedPages, Result};

use super::Turns;
use super::partings::without;
use super::stores::Stores;
use crate::pages::PAGE_BYTES;

const PAGE: usize = PAGE_BYTES as usize;

#[derive(Default)]
pub(crate) struct Originals {
    pinned: RefCell<Option<Result<Rc<PinnedPages>>>>,
    /// No absence has come between the pages and the pin.
    is_exact: Cell<bool>,
    /// The pages that have been written back since, by offset.
    taken: RefCell<BTreeMap<u64, Bytes>>,
    /// How many write-backs had arrived when way was last made, and which bytes those covered that had no answer yet.
    stuck: RefCell<(u64, Vec<Range<u64>>)>,
    turn: Turns,
}

impl Originals {
    /// Returns what to call once the pages have gone.
    pub(super) async fn pin(
        &self,
        client: &Client,
        ino: Ino,
        handle: Option<Handle>,
    ) -> impl FnOnce() + use<> {
        let _turn = self.turn.take().await;
        if self.pinned.borrow().is_none() {
            self.pinned.replace(Some(client.pin_pages(ino, 0..u64::MAX).await.map(Rc::new)));
            self.is_exact.set(handle.is_some_and(|it| !client.may_be_overtaken(it)));
        }
        let pinned = self.pinned.borrow().iter().flatten().next().map(Rc::downgrade).unwrap_or_default();
        move || pinned.upgrade().iter().for_each(|it| it.let_go())
    }

    pub(super) fn are_pinned(&self) -> bool {
        self.pinned.borrow().is_some()
    }

    /// Whether [`Originals::read`] gives what the pages held, whatever has become of the file since.
    pub(super) fn are_exact(&self) -> bool {
        self.are_pinned() && self.is_exact.get()
    }

    /// The kernel is getting a page under a token, so all older ones have gone.
    pub fn unpin(&self) {
        self.pinned.take();
        self.taken.take();
        self.stuck.take();
    }

    pub(super) fn note_way_made(&self, stores: &Stores) {
        self.stuck.replace((stores.arrived(), stores.unanswered()));
    }

    /// Whether the stores in this write-back are later than the other machine's. A store waits while its page is being
    /// written back, so that is so for a page that was stuck.
    pub(super) fn follows_parting(&self, number: u64, bytes: Range<u64>) -> bool {
        let (arrived, stuck) = &*self.stuck.borrow();
        number > *arrived && without(Vec::from([bytes]), stuck.clone()).is_empty()
    }

    pub(super) async fn read(
        &self,
        client: &Client,
        handle: Handle,
        offset: u64,
        len: usize,
    ) -> Result<Vec<u8>> {
        let _turn = self.turn.take().await;
        let pinned = self.pinned.borrow().clone();
        let bytes = match pinned {
            Some(pinned) => pinned?.read(offset, len).await?,
            None => client.read_pages(handle, offset, len).await?,
        };
        let mut bytes = bytes.pieces().concat();
        bytes.resize(len, 0);
        for (at, page) in self.taken.borrow().range(offset..offset + len as u64) {
            bytes[(at - offset) as usize..].iter_mut().zip(page).for_each(|(byte, taken)| *byte = *taken);
        }
        Ok(bytes)
    }

    pub(super) fn note_taken(&self, offset: u64, bytes: &Bytes) {
        if self.pinned.borrow().is_some() {
            let pages = bytes.chunks(PAGE).map(|page| bytes.slice_ref(page));
            self.taken.borrow_mut().extend((offset..).step_by(PAGE).zip(pages));
        }
    }
}
