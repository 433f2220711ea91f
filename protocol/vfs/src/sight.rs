//! The holder of a lost lock is not shown what the next holder may have changed.
//!
//! It must be able to run, or it could not let go. So it is refused only what has a later [stamp](larkfs_meta::Stamps) than
//! its lock. The gates of such inodes stay shut meanwhile, so that each program's use of them is asked about.
//!
//! A lookup that finds a name never fails, since the kernel would then drop that name for every program. The holder is
//! refused at the gate that follows.

use larkfs_fs::{Attr, Client};

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::kernel::SystemCall;
use crate::types::Origin;
use crate::vfs::Vfs;

impl Vfs {
    pub(crate) fn client_of(&self, origin: Origin) -> Client {
        self.client.as_user(origin.uid).in_thread(origin.thread)
    }

    /// For something that was last changed at `stamp`.
    pub(crate) async fn check_sight(&self, origin: Origin, stamp: u64) -> Result<()> {
        if origin.errand.is_none() && self.client.may_mislead(stamp) {
            Box::pin(self.client_of(origin).check_sight(stamp)).await?;
        }
        Ok(())
    }

    /// A path may lead to an inode whose contents have changed, as long as that has kept its names.
    pub(crate) async fn check_sight_at_gate(
        &self,
        origin: Origin,
        attr: &Attr,
        fh: Option<Fh>,
    ) -> Result<()> {
        if !self.client.may_mislead(attr.stamps.attributes) {
            return Ok(());
        }
        let is_passing = fh.is_none() && self.kernel.system_call(origin).await != SystemCall::Stat;
        self.check_sight(origin, if is_passing { attr.stamps.names } else { attr.stamps.attributes }).await
    }

    /// After a file's bytes, a link's target or a directory's entries have been read.
    pub(crate) async fn check_sight_of_contents(&self, origin: Origin, vnode: Vnode) -> Result<()> {
        self.check_sight_after_read(origin, vnode, |attr| attr.stamps.contents).await
    }

    /// After one of an inode's extended attributes has been read, or with no `name` the list of them.
    pub(crate) async fn check_sight_of_xattr(
        &self,
        origin: Origin,
        vnode: Vnode,
        name: Option<&[u8]>,
    ) -> Result<()> {
        if origin.errand.is_some() || !self.client.may_mislead(u64::MAX) {
            return Ok(());
        }
        // The kernel reads ACLs and capabilities by itself, for calls that show nothing of them.
        let may_be_kernels =
            name.is_some_and(|it| it.starts_with(b"system.") || it.starts_with(b"security."));
        if may_be_kernels && self.kernel.system_call(origin).await != SystemCall::GetXattr {
            return Ok(());
        }
        self.check_sight_after_read(origin, vnode, |attr| attr.stamps.attributes).await
    }

    async fn check_sight_after_read(
        &self,
        origin: Origin,
        vnode: Vnode,
        stamp_of: fn(&Attr) -> u64,
    ) -> Result<()> {
        // Only a holder need wait for the attributes.
        if self.check_sight(origin, u64::MAX).await.is_ok() {
            return Ok(());
        }
        let attr = Box::pin(self.client.getattr_afresh(vnode.ino())).await?;
        self.check_sight(origin, stamp_of(&attr)).await
    }
}
