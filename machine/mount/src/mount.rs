//! Joining a node to the kernel.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use larkfs_fs::Client;
use larkfs_host::Host;
use larkfs_map::View;
use larkfs_runtime::Baton;
use larkfs_vfs::Vfs;
use rustix::fs::CWD;
use rustix::mount::{OpenTreeFlags, open_tree};

use crate::attach::{attach, detach};
use crate::calls::Calls;
use crate::linux::Linux;
use crate::server::Server;
use crate::wire::Device;
use crate::wire::abi::feature;
use crate::{MountError, readers, table};

/// A mounted file system. Its calls wait until it is [served](Mount::serve).
pub struct Mount {
    dir: PathBuf,
    device: Device,
    features: u64,
}

/// The mount's part of the node's logic.
pub struct Logic {
    linux: Rc<Linux>,
    vfs: OnceCell<Rc<Vfs>>,
}

impl Mount {
    pub fn open(dir: &Path, data: &Path) -> Result<Mount, MountError> {
        let dir = dir.canonicalize()?;
        let (device, features) = attach(&dir, data)?;
        Ok(Mount { dir, device, features })
    }

    pub fn logic(&self, host: &Host, baton: Baton<()>) -> Result<Logic, MountError> {
        // A descriptor of the mount itself would make `umount` fail.
        let root =
            open_tree(CWD, &self.dir, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC);
        let maps_direct_files = self.features & feature::DIRECT_IO_ALLOW_MMAP != 0;
        let linux = Linux::new(host, baton, self.device.0.clone(), root.ok(), maps_direct_files)?;
        Ok(Logic { linux: Rc::new(linux), vfs: OnceCell::new() })
    }

    /// `on_unmounted` is called when the mount has been removed, by whomever, and perhaps more than once.
    pub fn serve<T>(
        &self,
        baton: &Baton<T>,
        logic: impl FnOnce(&T) -> &Logic + Send,
        on_unmounted: impl FnOnce() + Clone + Send + 'static,
    ) -> Result<(), MountError> {
        let server = baton.map(|state, host| {
            let Logic { linux, vfs } = logic(state);
            let vfs = vfs.get().expect("the node has started").clone();
            Server::new(host, self.device.clone(), Calls { vfs, errands: linux.errands().clone() })
        });
        let device = table::at(&self.dir)?.next().map(|mount| mount.device);
        table::watch(device.unwrap_or_default(), on_unmounted.clone())?;
        Ok(readers::start(self.device.clone(), server, on_unmounted)?)
    }
}

impl Drop for Mount {
    /// Files that are open work until this process ends.
    fn drop(&mut self) {
        if table::at(&self.dir).is_ok_and(|mut mounts| mounts.next().is_some_and(|top| top.is_larkfs())) {
            let _may_be_gone = detach(&self.dir);
        }
    }
}

impl Logic {
    /// `start` is given what the client must tell of recalls.
    pub fn start_client(
        &self,
        view: &View,
        start: impl FnOnce(Rc<dyn larkfs_fs::Kernel>) -> Client,
    ) -> Client {
        self.vfs.get_or_init(|| Vfs::start(view, self.linux.clone(), None, start)).client().clone()
    }
}
