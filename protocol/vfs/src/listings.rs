//! Requests that read a directory.
//!
//! An offset stands for a name, which only this process knows. So the names of each listing's last reply are noted as
//! **bookmarks**, from which a restarted node goes on. The kernel can stop at any of them, for a signal or a small buffer.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use larkfs_fs::DirEntry;

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::notes::{Note, Noted};
use crate::reserved::relabelling;
use crate::types::{OpenFlags, OpenReply, Origin};
use crate::vfs::Vfs;

/// A longer name takes several notes.
const NAME_BYTES_PER_NOTE: usize = 96;
/// Beyond this, only each reply's last name is noted, so that listings leave room for the other notes.
const NOTES_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Bookmarks {
    /// The notes of each listing, with their offsets.
    listings: RefCell<BTreeMap<Fh, Vec<(u64, Noted)>>>,
    count: Cell<usize>,
}

impl Bookmarks {
    fn add(&self, fh: Fh, offset: u64, noted: Noted) {
        self.listings.borrow_mut().entry(fh).or_default().push((offset, noted));
        self.count.update(|count| count + 1);
    }

    fn keep_only(&self, fh: Fh, offset: Option<u64>) {
        let notes = self.listings.borrow_mut().remove(&fh).unwrap_or_default();
        self.count.update(|count| count - notes.len());
        notes.into_iter().filter(|it| Some(it.0) == offset).for_each(|(at, noted)| self.add(fh, at, noted));
    }
}

impl Vfs {
    pub async fn opendir(&self, origin: Origin, dir: Vnode) -> Result<OpenReply> {
        let client = self.client.as_user(self.kernel.account(origin.uid));
        let fh =
            self.handles.add(client.opendir(dir.ino()).await?, dir, true, OpenFlags::default(), origin.uid);
        Ok(OpenReply { fh, direct_io: false, keep_cache: false, no_flush: false })
    }

    /// Up to `limit` entries, for as long as each `fits` after those before it. None means the end.
    pub async fn readdir(
        &self,
        origin: Origin,
        fh: Fh,
        offset: u64,
        limit: usize,
        mut fits: impl FnMut(&DirEntry) -> bool,
    ) -> Result<Vec<DirEntry>> {
        let mut entries = self.client.readdir(fh.handle(), offset, limit).await?;
        let dir = self.handles.vnode(fh);
        if let Some(dir) = dir {
            self.check_sight_of_contents(origin, dir).await?;
        }
        let relabel = relabelling(&self.client, dir.map(Vnode::ino), &entries).await;
        let shown = Vec::from_iter(entries.iter().cloned().map(relabel).take_while(|it| fits(it)));
        entries.truncate(shown.len());
        // The node may end before this reply has reached the kernel.
        self.bookmarks.keep_only(fh, Some(offset));
        let room = NOTES_MAX.saturating_sub(self.bookmarks.count.get());
        for &DirEntry { ref name, next, .. } in entries.iter().rev().take(room.max(1)) {
            for (part, bytes) in (0..).zip(name.chunks(NAME_BYTES_PER_NOTE)) {
                let note = Note::Bookmark { fh, offset: next, part, bytes: bytes.to_vec() };
                if let Some(noted) = self.lapses.notes.write(&note) {
                    self.bookmarks.add(fh, next, noted);
                }
            }
        }
        Ok(shown)
    }

    /// After the handles.
    pub(crate) fn inherit_bookmarks(&self, parts: BTreeMap<(Fh, u64, u8), (Vec<u8>, Noted)>) {
        let mut names = BTreeMap::<_, Vec<u8>>::new();
        for ((fh, offset, _), (bytes, noted)) in parts {
            if self.handles.vnode(fh).is_some() {
                names.entry((fh, offset)).or_default().extend(bytes);
                self.bookmarks.add(fh, offset, noted);
            }
        }
        for ((fh, offset), name) in names {
            self.client.inherit_offset(fh.handle(), offset, &name);
        }
    }

    pub fn releasedir(&self, fh: Fh) {
        self.bookmarks.keep_only(fh, None);
        self.handles.remove(fh);
    }
}
