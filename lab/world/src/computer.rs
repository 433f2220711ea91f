//! A computer, and what can befall it.

use std::cell::{Cell, RefCell};
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::Host;
use larkfs_host::rpc::Rpc;

use crate::clock::Clock;
use crate::disk::SimulatedDisk;
use crate::link::Link;
use crate::process::Process;
use crate::sickness::Sickness;
use crate::system::System;
use crate::world::Core;

const FIRST_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
const DISK_LATENCY: Duration = Duration::from_millis(1);
/// Metadata is small, and mostly in the kernel's cache.
const METADATA_READ_LATENCY: Duration = Duration::from_micros(100);
/// Simulated time after which [`Computer::run`] takes its future to be stuck.
const RUN_LIMIT: Duration = Duration::from_secs(3600);

pub(crate) fn address_of(index: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS + index as u32), 7000).into()
}

pub(crate) fn index_of(address: SocketAddr) -> Option<usize> {
    let SocketAddr::V4(address) = address else { return None };
    Some(address.ip().to_bits().checked_sub(FIRST_ADDRESS)? as usize)
}

pub(crate) struct Hardware {
    pub(crate) index: usize,
    /// Rises whenever a process starts or ends.
    pub(crate) boot: Cell<u64>,
    pub(crate) powered: Cell<bool>,
    pub(crate) halted: RefCell<Option<String>>,
    pub(crate) is_restarting: Cell<bool>,
    pub(crate) clock: Cell<Clock>,
    pub(crate) disk: SimulatedDisk,
    pub(crate) disk_latency: Cell<Duration>,
    pub(crate) system: RefCell<Option<Rc<System>>>,
    pub(crate) is_disk_steady: Cell<bool>,
    pub(crate) metadata_read_latency: Cell<Duration>,
    pub(crate) message_time: Cell<Duration>,
    /// Sent and received since the last turn.
    pub(crate) messages: Cell<u32>,
    pub(crate) longest_turn: Cell<Duration>,
    pub(crate) link: RefCell<Link>,
    pub(crate) sickness: RefCell<Sickness>,
    process: RefCell<Option<Rc<Process>>>,
}

impl Hardware {
    pub(crate) fn process(&self) -> Option<Rc<Process>> {
        self.process.borrow().clone()
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.halted.borrow().is_none() && !self.disk.has_lost_power()
    }

    pub(crate) fn end_process(&self) {
        self.boot.update(|boot| boot + 1);
        self.disk.unmount();
        self.link.borrow_mut().clear();
        drop(self.process.take());
    }

    /// Peers see a process's connections close, unless the power went too.
    pub(crate) fn crash(&self, core: &Core) {
        self.end_process();
        self.powered.set(!self.disk.has_lost_power());
        if self.powered.get() {
            core.hang_up(self.index);
        }
    }
}

/// A virtual machine's memory, clock and disk, as its snapshot has them.
pub struct Suspended {
    process: Rc<Process>,
    reading: Instant,
    put_disk_back: Box<dyn FnOnce()>,
}

/// A handle, which outlives the processes that run on it.
#[derive(Clone)]
pub struct Computer {
    pub(crate) core: Rc<Core>,
    pub(crate) hardware: Rc<Hardware>,
}

/// Where a spawned task leaves its result. It stays empty if the task's process dies first.
pub struct Outcome<T>(Rc<RefCell<Option<T>>>);

impl<T> Outcome<T> {
    pub fn is_ready(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub fn take(&self) -> Option<T> {
        self.0.take()
    }
}

impl Computer {
    pub(crate) fn add(core: &Rc<Core>) -> Computer {
        let hardware = Rc::new(Hardware {
            index: core.hardware.borrow().len(),
            boot: Cell::new(0),
            powered: Cell::new(false),
            halted: RefCell::default(),
            is_restarting: Cell::new(false),
            clock: Cell::new(Clock::new()),
            disk: SimulatedDisk::new(core.random.borrow_mut().u64(..)),
            disk_latency: Cell::new(DISK_LATENCY),
            system: RefCell::default(),
            is_disk_steady: Cell::new(false),
            metadata_read_latency: Cell::new(METADATA_READ_LATENCY),
            message_time: Cell::default(),
            messages: Cell::default(),
            longest_turn: Cell::default(),
            link: RefCell::default(),
            sickness: RefCell::default(),
            process: RefCell::default(),
        });
        core.hardware.borrow_mut().push(hardware.clone());
        let computer = Computer { core: core.clone(), hardware };
        computer.restart();
        computer
    }

    /// Counts from 0 in the order in which computers were added.
    pub fn index(&self) -> usize {
        self.hardware.index
    }

    pub fn address(&self) -> SocketAddr {
        address_of(self.index())
    }

    /// The running process's; after a restart there is a new one. Panics if none runs.
    #[track_caller]
    pub fn rpc(&self) -> Rpc {
        let Some(process) = self.hardware.process() else {
            panic!("computer {} is down (halted: {:?})", self.index(), self.halted());
        };
        process.rpc.clone()
    }

    #[track_caller]
    pub fn host(&self) -> Host {
        self.rpc().host().clone()
    }

    pub fn disk(&self) -> &SimulatedDisk {
        &self.hardware.disk
    }

    /// Starts a task, which runs when the world does.
    #[track_caller]
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Outcome<T> {
        let slot = Rc::new(RefCell::new(None));
        let outcome = Outcome(slot.clone());
        self.host().spawn(async move { drop(slot.replace(Some(future.await))) });
        outcome
    }

    /// Runs the whole world until `future` ends here. Panics if it never does.
    #[track_caller]
    pub fn run<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> T {
        let Some(result) = self.run_within(RUN_LIMIT, future) else {
            panic!("a task on computer {} never ended (halted: {:?})", self.index(), self.halted());
        };
        result
    }

    /// `None` if the process died or `limit` passed first. In the second case the task runs on.
    #[track_caller]
    pub fn run_within<T: 'static>(
        &self,
        limit: Duration,
        future: impl Future<Output = T> + 'static,
    ) -> Option<T> {
        let outcome = self.spawn(future);
        self.core.run_until(limit, || outcome.is_ready() || !self.is_running());
        outcome.take()
    }

    /// True while a process lives here, paused or not.
    pub fn is_running(&self) -> bool {
        self.hardware.process.borrow().is_some()
    }

    /// Why the last process halted itself, if it did.
    pub fn halted(&self) -> Option<String> {
        self.hardware.halted.borrow().clone()
    }

    /// Whether the last process has halted only to make way for the next, which a real one starts by itself.
    pub fn is_restarting(&self) -> bool {
        self.hardware.is_restarting.get()
    }

    /// Ends the process. Its unsynced writes stay in the page cache, and peers see its connections close.
    pub fn kill(&self) {
        self.hardware.crash(&self.core);
    }

    /// Ends the process and loses or tears its unsynced writes. Peers hear only silence. For a loss
    /// in the middle of a job, see [`SimulatedDisk::lose_power_after`].
    pub fn lose_power(&self) {
        self.hardware.disk.lose_power();
        self.hardware.crash(&self.core);
    }

    /// Starts a new process with no tasks, after killing the old one if it still runs.
    pub fn restart(&self) {
        let hardware = &self.hardware;
        hardware.end_process();
        self.core.hang_up(hardware.index);
        hardware.powered.set(true);
        hardware.halted.take();
        hardware.is_restarting.set(false);
        let reading = Instant(self.core.up_to(Duration::from_secs(1000)).as_nanos() as u64);
        if hardware.system.borrow().is_none() {
            self.adjust_clock(|clock| clock.set(self.core.now(), reading));
        }
        let process = Process::new(&self.core, hardware);
        hardware.process.replace(Some(Rc::new(process)));
    }

    /// Freezes the process, its jobs included. Its clock runs on, and what arrives waits.
    pub fn pause(&self) {
        if let Some(process) = self.hardware.process() {
            process.waiting.borrow_mut().get_or_insert_default();
        }
    }

    pub fn resume(&self) {
        let Some(process) = self.hardware.process() else { return };
        let (boot, Some(waiting)) = (process.boot, process.waiting.take()) else { return };
        drop(process);
        // Threads wake in any order: tasks may run before the process hears what it has missed.
        if self.core.chance(0.5) {
            self.hardware.poll(&self.core);
        }
        waiting.into_iter().for_each(|input| self.hardware.input(&self.core, boot, input));
    }

    /// Takes a snapshot with the memory. A process cannot be copied, so only a [new one](Self::restart) can go on meanwhile.
    /// It must have been paused for long enough that its jobs have ended.
    pub fn suspend(&self) -> Suspended {
        let hardware = &self.hardware;
        let process = hardware.process.take().expect("a process runs here");
        let reading = hardware.clock.get().read(self.core.now());
        Suspended { process, reading, put_disk_back: Box::new(hardware.disk.branch()) }
    }

    /// Whatever runs here vanishes without a word, and the snapshot goes on.
    pub fn roll_back(&self, Suspended { process, reading, put_disk_back }: Suspended) {
        let hardware = &self.hardware;
        hardware.end_process();
        put_disk_back();
        self.adjust_clock(|clock| clock.set(self.core.now(), reading));
        hardware.powered.set(true);
        hardware.boot.set(process.boot);
        process.alarm.take();
        hardware.process.replace(Some(process));
        self.resume();
    }

    /// How much faster than true time its clock runs; negative for slower.
    pub fn set_clock_drift(&self, parts_per_million: i32) {
        self.adjust_clock(|clock| clock.set_drift(self.core.now(), parts_per_million));
    }

    pub fn jump_wall_clock(&self, seconds: i64) {
        self.adjust_clock(|clock| clock.wall_error_seconds += seconds);
    }

    /// What a disk job takes on average. 1 ms at first.
    pub fn set_disk_latency(&self, latency: Duration) {
        self.hardware.disk_latency.set(latency);
    }

    /// Has every job take exactly its average, so that a call's time tells how many it has waited for.
    pub fn steady_disk(&self) {
        self.hardware.is_disk_steady.set(true);
    }

    /// What fetching metadata takes on average, whether a job does it or the logic itself. 0.1 ms at first.
    pub fn set_metadata_read_latency(&self, latency: Duration) {
        self.hardware.metadata_read_latency.set(latency);
    }

    /// Charges this for each message or datagram that it sends or receives, and lets even the shortest turn take its time. It
    /// can then be offered more than it can carry. Zero at first.
    pub fn set_message_time(&self, time: Duration) {
        self.hardware.message_time.set(time);
    }

    /// The longest that any of its processes has held the node's lock at a stretch, by the work that it was charged
    /// for and the disk reads that it made meanwhile.
    pub fn longest_turn(&self) -> Duration {
        self.hardware.longest_turn.get()
    }

    fn adjust_clock(&self, adjust: impl FnOnce(&mut Clock)) {
        let mut clock = self.hardware.clock.get();
        adjust(&mut clock);
        self.hardware.clock.set(clock);
    }
}
