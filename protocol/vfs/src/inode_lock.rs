//! Who has an open file's inode lock, as far as the node knows, and whose turn at it comes next.
//!
//! Linux says nothing of that lock, but some requests are sent only under it. One that changes no contents is a **keeper**: the
//! node can leave it unanswered, and then no other call begins. That is a **pause**. If no program sends such a request, the
//! node's own `fsync` does.
//!
//! Programs wait for the lock in a line, and cannot be killed there. So a keeper stays only for the pauses that were asked for
//! before it was done with its own work. Any later one [waits its turn](Turn::Next) behind those programs.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};

use futures::future::select;
use larkfs_host::Signal;

/// Which keeper a pause may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    /// Any. It is for a short piece of work on this machine, which another pause may be waiting for.
    Present,
    /// One that would otherwise leave is not kept for it.
    Next,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    InLine,
    On,
    /// Its keeper has had to leave.
    Over,
}

struct Wish {
    stage: Cell<Stage>,
    awaits_others: Cell<bool>,
}

#[derive(Default)]
struct State {
    keepers: Cell<usize>,
    /// The keepers whose own work has not ended.
    at_work: Cell<usize>,
    idlers: Cell<usize>,
    wishes: RefCell<Vec<Weak<Wish>>>,
    changed: Signal,
}

#[derive(Default, Clone)]
pub(crate) struct InodeLock(Rc<State>);

/// It ends when this is dropped.
pub(crate) struct Pause(InodeLock, Rc<Wish>);

impl InodeLock {
    /// The caller must see to it that a keeper comes, unless the pause [is on](Pause::is_on) at once.
    pub fn ask_for_pause(&self, turn: Turn) -> Pause {
        let stays_anyway =
            self.0.at_work.get() > 0 || self.any(|it| it.is(Stage::On) && it.awaits_others.get());
        let is_on = self.0.keepers.get() > 0 && (turn == Turn::Present || stays_anyway);
        let stage = if is_on { Stage::On } else { Stage::InLine };
        let wish = Rc::new(Wish { stage: stage.into(), awaits_others: false.into() });
        self.0.wishes.borrow_mut().push(Rc::downgrade(&wish));
        Pause(self.clone(), wish)
    }

    /// Serves a keeper. After its `work` it stays until its pauses have ended, or until it `must_leave`.
    pub async fn keep<T>(&self, work: impl Future<Output = T>, must_leave: impl Future) -> T {
        let State { keepers, at_work, changed, .. } = &*self.0;
        keepers.update(|count| count + 1);
        self.advance(Stage::InLine, Stage::On);
        scopeguard::defer! {
            keepers.update(|count| count - 1);
            if keepers.get() == 0 {
                self.advance(Stage::On, Stage::Over);
            }
        }
        let answer = {
            at_work.update(|count| count + 1);
            scopeguard::defer!(at_work.update(|count| count - 1));
            work.await
        };
        select(pin!(changed.wait_until(|| !self.any(|it| it.is(Stage::On)))), pin!(must_leave)).await;
        answer
    }

    /// For a request that has the lock and is to change the contents, while it only waits. It cannot be kept.
    pub fn idle(&self) -> impl Drop {
        self.0.idlers.update(|count| count + 1);
        self.note_change();
        scopeguard::guard((), |()| {
            self.0.idlers.update(|count| count - 1);
            self.note_change();
        })
    }

    pub fn has_idler(&self) -> bool {
        self.0.idlers.get() > 0
    }

    /// Whether no call can be at the pages at this instant.
    pub fn is_still(&self) -> bool {
        self.0.keepers.get() > 0 || self.has_idler()
    }

    /// Has [`InodeLock::wait_until`] look again.
    pub fn note_change(&self) {
        self.0.changed.notify()
    }

    /// `holds` is looked at whenever a request has come.
    pub async fn wait_until(&self, holds: impl FnMut() -> bool) {
        self.0.changed.wait_until(holds).await
    }

    fn any(&self, matches: impl Fn(&Wish) -> bool) -> bool {
        self.0.wishes.borrow().iter().filter_map(Weak::upgrade).any(|it| matches(&it))
    }

    fn advance(&self, from: Stage, to: Stage) {
        for wish in self.0.wishes.borrow().iter().filter_map(Weak::upgrade).filter(|it| it.is(from)) {
            wish.stage.set(to);
        }
        self.note_change();
    }
}

impl Wish {
    fn is(&self, stage: Stage) -> bool {
        self.stage.get() == stage
    }
}

impl Pause {
    pub fn is_on(&self) -> bool {
        self.1.is(Stage::On)
    }

    pub fn is_in_line(&self) -> bool {
        self.1.is(Stage::InLine)
    }

    /// For a wait that only another machine can end. That machine may be waiting for a pause here, so none is kept in line.
    pub async fn while_awaiting_others<T>(&self, wait: impl Future<Output = T>) -> T {
        self.1.awaits_others.set(true);
        scopeguard::defer!(self.1.awaits_others.set(false));
        if self.is_on() {
            self.0.advance(Stage::InLine, Stage::On);
        }
        wait.await
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.0.wishes.borrow_mut().retain(|it| it.as_ptr() != Rc::as_ptr(&self.1));
        self.0.note_change();
    }
}
