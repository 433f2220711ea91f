//! Connections that have yet to prove the key.
//!
//! Each costs a descriptor and a few hundred bytes, for a few seconds. When there are too many the
//! oldest goes, so a flood of half-open connections displaces only itself: a member needs just two
//! round trips.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use larkfs_base::codec;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry};

use crate::handshake::{self, HandshakeError, OPENING_BYTES};
use crate::inbound::Inbound;
use crate::keys::Key;
use crate::record::{self, Cipher, Frame, Hello, LENGTH_BYTES};
use crate::threads::Source;
use crate::{Local, test_connection};

const WAITING_MAX: usize = 1024;
const WAIT_LIMIT: Duration = Duration::from_secs(10);
const ACCEPTS_PER_TURN_MAX: usize = 32;
/// How soon to try again when out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const HELLO_BYTES_MAX: usize = 96;

pub(crate) struct Gate {
    local: Arc<Local>,
    listener: TcpListener,
    registry: Registry,
    /// By order of arrival.
    waiting: BTreeMap<usize, Stranger>,
    arrivals: usize,
    accept_at: Option<Instant>,
}

struct Stranger {
    stream: TcpStream,
    from: SocketAddr,
    deadline: Instant,
    received: Vec<u8>,
    answered: Option<(Cipher, Key)>,
}

impl Gate {
    pub(crate) fn new(local: Arc<Local>, mut listener: TcpListener, registry: Registry) -> io::Result<Gate> {
        registry.register(&mut listener, Source::Listener.into(), Interest::READABLE)?;
        Ok(Gate { local, listener, registry, waiting: BTreeMap::new(), arrivals: 0, accept_at: None })
    }

    pub(crate) fn listener_ready(&mut self, now: Instant) {
        self.accept_at = Some(now);
    }

    /// Accepts some connections and drops those out of time. Returns when to call it again.
    pub(crate) fn turn(&mut self, now: Instant) -> Option<Instant> {
        if self.accept_at.is_some_and(|at| at <= now) {
            self.accept(now);
        }
        while let Some(oldest) = self.waiting.first_entry().filter(|oldest| oldest.get().deadline <= now) {
            oldest.remove();
        }
        self.waiting.values().next().map(|oldest| oldest.deadline).into_iter().chain(self.accept_at).min()
    }

    fn accept(&mut self, now: Instant) {
        for _ in 0..ACCEPTS_PER_TURN_MAX {
            let (mut stream, from) = match self.listener.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.accept_at = None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => {
                    self.local.complaints.warn("cannot accept connections", self.local.address, error);
                    self.waiting.pop_first();
                    return self.accept_at = Some(now + ACCEPT_PAUSE);
                }
            };
            self.arrivals += 1;
            if self.waiting.len() >= WAITING_MAX {
                self.waiting.pop_first();
            }
            if self
                .registry
                .register(&mut stream, Source::Stranger(self.arrivals).into(), Interest::READABLE)
                .is_ok()
            {
                let stranger = Stranger {
                    stream,
                    from,
                    deadline: now + WAIT_LIMIT,
                    received: Vec::new(),
                    answered: None,
                };
                self.waiting.insert(self.arrivals, stranger);
            }
        }
    }

    /// Returns the connection, no longer registered here, once it has proved to be a member's.
    pub(crate) fn ready(&mut self, id: usize) -> Option<Inbound> {
        let mut stranger = self.waiting.remove(&id)?;
        let (what, why) = match stranger.advance(&self.local) {
            Ok(hello) => {
                self.registry.deregister(&mut stranger.stream).ok()?;
                let (cipher, key) = stranger.answered?;
                return Some(Inbound::new(stranger.stream, cipher, key, hello));
            }
            Err(HandshakeError::Io(error)) => {
                if error.kind() == ErrorKind::WouldBlock {
                    self.waiting.insert(id, stranger);
                }
                return None;
            }
            Err(error @ HandshakeError::NotLarkfs) => ("refused a connection", error),
            Err(error) => ("refused a node", error),
        };
        self.local.complaints.warn(what, stranger.from, why);
        None
    }
}

impl Stranger {
    fn advance(&mut self, local: &Local) -> Result<Hello, HandshakeError> {
        if self.answered.is_none() {
            self.receive(OPENING_BYTES)?;
            if self.received.starts_with(test_connection::PREAMBLE) {
                return Err(test_connection::discard(&self.stream).into());
            }
            let opening = std::mem::take(&mut self.received).try_into().expect("it was read to size");
            let (answer, outcome) = handshake::answer(&opening, &local.keys(), local.boot, local.floor());
            // A new socket has room for this.
            let sent = self.stream.write_all(&answer);
            self.answered = Some(outcome?);
            sent?;
        }
        self.receive(LENGTH_BYTES)?;
        let size = record::measure(&self.received).ok().flatten().filter(|&size| size <= HELLO_BYTES_MAX);
        self.receive(size.ok_or(HandshakeError::NotLarkfs)?)?;
        let (cipher, _) = self.answered.as_mut().expect("it was set above");
        match cipher.open(&mut self.received).and_then(codec::decode) {
            Ok(Frame::Hello(hello)) => Ok(hello),
            _ => Err(HandshakeError::NotLarkfs),
        }
    }

    /// Reads until it has `size` bytes, and no further.
    fn receive(&mut self, size: usize) -> io::Result<()> {
        receive_exactly(&self.stream, &mut self.received, size)
    }
}

/// On `WouldBlock`, what has come so far stays in `received`.
pub(crate) fn receive_exactly(stream: &TcpStream, received: &mut Vec<u8>, size: usize) -> io::Result<()> {
    stream.take(size.saturating_sub(received.len()) as u64).read_to_end(received)?;
    if received.len() < size { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}
