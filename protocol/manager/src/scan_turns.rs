//! Letting a scan end although its file changes faster than the corrections can be sent.
//!
//! Such a scan is given a turn, in which the file's contents stay as they are. The changes that have waited all go ahead
//! when it ends, and only they can cause another turn, so readers and writers alternate.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId};
use larkfs_host::{Host, Signal};

/// One large save may set a scan back once, and is no reason to hold up the next.
const SETBACKS_BORNE: u32 = 2;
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
    /// For each file, the first scan that has been set back and has not ended.
    scans: RefCell<BTreeMap<Ino, Struggling>>,
    ended: Signal,
}

struct Struggling {
    scanner: Scanner,
    asked_at: Instant,
    setbacks: u32,
    /// Of the last turn. Zero before the first.
    turn_time: Duration,
    turn_ends: Instant,
}

impl Struggling {
    fn holds_changes_until(&self) -> Instant {
        self.turn_ends.min(self.asked_at + self.turn_time / 2)
    }
}

#[derive(PartialEq)]
pub(crate) enum Progress {
    SetBack,
    Advanced,
    Ended,
}

impl ScanTurns {
    /// Must be told of each answer to a scan.
    pub fn note(&self, ino: Ino, scanner: Scanner, progress: Progress, now: Instant) {
        let mut scans = self.scans.borrow_mut();
        scans.retain(|_, scan| now - scan.asked_at < FORGOTTEN_AFTER);
        if progress == Progress::SetBack && scans.len() < SCANS_WATCHED_MAX {
            scans.entry(ino).or_insert(Struggling {
                scanner,
                asked_at: now,
                setbacks: 0,
                turn_time: Duration::ZERO,
                turn_ends: now,
            });
        }
        let Some(scan) = scans.get_mut(&ino).filter(|scan| scan.scanner == scanner) else { return };
        scan.asked_at = now;
        match progress {
            Progress::SetBack if now >= scan.turn_ends => {
                scan.setbacks += 1;
                if scan.setbacks > SETBACKS_BORNE {
                    scan.turn_time = (scan.turn_time * 2).clamp(FIRST_TURN_TIME, TURN_TIME_MAX);
                    (scan.setbacks, scan.turn_ends) = (0, now + scan.turn_time);
                }
            }
            Progress::SetBack | Progress::Advanced => {}
            Progress::Ended => {
                scans.remove(&ino);
                self.ended.notify();
            }
        }
    }

    /// Before a change to the file's contents.
    pub async fn wait(&self, host: &Host, ino: Ino) {
        let turn_ends = || self.scans.borrow().get(&ino).map(Struggling::holds_changes_until);
        while let Some(until) = turn_ends().filter(|&until| host.now() < until) {
            let _or_the_turn_has_run_out = host.until(until, self.ended.notified()).await;
        }
    }
}
