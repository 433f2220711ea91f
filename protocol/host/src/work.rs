//! Accounting for the processor time that the logic spends under the node's lock.
//!
//! While one task runs, the node answers no probe and renews no lease. So code whose cost depends on a user's data
//! counts its [`Work`], keeps each step small, and [gives way](Host::give_way) between steps. Work is counted and
//! not timed, so that a seed replays exactly; the simulator turns the count into time.

use std::cell::Cell;
use std::time::Duration;

use crate::{Budget, Host};

/// Once this much work has been done since the executor was last idle, tasks that give way must queue.
const SLICE: Duration = Duration::from_millis(2);
/// The lock is left free for a quarter as long as such tasks have held it, so that other threads can take it.
const WORK_PER_REST: u32 = 4;
const REST_MAX: Duration = Duration::from_millis(5);

/// An amount of computing.
#[derive(Debug, Clone, Copy)]
pub enum Work {
    /// Items visited in memory, such as the entries of a map.
    Items(usize),
    /// Metadata records that are found and decoded.
    RecordsRead(usize),
    /// Metadata records that are encoded and stored, or deleted.
    RecordsWritten(usize),
    /// Operations that each start a task or a request, such as giving up a token or reading an extent.
    Operations(usize),
    /// Bytes that are encoded or decoded.
    Bytes(usize),
}

impl Work {
    /// About what it takes on one core of a workstation. journal/bounded-work.md has the measurements.
    fn cost(self) -> Duration {
        let (count, nanos_each) = match self {
            Work::Items(count) => (count, 50),
            Work::RecordsRead(count) => (count, 400),
            Work::RecordsWritten(count) => (count, 800),
            Work::Operations(count) => (count, 4000),
            Work::Bytes(count) => (count, 2),
        };
        Duration::from_nanos(count as u64 * nanos_each)
    }
}

/// The work that one node has done, and the tasks that wait to do more.
pub(crate) struct Account {
    total: Cell<Duration>,
    /// The total when the last run of the executor ended.
    before_this_run: Cell<Duration>,
    /// The total when no task was last ready.
    before_last_idle: Cell<Duration>,
    /// The total when the queue last rested.
    before_last_rest: Cell<Duration>,
    queue: Budget,
}

impl Default for Account {
    fn default() -> Account {
        let (total, before_this_run, before_last_idle, before_last_rest) = Default::default();
        Account { total, before_this_run, before_last_idle, before_last_rest, queue: Budget::new(1) }
    }
}

impl Account {
    pub fn in_this_run(&self) -> Duration {
        self.total.get() - self.before_this_run.get()
    }

    pub fn end_run(&self, is_idle: bool) {
        self.before_this_run.set(self.total.get());
        if is_idle {
            self.before_last_idle.set(self.total.get());
        }
    }
}

impl Host {
    pub fn charge(&self, work: Work) {
        self.account().total.update(|total| total + work.cost());
    }

    /// The cost of all the work that has been charged so far.
    pub fn work_done(&self) -> Duration {
        self.account().total.get()
    }

    /// Call this before a step that may be costly. It returns at once unless the lock has been held for long. Then
    /// the caller queues, while leases, probes and Raft, which never give way, go ahead of it.
    pub async fn give_way(&self) {
        let account = self.account();
        if account.total.get() - account.before_last_idle.get() < SLICE {
            return;
        }
        let _first_in_the_queue = account.queue.take(1).await;
        let unrested =
            account.total.get() - account.before_last_rest.get().max(account.before_last_idle.get());
        if unrested >= SLICE {
            self.sleep(REST_MAX.min(unrested / WORK_PER_REST)).await;
            account.before_last_rest.set(account.total.get());
        }
    }
}
