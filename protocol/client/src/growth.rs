//! Telling the kernel that an open file has grown.
//!
//! `sendfile`, `copy_file_range` and mappings stop at the size that the kernel saw last, and never
//! ask. So for each file that is open for reading here, its manager has this node down for
//! [`Token::Inode`] or [`Token::Size`]: whenever one goes back, the node says if it is still reading.

use std::rc::Rc;

use larkfs_base::{Ino, ShardId};
use larkfs_meta::{Attr, Token};

use crate::files::File;
use crate::{Client, Handle, Result, Stat};

/// Counts a file as open for reading until it is dropped.
pub(crate) struct Reading(Rc<File>);

impl Reading {
    pub fn new(file: &Rc<File>) -> Reading {
        file.readers.update(|readers| readers + 1);
        Reading(file.clone())
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.readers.update(|readers| readers - 1);
    }
}

impl Client {
    /// Says that a handle will not be read, so that other writers need not tell this node of growth.
    pub fn make_write_only(&self, handle: Handle) -> Result<()> {
        self.opened(handle)?.reading.take();
        Ok(())
    }

    /// For a kernel that may have seen the file shorter than it was when the handle was opened.
    pub async fn show_size(&self, handle: Handle) -> Result<()> {
        let file = self.opened(handle)?.file().clone();
        self.grow(file.ino, file.buffer.borrow().size_hint);
        self.wait_for_pages(file.ino).await;
        Ok(())
    }

    pub(crate) fn grow(&self, ino: Ino, size: u64) {
        if let Some(file) = self.file(ino).filter(|file| size > 0 && file.readers.get() > 0) {
            file.kernel_size.set(size);
            let term = self.dealings(ino.shard(), |dealings| dealings.term);
            self.see_forgotten(ino.shard(), term, Some(ino), self.0.kernel.grow(ino, size));
        }
    }

    /// Whether the kernel has yet to be made to read a file as far as `size`.
    pub(crate) fn is_behind(&self, ino: Ino, size: u64) -> bool {
        self.file(ino).is_some_and(|file| file.readers.get() > 0 && file.kernel_size.get() < size)
    }

    /// Before `stat` is shown to the kernel, of a file whose committed size is `size`.
    ///
    /// A new size can be known here before its recall comes, and showing it is not enough. The kernel
    /// would take the zeroes that pad a cached last page for contents. Or it would pass the size on
    /// to its caller but not keep it, as it does with any reply that a notice has overtaken.
    pub(crate) async fn catch_up(&self, stat: Stat, size: u64) -> Stat {
        let Attr { ino, version, .. } = stat.attr;
        if self.is_behind(ino, size) {
            self.grow(ino, size);
        } else if let Some(file) = self.file(ino) {
            file.kernel_size.update(|size| size.min(stat.attr.size));
        }
        if !self.0.unforgotten.has_pages(ino) {
            return stat;
        }
        self.wait_for_pages(ino).await;
        let is_current = self.cached_inode(ino, None).is_some_and(|view| view.attr.version == version);
        Stat { keep_until: is_current.then(|| self.lend(&Token::Inode(ino))).flatten(), ..stat }
    }

    pub(crate) fn is_read(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| file.readers.get() > 0)
    }

    pub(crate) fn still_read<'a>(&self, given_up: impl IntoIterator<Item = &'a Token>) -> Vec<Ino> {
        given_up.into_iter().filter_map(Token::follows_size).filter(|&ino| self.is_read(ino)).collect()
    }

    pub(crate) fn read_in(&self, shard: ShardId) -> Vec<Ino> {
        self.files_in(shard).into_iter().filter(|&ino| self.is_read(ino)).collect()
    }

    /// Under a new lease, no manager knows what is open here.
    pub(crate) fn follow_sizes_anew(&self) {
        for ino in self.all_files().iter().map(|file| file.ino).filter(|&ino| self.is_read(ino)) {
            let (client, open) = (self.clone(), self.count_open(ino));
            self.host().spawn(async move {
                if let Ok(attr) = client.confirm_open(&open).await {
                    client.grow(ino, attr.size);
                }
            });
        }
    }
}
