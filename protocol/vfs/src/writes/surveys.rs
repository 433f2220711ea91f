//! Finding the pages that have [remnants](super::remnants), in a file that may be mapped for writing.
//!
//! A direct read can pin a page of such a mapping at any moment, and its input is lost if that page is dropped. So Linux is left to
//! evict the pages that nobody uses. Of the rest, a **survey** drops only those that are unfilled, or that differ from the file
//! although nobody has made them dirty. If such a page may be pinned, it is saved instead.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use crc_fast::crc32_iscsi;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};

use super::partings::without;
use crate::kernel::UsedPages;
use crate::pages::{FilePages, PAGE_BYTES, WHOLE_FILE, overlap, widen};
use crate::vfs::Vfs;

const COMPARED_PAGES_MAX: usize = 256;
const COMPARISONS_AT_ONCE_MAX: usize = 8;
const DROPS_AT_ONCE_MAX: usize = 16;
/// Long enough for a program to use up what has been read ahead.
const QUIET_TIME: Duration = Duration::from_millis(5);
const QUIET_LOOKS_MAX: usize = 4;
const HOLD_TIME_MAX: Duration = Duration::from_secs(1);
const SAVING_TRIES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Survey {
    /// What has become of a file's pages since its survey began, if one is under way.
    changes: RefCell<Option<Changes>>,
    /// It covers every write-back that the file has had. No other page is both clean and pinned for input.
    stored_to: RefCell<Range<u64>>,
}

#[derive(Default)]
struct Changes {
    /// These have lost their remnants.
    filled: Vec<Range<u64>>,
    /// The remnants of these are being saved as stores.
    written_back: Vec<Range<u64>>,
}

impl Survey {
    pub(super) fn note_fill(&self, bytes: &Range<u64>) {
        self.changes.borrow_mut().iter_mut().for_each(|it| it.filled.push(bytes.clone()));
    }

    pub(super) fn note_write_back(&self, Range { start, end }: Range<u64>) {
        widen(&mut self.stored_to.borrow_mut(), &(start..end));
        self.changes
            .borrow_mut()
            .iter_mut()
            .for_each(|it| it.written_back.push(start..end.next_multiple_of(PAGE_BYTES)));
    }

    fn not_filled(&self, bytes: Vec<Range<u64>>) -> Vec<Range<u64>> {
        without(bytes, self.changes.borrow().iter().flat_map(|it| it.filled.clone()).collect())
    }

    fn unchanged(&self, bytes: Vec<Range<u64>>) -> Vec<Range<u64>> {
        without(
            self.not_filled(bytes),
            self.changes.borrow().iter().flat_map(|it| it.written_back.clone()).collect(),
        )
    }
}

fn page_at(offset: u64) -> Range<u64> {
    offset..offset + PAGE_BYTES
}

impl Vfs {
    /// `None` if Linux will not show the pages. It does not wait for the collection of write-backs, which may need the inode's lock.
    pub(super) async fn survey(&self, pages: &Rc<FilePages>) -> Option<()> {
        let survey = &pages.writing.remnants.survey;
        survey.changes.replace(Some(Changes::default()));
        scopeguard::defer!(drop(survey.changes.take()));
        let evicting = pages.begin_dropping();
        let UsedPages { filled, perhaps_unfilled } = self.kernel.evict_unused(pages.vnode()).await?;
        drop(evicting);
        self.drop_unfilled(pages, perhaps_unfilled).await;
        if filled.is_empty() {
            return Some(());
        }
        self.receive_dirty_pages(pages).await?;
        let checksums = self.kernel.checksums(pages.vnode(), survey.unchanged(filled)).await?;
        let differing = self.differing(pages, &checksums).await;
        self.drop_unless_pinned(pages, differing).await
    }

    /// A drop that meets a fill goes on once that has been answered, and could then take pages that have just been pinned. So
    /// whoever is faulting pages in is first brought to a stand.
    async fn drop_unfilled(&self, pages: &Rc<FilePages>, suspects: Vec<Range<u64>>) {
        let remnants = &pages.writing.remnants;
        if remnants.survey.not_filled(suspects.clone()).is_empty() {
            return;
        }
        let _no_fill_is_served = pages.sweep(0..0);
        let mut locked = None;
        for _ in 0..QUIET_LOOKS_MAX {
            if locked.replace(pages.locked()) == locked {
                break;
            }
            self.host.sleep(QUIET_TIME).await;
            self.kernel.catch_up().await;
        }
        self.drop_pieces(pages, remnants.survey.not_filled(suspects)).await
    }

    async fn drop_pieces(&self, pages: &Rc<FilePages>, pieces: Vec<Range<u64>>) {
        let drop_round_fills = |piece: Range<u64>| {
            let mut locked = pages.locked();
            locked.retain(|it| overlap(it, &piece));
            locked.iter().for_each(|it| pages.writing.remnants.doubt_until_filled(it));
            join_all(without(vec![piece], locked).into_iter().map(|it| pages.sweep(it))).map(drop)
        };
        stream::iter(pieces).for_each_concurrent(DROPS_AT_ONCE_MAX, drop_round_fills).await
    }

    async fn receive_dirty_pages(&self, pages: &FilePages) -> Option<()> {
        self.kernel.write_pages(pages.vnode(), WHOLE_FILE, true).await.then_some(())?;
        self.kernel.catch_up().await;
        Some(())
    }

    /// Any page whose bytes the client cannot give is among them.
    async fn differing(&self, pages: &FilePages, checksums: &[(u64, u32)]) -> Vec<Range<u64>> {
        let Some(fh) = pages.any_handle() else { return Vec::new() };
        pages.writing.stores.taken().await;
        let compare = async |run: &[(u64, u32)]| {
            let (offset, page) = (run[0].0, PAGE_BYTES as usize);
            let saved =
                pages.writing.originals.read(&self.client, fh.handle(), offset, run.len() * page).await;
            let mut saved = saved.iter().flat_map(|bytes| bytes.chunks(page).map(crc32_iscsi));
            Vec::from_iter(run.iter().filter(|it| saved.next() != Some(it.1)).map(|it| page_at(it.0)))
        };
        let runs = checksums.chunk_by(|one, next| one.0 + PAGE_BYTES == next.0);
        let runs = stream::iter(runs.flat_map(|run| run.chunks(COMPARED_PAGES_MAX)));
        runs.map(compare).buffered(COMPARISONS_AT_ONCE_MAX).concat().await
    }

    /// A page is made dirty as it is pinned, and again before it is let go. Between those, a write-back can have cleaned it.
    ///
    /// Linux also holds a page for a moment, as when a mapping of it goes. So only one that stays held is taken for pinned.
    async fn drop_unless_pinned(&self, pages: &Rc<FilePages>, mut differing: Vec<Range<u64>>) -> Option<()> {
        let (survey, began, mut pause) = (&pages.writing.remnants.survey, self.host.now(), QUIET_TIME);
        while !differing.is_empty() && self.host.now() - began < HOLD_TIME_MAX {
            self.receive_dirty_pages(pages).await?;
            let (mut held, mut free) = (Vec::new(), Vec::new());
            for page in survey.unchanged(differing) {
                let may_be_pinned = survey.stored_to.borrow().contains(&page.start);
                match may_be_pinned && self.kernel.is_page_held(pages.vnode(), page.start).await {
                    true => held.push(page),
                    false => free.push(page),
                }
            }
            if !free.is_empty() {
                self.receive_dirty_pages(pages).await?;
                self.drop_pieces(pages, survey.unchanged(free)).await;
            }
            if !held.is_empty() {
                self.host.meters().add("mount_purges_delayed", 1);
                self.host.sleep(pause).await;
                pause *= 2;
            }
            differing = held;
        }
        for page in differing {
            if !self.save_held_page(pages, &page).await {
                self.drop_pieces(pages, survey.unchanged(vec![page])).await;
            }
        }
        Some(())
    }

    /// A page in a pipe looks like one that is pinned, and a killed write's bytes like input. Neither does harm as stores.
    async fn save_held_page(&self, pages: &FilePages, page: &Range<u64>) -> bool {
        let (vnode, survey, order) = (pages.vnode(), &pages.writing.remnants.survey, &pages.writing.order);
        let is_as_it_was =
            || !survey.unchanged(vec![page.clone()]).is_empty() && self.client.holds_map(vnode.ino());
        for _ in (0..SAVING_TRIES_MAX).take_while(|_| is_as_it_was()) {
            let (calls, was_changing) = (order.completions(), pages.is_changing());
            if let Some(bytes) = self.kernel.load_page(vnode, page.start).await
                && let Some(fh) = pages.any_handle()
                // Otherwise these bytes could undo a change that has come meanwhile.
                && !was_changing
                && order.completions() == calls
                && is_as_it_was()
            {
                return self.write_back(vnode, fh, page.start, bytes).await.is_ok();
            }
            self.host.sleep(QUIET_TIME).await;
        }
        false
    }
}
