//! Giving out the turns at moving a directory's subdirectories, one at a time and in order of arrival.
//!
//! From level 8 a turn ends only on its holder's word, or with its lease. A new manager hears of it in its roll call.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::Shared;
use futures::{FutureExt, StreamExt};
use larkfs_base::{Ino, Level};
use larkfs_host::Budget;
use larkfs_meta::{EndMoveTurn, MoveTurnId, Redirect, TakeMoveTurn, Token, TurnReach};

use crate::Manager;

/// A turn that is not asked for again within this time may have lost its holder, or the news of its end.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const HOLDER_LOOK_INTERVAL: Duration = Duration::from_millis(500);
const WHOLE_LINE: usize = 1 << 24;

#[derive(Default)]
pub(crate) struct MoveTurns {
    /// `None` stands for the whole tree.
    lines: RefCell<BTreeMap<Option<Ino>, Rc<Budget>>>,
    wanted: RefCell<BTreeMap<MoveTurnId, Wanted>>,
    /// Those that have just been kept through a recall.
    kept: RefCell<BTreeSet<MoveTurnId>>,
}

impl MoveTurns {
    pub fn note_kept(&self, turn: MoveTurnId) {
        self.kept.borrow_mut().insert(turn);
    }
}

/// A place in line, and then the turn itself. Dropping it gives up either.
struct Wanted {
    come: Shared<oneshot::Receiver<()>>,
    renewals: mpsc::UnboundedSender<()>,
}

impl Manager {
    pub(crate) async fn take_move_turn(
        self: Rc<Self>,
        TakeMoveTurn { turn, .. }: TakeMoveTurn,
    ) -> Result<(), Redirect> {
        self.await_move_turn(turn).await;
        Ok(())
    }

    /// It lines up at once, and not only when the result is awaited.
    pub(crate) fn await_move_turn(self: &Rc<Self>, turn: MoveTurnId) -> impl Future<Output = ()> + use<> {
        let mut all = self.move_turns.wanted.borrow_mut();
        let wanted = all.entry(turn).or_insert_with(|| self.line_up(turn));
        let _or_it_has_ended = wanted.renewals.unbounded_send(());
        wanted.come.clone().map(drop)
    }

    /// Once the roll has been called, and before anybody else lines up.
    pub(crate) fn restore_move_turns(self: &Rc<Self>) {
        self.move_turns.kept.take().into_iter().for_each(|turn| drop(self.await_move_turn(turn)));
    }

    async fn is_move_turn_kept(&self, turn: MoveTurnId) -> bool {
        let lease = self.view.map().lease_of(turn.node).filter(|_| self.view.map().allows(Level(8)));
        self.recall(lease.into_iter().map(|it| (it, vec![Token::MoveTurn(turn)])).collect()).await;
        self.move_turns.kept.borrow_mut().remove(&turn)
    }

    fn line_up(self: &Rc<Self>, turn: MoveTurnId) -> Wanted {
        let mut lines = self.move_turns.lines.borrow_mut();
        lines.retain(|_, line| Rc::strong_count(line) > 1 || line.in_use() > 0);
        let (of, share) = match turn.reach {
            TurnReach::Directory => (Some(turn.dir), WHOLE_LINE),
            TurnReach::PartOfTree => (None, 1),
            TurnReach::WholeTree => (None, WHOLE_LINE),
        };
        let line = lines.entry(of).or_insert_with(|| Rc::new(Budget::new(WHOLE_LINE))).clone();
        let ((waiting, come), (renewals, mut renewed)) = (oneshot::channel(), mpsc::unbounded());
        let manager = self.clone();
        self.spawn(async move {
            let (_permit, host) = (line.take(share).await, manager.host());
            drop(waiting);
            let mut heard_at = host.now();
            while host.now() - heard_at < SILENCE_MAX || manager.is_move_turn_kept(turn).await {
                match host.timeout(HOLDER_LOOK_INTERVAL, renewed.next()).await {
                    Ok(Some(())) => heard_at = host.now(),
                    Err(_) if manager.view.map().holds_lease(turn.node) => {}
                    _ => break,
                }
            }
            manager.move_turns.wanted.borrow_mut().remove(&turn);
        });
        Wanted { come: come.shared(), renewals }
    }

    pub(crate) async fn end_move_turn(
        self: Rc<Self>,
        EndMoveTurn { turn, .. }: EndMoveTurn,
    ) -> Result<(), Redirect> {
        self.move_turns.wanted.borrow_mut().remove(&turn);
        Ok(())
    }
}
