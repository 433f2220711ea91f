//! Sealed datagrams that cannot be replayed, with no clock and nothing on disk.
//!
//! ```text
//! datagram   salt:[u8; 16]  counter:u64  sealed(dialect, sender, kind, payload)  tag
//! ```
//! Each run of a process draws a salt, and seals with a key made from it and the cluster key. A
//! receiver takes a datagram only if it carries the random *ticket* that the receiver gave to that
//! salt, and a counter that it has not seen. Otherwise it offers a ticket, and the sender repeats
//! what it said. A receiver that has restarted, or forgotten a sender, draws a new ticket, so
//! nothing recorded earlier, or meant for another node, is ever taken.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use larkfs_base::{Bytes, Level, Rope, codec};
use larkfs_host::Message;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Registry, Waker};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey};
use ring::hkdf;
use serde::{Deserialize, Serialize};

use crate::dialect::Dialect;
use crate::keys::{self, Key};
use crate::record::nonce;
use crate::threads::Source;
use crate::urgency::hasten_this_thread_most;
use crate::{Boot, Event, Local, lock, socket};

const DATAGRAM_BYTES_MAX: usize = 1500;
/// In each direction. Beyond it, one is forgotten, which costs that peer a round trip.
const PEERS_MAX: usize = 4096;
/// How far datagrams from one sender may overtake one another.
const COUNTERS_REMEMBERED: usize = 16;
/// Datagrams kept in case the peer wants a new ticket on them.
const REPEATABLE_MAX: usize = 2;
const RECEIVES_PER_TURN_MAX: usize = 256;
const QUEUED_MAX: usize = 65_536;
/// Waking up costs more than answering does, so a stream of datagrams is taken in batches.
const GATHERING_TIME: Duration = Duration::from_millis(2);

type Salt = [u8; 16];
type Ticket = [u8; 8];

#[derive(Serialize, Deserialize)]
struct Header {
    dialect: Dialect,
    from: SocketAddr,
    kind: Kind,
}

#[derive(Serialize, Deserialize)]
enum Kind {
    /// The payload follows.
    Message {
        ticket: Ticket,
        boot: Boot,
    },
    Offer {
        ticket: Ticket,
        refused: (Salt, u64),
    },
}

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
        let sessions = Mutex::new(Sessions::new(&local));
        registry.register(&mut socket, Source::Datagrams.into(), Interest::READABLE)?;
        let waker = Waker::new(registry, Source::Waker.into())?;
        Ok(Datagrams { local, socket, sessions, outbox: Mutex::default(), waker, is_awake: true.into() })
    }

    pub(crate) fn keys_changed(&self) {
        *lock(&self.sessions) = Sessions::new(&self.local);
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

enum Opened {
    Message { from: SocketAddr, payload: Vec<u8>, first_of: Option<Boot> },
    Reply { to: SocketAddr, datagrams: Vec<Vec<u8>> },
}

struct Sessions {
    address: SocketAddr,
    boot: Boot,
    accepted: Vec<Key>,
    salt: Salt,
    key: LessSafeKey,
    counter: u64,
    receivers: BTreeMap<SocketAddr, Receiver>,
    senders: BTreeMap<Salt, Box<Sender>>,
}

#[derive(Default)]
struct Receiver {
    ticket: Ticket,
    /// Our counter when we took the ticket. Offers in answer to anything earlier are old news.
    since: u64,
    /// Payloads, by the counter that they were sent with.
    recent: VecDeque<(u64, Vec<u8>)>,
}

struct Sender {
    key: LessSafeKey,
    ticket: Ticket,
    /// The highest counters taken, ascending.
    seen: Vec<u64>,
}

fn derive(key: &Key, salt: &Salt) -> LessSafeKey {
    let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(key);
    LessSafeKey::new(secret.expand(&[b"larkfs datagram"], &AES_256_GCM).expect("a key is short").into())
}

impl Sessions {
    fn new(local: &Local) -> Sessions {
        Sessions::with(local.address, local.boot, &local.keys())
    }

    fn with(address: SocketAddr, boot: Boot, keys: &crate::Keys) -> Sessions {
        let salt = keys::random();
        let (accepted, key) = (keys.accepted().to_vec(), derive(keys.spoken(), &salt));
        Sessions {
            address,
            boot,
            accepted,
            salt,
            key,
            counter: 0,
            receivers: BTreeMap::new(),
            senders: BTreeMap::new(),
        }
    }

    fn seal(&mut self, kind: Kind, payload: &[u8]) -> Vec<u8> {
        self.counter += 1;
        let dialect = Dialect::at(Level::OLDEST_SPOKEN);
        let mut sealed = codec::encode(&Header { dialect, from: self.address, kind });
        sealed.extend_from_slice(payload);
        self.key
            .seal_in_place_append_tag(nonce(self.counter), Aad::empty(), &mut sealed)
            .expect("it is short");
        [&self.salt[..], &self.counter.to_le_bytes(), &sealed].concat()
    }

    fn seal_message(&mut self, to: SocketAddr, payload: Vec<u8>) -> Vec<u8> {
        if self.receivers.len() >= PEERS_MAX && !self.receivers.contains_key(&to) {
            self.receivers.pop_first();
        }
        let ticket = self.receivers.entry(to).or_default().ticket;
        let datagram = self.seal(Kind::Message { ticket, boot: self.boot }, &payload);
        let recent = &mut self.receivers.entry(to).or_default().recent;
        if recent.len() == REPEATABLE_MAX {
            recent.pop_front();
        }
        recent.push_back((self.counter, payload));
        datagram
    }

    fn open(&mut self, datagram: &[u8]) -> Option<Opened> {
        let (salt, rest) = datagram.split_first_chunk()?;
        let (counter, sealed) = rest.split_first_chunk()?;
        let counter = u64::from_le_bytes(*counter);
        let plain = self.unseal(salt, counter, sealed)?;
        let (Header { dialect, from, kind }, payload) = codec::decode_prefix(&plain).ok()?;
        dialect.check().ok()?;
        let sender = self.senders.get_mut(salt)?;
        match kind {
            Kind::Message { ticket, boot } if ticket == sender.ticket => {
                let first_of = sender.seen.is_empty().then_some(boot);
                sender.is_new(counter).then(|| Opened::Message { from, payload: payload.to_vec(), first_of })
            }
            Kind::Message { .. } => {
                let offer = Kind::Offer { ticket: sender.ticket, refused: (*salt, counter) };
                Some(Opened::Reply { to: from, datagrams: vec![self.seal(offer, &[])] })
            }
            Kind::Offer { ticket, refused: (salt, refused) } => {
                let receiver =
                    self.receivers.get_mut(&from).filter(|it| salt == self.salt && refused > it.since)?;
                (receiver.ticket, receiver.since) = (ticket, self.counter);
                let unheard =
                    std::mem::take(&mut receiver.recent).into_iter().filter(|(sent, _)| *sent >= refused);
                let datagrams = unheard.map(|(_, payload)| self.seal_message(from, payload)).collect();
                Some(Opened::Reply { to: from, datagrams })
            }
        }
    }

    /// Remembers a new salt only if the datagram proves a key.
    fn unseal(&mut self, salt: &Salt, counter: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        let attempt = |key: &LessSafeKey| {
            let mut plain = sealed.to_vec();
            let len = key.open_in_place(nonce(counter), Aad::empty(), &mut plain).ok()?.len();
            plain.truncate(len);
            Some(plain)
        };
        if let Some(sender) = self.senders.get(salt) {
            return attempt(&sender.key);
        }
        let mut candidates = self.accepted.iter().map(|key| derive(key, salt));
        let (plain, key) = candidates.find_map(|key| Some((attempt(&key)?, key)))?;
        if self.senders.len() >= PEERS_MAX {
            // Salts are random, so this forgets one at random.
            let next = self.senders.range(*salt..).chain(&self.senders).next().map(|(salt, _)| *salt)?;
            self.senders.remove(&next);
        }
        self.senders.insert(*salt, Box::new(Sender { key, ticket: keys::random(), seen: Vec::new() }));
        Some(plain)
    }
}

impl Sender {
    fn is_new(&mut self, counter: u64) -> bool {
        let Err(place) = self.seen.binary_search(&counter) else { return false };
        self.seen.insert(place, counter);
        self.seen.len() <= COUNTERS_REMEMBERED || self.seen.remove(0) != counter
    }
}

#[cfg(test)]
mod tests;
