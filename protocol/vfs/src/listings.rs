//! Requests that read a directory.
//!
//! An offset stands for a name, which only this process knows. So the last name of each reply is noted as a **bookmark**,
//! from which a restarted node goes on.

use std::cell::RefCell;
use std::collections::BTreeMap;

use larkfs_fs::DirEntry;

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::notes::{Note, Noted};
use crate::types::{OpenFlags, OpenReply, Origin};
use crate::vfs::Vfs;

/// A longer name takes several notes.
const NAME_BYTES_PER_NOTE: usize = 96;

/// The notes of each listing, with their offsets.
#[derive(Default)]
pub(crate) struct Bookmarks(RefCell<BTreeMap<Fh, Vec<(u64, Noted)>>>);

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
        fh: Fh,
        offset: u64,
        limit: usize,
        mut fits: impl FnMut(&DirEntry) -> bool,
    ) -> Result<Vec<DirEntry>> {
        let mut entries = self.client.readdir(fh.handle(), offset, limit).await?;
        entries.truncate(entries.iter().take_while(|it| fits(it)).count());
        let mut all = self.bookmarks.0.borrow_mut();
        let notes = all.entry(fh).or_default();
        // The node may end before this reply has reached the kernel.
        notes.retain(|&(at, _)| at == offset);
        if let Some(&DirEntry { ref name, next, .. }) = entries.last() {
            for (part, bytes) in (0..).zip(name.chunks(NAME_BYTES_PER_NOTE)) {
                let note = Note::Bookmark { fh, offset: next, part, bytes: bytes.to_vec() };
                notes.extend(self.lapses.notes.write(&note).map(|noted| (next, noted)));
            }
        }
        Ok(entries)
    }

    /// After the handles.
    pub(crate) fn inherit_bookmarks(&self, parts: BTreeMap<(Fh, u64, u8), (Vec<u8>, Noted)>) {
        let mut names = BTreeMap::<_, Vec<u8>>::new();
        for ((fh, offset, _), (bytes, noted)) in parts {
            if self.handles.vnode(fh).is_some() {
                names.entry((fh, offset)).or_default().extend(bytes);
                self.bookmarks.0.borrow_mut().entry(fh).or_default().push((offset, noted));
            }
        }
        for ((fh, offset), name) in names {
            self.client.inherit_offset(fh.handle(), offset, &name);
        }
    }

    pub fn releasedir(&self, fh: Fh) {
        self.bookmarks.0.borrow_mut().remove(&fh);
        self.handles.remove(fh);
    }
}
