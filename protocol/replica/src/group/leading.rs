//! A leader's care of its followers: it beats only while one of them owes it something.
//!
//! A heartbeat's answer makes the library send again whatever was lost. Silence is counted in
//! beats, not in time, so a pause of the leader's own does not cost it its majority.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Instant, ReplicaId};
use larkfs_host::Task;
use raft::ProgressState;
use raft::eraftpb::{EntryType, Message, MessageType};

use super::Replica;
use super::steering::Steering;
use crate::driver::Input;
use crate::members::{Change, raft_id, replica_id};
use crate::snapshot::Outcome;
use crate::storage::{Entry, Payload};
use crate::{Leader, snapshot};

pub const BEAT: Duration = Duration::from_millis(100);
/// A follower that has missed this many is no longer counted on, and is tried this much less often.
const SILENT_BEATS: u32 = 12;
/// From here on, it is also probed.
const DOUBTED_BEATS: u32 = 5;
/// One that has missed this many is too far behind to be waited for.
const SLOW_BEATS: u32 = 30;
/// One that has answered those probes is waited for as long as the node has patience, and probed this much less often.
const BEATS_PER_LATE_PROBE: u32 = 6;
/// A group that has committed nothing for this many waits for a voter that is not merely slow.
const STUCK_BEATS: u32 = 100;
/// A follower that lacks an entry for this long after its commit no longer counts as a copy.
const BEHIND_TIME_MAX: Duration = Duration::from_secs(3);
const IN_USE_AFTER_PROPOSAL: Duration = Duration::from_secs(5);
const SNAPSHOT_GAP: Duration = Duration::from_millis(200);

pub struct Leading {
    pub term: u64,
    pub since: Instant,
    /// Once an entry of this term is applied.
    pub leader: Option<Leader>,
    pub followers: BTreeMap<ReplicaId, Follower>,
    pub steering: Steering,
    pub in_use_until: Instant,
    next_beat: Option<Instant>,
    /// The commit index at the last beat.
    beat_commit: u64,
    /// For how many beats that has stood still, with entries waiting.
    beats_without_commit: u32,
}

#[derive(Default)]
pub struct Follower {
    /// The beats since it was sent something that it has not answered.
    unanswered: Option<u32>,
    pub heard: Option<Instant>,
    pub willing: bool,
    snapshot: Option<Task>,
    next_snapshot: Instant,
    /// It has installed a snapshot, and has not yet had all the entries since.
    is_catching_up: bool,
    /// It needs a snapshot, and has room for one only if it drops its old table first.
    pub must_start_afresh: bool,
    /// An index that it has yet to reach, and since when that has been committed at least.
    behind: Option<(u64, Instant)>,
}

impl Follower {
    pub fn may_yet_answer(&self) -> bool {
        self.unanswered < Some(2)
    }
}

impl Drop for Leading {
    fn drop(&mut self) {
        self.leader.iter().for_each(Leader::depose);
    }
}

impl Replica {
    pub(super) fn begin_leading(&mut self) {
        let (me, now) = (self.node.me, self.now());
        let others = self
            .log
            .borrow()
            .head
            .members
            .all()
            .filter(|&member| member != me)
            .map(|member| (member, Follower::default()))
            .collect();
        self.leading = Some(Leading {
            term: self.raft.term,
            since: now,
            leader: None,
            followers: others,
            steering: Steering::new(self.last().index),
            in_use_until: now,
            next_beat: None,
            beat_commit: 0,
            beats_without_commit: 0,
        });
        self.election.win(now);
        self.node.agenda.wake(self.group);
        self.node.host().meters().add("replica_elections_won", 1);
        tracing::debug!(group = %self.group, term = self.raft.term, "elected");
    }

    fn follower(&mut self, replica: ReplicaId) -> Option<&mut Follower> {
        self.leading.as_mut()?.followers.get_mut(&replica)
    }

    pub(super) fn await_follower(&mut self, to: ReplicaId) {
        if let Some(follower) = self.follower(to) {
            follower.unanswered.get_or_insert(0);
        }
    }

    pub(super) fn hear_follower(&mut self, from: ReplicaId, willing: bool) {
        let now = self.now();
        if let Some(follower) = self.follower(from) {
            (follower.unanswered, follower.heard, follower.willing) = (None, Some(now), willing);
        }
    }

    pub(super) fn take_new_members(&mut self, change: Change) {
        // No leader proposes its own removal, but one may inherit it.
        if self.leading.is_none() && self.leader_hint().map(Change::Remove) == Some(change) {
            self.lose_leader();
        }
        let Some(leading) = &mut self.leading else { return };
        match change {
            Change::Remove(replica) if replica == self.node.me => return self.step_down(),
            Change::Remove(replica) => drop(leading.followers.remove(&replica)),
            _ if change.subject() != self.node.me => {
                _ = leading.followers.entry(change.subject()).or_default()
            }
            _ => {}
        }
        leading.steering.take_change(change, self.raft.raft_log.applied);
        self.describe_voters();
    }

    /// Answers a replica that does not know who leads.
    pub(super) fn greet(&mut self, from: ReplicaId) {
        if self.follower(from).is_some() {
            self.send_heartbeat(from);
        } else {
            self.dismiss(from);
        }
    }

    /// Finds out whether a majority still follows. If none answers, this leader steps down.
    pub(super) fn seek_majority(&mut self) {
        let Some(leading) = &self.leading else { return };
        let now = self.now();
        let unsure = leading.followers.iter().filter(|(_, follower)| {
            follower.unanswered.is_none() && follower.heard.is_none_or(|heard| now - heard > BEAT)
        });
        unsure.map(|(&to, _)| to).collect::<Vec<_>>().into_iter().for_each(|to| self.send_heartbeat(to));
    }

    pub(super) fn take_liveness_as_leader(&mut self) {
        let Some(leading) = &self.leading else { return };
        let back = leading
            .followers
            .iter()
            .filter(|(id, follower)| follower.unanswered > Some(0) && self.node.is_live(**id));
        back.map(|(&to, _)| to).collect::<Vec<_>>().into_iter().for_each(|to| self.send_heartbeat(to));
    }

    /// The library can only beat to all at once.
    pub(super) fn send_heartbeat(&mut self, to: ReplicaId) {
        let to = raft_id(to);
        let Some(progress) = self.raft.prs().get(to) else { return };
        let (term, commit) = (self.raft.term, progress.matched.min(self.raft.raft_log.committed));
        self.raft.msgs.push(Message {
            msg_type: MessageType::MsgHeartbeat,
            to,
            term,
            commit,
            ..Default::default()
        });
    }

    pub(super) fn matched(&self, replica: ReplicaId) -> u64 {
        self.raft.prs().get(raft_id(replica)).map_or(0, |progress| progress.matched)
    }

    pub(super) fn append(&mut self, payloads: impl IntoIterator<Item = Payload>) {
        let is_joint = self.log.borrow().head.members.replacement.is_some();
        let entries = payloads.into_iter().map(|payload| {
            // In a joint configuration, the library drops any change but one that it takes for the way out.
            let is_way_out = is_joint && matches!(payload, Payload::Change(_));
            let mut entry = Entry { term: 0, payload }.to_raft(0);
            if is_way_out {
                entry.entry_type = EntryType::EntryConfChangeV2;
            }
            entry
        });
        let entries = entries.collect();
        if self
            .raft
            .step(Message { msg_type: MessageType::MsgPropose, entries, ..Default::default() })
            .is_err()
        {
            // The tip has run ahead of the log, and only a new term sets that right.
            self.step_down();
        }
        self.store_changes();
    }

    /// Logs what has been proposed, and beats if that is due. Returns when to beat next: never, for an idle group.
    pub(super) fn lead(&mut self) -> Option<Instant> {
        let now = self.now();
        let is_steering = self.steer(now);
        let mut is_busy = is_steering;
        self.describe_room();
        if let Some(leader) = self.leader().filter(Leader::has_unlogged) {
            if self.leading.as_ref()?.steering.is_transferring() || self.node.store.is_backlogged() {
                is_busy = true;
            } else {
                let batches = leader.take_unlogged(self.last().index + 1);
                self.node.host().meters().add("replica_proposals", batches.len() as u64);
                self.leading.as_mut()?.in_use_until = now + IN_USE_AFTER_PROPOSAL;
                self.append(batches.into_iter().map(Payload::Batch));
            }
        }
        self.store_changes();
        for to in self.raft.store().need_snapshot.take() {
            self.send_snapshot(replica_id(to));
        }
        self.review_catching_up();
        self.horizon = self
            .raft
            .prs()
            .iter()
            .map(|(_, progress)| progress.matched)
            .fold(self.raft.raft_log.committed, u64::min);

        if self.leading.as_mut()?.next_beat.take_if(|beat| now >= *beat).is_some() {
            self.beat(is_steering, now);
        }
        self.note_laggards(now);
        is_busy |= self.raft.raft_log.committed < self.last().index || !self.has_answered_majority(0);
        is_busy |= self
            .leading
            .as_ref()?
            .followers
            .iter()
            .any(|(&id, follower)| self.owes(id, follower) && self.node.is_live(id));
        let leading = self.leading.as_mut()?;
        // All groups beat at the same instants, so that their heartbeats share a message.
        let on_the_beat = Instant((now.0 + 1).next_multiple_of(BEAT.as_nanos() as u64));
        leading.next_beat = is_busy.then(|| leading.next_beat.unwrap_or(on_the_beat));
        if !is_busy {
            self.raft.maybe_free_inflight_buffers();
        }
        leading.next_beat
    }

    /// Tells the leader's user which of the wanted replicas are up, and yet leave the group a copy short.
    fn note_laggards(&mut self, now: Instant) {
        let (commit, progress) = (self.raft.raft_log.committed, self.raft.prs());
        let Some(leading) = &mut self.leading else { return };
        for (&id, follower) in &mut leading.followers {
            let matched = progress.get(raft_id(id)).map_or(0, |progress| progress.matched);
            follower.behind = follower.behind.filter(|&(index, _)| matched < index);
            follower.behind = follower.behind.or((matched < commit).then_some((commit, now)));
        }
        let Some(Leading { leader: Some(leader), followers, .. }) = &self.leading else { return };
        let is_late = |it: &Follower| it.behind.is_some_and(|(_, since)| now - since >= BEHIND_TIME_MAX);
        let mut laggards = Vec::new();
        if !leader.is_settled() || followers.values().any(is_late) {
            let (mut current, wanted) = (leader.voters(), self.wanted());
            current.retain(|&voter| self.node.is_live(voter) && !followers.get(&voter).is_some_and(is_late));
            if current.len() < wanted.len() {
                laggards.extend(wanted.iter().filter(|&&it| self.node.is_live(it) && !current.contains(&it)));
            }
        }
        if leader.set_laggards(laggards) {
            self.node.laggards_changed.notify();
        }
    }

    /// Tells the term's user how large the group is, and how much more of it its members have room for.
    pub(super) fn describe_room(&self) {
        let Some(Leading { leader: Some(leader), followers, .. }) = &self.leading else { return };
        let group_bytes = self.node.store.table_bytes_of(self.group);
        let followers = followers.keys().map(|&it| self.node.is_live(it).then_some(it.node));
        leader.describe_room(group_bytes, self.node.rooms.for_group(group_bytes, followers));
    }

    fn owes(&self, replica: ReplicaId, follower: &Follower) -> bool {
        let (last, commit) = (self.last().index, self.raft.raft_log.committed);
        let progress = self.raft.prs().get(raft_id(replica));
        follower.unanswered.is_some()
            || progress.is_some_and(|it| it.matched < last || it.committed_index < commit)
    }

    /// Whether a majority has been silent for fewer than `beats`, or owes no answer.
    fn has_answered_majority(&self, beats: u32) -> bool {
        let Some(leading) = &self.leading else { return false };
        let has_answered = |voter| leading.followers.get(&voter).is_none_or(|it| it.unanswered < Some(beats));
        self.log.borrow().head.members.has_majority(has_answered)
    }

    fn has_lost_majority(&self) -> bool {
        let Some(leading) = self.leading.as_ref().filter(|_| !self.has_answered_majority(DOUBTED_BEATS))
        else {
            return false;
        };
        let (rpc, patience) = (&self.node.rpc, self.node.patience.time(self.now()));
        let is_lost = |voter: ReplicaId, beats: u32| {
            let is_probe_due = beats < SILENT_BEATS
                || beats.is_multiple_of(BEATS_PER_LATE_PROBE)
                || rpc.is_in_doubt(voter.node);
            let is_silent = beats >= DOUBTED_BEATS && is_probe_due && rpc.sound_out(voter.node);
            if is_silent { beats >= SILENT_BEATS } else { BEAT * beats >= patience }
        };
        let unanswered = |voter| leading.followers.get(&voter).and_then(|follower| follower.unanswered);
        let is_there = |voter| unanswered(voter).is_none_or(|beats| !is_lost(voter, beats));
        !self.log.borrow().head.members.has_majority(is_there)
    }

    fn beat(&mut self, is_steering: bool, now: Instant) {
        if self.has_lost_majority() {
            tracing::debug!(group = %self.group, "stepping down: no majority answers");
            if !self.has_answered_majority(2 * SILENT_BEATS) {
                self.node.patience.note_run_out(now);
            }
            return self.step_down();
        }
        let (commit, last) = (self.raft.raft_log.committed, self.last().index);
        let is_stalled = !self.has_answered_majority(1);
        let Some(leading) = &mut self.leading else { return };
        let stands_still = std::mem::replace(&mut leading.beat_commit, commit) == commit && commit < last;
        leading.beats_without_commit =
            if stands_still { leading.beats_without_commit.saturating_add(1) } else { 0 };
        let is_stalled = is_stalled || stands_still;
        leading
            .followers
            .values_mut()
            .filter_map(|it| it.unanswered.as_mut())
            .for_each(|beats| *beats = beats.wrapping_add(1));

        let Some(leading) = &self.leading else { return };
        let (mut due, mut silent) = (Vec::new(), Vec::new());
        for (&id, follower) in &leading.followers {
            let beats = follower.unanswered.unwrap_or(0);
            let is_stale = is_steering && follower.heard.is_none_or(|heard| now - heard > 2 * BEAT);
            let is_due = self.node.is_live(id) && (beats < SILENT_BEATS || beats % SILENT_BEATS == 0);
            // When the group is stuck, word of who is live may be what is wrong.
            if (self.owes(id, follower) || is_stale) && (is_due || is_stalled || beats == 0) {
                due.push(id);
            }
            if beats == SILENT_BEATS {
                silent.push(id);
            }
        }
        due.into_iter().for_each(|to| self.send_heartbeat(to));
        for id in silent {
            // No more entries are queued for it until it answers.
            let _ = self.raft.step(Message {
                msg_type: MessageType::MsgUnreachable,
                from: raft_id(id),
                ..Default::default()
            });
        }
    }

    pub(super) fn take_absent(&mut self, from: ReplicaId) {
        if let Some(follower) = self.follower(from) {
            follower.unanswered = None;
            if self.send_snapshot(from)
                && let Some(progress) = self.raft.mut_prs().get_mut(raft_id(from))
            {
                (progress.matched, progress.committed_index) = (0, 0);
            }
        }
    }

    /// Whether the voters that are up, and that can follow the log, are no majority. One whose disk hangs may pass for such
    /// a voter, so it is enough that nothing is committed.
    fn needs_snapshot_to_commit(&self) -> bool {
        let (Some(leading), log) = (&self.leading, self.log.borrow()) else { return false };
        let can_follow = |voter| {
            voter == self.node.me || self.node.is_live(voter) && self.matched(voter) >= log.head.base.index
        };
        // At first, nobody has said what it has.
        self.now() - leading.since >= BEAT * SILENT_BEATS && !log.head.members.has_majority(can_follow)
            || leading.beats_without_commit >= STUCK_BEATS
    }

    /// Returns false if one is under way, or has only just ended.
    fn send_snapshot(&mut self, to: ReplicaId) -> bool {
        let (node, group, term, now) = (self.node.clone(), self.group, self.raft.term, self.now());
        let is_free = |follower: &&mut Follower| follower.snapshot.is_none() && now >= follower.next_snapshot;
        let is_vital = self.needs_snapshot_to_commit();
        let Some(follower) = self.follower(to).filter(is_free) else { return false };
        follower.snapshot = Some(node.host().clone().spawn_scoped(async move {
            let outcome = snapshot::send(&node, group, term, to, is_vital).await;
            node.agenda.push(group, Input::SnapshotSent { term, to, outcome });
        }));
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(to)) {
            progress.become_snapshot(u64::MAX);
        }
        true
    }

    pub(super) fn take_snapshot_outcome(&mut self, to: ReplicaId, outcome: Outcome) {
        let now = self.now();
        let index = if let Outcome::Arrived { index } = outcome { Some(index) } else { None };
        let Some(follower) = self.follower(to) else { return };
        (follower.snapshot, follower.next_snapshot) = (None, now + SNAPSHOT_GAP);
        follower.is_catching_up = index.is_some();
        follower.must_start_afresh = outcome == Outcome::OldTableIsInTheWay;
        let progress = self.raft.mut_prs().get_mut(raft_id(to));
        let Some(progress) = progress.filter(|progress| progress.state == ProgressState::Snapshot) else {
            return;
        };
        progress.pending_snapshot = index.unwrap_or(0);
        progress.become_probe();
        match index {
            Some(_) => self.raft.send_append(raft_id(to)),
            None => progress.pause(),
        }
    }

    /// Entries are kept for a follower that has had a snapshot for as long as it takes to catch up, if it answers.
    fn review_catching_up(&mut self) {
        let Some(leading) = &mut self.leading else { return };
        for (&id, follower) in leading.followers.iter_mut().filter(|(_, it)| it.is_catching_up) {
            let progress = self.raft.prs().get(raft_id(id));
            let is_behind = progress.is_some_and(|it| it.matched < self.raft.raft_log.committed);
            follower.is_catching_up =
                is_behind && self.node.is_live(id) && follower.unanswered < Some(SLOW_BEATS);
        }
    }

    pub(super) fn is_catching_up_by_snapshot(&self) -> bool {
        let mut followers = self.leading.iter().flat_map(|leading| leading.followers.values());
        followers.any(|follower| follower.snapshot.is_some() || follower.is_catching_up)
    }
}
