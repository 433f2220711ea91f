//! File handles, as an NFS server gives its clients.
//!
//! A handle holds a vnode, which means the same on every machine and is never used again. A kernel that lacks it looks up
//! `.` in it. For a directory it then looks up `..`, until it meets one that it has, and finds the names by listing.

use std::time::Duration;

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::names::entry;
use crate::types::{Lookup, Origin};
use crate::vfs::Vfs;
use crate::vnodes::Role;

impl Vfs {
    pub(crate) async fn find_by_handle(
        &self,
        origin: Origin,
        vnode: Vnode,
        wants_parent: bool,
    ) -> Result<Lookup> {
        // An errand is only for what the kernel has. And anybody can make up a handle.
        if origin.errand.is_some() || !self.client.has_shard(vnode.ino().shard()).await {
            return Ok(Lookup::Absent { timeout: Duration::ZERO });
        }
        let mut attr = self.client.getattr(vnode.ino()).await?;
        if wants_parent {
            attr = self.client.getattr(attr.parent).await?;
        }
        let known = self.vnodes.current(attr.ino);
        if attr.nlink == 0 || !wants_parent && known.unwrap_or(Vnode::new(attr.ino, 0)) != vnode {
            return Err(Error::STALE);
        }
        if let Some(known) = known {
            self.settle(known, &attr).await;
        }
        let found = self.vnodes.give(&attr, Role::Current).ok_or(Error::STALE)?;
        self.show(found, &attr);
        Ok(Lookup::Found(entry(found, attr)))
    }
}
