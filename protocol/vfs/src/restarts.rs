//! Taking over a connection from an earlier process of this node.
//!
//! The keeper has emptied the kernel's caches by then. The kernel still has its vnodes and handles, and names with timeouts.

use std::collections::BTreeMap;

use larkfs_fs::Name;

use crate::ids::Vnode;
use crate::notes::{Note, Noted};
use crate::pages::WHOLE_FILE;
use crate::types::AccessMode;
use crate::vfs::Vfs;
use crate::vnodes::Place;

impl Vfs {
    /// Comes before any request.
    pub(crate) fn inherit(&self, notes: Vec<(Note, Noted)>) {
        let (mut named, mut stored_to, mut of_client) = (Vec::new(), Vec::new(), Vec::new());
        let (mut bookmarks, mut directories) = (BTreeMap::new(), BTreeMap::new());
        let mut written = Vec::new();
        for (note, noted) in notes {
            match note {
                Note::Timed(vnode) => _ = self.kernel.expire(vnode),
                Note::Named(vnode) => named.push((vnode, noted)),
                Note::Directory { vnode, parent, name, used } => {
                    named.push((vnode, noted));
                    directories
                        .insert((used, vnode), Name::new(&name).ok().map(|name| Place { dir: parent, name }));
                }
                Note::Slow(..) | Note::Outgrown(_) | Note::Lingering(_) => {}
                Note::StoredTo { vnode, is_retired } => stored_to.push((vnode, is_retired, noted)),
                Note::Bookmark { fh, offset, part, bytes } => {
                    bookmarks.insert((fh, offset, part), (bytes, noted));
                }
                Note::Client(note) => of_client.push((note, noted)),
                Note::Written { vnode, thread, aim } => written.push((vnode, thread, aim, noted)),
                Note::Open(open) => {
                    self.executables.add(open.vnode, open.fh, open.flags);
                    self.handles.inherit(open, noted);
                    if !open.is_directory {
                        let pages =
                            self.vnodes.with(open.vnode, |_| self.pages.add_handle(open.vnode, open.fh));
                        pages.note_present(&WHOLE_FILE);
                        pages.padding.note_cached_handle();
                        if open.flags.access == AccessMode::ReadWrite {
                            pages.writing.stores.add_mapper(open.fh);
                            self.note_close(&pages, open.fh);
                        }
                    }
                }
            }
        }
        for (vnode, is_retired, _noted) in stored_to {
            self.pages.of(vnode).inspect(|pages| self.note_stored_to(pages, is_retired));
        }
        directories.into_iter().for_each(|((_, dir), place)| self.inherit_directory(dir, place));
        for (vnode, thread, aim, noted) in written {
            let Some(pages) = self.pages.of(vnode) else { continue };
            self.note_growth(vnode, aim.end);
            self.note_aim(&pages, thread, aim);
            pages.writing.noted_aim.set(Some(noted));
        }
        self.inherit_bookmarks(bookmarks);
        self.client.inherit(of_client.iter().map(|&(note, _)| note).collect());
        self.revoke_inherited_loans(named.iter().map(|&(vnode, _)| vnode).collect());
        let vfs = self.shared();
        self.host.spawn(async move {
            vfs.loans.revoked_in(Vnode::ROOT).await;
            drop(named)
        });
    }

    /// Stands for a write-back whose bytes an earlier process had read.
    pub fn lose_write_back(&self, vnode: Vnode) {
        self.client.lose_stores(vnode.ino());
    }
}
