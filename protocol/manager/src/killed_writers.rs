//! Letting the writes of killed programs land before a job that is run again begins on their file.
//!
//! A killed program ends only once its writes are saved. But its parent may have been killed too, and have ended at once,
//! and a scheduler waits only for that. So the file's other writers are asked before it is truncated or gets a new writer.

use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_meta::SaveAbandoned;

use crate::Manager;

/// A writer answers within seconds unless its saves are making progress. A call to a dead one fails much sooner.
const SAVE_TIME_MAX: Duration = Duration::from_secs(60);
/// A writer that is silent for so long has had its lease lapse, or cannot reach this manager with its commits either.
const SILENCE_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A file with more is a shared log. Each of hundreds of appenders must not wait for all of the others.
pub(crate) const OTHERS_FOR_A_LISTING_MAX: usize = 4;

impl Manager {
    /// Does nothing if there are more than `others_max`.
    pub(crate) async fn await_killed_writers(&self, ino: Ino, newcomer: NodeId, others_max: usize) {
        let leases = self.tip(|state| state.writers(ino)).await.listed.into_iter().map(|it| it.lease);
        let others = Vec::from_iter(leases.filter(|&it| it.node != newcomer && !self.view.has_expired(it)));
        if others.len() <= others_max {
            join_all(others.into_iter().map(|lease| self.await_killed_writer(ino, lease))).await;
        }
    }

    async fn await_killed_writer(&self, ino: Ino, lease: LeaseId) {
        let limit = self.host().now() + SILENCE_TIME_MAX;
        while self.view.rpc().call(lease.node, &SaveAbandoned(ino), SAVE_TIME_MAX).await.is_err()
            && !self.view.has_expired(lease)
            && self.host().now() < limit
        {
            self.host().sleep(RETRY_PAUSE).await;
        }
    }
}
