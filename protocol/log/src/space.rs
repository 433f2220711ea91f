//! Space as users see it, and what happens when it runs out.
//!
//! One rule decides what becomes of a save that finds no room: **it waits while the nodes report that enough room is
//! coming.** That is how writers are slowed to the cleaner's pace. Otherwise it fails, as soon as those reports are newer
//! than any delete that came before it. It may borrow from the reserve only while the live data fits without that,
//! or to replace what has been deleted since a refusal.
//!
//! **Bytes that `write` has accepted have room.** A node accepts no more than its share of what is free, and counts on no garbage
//! for that. If others take that room first, those bytes borrow at once, and from a part of the reserve that no other save can reach.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::{Instant, Level, SEGMENT_BYTES_MAX, lease_times};
use larkfs_map::{Slot, Standing};
use larkfs_store::room_for_users;

use crate::place::Unplaced;
use crate::{Claim, Log, SaveError, disk_bytes_for, full_width};

/// How often a save that waits for room looks again, at least.
pub(crate) const ROOM_POLL: Duration = Duration::from_millis(100);
/// A save that has not looked again by then has found room, or given up.
const WAITING_MEMORY: Duration = Duration::from_millis(500);
const PATIENCE_FOR_WIDTH: Duration = Duration::from_millis(400);
/// A stripe of any width is better than a failure, but mirrors take three times the room of their data.
const PATIENCE_FOR_PARITY: Duration = Duration::from_millis(1500);
/// Within this time, the room of a file that has just been deleted shows in the reports.
const DELETE_NEWS_TIME: Duration = Duration::from_millis(2200);
/// It outlasts a failover, and the moves that follow when a node is given up.
const COUNT_LIFETIME: Duration = Duration::from_secs(15);
/// For room that is reported to be coming, and does not.
const WAIT_MAX: Duration = Duration::from_secs(40);
/// Of the capacity. Less is spread so thinly that it comes back at a trickle.
const ROOM_WORTH_A_WAIT_PERMILLE: u64 = 15;
/// Of what users may fill. It is well within the last percent, in which `df` and status show the cluster as full.
const LAST_ROOM_PERMILLE: u64 = 5;
const NEARLY_FULL_FREE_PERCENT: u64 = 8;
/// Other nodes are saving too, and the figure for the free space is a little old.
const MARGIN_PERCENT: u64 = 2;
const MARGIN_BYTES_MAX: u64 = 16 << 30;
/// A node accepts only this part of an even share of what is free, since faster ones go on writing while it saves.
const SHARE_DIVISOR: u64 = 4;
/// By then a save that waits for the cleaner is as urgent as it gets. It is short because a program's save may
/// wait for several segments in a row, and for a failover in between.
const SENIORITY_TIME: Duration = Duration::from_millis(600);
/// A file that has not had to wait for this long starts again as a newcomer. It outlasts a failover.
const SENIORITY_MEMORY: Duration = Duration::from_secs(3);
/// Any more, and those that have waited would all rush at the same room and be refused. The rest is for accepted bytes.
const URGENCY_MAX: f64 = 0.9;
/// After this long with no save to test it, the cluster is no longer taken to be full.
const VERDICT_LIFETIME: Duration = Duration::from_secs(1);

/// In bytes of large files, after parity and both the stores' and the history's reserve, with garbage counted as free. It is a little old.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UserSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// How senior a file's saves have become by waiting for room, and when. On a full cluster each write is saved by itself,
/// and a program would otherwise go to the back of the line with every one of them.
#[derive(Default)]
pub struct Seniority {
    earned: Cell<(Duration, Instant)>,
    /// From [`Log::until_refused`]. The file's next save goes on with it.
    begun: Cell<Option<Wait>>,
}

impl Seniority {
    fn get(&self, now: Instant) -> Duration {
        let (seniority, at) = self.earned.get();
        if now - at < SENIORITY_MEMORY { seniority } else { Duration::ZERO }
    }

    pub(crate) fn take_wait(&self, now: Instant) -> Option<Wait> {
        self.begun.take().filter(|wait| now - wait.last < SENIORITY_MEMORY)
    }
}

/// One save's wait for room.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wait {
    began: Instant,
    /// Since when this node has been able to tell whether there is room. Its patience runs from then.
    in_touch_since: Instant,
    last: Instant,
    /// When room was last reported to be coming.
    hoped_at: Option<Instant>,
    /// How long it, and the saves of its file before it, have waited.
    seniority: Duration,
    may_borrow: bool,
    /// Its bytes were accepted, and the room that was expected for them has gone.
    is_owed_room: bool,
    /// Whether to do without the members that are full, at the price of a narrower stripe.
    pub may_narrow: bool,
    /// Whether to do without any number of them.
    pub may_mirror: bool,
}

impl Wait {
    /// For a save that has been waiting for nodes and not for room, or whose bytes have only now been accepted.
    pub fn with_new_patience(self, now: Instant) -> Wait {
        Wait { in_touch_since: now, last: now, ..self }
    }

    /// Long enough to settle for a worse stripe.
    pub fn is_long(self) -> bool {
        self.last - self.began > PATIENCE_FOR_WIDTH
    }

    /// Those that have waited longer may fill the disks further, so room that comes free goes to them first,
    /// though there is no queue. That holds only if they may go further by more than a fragment.
    pub fn urgency(self) -> f64 {
        let urgency = self.seniority.div_duration_f64(SENIORITY_TIME).min(1.0) * URGENCY_MAX;
        match (self.is_owed_room, self.may_borrow) {
            (true, _) => 1.0,
            (false, true) => urgency,
            (false, false) => 0.0,
        }
    }
}

impl Log {
    /// After a cold start, some disks or all have yet to report. They are taken to be like the rest, or else empty.
    pub fn space(&self) -> UserSpace {
        self.space_with(self.free_disk_bytes())
    }

    fn space_with(&self, free_disk_bytes: u64) -> UserSpace {
        let (map, heard) = (self.0.view.map(), self.0.view.cluster_space());
        let configured_bytes = self.0.view.totals().configured_bytes;
        let [all, free] = match heard.configured_bytes {
            0 => [configured_bytes; 2],
            part => [heard.unstranded_bytes(), free_disk_bytes]
                .map(|bytes| bytes as f64 * (configured_bytes / part as f64).max(1.0)),
        };
        let total = all * (1.0 - self.0.view.set_aside_share());
        let free = free.min(total);
        let data_share =
            SEGMENT_BYTES_MAX as f64 / disk_bytes_for(SEGMENT_BYTES_MAX, full_width(&map)) as f64;
        UserSpace { total_bytes: (total * data_share) as u64, free_bytes: (free * data_share) as u64 }
    }

    /// If so, writes and creates should fail at once. It clears by itself.
    pub fn is_full(&self) -> bool {
        let verdict = self.0.failed_for_room.get().filter(|&at| at >= self.0.delete_shows_at.get());
        verdict.is_some_and(|at| self.0.view.host().now() - at < VERDICT_LIFETIME)
    }

    /// This node has deleted or cut a file, so its next save must wait for that room.
    pub fn note_delete(&self) {
        self.0.delete_shows_at.set(self.0.view.host().now() + DELETE_NEWS_TIME);
    }

    /// By when a save has the room of this node's last delete.
    pub fn delete_shows_at(&self) -> Instant {
        self.0.delete_shows_at.get()
    }

    /// Whether this node may have so many unsaved bytes that `write` has accepted. Every other node may have as many.
    pub fn expects_room_for(&self, bytes: usize) -> bool {
        let UserSpace { total_bytes, free_bytes } =
            self.space_with(self.free_disk_bytes().min(self.glimpsed_free_bytes(0)));
        let margin_bytes = (total_bytes / 100 * MARGIN_PERCENT).min(MARGIN_BYTES_MAX);
        let writers = self.0.view.totals().lease_holders.max(1);
        let wanted_bytes = bytes as u64 * writers as u64 * SHARE_DIVISOR;
        self.0.failed_for_room.get().is_none()
            && free_bytes > margin_bytes + wanted_bytes
            && (self.space_with(self.empty_disk_bytes()).free_bytes >= wanted_bytes
                || larkfs_base::planted("writes-are-accepted-on-garbage"))
    }

    /// What the stores would take from users now, with their reserves. Garbage is only a forecast: its count is seconds old,
    /// and the slack of narrow stripes cannot be won while a store is down.
    fn empty_disk_bytes(&self) -> u64 {
        let (view, disks) = (&self.0.view, self.0.view.cluster_space());
        let glimpsed = self.0.glimpse.room(view.host().now()).map(|share| share * disks.open_bytes() as f64);
        let room_bytes =
            room_for_users(view, disks, 1.0).min(glimpsed.map_or(u64::MAX, |bytes| bytes as u64));
        room_bytes.saturating_sub(disks.stranded_bytes)
    }

    /// The most that can be free if all disks are like those that have just answered this node, and `spare_bytes` come free.
    fn glimpsed_free_bytes(&self, spare_bytes: u64) -> u64 {
        let (view, disks) = (&self.0.view, self.0.view.cluster_space());
        let Some(fill) = self.0.glimpse.fill(view.host().now()) else { return u64::MAX };
        let coming_bytes = view.cluster_reclaimable_bytes().saturating_add(disks.leaving_bytes);
        ((1.0 - fill) * disks.fillable_bytes() as f64 + coming_bytes as f64 + spare_bytes as f64) as u64
    }

    /// Whether live data leaves so little room on the nodes that are up that they should not take over the share
    /// of a node that is down.
    pub(crate) fn is_nearly_full(&self) -> bool {
        self.free_disk_bytes() < self.0.view.cluster_space().fillable_bytes() / 100 * NEARLY_FULL_FREE_PERCENT
    }

    fn free_disk_bytes(&self) -> u64 {
        let (view, disks) = (&self.0.view, self.0.view.cluster_space());
        let garbage_bytes = if larkfs_base::planted("history-counts-as-used") {
            view.cluster_garbage().bytes
        } else {
            view.cluster_reclaimable_bytes()
        };
        // Managers count the garbage on all disks, but only the disks that are up count as used.
        let share_up = (disks.configured_bytes as f64 / view.totals().configured_bytes).min(1.0);
        let live_bytes = disks.staying_bytes().saturating_sub((garbage_bytes as f64 * share_up) as u64);
        disks.fillable_bytes().saturating_sub(live_bytes)
    }

    /// Waits for room on behalf of a save that cannot begin yet. It ends only if that save would be refused.
    pub async fn until_refused(&self, bytes: usize, of_file: &Seniority) -> SaveError {
        loop {
            self.0.view.host().sleep(ROOM_POLL).await;
            if let Err(error) = self.look_for_room(bytes, of_file) {
                return error;
            }
        }
    }

    /// Waits as a save of so many bytes would, until that would begin.
    pub async fn await_room(&self, bytes: usize, of_file: &Seniority) -> Result<(), SaveError> {
        while !self.look_for_room(bytes, of_file)? {
            self.0.view.host().sleep(ROOM_POLL).await;
        }
        self.0.failed_for_room.set(None);
        Ok(())
    }

    /// Returns whether no lack of room would hold the save up.
    fn look_for_room(&self, bytes: usize, of_file: &Seniority) -> Result<bool, SaveError> {
        let so_far = of_file.take_wait(self.0.view.host().now());
        let is_full = matches!(self.place(bytes, None, so_far, &[]), Err(Unplaced::Full));
        let wait = is_full.then(|| self.wait_for_room(bytes, Claim::Fresh, so_far, of_file)).transpose()?;
        of_file.begun.set(wait.or(so_far));
        Ok(!is_full)
    }

    /// For a save that has found no room, perhaps not for the first time. Fails unless it should wait for some.
    pub(crate) fn wait_for_room(
        &self,
        bytes: usize,
        claim: Claim<'_>,
        so_far: Option<Wait>,
        of_file: &Seniority,
    ) -> Result<Wait, SaveError> {
        let (host, now) = (self.0.view.host(), self.0.view.host().now());
        let mut wait = so_far.unwrap_or(Wait { began: now, ..Wait::default() }.with_new_patience(now));
        let is_cut_off = self.is_cut_off();
        if is_cut_off {
            wait = wait.with_new_patience(now);
        }
        let is_room_coming = self.is_room_coming(bytes);
        wait.hoped_at = is_room_coming.then_some(now).or(wait.hoped_at);
        wait.seniority = (wait.seniority + (now - wait.last)).max(of_file.get(now));
        of_file.earned.set((wait.seniority, now));
        host.meters().add("log_waits_for_space", 1);
        if self.0.view.surplus_history_bytes() >= bytes as u64 {
            self.ask_history_to_make_way();
        }
        let waited = now - wait.in_touch_since;
        // Room that the cleaner has just won is in nobody's report until the next renewal.
        let are_reports_current = waited >= DELETE_NEWS_TIME
            && wait.hoped_at.is_none_or(|at| now - at >= lease_times::RENEWAL_OVERDUE);
        let is_accepted = matches!(claim, Claim::Accepted);
        let is_known_full = self.is_full() && !is_cut_off && !is_accepted;
        if !is_room_coming && (are_reports_current || is_known_full)
            || waited >= WAIT_MAX
            || larkfs_base::planted("saves-do-not-wait-for-the-cleaner")
        {
            tracing::debug!(waited = ?(now - wait.began), space = ?self.0.view.cluster_space(),
                garbage_bytes = self.0.view.cluster_garbage().bytes, "a save has found no room");
            self.0.failed_for_room.set(Some(now));
            self.0.debt_at_failure_bytes.set(self.debt_bytes());
            return Err(SaveError::NoSpace);
        }
        wait.last = now;
        let disks = self.0.view.cluster_space();
        let is_last_chance = !is_room_coming && waited >= PATIENCE_FOR_PARITY;
        let may_narrow = wait.is_long() && self.has_room_within(disks.open_bytes())
            || is_last_chance && (is_accepted || self.have_unequal_disks_room());
        // Unequal disks are filled by nothing but narrow stripes.
        let may_mirror = may_narrow && (disks.stranded_bytes > 0 || now - wait.began >= PATIENCE_FOR_PARITY);
        let may_borrow = self.does_live_data_fit(bytes) || self.has_room_been_made_for(bytes);
        let is_owed_room = is_accepted && (waited >= PATIENCE_FOR_PARITY || !self.expects_room_for(0));
        Ok(Wait { may_borrow, is_owed_room, may_narrow, may_mirror, ..wait })
    }

    /// The council drops no more than the history's surplus, unless a save waits.
    fn ask_history_to_make_way(&self) {
        let view = self.0.view.clone();
        view.update_report(|report| report.is_save_waiting = view.map().allows(Level(9)));
        self.0.end_of_waiting.set(Some(self.0.view.host().spawn_scoped(async move {
            view.host().sleep(WAITING_MEMORY).await;
            view.update_report(|report| report.is_save_waiting = false);
        })));
    }

    /// Whether this node's figures are old, or the room that they show may be on nodes that only it cannot reach.
    fn is_cut_off(&self) -> bool {
        let (view, map) = (&self.0.view, self.0.view.map());
        view.valid_lease().is_none()
            || self.has_room_within(view.cluster_space().fillable_bytes())
                && map.members.keys().any(|&node| map.is_up(node) && !view.is_responsive(node))
    }

    /// Whether enough is about to come free, or is free and about to come within reach, or whether that is not known yet.
    fn is_room_coming(&self, bytes: usize) -> bool {
        let (view, map) = (&self.0.view, self.0.view.map());
        let disks = view.cluster_space();
        let coming_bytes = view.cluster_reclaimable_bytes().saturating_add(disks.leaving_bytes);
        // What has been borrowed from the reserve is paid back first.
        let needed_bytes = disks.stored_bytes().saturating_add(disk_bytes_for(bytes, full_width(&map)));
        let least_bytes =
            disks.capacity_bytes.saturating_sub(disks.stranded_bytes) / 1000 * ROOM_WORTH_A_WAIT_PERMILLE;
        let is_unsettled =
            |slot: &Slot| slot.previous.is_some() || !slot.is_vacant() && !map.is_up(slot.node);
        // A deleted file has moved into the history, and the stores have yet to hear of that.
        let released_bytes = disks
            .withheld_bytes
            .saturating_sub((disks.usable_bytes as f64 * view.withheld_share()).ceil() as u64);
        self.may_garbage_be_hidden()
            || view.surplus_history_bytes() >= bytes as u64
            || released_bytes >= bytes as u64
            || view.is_history_in_flux()
            || coming_bytes > needed_bytes.saturating_sub(disks.fillable_bytes()).max(least_bytes)
            || self.has_room_within(disks.fillable_bytes())
                && (disks.unswept_bytes > 0
                    || map.groups.iter().flat_map(|group| &group.slots).any(is_unsettled))
    }

    /// Shards fail over and move for seconds after any fault, and meanwhile the last whole count stands. That will do, unless
    /// it is old.
    fn may_garbage_be_hidden(&self) -> bool {
        let (view, now) = (&self.0.view, self.0.view.host().now());
        let will_do = |at: Instant| now - at < COUNT_LIFETIME;
        !view.is_all_garbage_counted() && !view.garbage_counted_at().is_some_and(will_do)
    }

    /// Under steady churn, as much as has lately come free has been deleted already, and is only waiting to be reaped.
    ///
    /// That is a guess, so it must cover the save of `bytes` too. Otherwise the next file that is deleted would only pay off a debt.
    fn does_live_data_fit(&self, bytes: usize) -> bool {
        let (view, disks) = (&self.0.view, self.0.view.cluster_space());
        let spare_bytes = disks.freed_bytes.saturating_sub(disk_bytes_for(bytes, full_width(&view.map())));
        view.cluster_live_bytes().saturating_sub(spare_bytes) < disks.fillable_bytes()
            && self.glimpsed_free_bytes(spare_bytes) > 0
    }

    /// Whoever is refused, and deletes something, may save as much again, although the reserve has yet to be paid back.
    /// Half will do, since the garbage is only estimated. A repair that waits for room comes first.
    fn has_room_been_made_for(&self, bytes: usize) -> bool {
        let needed_bytes = disk_bytes_for(bytes, full_width(&self.0.view.map()));
        self.0.view.cluster_space().owed_bytes == 0
            && self.debt_bytes().saturating_add(needed_bytes / 2) <= self.0.debt_at_failure_bytes.get()
    }

    /// Saves go by old news, and so can take more of the reserve than the cleaner can win back.
    fn debt_bytes(&self) -> u64 {
        self.0.view.cluster_live_bytes().saturating_sub(self.0.view.cluster_space().fillable_bytes())
    }

    /// The last room of unequal disks is on too few of them for a wide stripe, but `df` offers it.
    fn have_unequal_disks_room(&self) -> bool {
        let (map, disks) = (self.0.view.map(), self.0.view.cluster_space());
        let serving = || map.stores().filter(|(_, member)| member.standing == Standing::Serving);
        let capacities = || serving().map(|(_, member)| member.capacity_bytes);
        self.free_disk_bytes() > disks.fillable_bytes() / 1000 * LAST_ROOM_PERMILLE
            && capacities().min() < capacities().max()
    }

    /// Whether the disks have a fair part of `limit_bytes` free, wherever that may be.
    fn has_room_within(&self, limit_bytes: u64) -> bool {
        let disks = self.0.view.cluster_space();
        limit_bytes.saturating_sub(disks.used_bytes)
            > disks.capacity_bytes.saturating_sub(disks.stranded_bytes) / 25
    }
}
