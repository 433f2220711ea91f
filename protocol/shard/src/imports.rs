//! Inodes that are born whole, with the attributes and bytes that they had in another file system.

use larkfs_meta::{
    ACCESS_ACL, Acl, Attr, DEFAULT_ACL, Data, INLINE_BYTES_MAX, Kind, Name, Refusal, SetAttr, Write,
};
use serde::{Deserialize, Serialize};

use crate::inodes::{MODE_BITS, XATTR_BYTES_MAX};
use crate::{Draft, Newborn, Obstacle, Step, Version};

/// It inherits nothing from its directory, but for being scratch.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WholeInode {
    /// Only its kind, mode, owner, group, device, extended attributes, and times of access and modification count.
    pub like: Version,
    /// All of a file's bytes, or a symbolic link's target.
    pub contents: Option<Data>,
}

impl WholeInode {
    pub fn xattr_bytes(&self) -> usize {
        self.like.xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
    }

    /// It lacks the times, and a file's bytes.
    pub fn newborn(&self, dir: &Attr, name: &Name) -> Result<Newborn, Refusal> {
        let Version { attr, xattrs } = self.like.clone();
        if self.xattr_bytes() > XATTR_BYTES_MAX {
            return Err(Refusal::XattrsFull);
        }
        for acl in [ACCESS_ACL, DEFAULT_ACL].iter().filter_map(|name| xattrs.get(*name)) {
            Acl::parse(acl)?;
        }
        let attr = Attr { mode: attr.mode & MODE_BITS, scratch: dir.scratch_below(), ..attr };
        let newborn = Newborn::like(Version { attr, xattrs }, dir).named(name);
        match (attr.kind, &self.contents) {
            (Kind::Symlink, Some(Data::Inline(target))) if (1..INLINE_BYTES_MAX).contains(&target.len()) => {
                Ok(newborn.leading_to(target.clone()))
            }
            (Kind::Symlink, _) => Err(Refusal::Invalid),
            (Kind::File, _) | (_, None) => Ok(newborn),
            _ => Err(Refusal::Invalid),
        }
    }
}

impl Draft<'_> {
    /// The same change must give it the name. Several may have different parts of one segment.
    pub fn add_whole(&mut self, dir: &Attr, name: &Name, whole: &WholeInode) -> Result<Attr, Obstacle> {
        let born = self.take_steps(&[Step::Add(whole.newborn(dir, name)?)])?.ok_or(Obstacle::Retry)?;
        let Attr { kind, atime, mtime, .. } = whole.like.attr;
        if let (Kind::File, Some(data)) = (kind, &whole.contents) {
            self.commit_writes(born.ino, &[Write::At(0, data.clone())], mtime)?;
        }
        Ok(self
            .set_attr(born.ino, &SetAttr { atime: Some(atime), mtime: Some(mtime), ..SetAttr::default() })?)
    }
}
