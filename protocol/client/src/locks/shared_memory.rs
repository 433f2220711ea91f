//! Databases whose programs work together through a shared mapping.
//!
//! SQLite in WAL mode and LMDB keep an index and mutexes in a mapped file, and rely on a store being seen at once and in
//! order. No file system can give that between machines, and the result would be silent damage. Each of their programs
//! holds a shared lock on one particular byte of that file while it uses the database. So that lock is refused to a second
//! machine, and the program reports that it cannot open the database.

use larkfs_meta::{Lock, LockFamily, Refusal};

use super::Locks;
use crate::files::File;
use crate::{Handle, Result};

/// SQLite's `-shm` file has this many bytes while its first user sets it up, and then grows by whole blocks.
const SQLITE_NEW_INDEX_BYTES: u64 = 3;
const SQLITE_INDEX_BLOCK_BYTES: u64 = 32 << 10;
const SQLITE_PRESENCE_BYTE: u64 = 128;
/// LMDB's lock file begins with this, in the byte order of its machine.
const LMDB_MAGIC: u32 = 0xBEEF_C0DE;
const LMDB_PRESENCE_BYTE: u64 = 0;

impl Locks {
    /// For a lock that has just been granted. Of two machines that race, the later one finds the earlier one's lock,
    /// because the manager names the oldest lock that is in the way.
    pub(super) async fn check_one_machine(&self, handle: Handle, file: &File, lock: &Lock) -> Result<()> {
        let byte = lock.range.start;
        if lock.exclusive
            || lock.owner.family != LockFamily::Fcntl
            || ![SQLITE_PRESENCE_BYTE, LMDB_PRESENCE_BYTE].contains(&byte)
            || lock.range.end != byte + 1
        {
            return Ok(());
        }
        let is_shared_memory = if byte == SQLITE_PRESENCE_BYTE {
            let size = self.metadata.getattr(file.ino).await?.attr.size;
            size == SQLITE_NEW_INDEX_BYTES || size > 0 && size.is_multiple_of(SQLITE_INDEX_BLOCK_BYTES)
        } else {
            self.reader.read(handle, 0, 4).await?.to_bytes() == LMDB_MAGIC.to_ne_bytes()[..]
        };
        if !is_shared_memory {
            return Ok(());
        }
        // The question costs an absent machine its lock, so it is asked only about a database.
        let oldest = self.conflict(file, &Lock { exclusive: true, ..lock.clone() }).await?;
        if oldest.is_none_or(|(node, _)| node == self.session.view().me()) {
            return Ok(());
        }
        self.session.host().meters().add("client_databases_refused", 1);
        tracing::debug!(ino = %file.ino, "a database that shares memory is in use on another machine");
        Err(Refusal::LocksFull.into())
    }
}
