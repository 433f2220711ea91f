//! Keeping an environment of Berkeley DB on one machine. See [`Lock::on_region`].

use std::cell::RefCell;
use std::collections::VecDeque;

use larkfs_base::Ino;
use larkfs_fs::{Access, Handle, Lock};

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::notes::{Note, Noted};
use crate::types::Origin;
use crate::vfs::Vfs;

const REFUSALS_MAX: usize = 4096;

/// The threads that have lately been refused a region, the latest first.
#[derive(Default)]
pub(crate) struct RefusedRegions(RefCell<VecDeque<(u32, Ino, Option<Noted>)>>);

impl RefusedRegions {
    pub fn add(&self, region: Vnode, thread: u32, noted: Option<Noted>) {
        let mut refused = self.0.borrow_mut();
        refused.retain(|it| it.0 != thread);
        refused.push_front((thread, region.ino(), noted));
        refused.truncate(REFUSALS_MAX);
    }
}

impl Vfs {
    /// For a handle that can be mapped for writing.
    pub(crate) async fn join_if_region(
        &self,
        origin: Origin,
        vnode: Vnode,
        handle: Handle,
        is_creator: bool,
    ) -> Result<()> {
        if self.vnodes.with(vnode, |it| it.place().is_some_and(|it| it.name.as_bytes() == Lock::REGION_NAME))
        {
            let client = self.client_of(origin);
            Box::pin(client.join_region(handle, is_creator)).await.inspect_err(|_| {
                let noted = self.lapses.notes.write(&Note::RefusedRegion(vnode, origin.thread));
                self.refused_regions.add(vnode, origin.thread, noted)
            })?;
        }
        Ok(())
    }

    /// To recover an environment, Berkeley DB removes its regions if it cannot open the first, and then makes new ones.
    pub(crate) async fn check_may_remove(&self, origin: Origin, name: &[u8]) -> Result<()> {
        let refused =
            || self.refused_regions.0.borrow().iter().find(|it| it.0 == origin.thread).map(|it| it.1);
        let Some(region) = name.starts_with(b"__db.").then(refused).flatten() else { return Ok(()) };
        let client = self.client_of(origin);
        let handle = match Box::pin(client.open(region, Access::Read)).await.map_err(Error::from) {
            Err(Error::STALE) => return Ok(()),
            opened => opened?,
        };
        scopeguard::defer!(client.release(handle));
        Ok(Box::pin(client.check_region_is_here(handle)).await?)
    }
}
