//! Accounting for the processor time that the logic spends under the node's lock.
//!
//! While one task runs, the node answers no probe and renews no lease. So code whose cost depends on a user's data
//! counts its [`Work`], keeps each step small, and [gives way](Host::give_way) between steps. Work is counted and
//! not timed, so that a seed replays exactly; the simulator turns the count into time.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures::channel::oneshot;

use crate::Host;
use crate::backlog::{Backlog, Standing};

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
#[derive(Default)]
pub(crate) struct Account {
    total: Cell<Duration>,
    /// The total when the last run of the executor ended.
    before_this_run: Cell<Duration>,
    /// The total when no task was last ready.
    before_last_idle: Cell<Duration>,
    /// `Some` while a task is serving it.
    queue: RefCell<Option<Backlog<oneshot::Sender<()>>>>,
    /// Of the task that is being polled.
    pub standing: Cell<Standing>,
}

impl Account {
    pub fn in_this_run(&self) -> Duration {
        self.total.get() - self.before_this_run.get()
    }

    pub fn has_queue(&self) -> bool {
        self.queue.borrow().is_some()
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
        let (sender, turn) = oneshot::channel();
        let start_serving = || {
            self.spawn(self.clone().serve_queue());
            Backlog::default()
        };
        let standing = Some(account.standing.get()).filter(|&it| it != Standing::Urgent).unwrap_or_default();
        account.queue.borrow_mut().get_or_insert_with(start_serving).push(sender, standing);
        let _node_may_have_crashed = turn.await;
    }

    /// Lets the tasks that are ready now run first.
    pub async fn yield_now(&self) {
        let mut has_yielded = false;
        let yield_once = |context: &mut std::task::Context<'_>| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        };
        poll_fn(yield_once).await
    }

    /// This has a task of its own, and never waits for those that it lets through. A waiter may be part of a task that
    /// is not polling it just now, and must not hold up the rest.
    async fn serve_queue(self) {
        let (account, mut before_last_rest) = (self.account(), Duration::ZERO);
        loop {
            let unrested = account.total.get() - before_last_rest.max(account.before_last_idle.get());
            if unrested >= SLICE {
                self.sleep(REST_MAX.min(unrested / WORK_PER_REST)).await;
                before_last_rest = account.total.get();
            }
            let Some(next) = account.queue.borrow_mut().as_mut().and_then(Backlog::pop) else { break };
            let _waiter_may_be_gone = next.send(());
            self.yield_now().await;
        }
        account.queue.take();
    }
}
