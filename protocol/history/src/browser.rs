//! The `.snapshot` of every directory, as a small read-only file system.
//!
//! Nothing in a snapshot changes, so a kernel may cache its bytes, and none of the mount's rules about caches apply. Its
//! inodes have numbers of their own, or `cp` would refuse to copy an old version over the new. They are known only until
//! the kernel forgets them or the node restarts. After that a path is walked again, and an open file is stale.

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
/// Each takes about 250 bytes. Beyond this some are forgotten early.
const NODES_MAX: usize = 100_000;
const EVICTION_SAMPLE: usize = 16;

pub struct Browser {
    history: History,
    nodes: RefCell<BTreeMap<u64, Known>>,
    /// By the ids of their directories, and their handles.
    listings: RefCell<BTreeMap<(u64, u64), Rc<Listing>>>,
    last_handle: Cell<u64>,
}

struct Known {
    node: Node,
    lookups: u64,
    opens: u64,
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
    fn key(&self) -> (Ino, Option<Epoch>, Ino) {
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

fn shown_ino(snapshot: Option<Epoch>, ino: Ino) -> Ino {
    Ino::from_number(NUMBERS_FROM + hash((snapshot, ino)) % NUMBERS_FROM)
}

impl Browser {
    pub const NAME: &[u8] = Name::HISTORY;
    pub const ATTR_TIMEOUT: Duration = Duration::from_secs(60);

    pub fn new(history: History) -> Browser {
        Browser {
            history,
            nodes: RefCell::default(),
            listings: RefCell::default(),
            last_handle: Cell::new(0),
        }
    }

    pub fn owns(id: u64) -> bool {
        id & ID_BIT != 0
    }

    /// Looks up [`Browser::NAME`] in a directory of today.
    pub fn enter(&self, dir: Ino) -> Found {
        let attr = Attr { mode: 0o555, ..Attr::blank(dir, Kind::Directory) };
        self.remember(Node { anchor: dir, snapshot: None, attr })
    }

    pub async fn lookup(&self, dir: u64, name: &[u8], caller: &Caller) -> Result<Found> {
        let dir = self.node(dir)?;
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
        let Node { snapshot: Some(snapshot), attr, .. } = self.node(id)? else { return Ok(()) };
        self.history.check_latest_rights(snapshot, &attr, READ, caller).await
    }

    pub fn forget(&self, id: u64, lookups: u64) {
        let mut nodes = self.nodes.borrow_mut();
        match nodes.get_mut(&id) {
            Some(known) if known.lookups > lookups => known.lookups -= lookups,
            _ => drop(nodes.remove(&id)),
        }
    }

    pub fn attr(&self, id: u64) -> Result<Attr> {
        Ok(self.node(id)?.shown())
    }

    pub async fn xattrs(&self, id: u64) -> Result<Xattrs> {
        let Node { snapshot: Some(snapshot), attr, .. } = self.node(id)? else { return Ok(Xattrs::new()) };
        Ok(self.history.version(snapshot, attr.ino).await?.ok_or(Error::Inconsistent)?.xattrs)
    }

    /// Of a file or a directory. Returns a handle.
    pub fn open(&self, id: u64) -> Result<u64> {
        self.nodes.borrow_mut().get_mut(&id).ok_or(Refusal::Stale)?.opens += 1;
        self.last_handle.update(|last| last + 1);
        Ok(self.last_handle.get())
    }

    pub fn release(&self, id: u64, handle: u64) {
        self.listings.borrow_mut().remove(&(id, handle));
        self.nodes.borrow_mut().entry(id).and_modify(|known| known.opens = known.opens.saturating_sub(1));
    }

    /// Of a file or a symbolic link.
    pub async fn read(&self, id: u64, offset: u64, len: u64) -> Result<Bytes> {
        let (snapshot, Attr { ino, size, .. }) = self.file(id)?;
        Ok(self
            .history
            .read(snapshot, ino, offset.min(size)..offset.saturating_add(len).min(size))
            .await?
            .into())
    }

    /// The next data, or the next hole. `None` if the file ends first.
    pub async fn seek(&self, id: u64, mut at: u64, for_data: bool) -> Result<Option<u64>> {
        let (snapshot, Attr { ino, size, .. }) = self.file(id)?;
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
        let (dir, kept) = (self.node(id)?, self.listings.borrow().get(&(id, handle)).cloned());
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

    fn node(&self, id: u64) -> Result<Node> {
        Ok(self.nodes.borrow().get(&id).ok_or(Refusal::Stale)?.node)
    }

    fn file(&self, id: u64) -> Result<(Epoch, Attr)> {
        let Node { snapshot, attr, .. } = self.node(id)?;
        Ok((snapshot.ok_or(Refusal::IsDirectory)?, attr))
    }

    fn remember(&self, node: Node) -> Found {
        let (nodes, mut id) = (&mut *self.nodes.borrow_mut(), ID_BIT | hash(node.key()));
        while nodes.get(&id).is_some_and(|other| other.node.key() != node.key()) {
            id = ID_BIT | hash(id);
        }
        if nodes.len() >= NODES_MAX {
            // Ids are as good as random. A program may be in a directory without having it open, so files go first.
            let sample = nodes
                .range(id..)
                .chain(nodes.range(..id))
                .take(EVICTION_SAMPLE)
                .filter(|(_, it)| it.opens == 0);
            let evicted =
                sample.min_by_key(|(_, it)| it.node.attr.kind == Kind::Directory).map(|(&id, _)| id);
            evicted.and_then(|evicted| nodes.remove(&evicted));
        }
        nodes.entry(id).or_insert(Known { node, lookups: 0, opens: 0 }).lookups += 1;
        Found { id, attr: node.shown() }
    }
}
