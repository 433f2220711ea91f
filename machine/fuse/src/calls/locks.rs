//! `fcntl` and `flock` locks. The kernel keeps none itself.

use larkfs_client::{Handle, Lock, LockFamily, LockOwner};

use super::Server;
use crate::errno::Result;
use crate::wire::abi::{self, FileLock, LkIn, op};
use crate::wire::{Reply, Request};

/// The kernel's ranges include their end, and this one means "however long the file grows".
const OFFSET_MAX: u64 = i64::MAX as u64;

impl Server {
    pub(super) async fn set_lock(&self, mut request: Request) -> Result<Reply> {
        let asked: LkIn = request.record()?;
        let (handle, lock) = (Handle(asked.fh), lock_of(asked));
        match asked.lk.kind {
            libc::F_UNLCK => self.client.unlock(handle, lock.owner, lock.range).await?,
            _ => self.client.lock(handle, lock, request.header.opcode == op::SETLKW).await?,
        }
        Ok(Reply::default())
    }

    pub(super) async fn test_lock(&self, mut request: Request) -> Result<Reply> {
        let asked: LkIn = request.record()?;
        Ok(Reply::of(&match self.client.test_lock(Handle(asked.fh), lock_of(asked)).await? {
            None => FileLock { kind: libc::F_UNLCK, ..FileLock::default() },
            Some((holder, lock)) => FileLock {
                start: lock.range.start,
                end: lock.range.end.saturating_sub(1).min(OFFSET_MAX),
                kind: if lock.exclusive { libc::F_WRLCK } else { libc::F_RDLCK },
                // Here, another machine's process id would name some innocent process.
                pid: if holder == self.me { lock.pid } else { 0 },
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
