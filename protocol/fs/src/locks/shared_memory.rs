//! Databases whose programs work together through a shared mapping.
//!
//! SQLite in WAL mode and LMDB keep an index and mutexes in a mapped file, and rely on a store being seen at once and in
//! order. No file system can give that between machines, and the result would be silent damage. Each of their programs
//! holds a shared lock on one particular byte of that file while it uses the database. So that lock is refused to a second
//! machine, and the program reports that it cannot open the database.
//!
//! A program first asks whether it could have that byte to itself. If so, it builds the file anew, and otherwise it trusts
//! what is there. But the user that it found may lose its lock a moment later, and its last stores with it, so that the file
//! knows nothing of its last commit. The lock is then refused too, and the next try builds the file anew.
//!
//! While programs here are in the database, its stores are kept even if they find no room, or their user loses a lock on another
//! file. The holder of a mutex in that memory would otherwise die without waking those who wait for it, and they would keep the
//! database from everybody. If its programs' other writes are dropped, the memory may be ahead of the database, and so grants no
//! further lock until its programs have left. If stores are dropped after all, its pages are not filled again either.
//!
//! Berkeley DB's first program trusts the regions that it finds, unless it runs a recovery, which makes new ones. So a spoilt
//! region is marked as having lost writes when its last program leaves, and a marked one is refused.

use std::ops::Range;

use larkfs_meta::{Lock, LockOwner, Refusal};

use super::Locks;
use crate::files::{File, OpenFile, SQLITE_PRESENCE_BYTE, Sharer, Sharing, is_of_presence};
use crate::reader::Versions;
use crate::{Error, Handle, Result};

/// SQLite's `-shm` file has this many bytes while its first user sets it up, and then grows by whole blocks.
const SQLITE_NEW_INDEX_BYTES: u64 = 3;
const SQLITE_INDEX_BLOCK_BYTES: u64 = 32 << 10;
const SQLITE_INDEX_PAGE_BYTES: u64 = 4 << 10;
/// LMDB's lock file begins with this, in the byte order of its machine.
const LMDB_MAGIC: u32 = 0xBEEF_C0DE;

pub(super) fn asks_for_others(lock: &Lock) -> bool {
    lock.exclusive && is_of_presence(lock)
}

/// Whether this unlock lets another machine have the database whose memory the file is.
pub(super) fn is_last_to_leave(file: &File, owner: LockOwner, range: &Range<u64>) -> bool {
    let stays =
        |holder, lock: &Lock| is_of_presence(lock) && !(holder == owner && range.contains(&lock.range.start));
    file.sharing.get() != Sharing::No
        && !file
            .locks
            .borrow()
            .all()
            .any(|(holder, it)| it.within(&(0..u64::MAX)).any(|lock| stays(holder, lock)))
}

/// A program has tested or tried `lock`, and has `found` somebody in its way or not.
pub(super) fn note_question(opened: &OpenFile, lock: &Lock, found: Option<Sharer>) {
    if asks_for_others(lock) {
        opened.found_user.set(found);
    }
}

impl Locks {
    /// Who it is, if anybody is in the way of `lock`. The caller has the file's turn, so that no lock counts which is
    /// about to be refused.
    pub(super) fn user_in_the_way(&self, file: &File, lock: &Lock) -> Sharer {
        let locks = file.locks.borrow();
        let mut others =
            locks.all().filter(|(owner, _)| *owner != lock.owner && owner.family == lock.owner.family);
        let neighbour = others.find(|(_, it)| !it.is_lost && it.within(&lock.range).next().is_some());
        // One that has lost stores leaves nothing behind that could be trusted.
        let neighbour = neighbour
            .filter(|_| !self.files.has_failed_handle(file) && file.sharing.get() != Sharing::Spoilt);
        neighbour.map_or(Sharer::Stranger, |(_, it)| Sharer::Neighbour(it.lease))
    }

    /// For a lock that has just been granted. Of two machines that race, the later one finds the earlier one's lock,
    /// because the manager names the oldest lock that is in the way.
    pub(super) async fn check_one_machine(
        &self,
        handle: Handle,
        opened: &OpenFile,
        lock: &Lock,
        was_held: bool,
    ) -> Result<()> {
        let (file, found) = (opened.file(), opened.found_user.get());
        if lock.exclusive || !is_of_presence(lock) {
            return Ok(());
        }
        let is_shared_memory = if lock.range.start == SQLITE_PRESENCE_BYTE {
            let size = self.metadata.getattr(file.ino).await?.size;
            // A block that is being added may have been saved in part.
            let unit = if found.is_some() { SQLITE_INDEX_PAGE_BYTES } else { SQLITE_INDEX_BLOCK_BYTES };
            size == SQLITE_NEW_INDEX_BYTES || size > 0 && size.is_multiple_of(unit)
        } else {
            self.reader.read(handle, 0, 4, Versions::One).await?.to_bytes() == LMDB_MAGIC.to_ne_bytes()[..]
        };
        if !is_shared_memory {
            return Ok(());
        }
        // The question costs an absent machine its lock, so it is asked only about a database.
        if was_held || self.may_join(file, lock, found).await? {
            file.sharing.update(|it| if it == Sharing::No { Sharing::Sound } else { it });
            return Ok(());
        }
        self.session.host().meters().add("client_databases_refused", 1);
        tracing::debug!(ino = %file.ino, "a database that shares memory is or just was in use on another machine, or has lost stores");
        Err(Refusal::LocksFull.into())
    }

    /// For a handle that has just taken a region's lock. Others that have it may be about to be refused themselves.
    pub async fn admit_to_region(&self, handle: Handle, is_creator: bool) -> Result<()> {
        let file = self.files.opened(handle)?.file().clone();
        let is_in_use = file.locks.borrow().all().any(|(_, it)| it.is_admitted && !it.is_lost);
        let is_marked = !is_creator && !is_in_use && self.writer.gather_writes(file.ino).await?.is_some();
        if is_marked || file.sharing.get() == Sharing::Spoilt {
            tracing::warn!(ino = %file.ino, "an environment of Berkeley DB may have lost writes, and needs a recovery");
            return Err(Refusal::LocksFull.into());
        }
        let owner = Lock::on_region(handle.0, false).owner;
        file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.is_admitted = true);
        Ok(())
    }

    /// Before `owner` gives up its locks. While any program is in, its next store would take the mark away.
    pub(super) async fn mark_if_spoilt_region(&self, file: &File, owner: LockOwner) {
        let is_last = file.locks.borrow().all().all(|(holder, it)| holder == owner && it.is_on_region());
        if is_last && file.sharing.get() == Sharing::Spoilt {
            self.writer.lose_stores(file, Error::WritesLost);
            file.await_loss_told().await;
        }
    }

    async fn may_join(&self, file: &File, lock: &Lock, found: Option<Sharer>) -> Result<bool> {
        let oldest = self.conflict(file, &Lock { exclusive: true, ..lock.clone() }).await?;
        let may_join = match (oldest, found) {
            (Some((node, _)), _) => {
                node == self.session.view().me() || larkfs_base::planted("shared-memory-spans-machines")
            }
            (None, None) => true,
            (None, Some(Sharer::Stranger)) => false,
            // It has left its stores in this machine's pages. Another machine may have come and gone since, though.
            (None, Some(Sharer::Neighbour(lease))) => {
                self.writer.gather_writes(file.ino).await?.is_none() && self.session.lease() == Some(lease)
            }
        };
        Ok(may_join && !self.files.has_failed_handle(file))
    }
}
