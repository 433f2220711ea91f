//! A planned restart, as the cluster sees it: a stop in the node's turn, during which nobody else is given its locks.

use std::time::Duration;

use larkfs_map::{Petition, PetitionError, View};

use crate::Node;

const SAVING_TIME_MAX: Duration = Duration::from_secs(20);
const ELECTION_TIME_MAX: Duration = Duration::from_secs(3);
const ASKING_PAUSE: Duration = Duration::from_millis(20);

impl Node {
    /// Says what to wait for, unless the node can restart now. It goes on working either way.
    pub async fn prepare_for_restart(&self, needs_turn: bool) -> Result<(), String> {
        let view = self.view();
        view.valid_lease().ok_or("wait for this node to reach its cluster")?;
        // A stop would give up the writes that it could not save.
        match view.host().timeout(SAVING_TIME_MAX, self.0.client.sync()).await {
            Ok(Ok(())) if needs_turn => {
                self.operator().take_turns(vec![view.me()]).await.map_err(|it| it.to_string())
            }
            Ok(Ok(())) => Ok(()),
            Ok(Err(error)) => Err(format!("this node has writes that it cannot save: {error}")),
            Err(_) => Err("wait for this node to save its writes".into()),
        }
    }

    /// Comes just before the node [leaves](Node::leave).
    pub async fn reserve_locks(&self) -> Result<(), PetitionError> {
        let lease = self.view().lease().ok_or(PetitionError::NoLeader)?.id;
        insist(self.view(), Petition::Restarting(lease, true)).await
    }

    pub(crate) fn finish_restart(&self) {
        let (view, client) = (self.view().clone(), self.fs());
        if view.map().members.get(&view.me()).is_some_and(|me| me.is_restarting) {
            self.view().host().spawn(async move {
                let finished = Petition::Restarting(client.await_inherited_locks().await, false);
                let _or_its_time_runs_out = insist(&view, finished).await;
            });
        }
    }
}

/// The chair may be restarting too.
async fn insist(view: &View, petition: Petition) -> Result<(), PetitionError> {
    let (host, began) = (view.host(), view.host().now());
    loop {
        match view.petition(&petition).await {
            Err(PetitionError::NoLeader) if host.now() - began < ELECTION_TIME_MAX => {
                host.sleep(ASKING_PAUSE).await
            }
            ruling => return ruling,
        }
    }
}
