//! Refusing to add metadata to a shard when one of its replicas has no room for it.
//!
//! A shortage may be brief, as when a disk has lent room to the cleaner. So changes wait through its first moments.
//! If it lasts, the node's report says so. It also says whether the shard's old records exceed their reserve, and the council
//! drops snapshots until they do not. Once that has given back what it can, changes that find no room fail at once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, KIB, Level};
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
/// Measuring the old records takes a fifth of the time at most.
const WEIGHING_REST_FACTOR: u32 = 4;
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
    /// Whether the shard's old records are known to be within their reserve.
    keeps_history: Cell<bool>,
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
                || !self.shortage.keeps_history.get() && self.has_unpinned_snapshots();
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
                let _weighing = self.host().spawn_scoped(self.clone().weigh_old_records());
                while !self.has_room_after(REPORTED_AFTER / 2, AMPLE_BYTES).await? {}
            }
            self.shortage.since.set(None);
            self.shortage.keeps_history.set(false);
        }
    }

    fn has_unpinned_snapshots(&self) -> bool {
        self.view.map().catalog.snapshots.values().any(|it| it.retention != Retention::Pinned)
    }

    /// Throughout a shortage, reports whether the old records exceed their reserve. That is no more than they have at first,
    /// so that deleting makes room.
    async fn weigh_old_records(self: Rc<Self>) {
        self.view.map_changed().wait_until(|| self.view.map().allows(Level(8))).await;
        let report = |was: bool, is: bool| {
            self.view.update_report(|it| {
                it.history.shards_with_surplus =
                    it.history.shards_with_surplus - u32::from(was) + u32::from(is)
            })
        };
        let (mut reported, mut first_bytes) = (scopeguard::guard(false, |was| report(was, false)), None);
        let mut table_bytes = 0;
        loop {
            // Or the reserve would shrink with each deletion, until the older history was a surplus too.
            table_bytes = self.table_bytes().max(table_bytes);
            let percent = u64::from(self.view.map().catalog.reserve_percent());
            let (began, reserve_bytes) = (self.host().now(), table_bytes / 100 * percent);
            let bytes = self.measure_old_records(reserve_bytes).await;
            let kept_bytes = reserve_bytes.min(*first_bytes.get_or_insert(bytes) + ENOUGH_BYTES as u64);
            let has_surplus = bytes > kept_bytes
                && self.has_unpinned_snapshots()
                && !larkfs_base::planted("history-keeps-its-metadata");
            self.shortage.keeps_history.set(!has_surplus);
            report(std::mem::replace(&mut reported, has_surplus), has_surplus);
            self.host().sleep(2 * ROOM_POLL + (self.host().now() - began) * WEIGHING_REST_FACTOR).await;
        }
    }

    /// What the reserve is a share of. A small shard may keep as much as an average one, since it is not what has filled the disk.
    fn table_bytes(&self) -> u64 {
        let (map, space) = (self.view.map(), self.view.report().space);
        let replicas = map.shards.iter().filter(|it| it.replicas.contains(&self.view.replica())).count();
        let mean_bytes = (space.metadata_bytes + space.capacity_bytes / 100) / replicas.max(1) as u64;
        self.leader.stored_bytes().max(mean_bytes)
    }

    /// It stops once they exceed `enough_bytes`.
    async fn measure_old_records(&self, enough_bytes: u64) -> u64 {
        let (mut bytes, mut from) = (0, None);
        loop {
            let (more, next) = self.applied(|state| state.measure_old_records(from.as_ref())).await;
            (bytes, from) = (bytes + more, next);
            if from.is_none() || bytes > enough_bytes {
                return bytes;
            }
            self.host().give_way().await;
        }
    }

    async fn has_room_after(&self, pause: Duration, bytes: usize) -> Result<bool, Redirect> {
        self.host().sleep(pause).await;
        // The followers' answers bring news of their room.
        self.barrier().await?;
        Ok(self.leader.has_room_for(bytes))
    }
}
