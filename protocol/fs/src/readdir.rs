//! Reading a directory, in the order of its names.
//!
//! An offset means "after this name", so a listing skips and repeats nothing while the directory
//! changes. Each open directory keeps the names that it has given out end to end, and an offset is
//! where one of them starts: a million entries cost about 20 MB.
//!
//! Any user can open any number of directories, so all handles share their budgets. The idle handles of whoever has
//! most lose their page, which can be fetched again, and their earlier names, to which they can then no longer seek.
//! To go on, a listing needs only the names of its last reply. Those are taken only from a user who has very many. If
//! memory is still short, as when one person has thousands of uids, replies become short instead.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_meta::{Attr, Entry, Kind, Name, Refusal};

use crate::allowance::Allowance;
use crate::files::{Open, OpenFiles};
use crate::metadata::Metadata;
use crate::{DirEntry, Error, Handle, Result};

/// Beyond this, the older half of the offsets can no longer be gone back to.
const TRAIL_BYTES_MAX: usize = 64 * MIB;
const ALL_TRAILS_BYTES_MAX: usize = 72 * MIB;
const ALL_REPLIES_BYTES_MAX: usize = 48 * MIB;
const USERS_SAFE_REPLIES_BYTES: usize = 16 * MIB;
const ALL_PAGES_BYTES_MAX: usize = 16 * MIB;
const AFTER_DOT: u64 = 1;
const AFTER_DOTS: u64 = 2;

/// One handle on a directory.
struct OpenDir {
    dir: Open,
    user: u32,
    /// Each name behind a byte that gives its length.
    trail: Vec<u8>,
    /// The offset of the first name in `trail`.
    trail_start: u64,
    page: Option<Page>,
    /// The names that the next request may follow, with their offsets: the last request's, and those of its reply.
    last_reply: Vec<(u64, Name)>,
}

/// The entries that follow a name, or else the first. The kernel seldom takes all that it is given.
struct Page {
    after: Option<Name>,
    entries: Vec<(Name, Entry)>,
    is_last: bool,
}

impl Page {
    fn following(&self, name: Option<&Name>) -> Option<&[(Name, Entry)]> {
        let first = match self.after.as_ref() == name {
            true => 0,
            // From the back, so that a listing ends even if a faulty manager has given a name twice.
            false => self.entries.iter().rposition(|(listed, _)| Some(listed) == name)? + 1,
        };
        (first < self.entries.len() || self.is_last).then(|| &self.entries[first..])
    }

    fn bytes(&self) -> usize {
        self.entries.iter().map(|listed| size_of_val(listed) + listed.0.as_bytes().len()).sum()
    }
}

impl OpenDir {
    fn name_at(&self, offset: u64) -> Option<&[u8]> {
        let (&len, rest) =
            self.trail.get(usize::try_from(offset.checked_sub(self.trail_start)?).ok()?..)?.split_first()?;
        rest.get(..len.into())
    }

    fn recall(&self, offset: u64) -> Result<Name> {
        match self.last_reply.iter().find(|&&(at, _)| at == offset) {
            Some((_, name)) => Ok(name.clone()),
            None => Ok(Name::new(self.name_at(offset).ok_or(Refusal::Invalid)?)?),
        }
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

    /// Gives out up to `limit` of the entries that follow `name`, whose offset is `after`, if the page has any.
    fn give(&mut self, name: Option<&Name>, after: u64, limit: usize) -> Option<Vec<DirEntry>> {
        let given: Vec<_> = self.page.as_ref()?.following(name)?.iter().take(limit).cloned().collect();
        let mut next = after;
        self.last_reply = Vec::with_capacity(given.len() + 1);
        self.last_reply.extend(name.map(|name| (after, name.clone())));
        let numbered = given.into_iter().map(|(name, entry)| {
            next = self.offset_of(name.as_bytes(), next);
            let listed = DirEntry { name: Bytes::copy_from_slice(name.as_bytes()), entry, next };
            self.last_reply.push((next, name));
            listed
        });
        Some(numbered.collect())
    }

    fn forget_trail(&mut self) {
        self.trail_start += std::mem::take(&mut self.trail).len() as u64;
    }
}

/// The directories that are open for listing.
pub(crate) struct Listings {
    files: OpenFiles,
    metadata: Metadata,
    dirs: RefCell<BTreeMap<Handle, Rc<RefCell<OpenDir>>>>,
    pages: RefCell<Allowance>,
    trails: RefCell<Allowance>,
    replies: RefCell<Allowance>,
}

impl Listings {
    pub fn new(files: &OpenFiles, metadata: &Metadata) -> Listings {
        Listings {
            files: files.clone(),
            metadata: metadata.clone(),
            dirs: RefCell::default(),
            pages: Allowance::new(ALL_PAGES_BYTES_MAX).into(),
            trails: Allowance::new(ALL_TRAILS_BYTES_MAX).into(),
            replies: Allowance::with_safe_share(ALL_REPLIES_BYTES_MAX, USERS_SAFE_REPLIES_BYTES).into(),
        }
    }

    pub async fn opendir(&self, dir: Ino, user: u32) -> Result<Handle> {
        let handle = self.files.new_handle();
        self.add_handle(handle, dir, user);
        Ok(handle)
    }

    pub fn add_handle(&self, handle: Handle, dir: Ino, user: u32) {
        let open = OpenDir {
            dir: self.files.count_open(dir),
            user,
            trail: Vec::new(),
            trail_start: AFTER_DOTS + 1,
            page: None,
            last_reply: Vec::new(),
        };
        self.dirs.borrow_mut().insert(handle, Rc::new(RefCell::new(open)));
    }

    /// For a handle of an earlier process. No other offset that it has given out may come to mean another name.
    pub fn add_offset(&self, handle: Handle, offset: u64, name: &[u8]) {
        if let Some(mut open) = self.dirs.borrow().get(&handle).map(|open| open.borrow_mut()) {
            open.last_reply.extend(Name::new(name).map(|name| (offset, name)));
            open.trail_start = open.trail_start.max(offset + 2 * TRAIL_BYTES_MAX as u64);
        }
    }

    pub async fn readdir(&self, handle: Handle, offset: u64, limit: usize) -> Result<Vec<DirEntry>> {
        let open = self.dirs.borrow().get(&handle).cloned().ok_or(Error::BadHandle)?;
        let dir = open.borrow().dir.file.ino;
        if offset == 0 {
            open.borrow_mut().page = None;
        }
        let after = offset.max(AFTER_DOTS);
        let name = match after {
            AFTER_DOTS => None,
            _ => Some(open.borrow().recall(after)?),
        };
        let mut entries = loop {
            let limit = if self.replies.borrow().is_overdrawn() { limit.min(1) } else { limit };
            if let Some(entries) = open.borrow_mut().give(name.as_ref(), after, limit) {
                break entries;
            }
            let (entries, is_last) = self.metadata.page(dir, name.as_ref()).await?;
            open.borrow_mut().page = Some(Page { after: name.clone(), entries, is_last });
        };
        self.make_room_for(handle);
        if offset < AFTER_DOTS {
            let Attr { parent, nlink, .. } = self.metadata.inode(dir, None).await?.attr;
            // `rmdir` removes `.` and `..` too.
            if nlink == 0 {
                return Ok(Vec::new());
            }
            if parent != dir {
                self.metadata.list_ahead(
                    parent,
                    open.borrow().page.iter().flat_map(|page| &page.entries).map(|&(_, entry)| entry),
                );
            }
            let dots =
                [(".", dir, AFTER_DOT), ("..", parent, AFTER_DOTS)].map(|(name, ino, next)| DirEntry {
                    name: Bytes::from_static(name.as_bytes()),
                    entry: Entry::new(ino, Kind::Directory),
                    next,
                });
            entries.splice(..0, dots.into_iter().skip(offset as usize));
            entries.truncate(limit);
        }
        Ok(entries)
    }

    fn make_room_for(&self, handle: Handle) {
        let dirs = self.dirs.borrow();
        let Some(open) = dirs.get(&handle).map(|open| open.borrow()) else { return };
        let (user, page_bytes, trail_bytes) =
            (open.user, open.page.as_ref().map_or(0, Page::bytes), open.trail.len());
        let reply_bytes = open.last_reply.iter().map(|it| size_of_val(it) + it.1.as_bytes().len()).sum();
        drop(open);
        for idle in self.pages.borrow_mut().set(handle, user, page_bytes) {
            dirs[&idle].borrow_mut().page = None;
        }
        for idle in self.trails.borrow_mut().set(handle, user, trail_bytes) {
            dirs[&idle].borrow_mut().forget_trail();
        }
        for idle in self.replies.borrow_mut().set(handle, user, reply_bytes) {
            dirs[&idle].borrow_mut().last_reply = Vec::new();
        }
    }

    pub fn releasedir(&self, handle: Handle) {
        self.pages.borrow_mut().remove(handle);
        self.trails.borrow_mut().remove(handle);
        self.replies.borrow_mut().remove(handle);
        self.dirs.borrow_mut().remove(&handle);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_with_one_name_twice_is_not_listed_for_ever() {
        let (name, entry) = (Name::new(b"a").unwrap(), Entry::new(Ino::ROOT, Kind::File));
        let page = Page { after: None, entries: vec![(name.clone(), entry); 2], is_last: true };
        assert_eq!(page.following(Some(&name)).map(<[_]>::len), Some(0));
    }
}
