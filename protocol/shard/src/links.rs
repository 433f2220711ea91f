//! Bringing an inode back in line with the names that lead to it.
//!
//! A name and its inode may be in different shards, and those may go on from copies of different ages. So an inode
//! remembers the last name that it was made with or moved to, by which it can be put back if it is left without any.
//! A file in the shard of its directory needs no such record, because the two are always of one age.
//!
//! An inode knows nothing of its further names. So one that is removed because its inode's shard is missing is only *withheld*.

use larkfs_base::Ino;
use larkfs_meta::{Attr, Entry, Kind, Name};
use serde::{Deserialize, Serialize};

use crate::{Draft, Obstacle, State, keys};

/// One name in one directory.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub dir: Ino,
    pub name: Name,
}

impl State<'_> {
    /// The names in all the shard's directories.
    pub fn links(self, after: Option<&Link>, limit: usize) -> Vec<(Link, Entry)> {
        let from = after.map_or_else(|| keys::all_entries(Ino::default()), keys::all_entries_after);
        let link = |key: &[u8]| {
            let (dir, name) = key.split_first_chunk()?;
            Some(Link { dir: Ino(u64::from_be_bytes(*dir)), name: Name::new(name).ok()? })
        };
        self.scan_keyed(from, limit).filter_map(|(key, entry)| Some((link(&key)?, entry))).collect()
    }

    /// The shard's inodes, from `from` on.
    pub fn attrs(self, from: Ino, limit: usize) -> Vec<Attr> {
        self.scan(keys::inode(from), limit)
    }

    pub fn withheld_names(self, after: Option<&(Link, Entry)>, limit: usize) -> Vec<(Link, Entry)> {
        let from = after.map(|(link, entry)| keys::withheld(link, *entry).successor());
        self.scan(from.unwrap_or_else(keys::all_withheld), limit)
    }

    /// Only a hint: the name may have been removed since.
    pub fn last_name(self, ino: Ino) -> Option<Link> {
        self.get(keys::last_name(ino))
    }
}

impl Draft<'_> {
    pub(crate) fn remember_name(&mut self, attr: &Attr, link: &Link) {
        if attr.kind == Kind::Directory || link.dir.shard() != self.shard {
            self.put(keys::last_name(attr.ino), link);
        } else if attr.version > 0 {
            self.delete(keys::last_name(attr.ino));
        }
    }

    /// Changes only the record, and not the directory.
    pub fn set_withheld(&mut self, link: &Link, entry: Entry, is_withheld: bool) {
        match is_withheld {
            true => self.put(keys::withheld(link, entry), &(link.clone(), entry)),
            false => self.delete(keys::withheld(link, entry)),
        }
    }

    /// Makes an inode count `names` names, which is not zero, or makes a directory a child of `parent`. It is refused if
    /// the inode's names have changed since they were counted at `names_version`. An orphan is one no more.
    pub fn recount(&mut self, ino: Ino, names_version: u64, names: u32, parent: Ino) -> Result<(), Obstacle> {
        let mut attr = self.load_attr(ino)?;
        if attr.names_version != names_version || names == 0 {
            return Err(Obstacle::Retry);
        }
        match attr.kind {
            Kind::Directory => (attr.nlink, attr.parent) = (attr.nlink.max(2), parent),
            _ => attr.nlink = names,
        }
        self.delete(keys::orphan(ino));
        self.store_renamed(&mut attr);
        Ok(())
    }

    pub(crate) fn store_renamed(&mut self, attr: &mut Attr) {
        attr.names_version += 1;
        self.restamp(&mut attr.stamps.names);
        self.store_attr(attr);
    }
}
