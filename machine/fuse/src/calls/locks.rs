//! `fcntl` and `flock` locks. The kernel keeps none itself.

use std::pin::pin;

use futures::channel::oneshot;
use futures::future::{Either, select};
use larkfs_client::{Error, Handle, Lock, LockFamily, LockOwner, Refusal};
use larkfs_runtime::defer;
use rustix::io::Errno;

use super::Server;
use crate::errno::Result;
use crate::users::account;
use crate::wire::abi::{self, FileLock, LkIn, op};
use crate::wire::{Reply, Request};

/// The kernel's ranges include their end, and this one means "however long the file grows".
const OFFSET_MAX: u64 = i64::MAX as u64;

impl Server {
    pub(super) async fn set_lock(&self, mut request: Request) -> Result<Reply> {
        let asked: LkIn = request.record()?;
        let (handle, lock) = (Handle(asked.fh), lock_of(asked));
        let client = self.client.by(request.header.pid);
        if asked.lk.kind == libc::F_UNLCK {
            client.unlock(handle, lock.owner, lock.range).await?;
            return Ok(Reply::default());
        }
        loop {
            match client.lock(handle, lock.clone(), false).await {
                Err(Error::Refused(Refusal::Locked)) if request.header.opcode == op::SETLKW => {}
                Err(Error::Refused(Refusal::Locked)) if !client.await_closes(handle, &lock).await? => {
                    return Ok(client.lock(handle, lock, false).await.map(|()| Reply::default())?);
                }
                outcome => return Ok(outcome.map(|()| Reply::default())?),
            }
            // As on a local disk, a signal ends the call only while another lock is in its way. Otherwise a program with
            // a fast timer would never get even a free lock.
            let patience = self.waiting.borrow().get(&request.header.unique).cloned().unwrap_or_default();
            let client = client.on_behalf_of(account(request.header.uid));
            match select(pin!(patience.until_interrupted()), pin!(client.await_free(handle, &lock))).await {
                Either::Left(_) => Err(Errno::INTR)?,
                Either::Right((waited, _)) => waited?,
            }
        }
    }

    /// See [`Kernel::catch_up`](larkfs_client::Kernel::catch_up).
    pub async fn catch_up(&self) {
        self.intake.await_earlier_requests(&self.host, &self.device).await;
        // They have been left with the baton, which takes its notes in order.
        let ((done, has_come), baton) = (oneshot::channel(), self.baton.clone());
        defer(move || baton.post(move |_, _| _ = done.send(())));
        let _or_the_node_has_ended = has_come.await;
    }

    pub(super) async fn test_lock(&self, mut request: Request) -> Result<Reply> {
        let asked: LkIn = request.record()?;
        let (handle, lock) = (Handle(asked.fh), lock_of(asked));
        let mut conflict = self.client.test_lock(handle, lock.clone()).await?;
        if conflict.is_some() {
            self.client.await_closes(handle, &lock).await?;
            conflict = self.client.test_lock(handle, lock).await?;
        }
        Ok(Reply::of(&match conflict {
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
