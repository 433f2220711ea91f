//! What this node's tokens say at this instant. [`Kernel::expire`](crate::Kernel::expire) is called before any of it changes.

use larkfs_base::Ino;
use larkfs_meta::{Attr, Name};

use super::Client;

impl Client {
    /// Without this node's buffered writes. A directory's times may be old.
    pub fn cached_attr(&self, ino: Ino) -> Option<Attr> {
        self.parts.session.cached_inode(ino, None).map(|view| view.attr)
    }

    /// For each walk through a directory whose times have no token. Gives its exact attributes, if a glance has them.
    /// The kernel must not keep those.
    pub fn walk_by_glance(&self, dir: Ino) -> Option<Attr> {
        self.parts.metadata.walk_by_glance(dir)
    }

    /// Whether the names in the directory are being found with no tokens.
    pub fn is_browsing(&self, dir: Ino) -> bool {
        self.parts.metadata.is_browsing(dir)
    }

    /// Whether tokens cover all of these attributes.
    pub fn is_exact(&self, attr: &Attr) -> bool {
        self.cached_attr(attr.ino) == Some(*attr)
            && self.parts.session.has_exact_times(attr.ino)
            && !self.parts.files.has_writes(attr.ino)
    }

    /// Whether a token of the name's own says that it leads to `ino`. That outlasts its directory's listing.
    pub fn has_name(&self, dir: Ino, name: &Name, ino: Ino) -> bool {
        self.parts.session.has_name(dir, name, ino)
    }

    pub fn cached_entry(&self, dir: Ino, name: &Name) -> Option<Ino> {
        Some(self.parts.session.cached_entry(dir, name)??.ino)
    }
}
