//! Single-threaded logic on whichever thread has something for it.
//!
//! The executor and all that it owns sit behind one mutex. A FUSE, network or disk thread takes
//! it, hands in its event, runs the tasks that this wakes, and lets go. So a request that can be
//! answered from memory never waits for another thread to wake, which here costs more than the
//! answer does.
//!
//! For the same reason, a thread with only a small event does not sleep if the mutex is taken. It
//! leaves a note, and the holder deals with that before it lets go.
//!
//! The logic is full of `Rc`s. That is sound as long as none is touched without the mutex, and so
//! whatever goes in or comes out must be `Send`, and the logic keeps nothing in thread-locals.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak, mpsc};
use std::time::Duration;
use std::{io, thread};

use larkfs_base::Instant;
use larkfs_host::{Executor, Host, Machine};
use larkfs_net::hasten_this_thread;

use crate::clock::{self, Alarm};
use crate::lock::Lock;

/// With this many waiting, a thread waits for the baton too, and so stops reading more.
const NOTES_MAX: usize = 256;
/// A thread has a job of its own, so it takes the baton back for others' notes only so often.
const ROUNDS_FOR_OTHERS_MAX: usize = 4;
/// Longer than nearly every turn.
const CUT_IN_TIME_MAX: Duration = Duration::from_micros(300);
/// By then a holder that had lost its processor has been lent a priority, and has let go.
const PRESSING_TIME: Duration = Duration::from_millis(20);
/// Turns that hold the mutex for at least this long are metered.
const LONG_TURN: Duration = Duration::from_millis(1);

type Deferred = Box<dyn FnOnce() + Send>;
type Note = Box<dyn FnOnce(&Host) + Send>;

thread_local! {
    /// `Some` while this thread has a baton.
    static DEFERRED: RefCell<Option<Vec<Deferred>>> = const { RefCell::new(None) };
}

/// Runs `work` on this thread just after it has let go of the baton, or now if it does not have it.
pub fn defer(work: impl FnOnce() + Send + 'static) {
    if is_held() {
        DEFERRED.with_borrow_mut(|deferred| deferred.get_or_insert_default().push(Box::new(work)));
    } else {
        work();
    }
}

fn deferring<R>(turns: impl FnOnce() -> R) -> R {
    DEFERRED.set(Some(Vec::new()));
    let result = turns();
    DEFERRED.take().into_iter().flatten().for_each(|work| work());
    result
}

fn is_held() -> bool {
    DEFERRED.with_borrow(Option::is_some)
}

/// A value that is made, used and dropped only by the holder of the baton.
struct Confined<T>(T);

#[expect(unsafe_code)]
// SAFETY: this file reaches into a `Confined` only with `Core::logic` locked, and lets only `Send`
// closures and results cross that lock. So no two threads use what it shares at once, and the
// mutex orders their turns.
unsafe impl<T> Send for Confined<T> {}

struct Logic {
    executor: Confined<Executor>,
    /// The alarm is moved only to an earlier time: most deadlines are cancelled before they come.
    alarm_at: Option<Instant>,
}

struct Core {
    /// Set once, before anybody else can see it.
    logic: OnceLock<Lock<Logic>>,
    alarm: Arc<Alarm>,
    notes: Mutex<Vec<Note>>,
}

impl Core {
    fn take(&self) -> MutexGuard<'_, Logic> {
        assert!(!is_held(), "a task tried to take the baton that it runs under");
        self.logic.wait().take()
    }

    fn notes(&self) -> MutexGuard<'_, Vec<Note>> {
        self.notes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn turn<R>(&self, work: impl FnOnce(&Host) -> R) -> R {
        self.turn_with(self.take(), work)
    }

    fn turn_or_leave(&self, work: impl FnOnce(&Host) + Send + 'static) {
        if let Some(logic) = self.logic.wait().try_take() {
            return self.turn_with(logic, work);
        }
        let mut notes = self.notes();
        notes.push(Box::new(work));
        let must_wait = notes.len() >= NOTES_MAX;
        drop(notes);
        // The holder looks for notes after it lets go. It may have done both by now.
        if let Some(logic) = if must_wait { Some(self.take()) } else { self.logic.wait().try_take() } {
            self.turn_with(logic, |_| ());
        }
    }

    fn turn_with<R>(&self, logic: MutexGuard<Logic>, work: impl FnOnce(&Host) -> R) -> R {
        deferring(|| {
            let result = self.run(logic, work);
            self.see_to_notes();
            result
        })
    }

    /// Follows each turn.
    fn see_to_notes(&self) {
        for round in (0..=ROUNDS_FOR_OTHERS_MAX).take_while(|_| !self.notes().is_empty()) {
            match self.logic.wait().try_take() {
                None => break,
                Some(mut logic) if round == ROUNDS_FOR_OTHERS_MAX => self.ring_by(&mut logic, clock::now()),
                Some(logic) => self.run(logic, |_| ()),
            }
        }
    }

    fn run<R>(&self, mut logic: MutexGuard<Logic>, work: impl FnOnce(&Host) -> R) -> R {
        let (executor, began) = (&logic.executor.0, clock::now());
        // First, so that each thread's events stay in order.
        let notes = std::mem::take(&mut *self.notes());
        notes.into_iter().for_each(|note| note(executor.host()));
        let result = work(executor.host());
        // What is left over goes to the alarm's thread, so that this one can get back to its own job.
        let next = if executor.run() { Some(clock::now()) } else { executor.next_deadline() };
        let held = clock::now() - began;
        if held >= LONG_TURN {
            executor.host().meters().observe("node_long_turn_seconds", held);
        }
        if let Some(next) = next {
            self.ring_by(&mut logic, next);
        }
        result
    }

    fn ring_by(&self, logic: &mut Logic, time: Instant) {
        if logic.alarm_at.is_none_or(|set| time < set || set <= clock::now()) {
            self.alarm.set(time);
            logic.alarm_at = Some(time);
        }
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        // Lets the alarm's thread see that it is no longer needed.
        self.alarm.set(Instant(0));
    }
}

/// The right to run a node's logic, with a piece of that logic's state.
pub struct Baton<T: 'static>(Arc<Stake<T>>);

struct Stake<T: 'static> {
    core: Arc<Core>,
    /// The mutex is never contended. It is `None` only while being dropped.
    state: Mutex<Option<Confined<T>>>,
}

impl<T> Drop for Stake<T> {
    fn drop(&mut self) {
        let state = ManuallyDrop::new(self.state.get_mut().ok().and_then(Option::take));
        let core = self.core.clone();
        // After a panic the mutex may be poisoned, and leaking is all that is safe.
        if !thread::panicking() {
            defer(move || core.turn(|_| drop(ManuallyDrop::into_inner(state))));
        }
    }
}

impl<T> Clone for Baton<T> {
    fn clone(&self) -> Baton<T> {
        Baton(self.0.clone())
    }
}

/// Runs the tasks that something outside has woken. It does not keep the node alive.
#[derive(Clone)]
pub struct Nudge(Weak<Core>);

impl Nudge {
    pub fn run(&self) {
        if let Some(core) = self.0.upgrade() {
            core.turn(|_| ());
        }
    }

    /// Like [`Baton::post`].
    pub fn post(&self) {
        if let Some(core) = self.0.upgrade() {
            core.turn_or_leave(|_| ());
        }
    }
}

impl Baton<()> {
    /// Starts an executor, and the thread that runs it at its deadlines.
    pub fn start(machine: impl FnOnce(Nudge) -> io::Result<Rc<dyn Machine>> + Send) -> io::Result<Baton<()>> {
        let alarm = Arc::new(Alarm::new()?);
        let core = Arc::new(Core { logic: OnceLock::new(), alarm: alarm.clone(), notes: Mutex::default() });
        let nudge = Nudge(Arc::downgrade(&core));
        let executor = Confined(Executor::new(machine(nudge.clone())?, fastrand::u64(..)));
        core.logic.get_or_init(|| Lock::new(Logic { executor, alarm_at: None }));
        thread::Builder::new().name("alarm".into()).spawn(move || {
            hasten_this_thread();
            while nudge.0.strong_count() > 0 {
                alarm.wait();
                nudge.run();
            }
        })?;
        Ok(Baton::holding(core, Confined(())))
    }
}

impl<T> Baton<T> {
    fn holding(core: Arc<Core>, state: Confined<T>) -> Baton<T> {
        Baton(Arc::new(Stake { core, state: Mutex::new(Some(state)) }))
    }

    /// Takes the baton, calls `work`, runs the tasks that are ready, lets go, and does what they
    /// [`defer`]red. A task must not call this.
    pub fn enter<R: Send>(&self, work: impl FnOnce(&T, &Host) -> R + Send) -> R {
        self.0.core.turn(|host| self.with_state(host, work))
    }

    /// Like [`enter`](Self::enter), unless another thread has the baton: then that one does it all.
    /// So it is not for events that lead to much copying, which several threads can do at once.
    pub fn post(&self, work: impl FnOnce(&T, &Host) + Send + 'static) {
        let baton = self.clone();
        self.0.core.turn_or_leave(move |host| baton.with_state(host, work));
    }

    /// Like [`enter`](Self::enter), for a hastened thread. A busy node's threads pass the baton on with hardly a gap, so it
    /// could miss turn after turn. It then leaves `work` for the start of the next, and waits only for that.
    pub fn press(&self, work: impl FnOnce(&T, &Host) + Send + 'static) {
        let (core, began) = (&self.0.core, clock::now());
        if let Some(logic) = core.logic.wait().insist_unless(|| clock::now() - began >= PRESSING_TIME) {
            return core.turn_with(logic, |host| self.with_state(host, work));
        }
        let is_done = Arc::new(AtomicBool::new(false));
        let done = is_done.clone();
        self.leave(move |state, host| {
            work(state, host);
            done.store(true, Ordering::Release);
        });
        if let Some(logic) = core.logic.wait().insist_unless(|| is_done.load(Ordering::Acquire)) {
            core.turn_with(logic, |_| ());
        }
    }

    /// Like [`post`](Self::post), for an event whose sender is waiting to send the next. It watches for the baton for a
    /// moment, since the holder would answer only after its own system calls. And it answers before it sees to any notes.
    pub fn cut_in(&self, work: impl FnOnce(&T, &Host) + Send + 'static) {
        let (core, began) = (&self.0.core, clock::now());
        while clock::now() - began < CUT_IN_TIME_MAX {
            if let Some(logic) = core.logic.wait().try_take() {
                deferring(|| core.run(logic, |host| self.with_state(host, work)));
                return deferring(|| core.see_to_notes());
            }
            thread::yield_now();
        }
        self.post(work)
    }

    /// Leaves `work` for the start of the next turn, on whichever thread. The caller must see to it that one comes,
    /// and must bound how much it leaves.
    pub fn leave(&self, work: impl FnOnce(&T, &Host) + Send + 'static) {
        let baton = self.clone();
        self.0.core.notes().push(Box::new(move |host| baton.with_state(host, work)));
    }

    fn with_state<R>(&self, host: &Host, work: impl FnOnce(&T, &Host) -> R) -> R {
        let state = self.0.state.lock().expect("a panic in the logic ends the node");
        work(&state.as_ref().expect("it is not being dropped").0, host)
    }

    /// The same baton, with other state.
    pub fn map<U>(&self, make: impl FnOnce(&T, &Host) -> U + Send) -> Baton<U> {
        Baton::holding(self.0.core.clone(), self.enter(|state, host| Confined(make(state, host))))
    }

    /// Starts a task, and waits for its result without the baton.
    pub fn block_on<F>(&self, start: impl FnOnce(&T, &Host) -> F + Send) -> F::Output
    where
        F: Future<Output: Send> + 'static,
    {
        let (sender, result) = mpsc::sync_channel(1);
        self.enter(|state, host| {
            let task = start(state, host);
            host.spawn(async move { drop(sender.send(task.await)) });
        });
        result.recv().expect("the executor lives as long as a baton does")
    }

    /// Like [`map`](Self::map), for state that takes a while to make, and may fail.
    pub fn build<U, E, F>(&self, start: impl FnOnce(&T, &Host) -> F + Send) -> Result<Baton<U>, E>
    where
        E: Send + 'static,
        F: Future<Output = Result<U, E>> + 'static,
    {
        let state = self.block_on(|state, host| {
            let task = start(state, host);
            async move { task.await.map(Confined) }
        })?;
        Ok(Baton::holding(self.0.core.clone(), state))
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use larkfs_base::{Bytes, Timestamp};
    use larkfs_host::disk::Disk;
    use larkfs_host::{Class, Job, Lane, Parcel, TestConnection};

    use super::*;

    struct OnlyAClock;

    impl Machine for OnlyAClock {
        fn now(&self) -> Instant {
            clock::now()
        }
        fn wall_clock(&self) -> Timestamp {
            Timestamp::default()
        }
        fn send(&self, _: Parcel) {}
        fn hang_up(&self, _: SocketAddr, _: larkfs_host::PacketSize) {}
        fn send_datagram(&self, _: SocketAddr, _: Bytes) {}
        fn datagrams_dropped(&self) -> u64 {
            0
        }
        fn test_connection(&self, _: SocketAddr, _: larkfs_host::PacketSize) -> Box<dyn TestConnection> {
            unimplemented!()
        }
        fn backlog_bytes(&self, _: Class) -> usize {
            0
        }
        fn run_blocking(&self, _: Lane, _: Job) {}
        fn disk(&self) -> Arc<dyn Disk> {
            unimplemented!()
        }
        fn halt(&self, _: &str) {}
    }

    #[test]
    fn a_pressing_thread_need_not_get_the_baton_itself() {
        let baton = Baton::start(|_| Ok(Rc::new(OnlyAClock))).unwrap();
        let core = &baton.0.core;
        thread::scope(|scope| {
            let logic = core.take();
            let pressing = scope.spawn(|| baton.press(|(), _| ()));
            while !pressing.is_finished() {
                std::mem::take(&mut *core.notes()).into_iter().for_each(|note| note(logic.executor.0.host()));
                thread::yield_now();
            }
        });
    }

    #[test]
    fn every_note_is_dealt_with_in_its_order_though_nobody_takes_the_baton_again() {
        let baton = Baton::start(|_| Ok(Rc::new(OnlyAClock))).unwrap();
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let (sender, done) = mpsc::channel();
                    for burst in (0..20_000).collect::<Vec<_>>().chunks(4) {
                        for &number in burst {
                            let sender = sender.clone();
                            let send = move |(): &(), _: &Host| sender.send(number).unwrap();
                            if number % 3 == 0 { baton.cut_in(send) } else { baton.post(send) }
                        }
                        assert!(done.iter().take(burst.len()).eq(burst.iter().copied()));
                    }
                });
            }
        });
    }
}
