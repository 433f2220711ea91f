//! Sealed datagrams that cannot be replayed, with no clock and nothing on disk.
//!
//! A receiver takes a datagram only if it carries the random *ticket* that the receiver gave to that run of the sender, and a
//! counter that it has not seen. Otherwise it offers a ticket, and the sender repeats what it said. A receiver that has
//! restarted, or forgotten a sender, draws a new ticket, so nothing recorded earlier, or meant for another node, is ever taken.
//!
//! A node sends the datagrams of its cluster's level, and takes those of both: one that is joining does not know the level yet.

mod level_7;
mod level_8;
mod peers;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use larkfs_base::{Bytes, Level, Rope};
use larkfs_host::Message;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Registry, Waker};

use self::peers::Opened;
use crate::threads::Source;
use crate::urgency::hasten_this_thread_most;
use crate::{Boot, Event, Keys, Local, lock, socket};

const DATAGRAM_BYTES_MAX: usize = 1500;
const RECEIVES_PER_TURN_MAX: usize = 256;
const QUEUED_MAX: usize = 65_536;
/// Waking up costs more than answering does, so a stream of datagrams is taken in batches.
const GATHERING_TIME: Duration = Duration::from_millis(2);

pub(crate) struct Datagrams {
    local: Arc<Local>,
    socket: UdpSocket,
    sessions: Mutex<Sessions>,
    outbox: Mutex<Vec<(SocketAddr, Bytes)>>,
    waker: Waker,
    /// The thread will look in the outbox before it sleeps.
    is_awake: AtomicBool,
}

impl Datagrams {
    pub(crate) fn new(
        local: Arc<Local>,
        mut socket: UdpSocket,
        registry: &Registry,
    ) -> io::Result<Datagrams> {
        let sessions = Mutex::new(Sessions::new(local.address, local.boot, &local.keys()));
        registry.register(&mut socket, Source::Datagrams.into(), Interest::READABLE)?;
        let waker = Waker::new(registry, Source::Waker.into())?;
        Ok(Datagrams { local, socket, sessions, outbox: Mutex::default(), waker, is_awake: true.into() })
    }

    pub(crate) fn keys_changed(&self) {
        lock(&self.sessions).set_keys(&self.local.keys());
    }

    pub(crate) fn raise_level(&self, level: Level) {
        lock(&self.sessions).raise_level(level);
    }

    pub(crate) fn dropped(&self) -> u64 {
        socket::dropped_datagrams(&self.socket)
    }

    pub(crate) fn enqueue(&self, to: SocketAddr, payload: Bytes) {
        let mut outbox = lock(&self.outbox);
        if outbox.len() < QUEUED_MAX {
            outbox.push((to, payload));
        }
    }

    pub(crate) fn send(&self, to: SocketAddr, payload: Bytes) {
        let datagram = lock(&self.sessions).seal_message(to, payload.into());
        let _may_be_lost = self.socket.send_to(&datagram, to);
    }

    pub(crate) fn wake_if_needed(&self) {
        if !lock(&self.outbox).is_empty() && !self.is_awake.swap(true, Ordering::SeqCst) {
            self.wake();
        }
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("an eventfd can be written");
    }

    /// Receives, and sends what that and others have queued, until the network stops.
    pub(crate) fn run(&self, mut poll: Poll, hear: impl Fn(Vec<Event>), met: impl Fn(SocketAddr, Boot)) {
        hasten_this_thread_most();
        let (mut sockets, mut last_turn) = (Events::with_capacity(2), Instant::now());
        while !self.local.stopped.load(Ordering::Acquire) {
            let mut events = Vec::new();
            let has_more = self.receive(&mut events, &met);
            let is_streaming = !events.is_empty() && last_turn.elapsed() < GATHERING_TIME * 2;
            if !events.is_empty() {
                hear(events);
            }
            last_turn = Instant::now();
            self.is_awake.store(has_more || is_streaming, Ordering::SeqCst);
            let queued = std::mem::take(&mut *lock(&self.outbox));
            queued.into_iter().for_each(|(to, payload)| self.send(to, payload));
            match (has_more, is_streaming) {
                (true, _) => {}
                (false, true) => thread::sleep(GATHERING_TIME),
                (false, false) => drop(poll.poll(&mut sockets, None)),
            }
            self.is_awake.store(true, Ordering::SeqCst);
        }
    }

    /// Calls `met` for the first message from each run of a peer. Returns true if there may be more.
    fn receive(&self, events: &mut Vec<Event>, met: impl Fn(SocketAddr, Boot)) -> bool {
        let mut buffer = [0; DATAGRAM_BYTES_MAX];
        for _ in 0..RECEIVES_PER_TURN_MAX {
            let Ok(len) = self.socket.recv(&mut buffer) else { return false };
            let outcome = lock(&self.sessions).open(&buffer[..len]);
            match outcome {
                None => {}
                Some(Opened::Message { from, payload, first_of }) => {
                    first_of.into_iter().for_each(|boot| met(from, boot));
                    events.push(Event::Message(from, Message { head: payload.into(), body: Rope::new() }));
                }
                Some(Opened::Reply { to, datagrams }) => {
                    datagrams.iter().for_each(|datagram| drop(self.socket.send_to(datagram, to)));
                }
            }
        }
        true
    }
}

struct Sessions {
    former: level_7::Sessions,
    present: level_8::Sessions,
}

impl Sessions {
    fn new(address: SocketAddr, boot: Boot, keys: &Keys) -> Sessions {
        let former = level_7::Sessions::new(address, boot, keys);
        Sessions { former, present: level_8::Sessions::new(address, boot, keys) }
    }

    fn set_keys(&mut self, keys: &Keys) {
        self.former.set_keys(keys);
        self.present.set_keys(keys);
    }

    fn raise_level(&mut self, level: Level) {
        if level >= Level(8) {
            self.former.retire();
        }
    }

    fn seal_message(&mut self, to: SocketAddr, payload: Vec<u8>) -> Vec<u8> {
        match self.former.is_retired() {
            true => self.present.seal_message(to, payload),
            false => self.former.seal_message(to, payload),
        }
    }

    fn open(&mut self, datagram: &[u8]) -> Option<Opened> {
        self.present.open(datagram).or_else(|| self.former.open(datagram))
    }
}

#[cfg(test)]
mod tests;
