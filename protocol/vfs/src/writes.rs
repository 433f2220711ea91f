//! Requests that change a file's contents, and that save them.
//!
//! The kernel's pages must show what the client does, apart from stores to mappings. A **cached** write is in the pages
//! before its request is sent, so they are right once the client has taken it. After any other change, the pages that it
//! has made false are swept before its request is answered.
//!
//! | File | Mechanism |
//! |---|---|
//! | `appends` | Which writes are appends. |
//! | `closes` | Which writes no `close` may follow. |
//! | `collections` | Waiting until the client has every write-back that the kernel has begun. |
//! | `contests` | Taking turns with another machine at a file's end. |
//! | `cuts` | Keeping cached writes from the page that a lower size clears. |
//! | `followers` | Taking a file's last page from its readers before a direct write does. |
//! | `holes` | Keeping a new hole out of the pages until its caller has cleared them. |
//! | `kills` | Ending a cached write whose caller is killed. |
//! | `order` | Keeping a write in sight once a reader here has seen it. |
//! | `pauses` | Keeping calls from beginning, so that a token goes between two of them. |
//! | `pieces` | Keeping the pieces of a write together. |
//! | `remnants` | Removing the bytes of cached writes that never arrive. |
//! | `shares` | Bounding the memory of writes that wait. |
//! | `stores`, `originals` | Stores to mappings, and what their pages held before. |
//! | `partings` | Dropping what can be dropped, while dirty pages wait for another machine. |
//! | `strays` | Raising the kernel's size only between cached writes. |
//! | `witnesses` | Noticing direct input that has gone into a dropped page. |

mod appends;
mod closes;
mod collections;
mod contests;
mod copies;
mod cuts;
mod followers;
mod holes;
mod kills;
mod order;
mod originals;
mod partings;
mod pauses;
mod pieces;
mod remnants;
mod shares;
mod stores;
mod strays;
mod surveys;
mod witnesses;

use std::cell::{Cell, RefCell};
use std::mem::replace;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::Shared;
use larkfs_fs::{
    Attr, Handle, LockFamily, LockOwner, Place, Refusal, Revocation, Saving, SetAttr, WHOLE_APPEND_BYTES_MAX,
    WriteMode, Written,
};
use larkfs_host::{Budget, Permit};
use larkfs_map::Quotas;
use scopeguard::ScopeGuard;

use self::appends::{Clues, FormerEnds, Placing};
use self::closes::Closes;
use self::contests::Contest;
use self::copies::Copies;
pub(crate) use self::copies::CopyRoom;
use self::cuts::Cuts;
use self::followers::Followers;
pub use self::holes::AllocateMode;
use self::holes::Clearing;
use self::kills::{KILLED, Kill, unless_killed};
use self::order::Order;
use self::originals::Originals;
use self::pauses::Pauses;
pub(crate) use self::pieces::Waiter;
use self::pieces::{FirstPiece, Progress};
pub(crate) use self::remnants::Exposed;
use self::remnants::Remnants;
pub(crate) use self::shares::Shares;
pub use self::shares::{Payload, SPILLING_BYTES_MAX, UNCOUNTED_BYTES_MAX, UNSPILLED_BYTES_MAX};
use self::stores::Stores;
use self::strays::Strays;
pub(crate) use self::witnesses::WitnessRoom;
use self::witnesses::Witnesses;
use crate::errands::Queued;
use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::kernel::{Finished, SystemCall};
use crate::notes::{Note, Noted};
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE};
use crate::types::Origin;
use crate::vfs::Vfs;
use crate::vnodes::Role;

/// A direct write is split if its bytes lie in more pages of memory than this, or than the machine's own limit.
const REQUEST_PAGES_MIN: u64 = 256;
/// Every `sync` on the machine sends `SYNCFS`, also at a shutdown when the rest of the cluster has gone.
const SYNCFS_TIME_MAX: Duration = Duration::from_secs(30);

/// The flags of a `WRITE` that is no write-back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WriteFlags {
    /// `FUSE_WRITE_LOCKOWNER`, which marks direct I/O. Any other write is in the kernel's pages already.
    pub direct: bool,
    /// The descriptor has `O_APPEND` at present.
    pub append: bool,
    /// `O_DSYNC`.
    pub sync: bool,
    /// `FUSE_WRITE_KILL_SUIDGID`.
    pub clears_set_ids: bool,
}

/// What these mechanisms know of one open vnode.
#[derive(Default)]
pub(crate) struct Writing {
    /// Ends once the kernel's size includes the last append that another machine has overtaken.
    append_reached: Cell<Option<Shared<Finished>>>,
    pub clearing: Clearing,
    pub closes: Closes,
    contest: Contest,
    pub cuts: Cuts,
    followers: Followers,
    pub former_ends: FormerEnds,
    /// A write has found the file longer than the kernel has it, and no `stat` has seen that mended.
    pub is_behind_others: Cell<bool>,
    kill: Kill,
    /// Of the last write, if its caller may yet drop those pages and then raise the size.
    pub last_aim: RefCell<Range<u64>>,
    pub noted_aim: Cell<Option<Noted>>,
    /// The size has fallen to this, and the rest of that page may yet be cleared.
    pub uncleared_cut: Cell<Option<u64>>,
    pub order: Order,
    pub originals: Originals,
    pub copies: Copies,
    pub pauses: Pauses,
    progress: RefCell<Option<Progress>>,
    pub queued_fsync: Queued,
    pub queued_touch: Queued,
    pub remnants: Remnants,
    pub stores: Stores,
    pub strays: Strays,
    /// The thread and the length of the last write, if that is a synchronous one whose `FSYNC` is to come.
    awaiting_fsync: Cell<Option<(u32, usize)>>,
    pub witnesses: Witnesses,
}

/// Lets one task go at a time, in the order of asking.
struct Turns(Budget);

impl Default for Turns {
    fn default() -> Turns {
        Turns(Budget::new(1))
    }
}

impl Turns {
    async fn take(&self) -> Permit {
        self.0.take(1).await
    }
}

impl Vfs {
    /// Takes all of `data` or none.
    pub async fn write(
        &self,
        origin: Origin,
        vnode: Vnode,
        fh: Fh,
        offset: u64,
        data: Payload,
        flags: WriteFlags,
    ) -> Result<()> {
        let (pages, len) = (self.pages.of(vnode).ok_or(Error::Unusable)?, data.len() as u64);
        let (aim, is_cached) = (offset..offset + len, !flags.direct);
        let _shown = pages.writing.order.begin(is_cached.then(|| aim.clone()));
        let kill = is_cached.then(|| pages.writing.kill.begin(aim.clone(), self.lapses_under_map(vnode)));
        self.note_write(&pages, fh, origin.thread, offset).await;
        let _changing = pages.begin_change();
        let _locked = pages.writing.former_ends.begin_request();
        self.note_locked(vnode);
        let _arriving = is_cached.then(|| {
            pages.writing.remnants.note_cached_write();
            pages.writing.witnesses.forget(&aim);
            (pages.begin_write(aim.clone()), pages.writing.strays.begin(origin, aim.clone(), flags.append))
        });
        let mut ignoring = is_cached.then(|| Stores::ignore(&pages, aim.clone()));
        let _held = flags.direct.then(|| pages.writing.strays.hold_safely());
        self.client.note_author(fh.handle(), origin.thread).await;
        let unanswered = scopeguard::guard((), |()| {
            if flags.direct {
                self.host.spawn(pages.sweep(aim.clone()))
            }
        });
        let old_end =
            pages.writing.former_ends.lowest().unwrap_or(u64::MAX).min(*self.kernel_sizes(vnode).start());
        let stale_if_refused = is_cached.then(|| offset.min(old_end)..aim.end);
        let (mut stale, mut _overwriting) = (stale_if_refused.clone(), None);
        let (mut growing, mut reach, mut overtaken, mut must_be_announced) = (None, aim.end, None, false);
        let written = unless_killed(kill, async {
            let vet = is_cached.then(|| pages.writing.cuts.vet(offset));
            self.foresee_growth(&pages, aim.end).await;
            let (data, _share) = self.admit(origin.uid, data).await?;
            vet.map_or(Ok(()), |vet| vet(&data))?;
            match is_cached && !self.may_append(origin, &pages, offset).await {
                true => pages.writing.order.show(offset, &data),
                false => _ = pages.writing.order.withdraw(),
            }
            match self.check_quota_above(vnode, Quotas::OPEN_FILE_GRACE).await {
                Err(_) if larkfs_base::planted("quotas-drop-accepted-bytes") => return Ok(()),
                checked => checked?,
            }
            let handle = self.handle_for_change(&pages, fh).await?;
            if is_cached {
                self.allow_for_sweep(vnode, len.next_multiple_of(PAGE_BYTES)).await?;
            }
            let earlier_pieces = pages.writing.awaiting_fsync.get().filter(|it| it.0 == origin.thread);
            let may_be_later_piece = pages.writing.pauses.is_unfinished.get();
            let is_sync = flags.sync || self.may_lack_descriptor(origin, &pages, fh, &aim).await;
            let closer = pages.writing.closes.closer(fh);
            // So that an append can be taken back by itself.
            if flags.sync && is_cached && earlier_pieces.is_none() {
                self.client.save(vnode.ino()).await?;
            }
            let mut clues = Clues { has_o_append: flags.append, may_append: false, was_misplaced: false };
            let mut is_last_of_cached_append;
            let mut has_cleared_way = false;
            let (written, place, start, may_go_on, awaits_fsync, wanted, _appending) = loop {
                self.client.wait_for_room(handle, data.len()).await?;
                clues.may_append = clues.may_append || self.may_append(origin, &pages, offset).await;
                let Placing { place, expected_size } =
                    self.place(origin, &pages, handle, &aim, clues).await?;
                if place != Place::End {
                    self.client.save_before_write(handle, offset).await?;
                }
                let begins_direct_append = flags.direct && place == Place::End && !may_be_later_piece;
                if begins_direct_append && pages.may_have(&WHOLE_FILE) {
                    Box::pin(self.lower_before_append(&pages, &aim)).await;
                }
                let has_rest = match is_cached && place == Place::End {
                    true => self.has_rest(origin, &pages, &aim).await,
                    false => None,
                };
                let may_go_on = has_rest == Some(true) || self.may_go_on(origin, &aim, place, flags).await;
                is_last_of_cached_append = has_rest == Some(false);
                // The pieces of a synchronous write are saved together, by the `FSYNC` that follows them.
                let awaits_fsync = flags.sync && is_cached && (may_go_on || may_be_later_piece);
                match place {
                    Place::End if self.client.is_amid_append(vnode.ino()) => {}
                    // Cached reads stop at the size that this call sets, which could lie within another machine's record.
                    Place::End if flags.direct && !may_go_on && !pages.padding.has_cached_handle() => {
                        self.acquire(&pages, handle, WriteMode::Append).await?
                    }
                    // No other machine must append between the pieces of an append.
                    _ => self.acquire(&pages, handle, WriteMode::Write).await?,
                }
                if expected_size.is_some_and(|it| Some(it) != self.client.size(vnode.ino())) {
                    clues.was_misplaced = true;
                    continue;
                }
                // The file may have been cut while this waited for its token.
                if begins_direct_append && self.is_too_long(&pages) && !replace(&mut has_cleared_way, true) {
                    Box::pin(self.clear_way_for_append(&pages, &aim)).await;
                    continue;
                }
                if flags.direct && place != Place::End {
                    self.show_direct_write(&pages, offset, &data).await;
                }
                let last_piece = pages.writing.pauses.first_piece.get();
                if last_piece.is_some_and(|it| it.is_cut_before(origin.thread, offset)) {
                    return Err(Error::Interrupted);
                }
                pages.writing.originals.unpin();
                pages.writing.pauses.is_unfinished.set(may_go_on);

                let start = if place == Place::End { self.client.size(vnode.ino()) } else { Some(offset) };
                let lands = start.map_or(aim.clone(), |start| start..start + len);
                // An append that has been overtaken may aim below the kernel's size, and still lands at the end.
                reach = aim.end.max(lands.end);
                let least_size = lands.end.min(*self.kernel_sizes(vnode).start());
                growing = (reach > least_size).then(|| pages.padding.begin_growth());
                stale = (!is_cached || start != Some(offset)).then(|| {
                    _overwriting = Some(Stores::ignore(&pages, lands.clone()));
                    offset.min(lands.start)..aim.end.max(lands.end)
                });
                // The kernel has taken another machine's save for a hole.
                if is_cached
                    && old_end < offset
                    && self.client.size(vnode.ino()).is_none_or(|it| it > old_end)
                {
                    stale = Some(stale.clone().map_or(old_end..aim.end, |it| it.start.min(old_end)..it.end));
                }
                let is_behind = self.client.size(vnode.ino()) > Some(*self.kernel_sizes(vnode).start());
                pages.writing.is_behind_others.update(|is| is || is_behind || start.is_none());
                if is_behind && is_cached && stale.is_some() {
                    self.note_strays(&pages, *self.kernel_sizes(vnode).start()..aim.end);
                }
                let revoke = revocation(flags.clears_set_ids);
                let is_guess_at_end = expected_size == Some(offset);
                // The kernel has split it only if a page of its buffer was absent, which is too rare to be worth a look.
                let may_have_faulted = is_cached
                    && (len as usize) < WHOLE_APPEND_BYTES_MAX
                    && (is_guess_at_end || place == Place::End && has_rest.is_none());
                let saving = match is_sync && !awaits_fsync {
                    false if may_go_on => Saving::WithNext,
                    false if may_have_faulted => Saving::AfterCall,
                    true => Saving::Now,
                    false => Saving::Later,
                };
                let is_at_end = start == self.client.size(vnode.ino());
                let appending = (flags.direct && place == Place::End).then(|| pages.padding.begin_append());
                let may_be_first = may_go_on && (is_at_end || saving == Saving::WithNext);
                let may_be_split =
                    may_have_faulted || flags.direct && is_guess_at_end && len >= REQUEST_PAGES_MIN;
                // Its call has not been looked at, since `RWF_APPEND` makes no difference to where it lands.
                let is_in_doubt = may_be_split && !may_be_first && place != Place::End;
                let shows_in_size = place != Place::End && *self.kernel_sizes(vnode).end() < aim.end;
                let first_piece = (may_be_first || may_be_split)
                    .then(|| FirstPiece::new(fh, origin.thread, aim.end, shows_in_size, is_in_doubt));
                pages.writing.pauses.first_piece.set(first_piece);
                let is_saved_apart = may_be_first && place == Place::End && saving == Saving::Now;
                let wanted = is_saved_apart.then(|| self.client.want_write(vnode.ino()));
                let write = larkfs_fs::Write { place, data: data.clone(), revoke, saving, expected_size };
                match self.client.write_unannounced(handle, write).await {
                    Err(larkfs_fs::Error::Refused(Refusal::Changed)) if expected_size.is_some() => {
                        pages.writing.pauses.first_piece.set(last_piece);
                        pages.writing.order.withdraw();
                        (stale, growing, _overwriting) = (stale_if_refused.clone(), None, None);
                        clues.was_misplaced = true;
                    }
                    written => break (written?, place, start, may_go_on, awaits_fsync, wanted, appending),
                }
            };
            // Otherwise the `FSYNC` that follows waits for that.
            must_be_announced = written == Written::Committed && !(flags.sync && is_cached);
            wanted.into_iter().for_each(|wanted| self.keep_token_for_rest(&pages, wanted));
            let so_far = earlier_pieces.map_or(0, |it| it.1) + len as usize;
            pages.writing.awaiting_fsync.set(awaits_fsync.then_some((origin.thread, so_far)));
            // After a lapse, the kernel may not have heard of the records that it lands behind.
            let is_overtaken = *self.kernel_sizes(vnode).end() > offset
                || start > Some(offset) && pages.padding.has_cached_handle();
            overtaken = (place == Place::End && is_overtaken).then_some(may_go_on);
            if is_last_of_cached_append && !flags.sync && self.handles.has_reader_besides(vnode, fh) {
                self.end_last_call(&pages);
                self.place_appends(vnode).await;
            }
            if pages.writing.closes.closer(fh) != closer
                && self.may_lack_descriptor(origin, &pages, fh, &aim).await
            {
                self.client.save_unannounced(vnode.ino()).await?;
                must_be_announced = true;
            }
            Ok(())
        })
        .await;
        pages.writing.pauses.first_piece.update(|it| it.filter(|_| written.is_ok()));
        if written.is_err()
            && let Some(shown) = pages.writing.order.withdraw()
            && is_cached
            && written == Err(KILLED)
        {
            Box::pin(self.forget_killed_write(&pages, fh, offset, shown, &mut ignoring)).await;
        }
        // Linux leaves a refused write's bytes in mappings, and would take them for stores if their page is dirty.
        stale = stale.or((is_cached && written.is_err()).then(|| aim.clone()));
        let grows = written.is_ok() && reach > *self.kernel_sizes(vnode).start();
        let has_lowered =
            written.is_ok() && self.is_too_long(&pages) && Box::pin(self.lower_amid_write(&pages)).await;
        let is_in_pages = stale.is_none() && !has_lowered;
        if let Some(stale) = stale.or(pages.may_have_refilled(&aim).then(|| aim.clone())) {
            self.forget_pages(&pages, stale, grows).await;
        } else if grows {
            pages.padding.note_cached_growth(origin.thread, &aim).await;
        }
        if grows {
            pages.padding.released().await;
        }
        // A recall that found this request in hand has not waited for the inode's lock, and the next write may be cached.
        if self.may_have_cached_writer(&pages) {
            pages.swept().await;
        }
        pages.writing.strays.until_size_has_risen().await;
        if grows || !is_in_pages {
            self.note_aim(&pages, origin.thread, aim.clone());
        }
        ScopeGuard::into_inner(unanswered);
        written?;
        pages.writing.followers.note_write();
        self.note_growth(vnode, aim.end);
        drop(growing);
        if must_be_announced {
            Box::pin(self.await_announcement(&pages)).await;
        }
        if let Some(may_go_on) = overtaken {
            Box::pin(self.reach_own_append(&pages, may_go_on)).await;
        }
        if !pages.writing.pauses.is_unfinished.get() {
            self.keep_turn(&pages, fh.handle()).await;
            if flags.direct && (grows || overtaken.is_some()) && pages.is_filling(&aim) {
                Box::pin(self.outwait_fills(&pages, origin.thread, &aim)).await;
            }
        }
        Ok(())
    }

    /// The file may be shorter by the time that the writer raises the kernel's size, and this process may have died.
    pub(crate) fn note_aim(&self, pages: &FilePages, thread: u32, aim: Range<u64>) {
        let note = Note::Written { vnode: pages.vnode(), thread, aim: aim.clone() };
        pages.writing.noted_aim.set(pages.is_being_read().then(|| self.lapses.notes.write(&note)).flatten());
        self.vnodes.get(pages.vnode(), |known| {
            known.writer = Some(thread);
            known.writers_own_size = Some(aim.end).filter(|end| end > known.sizes.end());
        });
        pages.writing.last_aim.replace(aim);
    }

    /// A `SETATTR` that has a size. The kernel drops the pages itself afterwards.
    pub async fn truncate(&self, origin: Origin, vnode: Vnode, fh: Option<Fh>, set: SetAttr) -> Result<Attr> {
        let Some(pages) = self.pages.of(vnode) else {
            return Ok(self.client_for(origin, &[], Some(vnode)).await?.setattr(vnode.ino(), set).await?);
        };
        let (_changing, _no_write_backs) =
            (pages.begin_change(), Stores::begin_truncation(&pages, set.size.unwrap_or(0)));
        let notices = pages.notices.get();
        pages.writing.stores.taken().await;
        let unchanged = match set.size.zip(fh) {
            Some((size, fh)) => self.vet_truncation(origin, &pages, fh.handle(), size, set.revoke).await?,
            None => None,
        };
        let attr = match unchanged {
            Some(attr) => attr,
            None => self.set_size(origin, &pages, fh, set).await?,
        };
        pages.writing.pauses.is_unfinished.set(true);
        self.lengthen_first(&pages, &attr).await;
        // The kernel would clear the rest of the last page, even in a pipe or a socket that has it.
        let last = attr.size..attr.size.next_multiple_of(PAGE_BYTES);
        // It would also take a padded page by force, for which the next growth would have to wait.
        let padded = pages.padding.start().filter(|&start| start > attr.size).map(|start| start..u64::MAX);
        for bytes in padded.into_iter().chain([last]) {
            if pages.may_have(&bytes) && !bytes.is_empty() {
                // A dirty page cannot go before the answer. It is cleared where it is, as on a local disk.
                let mut swept = pin!(self.detach(pages.sweep(bytes)));
                while self.host.timeout(STUCK_AFTER, &mut swept).await.is_err() && !pages.may_have_stores() {}
            }
        }
        if !self.kernel_sizes(vnode).contains(&attr.size) {
            self.call_clean_pages(&pages).await;
        }
        Ok(Box::pin(self.with_later_changes(&pages, notices, attr)).await)
    }

    /// If so, a truncation may hold some back.
    pub fn may_have_stores(&self, vnode: Vnode) -> bool {
        self.pages.of(vnode).is_some_and(|pages| pages.may_have_stores())
    }

    /// Once this has been sent it may take effect, so it waits out a lapse. The keeper hides the dirty pages that it holds back.
    async fn set_size(
        &self,
        origin: Origin,
        pages: &FilePages,
        fh: Option<Fh>,
        set: SetAttr,
    ) -> Result<Attr> {
        let (vnode, _in_line) = (pages.vnode(), pages.writing.pauses.idle());
        self.reach_saves_first(pages, set.size.unwrap_or(0)).await?;
        Ok(match fh {
            Some(fh) => self.client.setattr_through(self.handle_for_change(pages, fh).await?, set).await?,
            None => self.client_for(origin, &[], Some(vnode)).await?.setattr(vnode.ino(), set).await?,
        })
    }

    pub async fn fsync(&self, origin: Origin, vnode: Vnode, fh: Fh) -> Result<()> {
        self.note_locked(vnode);
        if fh == Fh::OF_ERRANDS {
            self.keep_paused(vnode).await;
            return Ok(());
        }
        let pages = self.pages.of(vnode).ok_or(Error::Unusable)?;
        let _locked = (pages.writing.former_ends.begin_request(), pages.writing.pauses.idle());
        pages.writing.contest.end();
        self.client_of(origin).note_caller(fh.handle()).await;
        self.hear_witnesses(&pages).await;
        let append = pages.writing.awaiting_fsync.take().filter(|it| it.0 == origin.thread);
        let saved =
            self.in_safe_hands(vnode, self.client.fsync(self.handle_after_stores(vnode, fh).await)).await;
        // Its call is about to fail, and will be made again.
        if saved.is_err() && append.is_some_and(|(_, bytes)| self.client.take_back_append(vnode.ino(), bytes))
        {
            self.sweep_with_stores(&pages, WHOLE_FILE).await;
            self.settle_after_lock(vnode);
        }
        self.in_safe_hands(vnode, self.await_reach_of_appends(&pages)).await;
        self.have_next_write_ask(&pages);
        Ok(saved?)
    }

    /// Comes with each `close`. Also lets go of the `fcntl` locks that `lock_owner` has on the file.
    pub async fn flush(&self, origin: Origin, vnode: Vnode, fh: Fh, lock_owner: u64) -> Result<()> {
        let Some(pages) = self.pages.of(vnode).filter(|_| origin.errand.is_none()) else { return Ok(()) };
        self.note_close(&pages, fh);
        pages.writing.closes.note(fh, origin.thread);
        pages.writing.contest.end();
        self.client_of(origin).note_caller(fh.handle()).await;
        self.remove_remnants(&pages, origin.thread).await;
        self.hear_witnesses(&pages).await;
        let owner = LockOwner { family: LockFamily::Fcntl, id: lock_owner };
        let handle = self.handle_after_stores(vnode, fh).await;
        // Another thread may be appending through a copy of the descriptor.
        pages.writing.pauses.first_piece.update(|it| it.filter(|it| it.thread != origin.thread));
        if pages.writing.pauses.first_piece.get().is_some_and(|it| it.fh == fh) {
            Box::pin(self.shared().finish_append(pages.clone(), Waiter::Save)).await;
        }
        let flushed = self.client.flush(handle, Some(owner));
        futures::join!(self.announce_lingering(&pages), flushed).1?;
        self.await_reach_of_appends(&pages).await;
        // The kernel goes by its own copy of those bits when it decides who may link the file.
        let has_set_ids = |(mode, _, _)| Revocation::Everything.apply_to(mode) != mode;
        if self.vnodes.with(vnode, |known| known.rights.is_some_and(has_set_ids)) {
            Box::pin(self.settle_unasked(vnode)).await;
        }
        Ok(())
    }

    /// Saves all that has been written on this machine.
    pub async fn syncfs(&self) -> Result<()> {
        Ok(self.host.timeout(SYNCFS_TIME_MAX, self.client.sync()).await.map_err(|_| Error::Unusable)??)
    }

    /// Whether the kernel may have split a write, and this is not its last piece.
    async fn may_go_on(&self, origin: Origin, aim: &Range<u64>, place: Place, flags: WriteFlags) -> bool {
        let len = aim.end - aim.start;
        if !flags.direct {
            // It does so after the first page, if it lacks the rest of that.
            return aim.end.is_multiple_of(PAGE_BYTES) && len < PAGE_BYTES;
        }
        place == Place::End
            && len >= REQUEST_PAGES_MIN
            && match self.kernel.system_call(origin).await {
                SystemCall::Write { parts, .. } => {
                    len / PAGE_BYTES + 2 * u64::from(parts) >= REQUEST_PAGES_MIN
                }
                _ => true,
            }
    }

    async fn handle_for_change(&self, pages: &FilePages, fh: Fh) -> Result<Handle> {
        if self.has_taker(pages.vnode()) {
            Box::pin(self.await_taker(pages.vnode())).await;
        }
        let handle = self.handle_after_stores(pages.vnode(), fh).await;
        let is_retired = self.vnodes.with(pages.vnode(), |known| known.role == Role::Retired);
        if is_retired { Err(Error::Unusable) } else { Ok(handle) }
    }

    /// Sweeps the pages that a change has made false. If the file `grows`, so is the padding of the last one.
    async fn forget_pages(&self, pages: &Rc<FilePages>, mut stale: Range<u64>, grows: bool) {
        stale.start = pages.padding.start().filter(|_| grows).map_or(stale.start, |it| it.min(stale.start));
        if !pages.may_have(&stale) {
            return;
        }
        let end = if grows { u64::MAX } else { stale.end };
        Box::pin(self.sweep_with_stores(pages, stale.start - stale.start % PAGE_BYTES..end)).await;
    }

    async fn until_lapse(&self) {
        let lapses = self.lapses.count();
        while let Some(deadline) = self.lapses.deadline().filter(|_| self.lapses.count() == lapses) {
            self.host.sleep_until(deadline + Duration::from_micros(1)).await;
        }
    }
}

fn revocation(clears_set_ids: bool) -> Revocation {
    if clears_set_ids { Revocation::Everything } else { Revocation::Capabilities }
}
