//! Bringing a deleted file back from a snapshot, with its number and its stored bytes.
//!
//! It is first *exhumed* as an orphan, in bounded steps, and then given a name by an ordinary transaction. If either part
//! is abandoned, it is reaped like any orphan.

use larkfs_base::{Epoch, Ino, KIB};
use larkfs_meta::{Attr, Generation, Kind, Refusal, Token, WriteMode};
use serde::{Deserialize, Serialize};

use crate::inodes::Orphan;
use crate::pending::EXTENTS_PER_CHANGE_MAX;
use crate::{Draft, Link, Obstacle, State, Version, keys};

const LARGE_CHANGE_BYTES: usize = 256 * KIB;

/// How an inode of a snapshot can be given a name.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Exhumed {
    /// By [`Step::Revive`](crate::Step::Revive).
    Orphan { version: u64 },
    /// It had several names and still has one, so by a hard link.
    Named,
    /// It is made anew, because a kernel that has seen a directory removed refuses it for as long as a program is in it.
    Directory(Box<Version>),
}

impl Draft<'_> {
    /// `old` is the inode in `snapshot`. Returns `None` if a further change is needed, and fails with
    /// [`Refusal::Exists`] if the inode lives on in another form or place.
    pub fn exhume(&mut self, snapshot: Epoch, mut old: Version) -> Result<Option<Exhumed>, Refusal> {
        let ino = old.attr.ino;
        if old.attr.kind == Kind::Directory {
            return Ok(Some(Exhumed::Directory(old.into())));
        } else if let Ok(attr) = self.load_attr(ino) {
            return match (old.is_same_as(&Version { attr, xattrs: self.state().xattrs(ino) }), attr.nlink) {
                (true, 0) => Ok(Some(Exhumed::Orphan { version: attr.version })),
                (true, _) if old.attr.nlink > 1 => Ok(Some(Exhumed::Named)),
                _ => Err(Refusal::Exists),
            };
        }
        let (after, bytes) = match self.state().get(keys::orphan(ino)) {
            None => (0, Some(0)),
            Some(Orphan { exhumed_to: Some((from, after)), exhumed_bytes, .. }) if from == snapshot => {
                (after, exhumed_bytes)
            }
            Some(_) => {
                self.reap(ino, EXTENTS_PER_CHANGE_MAX);
                return Ok(None);
            }
        };
        let page = State(self.base).at(snapshot).ok_or(Refusal::Stale)?.retired_extents(ino, after);
        let since = self.effects.epoch;
        let bytes = bytes.map(|bytes| bytes + page.items.iter().map(|it| it.extent.data.len()).sum::<u64>());
        page.items.into_iter().for_each(|retired| self.bring_back(ino, retired));
        let exhumed_to = page.next.map(|next| (snapshot, next));
        let exhumed_bytes = exhumed_to.and(bytes);
        self.put(keys::orphan(ino), &Orphan { ino, since, exhumed_to, exhumed_bytes });
        // The snapshot's own count includes the extents that pending writes were hiding.
        old.attr.stored_bytes = bytes.unwrap_or(old.attr.stored_bytes);
        (self.effects.orphaned, self.effects.adds_metadata) = (true, true);
        Ok(page.next.is_none().then(|| self.exhume_inode(old)))
    }

    fn exhume_inode(&mut self, Version { attr, xattrs }: Version) -> Exhumed {
        // Nodes may remember versions that came after the snapshot's, and the shard does not.
        let revivals = self.state().get(keys::revivals()).unwrap_or_default().saturating_add(1);
        self.put(keys::revivals(), &revivals);
        let version = attr.version.max(u64::from(revivals) << u32::BITS);
        // Its directory may have been made anew.
        let dir_generation = Generation::default();
        let mut attr = Attr {
            nlink: 0,
            version,
            rights_version: version,
            names_version: version,
            dir_generation,
            ..attr
        };
        if !xattrs.is_empty() {
            self.put(keys::xattrs(attr.ino), &xattrs);
        }
        self.effects.falsified.insert(Token::Pages(attr.ino));
        self.store_attr(&mut attr);
        self.note_new_contents(&attr, WriteMode::Write, Vec::new());
        Exhumed::Orphan { version: attr.version }
    }

    pub(crate) fn revive(&mut self, ino: Ino, version: u64, link: &Link) -> Result<(), Obstacle> {
        let orphan =
            self.load_attr(ino).ok().filter(|attr| attr.version == version).ok_or(Obstacle::Retry)?;
        self.remember_name(&orphan, link);
        self.recount(ino, orphan.names_version, 1, link.dir)
    }

    /// Whether the change is as large as one should be.
    pub fn is_large(&self) -> bool {
        self.writes.len() >= EXTENTS_PER_CHANGE_MAX || self.writes.bytes() >= LARGE_CHANGE_BYTES
    }
}
