//! Telling a manager who has asked for a change, so that it can check the permission as it commits.
//!
//! A caller that `/proc` does not show has unknown groups. The kernel knows them, and has allowed the call, but by
//! which mode and ACL? A user can delay a request for any time after its check. The kernel does hold a directory's lock
//! from the check to the answer, so the check is later than the previous request that held that lock. If the rights have
//! changed since then, and the caller's right depends on a group, the answer is `ESTALE`, and the kernel checks again.

use larkfs_base::Ino;
use larkfs_client::{Attr, Caller, Client};

use super::Server;
use crate::credentials::caller_of;
use crate::errno::Result;
use crate::wire::abi::InHeader;

impl Server {
    /// The client through which a request's change must go. The arguments are those of [`Server::identify`].
    pub(super) async fn client_for(
        &self,
        request: InHeader,
        dirs: &[Ino],
        subject: Option<Ino>,
    ) -> Result<Client> {
        Ok(self.client.by(request.pid).on_behalf_of(self.identify(request, dirs, subject).await?))
    }

    pub(super) async fn client_for_rename(
        &self,
        request: InHeader,
        name: &[u8],
        new_dir: Ino,
    ) -> Result<Client> {
        let dir = Ino(request.nodeid);
        let dirs = if dir == new_dir { &[dir][..] } else { &[dir, new_dir] };
        let mut caller = self.identify(request, dirs, None).await?;
        if caller.is_hidden && dir != new_dir {
            let moved = self.client.lookup(dir, name).await?.ino();
            self.note_present_rights(&mut caller, moved).await?;
        }
        Ok(self.client.by(request.pid).on_behalf_of(caller))
    }

    /// For a change to the names in `dirs`, and to the inode `subject`.
    pub(super) async fn identify(
        &self,
        request: InHeader,
        dirs: &[Ino],
        subject: Option<Ino>,
    ) -> Result<Caller> {
        let mut caller = caller_of(request);
        if caller.is_hidden {
            for &dir in dirs {
                let present = self.client.getattr(dir).await?.attr.rights_version;
                let mut when_locked = self.rights_when_locked.borrow_mut();
                caller.judged_by.push((dir, when_locked.get(&dir).unwrap_or(0)));
                when_locked.insert(dir, present);
            }
            self.note_present_rights(&mut caller, subject).await?;
        }
        if !caller.permitted.is_empty() {
            caller.judged_by.extend(self.last_found.borrow().get(&request.pid).into_iter().flatten());
        }
        Ok(caller)
    }

    /// The kernel judges a removal from a sticky directory by the inodes that the thread's last two lookups have found.
    pub(super) fn note_found(&self, thread: u32, attr: &Attr) {
        let (mut last_found, found) = (self.last_found.borrow_mut(), (attr.ino, attr.rights_version));
        let previous = last_found.get(&thread).map_or(found, |[_, latest]| latest);
        last_found.insert(thread, [previous, found]);
    }

    /// The kernel checks the subject of a call either just before its request, or else under no lock. A local disk then
    /// honours that check however old it is, too.
    async fn note_present_rights(&self, caller: &mut Caller, subject: Option<Ino>) -> Result<()> {
        if let Some(ino) = subject {
            caller.judged_by.push((ino, self.client.getattr(ino).await?.attr.rights_version));
        }
        Ok(())
    }
}
