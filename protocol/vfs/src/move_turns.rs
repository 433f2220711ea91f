//! Keeping two machines that move directories from waiting for each other.
//!
//! A `rename` has its kernel's locks until the other kernels have followed it, and they need their own locks for that. So
//! movers take **turns** at the directories that they lock. One that is in the way of another's move while it waits is **sent
//! back** with `ESTALE`. Linux then lets go of the locks and begins again, and that second try waits at a gate.
//! Its paths may lead to other directories by then, and there is no third try. So it waits for the turn of the whole tree.
//!
//! The node's next process inherits a second try that waits at its gate. A node that is stopping finishes any that it has let through.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant};
use larkfs_fs::MoveTurn;

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::kernel::SystemCall;
use crate::moves::STANDOFF_LOOK_INTERVAL;
use crate::notes::{Note, Noted};
use crate::types::Origin;
use crate::vfs::Vfs;
use crate::vnodes::Place;

/// A second try may fail inside the kernel, which does not say so. Its thread is then seen to have left `rename`, or to have ended.
const RETURN_LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// For a thread that never sleeps, and so cannot be seen, or that has gone on to other renames.
const RETURN_TIME_MAX: Duration = Duration::from_secs(3);

/// The threads whose `rename` of a directory has had its one `ESTALE`.
#[derive(Default)]
pub(crate) struct SentBack(RefCell<BTreeMap<u32, Mover>>);

struct Mover {
    from: Place,
    to: Place,
    turn: Option<MoveTurn>,
    /// Before level 8, the turn is only that of the first try's directories.
    is_turn_whole: bool,
    sent_at: Instant,
    was_refused: bool,
    /// It has looked up the name of its source, which `rename` does under its locks.
    may_have_locks: bool,
    is_let_through: bool,
    /// Until then.
    _noted: Option<Noted>,
}

impl Mover {
    fn has_gate_at(&self, dir: Vnode) -> bool {
        [self.from.dir, self.to.dir].contains(&dir)
    }
}

impl SentBack {
    /// Whether the directory's gate must stay shut.
    pub fn is_expected_in(&self, dir: Vnode) -> bool {
        self.0.borrow().values().any(|it| it.has_gate_at(dir) && it.turn.is_some())
    }

    /// The directories in which a second try that has been let through is likely to send its request.
    pub fn amid_second_tries(&self) -> Vec<Vnode> {
        let all = self.0.borrow();
        all.values().filter(|it| it.is_let_through && it.turn.is_some()).map(|it| it.from.dir).collect()
    }

    /// Whether its first try has found a victim under this name that had moved (see `renames`).
    pub fn has_lost_victim(&self, thread: u32, place: &Place) -> bool {
        self.is_bound_for(thread, place) && self.0.borrow()[&thread].was_refused
    }

    fn is_bound_for(&self, thread: u32, place: &Place) -> bool {
        // An inherited name may have been too long for its note.
        let has_name =
            |to: &Place| to.name == place.name || to.name == Place::from_note(place.to_note()).name;
        self.0.borrow().get(&thread).is_some_and(|it| it.to.dir.ino() == place.dir.ino() && has_name(&it.to))
    }

    pub fn note_lookup(&self, thread: u32, place: &Place) {
        if let Some(mover) = self.0.borrow_mut().get_mut(&thread) {
            mover.may_have_locks |= place.name == mover.from.name;
        }
    }

    /// The second try ends here, unless this is its new name.
    pub fn note_absent(&self, thread: u32, place: &Place) {
        if !self.is_bound_for(thread, place) {
            self.0.borrow_mut().remove(&thread);
        }
    }
}

impl Vfs {
    /// Makes the `change` of a `RENAME` that moves a directory.
    pub(crate) async fn in_turn<T>(
        &self,
        origin: Origin,
        (from, to): (&Place, &Place),
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let earlier = self.sent_back.0.borrow_mut().remove(&origin.thread);
        let is_first_try = earlier.is_none();
        let may_go_ahead = earlier.as_ref().is_some_and(|it| !it.is_turn_whole);
        let earlier = earlier.filter(|it| {
            it.is_turn_whole || [it.from.dir, it.to.dir].map(Vnode::ino) == [from.dir, to.dir].map(Vnode::ino)
        });
        let turn = earlier.and_then(|it| it.turn).unwrap_or_else(|| self.take_turn(from.dir, to.dir));
        let gives_way = self.is_in_the_way_before(&turn).await && !may_go_ahead;
        let outcome = if gives_way { Err(Error::STALE) } else { change.await };
        if is_first_try && matches!(outcome, Err(Error::STALE)) {
            self.send_back(origin, (from, to), turn, !gives_way);
        }
        outcome
    }

    fn take_turn(&self, from: Vnode, to: Vnode) -> MoveTurn {
        // The root's turn also stands for the kernel's one lock on all moves between directories.
        self.client
            .take_move_turn([from.ino(), to.ino()].into_iter().chain((from != to).then_some(Ino::ROOT)))
    }

    /// The last process's turn has gone with its lease.
    pub(crate) fn inherit_mover(&self, thread: u32, from: Vnode, to: &Place, was_refused: bool) {
        let (origin, turn) = (Origin { thread, ..Origin::default() }, self.take_turn(from, to.dir));
        self.send_back(origin, (&Place::first_in(&(from..=from)), to), turn, was_refused)
    }

    /// Waits for the turn, unless somebody who comes first may need the caller's locks.
    async fn is_in_the_way_before(&self, turn: &MoveTurn) -> bool {
        while self.host.timeout(STANDOFF_LOOK_INTERVAL, turn.come()).await.is_err() {
            if self.moves.is_any_awaited() || self.sent_back.0.borrow().values().any(|it| it.turn.is_some()) {
                return true;
            }
        }
        false
    }

    fn send_back(&self, origin: Origin, (from, to): (&Place, &Place), turn: MoveTurn, was_refused: bool) {
        let whole =
            self.client.take_every_move_turn().filter(|_| !larkfs_base::planted("second-tries-lack-a-turn"));
        let (is_turn_whole, turn) = (whole.is_some(), whole.unwrap_or(turn));
        let (vfs, come, sent_at) = (self.shared(), turn.come(), self.host.now());
        let thread = origin.thread;
        let note = Note::SentBack { thread, from: from.dir, to: to.to_note(), was_refused };
        let mover = Mover {
            from: from.clone(),
            to: to.clone(),
            turn: Some(turn),
            is_turn_whole,
            sent_at,
            was_refused,
            may_have_locks: false,
            is_let_through: false,
            _noted: self.lapses.notes.write(&note),
        };
        self.sent_back.0.borrow_mut().insert(thread, mover);
        [from.dir, to.dir].into_iter().for_each(|dir| self.gates.shut(dir..=dir));
        self.host.spawn(async move {
            come.await;
            let all = &vfs.sent_back.0;
            let is_expected = || all.borrow().get(&thread).is_some_and(|it| it.sent_at == sent_at);
            let second_try = async {
                vfs.host.sleep(RETURN_LOOK_INTERVAL).await;
                while is_expected()
                    && !vfs.kernel.has_ended(thread)
                    && matches!(
                        vfs.kernel.system_call(origin).await,
                        SystemCall::Rename | SystemCall::Unknown { .. }
                    )
                {
                    vfs.host.sleep(RETURN_LOOK_INTERVAL).await;
                }
            };
            let has_left = vfs.host.timeout(RETURN_TIME_MAX, second_try).await.is_ok();
            all.borrow_mut().get_mut(&thread).filter(|it| it.sent_at == sent_at).map(|it| it.turn.take());
            // It may only be slow, and then needs to find its victim as it left it.
            if !has_left {
                vfs.host.sleep(3 * RETURN_TIME_MAX).await;
            }
            all.borrow_mut().retain(|&of, it| (of, it.sent_at) != (thread, sent_at));
        });
    }

    /// For a request that may be the first of a second try, whose caller then has no lock. Only if both of its paths end with
    /// `..` and a name, and lead elsewhere by now, can it get to its locks with no request. It must not wait here then.
    pub(crate) async fn await_turn(&self, origin: Origin, at: Vnode) {
        let come = (self.sent_back.0.borrow().get(&origin.thread))
            .filter(|it| !it.is_let_through && (!it.may_have_locks || it.has_gate_at(at)))
            .and_then(|it| Some(it.turn.as_ref()?.come()));
        let Some(come) = come else { return };
        come.await;
        // A node that is stopping would leave it with its locks, and without a turn.
        self.lapses.in_time().await;
        if let Some(mover) = self.sent_back.0.borrow_mut().get_mut(&origin.thread) {
            (mover.is_let_through, mover._noted) = (true, None);
        }
    }
}
