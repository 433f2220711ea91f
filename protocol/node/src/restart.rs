//! A planned restart, as the cluster sees it: a stop in the node's turn, during which nobody else is given its locks.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_fs::Client;
use larkfs_map::{Petition, PetitionError, View};

use crate::Node;

const SAVING_TIME_MAX: Duration = Duration::from_secs(20);
/// The council keeps a reservation for ten seconds, and the rest of those are for the next process to start in.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

impl Node {
    /// Says what to wait for, unless the node can restart now. It goes on working either way.
    pub async fn prepare_for_restart(&self, needs_turn: bool) -> Result<(), String> {
        let view = self.view();
        view.valid_lease().ok_or("wait for this node to reach its cluster")?;
        if needs_turn {
            self.operator().take_turns(vec![view.me()]).await.map_err(|why| why.to_string())?;
        }
        // A stop would give up the writes that it could not save.
        let why = match self.with_locks_reserved(view.host().timeout(SAVING_TIME_MAX, self.fs().sync())).await
        {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => format!("this node has writes that it cannot save: {error}"),
            Err(_) => "wait for this node to save its writes".into(),
        };
        let _or_it_runs_out = view.petition(&Petition::GiveUpTurns(vec![view.me()])).await;
        let _or_it_runs_out = set_reservation(view, false).await;
        Err(why)
    }

    /// For the saving before a restart, which may overload the machine so that it loses its lease. It begins once the council has
    /// answered.
    pub async fn with_locks_reserved<T>(&self, work: impl Future<Output = T>) -> T {
        let (view, host) = (self.view(), self.view().host());
        let _or_it_is_asked_again = host.timeout(RENEWAL_INTERVAL, self.reserve_locks()).await;
        select(pin!(work), pin!(keep_reserving(view, || true))).await.factor_first().0
    }

    /// Comes just before the node [leaves](Node::leave).
    pub async fn reserve_locks(&self) -> Result<(), PetitionError> {
        set_reservation(self.view(), true).await
    }
}

async fn set_reservation(view: &View, is_wanted: bool) -> Result<(), PetitionError> {
    let lease = view.lease().ok_or(PetitionError::NoLeader)?.id;
    view.insist(&Petition::Restarting(lease, is_wanted)).await
}

async fn keep_reserving<T>(view: &View, mut is_wanted: impl FnMut() -> bool) -> T {
    loop {
        view.host().sleep(RENEWAL_INTERVAL).await;
        if is_wanted() {
            let _or_it_is_asked_again = set_reservation(view, true).await;
        }
    }
}

pub(crate) fn is_under_way(view: &View) -> bool {
    view.map().members.get(&view.me()).is_some_and(|me| me.is_restarting)
}

pub(crate) async fn finish(view: View, client: Client) {
    // Locks whose manager does not answer must not keep the reservation for good.
    let mut in_doubt = usize::MAX;
    let is_getting_on = || std::mem::replace(&mut in_doubt, client.locks_in_doubt()) > in_doubt;
    let reclaimed = async {
        select(pin!(client.await_inherited_locks()), pin!(keep_reserving(&view, is_getting_on)))
            .await
            .factor_first()
            .0
    };
    let finished = Petition::Restarting(reclaimed.await, false);
    let _or_its_time_runs_out = view.insist(&finished).await;
}
