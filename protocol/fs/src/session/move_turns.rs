//! Asking managers for a turn at moving directories.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use larkfs_base::{Ino, LeaseId, Level, ShardId};
use larkfs_meta::{EndMoveTurn, MoveTurnId, Query, TakeMoveTurn, Token, TurnReach};

use super::Session;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// A place in line, and then the turn itself. Dropping it gives up either.
pub struct MoveTurn {
    come: Shared<oneshot::Receiver<()>>,
    _wanted: oneshot::Sender<()>,
}

impl MoveTurn {
    pub fn come(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.come.clone().map(drop)
    }
}

/// The turns that this node has asked for, each with the lease under which it has come.
#[derive(Default)]
pub(super) struct OwnTurns(RefCell<BTreeMap<MoveTurnId, Option<LeaseId>>>);

impl OwnTurns {
    /// For the answer to a recall. A grant may be on its way, but one from an earlier term will not be taken.
    pub fn kept(&self, shard: ShardId, recalled: &[Token], lease: Option<LeaseId>) -> Vec<Token> {
        let is_kept = |&(turn, came_under): &(&MoveTurnId, &Option<LeaseId>)| match recalled {
            [] => turn.dir.shard() == shard && came_under.is_some() && *came_under == lease,
            _ => recalled.contains(&Token::MoveTurn(*turn)),
        };
        self.0.borrow().iter().filter(is_kept).map(|(turn, _)| Token::MoveTurn(*turn)).collect()
    }
}

impl Session {
    /// A mover that has the root's turn keeps the whole tree's from all others. Any other needs a part of that.
    pub fn take_move_turn(&self, dirs: BTreeSet<Ino>) -> MoveTurn {
        let needs_part = !dirs.contains(&Ino::ROOT) && self.view().map().allows(Level(8));
        let part = needs_part.then_some((Ino::ROOT, TurnReach::PartOfTree));
        self.line_up(part.into_iter().chain(dirs.into_iter().map(|it| (it, TurnReach::Directory))).collect())
    }

    pub fn take_every_move_turn(&self) -> Option<MoveTurn> {
        let lines = [TurnReach::Directory, TurnReach::WholeTree].map(|reach| (Ino::ROOT, reach));
        self.view().map().allows(Level(8)).then(|| self.line_up(lines.into()))
    }

    /// All nodes stand in the lines in the same order, so no two wait for each other.
    fn line_up(&self, lines: Vec<(Ino, TurnReach)>) -> MoveTurn {
        let ((waiting, come), (_wanted, given_up)) = (oneshot::channel(), oneshot::channel());
        let (session, given_up) = (self.clone(), given_up.shared());
        let (node, number) = (self.view().me(), self.0.files.new_handle().0);
        self.host().spawn(async move {
            for (dir, reach) in lines.into_iter().take_while(|_| given_up.clone().now_or_never().is_none()) {
                let (has_come, come) = oneshot::channel();
                let turn = MoveTurnId { dir, node, number, reach };
                session.host().spawn(session.clone().hold_move_turn(turn, has_come, given_up.clone()));
                let _is_only_dropped = come.await;
            }
            drop(waiting);
        });
        MoveTurn { come: come.shared(), _wanted }
    }

    async fn hold_move_turn(
        self,
        turn: MoveTurnId,
        has_come: oneshot::Sender<()>,
        given_up: Shared<oneshot::Receiver<()>>,
    ) {
        let (shard, own, router) = (turn.dir.shard(), &self.0.move_turns.0, &self.0.router);
        let take = || router.call(shard, move |complaint| TakeMoveTurn { turn, complaint });
        let _on_roll = self.begin_call(shard, false).await;
        if self.view().map().allows(Level(8)) {
            own.borrow_mut().insert(turn, None);
            self.ask(Query::MoveTurn(turn)).await;
            own.borrow_mut().insert(turn, self.0.lease.get());
        } else {
            let _is_only_advice = take().await;
        }
        drop(has_come);
        while self.host().timeout(RENEWAL_INTERVAL, given_up.clone()).await.is_err() {
            let _or_it_is_recalled = take().await;
        }
        own.borrow_mut().remove(&turn);
        let _or_it_is_recalled = router.call(shard, |complaint| EndMoveTurn { turn, complaint }).await;
    }
}
