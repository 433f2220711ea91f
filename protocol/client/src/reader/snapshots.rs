//! Keeping a database's readers from what another machine has written over their snapshots.
//!
//! A reader of LMDB, or of SQLite in WAL mode, protects its snapshot by a lock on another file (`locks/shared_memory.rs`).
//! Once that is lost, the next machine reuses the snapshot's pages, and the reader makes no call on the locked file whose
//! failure it would heed. So it is refused the database's own files too. They are known by their first bytes, which are
//! looked at only while such a lock is lost or in doubt.

use larkfs_meta::{Lock, LockFamily};

use super::{Destination, Reader};
use crate::files::{Holding, OpenFile};
use crate::{Error, Result};

const HEAD_BYTES: usize = 20;
/// After the header of the first page, in the byte order of its machine.
const LMDB_MAGIC: u32 = 0xBEEF_C0DE;
const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
/// The fourth byte says the byte order of its checksums.
const SQLITE_LOG_MAGIC: &[u8] = &[0x37, 0x7f, 0x06];

impl Reader {
    /// Fails if the file is a database, and its reader has lost a shared lock on another file. Otherwise it returns under
    /// a lease in which no such lock is in doubt.
    pub(super) async fn check_snapshot(&self, destination: Destination, opened: &OpenFile) -> Result<()> {
        let is_reader = |process| {
            let has_opened = |it: &OpenFile| it.process.get().is_none_or(|opener| opener == process);
            match destination {
                Destination::Caller => has_opened(opened),
                // A page that is filled for one program is shown to all.
                Destination::PageCache => {
                    self.files.handles_of(opened.file()).iter().any(|it| has_opened(it))
                }
            }
        };
        let is_shared = |lock: &Lock| lock.owner.family == LockFamily::Fcntl && !lock.exclusive;
        let protects = |it: &Holding| {
            it.holder.ino != opened.file().ino
                && it.locks.iter().any(is_shared)
                && is_reader(it.holder.locker)
        };
        let is_unsure = || !self.session.unsure_holders(protects).is_empty();
        if !is_unsure() || !self.is_database(opened).await? {
            return Ok(());
        }
        loop {
            self.session.wait_for_lease().await;
            if !self.session.unsure_holders(|it| it.is_lost && protects(it)).is_empty() {
                return Err(Error::LockLost);
            }
            if !is_unsure() {
                return Ok(());
            }
            self.session.await_change_of_locks().await;
        }
    }

    async fn is_database(&self, opened: &OpenFile) -> Result<bool> {
        let head = self.read_as(Destination::PageCache, opened, 0, HEAD_BYTES).await?.to_bytes();
        Ok(head.starts_with(SQLITE_MAGIC)
            || head.starts_with(SQLITE_LOG_MAGIC)
            || head.len() == HEAD_BYTES && head.ends_with(&LMDB_MAGIC.to_ne_bytes()))
    }
}
