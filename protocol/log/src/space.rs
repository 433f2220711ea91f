//! Space as users see it, and what happens when it runs out.
//!
//! A save that finds no room waits, which is how writers are slowed to the cleaner's pace. Without garbage
//! enough for that to help, it soon fails.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::{Instant, SEGMENT_BYTES_MAX};
use larkfs_map::Standing;

use crate::{Log, SaveError, disk_bytes_for, full_width};

/// How often a save that waits for room looks again, at least.
pub(crate) const ROOM_POLL: Duration = Duration::from_millis(100);
const PATIENCE_FOR_WIDTH: Duration = Duration::from_millis(400);
/// A stripe of any width is better than a failure, but mirrors take three times the room of their data.
const PATIENCE_FOR_PARITY: Duration = Duration::from_millis(1500);
/// Within this time, files that have just been deleted are free.
const PATIENCE_WITH_DELETES: Duration = Duration::from_secs(2);
/// The same, if the deletes have to wait for the lease of a dead node to end.
const PATIENCE_WITH_CHURN: Duration = Duration::from_millis(2500);
/// A single report that finds too little garbage fails no save, however long that has waited for the cleaner.
const HOPELESS_TIME_MIN: Duration = Duration::from_millis(500);
/// For a cleaner that reports enough garbage and cannot collect it.
const PATIENCE_WITH_CLEANER: Duration = Duration::from_secs(40);
/// Of the capacity. Less is spread so thinly that it comes back at a trickle.
const GARBAGE_WORTH_A_WAIT_PERMILLE: u64 = 15;
const NEARLY_FULL_FREE_PERCENT: u64 = 8;
/// Other nodes are saving too, and the figure for the free space is a little old.
const MARGIN_PERCENT: u64 = 2;
const MARGIN_BYTES_MAX: u64 = 16 << 30;
/// By then a save that waits for the cleaner is as urgent as it gets. It is short because a program's save may
/// wait for several segments in a row, and for a failover in between.
const SENIORITY_TIME: Duration = Duration::from_millis(600);
/// A file that has not had to wait for this long starts again as a newcomer. It outlasts a failover.
const SENIORITY_MEMORY: Duration = Duration::from_secs(3);
/// Any more, and those that have waited would all rush at the same room and be refused.
const URGENCY_MAX: f64 = 0.9;
/// A node that is back still holds what was deleted while it was away, and nobody counts that as garbage. Within this
/// time its sweep has begun to free it.
const PATIENCE_WITH_SWEEP: Duration = Duration::from_secs(12);
/// After this long with no save to test it, the cluster is no longer taken to be full.
const VERDICT_LIFETIME: Duration = Duration::from_secs(1);

/// In bytes of large files, after parity and reserve, with garbage counted as free. It is a little old.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UserSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// How senior a file's saves have become by waiting for room, and when. On a full cluster each write is saved by itself,
/// and a program would otherwise go to the back of the line with every one of them.
#[derive(Default)]
pub struct Seniority(Cell<(Duration, Instant)>);

impl Seniority {
    fn get(&self, now: Instant) -> Duration {
        let (seniority, at) = self.0.get();
        if now - at < SENIORITY_MEMORY { seniority } else { Duration::ZERO }
    }
}

/// One save's wait for room.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wait {
    began: Instant,
    /// Since when this node has been able to tell whether there is room. Its patience runs from then.
    in_touch_since: Instant,
    last: Instant,
    /// The part of it in which the cluster did not seem able to make room.
    hopeless: Duration,
    /// The part in which it did, or had room on other disks than those that the stripe needs.
    seniority: Duration,
    /// Whether to do without the members that are full, at the price of a narrower stripe.
    pub may_narrow: bool,
    /// Whether to do without any number of them.
    pub may_mirror: bool,
}

impl Wait {
    /// For a save that has been waiting for nodes, and not for room.
    pub fn with_new_patience(self, now: Instant) -> Wait {
        Wait { in_touch_since: now, last: now, hopeless: Duration::ZERO, ..self }
    }

    /// Long enough to settle for a worse stripe.
    pub fn is_long(self) -> bool {
        self.last - self.began > PATIENCE_FOR_WIDTH
    }

    /// Those that have waited longer may fill the disks further, so room that comes free goes to them first,
    /// though there is no queue. That holds only if they may go further by more than a fragment.
    pub fn urgency(self) -> f64 {
        self.seniority.div_duration_f64(SENIORITY_TIME).min(1.0) * URGENCY_MAX
    }
}

impl Log {
    /// After a cold start, some disks or all have yet to report. They are taken to be like the rest, or else empty.
    pub fn space(&self) -> UserSpace {
        let (map, heard) = (self.0.view.map(), self.0.view.cluster_space());
        let configured_bytes = self.configured_bytes();
        let [total, free] = match heard.configured_bytes {
            0 => [configured_bytes; 2],
            part => [heard.fillable_bytes(), self.free_disk_bytes()]
                .map(|bytes| bytes as f64 * (configured_bytes / part as f64).max(1.0)),
        };
        let data_share =
            SEGMENT_BYTES_MAX as f64 / disk_bytes_for(SEGMENT_BYTES_MAX, full_width(&map)) as f64;
        UserSpace { total_bytes: (total * data_share) as u64, free_bytes: (free * data_share) as u64 }
    }

    /// If so, writes and creates should fail at once. It clears by itself.
    pub fn is_full(&self) -> bool {
        self.0.failed_for_room.get().is_some_and(|at| self.0.view.host().now() - at < VERDICT_LIFETIME)
    }

    /// While this is set, a save that finds no room waits for some. The disks do not report such room as garbage.
    pub fn expect_remnants_freed(&self, is_expected: bool) {
        self.0.expects_remnants_freed.set(is_expected);
    }

    /// Whether saves of so many bytes are likely to succeed. Nothing is set aside for them, so that is no promise.
    pub fn expects_room_for(&self, bytes: usize) -> bool {
        let UserSpace { total_bytes, free_bytes } = self.space();
        let margin_bytes = (total_bytes / 100 * MARGIN_PERCENT).min(MARGIN_BYTES_MAX);
        self.0.failed_for_room.get().is_none() && free_bytes > margin_bytes + bytes as u64
    }

    /// Whether live data leaves so little room on the nodes that are up that they should not take over the share
    /// of a node that is down.
    pub(crate) fn is_nearly_full(&self) -> bool {
        self.free_disk_bytes() < self.0.view.cluster_space().fillable_bytes() / 100 * NEARLY_FULL_FREE_PERCENT
    }

    fn free_disk_bytes(&self) -> u64 {
        let (disks, garbage_bytes) = (self.0.view.cluster_space(), self.0.view.cluster_reclaimable_bytes());
        // Managers count the garbage on all disks, but only the disks that are up count as used.
        let share_up = (disks.configured_bytes as f64 / self.configured_bytes()).min(1.0);
        let live_bytes = disks.used_bytes.saturating_sub((garbage_bytes as f64 * share_up) as u64);
        disks.fillable_bytes().saturating_sub(live_bytes)
    }

    fn configured_bytes(&self) -> f64 {
        let map = self.0.view.map();
        let members = map.members.values().filter(|member| member.standing == Standing::Serving);
        members.map(|member| member.capacity_bytes as f64).sum()
    }

    /// For a save that has found no room, perhaps not for the first time. Fails unless it should wait for some.
    pub(crate) fn wait_for_room(
        &self,
        bytes: usize,
        so_far: Option<Wait>,
        of_file: &Seniority,
    ) -> Result<Wait, SaveError> {
        let (host, now) = (self.0.view.host(), self.0.view.host().now());
        let mut wait = so_far.unwrap_or(Wait { began: now, ..Wait::default() }.with_new_patience(now));
        let is_cut_off = self.is_cut_off();
        if is_cut_off {
            wait = wait.with_new_patience(now);
        }
        let (pause, may_get_room) = (now - wait.last, self.may_get_room(bytes));
        if !may_get_room {
            wait.hopeless += pause;
        }
        let is_churning = self.is_churning();
        if may_get_room || is_churning || self.free_disk_bytes() > 0 {
            wait.seniority += pause;
        }
        wait.seniority = wait.seniority.max(of_file.get(now));
        of_file.0.set((wait.seniority, now));
        host.meters().add("log_waits_for_space", 1);
        let patience = if is_churning { PATIENCE_WITH_CHURN } else { PATIENCE_WITH_DELETES };
        let waited = now - wait.in_touch_since;
        let has_waited_enough = waited >= patience && wait.hopeless >= HOPELESS_TIME_MIN;
        if !may_get_room && (has_waited_enough || self.is_full() && !is_cut_off)
            || waited >= PATIENCE_WITH_CLEANER
        {
            tracing::debug!(waited = ?(now - wait.began), space = ?self.0.view.cluster_space(),
                garbage_bytes = self.0.view.cluster_garbage().bytes, "a save has found no room");
            self.0.failed_for_room.set(Some(now));
            return Err(SaveError::NoSpace);
        }
        wait.last = now;
        let disks = self.0.view.cluster_space();
        let may_narrow = wait.is_long() && self.has_room_within(disks.usable_bytes);
        // Unequal disks are filled by nothing but narrow stripes.
        let may_mirror = may_narrow && (disks.stranded_bytes > 0 || now - wait.began >= PATIENCE_FOR_PARITY);
        Ok(Wait { may_narrow, may_mirror, ..wait })
    }

    /// Whether this node's figures are old, or the room that they show may be on nodes that only it cannot reach.
    fn is_cut_off(&self) -> bool {
        let (view, map) = (&self.0.view, self.0.view.map());
        view.valid_lease().is_none()
            || self.has_room_within(view.cluster_space().fillable_bytes())
                && map.members.keys().any(|&node| map.is_up(node) && !view.is_responsive(node))
    }

    /// Whether there is garbage to collect, or room that may come within reach as slots move or nodes return.
    fn may_get_room(&self, bytes: usize) -> bool {
        let (view, map) = (&self.0.view, self.0.view.map());
        let mut slots = map.groups.iter().flat_map(|group| &group.slots);
        let (disks, garbage_bytes) = (view.cluster_space(), view.cluster_reclaimable_bytes());
        let is_sweep_due = view.last_return().is_some_and(|at| view.host().now() - at < PATIENCE_WITH_SWEEP);
        // What has been borrowed from the reserve is paid back first.
        let needed_bytes = disks.stored_bytes().saturating_add(disk_bytes_for(bytes, full_width(&map)));
        garbage_bytes
            > needed_bytes.saturating_sub(disks.fillable_bytes()).max(
                disks.capacity_bytes.saturating_sub(disks.stranded_bytes) / 1000
                    * GARBAGE_WORTH_A_WAIT_PERMILLE,
            )
            || self.0.expects_remnants_freed.get()
            || self.has_room_within(disks.fillable_bytes())
                && (is_sweep_due
                    || slots
                        .any(|slot| slot.previous.is_some() || !slot.is_vacant() && !map.is_up(slot.node)))
    }

    /// Whether the live data would fit but for files that have probably been deleted already. Their room takes a
    /// second or two to come free, and until then saves may borrow it from the reserve.
    fn is_churning(&self) -> bool {
        let disks = self.0.view.cluster_space();
        disks.freed_bytes > self.0.view.cluster_live_bytes().saturating_sub(disks.fillable_bytes())
    }

    /// Whether the disks have a fair part of `limit_bytes` free, wherever that may be.
    fn has_room_within(&self, limit_bytes: u64) -> bool {
        let disks = self.0.view.cluster_space();
        limit_bytes.saturating_sub(disks.used_bytes)
            > disks.capacity_bytes.saturating_sub(disks.stranded_bytes) / 25
    }
}
