//! One run of a program on a computer: the `Machine` that it sees, and what reaches it from outside.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkfs_base::{Bytes, Instant, Timestamp};
use larkfs_host::disk::Disk;
use larkfs_host::rpc::Rpc;
use larkfs_host::{Class, Executor, Job, Lane, Machine, Message, PacketSize, Parcel, TestConnection};

use crate::computer::{Hardware, address_of};
use crate::inbox::Inbox;
use crate::logs;
use crate::world::Core;

const COMPUTE_TIME: Duration = Duration::from_micros(50);
/// Charged for a full run of the executor, so that a task that spins cannot stop time.
pub(crate) const BUSY_TIME: Duration = Duration::from_micros(100);
/// No node may hold its lock for this long at a stretch, since it answers no probe and renews no lease meanwhile.
pub const TURN_MAX: Duration = Duration::from_millis(50);
/// A turn that costs less than this takes no simulated time. It is lost in the jitter of the network and the disks.
const TURN_NOTICED_MIN: Duration = Duration::from_millis(1);
/// What a paused process's socket holds.
pub(crate) const DATAGRAMS_WAITING_MAX: usize = 256;

pub(crate) enum Input {
    Message(SocketAddr, Message),
    Datagram(SocketAddr, Bytes),
    ConnectionLost(SocketAddr),
    Job(Job),
}

pub(crate) struct Process {
    pub(crate) executor: Executor,
    pub(crate) machine: Rc<dyn Machine>,
    pub(crate) rpc: Rpc,
    pub(crate) boot: u64,
    /// `Some` while it is paused.
    pub(crate) waiting: RefCell<Option<Vec<Input>>>,
    inbox: RefCell<Inbox>,
    datagrams_dropped: Cell<u64>,
    pub(crate) alarm: Cell<Option<Duration>>,
    /// Of the work that the logic has done, how much has been turned into time.
    work_paid_for: Cell<Duration>,
    /// Until then its last turn holds the lock, and whatever arrives waits.
    busy_until: Cell<Duration>,
}

impl Process {
    pub(crate) fn new(core: &Rc<Core>, hardware: &Rc<Hardware>) -> Process {
        let (boot, disk) = (hardware.boot.get(), hardware.disk.mount());
        let machine = Rc::new(Simulated { core: core.clone(), hardware: hardware.clone(), boot, disk });
        let executor = Executor::new(machine.clone(), core.random.borrow_mut().u64(..));
        let rpc = Rpc::new(executor.host(), address_of(hardware.index));
        let (waiting, inbox, datagrams_dropped, alarm, work_paid_for, busy_until) = Default::default();
        Process {
            executor,
            machine,
            rpc,
            boot,
            waiting,
            inbox,
            datagrams_dropped,
            alarm,
            work_paid_for,
            busy_until,
        }
    }
}

impl Hardware {
    /// Hands `input` to the process of that boot, if it still lives.
    pub(crate) fn input(&self, core: &Rc<Core>, boot: u64, input: Input) {
        let Some(process) = self.process().filter(|process| process.boot == boot) else { return };
        if let Some(waiting) = &mut *process.waiting.borrow_mut() {
            if waiting.len() < DATAGRAMS_WAITING_MAX || !matches!(input, Input::Datagram(..)) {
                waiting.push(input);
            } else {
                process.datagrams_dropped.update(|count| count + 1);
            }
            return;
        }
        if !self.message_time.get().is_zero() {
            let has_room = process.inbox.borrow_mut().push(input);
            process.datagrams_dropped.update(|count| count + u64::from(!has_room));
        } else if core.now() < process.busy_until.get() {
            let index = self.index;
            return core
                .at(process.busy_until.get(), move |core| core.hardware(index).input(core, boot, input));
        } else {
            self.hand_in(core, &process, input);
        }
        drop(process);
        self.poll(core);
    }

    fn hand_in(&self, core: &Core, process: &Process, input: Input) {
        logs::set_speaker(core.now(), Some(self.index));
        let deliver = |from, message| {
            self.count_message();
            let message = core.network.borrow().tamper_with(from, self.index, message);
            process.rpc.deliver(from, message)
        };
        match input {
            Input::Message(from, message) => deliver(from, message),
            Input::Datagram(from, head) => deliver(from, Message { head, ..Message::default() }),
            Input::ConnectionLost(peer) => process.rpc.connection_lost(peer),
            Input::Job(job) => job(),
        }
    }

    fn count_message(&self) {
        self.messages.update(|count| count.saturating_add(1));
    }

    /// Runs the executor, and sets an alarm for its next deadline.
    pub(crate) fn poll_process(&self, core: &Rc<Core>) {
        let Some(process) = self.process().filter(|process| process.waiting.borrow().is_none()) else {
            return;
        };
        logs::set_speaker(core.now(), Some(self.index));
        let busy =
            self.is_sound() && (core.now() < process.busy_until.get() || self.take_turn(core, &process));
        if !self.is_sound() {
            drop(process);
            return self.crash(core);
        }
        let next = match process.executor.next_deadline() {
            _ if busy => core.now() + BUSY_TIME,
            Some(deadline) => self.clock.get().moment_of(deadline).max(core.now()),
            None => return,
        };
        let next = next.max(process.busy_until.get());
        if process.alarm.get().is_some_and(|alarm| alarm <= next) {
            return;
        }
        process.alarm.set(Some(next));
        let index = self.index;
        core.at(next, move |core| {
            let hardware = core.hardware(index);
            let rings =
                |process: Rc<Process>| process.alarm.get() == Some(next) && process.alarm.take().is_some();
            if hardware.process().is_some_and(rings) {
                hardware.poll(core);
            }
        });
    }

    /// Runs the executor once, and charges for what it did. Returns true if tasks are still ready.
    fn take_turn(&self, core: &Core, process: &Process) -> bool {
        let read = process.inbox.borrow_mut().read();
        read.into_iter().for_each(|input| self.hand_in(core, process, input));
        let _made_by_jobs = self.disk.take_reads();
        let is_unfinished = process.executor.run() || !process.inbox.borrow().is_empty();
        let work = process.executor.host().work_done();
        let held = work - process.work_paid_for.replace(work)
            + self.metadata_read_latency.get() * self.disk.take_reads()
            + self.message_time.get() * self.messages.take();
        if held >= TURN_NOTICED_MIN {
            tracing::debug!(?held, "a long turn");
        }
        if held >= TURN_NOTICED_MIN || !self.message_time.get().is_zero() {
            process.busy_until.set(core.now() + held);
        }
        self.longest_turn.update(|longest| longest.max(held));
        is_unfinished
    }
}

struct Simulated {
    core: Rc<Core>,
    hardware: Rc<Hardware>,
    boot: u64,
    disk: Arc<dyn Disk>,
}

impl Simulated {
    /// False for a process that is going down, whose destructors must have no effect.
    fn is_alive(&self) -> bool {
        self.hardware.boot.get() == self.boot && self.hardware.is_sound()
    }
}

impl Machine for Simulated {
    fn now(&self) -> Instant {
        self.hardware.clock.get().read(self.core.now())
    }

    fn wall_clock(&self) -> Timestamp {
        self.hardware.clock.get().wall(self.core.now())
    }

    fn send(&self, parcel: Parcel) {
        assert!(parcel.message.head.len() <= Message::HEAD_BYTES_MAX, "a message's head is too long");
        assert!(parcel.message.body.len() <= Message::BODY_BYTES_MAX, "a message's body is too long");
        if self.is_alive() {
            self.hardware.count_message();
            self.hardware.send(&self.core, parcel);
        }
    }

    fn hang_up(&self, peer: SocketAddr, size: PacketSize) {
        if self.is_alive() {
            self.core.hang_up_on(&self.hardware, peer, size);
        }
    }

    fn send_datagram(&self, to: SocketAddr, head: Bytes) {
        assert!(head.len() <= 1200, "a datagram of {} bytes is too long", head.len());
        if self.is_alive() {
            self.hardware.count_message();
            self.core.send_datagram(&self.hardware, to, head);
        }
    }

    fn datagrams_dropped(&self) -> u64 {
        self.hardware.process().map_or(0, |process| process.datagrams_dropped.get())
    }

    fn test_connection(&self, to: SocketAddr, size: PacketSize) -> Box<dyn TestConnection> {
        Box::new(self.core.test_connection(&self.hardware, to, size))
    }

    fn backlog_bytes(&self, class: Class) -> usize {
        self.hardware.link.borrow().backlog_bytes(class)
    }

    fn run_blocking(&self, lane: Lane, job: Job) {
        if !self.is_alive() {
            return;
        }
        let usual = match lane {
            Lane::Parity | Lane::Compute => COMPUTE_TIME,
            Lane::MetadataRead => self.hardware.metadata_read_latency.get(),
            _ => self.hardware.disk_latency.get(),
        };
        let (index, boot) = (self.hardware.index, self.boot);
        let took =
            if self.hardware.is_disk_steady.get() { usual } else { usual / 2 + self.core.up_to(usual) };
        self.core.after(took, move |core| core.hardware(index).finish_job(core, boot, lane, job));
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn halt(&self, reason: &str) {
        if self.is_alive() {
            tracing::warn!(reason, "halted");
            self.hardware.halted.replace(Some(reason.to_owned()));
            self.hardware.disk.unmount();
        }
    }

    fn restart(&self, reason: &str) {
        self.hardware.is_restarting.update(|was| was || self.is_alive());
        self.halt(reason);
    }
}
