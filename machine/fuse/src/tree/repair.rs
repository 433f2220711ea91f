//! Finding where a directory really is, and making the kernel move it there.

use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use larkfs_base::{Bytes, Ino, Instant};
use larkfs_host::Work;
use rustix::io::Errno;

use super::table::State;
use super::{Asked, Location, Tree};

const RETRY_PAUSE: Duration = Duration::from_millis(1);
/// A walk may fail because the directories on its way are moving too, but not this often in a row.
const FAILED_WALKS_MAX: u32 = 100;
const LISTED_AT_ONCE: usize = 1024;
/// Beyond this many, a repair that nobody is waiting for is put off.
const REPAIRS_IN_BACKGROUND_MAX: usize = 256;

/// The work on one directory, from the first doubt about its location until the kernel surely has it right.
pub(super) struct Repair {
    pub began: Instant,
    /// Where the directory is thought to be.
    pub destination: Option<Location>,
    /// Rises whenever something happens that an attempt under way may have missed.
    round: u64,
    /// The threads whose own lookup may fail to move the directory. The kernel then lets each walk just once more.
    pub retrying_threads: BTreeSet<u32>,
    /// Once the kernel has found a lock taken: the directories whose changes may be keeping that lock busy.
    pub crowded: BTreeSet<Ino>,
}

impl Repair {
    pub fn start_over(&mut self) {
        self.round += 1;
    }
}

/// How one attempt at a repair has ended.
enum Attempt {
    /// The kernel has the directory where it belongs, or nothing more can be done.
    Done,
    /// The kernel found a lock taken, or the attempt has been overtaken.
    Hindered,
    Failed,
}

impl Tree {
    /// The directory may have left the place where the kernel has it, perhaps for `destination`.
    pub(super) fn suspect(self: &Rc<Self>, ino: Ino, destination: Option<Location>) {
        let mut table = self.table.borrow_mut();
        let Some(directory) = table.get_mut(ino) else { return };
        // Only a name that leads to the directory shows that a removal was a mistake.
        if directory.state == State::Removed && destination.is_none() {
            return;
        }
        directory.state = State::Misplaced;
        drop(table);
        // Every walk through the directory or its new parent must now ask, so that the walk can be held.
        for dir in [ino].into_iter().chain(destination.as_ref().map(|it| it.parent)) {
            let _kernel_may_not_have_it = self.device.expire_attrs(dir);
        }
        self.start_repair(ino, |repair| {
            if destination.is_none() || destination != repair.destination {
                repair.start_over();
            }
            repair.destination = destination.or(repair.destination.take());
        });
    }

    /// The kernel has been given a double at `location`, which displaces the directory if a repair has just put it there.
    pub fn note_double(self: &Rc<Self>, ino: Ino, location: &Location) {
        self.suspect(ino, Some(location.clone()));
        self.update_repair(ino, Repair::start_over);
    }

    pub(super) fn expect_retry(&self, ino: Ino, thread: u32) {
        self.update_repair(ino, |repair| _ = repair.retrying_threads.insert(thread));
    }

    /// Tells the repairs of a rename on this node, which may have moved a double, or held the kernel's rename lock.
    pub(super) fn note_rename(&self, from: &Location, to: &Location) {
        for repair in self.repairs.borrow_mut().values_mut() {
            if repair.destination.as_ref() == Some(from) {
                repair.destination = Some(to.clone());
                repair.start_over();
            }
            if !repair.crowded.is_empty() && from.parent != to.parent {
                repair.crowded.extend([from.parent, to.parent]);
            }
        }
    }

    pub(super) async fn until_repaired(&self, ino: Ino) {
        self.repair_ended.wait_until(|| !self.repairs.borrow().contains_key(&ino)).await;
    }

    /// Starts a repair of the directory unless one is under way, and applies `update` to the repair.
    pub(super) fn start_repair(self: &Rc<Self>, ino: Ino, update: impl FnOnce(&mut Repair)) {
        let mut repairs = self.repairs.borrow_mut();
        update(repairs.entry(ino).or_insert_with(|| {
            self.host.spawn(self.clone().repair(ino));
            let (retrying_threads, crowded) = Default::default();
            Repair { began: self.host.now(), destination: None, round: 0, retrying_threads, crowded }
        }));
    }

    pub(super) fn has_room_for_repair(&self) -> bool {
        self.repairs.borrow().len() < REPAIRS_IN_BACKGROUND_MAX
    }

    fn update_repair(&self, ino: Ino, update: impl FnOnce(&mut Repair)) {
        self.repairs.borrow_mut().get_mut(&ino).map(update);
    }

    async fn repair(self: Rc<Self>, ino: Ino) {
        let mut failures = 0;
        while self.table.borrow().get(ino).is_some() {
            self.host.give_way().await;
            self.host.charge(Work::Operations(1));
            match self.attempt(ino).await {
                Attempt::Done => break,
                Attempt::Hindered => failures = 0,
                Attempt::Failed if failures < FAILED_WALKS_MAX => failures += 1,
                Attempt::Failed => {
                    self.give_up(ino);
                    break;
                }
            }
            self.host.sleep(RETRY_PAUSE).await;
        }
        self.repairs.borrow_mut().remove(&ino);
        self.repair_ended.notify();
    }

    async fn attempt(self: &Rc<Self>, ino: Ino) -> Attempt {
        let round = || self.repairs.borrow().get(&ino).map(|repair| repair.round);
        let (first_round, asked) = (round(), self.asking_now());
        let found = self.locate(ino).await;
        if round() != first_round {
            return Attempt::Hindered;
        }
        let Some(location) = found else {
            match self.move_to_last_parent(ino).await {
                Ok(()) => self.unname_removed(ino).await,
                Err(Errno::STALE) => return self.note_contention(ino),
                Err(_) => return Attempt::Failed,
            }
            return Attempt::Done;
        };
        if self.is_elsewhere(ino, &location) {
            self.suspect(ino, Some(location.clone()));
            let walk_round = round();
            self.await_answers(ino).await;
            match self.walk_to(&location).await {
                _ if round() != walk_round => return Attempt::Hindered,
                Ok(()) => self.host.meters().add("mount_directories_moved", 1),
                Err(Errno::STALE) => return self.note_contention(ino),
                Err(_) => return Attempt::Failed,
            }
        }
        self.settle(ino, &location, asked);
        Attempt::Done
    }

    fn settle(&self, ino: Ino, location: &Location, asked: Asked) {
        let mut table = self.table.borrow_mut();
        table.relocate(ino, location);
        if let Some(directory) = table.get_mut(ino) {
            (directory.state, directory.confirmed) = (State::Placed, Some(asked));
        }
    }

    /// The kernel only tries the old parent's lock, and the lock on all renames between directories.
    fn note_contention(&self, ino: Ino) -> Attempt {
        let old_parent = self.table.borrow().get(ino).map(|directory| directory.location.parent);
        self.update_repair(ino, |repair| repair.crowded.extend(old_parent));
        self.host.meters().add("mount_moves_hindered", 1);
        Attempt::Hindered
    }

    fn give_up(&self, ino: Ino) {
        tracing::warn!(%ino, "cannot walk to a directory that has moved; programs inside it will get ESTALE");
        if let Some(directory) = self.table.borrow_mut().get_mut(ino) {
            (directory.state, directory.confirmed) = (State::Unreachable, Some(self.asking_now()));
        }
    }

    /// An earlier answer that the kernel took in after the guard's would undo the repair.
    pub(super) async fn await_answers(&self, ino: Ino) {
        let answers = self.table.borrow().get(ino).map(|it| it.answers.clone()).unwrap_or_default();
        while !answers.iter().filter_map(Weak::upgrade).all(|delivery| delivery.is_taken()) {
            self.host.sleep(RETRY_PAUSE).await;
        }
    }

    /// Has the guard walk down to a name. Going from the top puts each directory on the way in its place first, so
    /// the kernel never sees a directory inside itself.
    pub(super) async fn walk_to(&self, location: &Location) -> Result<(), Errno> {
        let (mut start, mut names) = (location.parent, vec![location.name.clone()]);
        let mut passed = BTreeSet::new();
        while !self.can_start_at(start) {
            self.host.give_way().await;
            let above = self.locate(start).await.filter(|_| passed.insert(start)).ok_or(Errno::NOENT)?;
            start = above.parent;
            names.push(above.name);
        }
        names.reverse();
        self.guard.walk(start, names).await
    }

    fn can_start_at(&self, ino: Ino) -> bool {
        let (table, now) = (self.table.borrow(), self.asking_now());
        self.host.charge(Work::Items(table.lineage(ino).count()));
        ino == Ino::ROOT
            || self.can_start_anywhere
                && table.get(ino).is_some()
                && table.lineage(ino).all(|(_, it)| it.state == State::Placed && self.is_confirmed(it, now))
    }

    /// The directory's true name, or `None` if it has been removed.
    pub(super) async fn locate(&self, ino: Ino) -> Option<Location> {
        loop {
            let suspected = self.repairs.borrow().get(&ino).and_then(|repair| repair.destination.clone());
            let known = self.table.borrow().get(ino).map(|directory| directory.location.clone());
            for guess in [suspected, known].into_iter().flatten() {
                if self.leads_to(&guess, ino).await {
                    return Some(guess);
                }
            }
            let parent = self.client.getattr(ino).await.ok().filter(|it| it.attr.nlink > 0)?.attr.parent;
            if let Some(location) = self.search(parent, ino).await.map(|name| Location { parent, name })
                && self.leads_to(&location, ino).await
            {
                return Some(location);
            }
            self.host.sleep(RETRY_PAUSE).await;
        }
    }

    /// Looking the name up is also what makes its manager announce the directory's next move to this node.
    pub(super) async fn leads_to(&self, Location { parent, name }: &Location, ino: Ino) -> bool {
        self.client.lookup(*parent, name).await.is_ok_and(|found| found.ino() == Some(ino))
    }

    /// A directory records its parent but not its name, which only the parent's listing has.
    async fn search(&self, parent: Ino, ino: Ino) -> Option<Bytes> {
        let handle = self.client.opendir(parent).await.ok()?;
        scopeguard::defer!(self.client.releasedir(handle));
        let mut offset = 0;
        loop {
            self.host.give_way().await;
            let entries = self.client.readdir(handle, offset, LISTED_AT_ONCE).await.ok()?;
            offset = entries.last()?.next;
            if let Some(found) = entries.into_iter().find(|it| it.entry.ino == ino && &*it.name != b"..") {
                return Some(found.name);
            }
        }
    }
}
