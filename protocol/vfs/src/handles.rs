//! Open files and directories.
//!
//! The kernel's handles outlive the node's process, and the client's do not. So a restarted node is given the kernel's,
//! and opens each file again at its first use.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use larkfs_fs::{Client, Handle};

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::notes::{Note, Noted, Notes};
use crate::types::{AccessMode, OpenFlags, OpenHandle};

pub(crate) struct Handles {
    client: Client,
    notes: Notes,
    noted: RefCell<BTreeMap<Fh, Noted>>,
    last: Cell<Fh>,
    open: RefCell<BTreeMap<Fh, (OpenHandle, Option<Handle>)>>,
}

impl Handles {
    pub fn new(client: &Client, notes: Notes) -> Handles {
        let (noted, open) = Default::default();
        Handles { client: client.clone(), notes, noted, last: Cell::new(Fh::OF_ERRANDS), open }
    }

    pub fn inherit(&self, open: OpenHandle, noted: Noted) {
        self.last.update(|last| last.max(open.fh));
        self.noted.borrow_mut().insert(open.fh, noted);
        self.open.borrow_mut().insert(open.fh, (open, None));
    }

    pub fn add(&self, handle: Handle, vnode: Vnode, is_directory: bool, flags: OpenFlags, uid: u32) -> Fh {
        self.last.update(|last| Fh(last.0 + 1));
        let fh = self.last.get();
        let open = OpenHandle { fh, vnode, is_directory, flags, uid };
        self.noted.borrow_mut().extend(self.notes.write(&Note::Open(open)).map(|noted| (fh, noted)));
        self.open.borrow_mut().insert(fh, (open, Some(handle)));
        fh
    }

    pub fn vnode(&self, fh: Fh) -> Option<Vnode> {
        self.open.borrow().get(&fh).map(|(open, _)| open.vnode)
    }

    pub fn remove(&self, fh: Fh) -> Option<OpenHandle> {
        let (open, handle) = self.open.borrow_mut().remove(&fh)?;
        self.noted.borrow_mut().remove(&fh);
        if let Some(handle) = handle {
            self.close(open, handle);
        }
        Some(open)
    }

    /// The client's handle for one of the kernel's.
    pub async fn resolve(&self, fh: Fh) -> Result<Handle> {
        loop {
            let (open, handle) = *self.open.borrow().get(&fh).ok_or(larkfs_fs::Error::BadHandle)?;
            if let Some(handle) = handle {
                return Ok(handle);
            }
            let handle = Box::pin(self.open_again(open)).await?;
            match self.open.borrow_mut().get_mut(&fh) {
                Some((_, vacant @ None)) => *vacant = Some(handle),
                _ => self.close(open, handle),
            }
        }
    }

    async fn open_again(&self, open: OpenHandle) -> larkfs_fs::Result<Handle> {
        let client = self.client.as_user(open.uid);
        match open.is_directory {
            true => client.opendir(open.vnode.ino()).await,
            // Nothing says yet whether it had unsaved writes.
            false if open.flags.access != AccessMode::ReadOnly => Err(larkfs_fs::Error::WritesLost),
            false => client.open(open.vnode.ino(), open.flags.access.into()).await,
        }
    }

    fn close(&self, open: OpenHandle, handle: Handle) {
        if open.is_directory { self.client.releasedir(handle) } else { self.client.release(handle) }
    }
}
