//! The `.snapshot` of every directory, as a small read-only file system.
//!
//! Nothing in a snapshot changes, so a kernel may cache its bytes, and none of the mount's rules about caches apply. Its
//! inodes have numbers of their own, or `cp` would refuse to copy an old version over the new. They are known only until
//! the kernel forgets them or the node restarts. After that a path is walked again, and an open file is stale.
//!
//! The kernel may keep millions, and does not say which are in use. So an id is made of its inode's last bits and a hash that
//! stands for all the rest. Only those **families** must be remembered, and the attributes can be read again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Epoch, Ino};
use larkfs_meta::{Attr, Caller, Entry, Kind, Name, Refusal, Xattrs};

use crate::history::unpack;
use crate::questions::Question;
use crate::rights::{READ, SEARCH};
use crate::{Error, History, Result};

/// No inode of the present has this bit, with fewer than 32,768 shards.
const ID_BIT: u64 = 1 << 63;
/// See [`Ino::number`].
const NUMBERS_FROM: u64 = 1 << 52;
/// The bits that an id has from its inode. With fewer for the hash, an id from before a restart might pass for another.
const MEMBER_MASK: u64 = (1 << 20) - 1;
/// Each takes about 250 bytes.
const ATTRS_MAX: usize = 100_000;
/// Beyond this many, those go that the kernel has forgotten. Each takes about 80 bytes.
const FAMILIES_MAX: usize = 10_000;
const EVICTION_SAMPLE: usize = 16;

pub struct Browser {
    history: History,
    ids: RefCell<Ids>,
    attrs: RefCell<BTreeMap<u64, Attr>>,
    /// By the ids of their directories, and their handles.
    listings: RefCell<BTreeMap<(u64, u64), Rc<Listing>>>,
    last_handle: Cell<u64>,
}

/// A [`Node`]'s anchor, snapshot and inode.
type Key = (Ino, Option<Epoch>, Ino);

/// The first key of each family and how many lookups it has, by its first id.
#[derive(Default)]
struct Ids(BTreeMap<u64, (Key, u64)>);

impl Ids {
    /// Counts one lookup.
    fn give(&mut self, (anchor, snapshot, Ino(ino)): Key) -> u64 {
        let (key, id_of) = ((anchor, snapshot, Ino(ino & !MEMBER_MASK)), |hash| ID_BIT | hash & !MEMBER_MASK);
        let mut first = id_of(hash(key));
        while self.0.get(&first).is_some_and(|other| other.0 != key) {
            first = id_of(hash(first));
        }
        if self.0.len() >= FAMILIES_MAX && !self.0.contains_key(&first) {
            // Ids are as good as random.
            let sample = self.0.range(first..).chain(self.0.range(..first)).take(EVICTION_SAMPLE);
            for unused in Vec::from_iter(sample.filter(|it| it.1.1 == 0).map(|it| *it.0)) {
                self.0.remove(&unused);
            }
        }
        self.0.entry(first).or_insert((key, 0)).1 += 1;
        first | ino & MEMBER_MASK
    }

    /// Some of those lookups may have been an earlier process's, so the family stays for as long as there is room.
    fn forget(&mut self, id: u64, lookups: u64) {
        self.0.entry(id & !MEMBER_MASK).and_modify(|it| it.1 = it.1.saturating_sub(lookups));
    }

    fn key(&self, id: u64) -> Result<Key> {
        let ((anchor, snapshot, Ino(first)), _) = *self.0.get(&(id & !MEMBER_MASK)).ok_or(Refusal::Stale)?;
        Ok((anchor, snapshot, Ino(first | id & MEMBER_MASK)))
    }
}

#[derive(Clone, Copy)]
struct Node {
    /// The directory of today whose `.snapshot` it is in. A kernel allows a directory only one path.
    anchor: Ino,
    /// `None` for the `.snapshot` itself.
    snapshot: Option<Epoch>,
    attr: Attr,
}

impl Node {
    fn key(&self) -> Key {
        (self.anchor, self.snapshot, self.attr.ino)
    }

    fn shown(&self) -> Attr {
        Attr { ino: shown_ino(self.snapshot, self.attr.ino), ..self.attr }
    }
}

/// A kernel must not keep its name, since the next caller may have other rights.
pub struct Found {
    pub id: u64,
    pub attr: Attr,
}

#[derive(Clone)]
pub struct Listed {
    pub name: Bytes,
    pub entry: Entry,
}

/// One page of a directory.
struct Listing {
    offset: u64,
    entries: Vec<Listed>,
    next: Option<Name>,
}

fn hash(of: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(of)
}

fn attr_of_entrance(dir: Ino) -> Attr {
    Attr { mode: 0o555, ..Attr::blank(dir, Kind::Directory) }
}

fn shown_ino(snapshot: Option<Epoch>, ino: Ino) -> Ino {
    Ino::from_number(NUMBERS_FROM + hash((snapshot, ino)) % NUMBERS_FROM)
}

impl Browser {
    pub const NAME: &[u8] = Name::HISTORY;
    pub const ATTR_TIMEOUT: Duration = Duration::from_secs(60);

    pub fn new(history: History) -> Browser {
        Browser {
            history,
            ids: RefCell::default(),
            attrs: RefCell::default(),
            listings: RefCell::default(),
            last_handle: Cell::new(0),
        }
    }

    pub fn owns(id: u64) -> bool {
        id & ID_BIT != 0
    }

    /// Looks up [`Browser::NAME`] in a directory of today.
    pub fn enter(&self, dir: Ino) -> Found {
        self.remember(Node { anchor: dir, snapshot: None, attr: attr_of_entrance(dir) })
    }

    pub async fn lookup(&self, dir: u64, name: &[u8], caller: &Caller) -> Result<Found> {
        let dir = self.node(dir).await?;
        let (snapshot, found) = match dir.snapshot {
            Some(snapshot) => {
                self.history.check_latest_rights(snapshot, &dir.attr, SEARCH, caller).await?;
                let entry = self.history.lookup(snapshot, dir.attr.ino, &Name::new(name)?).await?;
                let found = self.history.version(snapshot, entry.ok_or(Refusal::NotFound)?.ino).await?;
                (snapshot, found.ok_or(Refusal::NotFound)?.attr)
            }
            None => {
                let catalog = self.history.overview(false).await?.catalog;
                let snapshot =
                    str::from_utf8(name).ok().and_then(|name| catalog.find(name)).ok_or(Refusal::NotFound)?;
                let found = match self.history.version(snapshot, dir.anchor).await? {
                    None => self.history.locate(snapshot, &self.history.trail_to(dir.anchor).await?).await?,
                    found => found,
                };
                let found = found.filter(|it| it.attr.kind == Kind::Directory).ok_or(Refusal::NotFound)?.attr;
                // The kernel has checked only today's path, which says nothing of who may reach the old directory.
                self.history.check_way_to(snapshot, &found, caller).await?;
                if found.ino != dir.anchor {
                    self.history.check_latest_way_to(snapshot, &found, caller).await?;
                }
                (snapshot, found)
            }
        };
        Ok(self.remember(Node { snapshot: Some(snapshot), attr: found, ..dir }))
    }

    /// The kernel knows only the rights of the snapshot's time.
    pub async fn check_reading(&self, id: u64, caller: &Caller) -> Result<()> {
        let Node { snapshot: Some(snapshot), attr, .. } = self.node(id).await? else { return Ok(()) };
        self.history.check_latest_rights(snapshot, &attr, READ, caller).await
    }

    pub fn forget(&self, id: u64, lookups: u64) {
        self.ids.borrow_mut().forget(id, lookups);
        self.attrs.borrow_mut().remove(&id);
    }

    pub async fn attr(&self, id: u64) -> Result<Attr> {
        Ok(self.node(id).await?.shown())
    }

    pub async fn xattrs(&self, id: u64) -> Result<Xattrs> {
        let Node { snapshot: Some(snapshot), attr, .. } = self.node(id).await? else {
            return Ok(Xattrs::new());
        };
        Ok(self.history.version(snapshot, attr.ino).await?.ok_or(Error::Inconsistent)?.xattrs)
    }

    /// Of a file or a directory. Returns a handle.
    pub fn open(&self, id: u64) -> Result<u64> {
        self.ids.borrow().key(id)?;
        self.last_handle.update(|last| last + 1);
        Ok(self.last_handle.get())
    }

    pub fn release(&self, id: u64, handle: u64) {
        self.listings.borrow_mut().remove(&(id, handle));
    }

    /// Of a file or a symbolic link.
    pub async fn read(&self, id: u64, offset: u64, len: u64) -> Result<Bytes> {
        let (snapshot, Attr { ino, size, .. }) = self.file(id).await?;
        Ok(self
            .history
            .read(snapshot, ino, offset.min(size)..offset.saturating_add(len).min(size))
            .await?
            .into())
    }

    /// The next data, or the next hole. `None` if the file ends first.
    pub async fn seek(&self, id: u64, mut at: u64, for_data: bool) -> Result<Option<u64>> {
        let (snapshot, Attr { ino, size, .. }) = self.file(id).await?;
        let (mut next, is_within) = (Some(at), at < size);
        while let Some(after) = next.filter(|_| is_within) {
            let page = unpack!(
                self.history.ask(ino.shard(), snapshot, Question::Extents(ino, after)).await?,
                Extents
            );
            for extent in &page.items {
                match for_data {
                    true => return Ok(Some(extent.offset.max(at))),
                    false if extent.offset > at => return Ok(Some(at)),
                    false => at = extent.end(),
                }
            }
            next = page.next;
        }
        Ok((is_within && !for_data).then_some(at))
    }

    /// Up to `limit` entries, after the first `offset`. None means the end.
    pub async fn list(&self, id: u64, handle: u64, offset: u64, limit: usize) -> Result<Vec<Listed>> {
        let (dir, kept) = (self.node(id).await?, self.listings.borrow().get(&(id, handle)).cloned());
        let mut page = match kept.filter(|page| page.offset <= offset && offset > 0) {
            Some(page) => page,
            None => self.page(dir, 0, None).await?.into(),
        };
        while let end = page.offset + page.entries.len() as u64
            && end <= offset
            && page.next.is_some()
        {
            page = self.page(dir, end, page.next.clone()).await?.into();
        }
        self.listings.borrow_mut().insert((id, handle), page.clone());
        Ok(page.entries.iter().skip((offset - page.offset) as usize).take(limit).cloned().collect())
    }

    async fn page(&self, dir: Node, offset: u64, from: Option<Name>) -> Result<Listing> {
        let listed = |name: &[u8], snapshot, ino, kind| Listed {
            name: Bytes::copy_from_slice(name),
            entry: Entry::new(shown_ino(snapshot, ino), kind),
        };
        let dots = [(".", dir.attr.ino), ("..", dir.attr.parent)].into_iter().filter(|_| offset == 0);
        let mut entries = Vec::from_iter(
            dots.map(|(name, ino)| listed(name.as_bytes(), dir.snapshot, ino, Kind::Directory)),
        );
        if let Some(snapshot) = dir.snapshot {
            let page = self.history.list_page(snapshot, dir.attr.ino, from).await?;
            entries.extend(
                page.items.iter().map(|(name, it)| listed(name.as_bytes(), dir.snapshot, it.ino, it.kind)),
            );
            return Ok(Listing { offset, entries, next: page.next });
        }
        let (overview, trail) =
            futures::try_join!(self.history.overview(false), self.history.trail_to(dir.anchor))?;
        let name_of = |snapshot| overview.catalog.snapshots[&snapshot].name.as_bytes();
        let found = self.history.locate_in_all(&overview.catalog, &trail).await?.into_iter();
        let found = found.filter(|(_, it)| it.attr.kind == Kind::Directory);
        entries.extend(
            found.map(|(snapshot, it)| listed(name_of(snapshot), Some(snapshot), it.attr.ino, it.attr.kind)),
        );
        Ok(Listing { offset, entries, next: None })
    }

    async fn node(&self, id: u64) -> Result<Node> {
        let ((anchor, snapshot, ino), known) =
            (self.ids.borrow().key(id)?, self.attrs.borrow().get(&id).copied());
        let attr = match (known, snapshot) {
            (Some(attr), _) => return Ok(Node { anchor, snapshot, attr }),
            (None, Some(snapshot)) => self.history.version(snapshot, ino).await?.ok_or(Refusal::Stale)?.attr,
            (None, None) => attr_of_entrance(anchor),
        };
        self.keep_attr(id, attr);
        Ok(Node { anchor, snapshot, attr })
    }

    async fn file(&self, id: u64) -> Result<(Epoch, Attr)> {
        let Node { snapshot, attr, .. } = self.node(id).await?;
        Ok((snapshot.ok_or(Refusal::IsDirectory)?, attr))
    }

    fn remember(&self, node: Node) -> Found {
        let id = self.ids.borrow_mut().give(node.key());
        self.keep_attr(id, node.attr);
        Found { id, attr: node.shown() }
    }

    fn keep_attr(&self, id: u64, attr: Attr) {
        let mut attrs = self.attrs.borrow_mut();
        if attrs.len() >= ATTRS_MAX {
            let evicted = attrs.range(ID_BIT | hash(id)..).chain(&*attrs).next().map(|it| *it.0);
            evicted.and_then(|it| attrs.remove(&it));
        }
        attrs.insert(id, attr);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// N631.
    #[test]
    fn an_id_lasts_until_it_is_forgotten_however_many_follow() {
        let (mut ids, key) = (Ids::default(), |anchor, ino| (Ino(anchor), Some(Epoch::default()), Ino(ino)));
        let kept =
            Vec::from_iter((0..3 * ATTRS_MAX as u64).map(|it| (key(1, 7 * it), ids.give(key(1, 7 * it)))));
        for anchor in 2..5 * FAMILIES_MAX as u64 {
            let id = ids.give(key(anchor, anchor));
            ids.forget(id, 1);
        }
        assert!(kept.iter().all(|&(key, id)| Browser::owns(id) && ids.key(id).ok() == Some(key)));
        assert!(ids.0.len() <= FAMILIES_MAX);
    }
}
