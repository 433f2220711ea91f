//! Asking managers for a turn at moving directories.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, join_all};
use larkfs_base::Ino;
use larkfs_meta::{EndMoveTurn, MoveTurnId, TakeMoveTurn};

use super::Session;

/// A place in line, and then the turn itself. Dropping it gives up either.
pub struct MoveTurn {
    come: Shared<oneshot::Receiver<()>>,
    _wanted: oneshot::Receiver<()>,
}

impl MoveTurn {
    pub fn come(&self) -> impl Future<Output = ()> + Unpin + use<> {
        self.come.clone().map(drop)
    }
}

impl Session {
    /// All nodes ask for the directories in the same order, so no two wait for each other.
    pub fn take_move_turn(&self, dirs: BTreeSet<Ino>) -> MoveTurn {
        let ((waiting, come), (mut wanted, _wanted)) = (oneshot::channel(), oneshot::channel());
        let (state, node, number) = (self.0.clone(), self.view().me(), self.0.files.new_handle().0);
        self.host().spawn(async move {
            let (router, mut taken) = (&state.router, Vec::new());
            for dir in dirs.into_iter().take_while(|_| !wanted.is_canceled()) {
                let turn = MoveTurnId { dir, node, number };
                let _is_only_advice =
                    router.call(dir.shard(), |complaint| TakeMoveTurn { turn, complaint }).await;
                taken.push(turn);
            }
            drop(waiting);
            wanted.cancellation().await;
            let end = |turn: MoveTurnId| {
                router.call(turn.dir.shard(), move |complaint| EndMoveTurn { turn, complaint })
            };
            join_all(taken.into_iter().map(end)).await;
        });
        MoveTurn { come: come.shared(), _wanted }
    }
}
