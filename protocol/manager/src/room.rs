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
use larkfs_map::{Holdings, Retention, ShortShard};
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
/// A change that has not looked again by then has found room, or given up.
const WAITING_MEMORY: Duration = Duration::from_millis(500);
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
    /// What that is a share of, while they are being weighed.
    table_bytes: Cell<Option<u64>>,
    /// When a change last found no room.
    waited_at: Cell<Option<Instant>>,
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
        self.shortage.waited_at.set(Some(now));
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

    fn is_change_waiting(&self) -> bool {
        self.shortage.waited_at.get().is_some_and(|at| self.host().now() - at < WAITING_MEMORY)
    }

    /// `None` unless it is short of room.
    pub(crate) fn as_short_shard(&self, old_records: Holdings) -> Option<ShortShard> {
        let percent = u64::from(self.view.map().catalog.reserve_percent());
        let reserve_bytes = self.shortage.table_bytes.get()? / 100 * percent;
        Some(ShortShard { old_records, reserve_bytes, is_change_waiting: self.is_change_waiting() })
    }

    /// Throughout a shortage, reports whether the old records that no pinned snapshot has exceed their reserve.
    async fn weigh_old_records(self: Rc<Self>) {
        self.view.map_changed().wait_until(|| self.view.map().allows(Level(8))).await;
        // Whether it has a surplus, and whether a change waits for that.
        let report = |was: [bool; 2], is: [bool; 2]| {
            self.view.update_report(|it| {
                let counts = [&mut it.history.shards_with_surplus, &mut it.history.shards_waiting];
                for ((count, was), is) in counts.into_iter().zip(was).zip(is) {
                    *count = *count - u32::from(was) + u32::from(is);
                }
            })
        };
        let mut reported = scopeguard::guard([false; 2], |was| report(was, [false; 2]));
        scopeguard::defer!(self.shortage.table_bytes.set(None));
        loop {
            // Or the reserve would shrink with each deletion, until the older history was a surplus too.
            self.shortage.table_bytes.update(|largest| largest.max(Some(self.table_bytes())));
            let (began, records) = (self.host().now(), self.weigh().await.records);
            let exceeds =
                |it: ShortShard| it.old_records.droppable_bytes(&self.view.map().catalog) > it.reserve_bytes;
            let has_surplus = self.as_short_shard(records).is_some_and(exceeds)
                && !larkfs_base::planted("history-keeps-its-metadata");
            self.shortage.keeps_history.set(!has_surplus);
            let news =
                [has_surplus, has_surplus && self.is_change_waiting() && self.view.map().allows(Level(9))];
            report(std::mem::replace(&mut reported, news), news);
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

    async fn has_room_after(&self, pause: Duration, bytes: usize) -> Result<bool, Redirect> {
        self.host().sleep(pause).await;
        // The followers' answers bring news of their room.
        self.barrier().await?;
        Ok(self.leader.has_room_for(bytes))
    }
}
