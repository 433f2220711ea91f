//! Charging each request to its user and its directory, by the names that the kernel has been given.

use larkfs_fs::{Kind, Load};

use crate::ids::Vnode;
use crate::types::Origin;
use crate::vfs::Vfs;

const PATH_DEPTH_MAX: usize = 32;

impl Vfs {
    /// A request for a file counts towards the directory in which that was last found. The node's own count for nothing.
    pub fn count(&self, origin: Origin, vnode: Vnode, load: Load) {
        if origin.errand.is_none() {
            let directory = self.vnodes.get(vnode, |known| match known.kind? {
                Kind::Directory => Some(vnode),
                _ => Some(known.place()?.dir),
            });
            let directory = if vnode == Vnode::ROOT { Some(vnode) } else { directory.flatten() };
            let path = || directory.map(|it| self.path_of(it)).unwrap_or_default();
            self.client.traffic().count_load(load, origin.uid, directory.map(Vnode::ino), path);
        }
    }

    /// From the mount's root, or else as much of the end as is known.
    fn path_of(&self, mut vnode: Vnode) -> String {
        let mut names = Vec::new();
        while let Some(place) = self.vnodes.get(vnode, |known| known.place().cloned()).flatten()
            && names.len() < PATH_DEPTH_MAX
        {
            names.push(String::from_utf8_lossy(place.name.as_bytes()).into_owned());
            vnode = place.dir;
        }
        names.reverse();
        format!("{}/{}", if vnode == Vnode::ROOT { "" } else { "..." }, names.join("/"))
    }
}
