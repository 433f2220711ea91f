//! What the kernel has been told of each vnode.
//!
//! The table is only a cache. A restarted node lacks most of it, and entries that are not in use are dropped when it is
//! full. Of a vnode that the kernel has and the table lacks, the worst is assumed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use larkfs_base::{Ino, Timestamp};
use larkfs_fs::{Attr, Kind, Name};

use crate::ids::Vnode;
use crate::kernel::Kernel;
use crate::notes::Heritable;
use crate::takers::Taker;

/// Each takes about 400 bytes.
const VNODES_MAX: usize = 100_000;

/// A name in a directory.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub dir: Vnode,
    pub name: Name,
}

impl Place {
    /// What comes before every other place in these directories, and in later ones.
    pub fn first_in(dirs: &RangeInclusive<Vnode>) -> Place {
        Place { dir: *dirs.start(), name: Name::new(&[1]).expect("it is a name") }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// The one that lookups give.
    Current,
    /// Made for one call (see `renames`).
    Double,
    /// Its file has been fenced.
    Retired,
}

/// The mode, the owner and the group.
pub(crate) type Rights = (u16, u32, u32);

pub(crate) fn rights_of(attr: &Attr) -> Rights {
    (attr.mode, attr.uid, attr.gid)
}

/// What the kernel's pages of a file hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Contents {
    Nothing,
    Version(u64),
    Unknown,
}

pub(crate) struct Known {
    lookups: u64,
    /// Orders the entries by their last use.
    pub used: u64,
    pub role: Role,
    pub kind: Option<Kind>,

    /// The latest [`Attr::version`] that has been shown.
    pub version: u64,
    /// The kernel's size is one of these.
    pub sizes: RangeInclusive<u64>,
    pub rights: Option<Rights>,
    /// The latest that have been shown or installed, or are about to be, with their version.
    pub newest_rights: Option<(u64, Rights)>,
    pub mtime: Option<Timestamp>,
    /// [`Attr::rights_version`] when a caller that cannot be seen last had this directory's lock.
    pub rights_when_locked: u64,
    pub taker: Option<Heritable<Taker>>,
    /// How many takers have been given other rights than the kernel was known to have.
    pub imposed_rights: u64,
    /// This thread has been given another size, and is not known to have let go of the inode's lock (see `resizers`).
    pub resizer: Option<Heritable<u32>>,
    /// The thread of a write that has been answered, and may yet raise the size.
    pub writer: Option<u32>,
    /// That write's end, for as long as nothing else can have given the kernel so large a size.
    pub writers_own_size: Option<u64>,
    /// Of a FIFO. The kernel opens those without asking, so one that is in use can be deleted.
    pub last_attr: Option<Box<Attr>>,
    pub contents: Contents,
    /// The kernel has no more of it than this.
    pub cached_bytes: u64,
    /// The highest rank (see `slow_files`) that its manager is known to allow for.
    pub announced_rank: u8,

    /// The name that it was last given under.
    place: Option<Place>,
    /// [`Vnodes::placings`] just after it was first given under that.
    pub placing: u64,
    /// [`Attr::names_version`] at that time.
    pub names_version: u64,
    /// The kernel is known to have moved this directory away from where it was found with any earlier such version.
    pub moved_by: u64,
    /// A mapping of it has been stored to, so direct input may go into the next.
    pub has_had_stores: bool,
    /// Whether the kernel may have other names for it. It never has for a directory.
    pub has_other_names: bool,
    /// Another name, which has had a timeout.
    pub former_loan: Option<Box<Place>>,
    pub was_lent: bool,
    /// Where the kernel still has this directory, if it has failed to move it.
    pub moved_from: Option<Box<Place>>,
    /// Removals of its names that the kernel has yet to subtract from its own count of links.
    pub unlinks: u32,
    /// Lookups of `place` since it was last lent.
    pub sightings: u8,
    /// Walks through a directory while no token has covered its times.
    pub uncovered_walks: u8,
}

impl Known {
    fn worst(role: Role) -> Known {
        Known {
            lookups: 0,
            used: 0,
            role,
            kind: None,
            version: 0,
            sizes: 0..=u64::MAX,
            rights: None,
            newest_rights: None,
            mtime: None,
            rights_when_locked: 0,
            taker: None,
            imposed_rights: 0,
            resizer: None,
            writer: None,
            writers_own_size: None,
            last_attr: None,
            contents: Contents::Unknown,
            cached_bytes: 0,
            announced_rank: 0,
            place: None,
            placing: 0,
            names_version: 0,
            moved_by: 0,
            has_had_stores: false,
            has_other_names: true,
            former_loan: None,
            was_lent: false,
            moved_from: None,
            unlinks: 0,
            sightings: 0,
            uncovered_walks: 0,
        }
    }

    /// For a vnode that the kernel is about to make from these attributes.
    fn fresh(role: Role, attr: &Attr) -> Known {
        Known {
            version: attr.version,
            sizes: attr.size..=attr.size,
            rights: Some(rights_of(attr)),
            mtime: Some(attr.mtime),
            rights_when_locked: attr.rights_version,
            contents: Contents::Nothing,
            has_other_names: false,
            ..Known::worst(role)
        }
    }

    pub fn may_have_size(&mut self, size: u64) {
        self.writers_own_size.take_if(|end| *end <= size);
        self.sizes = size.min(*self.sizes.start())..=size.max(*self.sizes.end());
    }

    pub fn place(&self) -> Option<&Place> {
        self.place.as_ref()
    }
}

pub(crate) struct Vnodes {
    kernel: Rc<dyn Kernel>,
    known: RefCell<BTreeMap<Vnode, Known>>,
    occupants: RefCell<BTreeMap<Place, Vnode>>,
    /// Whether the kernel has no other vnode but the root.
    is_complete: Cell<bool>,
    uses: Cell<u64>,
    placings: Cell<u64>,
}

impl Vnodes {
    pub fn new(kernel: Rc<dyn Kernel>, is_new_connection: bool) -> Vnodes {
        let (known, occupants, uses, placings) = Default::default();
        let vnodes =
            Vnodes { kernel, known, occupants, is_complete: is_new_connection.into(), uses, placings };
        vnodes.with(Vnode::ROOT, |root| root.kind = Some(Kind::Directory));
        vnodes
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete.get()
    }

    /// For a vnode that the kernel has.
    pub fn with<T>(&self, vnode: Vnode, look: impl FnOnce(&mut Known) -> T) -> T {
        let mut all = self.known.borrow_mut();
        let role = if vnode.may_be_double() { Role::Double } else { Role::Current };
        let known = all.entry(vnode).or_insert_with(|| Known::worst(role));
        known.used = self.uses.replace(self.uses.get() + 1);
        look(known)
    }

    /// For one that it may have forgotten.
    pub fn get<T>(&self, vnode: Vnode, look: impl FnOnce(&mut Known) -> T) -> Option<T> {
        self.known.borrow_mut().get_mut(&vnode).map(look)
    }

    /// The vnode that lookups give for an inode, if the kernel has it.
    pub fn current(&self, ino: Ino) -> Option<Vnode> {
        let (all, plain) = (self.known.borrow(), Vnode::new(ino, 0));
        let found = all.range(Vnode::all_of(ino)).find(|(_, known)| known.role == Role::Current);
        let is_unlisted =
            || !self.is_complete.get() && !all.contains_key(&plain) && self.kernel.expire(plain);
        found.map(|(&vnode, _)| vnode).or_else(|| is_unlisted().then_some(plain))
    }

    /// Counts one lookup of the inode's current vnode, or of a new double. `None` if every alias is in use.
    pub fn give(&self, attr: &Attr, role: Role) -> Option<Vnode> {
        let vnode = match self.current(attr.ino).filter(|_| role == Role::Current) {
            Some(vnode) => vnode,
            None => {
                let mut all = self.known.borrow_mut();
                let mut free = (0..=Vnode::ALIAS_MAX)
                    .map(|it| Vnode::new(attr.ino, it))
                    .filter(|it| !all.contains_key(it));
                // The kernel may still have a double from an earlier process, and could not move that inside a `rename`.
                let is_unknown = |&it: &Vnode| self.is_complete.get() || !self.kernel.expire(it);
                let vnode = if role == Role::Current { free.next() } else { free.rfind(is_unknown) }?;
                all.insert(vnode, Known::fresh(role, attr));
                vnode
            }
        };
        self.with(vnode, |known| (known.lookups, known.kind) = (known.lookups + 1, Some(attr.kind)));
        Some(vnode)
    }

    /// False if the kernel has forgotten the vnode.
    pub fn count_up(&self, vnode: Vnode) -> bool {
        self.get(vnode, |known| known.lookups += 1).is_some()
    }

    /// Returns whether no lookup is left.
    pub fn count_down(&self, vnode: Vnode, lookups: u64) -> bool {
        let left = self.get(vnode, |known| {
            known.lookups = known.lookups.saturating_sub(lookups);
            known.lookups
        });
        left == Some(0)
    }

    pub fn remove(&self, vnode: Vnode) {
        self.set_place(vnode, None);
        self.known.borrow_mut().remove(&vnode);
    }

    pub fn occupant(&self, place: &Place) -> Option<Vnode> {
        self.occupants.borrow().get(place).copied()
    }

    /// How often any vnode has been given another place.
    pub fn placings(&self) -> u64 {
        self.placings.get()
    }

    pub fn set_place(&self, vnode: Vnode, place: Option<Place>) {
        let Some(old) = self.get(vnode, |known| std::mem::replace(&mut known.place, place.clone())) else {
            return;
        };
        if old != place {
            self.placings.update(|count| count + 1);
            self.get(vnode, |known| known.placing = self.placings());
        }
        if let Some(old) = old.filter(|old| self.occupant(old) == Some(vnode)) {
            self.vacate(&old);
        }
        self.occupants.borrow_mut().extend(place.map(|place| (place, vnode)));
    }

    /// The occupant still counts as last given under this name.
    pub fn vacate(&self, place: &Place) -> Option<Vnode> {
        self.occupants.borrow_mut().remove(place)
    }

    /// The directories, or the other vnodes, that were used last.
    pub fn recent(&self, are_directories: bool, limit: usize) -> Vec<Vnode> {
        let all = self
            .by_use(|it| (it.kind == Some(Kind::Directory)) == are_directories && it.role == Role::Current);
        all.into_iter().rev().take(limit).collect()
    }

    /// The entries that should be removed, although the kernel has their vnodes.
    pub fn surplus(&self) -> Vec<Vnode> {
        if self.known.borrow().len() <= VNODES_MAX {
            return Vec::new();
        }
        self.is_complete.set(false);
        let mut oldest = self.by_use(|known| known.role == Role::Current);
        oldest.truncate(oldest.len().saturating_sub(VNODES_MAX * 3 / 4));
        oldest.retain(|vnode| vnode.alias() == 0);
        oldest
    }

    fn by_use(&self, counts: impl Fn(&Known) -> bool) -> Vec<Vnode> {
        let all = self.known.borrow();
        let mut chosen =
            Vec::from_iter(all.iter().filter(|(_, it)| counts(it)).map(|(&vnode, it)| (it.used, vnode)));
        chosen.sort_unstable_by_key(|&(used, _)| used);
        chosen.into_iter().map(|(_, vnode)| vnode).collect()
    }
}
