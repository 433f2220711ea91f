//! Following the directories that other machines move.
//!
//! `..` and `getcwd` go by the one name that the kernel has for a directory, and send no lookup. The kernel moves a
//! directory when a lookup finds it under another name, so an errand makes that lookup. It only tries the
//! locks for that. If they are busy, an errand repeats the `rename`, which waits its turn.
//!
//! The answer to an earlier lookup moves the directory back if its caller takes it in later. So following ends only once no
//! answer is on its way for any former name. A lookup of that name waits for such an answer, so an errand makes one.
//!
//! A manager announces each move before the `rename` returns. A move that this node has missed shows in the directory's
//! attributes, and after each new lease the node looks at those of the latest directories, and of those that programs are in.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{Ino, Instant};
use larkfs_fs::{Attr, Kind, Name};
use larkfs_host::Signal;

use crate::errands::Errand;
use crate::error::{Error, Result};
use crate::ids::{ErrandId, Vnode};
use crate::kernel::SystemCall;
use crate::pages::STUCK_AFTER;
use crate::settling::PATIENCE;
use crate::types::Origin;
use crate::vfs::Vfs;
use crate::vnodes::{Place, Role};

/// Linux does not tell the node which directories programs use, so this many of those that were used last are watched.
const WATCHED_MAX: usize = 4096;
/// Nor which files they hold with `O_PATH`.
const WATCHED_FILES_MAX: usize = 256;
const LOOKS_AT_ONCE: usize = 32;
/// The kernel only tries the locks that a move needs. The pauses between tries double, to about a minute in all.
const TRIES_MAX: u32 = 16;
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const STANDOFF_TIME: Duration = Duration::from_millis(100);
pub(crate) const STANDOFF_LOOK_INTERVAL: Duration = Duration::from_millis(5);
const RETRY_WAIT_MAX: Duration = Duration::from_secs(1);
/// Another `rename` here can keep the locks for as long as a failover takes.
const FAILED_WALK_WAIT_MAX: Duration = Duration::from_secs(30);
const PATH_NAMES_MAX: usize = 2048;
const NAMES_PER_STEP: usize = 1024;

#[derive(Default)]
pub(crate) struct Moves {
    followed: RefCell<BTreeMap<Vnode, Trail>>,
    /// Those whose movers have yet to be answered, each with [`Vfs::unbroken_spell`] as its announcement came.
    awaited: RefCell<Vec<(Vnode, Option<u64>)>>,
    own: RefCell<Vec<OwnChange>>,
    /// The threads whose own lookups may have failed to move one of them, and into which parent.
    finders: RefCell<BTreeMap<u32, (Vnode, Vnode)>>,
    ended: Signal,
}

/// A program here is moving or removing a directory.
#[derive(Clone, Copy, PartialEq)]
struct OwnChange {
    dir: Ino,
    since: Instant,
    is_removal: bool,
}

/// What is left to do for a directory that is being followed.
#[derive(Default)]
struct Trail {
    may_have_moved: bool,
    /// The kernel has been given it under these names, and may yet take those answers in.
    former_places: BTreeSet<Place>,
}

impl Moves {
    fn with_trail<T>(&self, dir: Vnode, look: impl FnOnce(&mut Trail) -> T) -> T {
        look(self.followed.borrow_mut().entry(dir).or_default())
    }

    pub fn note_former_place(&self, dir: Vnode, place: Option<Place>) {
        if let Some(trail) = self.followed.borrow_mut().get_mut(&dir) {
            trail.former_places.extend(place);
        }
    }

    pub fn is_following(&self, dir: Vnode) -> bool {
        self.followed.borrow().contains_key(&dir)
    }

    pub fn is_any_awaited(&self) -> bool {
        !self.awaited.borrow().is_empty()
    }

    /// Returns whether the directory is being followed.
    pub fn note_finder(&self, dir: Vnode, parent: Vnode, thread: u32) -> bool {
        self.finders.borrow_mut().extend(self.is_following(dir).then_some((thread, (dir, parent))));
        self.is_following(dir)
    }
}

impl Vfs {
    /// False for a double.
    pub(crate) fn is_directory(&self, vnode: Vnode) -> bool {
        self.vnodes.get(vnode, |it| it.kind == Some(Kind::Directory) && it.role == Role::Current)
            == Some(true)
    }

    /// Whether the kernel has it as a directory. Unlike [`Vfs::is_directory`], this holds for one that the table has dropped.
    pub(crate) async fn has_directory(&self, vnode: Vnode) -> bool {
        let is_unknown = self.vnodes.get(vnode, |it| it.kind).flatten().is_none();
        if !is_unknown || self.vnodes.is_complete() || !self.kernel.expire(vnode) {
            return self.is_directory(vnode);
        }
        // If the kernel is slow to say, the manager asks again.
        let Ok(copy) = self.host.timeout(PATIENCE, self.kernel.peek(vnode)).await else { return true };
        copy.is_some_and(|it| it.is_directory)
    }

    /// True for a double too.
    pub(crate) fn is_any_directory(&self, found: Option<Vnode>) -> bool {
        found.and_then(|it| self.vnodes.get(it, |known| known.kind)?) == Some(Kind::Directory)
    }

    /// Lasts for a `rename` or `rmdir`. If that is of a directory, it keeps the kernel's locks until the other machines
    /// have followed.
    pub(crate) fn begin_own_move(&self, found: Option<Vnode>, is_removal: bool) -> Option<impl Drop> {
        let dir = found.filter(|_| self.is_any_directory(found))?;
        let (all, own) = (&self.moves.own, OwnChange { dir: dir.ino(), since: self.host.now(), is_removal });
        all.borrow_mut().push(own);
        Some(scopeguard::guard((), move |()| all.borrow_mut().retain(|&it| it != own)))
    }

    /// For the machine that has changed the directory. A change by this node may have a lock that following needs, and be
    /// waiting for that machine in the same way. A removal then gives way, since the kernel drops a name before it takes any
    /// lock. Two moves meet only if one has lost its turn with its lease, and then neither could ever end.
    pub(crate) async fn await_following(&self, dir: Vnode, is_removal: bool) {
        let (Moves { awaited, own, ended, .. }, began) = (&self.moves, self.host.now());
        awaited.borrow_mut().push((dir, self.unbroken_spell()));
        scopeguard::defer!(awaited.borrow_mut().retain(|it| it.0 != dir));
        ended.notify();
        while self
            .host
            .timeout(STANDOFF_LOOK_INTERVAL, ended.wait_until(|| !self.moves.is_following(dir)))
            .await
            .is_err()
        {
            let is_standoff = |own: &OwnChange| {
                (is_removal || !own.is_removal) && self.host.now() - own.since.max(began) >= STANDOFF_TIME
            };
            if own.borrow().iter().any(is_standoff) {
                return;
            }
        }
    }

    /// A mover waits for this node only while this stays the same, and is not `None`.
    fn unbroken_spell(&self) -> Option<u64> {
        self.lapses.deadline().map(|_| self.lapses.count())
    }

    /// For a program at the directory's gate, which may have a lock that the move needs. It need not wait for a `rename` that
    /// has not returned. If `..` stays wrong for long, it gets `ESTALE`, so that it lets go of its locks and tries again.
    pub(crate) async fn await_following_at_gate(&self, origin: Origin, dir: Vnode) -> Result<()> {
        let is_awaited = || {
            let (awaited, spell) = (self.moves.awaited.borrow(), self.unbroken_spell());
            spell.is_some() && awaited.iter().find(|it| it.0 == dir) == Some(&(dir, spell))
        };
        let followed = || self.moves.ended.wait_until(|| !self.moves.is_following(dir) || is_awaited());
        if self.host.timeout(PATIENCE, followed()).await.is_ok() {
            return Ok(());
        }
        let patience = match self.kernel.system_call(origin).await {
            SystemCall::Rename => Duration::ZERO,
            // It has no lock.
            SystemCall::Stat => FAILED_WALK_WAIT_MAX,
            _ => RETRY_WAIT_MAX,
        };
        if self.host.timeout(patience, followed()).await.is_err()
            && let Ok(Attr { parent, nlink: 1.., .. }) = self.client.peek(dir.ino()).await
            && self.kernel.parent_of(dir).await.is_some_and(|it| it.ino() != parent)
            && !is_awaited()
            && self.moves.note_finder(dir, Vnode::new(parent, 0), origin.thread)
        {
            return Err(Error::STALE);
        }
        Ok(())
    }

    /// If a walk has failed to move a directory, Linux repeats it only once. So that waits, before it takes any lock. A
    /// `rename` never fails so, since it is given doubles, and it may have the very lock that the move needs.
    pub(crate) async fn await_before_retry(&self, origin: Origin, at: Vnode) {
        self.await_turn(origin, at).await;
        let Some((dir, parent)) = self.moves.finders.borrow_mut().remove(&origin.thread) else { return };
        // An `rmdir` goes on to check the parent, whose lock it has.
        let has_found_it = at == parent && self.kernel.parent_of(dir).await == Some(parent);
        if !has_found_it && self.kernel.system_call(origin).await != SystemCall::Rename {
            let followed = || self.moves.ended.wait_until(|| !self.moves.is_following(dir));
            // A caller whose walk has not failed may have a lock that a later move needs.
            if self.host.timeout(RETRY_WAIT_MAX, followed()).await.is_err()
                && self.kernel.parent_of(dir).await != Some(parent)
            {
                let _or_it_gets_estale = self.host.timeout(FAILED_WALK_WAIT_MAX, followed()).await;
            }
        }
    }

    /// The kernel asks again if an answer differs from what it has. That is no retry, and it keeps the follower from the name.
    pub(crate) fn forget_finder_at(&self, thread: u32, place: &Place) {
        let is_repeated = || self.last_lookups.of(thread).is_some_and(|[last, _]| last.place == *place);
        self.moves.finders.borrow_mut().retain(|&finder, _| finder != thread || !is_repeated());
    }

    /// A lookup may have given a directory a place to which the kernel has then failed to move it.
    pub(crate) fn is_surely_at(&self, vnode: Vnode, place: &Place) -> bool {
        self.vnodes
            .with(vnode, |it| it.place() == Some(place) && !it.has_other_names && it.moved_from.is_none())
            && !self.moves.is_following(vnode)
    }

    /// After a restart, or a move from here into another shard. A manager announces the next move only to those whom it has shown the
    /// directory.
    pub(crate) async fn stay_in_audience(&self, moved: Option<Vnode>, place: &Place) {
        let Some(dir) = moved.filter(|&it| self.is_directory(it)) else { return };
        let found = self.client.lookup(place.dir.ino(), place.name.as_bytes()).await;
        if !matches!(found, Ok(Some(attr)) if attr.ino == dir.ino()) {
            self.follow_soon(dir);
        }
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
        if self.kernel.abilities().opens_by_handle
            && self.vnodes.get(dir, |known| known.kind).flatten().is_none_or(|it| it == Kind::Directory)
        {
            if !self.moves.is_following(dir) {
                self.host.spawn(self.shared().follow_to_end(dir, hint));
            }
            self.moves.with_trail(dir, |trail| trail.may_have_moved = true);
        }
    }

    async fn follow_to_end(self: Rc<Self>, dir: Vnode, hint: Option<Name>) {
        let (errand, _given_up) = self.errands.begin(Errand::Follow);
        while self.moves.with_trail(dir, |trail| std::mem::take(&mut trail.may_have_moved)) {
            // The kernel lacks it until its very first answer has been taken in.
            if let Some(place) = self.place_of(dir.ino()).filter(|_| !self.kernel.expire(dir)) {
                self.outwait_answers_at(&place).await;
            }
            for tries in (0..TRIES_MAX).take_while(|_| self.kernel.expire(dir)) {
                if self.try_to_follow(errand, dir, hint.as_ref()).await == Some(true) {
                    self.vnodes.get(dir, |known| known.moved_from = None);
                    break;
                }
                self.host.sleep(self.host.jitter(FIRST_PAUSE * (1 << tries))).await;
            }
            for place in self.moves.with_trail(dir, |trail| std::mem::take(&mut trail.former_places)) {
                self.outwait_answers_at(&place).await;
                self.vnodes.get(dir, |known| known.moved_from = Some(Box::new(place)));
                self.moves.with_trail(dir, |trail| trail.may_have_moved = true);
            }
        }
        self.moves.followed.borrow_mut().remove(&dir);
        self.moves.finders.borrow_mut().retain(|_, it| it.0 != dir);
        self.moves.ended.notify();
    }

    async fn outwait_answers_at(&self, place: &Place) {
        let (errand, _given_up) = self.errands.begin(Errand::Outwait);
        self.kernel.walk(errand, place.dir, std::slice::from_ref(&place.name)).await;
    }

    async fn try_to_follow(&self, errand: ErrandId, dir: Vnode, hint: Option<&Name>) -> Option<bool> {
        let attr = self.client.peek(dir.ino()).await.ok();
        // A file that is exchanged with a directory is announced too, and its kind may not have been known.
        if attr.is_some_and(|it| it.kind != Kind::Directory) {
            return Some(true);
        }
        let Some(attr) = attr.filter(|attr| attr.nlink > 0) else {
            return Some(
                self.follow_removal(errand, dir, attr).await.is_some() || self.place_of(dir.ino()).is_none(),
            );
        };
        let (from, path) = self.route(attr, hint).await?;
        if !self.kernel.walk(errand, from, &path).await {
            let old = self.vnodes.get(dir, |known| known.moved_from.clone())??;
            let new = Place { dir: Vnode::new(attr.parent, 0), name: path.last()?.clone() };
            self.repeat_rename(attr, *old, new).await;
            self.kernel.walk(errand, from, &path).await.then_some(())?;
        }
        self.vnodes.get(dir, |known| known.moved_by = known.moved_by.max(attr.names_version));
        Some(true)
    }

    /// A lookup of its name makes the kernel drop that. It keeps its last parent, which this node may never have heard of.
    async fn follow_removal(&self, errand: ErrandId, dir: Vnode, attr: Option<Attr>) -> Option<()> {
        let mut place = self.place_of(dir.ino())?;
        if let Some(attr) = attr.filter(|attr| attr.parent != place.dir.ino())
            && let Ok(parent @ Attr { nlink: 1.., .. }) = self.client.peek(attr.parent).await
        {
            if parent.ino != Ino::ROOT {
                let (from, path) = self.route(parent, None).await?;
                self.kernel.walk(errand, from, &path).await;
            }
            let name = Name::new(format!(".removed-{}", attr.ino).as_bytes()).ok()?;
            let old = std::mem::replace(&mut place, Place { dir: Vnode::new(parent.ino, 0), name });
            self.repeat_rename(attr, old, place.clone()).await;
            self.vnodes.set_place(dir, Some(place.clone()));
        }
        let (removal, _given_up) = self.errands.begin(Errand::FollowRemoval(dir));
        let is_certain = attr.is_some() && self.vnodes.occupant(&place) == Some(dir);
        self.kernel
            .walk(if is_certain { removal } else { errand }, place.dir, std::slice::from_ref(&place.name))
            .await;
        if self.vnodes.occupant(&place) == Some(dir) {
            self.vnodes.vacate(&place);
        }
        Some(())
    }

    async fn repeat_rename(&self, attr: Attr, from: Place, to: Place) {
        // The kernel would take a directory that it found under the new name for removed.
        self.loans.revoked_in(to.dir).await;
        if from != to {
            let (errand, _given_up) = self.errands.begin(Errand::Move(Box::new((attr, from.clone()))));
            self.kernel.rename(errand, (from.dir, from.name), (to.dir, to.name)).await;
        }
    }

    fn place_of(&self, ino: Ino) -> Option<Place> {
        self.vnodes.get(self.vnodes.current(ino)?, |known| known.place().cloned())?
    }

    /// Whether `..` would lead from this removed directory to another than its last parent.
    pub(crate) fn is_stranded(&self, dir: &Attr) -> bool {
        dir.nlink == 0 && self.place_of(dir.ino).is_some_and(|place| place.dir.ino() != dir.parent)
    }

    /// The path to a directory from the nearest one above it that the kernel has in the right place.
    async fn route(&self, mut attr: Attr, hint: Option<&Name>) -> Option<(Vnode, Vec<Name>)> {
        let (dir, place_of) = (attr.ino, |ino| self.place_of(ino));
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
            let guesses = [hint.filter(|_| ino == dir).cloned(), place_of(ino).map(|it| it.name)];
            path.push(self.name_in(parent, ino, guesses).await?);
        }
        Some((Vnode::new(steps.last()?.1, 0), path))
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

    /// The kernel is not sure to have it at the place that an earlier process has noted.
    pub(crate) fn inherit_directory(&self, dir: Vnode, place: Option<Place>) {
        if self.kernel.expire(dir) {
            self.vnodes.with(dir, |known| known.kind = Some(Kind::Directory));
            if let Some(place) = place {
                self.set_place(dir, place.clone());
                self.vnodes.vacate(&place);
            }
        }
    }

    /// Finds the moves that were made while this node had no lease, and the changes of owner.
    pub(crate) async fn find_missed_moves(&self) {
        let look = async |vnode: Vnode| {
            // This process has yet to look such a directory up.
            if vnode != Vnode::ROOT
                && self.is_directory(vnode)
                && self.vnodes.with(vnode, |it| it.has_other_names)
            {
                match self.place_of(vnode.ino()) {
                    Some(place) => self.stay_in_audience(Some(vnode), &place).await,
                    None => self.follow(vnode, None),
                }
            }
            match self.client.peek(vnode.ino()).await {
                _ if !self.is_directory(vnode) => {}
                Ok(attr) => self.follow_if_moved(vnode, &attr),
                Err(_) => self.follow(vnode, None),
            }
            self.settle_unasked(vnode).await
        };
        let watched = [self.vnodes.recent(true, WATCHED_MAX), self.vnodes.recent(false, WATCHED_FILES_MAX)];
        stream::iter(watched.concat()).for_each_concurrent(LOOKS_AT_ONCE, &look).await;
        if watched[0].len() == WATCHED_MAX || !self.vnodes.is_complete() {
            let mut older = self.directories_in_use().await;
            watched[0].iter().for_each(|it| _ = older.remove(it));
            stream::iter(older).for_each_concurrent(LOOKS_AT_ONCE, look).await;
        }
    }

    /// The working directories and all above them. `getcwd` passes no gate, and Linux keeps them however long they are unused.
    async fn directories_in_use(&self) -> BTreeSet<Vnode> {
        let (mut seen, mut next) = (BTreeSet::from([Ino::ROOT]), self.kernel.working_directories().await);
        while let Some(ino) = next.pop() {
            if seen.insert(ino) {
                next.extend(
                    self.client
                        .peek(ino)
                        .await
                        .ok()
                        .filter(|it| it.kind == Kind::Directory)
                        .map(|it| it.parent),
                );
            }
        }
        let dirs = BTreeSet::from_iter(seen.into_iter().filter_map(|ino| self.vnodes.current(ino)));
        dirs.iter()
            .for_each(|&dir| self.vnodes.with(dir, |known| _ = known.kind.get_or_insert(Kind::Directory)));
        dirs
    }

    /// A manager announces moves only to nodes that have lately looked up some directory in its shard.
    pub(crate) async fn keep_moves_announced(&self) {
        let dirs = self.vnodes.recent(true, WATCHED_MAX).into_iter();
        let places = dirs.filter_map(|dir| self.vnodes.get(dir, |known| known.place().cloned()).flatten());
        let by_shard = BTreeMap::from_iter(places.map(|place| (place.dir.ino().shard(), place)));
        let look = async |place: Place| _ = self.client.lookup(place.dir.ino(), place.name.as_bytes()).await;
        stream::iter(by_shard.into_values()).for_each_concurrent(LOOKS_AT_ONCE, look).await;
    }
}
