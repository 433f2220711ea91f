//! A computer's link. With a rate, messages leave in chunks, by class, and queue again on the way in.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::{Class, Parcel};

use crate::Computer;
use crate::computer::Hardware;
use crate::world::Core;

const CHUNK_BYTES: usize = 64 << 10;
/// What a byte costs each class. Those that wait share the link in inverse proportion, as on a real machine.
const PRICES: [u64; Class::ALL.len()] = [0, 1, 2, 6, 8, 32];

#[derive(Default)]
pub(crate) struct Link {
    bits_per_second: Option<u64>,
    pub(crate) extra_delay: Duration,
    pub(crate) connection_delay: Duration,
    pub(crate) sent_bytes: u64,
    /// By class: parcels, each with its bytes yet to leave.
    queues: [VecDeque<(Parcel, usize)>; Class::ALL.len()],
    backlogs: [usize; Class::ALL.len()],
    sending: bool,
    spent: [u64; Class::ALL.len()],
    /// What the class that went last had spent. One that was idle joins here.
    level: u64,
    receiving_until: Duration,
}

impl Link {
    pub(crate) fn backlog_bytes(&self, class: Class) -> usize {
        self.backlogs[class as usize]
    }

    pub(crate) fn clear(&mut self) {
        (self.queues, self.backlogs) = Default::default();
    }

    fn time_for(&self, bytes: usize) -> Duration {
        let nanos = self.bits_per_second.map_or(0, |rate| bytes as u64 * 8_000_000_000 / rate);
        Duration::from_nanos(nanos)
    }

    /// When bytes that reach this link at `arrival` are through it. A switch knows nothing of
    /// classes, but small messages slip between the packets of large ones.
    pub(crate) fn receive(&mut self, arrival: Duration, class: Class, bytes: usize) -> Duration {
        if self.bits_per_second.is_none() || class == Class::Control {
            return arrival;
        }
        self.receiving_until = (self.receiving_until + self.time_for(bytes)).max(arrival);
        self.receiving_until
    }

    fn next_chunk(&mut self) -> Option<Chunk> {
        loop {
            let waiting = (0..Class::ALL.len()).filter(|&class| !self.queues[class].is_empty());
            let class = waiting.min_by_key(|&class| self.spent[class].max(self.level))?;
            let (parcel, left) = self.queues[class].pop_front()?;
            if !parcel.is_wanted() {
                self.backlogs[class] -= left;
                continue;
            }
            let mut chunk =
                Chunk { to: parcel.to, class: parcel.class, bytes: left.min(CHUNK_BYTES), ends: None };
            self.backlogs[class] -= chunk.bytes;
            self.level = self.level.max(self.spent[class]);
            self.spent[class] = self.level + chunk.bytes as u64 * PRICES[class];
            match left - chunk.bytes {
                0 => chunk.ends = Some(parcel.message),
                left => self.queues[class].push_front((parcel, left)),
            }
            return Some(chunk);
        }
    }
}

pub(crate) struct Chunk {
    pub(crate) to: std::net::SocketAddr,
    pub(crate) class: Class,
    pub(crate) bytes: usize,
    /// The message of which this is the last chunk.
    pub(crate) ends: Option<larkfs_host::Message>,
}

impl Hardware {
    pub(crate) fn send(self: &Rc<Hardware>, core: &Core, parcel: Parcel) {
        let (class, bytes) = (parcel.class, parcel.message.head.len() + parcel.message.body.len());
        let mut link = self.link.borrow_mut();
        if link.bits_per_second.is_none() && !link.sending {
            drop(link);
            return core.transmit(self, Chunk { to: parcel.to, class, bytes, ends: Some(parcel.message) });
        }
        link.backlogs[class as usize] += bytes;
        link.queues[class as usize].push_back((parcel, bytes));
        if !link.sending {
            drop(link);
            self.pump(core);
        }
    }

    fn pump(self: &Rc<Hardware>, core: &Core) {
        let mut link = self.link.borrow_mut();
        let chunk = link.next_chunk();
        link.sending = chunk.is_some();
        let Some(chunk) = chunk else { return };
        let (hardware, boot) = (self.clone(), self.boot.get());
        core.after(link.time_for(chunk.bytes), move |core| {
            if hardware.boot.get() == boot {
                core.transmit(&hardware, chunk);
            }
            hardware.pump(core);
        });
    }
}

impl Computer {
    /// Each way. `None`, as at first, is no limit.
    pub fn set_link_rate(&self, bits_per_second: Option<u64>) {
        self.hardware.link.borrow_mut().bits_per_second = bits_per_second;
    }

    /// Added to all that it sends and receives.
    pub fn set_link_delay(&self, delay: Duration) {
        self.hardware.link.borrow_mut().extra_delay = delay;
    }

    /// Added to all but datagrams, as when the thread that serves its connections is starved.
    pub fn set_connection_delay(&self, delay: Duration) {
        self.hardware.link.borrow_mut().connection_delay = delay;
    }

    /// Datagrams included.
    pub fn sent_bytes(&self) -> u64 {
        self.hardware.link.borrow().sent_bytes
    }
}
