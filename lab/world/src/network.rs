//! What lies between links: delay, loss, cuts, and connections that keep order until they break.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Bytes;
use larkfs_host::{Class, Message, PacketSize, TestConnection};

use crate::computer::{Hardware, address_of, index_of};
use crate::link::Chunk;
use crate::mangle::Tamperer;
use crate::process::Input;
use crate::world::Core;
use crate::{Computer, World};

/// After a cut heals, held messages wait this long at most to be sent again.
const RETRANSMIT_MAX: Duration = Duration::from_millis(300);
/// A connection that a sick link has stalled is given up after this long, as a real one is.
const STALL_LIMIT: Duration = Duration::from_secs(3);
/// A connection that holds more than this behind a cut gives up.
const HELD_MESSAGES_MAX: usize = 4096;

#[derive(Debug, Clone, Copy)]
pub struct Weather {
    /// One way.
    pub latency: Duration,
    /// Up to this much more.
    pub jitter: Duration,
    pub datagram_loss: f64,
    pub datagram_duplication: f64,
    /// The chance that a message or datagram is late by up to `straggler_delay`.
    pub stragglers: f64,
    pub straggler_delay: Duration,
}

impl Default for Weather {
    fn default() -> Weather {
        Weather {
            latency: Duration::from_micros(100),
            jitter: Duration::from_micros(100),
            datagram_loss: 0.0,
            datagram_duplication: 0.0,
            stragglers: 0.0,
            straggler_delay: Duration::from_millis(100),
        }
    }
}

/// From one computer to another.
type Path = (usize, usize);

#[derive(Default)]
pub(crate) struct Network {
    weather: Weather,
    cut: BTreeSet<Path>,
    isolated: BTreeSet<usize>,
    streams: BTreeMap<Path, Stream>,
    /// The paths whose connections use small packets, each with the boot of the process that asked for that.
    in_small_packets: BTreeMap<Path, u64>,
    breaks: u64,
    pub(crate) tamperer: Option<Tamperer>,
}

/// One direction of a connection.
#[derive(Default)]
struct Stream {
    /// Tells this connection from earlier ones on its path.
    serial: u64,
    last_arrival: [Duration; Class::ALL.len()],
    /// Messages behind a cut.
    held: VecDeque<Message>,
}

/// A connection that tests a path. The kernels serve it, so neither a pause nor starved threads delay it.
pub(crate) struct Test {
    core: Rc<Core>,
    /// The path, and when the last acknowledgement arrives if nothing blocks it. `None` if no computer has the address.
    progress: Option<(Path, Duration)>,
    size: PacketSize,
}

impl TestConnection for Test {
    fn is_acknowledged(&mut self) -> bool {
        let Some(((from, to), acknowledged_at)) = self.progress else { return false };
        let (core, network) = (&self.core, self.core.network.borrow());
        core.now() >= acknowledged_at
            && !network.is_cut((from, to))
            && !network.is_cut((to, from))
            && core.hardware(to).process().is_some()
            && !core.stalls(&core.hardware(from), &core.hardware(to), <dyn TestConnection>::BYTES, self.size)
    }
}

impl Network {
    pub(crate) fn tamper_with(&self, from: SocketAddr, to: usize, mut message: Message) -> Message {
        self.tamperer.iter().for_each(|tamper| tamper(from, to, &mut message));
        message
    }

    fn is_cut(&self, path: Path) -> bool {
        self.cut.contains(&path) || self.isolated.contains(&path.0) || self.isolated.contains(&path.1)
    }

    fn stream(&mut self, path: Path) -> &mut Stream {
        let serial = self.breaks;
        self.streams.entry(path).or_insert_with(|| Stream { serial, ..Stream::default() })
    }
}

impl Core {
    fn find(&self, address: SocketAddr) -> Option<Rc<Hardware>> {
        self.hardware.borrow().get(index_of(address)?).cloned()
    }

    fn delay(&self, from: &Hardware, to: &Hardware) -> Duration {
        let weather = self.network.borrow().weather;
        let late = if self.chance(weather.stragglers) { weather.straggler_delay } else { Duration::ZERO };
        let links = from.link.borrow().extra_delay + to.link.borrow().extra_delay;
        weather.latency + self.up_to(weather.jitter + late) + links
    }

    pub(crate) fn send_datagram(&self, from: &Hardware, to: SocketAddr, head: Bytes) {
        from.link.borrow_mut().sent_bytes += head.len() as u64;
        let Some(to) = self.find(to) else { return };
        let (path, weather) = ((from.index, to.index), self.network.borrow().weather);
        if self.network.borrow().is_cut(path)
            || self.chance(weather.datagram_loss)
            || self.loses_datagram(from, &to, head.len())
        {
            return;
        }
        for _ in 0..1 + usize::from(self.chance(weather.datagram_duplication)) {
            let (to, head) = (to.clone(), head.clone());
            self.after(self.delay(from, &to), move |core| {
                core.trace((path, &head));
                to.input(core, to.boot.get(), Input::Datagram(address_of(path.0), head));
            });
        }
    }

    pub(crate) fn test_connection(
        self: &Rc<Core>,
        from: &Hardware,
        to: SocketAddr,
        size: PacketSize,
    ) -> Test {
        let bytes = <dyn TestConnection>::BYTES;
        from.link.borrow_mut().sent_bytes += bytes as u64;
        let progress = self.find(to).map(|to| {
            let trip = |from, to, bytes| self.delay(from, to) + self.retransmission_time(from, to, bytes);
            let round_trip = |bytes| trip(from, &to, bytes) + trip(&to, from, 0);
            ((from.index, to.index), self.now() + round_trip(0) + round_trip(bytes))
        });
        Test { core: self.clone(), progress, size }
    }

    pub(crate) fn hang_up_on(&self, from: &Hardware, to: SocketAddr, size: PacketSize) {
        let Some(to) = self.find(to) else { return };
        let (path, mut network) = ((from.index, to.index), self.network.borrow_mut());
        match size {
            PacketSize::Full => network.in_small_packets.remove(&path),
            PacketSize::Small => network.in_small_packets.insert(path, from.boot.get()),
        };
        network.breaks += 1;
        network.streams.remove(&path);
    }

    pub(crate) fn transmit(&self, from: &Hardware, chunk: Chunk) {
        from.link.borrow_mut().sent_bytes += chunk.bytes as u64;
        let Some(to) = self.find(chunk.to) else { return };
        let congestion = from.link.borrow().connection_delay + to.link.borrow().connection_delay;
        let arrival = self.now() + self.delay(from, &to) + congestion;
        let arrival = to.link.borrow_mut().receive(arrival, chunk.class, chunk.bytes);
        let Some(message) = chunk.ends else { return };
        let path = (from.index, to.index);
        let lateness = self.retransmission_time(from, &to, message.head.len() + message.body.len());
        let mut network = self.network.borrow_mut();
        let stream = network.stream(path);
        let (serial, last) = (stream.serial, &mut stream.last_arrival[chunk.class as usize]);
        *last = arrival.max(*last) + lateness;
        self.at(*last, move |core| core.arrive(path, serial, message));
    }

    fn arrive(self: &Rc<Core>, path: Path, serial: u64, message: Message) {
        let mut network = self.network.borrow_mut();
        let blocked = network.is_cut(path) || !self.hardware(path.1).powered.get();
        let is_small = network.in_small_packets.get(&path) == Some(&self.hardware(path.0).boot.get());
        let size = if is_small { PacketSize::Small } else { PacketSize::Full };
        let Some(stream) = network.streams.get_mut(&path).filter(|stream| stream.serial == serial) else {
            return;
        };
        let bytes = message.head.len() + message.body.len();
        let is_stalled = self.stalls(&self.hardware(path.0), &self.hardware(path.1), bytes, size);
        if is_stalled && stream.held.is_empty() {
            self.after(STALL_LIMIT, move |core| {
                let is_same = core.network.borrow().streams.get(&path).is_some_and(|it| it.serial == serial);
                if is_same {
                    core.break_connection(path);
                }
            });
        }
        if blocked || is_stalled || !stream.held.is_empty() {
            stream.held.push_back(message);
            if stream.held.len() > HELD_MESSAGES_MAX {
                drop(network);
                self.break_connection(path);
            }
        } else {
            drop(network);
            self.deliver(path, message);
        }
    }

    fn deliver(self: &Rc<Core>, path: Path, message: Message) {
        let to = self.hardware(path.1);
        if to.process().is_none() {
            return self.break_connection(path);
        }
        self.trace((path, &message.head, message.body.len()));
        to.input(self, to.boot.get(), Input::Message(address_of(path.0), message));
    }

    /// Loses what is on its way in either direction, and tells both ends.
    pub(crate) fn break_connection(&self, (a, b): Path) {
        let mut network = self.network.borrow_mut();
        network.breaks += 1;
        let existed = [(a, b), (b, a)].map(|path| network.streams.remove(&path).is_some());
        drop(network);
        for (end, peer) in [(a, b), (b, a)].into_iter().filter(|_| existed.contains(&true)) {
            let end = self.hardware(end);
            let boot = end.boot.get();
            self.after(self.delay(&end, &self.hardware(peer)), move |core| {
                end.input(core, boot, Input::ConnectionLost(address_of(peer)));
            });
        }
    }

    pub(crate) fn hang_up(&self, index: usize) {
        let count = self.hardware.borrow().len();
        (0..count).for_each(|peer| self.break_connection((index, peer)));
    }

    /// A connection that was held up by a cut has either timed out, or delivers everything late.
    fn release_held(&self) {
        let network = self.network.borrow();
        let held = network.streams.iter().filter(|(_, stream)| !stream.held.is_empty());
        for path in held.map(|(&path, _)| path) {
            let timed_out = self.chance(0.3);
            self.after(self.up_to(RETRANSMIT_MAX), move |core| {
                if core.network.borrow().is_cut(path) || !core.hardware(path.1).powered.get() {
                    return;
                }
                if timed_out {
                    return core.break_connection(path);
                }
                let next = || core.network.borrow_mut().streams.get_mut(&path)?.held.pop_front();
                std::iter::from_fn(next).for_each(|message| core.deliver(path, message));
            });
        }
    }
}

impl World {
    pub fn set_weather(&self, weather: Weather) {
        self.0.network.borrow_mut().weather = weather;
    }

    /// Silently cuts one computer off from all others.
    pub fn isolate(&self, computer: &Computer) {
        self.0.network.borrow_mut().isolated.insert(computer.index());
    }

    pub fn cut(&self, a: &Computer, b: &Computer) {
        self.cut_one_way(a, b);
        self.cut_one_way(b, a);
    }

    pub fn cut_one_way(&self, from: &Computer, to: &Computer) {
        self.0.network.borrow_mut().cut.insert((from.index(), to.index()));
    }

    /// Cuts every path between `side` and the other computers.
    pub fn partition(&self, side: &[Computer]) {
        let side: BTreeSet<usize> = side.iter().map(Computer::index).collect();
        let others = (0..self.0.hardware.borrow().len()).filter(|other| !side.contains(other));
        let paths = others.flat_map(|other| side.iter().flat_map(move |&own| [(own, other), (other, own)]));
        self.0.network.borrow_mut().cut.extend(paths);
    }

    /// Ends every cut.
    pub fn heal(&self) {
        let mut network = self.0.network.borrow_mut();
        (network.cut, network.isolated) = Default::default();
        drop(network);
        self.0.release_held();
    }

    /// Ends every cut that touches one computer.
    pub fn reconnect(&self, computer: &Computer) {
        let mut network = self.0.network.borrow_mut();
        network.isolated.remove(&computer.index());
        network.cut.retain(|&(from, to)| from != computer.index() && to != computer.index());
        drop(network);
        self.0.release_held();
    }

    /// Loses what is on its way from one computer to another, and tells only the sender, as when a firewall has
    /// forgotten an idle connection.
    pub fn reset_connection_at_sender(&self, from: &Computer, to: &Computer) {
        let mut network = self.0.network.borrow_mut();
        network.breaks += 1;
        network.streams.remove(&(from.index(), to.index()));
        drop(network);
        from.hardware.input(&self.0, from.hardware.boot.get(), Input::ConnectionLost(to.address()));
    }

    pub fn reset_connection(&self, a: &Computer, b: &Computer) {
        self.0.break_connection((a.index(), b.index()));
    }
}
