//! What the kernel concludes from the lookups before a `rename` or `rmdir`, which other machines can make false.
//!
//! If both names of a `rename` lead to one vnode, Linux reports success without asking. That happens if another machine
//! makes the same move between the two lookups. So such a lookup is given a **double**: another vnode for the same inode.
//! It is dismissed after that call, since an inode has only so many vnodes. A call can span a restart of the node,
//! so what it may have found is kept in notes.
//!
//! Linux also marks as dead the directory that it has found under a name which is then removed or replaced: the
//! **victim**. So the manager is told which directory that is, and refuses with `ESTALE` if it has moved. Linux then
//! tries only once more, so that time it is given a double as its victim.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_fs::{Attr, Kind};

use crate::ids::{ErrandId, Vnode};
use crate::kernel::SystemCall;
use crate::notes::{Note, Noted, Notes};
use crate::pages::STUCK_AFTER;
use crate::types::Origin;
use crate::vfs::Vfs;
use crate::vnodes::{Place, Role};

const THREADS_MAX: usize = 4096;
const CLAIM_LOOK_TIME_MAX: Duration = Duration::from_secs(2);

/// One lookup, with the vnode that it gave and that one's [`Attr::rights_version`].
#[derive(Clone)]
pub(crate) struct Found {
    pub place: Place,
    pub given: Option<(Vnode, u64)>,
    pub names_version: u64,
}

/// A lookup, with the note that tells the node's next process of it.
pub(crate) struct Kept {
    pub found: Found,
    pub turn: u64,
    pub _noted: Option<Noted>,
}

type ByThread = BTreeMap<u32, [Rc<Kept>; 2]>;

/// The last two names that each thread has lately looked up, the later first.
pub(crate) struct LastLookups {
    notes: Notes,
    generations: RefCell<[ByThread; 2]>,
}

impl LastLookups {
    pub fn new(notes: Notes) -> LastLookups {
        LastLookups { notes, generations: RefCell::default() }
    }

    pub fn note(&self, thread: u32, found: Found) {
        let [young, old] = &mut *self.generations.borrow_mut();
        // Their notes must last until the new one is written.
        let former = young.remove(&thread).or_else(|| old.remove(&thread));
        let turn = former.as_ref().map_or(0, |[last, _]| last.turn + 1);
        let Found { given, names_version, .. } = found;
        let note = Note::LookedUp { thread, turn, place: found.place.to_note(), given, names_version };
        let kept = Rc::new(Kept { found, turn, _noted: self.notes.write(&note) });
        // The kernel asks twice if the first answer differs from what it has.
        let earlier = match former {
            Some([last, earlier]) if last.found.place == kept.found.place => earlier,
            Some([last, _]) => last,
            None => kept.clone(),
        };
        if young.len() >= THREADS_MAX {
            *old = std::mem::take(young);
        }
        young.insert(thread, [kept, earlier]);
    }

    /// Takes over an earlier process's lookups, each with its thread.
    pub fn inherit(&self, mut lookups: Vec<(u32, Kept)>) {
        let [young, _] = &mut *self.generations.borrow_mut();
        lookups.sort_by_key(|(_, kept)| kept.turn);
        for (thread, kept) in lookups {
            let kept = Rc::new(kept);
            let earlier = young.remove(&thread).map_or_else(|| kept.clone(), |[last, _]| last);
            young.insert(thread, [kept, earlier]);
        }
    }

    /// The double that the thread has just been given under a name that is still true. A `rename` between two true names
    /// of one inode does nothing, so it should find one vnode.
    pub fn double_of(&self, thread: u32, place: &Place, attr: &Attr) -> Option<Vnode> {
        let generations = self.generations.borrow();
        let last = &generations.iter().find_map(|it| it.get(&thread))?[0].found;
        // The attributes may be from just after a move.
        let may_be_true = last.place == *place || attr.kind != Kind::Directory && attr.nlink > 1;
        let (vnode, _) = last.given.filter(|_| may_be_true && last.names_version == attr.names_version)?;
        (vnode.ino() == attr.ino && vnode.may_be_double()).then_some(vnode)
    }

    /// Whether this lookup is to get a double if it is for a `rename`.
    pub fn may_want_double(&self, thread: u32, place: &Place, attr: &Attr, moved_by: u64) -> bool {
        // Another thread may since have found the directory here, so that it seems never to have been elsewhere. But the
        // kernel cannot have moved it during the `rename`.
        let is_elsewhere = |it: &Found| {
            it.place != *place
                && it.names_version >= moved_by
                && it.given.is_some_and(|(given, _)| given.ino() == attr.ino)
        };
        attr.kind == Kind::Directory && self.of(thread).iter().flatten().any(is_elsewhere)
            || self.double_of(thread, place, attr).is_some()
    }

    pub fn forget(&self, thread: u32) {
        self.generations.borrow_mut().iter_mut().for_each(|it| drop(it.remove(&thread)));
    }

    pub fn of(&self, thread: u32) -> Option<[Found; 2]> {
        let generations = self.generations.borrow();
        Some(generations.iter().find_map(|it| it.get(&thread))?.each_ref().map(|it| it.found.clone()))
    }
}

impl Vfs {
    /// For a lookup that has found, at this place, an inode which the kernel has as `vnode`.
    pub(crate) async fn needs_double(
        &self,
        origin: Origin,
        place: &Place,
        vnode: Vnode,
        attr: &Attr,
    ) -> bool {
        let (last_place, was_lent, former_loan) =
            self.vnodes.with(vnode, |it| (it.place().cloned(), it.was_lent, it.former_loan.clone()));
        if attr.kind == Kind::Directory {
            let has_other_parent =
                async || self.kernel.parent_of(vnode).await.is_some_and(|it| it != place.dir);
            return !self.is_surely_at(vnode, place)
                && match self.kernel.system_call(origin).await {
                    // Nor can the kernel move a directory from inside a `rename`, whose locks are in the way.
                    SystemCall::Rename => {
                        last_place.is_some_and(|it| it != *place) || has_other_parent().await
                    }
                    // It only tries the locks for a move to another parent, and does not repeat these calls if that fails.
                    SystemCall::Make | SystemCall::Link => has_other_parent().await,
                    _ => false,
                };
        }
        let lookups = self.last_lookups.of(origin.thread);
        let is_this = |it: &&Found| it.given.is_some_and(|(given, _)| given == vnode);
        if lookups
            .as_ref()
            .is_some_and(|all| is_this(&&all[0]) && all.iter().filter(is_this).all(|it| it.place == *place))
        {
            return false;
        }
        let has_seen_last_move = (lookups.iter().flatten().filter(is_this))
            .any(|it| it.place != *place && it.names_version == attr.names_version);
        let just_found = lookups.into_iter().flatten();
        let just_found = just_found.filter(|it| it.given.is_some_and(|(given, _)| given == vnode));
        // The caller has found a lent name without asking. But any lookup after that name's end has waited for the loan's.
        let lent = [last_place.filter(|_| was_lent), former_loan.map(|it| *it), self.loans.inherited(vnode)];
        let lent = lent.into_iter().flatten().filter(|_| !has_seen_last_move);
        for other in just_found.map(|it| it.place).chain(lent) {
            let is_true = async || {
                let found = self.client.lookup(other.dir.ino(), other.name.as_bytes()).await;
                matches!(found, Ok(Some(now)) if (now.ino, now.names_version) == (attr.ino, attr.names_version))
            };
            if other != *place && !(attr.nlink > 1 && is_true().await) {
                return matches!(
                    self.kernel.system_call(origin).await,
                    SystemCall::Rename | SystemCall::Unknown { .. }
                );
            }
        }
        false
    }

    /// Whether this is the new name of a `rename` that may replace nothing, and whose source has gone since it was found.
    /// If that has been moved here, Linux would say `EEXIST`, though the two names never existed at once. So the name is said to be
    /// absent, and the manager judges.
    pub(crate) async fn is_to_be_claimed(&self, origin: Origin, place: &Place) -> bool {
        // The errand walks a path, and may need a lock that the caller has.
        let claim = self.host.timeout(CLAIM_LOOK_TIME_MAX, self.kernel.claim_of(origin)).await;
        let Ok(Some([(dir, name), (new_dir, new_name)])) = claim else { return false };
        (new_dir.ino(), &new_name) == (place.dir.ino(), &place.name)
            && matches!(self.client.lookup(dir.ino(), name.as_bytes()).await, Ok(None))
    }

    pub(crate) fn is_double(&self, vnode: Vnode) -> bool {
        self.vnodes.get(vnode, |known| known.role) == Some(Role::Double)
    }

    /// The kernel keeps a double until its name is looked up again, so an errand does that. For a directory, it may also have
    /// dropped the true name.
    pub(crate) fn dismiss_soon(&self, double: Vnode, Place { dir, name }: Place) {
        self.follow_soon(Vnode::new(double.ino(), 0));
        let vfs = self.shared();
        self.host.spawn(async move {
            vfs.host.sleep(STUCK_AFTER).await;
            if vfs.is_double(double) {
                vfs.kernel.walk(ErrandId::OTHER, dir, &[name]).await;
            }
        });
    }

    /// The vnode that the caller's system call has found at this place.
    pub(crate) fn found_by(&self, origin: Origin, place: &Place) -> Option<Vnode> {
        let own = self.last_lookups.of(origin.thread).into_iter().flatten().find(|it| it.place == *place);
        match own.filter(|_| !self.loans.is_lent(place)) {
            Some(found) => found.given.map(|(vnode, _)| vnode),
            None => self.vnodes.occupant(place),
        }
    }

    /// The vnode at this place whose lock the caller has. An earlier process of this node may have answered its lookup.
    pub(crate) async fn locked_by(
        &self,
        origin: Origin,
        place: &Place,
        found: Option<Vnode>,
    ) -> Option<Vnode> {
        if found.is_some()
            || self.last_lookups.of(origin.thread).iter().flatten().any(|it| it.place == *place)
        {
            return found;
        }
        self.vnodes.current(self.client.lookup(place.dir.ino(), place.name.as_bytes()).await.ok()??.ino)
    }

    /// For a `GETATTR` of a removed directory. Whether that is the last check of a `rename` into it: since it walked
    /// there, its caller has looked up the old name and then the new.
    pub(crate) async fn is_renaming_into(&self, origin: Origin, dir: Vnode) -> bool {
        let lookups = self.last_lookups.of(origin.thread);
        self.last_lookups.forget(origin.thread);
        lookups.is_some_and(|[new, old]| new.place.dir == dir && old.given.is_some())
            && self.kernel.system_call(origin).await == SystemCall::Rename
    }

    pub(crate) fn victim(&self, found: Option<Vnode>) -> Option<Ino> {
        found.filter(|&vnode| self.is_directory(vnode)).map(Vnode::ino)
    }
}
