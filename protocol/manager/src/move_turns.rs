//! Giving out the turns at moving a directory's subdirectories, one at a time and in order of arrival.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::Ino;
use larkfs_host::Budget;
use larkfs_meta::{EndMoveTurn, MoveTurnId, Redirect, TakeMoveTurn};

use crate::Manager;

/// A mover that takes longer is dead, or is waiting for a dead node. The others need not wait for that too.
const TURN_TIME_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct MoveTurns {
    lines: RefCell<BTreeMap<Ino, Rc<Budget>>>,
    /// Dropping one ends that turn.
    running: RefCell<BTreeMap<MoveTurnId, oneshot::Sender<()>>>,
}

impl Manager {
    pub(crate) async fn take_move_turn(
        self: Rc<Self>,
        TakeMoveTurn { turn, .. }: TakeMoveTurn,
    ) -> Result<(), Redirect> {
        let MoveTurns { lines, running } = &self.move_turns;
        lines.borrow_mut().retain(|_, line| Rc::strong_count(line) > 1 || line.in_use() > 0);
        let line = lines.borrow_mut().entry(turn.dir).or_insert_with(|| Rc::new(Budget::new(1))).clone();
        let (permit, (end, ended)) = (line.take(1).await, oneshot::channel());
        running.borrow_mut().insert(turn, end);
        let manager = self.clone();
        self.spawn(async move {
            let _or_it_has_run_out = manager.host().timeout(TURN_TIME_MAX, ended).await;
            manager.move_turns.running.borrow_mut().remove(&turn);
            drop(permit)
        });
        Ok(())
    }

    pub(crate) async fn end_move_turn(
        self: Rc<Self>,
        EndMoveTurn { turn, .. }: EndMoveTurn,
    ) -> Result<(), Redirect> {
        self.move_turns.running.borrow_mut().remove(&turn);
        Ok(())
    }
}
