//! Following the directories that other machines move.
//!
//! `..` and `getcwd` go by the one name that the kernel has for a directory, and send no lookup. The kernel moves a
//! directory when a lookup finds it under another name, so an errand makes that lookup.
//!
//! A manager announces each move before the `rename` returns. A move that this node has missed shows in the directory's
//! attributes, and those of the latest directories are looked at after each new lease.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::Ino;
use larkfs_fs::{Attr, Kind, Name};
use larkfs_host::Signal;

use crate::errands::Errand;
use crate::ids::Vnode;
use crate::pages::STUCK_AFTER;
use crate::vfs::Vfs;
use crate::vnodes::{Place, Role};

/// Linux does not say which directories programs are in, so this many of those that were used last are watched.
const WATCHED_MAX: usize = 4096;
const LOOKS_AT_ONCE: usize = 32;
/// The kernel only tries the locks that a move needs. The pauses between tries double, to about a minute in all.
const TRIES_MAX: u32 = 16;
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const PATH_NAMES_MAX: usize = 2048;
const NAMES_PER_STEP: usize = 1024;

#[derive(Default)]
pub(crate) struct Moves {
    /// The directories that are being followed, and whether each may have moved again meanwhile.
    followed: RefCell<BTreeMap<Vnode, bool>>,
    ended: Signal,
}

impl Moves {
    pub fn is_following(&self, dir: Vnode) -> bool {
        self.followed.borrow().contains_key(&dir)
    }

    pub async fn followed(&self, dir: Vnode) {
        self.ended.wait_until(|| !self.is_following(dir)).await
    }
}

impl Vfs {
    /// False for a double.
    pub(crate) fn is_directory(&self, vnode: Vnode) -> bool {
        self.vnodes.get(vnode, |it| it.kind == Some(Kind::Directory) && it.role == Role::Current)
            == Some(true)
    }

    /// Begins to follow a directory if its attributes show that it has been moved or removed.
    pub(crate) fn follow_if_moved(&self, dir: Vnode, attr: &Attr) {
        let has_moved = self.vnodes.get(dir, |known| {
            let given = known.names_version;
            known.names_version = given.max(attr.names_version);
            known.role == Role::Current && given < attr.names_version
        });
        if has_moved == Some(true) && dir != Vnode::ROOT {
            self.follow(dir, None);
        }
    }

    /// For a vnode whose name the kernel is about to drop or change, perhaps wrongly or in vain.
    pub(crate) fn follow_soon(&self, vnode: Vnode) {
        if self.is_directory(vnode) {
            let vfs = self.shared();
            self.host.spawn(async move {
                vfs.host.sleep(STUCK_AFTER).await;
                vfs.follow(vnode, None);
            });
        }
    }

    /// `hint` is its likely name.
    pub(crate) fn follow(&self, dir: Vnode, hint: Option<Name>) {
        if self.kernel.abilities().runs_errands
            && self.moves.followed.borrow_mut().insert(dir, true).is_none()
        {
            self.host.spawn(self.shared().follow_to_end(dir, hint));
        }
    }

    async fn follow_to_end(self: Rc<Self>, dir: Vnode, hint: Option<Name>) {
        let (errand, _given_up) = self.errands.begin(Errand::Follow);
        while self.moves.followed.borrow_mut().insert(dir, false) == Some(true) {
            for tries in (0..TRIES_MAX).take_while(|_| self.kernel.expire(dir)) {
                if let Some((from, path, exists)) = self.route(dir, hint.as_ref()).await
                    && (self.kernel.walk(errand, from, &path).await || !exists)
                {
                    break;
                }
                self.host.sleep(self.host.jitter(FIRST_PAUSE * (1 << tries))).await;
            }
        }
        self.moves.followed.borrow_mut().remove(&dir);
        self.moves.ended.notify();
    }

    /// The path to a directory from the nearest one above it that the kernel has in the right place, and whether it
    /// exists. The path to one that has been removed is its old name, whose lookup makes the kernel drop that.
    async fn route(&self, dir: Vnode, hint: Option<&Name>) -> Option<(Vnode, Vec<Name>, bool)> {
        let place_of =
            |ino| self.vnodes.get(self.vnodes.current(ino)?, |known| known.place().cloned()).flatten();
        let Some(mut attr) = self.client.peek(dir.ino()).await.ok().filter(|attr| attr.nlink > 0) else {
            return Some(
                place_of(dir.ino()).map_or((dir, Vec::new(), false), |it| (it.dir, vec![it.name], false)),
            );
        };
        // Each step has a directory, its parent, and whether the kernel has it there.
        let mut steps = vec![(attr.ino, attr.parent, false)];
        while attr.parent != Ino::ROOT && steps.len() < PATH_NAMES_MAX {
            attr = self.client.peek(attr.parent).await.ok()?;
            steps.push((
                attr.ino,
                attr.parent,
                place_of(attr.ino).is_some_and(|it| it.dir == Vnode::new(attr.parent, 0)),
            ));
        }
        steps.truncate(steps.iter().rposition(|&(.., is_in_place)| !is_in_place)? + 1);
        let mut path = Vec::new();
        for &(ino, parent, _) in steps.iter().rev() {
            let guesses = [hint.filter(|_| ino == dir.ino()).cloned(), place_of(ino).map(|it| it.name)];
            path.push(self.name_in(parent, ino, guesses).await?);
        }
        Some((Vnode::new(steps.last()?.1, 0), path, true))
    }

    async fn name_in(&self, parent: Ino, ino: Ino, guesses: [Option<Name>; 2]) -> Option<Name> {
        for name in guesses.into_iter().flatten() {
            if self.client.lookup(parent, name.as_bytes()).await.ok()?.is_some_and(|found| found.ino == ino) {
                return Some(name);
            }
        }
        let listing =
            scopeguard::guard(self.client.opendir(parent).await.ok()?, |it| self.client.releasedir(it));
        let mut offset = 0;
        loop {
            let entries = self.client.readdir(*listing, offset, NAMES_PER_STEP).await.ok()?;
            if let Some(found) = entries.iter().find(|listed| listed.entry.ino == ino) {
                return Name::new(&found.name).ok();
            }
            offset = entries.last()?.next;
            self.host.give_way().await;
        }
    }

    /// Finds the moves that were made while this node had no lease.
    pub(crate) async fn find_missed_moves(&self) {
        let look = async |dir: Vnode| match self.client.peek(dir.ino()).await {
            Ok(attr) => self.follow_if_moved(dir, &attr),
            Err(_) => self.follow(dir, None),
        };
        stream::iter(self.vnodes.recent_directories(WATCHED_MAX))
            .for_each_concurrent(LOOKS_AT_ONCE, look)
            .await;
    }

    /// A manager announces moves only to nodes that have lately looked up some directory in its shard.
    pub(crate) async fn keep_moves_announced(&self) {
        let dirs = self.vnodes.recent_directories(WATCHED_MAX).into_iter();
        let places = dirs.filter_map(|dir| self.vnodes.get(dir, |known| known.place().cloned()).flatten());
        let by_shard = BTreeMap::from_iter(places.map(|place| (place.dir.ino().shard(), place)));
        let look = async |place: Place| _ = self.client.lookup(place.dir.ino(), place.name.as_bytes()).await;
        stream::iter(by_shard.into_values()).for_each_concurrent(LOOKS_AT_ONCE, look).await;
    }
}
