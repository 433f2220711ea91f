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
//! Stores can also be dropped while the lock is valid, as when they find no room. The file's pages are then not filled again,
//! and nobody may join, until all who were using it have closed it.

use larkfs_meta::{Lock, LockFamily, Refusal};

use super::Locks;
use crate::files::{File, OpenFile, User};
use crate::writer::Lack;
use crate::{Handle, Result};

/// SQLite's `-shm` file has this many bytes while its first user sets it up, and then grows by whole blocks.
const SQLITE_NEW_INDEX_BYTES: u64 = 3;
const SQLITE_INDEX_BLOCK_BYTES: u64 = 32 << 10;
const SQLITE_INDEX_PAGE_BYTES: u64 = 4 << 10;
const SQLITE_PRESENCE_BYTE: u64 = 128;
/// LMDB's lock file begins with this, in the byte order of its machine.
const LMDB_MAGIC: u32 = 0xBEEF_C0DE;
const LMDB_PRESENCE_BYTE: u64 = 0;

fn is_of_presence(lock: &Lock) -> bool {
    lock.owner.family == LockFamily::Fcntl
        && [SQLITE_PRESENCE_BYTE, LMDB_PRESENCE_BYTE].contains(&lock.range.start)
        && lock.range.end == lock.range.start + 1
}

/// A program has been granted `lock`.
pub(super) fn note_grant(opened: &OpenFile, lock: &Lock) {
    opened.shares_memory.update(|shares| shares || !lock.exclusive && is_of_presence(lock));
}

/// A program has tested or tried `lock`, and has `found` somebody in its way or not.
pub(super) fn note_question(opened: &OpenFile, lock: &Lock, found: Option<User>) {
    if lock.exclusive && is_of_presence(lock) {
        opened.found_user.set(found);
    }
}

impl Locks {
    /// Who it is, if anybody is in the way of `lock`. The caller has the file's turn, so that no lock counts which is
    /// about to be refused.
    pub(super) fn user_in_the_way(&self, file: &File, lock: &Lock) -> User {
        let locks = file.locks.borrow();
        let mut others =
            locks.all().filter(|(owner, _)| *owner != lock.owner && owner.family == lock.owner.family);
        let neighbour = others.find(|(_, it)| !it.is_lost && it.within(&lock.range).next().is_some());
        // One that has lost stores leaves nothing behind that could be trusted.
        let neighbour = neighbour.filter(|_| !self.files.has_lost_stores(file));
        neighbour.map_or(User::Stranger, |(_, it)| User::Neighbour(it.lease))
    }

    /// For a lock that has just been granted. Of two machines that race, the later one finds the earlier one's lock,
    /// because the manager names the oldest lock that is in the way.
    pub(super) async fn check_one_machine(
        &self,
        handle: Handle,
        opened: &OpenFile,
        lock: &Lock,
    ) -> Result<()> {
        let (file, found) = (opened.file(), opened.found_user.get());
        if lock.exclusive || !is_of_presence(lock) {
            return Ok(());
        }
        let is_shared_memory = if lock.range.start == SQLITE_PRESENCE_BYTE {
            let size = self.metadata.getattr(file.ino).await?.attr.size;
            // A block that is being added may have been saved in part.
            let unit = if found.is_some() { SQLITE_INDEX_PAGE_BYTES } else { SQLITE_INDEX_BLOCK_BYTES };
            size == SQLITE_NEW_INDEX_BYTES || size > 0 && size.is_multiple_of(unit)
        } else {
            self.reader.read(handle, 0, 4).await?.to_bytes() == LMDB_MAGIC.to_ne_bytes()[..]
        };
        if !is_shared_memory {
            return Ok(());
        }
        // The question costs an absent machine its lock, so it is asked only about a database.
        let oldest = self.conflict(file, &Lock { exclusive: true, ..lock.clone() }).await?;
        let may_join = match (oldest, found) {
            (Some((node, _)), _) => node == self.session.view().me(),
            (None, None) => true,
            (None, Some(User::Stranger)) => false,
            // It has left its stores in this machine's pages. Another machine may have come and gone since, though.
            (None, Some(User::Neighbour(lease))) => {
                self.writer.gather_writes(file.ino).await? == Lack::Nothing
                    && self.session.lease() == Some(lease)
            }
        };
        if may_join && !self.files.has_lost_stores(file) {
            return Ok(());
        }
        self.session.host().meters().add("client_databases_refused", 1);
        tracing::debug!(ino = %file.ino, "a database that shares memory is or just was in use on another machine, or has lost stores");
        Err(Refusal::LocksFull.into())
    }
}
