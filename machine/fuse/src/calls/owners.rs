//! What only a file's owner may do.
//!
//! The kernel checks this against its own copy of the inode, without asking for a fresh one. So
//! somebody whose file has been given away on another machine would get through, and is stopped here.

use larkfs_base::Ino;
use larkfs_client::Lookup;
use rustix::io::Errno;

use super::Server;
use crate::caller;
use crate::errno::Result;
use crate::wire::abi::InHeader;

impl Server {
    pub(super) async fn require_owner(&self, caller: InHeader, ino: Ino) -> Result<()> {
        if caller.uid == 0 {
            return Ok(());
        }
        acts_as(caller, self.client.getattr(ino).await?.attr.uid)
    }

    /// In a sticky directory, a name may be taken only from its file's owner or the directory's.
    pub(super) async fn require_removable(&self, caller: InHeader, dir: Ino, name: &[u8]) -> Result<()> {
        // The kernel has just checked the caller's right to the directory, so this is fresh.
        if caller.uid == 0 || self.copies.sticky_owner(dir).is_none_or(|owner| owner == caller.uid) {
            return Ok(());
        }
        match self.client.lookup(dir, name).await? {
            Lookup::Found(named) => acts_as(caller, named.stat.attr.uid),
            Lookup::Absent { .. } => Ok(()),
        }
    }
}

fn acts_as(caller: InHeader, owner: u32) -> Result<()> {
    match caller.uid == owner || caller::may_act_as_any_owner(caller.pid) {
        true => Ok(()),
        false => Err(Errno::PERM.into()),
    }
}
