//! Saving stores to a shared mapping, so that no byte is changed that no program stored to.
//!
//! An array of integers has a thousand runs of changed bytes in a page, and each would become an extent. So the changed
//! bytes are laid over the committed ones, and the pages are written whole. Only another node's parting commit can come
//! in between. The manager then refuses the pages, and they are merged again.
//!
//! If that commit has changed a byte that was stored to here as well, nothing tells which store was the later. The other may
//! have been confirmed, so the stores to that page give way, with an error.

use std::rc::Rc;

use futures::future::try_join_all;
use larkfs_base::{Bytes, Ino, KIB};
use larkfs_cache::Location;
use larkfs_host::{Lane, Work};
use larkfs_meta::{FILE_BYTES_MAX, InodeView, Refusal, Revocation, WRITES_PER_COMMIT_MAX, WriteMode};

use super::{EDIT_CHARGE_BYTES_MIN, STUCK_RETRY_PAUSE, Writer};
use crate::files::buffer::Merged;
use crate::files::edit::Edit;
use crate::files::stores::{StoredPage, Stores};
use crate::files::{File, Sharing, User};
use crate::reader::Plan;
use crate::session::{Look, PageChore};
use crate::{Error, Place, Result};

/// More than this is compared outside the node's lock.
const COMPARED_IN_PLACE_BYTES_MAX: usize = 16 * KIB;
/// After these, which take ten seconds, the bytes beneath the stores count as lost.
const FETCHES_MAX: usize = 40;
/// A buffered page takes three times its size, with its marks and old bytes, and one that waits in the kernel's request only its size. Batches are
/// saved one at a time, so there is no use in buffering more than two (journal/bugs/B12-memory-beyond-the-allowance.md).
pub(super) const CHARGE_PER_BYTE: usize = 8;

type Page = (u64, StoredPage);

impl Writer {
    pub async fn write_stores(
        &self,
        ino: Ino,
        offset: u64,
        old: Option<Bytes>,
        new: Bytes,
        may_race: bool,
    ) -> Result<()> {
        assert!(old.as_ref().is_none_or(|old| old.len() == new.len()));
        let (host, file) = (self.session.host(), self.files.file(ino).ok_or(Error::BadHandle)?);
        if !self.files.may_be_mapped_for_writing(ino) {
            let failed = self.files.present_and_former_mappers(&file);
            self.session
                .fail_next_unlocks(&file, &failed.filter_map(|it| Some(User::new(it.user?.uid))).collect());
            return Err(Error::WritesLost);
        }
        let is_original = may_race && old.is_some() && !self.session.may_be_overtaken(&file);
        // The kernel does not say who has stored. It was somebody who has the file open for reading and writing.
        let check_mappers = || {
            self.session.sync_lease();
            let (mappers, failed): (Vec<_>, Vec<_>) =
                self.files.present_and_former_mappers(&file).partition(|it| it.failure.get().is_none());
            // A database's shared memory relies on its own lock alone, and is of no use once it has lost stores.
            let is_shared = file.sharing.get() != Sharing::No;
            if is_shared && !failed.is_empty() {
                return Err(Error::WritesLost);
            }
            failed
                .iter()
                .filter_map(|it| it.locker.get())
                .try_for_each(|it| file.check_no_lost_lock(Some(it)))?;
            let users = mappers.iter().chain(&failed).filter_map(|it| it.mapper()).filter(|_| !is_shared);
            let users = Vec::from_iter(users);
            users.iter().try_for_each(|&user| self.session.check_user(Some(user), &[ino]))?;
            let checks =
                mappers.iter().map(|opened| match self.session.is_stranger_to(&file, opened.mapper()) {
                    true => Ok(()),
                    false => file.check_no_lost_lock(opened.locker.get()),
                });
            checks.reduce(Result::or).unwrap_or(Err(Error::WritesLost)).map(|()| users)
        };
        let buffered = async {
            if offset.saturating_add(new.len() as u64) > FILE_BYTES_MAX {
                return Err(Refusal::FileTooLarge.into());
            }
            let (len, compare) = (new.len(), move || {
                let old = old.unwrap_or_else(|| new.iter().map(|byte| !byte).collect());
                Stores::between(offset, &old, &new, is_original)
            });
            let stores = match len <= COMPARED_IN_PLACE_BYTES_MAX {
                true => compare(),
                false => host.blocking(Lane::Compute, compare).await,
            };
            let charge = (CHARGE_PER_BYTE * stores.bytes()).max(EDIT_CHARGE_BYTES_MIN);
            let room = self.wait_for_room(&file, charge).await?;
            let mappers = self.files.present_and_former_mappers(&file);
            self.session.look_into(mappers.filter_map(|it| it.mapper()), Some(file.ino), Look::Recent).await;
            // Two holders that add one to the same count store the same bytes, and the later has lost its lock.
            let users = check_mappers()?;
            host.charge(Work::Bytes(stores.bytes()));
            file.has_had_pages.set(true);
            file.has_had_stores.set(true);
            self.buffer_data(&file, None, users, Edit::Stores(stores), room, Revocation::Nothing);
            if !self.session.covers_pages(&file) {
                file.tenure.strand();
            }
            Ok(())
        };
        buffered.await.inspect_err(|&error| self.lose_stores(&file, error))
    }

    /// A parting commit does not wait for other nodes' dirty pages. A grant of the Write token does, so one must come before a
    /// program is told that its stores are saved.
    pub async fn await_others_pages(&self, ino: Ino) {
        if let Some(file) =
            self.files.file(ino).filter(|it| it.tenure.has_parted.get() && !self.is_stopping())
        {
            let _wanted = file.want(WriteMode::Write);
            self.start_committer(&file);
            file.changed.wait_until(|| !file.tenure.has_parted.get()).await;
        }
    }

    pub fn lose_stores(&self, file: &File, error: Error) {
        self.session.lose_writes(file, error);
        self.start_committer(file);
    }

    /// [`Session::collect_stores`](crate::session::Session::collect_stores) for every file that `is_chosen`.
    pub async fn collect_stores_of(&self, is_chosen: impl Fn(&File) -> bool) {
        let files = self.files.mapped().into_iter().filter(|it| is_chosen(it));
        let collect = async |file: Rc<File>| self.session.collect_stores(file.ino).await;
        self.session.chores().pages.each(PageChore::Collect, files, collect).await;
    }

    /// Makes whole pages of the stores in the file's first batch, and begins to save them.
    pub(super) async fn merge_first(&self, file: &Rc<File>) {
        let first = file
            .buffer
            .borrow()
            .batches
            .front()
            .map(|it| (it.number, it.stores().cloned(), it.users.clone()));
        let Some((number, Some(stores), authors)) = first else {
            unreachable!("only stores are ever unmerged")
        };
        if let Err(error) = self.session.check_borrowers(file, &authors).await {
            return self.session.fence(file, error);
        }
        let pages = Vec::from_iter(stores.pages);
        self.session.host().charge(Work::Items(pages.len()));
        for _ in 0..FETCHES_MAX {
            if let Some((merged, has_collided)) = self.merge(file, &pages).await {
                let is_kept = file.buffer.borrow_mut().batch(number).map(|batch| {
                    batch.merged = Some(merged);
                    self.start_saving(file, batch);
                });
                if is_kept.is_some() && has_collided {
                    self.session.report_collision(file, &authors);
                }
                return;
            }
            // Most often the cleaner was quicker, and a fresh map points elsewhere.
            self.session.forget_extents(file.ino);
            self.session.host().sleep(STUCK_RETRY_PAUSE).await;
        }
        self.session.fence(file, Error::DataLost);
    }

    /// `None` if some of the committed bytes cannot be fetched. The manager checks all that an overtaken commit writes, so that
    /// has only the stored bytes, as far as it has room to name them. Also returns whether any page's stores have given way.
    async fn merge(&self, file: &File, pages: &[Page]) -> Option<(Merged, bool)> {
        let (ino, is_overtaken) = (file.ino, file.tenure.is_overtaken());
        let end_of = |(offset, page): &Page| offset + page.bytes.len() as u64;
        let runs = Vec::from_iter(pages.chunk_by(|one, next| end_of(one) == next.0).map(<[Page]>::to_vec));
        let (mut plans, mut version, mut window) = (Vec::new(), u64::MAX, None::<Rc<InodeView>>);
        let mut size = u64::MAX;
        for run in &runs {
            let (mut at, end) = (run[0].0, end_of(&run[run.len() - 1]));
            let mut plan = Plan::new(at..end, end);
            while at < end {
                let view = match window.take().filter(|view| view.mapped.contains(&at)) {
                    Some(view) => view,
                    None => self.metadata.inode(ino, Some(at)).await.ok()?,
                };
                let known_to = if at < view.attr.size { end.min(view.mapped.end) } else { end };
                plan.add_extents(&view.extents, at..known_to);
                size = size.min(view.attr.size);
                (at, version, window) = (known_to, version.min(view.attr.version), Some(view));
            }
            plans.push(plan);
        }
        let host = self.session.host();
        let fetches = plans.into_iter().map(|plan| plan.fetch(host, &self.cache, Location::MayBeOld));
        let committed = try_join_all(fetches).await.ok()?;
        let runs_per_page = (WRITES_PER_COMMIT_MAX / pages.len().max(1)).max(1);
        let may_collide = file.tenure.has_made_way.get();
        let merge = move || {
            let mut has_collided = false;
            let edits = runs.into_iter().zip(committed).flat_map(|(run, committed)| {
                let (start, mut bytes) = (run[0].0, committed.pieces().concat());
                let within_file = bytes.len().min(size.saturating_sub(start) as usize);
                for (at, page) in &run {
                    let first = (at - start) as usize;
                    match may_collide && page.collides_with(&bytes[first.min(within_file)..within_file]) {
                        true => has_collided = true,
                        false => page.paint(0, &mut bytes[first..]),
                    }
                }
                let stored_in = |(at, page): &Page| {
                    let first = (at - start) as usize;
                    page.runs(runs_per_page).into_iter().map(move |it| first + it.start..first + it.end)
                };
                let parts = match is_overtaken {
                    true => Vec::from_iter(run.iter().flat_map(stored_in)),
                    false => Vec::from_iter(std::iter::once(0..bytes.len())),
                };
                let bytes = Bytes::from(bytes);
                parts
                    .into_iter()
                    .map(move |it| Edit::Put(Place::Within(start + it.start as u64), bytes.slice(it).into()))
            });
            (Merged { edits: edits.collect(), version }, has_collided)
        };
        Some(host.blocking(Lane::Compute, merge).await)
    }
}
