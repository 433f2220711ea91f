//! Tasks, polled one at a time in the order in which they were woken, unless there is a [backlog](crate::backlog).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, Abortable, LocalBoxFuture};
use larkfs_base::{Instant, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use slab::Slab;

use crate::backlog::{Backlog, Standing};
use crate::timers::Timers;
use crate::work::Account;
use crate::{Lane, Machine, Meters};

/// Polls in one call of [`Executor::run`], so that a busy node still hears from outside.
const POLLS_PER_RUN_MAX: usize = 512;
/// For the same reason, a run ends once its tasks have been charged for this much work.
const WORK_PER_RUN_MAX: Duration = Duration::from_millis(5);
/// Not all work is charged, and a thread may lose its processor. So a run also ends once it has lasted that long, by a clock that
/// is read after so many polls.
const POLLS_PER_LOOK: usize = 16;

/// Owns a node's tasks. Dropping it is a crash: they all end where they are.
pub struct Executor {
    host: Host,
}

/// What a task can ask of its executor and its machine.
#[derive(Clone)]
pub struct Host(Rc<Shared>);

struct Shared {
    machine: Rc<dyn Machine>,
    /// A task's slot is empty while it is being polled.
    tasks: RefCell<Slab<Option<Running>>>,
    ready: Arc<ReadyQueue>,
    /// What the last run has left, with all that has been woken since.
    backlog: RefCell<Backlog<usize>>,
    crashed: Cell<bool>,
    timers: Timers,
    random: RefCell<SmallRng>,
    meters: Meters,
    account: Account,
    jobs: RefCell<BTreeMap<Lane, Arc<JobCounts>>>,
}

/// The blocking jobs of one lane. They finish on other threads.
#[derive(Default)]
struct JobCounts {
    begun: AtomicU64,
    finished: AtomicU64,
}

struct Running {
    future: LocalBoxFuture<'static, ()>,
    waker: Arc<TaskWaker>,
}

/// Behind a mutex because a job wakes its task from another thread.
#[derive(Default)]
struct ReadyQueue(Mutex<VecDeque<(usize, Standing)>>);

impl ReadyQueue {
    fn lock(&self) -> MutexGuard<'_, VecDeque<(usize, Standing)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct TaskWaker {
    slot: usize,
    standing: Standing,
    /// Set while the task is in the ready queue, and for good once it has ended.
    queued: AtomicBool,
    ready: Arc<ReadyQueue>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Ordering::AcqRel) {
            self.ready.lock().push_back((self.slot, self.standing));
        }
    }
}

impl Executor {
    pub fn new(machine: Rc<dyn Machine>, seed: u64) -> Executor {
        let shared = Shared {
            machine,
            tasks: RefCell::default(),
            ready: Arc::default(),
            backlog: RefCell::default(),
            crashed: Cell::new(false),
            timers: Timers::default(),
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
            meters: Meters::default(),
            account: Account::default(),
            jobs: RefCell::default(),
        };
        Executor { host: Host(Rc::new(shared)) }
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Fires due timers and polls ready tasks. Returns true if some are still ready.
    pub fn run(&self) -> bool {
        let shared = &self.host.0;
        let began = shared.machine.now();
        shared.timers.fire(began);
        shared.backlog.borrow_mut().begin_run(began);
        let has_time = |polls: &usize| {
            shared.account.in_this_run() < WORK_PER_RUN_MAX
                && (polls % POLLS_PER_LOOK < POLLS_PER_LOOK - 1
                    || shared.machine.now() - began < WORK_PER_RUN_MAX)
        };
        let is_unfinished = 'run: {
            for _ in (0..POLLS_PER_RUN_MAX).take_while(has_time) {
                let Some(slot) = self.next_task() else { break 'run false };
                self.poll(slot);
            }
            self.add_to_backlog();
            true
        };
        shared.account.end_run(!is_unfinished);
        is_unfinished
    }

    /// Whether a task has been woken since the last run.
    pub fn has_ready_task(&self) -> bool {
        !self.host.0.ready.lock().is_empty() || !self.host.0.backlog.borrow().is_empty()
    }

    /// When to call [`run`](Self::run) again if nothing else happens.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.host.0.timers.next_deadline()
    }

    fn next_task(&self) -> Option<usize> {
        let shared = &self.host.0;
        // Tasks that have given way come back one by one, and Raft would send each one's proposal by itself.
        if shared.backlog.borrow().is_empty() && !shared.account.has_queue() {
            return shared.ready.lock().pop_front().map(|(slot, _)| slot);
        }
        self.add_to_backlog();
        shared.backlog.borrow_mut().pop()
    }

    fn add_to_backlog(&self) {
        let mut backlog = self.host.0.backlog.borrow_mut();
        self.host.0.ready.lock().drain(..).for_each(|(slot, standing)| backlog.push(slot, standing));
    }

    fn poll(&self, slot: usize) {
        let tasks = &self.host.0.tasks;
        let Some(mut task) = tasks.borrow_mut().get_mut(slot).and_then(Option::take) else { return };
        task.waker.queued.swap(false, Ordering::AcqRel);
        self.host.0.account.standing.set(task.waker.standing);
        let waker = Waker::from(task.waker.clone());
        match task.future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Pending => tasks.borrow_mut()[slot] = Some(task),
            Poll::Ready(()) => {
                task.waker.queued.store(true, Ordering::Release);
                tasks.borrow_mut().remove(slot);
            }
        }
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        self.host.0.crashed.set(true);
        drop(self.host.0.tasks.take());
    }
}

/// A task that is cancelled when this is dropped.
#[must_use = "dropping a task cancels it"]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Host {
    pub fn machine(&self) -> &dyn Machine {
        &*self.0.machine
    }

    pub fn meters(&self) -> &Meters {
        &self.0.meters
    }

    pub(crate) fn timers(&self) -> &Timers {
        &self.0.timers
    }

    pub(crate) fn account(&self) -> &Account {
        &self.0.account
    }

    pub fn now(&self) -> Instant {
        self.0.machine.now()
    }

    pub fn wall_clock(&self) -> Timestamp {
        self.0.machine.wall_clock()
    }

    /// Lends the node's seeded generator, which is not fit for secrets.
    pub fn random<T>(&self, draw: impl FnOnce(&mut SmallRng) -> T) -> T {
        draw(&mut self.0.random.borrow_mut())
    }

    /// Between half of `span` and all of it.
    pub fn jitter(&self, span: Duration) -> Duration {
        span.mul_f64(self.random(|random| random.random_range(0.5..1.0)))
    }

    /// Starts a task that runs to its end.
    pub fn spawn(&self, future: impl Future<Output = ()> + 'static) {
        self.spawn_as(Standing::Ordinary, future)
    }

    /// For a task that leases or commits wait for, and that does little. It goes ahead of any backlog.
    pub fn spawn_urgent(&self, future: impl Future<Output = ()> + 'static) {
        self.spawn_as(Standing::Urgent, future)
    }

    pub(crate) fn spawn_as(&self, standing: Standing, future: impl Future<Output = ()> + 'static) {
        if self.0.crashed.get() {
            return;
        }
        let mut tasks = self.0.tasks.borrow_mut();
        let entry = tasks.vacant_entry();
        let waker = Arc::new(TaskWaker {
            slot: entry.key(),
            standing,
            queued: false.into(),
            ready: self.0.ready.clone(),
        });
        waker.wake_by_ref();
        entry.insert(Some(Running { future: Box::pin(future), waker }));
    }

    pub fn spawn_scoped(&self, future: impl Future<Output = ()> + 'static) -> Task {
        let (handle, registration) = AbortHandle::new_pair();
        self.spawn(Abortable::new(future, registration).map(drop));
        Task(handle)
    }

    /// The jobs of `lane` that have not finished, as a range of their count: its start rises with each that does.
    pub fn unfinished_jobs(&self, lane: Lane) -> Range<u64> {
        let range = |counts: &Arc<JobCounts>| {
            counts.finished.load(Ordering::Relaxed)..counts.begun.load(Ordering::Relaxed)
        };
        self.0.jobs.borrow().get(&lane).map_or(0..0, range)
    }

    /// Runs `work` away from the logic. It starts now, and finishes even if nobody waits for it.
    pub fn blocking<T, F>(&self, lane: Lane, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let counts = self.0.jobs.borrow_mut().entry(lane).or_default().clone();
        counts.begun.fetch_add(1, Ordering::Relaxed);
        let job = move || {
            let result = work();
            counts.finished.fetch_add(1, Ordering::Relaxed);
            drop(sender.send(result));
        };
        self.0.machine.run_blocking(lane, Box::new(job));
        outcome(receiver)
    }

    /// For work that is too short to be worth waking a thread. See [`Machine::run_aside`].
    pub fn aside<T, F>(&self, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.0.machine.run_aside(Box::new(move || drop(sender.send(work()))));
        outcome(receiver)
    }
}

async fn outcome<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(result) => result,
        // A machine drops jobs only when it is going down.
        Err(oneshot::Canceled) => std::future::pending().await,
    }
}
