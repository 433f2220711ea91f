//! Open files and directories.
//!
//! The kernel's handles outlive the node's process, and the client's do not. So a restarted node is given the kernel's,
//! and opens each file again at its first use.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_fs::{Client, Handle};

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::lapses::Lapses;
use crate::types::{OpenFlags, OpenHandle};

pub(crate) struct Handles {
    client: Client,
    lapses: Rc<Lapses>,
    last: Cell<Fh>,
    open: RefCell<BTreeMap<Fh, (OpenHandle, Option<Handle>)>>,
}

impl Handles {
    pub fn new(client: &Client, lapses: Rc<Lapses>, inherited: &[OpenHandle]) -> Handles {
        Handles {
            client: client.clone(),
            lapses,
            last: Cell::new(inherited.iter().map(|it| it.fh).fold(Fh::OF_ERRANDS, Fh::max)),
            open: RefCell::new(inherited.iter().map(|it| (it.fh, (*it, None))).collect()),
        }
    }

    pub fn add(&self, handle: Handle, vnode: Vnode, is_directory: bool, flags: OpenFlags, uid: u32) -> Fh {
        self.last.update(|last| Fh(last.0 + 1));
        let fh = self.last.get();
        let open = OpenHandle { fh, vnode, is_directory, flags, uid };
        self.lapses.note_open(open);
        self.open.borrow_mut().insert(fh, (open, Some(handle)));
        fh
    }

    pub fn vnode(&self, fh: Fh) -> Option<Vnode> {
        self.open.borrow().get(&fh).map(|(open, _)| open.vnode)
    }

    pub fn remove(&self, fh: Fh) -> Option<OpenHandle> {
        let (open, handle) = self.open.borrow_mut().remove(&fh)?;
        self.lapses.note_closed(fh);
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
            false => client.open(open.vnode.ino(), open.flags.access.into()).await,
        }
    }

    fn close(&self, open: OpenHandle, handle: Handle) {
        if open.is_directory { self.client.releasedir(handle) } else { self.client.release(handle) }
    }
}
