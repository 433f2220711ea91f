//! Refusing to add metadata to a shard when one of its replicas has no room for it.
//!
//! A shortage may be brief, as when a disk has lent room to the cleaner. So changes wait through its first moments.
//! If it lasts, the node's report says so, and the council drops all history that is not pinned. Once that has given back
//! what it can, changes that find no room fail at once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, KIB};
use larkfs_host::Signal;
use larkfs_map::Retention;
use larkfs_meta::{Redirect, Refusal};

use crate::{Failure, Manager};

const ROOM_WAIT_MAX: Duration = Duration::from_secs(2);
/// The room of deleted rows comes back when each replica has compacted its database.
const TRIMMED_ROOM_TIME: Duration = Duration::from_secs(15);
/// For history that should give way, and does not.
const HISTORY_WAIT_MAX: Duration = Duration::from_secs(40);
/// Early enough for the council to know of a shortage by the time that a user does.
const REPORTED_AFTER: Duration = Duration::from_secs(1);
const ROOM_POLL: Duration = Duration::from_millis(100);
/// A brief shortage is over once there is room for a change of this size.
const ENOUGH_BYTES: usize = 64 * KIB;
/// One that was reported lasts until there is room for this much. Each checkpoint gives a little back, which the next
/// change or two would take again.
const AMPLE_BYTES: usize = 256 * KIB;

/// Whether the shard is short of room.
#[derive(Default)]
pub(crate) struct Shortage {
    since: Cell<Option<Instant>>,
    began: Signal,
    /// When old records were last deleted.
    pub trimmed_at: Cell<Option<Instant>>,
}

impl Manager {
    /// For a change that has found no room, first at `since`. Unless this fails, the change should be planned again.
    pub(crate) async fn wait_for_room(&self, since: Instant) -> Result<(), Failure> {
        let since = since.min(self.shortage.since.get().unwrap_or(since));
        if self.shortage.since.replace(Some(since)).is_none() {
            self.shortage.began.notify();
        }
        let now = self.host().now();
        let is_history_leaving =
            self.shortage.trimmed_at.get().is_some_and(|at| now - at < TRIMMED_ROOM_TIME)
                || self.view.map().catalog.snapshots.values().any(|it| it.retention != Retention::Pinned);
        if now - since >= if is_history_leaving { HISTORY_WAIT_MAX } else { ROOM_WAIT_MAX } {
            self.host().meters().add("manager_changes_refused_for_room", 1);
            return Err(Refusal::NoSpace.into());
        }
        self.host().sleep(ROOM_POLL).await;
        Ok(())
    }

    pub(crate) async fn follow_shortages(self: Rc<Self>) -> Result<(), Redirect> {
        loop {
            let since = self.shortage.began.wait_for(|| self.shortage.since.get()).await;
            let mut is_over = false;
            while !is_over && self.host().now() - since < REPORTED_AFTER {
                is_over = self.has_room_after(ROOM_POLL, ENOUGH_BYTES).await?;
            }
            if !is_over {
                tracing::warn!(shard = %self.shard, "a replica of the shard has no room for more metadata");
                self.view.update_report(|report| report.shards_without_room += 1);
                scopeguard::defer!(self.view.update_report(|report| report.shards_without_room -= 1));
                while !self.has_room_after(REPORTED_AFTER / 2, AMPLE_BYTES).await? {}
            }
            self.shortage.since.set(None);
        }
    }

    async fn has_room_after(&self, pause: Duration, bytes: usize) -> Result<bool, Redirect> {
        self.host().sleep(pause).await;
        // The followers' answers bring news of their room.
        self.barrier().await?;
        Ok(self.leader.has_room_for(bytes))
    }
}
