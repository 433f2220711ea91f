//! Open files and directories. Each has the same number for the kernel and the client, also after a restart.
//!
//! A file's handle that can read is **cached**, and one that cannot is **direct**. A direct read pins its buffer, which may be a
//! page that a sweep is about to drop, and mapping a direct handle drops all pages. A cached write is in the pages before the
//! node has been asked. A program that asks for `O_DIRECT` has those drawbacks anyway, and gets a direct handle.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use larkfs_fs::{Client, Handle};

use crate::ids::{Fh, Vnode};
use crate::kernel::Abilities;
use crate::notes::{Note, Noted, Notes};
use crate::types::{AccessMode, OpenFlags, OpenHandle};

pub(crate) struct Handles {
    client: Client,
    notes: Notes,
    open: RefCell<BTreeMap<Fh, (OpenHandle, Option<Noted>)>>,
    opening: RefCell<BTreeMap<Fh, Option<Noted>>>,
    by_file: RefCell<BTreeMap<(Vnode, Fh), OpenFlags>>,
    inherited: RefCell<BTreeSet<(Vnode, Fh)>>,
    /// An earlier process may have found the kernel less able. This is the first handle for which that is ruled out.
    advanced_from: OnceCell<(Fh, Option<Noted>)>,
}

impl Fh {
    pub(crate) fn handle(self) -> Handle {
        Handle(self.0)
    }
}

impl OpenFlags {
    pub(crate) fn is_direct(self, abilities: Abilities) -> bool {
        // Otherwise each call through io_uring at the handle's position would repeat or overwrite the one before.
        let is_safe = abilities.advances_direct_files;
        match self.access {
            AccessMode::WriteOnly => is_safe || self.append,
            // Through a cached handle, Linux completes a short direct read from the pages if the file has grown meanwhile.
            _ if self.uncached => is_safe && abilities.maps_direct_files,
            AccessMode::ReadOnly => false,
            // A cached append is copied into the pages at the kernel's end, wherever it will land.
            AccessMode::ReadWrite => is_safe && self.append && abilities.maps_direct_files,
        }
    }
}

impl Handles {
    pub fn new(client: &Client, notes: Notes) -> Handles {
        let (open, opening, by_file, inherited, advanced_from) = Default::default();
        Handles { client: client.clone(), notes, open, opening, by_file, inherited, advanced_from }
    }

    pub fn inherit(&self, open: OpenHandle, opener: u32, noted: Noted) {
        let access = (!open.is_directory).then(|| open.flags.access.into());
        self.client.as_user(open.uid).in_thread(opener).inherit_handle(
            open.fh.handle(),
            open.vnode.ino(),
            access,
        );
        self.open.borrow_mut().insert(open.fh, (open, Some(noted)));
        self.by_file.borrow_mut().insert((open.vnode, open.fh), open.flags);
        self.inherited.borrow_mut().insert((open.vnode, open.fh));
    }

    /// Once all have been inherited. `earlier` is the last process's [`Note::AdvancedFrom`].
    pub fn note_abilities(&self, abilities: Abilities, earlier: Option<Fh>) {
        if abilities.advances_direct_files {
            let next = self.open.borrow().last_key_value().map_or(Fh(0), |(last, _)| Fh(last.0 + 1));
            let first = next.min(earlier.unwrap_or(next));
            self.advanced_from.get_or_init(|| (first, self.notes.write(&Note::AdvancedFrom(first))));
        }
    }

    pub fn inherited_of(&self, vnode: Vnode) -> Vec<Fh> {
        self.inherited.borrow().range((vnode, Fh(0))..=(vnode, Fh(u64::MAX))).map(|&(_, fh)| fh).collect()
    }

    pub fn add(&self, handle: Handle, vnode: Vnode, is_directory: bool, flags: OpenFlags, uid: u32) -> Fh {
        let open = OpenHandle { fh: Fh(handle.0), vnode, is_directory, flags, uid };
        if !is_directory {
            self.opening.borrow_mut().insert(open.fh, self.notes.write(&Note::Opening(open.fh)));
        }
        self.open.borrow_mut().insert(open.fh, (open, self.notes.write(&Note::Open(open))));
        self.by_file.borrow_mut().insert((vnode, open.fh), flags);
        open.fh
    }

    /// From now on, the next process inherits it.
    pub fn note_answered(&self, fh: Fh) {
        self.opening.borrow_mut().remove(&fh);
    }

    pub fn is_opening(&self, fh: Fh) -> bool {
        self.opening.borrow().contains_key(&fh)
    }

    pub fn vnode(&self, fh: Fh) -> Option<Vnode> {
        self.open.borrow().get(&fh).map(|(open, _)| open.vnode)
    }

    pub fn flags(&self, fh: Fh) -> Option<OpenFlags> {
        self.open.borrow().get(&fh).map(|(open, _)| open.flags)
    }

    pub fn has_reader(&self, vnode: Vnode) -> bool {
        self.has_any(vnode, |flags| flags.access == AccessMode::ReadOnly)
    }

    /// Whether any other handle can read.
    pub fn has_reader_besides(&self, vnode: Vnode, fh: Fh) -> bool {
        let by_file = self.by_file.borrow();
        let mut all = by_file.range((vnode, Fh(0))..=(vnode, Fh(u64::MAX)));
        all.any(|(&(_, other), flags)| other != fh && flags.access != AccessMode::WriteOnly)
    }

    pub fn has_any(&self, vnode: Vnode, matches: impl Fn(OpenFlags) -> bool) -> bool {
        self.find(vnode, |_, flags| matches(flags)).is_some()
    }

    fn find(&self, vnode: Vnode, matches: impl Fn(Fh, OpenFlags) -> bool) -> Option<Fh> {
        let by_file = self.by_file.borrow();
        by_file
            .range((vnode, Fh(0))..=(vnode, Fh(u64::MAX)))
            .find(|&(&(_, fh), &flags)| matches(fh, flags))
            .map(|(&(_, fh), _)| fh)
    }

    pub fn may_have_cached_writer(&self, vnode: Vnode, abilities: Abilities) -> bool {
        let may_be_one = |fh, flags: OpenFlags| {
            let advances_direct_files =
                abilities.advances_direct_files && self.advanced_from.get().is_some_and(|it| it.0 <= fh);
            flags.access != AccessMode::ReadOnly
                && !flags.is_direct(Abilities { advances_direct_files, ..abilities })
        };
        self.find(vnode, may_be_one).is_some()
    }

    pub fn any_writer(&self, vnode: Vnode) -> Option<Fh> {
        self.find(vnode, |_, flags| flags.access != AccessMode::ReadOnly)
    }

    pub fn remove(&self, fh: Fh) {
        let Some((open, _)) = self.open.borrow_mut().remove(&fh) else { return };
        self.by_file.borrow_mut().remove(&(open.vnode, fh));
        self.inherited.borrow_mut().remove(&(open.vnode, fh));
        self.opening.borrow_mut().remove(&fh);
        if open.is_directory { self.client.releasedir(fh.handle()) } else { self.client.release(fh.handle()) }
    }
}
