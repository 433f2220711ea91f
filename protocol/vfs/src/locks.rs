//! `fcntl` and `flock` locks. The kernel keeps none itself.

use std::ops::Range;

use larkfs_fs::{Lock, LockOwner, Refusal};

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::pages::STUCK_AFTER;
use crate::types::Origin;
use crate::vfs::Vfs;

const LOCKED: larkfs_fs::Error = larkfs_fs::Error::Refused(Refusal::Locked);

impl Vfs {
    /// `SETLK`.
    pub async fn try_lock(&self, origin: Origin, fh: Fh, lock: Lock) -> Result<()> {
        self.client_of(origin).lock(fh.handle(), lock, false).await?;
        self.await_true_sizes().await;
        Ok(())
    }

    /// `SETLKW`.
    pub async fn lock(
        &self,
        origin: Origin,
        fh: Fh,
        lock: Lock,
        signal: impl Future<Output = ()>,
    ) -> Result<()> {
        match self
            .client_of(origin)
            .lock_unless(fh.handle(), lock, self.kernel.account(origin.uid), signal)
            .await
        {
            Err(LOCKED) => return Err(Error::Interrupted),
            locked => locked?,
        }
        self.await_true_sizes().await;
        Ok(())
    }

    /// The position after an append comes from the kernel's size. Under a lock it must be right, even just after a lapse.
    async fn await_true_sizes(&self) {
        let is_written = |vnode: Vnode| self.client.is_open_for_writing(vnode.ino());
        while self.pages.has_any_behind(self.lapses.keeper.lapses(), is_written) {
            self.lapses.in_time().await;
            self.host.sleep(STUCK_AFTER / 4).await;
        }
    }

    /// `SETLK` and `SETLKW` with `F_UNLCK`. All that has been written on this node is saved first.
    pub async fn unlock(&self, _: Origin, fh: Fh, owner: LockOwner, range: Range<u64>) -> Result<()> {
        Ok(self.client.unlock(fh.handle(), owner, range).await?)
    }

    /// `GETLK`. Returns a lock that is in the way. An errand is told which handle it has, as that lock's first byte.
    pub async fn test_lock(&self, origin: Origin, fh: Fh, lock: Lock) -> Result<Option<Lock>> {
        if origin.errand.is_some() {
            return Ok(Some(Lock { range: fh.0..u64::MAX, exclusive: true, pid: 0, ..lock }));
        }
        Ok(self.client.test_lock(fh.handle(), lock).await?.map(|(_, lock)| lock))
    }
}
