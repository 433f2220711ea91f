//! Keeping onlookers from holding the tokens that an artist's next save will need.
//!
//! A change waits for the lease of a holder that has died. File browsers and renders keep looking at the very names that
//! artists keep saving, so one death would hold up many saves. A directory is **watched** once changes there have had to
//! recall from other nodes on two occasions. What its latest changes have made false is then withheld from all but their
//! maker, unless a node asks for it again and again. A file that is saved by truncating it is watched in the same way.
//!
//! Shards move often at a peak, so a manager that is deposed hands its watches to its successor.
//!
//! This is only a policy. Granting or withholding a token is always safe.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use larkfs_base::{Ino, Instant, NodeId, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Redirect, Token};
use serde::{Deserialize, Serialize};

use crate::bursts::Bursts;

/// Longer than an artist who is at work leaves between two saves.
const QUIET_TIME: Duration = Duration::from_secs(20 * 60);
/// The changes of one save are a single occasion.
const OCCASION_TIME: Duration = Duration::from_secs(2);
/// More than a browser needs to show a directory once.
const REFUSALS_MAX: u32 = 64;
/// Enough for a few scenes, with their drafts and backups.
const TOKENS_PER_DIRECTORY_MAX: usize = 32;
/// For one shard.
const DIRECTORIES_MAX: usize = 1024;
/// Those that have changed last.
const DIRECTORIES_HANDED_OVER_MAX: usize = 128;

/// Since level 8.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct TakeWatches {
    pub shard: ShardId,
    pub watches: Vec<HandedWatch>,
}

impl Request for TakeWatches {
    const METHOD: Method = Method(Service::Manager, 51);
    type Reply = Result<(), Redirect>;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct HandedWatch {
    dir: Ino,
    /// How much longer it lasts with no change.
    time_left: Duration,
    last_changer: Option<NodeId>,
    latest: Vec<Token>,
}

#[derive(Default)]
pub(crate) struct WatchedDirectories {
    directories: BTreeMap<Ino, Watch>,
    /// Each with the directory that has it among its latest.
    withheld: BTreeMap<Token, Ino>,
    next_sweep: Instant,
}

#[derive(Default)]
struct Watch {
    first_recall: Instant,
    /// Unless there is another change.
    ends: Instant,
    last_changer: Option<NodeId>,
    /// Oldest first. It is empty until the second occasion.
    latest: VecDeque<Token>,
    refusals: Bursts,
}

impl WatchedDirectories {
    /// `must_recall` says whether another node holds any of the tokens.
    pub fn note_change(
        &mut self,
        dir: Ino,
        falsified: &BTreeSet<Token>,
        changer: Option<NodeId>,
        must_recall: bool,
        now: Instant,
    ) {
        if now >= self.next_sweep {
            self.next_sweep = now + QUIET_TIME / 10;
            self.directories.retain(|_, watch| now < watch.ends);
            self.withheld.retain(|_, dir| self.directories.contains_key(dir));
        }
        if must_recall && self.directories.len() < DIRECTORIES_MAX {
            self.directories.entry(dir).or_insert_with(|| Watch { first_recall: now, ..Watch::default() });
        }
        let Some(watch) = self.directories.get_mut(&dir) else { return };
        (watch.ends, watch.last_changer) = (now + QUIET_TIME, changer.or(watch.last_changer));
        if watch.latest.is_empty() && !(must_recall && now - watch.first_recall >= OCCASION_TIME) {
            return;
        }
        watch.latest.retain(|token| !falsified.contains(token));
        watch.latest.extend(falsified.iter().cloned());
        self.withheld.extend(falsified.iter().map(|token| (token.clone(), dir)));
        for old in watch.latest.drain(..watch.latest.len().saturating_sub(TOKENS_PER_DIRECTORY_MAX)) {
            self.withheld.remove(&old);
        }
    }

    pub fn to_hand_over(&self, now: Instant) -> Vec<HandedWatch> {
        let watched = self.directories.iter().filter(|(_, it)| !it.latest.is_empty() && now < it.ends);
        let handed = watched.k_largest_by_key(DIRECTORIES_HANDED_OVER_MAX, |(_, it)| it.ends);
        Vec::from_iter(handed.map(|(&dir, watch)| HandedWatch {
            dir,
            time_left: watch.ends - now,
            last_changer: watch.last_changer,
            latest: watch.latest.iter().cloned().collect(),
        }))
    }

    pub fn take_over(&mut self, watches: Vec<HandedWatch>, now: Instant) {
        let room = DIRECTORIES_MAX.saturating_sub(self.directories.len());
        for HandedWatch { dir, time_left, last_changer, mut latest } in watches.into_iter().take(room) {
            let watch = self.directories.entry(dir).or_default();
            if watch.latest.is_empty() {
                latest.truncate(TOKENS_PER_DIRECTORY_MAX);
                self.withheld.extend(latest.iter().map(|token| (token.clone(), dir)));
                watch.ends = watch.ends.max(now + time_left.min(QUIET_TIME));
                (watch.last_changer, watch.latest) = (watch.last_changer.or(last_changer), latest.into());
            }
        }
    }

    pub fn refuses(&mut self, token: &Token, node: NodeId, now: Instant) -> bool {
        self.withheld.get(token).and_then(|dir| self.directories.get_mut(dir)).is_some_and(|watch| {
            now < watch.ends
                && watch.last_changer != Some(node)
                && watch.refusals.count(node, now) <= REFUSALS_MAX
        })
    }
}
