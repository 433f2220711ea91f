//! Letting a scan end although its file changes faster than the corrections can be sent.
//!
//! A scan that has gone on for a while is given a turn, in which the file's contents stay as they are. The changes that
//! have waited all go ahead when it ends, and no turn begins for a while after that, so readers and writers alternate.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId};
use larkfs_host::{Host, Signal};

/// Most scans end sooner, and so hold nobody up.
const TURN_AFTER: Duration = Duration::from_secs(1);
/// A scan is remembered for this long after its last question, which may have waited behind many saves.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// It doubles whenever a reader has not finished in it, so that a slow one does in the end. A reader that is silent for
/// half of its turn has probably gone, and holds nobody back until it asks again.
const FIRST_TURN_TIME: Duration = Duration::from_secs(2);
const TURN_TIME_MAX: Duration = Duration::from_secs(64);
/// Of one shard.
const SCANS_WATCHED_MAX: usize = 1024;

/// A reader, and the start of the range that it scans.
pub(crate) type Scanner = (LeaseId, u64);

#[derive(Default)]
pub(crate) struct ScanTurns {
    /// For each file, the first scan that has not ended. The others share its turns.
    scans: RefCell<BTreeMap<Ino, Watched>>,
    ended: Signal,
}

struct Watched {
    scanner: Scanner,
    /// The latest other scan to have asked, if it has not ended. It gets what is left of a turn in which the first ends.
    follower: Option<Scanner>,
    /// Whether the last turn began as another scan's.
    is_inherited: bool,
    asked_at: Instant,
    /// Of the last turn. Before the first, it is zero and ended when the scan began.
    turn_time: Duration,
    turn_ends: Instant,
}

impl ScanTurns {
    /// Must be told of each answer to a scan.
    pub fn note(&self, ino: Ino, scanner: Scanner, is_last: bool, now: Instant) {
        let mut scans = self.scans.borrow_mut();
        scans.retain(|_, scan| now - scan.asked_at < FORGOTTEN_AFTER);
        if scans.len() < SCANS_WATCHED_MAX {
            let new = Watched {
                scanner,
                follower: None,
                is_inherited: false,
                asked_at: now,
                turn_time: Duration::ZERO,
                turn_ends: now,
            };
            scans.entry(ino).or_insert(new);
        }
        let Some(scan) = scans.get_mut(&ino) else { return };
        if scan.scanner != scanner {
            scan.follower = if is_last { scan.follower.filter(|&it| it != scanner) } else { Some(scanner) };
            return;
        }
        scan.asked_at = now;
        if is_last {
            // Otherwise the saves that have waited would undo all that the other has read in this turn.
            match scan.follower.take().filter(|_| now < scan.turn_ends) {
                Some(follower) => (scan.scanner, scan.is_inherited) = (follower, true),
                None => _ = scans.remove(&ino),
            }
            self.ended.notify();
        } else if now >= scan.turn_ends + TURN_AFTER {
            let doubled =
                if std::mem::take(&mut scan.is_inherited) { Duration::ZERO } else { scan.turn_time * 2 };
            scan.turn_time = doubled.clamp(FIRST_TURN_TIME, TURN_TIME_MAX);
            scan.turn_ends = now + scan.turn_time;
        }
    }

    /// Before a change to the file's contents.
    pub async fn wait(&self, host: &Host, ino: Ino) {
        let held_until = |scan: &Watched| scan.turn_ends.min(scan.asked_at + scan.turn_time / 2);
        let held_until = || self.scans.borrow().get(&ino).map(held_until);
        while let Some(until) = held_until().filter(|&until| host.now() < until) {
            let _or_the_turn_has_run_out = host.until(until, self.ended.notified()).await;
        }
    }
}
