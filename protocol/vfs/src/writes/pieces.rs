//! Keeping the pieces of a write together.
//!
//! The kernel splits a cached write after its first page, and wherever a page of its buffer is absent. It splits a direct one after
//! 256 pages of memory. If the first piece were saved and the token let go, another machine's write would come before the rest.
//! So a save or a recall also waits until the rest has been taken, or the call is known to have ended.
//!
//! Other programs wait for saves, and the rest may be waiting for the memory that first pieces hold. So in the end a save goes
//! ahead **apart** from the rest, and the token is kept. It also does so beside a write-back that may be waiting for it.
//!
//! A recall waits however long the call stands still. But the call may itself be waiting for that recall, as when its bytes are in
//! a mapping. Only then, or in a stop, is it **cut short**: its rest is refused, and it returns the length of the first piece.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use larkfs_base::Instant;

use crate::ids::Fh;
use crate::kernel::SystemCall;
use crate::pages::FilePages;
use crate::settling::{PATIENCE, STARVATION_TIME_MAX};
use crate::types::Origin;
use crate::vfs::Vfs;

const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// The rest of a call that has stalled has this long to be taken, once it has come.
const HINDRANCE_TIME_MAX: Duration = Duration::from_secs(2);

/// What waits for the rest of a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Waiter {
    /// The token is about to go.
    Recall,
    Save,
    /// The token is kept for a piece that has been saved.
    Token,
}

/// A write that has been taken, and whose call may go on.
#[derive(Clone, Copy)]
pub(super) struct FirstPiece {
    pub fh: Fh,
    pub thread: u32,
    /// Where the rest would aim.
    end: u64,
    /// The kernel's size reaches `end` only when the call ends.
    shows_in_size: bool,
    /// It has a rest that matters only if its call has `RWF_APPEND`.
    is_in_doubt: bool,
    awaited_since: Option<Instant>,
    is_saved_apart: bool,
    is_cut_short: bool,
}

impl FirstPiece {
    pub fn new(fh: Fh, thread: u32, end: u64, shows_in_size: bool, is_in_doubt: bool) -> FirstPiece {
        FirstPiece {
            fh,
            thread,
            end,
            shows_in_size,
            is_in_doubt,
            awaited_since: None,
            is_saved_apart: false,
            is_cut_short: false,
        }
    }

    pub fn is_awaited(&self) -> bool {
        !self.is_cut_short
    }

    pub fn is_cut_before(&self, thread: u32, offset: u64) -> bool {
        self.is_cut_short && (self.thread, self.end) == (thread, offset)
    }
}

/// How far the call of the last cached append has got.
pub(super) struct Progress {
    thread: u32,
    call: Range<u64>,
    piece: Range<u64>,
}

impl Vfs {
    /// Whether a cached append has bytes beyond this piece. `None` if its length cannot be seen.
    pub(super) async fn has_rest(
        &self,
        origin: Origin,
        pages: &FilePages,
        piece: &Range<u64>,
    ) -> Option<bool> {
        let len = self.kernel.write_length(origin).await?;
        let mut progress = pages.writing.progress.borrow_mut();
        let is_same_call = |it: &Progress| {
            (it.thread, it.call.end - it.call.start) == (origin.thread, len)
                && (it.piece == *piece || it.piece.end == piece.start && piece.end <= it.call.end)
        };
        let call = progress.take().filter(is_same_call).map(|it| it.call);
        let call = call.unwrap_or(piece.start..piece.start.saturating_add(len));
        let has_rest = piece.end < call.end;
        *progress = Some(Progress { thread: origin.thread, call, piece: piece.clone() });
        Some(has_rest)
    }

    /// See [`larkfs_fs::Kernel::finish_append`].
    pub(crate) async fn finish_append(self: Rc<Self>, pages: Rc<FilePages>, waiter: Waiter) {
        // A program that goes on writing leaves only an instant between two calls.
        let pauses = &pages.writing.pauses;
        let ended = pauses.lock.wait_until(|| pauses.first_piece.get().is_none());
        select(pin!(ended), pin!(self.follow_call(&pages, waiter))).await;
    }

    async fn follow_call(&self, pages: &Rc<FilePages>, waiter: Waiter) {
        let (first, mut in_line, mut hindered_since) = (&pages.writing.pauses.first_piece, None, None);
        // Without the token, the piece is stranded or has been saved already.
        while let Some(mut piece) = first.get().filter(|it| !it.is_cut_short)
            && self.client.has_write_token(pages.vnode().ino())
            && !(waiter == Waiter::Save && piece.is_saved_apart)
        {
            if waiter == Waiter::Token && pages.is_changing() {
                self.host.sleep(LOOK_INTERVAL).await;
                continue;
            }
            // Time in which the node was away does not count.
            piece.awaited_since.take_if(|_| self.lapses.view.valid_lease().is_none());
            let now = self.host.now();
            let waited = now - *piece.awaited_since.get_or_insert(now);
            first.set(Some(piece));
            let has_ended = self.has_call_ended(pages, piece).await || self.is_no_append(piece).await;
            // The rest, or the errand that would show the call's end, waits for such a write-back, and that may wait for this save.
            let may_be_circle =
                waiter == Waiter::Save && waited >= PATIENCE && !pages.writing.stores.unanswered().is_empty();
            let has_stalled = waited >= STARVATION_TIME_MAX;
            let is_hindered = has_stalled
                && waiter == Waiter::Recall
                && (pages.is_changing() || self.may_await_others(pages));
            hindered_since = is_hindered.then(|| hindered_since.unwrap_or(now));
            if first.get().is_none_or(|it| (it.thread, it.end) != (piece.thread, piece.end)) {
                in_line = Some((piece.end, self.take_lock(pages)));
            } else if has_ended {
                first.set(None);
            } else if has_stalled && self.client.is_stopping()
                || hindered_since.is_some_and(|it| now - it >= HINDRANCE_TIME_MAX)
            {
                tracing::warn!(vnode = ?pages.vnode(), "a write has stalled, and its first part is saved alone");
                first.set(Some(FirstPiece { is_cut_short: true, ..piece }));
            } else if may_be_circle || has_stalled && waiter == Waiter::Save {
                first.update(|it| it.map(|it| FirstPiece { is_saved_apart: true, ..it }));
                self.keep_token_for_rest(pages, self.client.want_write(pages.vnode().ino()));
            } else {
                in_line = in_line.filter(|(end, _)| *end == piece.end);
                in_line.get_or_insert_with(|| (piece.end, self.take_lock(pages)));
                self.host.sleep(LOOK_INTERVAL).await;
            }
        }
    }

    /// For a piece that has been saved by itself, after which the client would let its token go. If that is lost all the same,
    /// other machines may have appended behind the piece.
    pub(super) fn keep_token_for_rest(&self, pages: &Rc<FilePages>, wanted: impl Sized + 'static) {
        let (vfs, pages) = (self.shared(), pages.clone());
        self.host.spawn(async move {
            vfs.clone().finish_append(pages.clone(), Waiter::Token).await;
            drop(wanted);
            let first = &pages.writing.pauses.first_piece;
            if let Some(piece) = first.get().filter(|it| !it.is_cut_short) {
                first.set(Some(FirstPiece { is_cut_short: true, ..piece }));
                vfs.take_lock(&pages).await;
            }
        });
    }

    /// A write's first step, since it may go on to wait for a save that waits for the last call, and the node may raise the
    /// size. A call that has stalled may have had no further piece, and then the next must not be refused.
    pub(super) async fn note_write(&self, pages: &FilePages, fh: Fh, thread: u32, offset: u64) {
        if let Some(piece) = pages.writing.pauses.first_piece.get()
            && ((piece.fh, piece.thread, piece.end) != (fh, thread, offset)
                || piece.is_cut_short && self.has_call_ended(pages, piece).await)
        {
            self.end_last_call(pages);
        }
    }

    /// For a write that is no later piece.
    pub(super) fn end_last_call(&self, pages: &FilePages) {
        pages.writing.pauses.note_new_call();
        self.client.end_write(pages.vnode().ino());
    }

    async fn is_no_append(&self, piece: FirstPiece) -> bool {
        let call =
            async || self.kernel.system_call(Origin { thread: piece.thread, ..Origin::default() }).await;
        piece.is_in_doubt
            && self.host.timeout(LOOK_INTERVAL, call()).await.is_ok_and(|call| {
                !matches!(call, SystemCall::Write { appends: Some(true), .. } | SystemCall::Unknown { .. })
            })
    }

    async fn has_call_ended(&self, pages: &FilePages, piece: FirstPiece) -> bool {
        piece.shows_in_size && self.kernel.peek(pages.vnode()).await.is_some_and(|it| it.size >= piece.end)
    }
}
