//! Requests about `fcntl` and `flock` locks.

use larkfs_fs::{Lock, LockFamily, LockOwner};
use larkfs_vfs::{Fh, Origin};

use super::{Calls, done};
use crate::errno::Result;
use crate::patience::Patience;
use crate::wire::abi::{self, FileLock, LkIn, op};
use crate::wire::{Reply, Request};

/// The kernel's ranges include their end, and this one means "however long the file grows".
const OFFSET_MAX: u64 = i64::MAX as u64;

impl Calls {
    pub(super) async fn set_lock(
        &self,
        origin: Origin,
        mut request: Request,
        patience: &Patience,
    ) -> Result<Reply> {
        let asked: LkIn = request.record()?;
        let (fh, lock) = (Fh(asked.fh), lock_of(asked));
        done(match request.header.opcode {
            _ if asked.lk.kind == libc::F_UNLCK => self.vfs.unlock(origin, fh, lock.owner, lock.range).await,
            op::SETLKW => self.vfs.lock(origin, fh, lock, patience.until_interrupted()).await,
            _ => self.vfs.try_lock(origin, fh, lock).await,
        })
    }

    pub(super) async fn test_lock(&self, origin: Origin, mut request: Request) -> Result<Reply> {
        let asked: LkIn = request.record()?;
        Ok(Reply::of(&match self.vfs.test_lock(origin, Fh(asked.fh), lock_of(asked)).await? {
            None => FileLock { kind: libc::F_UNLCK, ..FileLock::default() },
            Some(lock) => FileLock {
                start: lock.range.start,
                end: lock.range.end.saturating_sub(1).min(OFFSET_MAX),
                kind: if lock.exclusive { libc::F_WRLCK } else { libc::F_RDLCK },
                pid: lock.pid,
            },
        }))
    }
}

fn lock_of(asked: LkIn) -> Lock {
    let family = if asked.lk_flags & abi::LK_FLOCK != 0 { LockFamily::Flock } else { LockFamily::Fcntl };
    let end = if asked.lk.end >= OFFSET_MAX { u64::MAX } else { asked.lk.end + 1 };
    Lock {
        owner: LockOwner { family, id: asked.owner },
        range: asked.lk.start..end,
        exclusive: asked.lk.kind == libc::F_WRLCK,
        pid: asked.lk.pid,
    }
}
