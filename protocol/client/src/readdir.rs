//! Reading a directory, in the order of its names.
//!
//! An offset means "after this name", so a listing skips and repeats nothing while the directory
//! changes. Each open directory keeps the names that it has given out end to end, and an offset is
//! where one of them starts: a million entries cost about 20 MB.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_meta::{Attr, Entry, Kind, Name, Refusal};

use crate::files::{Open, OpenFiles};
use crate::metadata::Metadata;
use crate::{DirEntry, Error, Handle, Result};

/// Beyond this, the older half of the offsets can no longer be gone back to.
const TRAIL_BYTES_MAX: usize = 64 * MIB;
const AFTER_DOT: u64 = 1;
const AFTER_DOTS: u64 = 2;

/// One handle on a directory.
struct OpenDir {
    dir: Open,
    /// Each name behind a byte that gives its length.
    trail: Vec<u8>,
    /// The offset of the first name in `trail`.
    trail_start: u64,
    /// The entries that follow offset `page_after`. The kernel seldom takes all that it is given.
    page: Vec<DirEntry>,
    page_after: Option<u64>,
    page_is_last: bool,
}

impl OpenDir {
    fn name_at(&self, offset: u64) -> Option<&[u8]> {
        let (&len, rest) =
            self.trail.get(usize::try_from(offset.checked_sub(self.trail_start)?).ok()?..)?.split_first()?;
        rest.get(..len.into())
    }

    /// The offset that `name` had when it last followed `previous`, or else a new one.
    fn offset_of(&mut self, name: &[u8], previous: u64) -> u64 {
        let next =
            self.name_at(previous).map_or(self.trail_start, |before| previous + 1 + before.len() as u64);
        if self.name_at(next) == Some(name) {
            return next;
        }
        if self.trail.len() > TRAIL_BYTES_MAX {
            self.trail_start += self.trail.drain(..TRAIL_BYTES_MAX / 2).len() as u64;
        }
        let offset = self.trail_start + self.trail.len() as u64;
        self.trail.push(name.len() as u8);
        self.trail.extend(name);
        offset
    }

    fn set_page(&mut self, after: u64, entries: Vec<(Name, Entry)>, last: bool) {
        let mut next = after;
        let numbered = entries.into_iter().map(|(name, entry)| {
            next = self.offset_of(name.as_bytes(), next);
            DirEntry { name: Bytes::copy_from_slice(name.as_bytes()), entry, next }
        });
        self.page = numbered.collect();
        (self.page_after, self.page_is_last) = (Some(after), last);
    }

    fn following(&self, offset: u64, limit: usize) -> Option<Vec<DirEntry>> {
        let first = match self.page_after? == offset {
            true => 0,
            false => self.page.iter().position(|entry| entry.next == offset)? + 1,
        };
        (first < self.page.len() || self.page_is_last)
            .then(|| self.page[first..].iter().take(limit).cloned().collect())
    }
}

/// The directories that are open for listing.
pub(crate) struct Listings {
    files: OpenFiles,
    metadata: Metadata,
    dirs: RefCell<BTreeMap<Handle, Rc<RefCell<OpenDir>>>>,
}

impl Listings {
    pub fn new(files: &OpenFiles, metadata: &Metadata) -> Listings {
        Listings { files: files.clone(), metadata: metadata.clone(), dirs: RefCell::default() }
    }

    pub async fn opendir(&self, dir: Ino) -> Result<Handle> {
        let handle = self.files.new_handle();
        let open = OpenDir {
            dir: self.files.count_open(dir),
            trail: Vec::new(),
            trail_start: AFTER_DOTS + 1,
            page: Vec::new(),
            page_after: None,
            page_is_last: false,
        };
        self.dirs.borrow_mut().insert(handle, Rc::new(RefCell::new(open)));
        Ok(handle)
    }

    pub async fn readdir(&self, handle: Handle, offset: u64, limit: usize) -> Result<Vec<DirEntry>> {
        let open = self.dirs.borrow().get(&handle).cloned().ok_or(Error::BadHandle)?;
        let dir = open.borrow().dir.file.ino;
        if offset == 0 {
            open.borrow_mut().page_after = None;
        }
        let after = offset.max(AFTER_DOTS);
        let mut entries = loop {
            if let Some(entries) = open.borrow().following(after, limit) {
                break entries;
            }
            let name = match after {
                AFTER_DOTS => None,
                _ => Some(Name::new(open.borrow().name_at(after).ok_or(Refusal::Invalid)?)?),
            };
            let (entries, last) = self.metadata.page(dir, name.as_ref()).await?;
            open.borrow_mut().set_page(after, entries, last);
        };
        if offset < AFTER_DOTS {
            let Attr { parent, nlink, .. } = self.metadata.inode(dir, None).await?.attr;
            // `rmdir` removes `.` and `..` too.
            if nlink == 0 {
                return Ok(Vec::new());
            }
            if parent != dir {
                self.metadata.list_ahead(parent, open.borrow().page.iter().map(|named| named.entry));
            }
            let dots =
                [(".", dir, AFTER_DOT), ("..", parent, AFTER_DOTS)].map(|(name, ino, next)| DirEntry {
                    name: Bytes::from_static(name.as_bytes()),
                    entry: Entry { ino, kind: Kind::Directory },
                    next,
                });
            entries.splice(..0, dots.into_iter().skip(offset as usize));
            entries.truncate(limit);
        }
        Ok(entries)
    }

    pub fn releasedir(&self, handle: Handle) {
        self.dirs.borrow_mut().remove(&handle);
    }
}
