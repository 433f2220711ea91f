//! One connection to a peer: dialling it, and cutting queued messages into records.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use larkfs_host::{Class, PacketSize, Parcel};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::handshake::{ANSWER_BYTES, HandshakeError, Opened, cut_short};
use crate::keys::Key;
use crate::record::{Cipher, Frame, Hello, RECORD_BYTES};
use crate::{Boot, Channel, Local, gate, is_long_chunk, shares, socket};

/// The kernel would wait a second before repeating a lost SYN, and then ever longer.
const REDIAL_PAUSE_MIN: Duration = Duration::from_millis(100);
const REDIAL_PAUSE_MAX: Duration = Duration::from_millis(800);
const DIAL_LIMIT: Duration = Duration::from_secs(5);
/// Up to 64 GiB: well within what one AES-GCM key may seal.
const RECORDS_PER_KEY: u64 = 1 << 20;

pub(crate) struct Outbound {
    pub peer: SocketAddr,
    pub stream: TcpStream,
    channel: Channel,
    size: PacketSize,
    key: Key,
    stage: Stage,
    dialled: Instant,
    queues: [VecDeque<Queued>; Class::ALL.len()],
    queued_bytes: usize,
    /// Sealed, but refused by the socket for now.
    unsent: Vec<u8>,
    is_set_for_long_chunks: bool,
}

enum Stage {
    Dialling { again_at: Instant },
    Greeting { opened: Opened, answer: Vec<u8> },
    Open { cipher: Cipher, boot: Boot },
    Closing,
}

/// A parcel, counted in its class's backlog for as long as it has bytes to send.
pub(crate) struct Queued {
    pub parcel: Parcel,
    local: Arc<Local>,
    due: Instant,
    left_bytes: usize,
    /// The next byte: in which piece (the head is the first) and where.
    cursor: Option<(usize, usize)>,
}

impl Queued {
    pub(crate) fn new(parcel: Parcel, local: Arc<Local>) -> Queued {
        let left_bytes = parcel.message.head.len() + parcel.message.body.len();
        local.backlog_bytes[parcel.class as usize].fetch_add(left_bytes, Ordering::Relaxed);
        let due = shares::due(parcel.class, left_bytes, Instant::now());
        Queued { parcel, local, due, left_bytes, cursor: None }
    }

    /// Appends frames with up to `room` bytes of the message. Returns how many.
    fn write(&mut self, out: &mut Vec<u8>, room: usize) -> usize {
        let Parcel { class, ref message, .. } = self.parcel;
        let (piece, offset) = self.cursor.get_or_insert_with(|| {
            let (head_bytes, body_bytes) = (message.head.len() as u32, message.body.len() as u32);
            Frame::Begin { class, head_bytes, body_bytes }.write(out);
            (0, 0)
        });
        let len = room.min(self.left_bytes);
        Frame::Bytes { class, len: len as u32 }.write(out);
        let end = out.len() + len;
        while out.len() < end {
            let bytes = piece.checked_sub(1).map_or(&message.head, |index| &message.body.pieces()[index]);
            let count = (bytes.len() - *offset).min(end - out.len());
            out.extend_from_slice(&bytes[*offset..][..count]);
            *offset += count;
            if *offset == bytes.len() {
                (*piece, *offset) = (*piece + 1, 0);
            }
        }
        self.left_bytes -= len;
        self.local.backlog_bytes[class as usize].fetch_sub(len, Ordering::Relaxed);
        len
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.local.backlog_bytes[self.parcel.class as usize].fetch_sub(self.left_bytes, Ordering::Relaxed);
    }
}

impl Outbound {
    pub(crate) fn dial(
        peer: SocketAddr,
        channel: Channel,
        size: PacketSize,
        key: Key,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Outbound> {
        let now = Instant::now();
        Ok(Outbound {
            peer,
            stream: connect(peer, channel, size, registry, token)?,
            channel,
            size,
            key,
            stage: Stage::Dialling { again_at: now + REDIAL_PAUSE_MIN },
            dialled: now,
            queues: Default::default(),
            queued_bytes: 0,
            unsent: Vec::new(),
            is_set_for_long_chunks: false,
        })
    }

    /// Dials again, or gives up, if it is time. Returns when to look next, unless it is open.
    pub(crate) fn check_dial(
        &mut self,
        now: Instant,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Option<Instant>> {
        let deadline = self.dialled + DIAL_LIMIT;
        match &mut self.stage {
            Stage::Open { .. } | Stage::Closing => Ok(None),
            _ if now >= deadline => Err(ErrorKind::TimedOut.into()),
            Stage::Greeting { .. } => Ok(Some(deadline)),
            Stage::Dialling { again_at } => {
                if now >= *again_at {
                    *again_at = now + (now - self.dialled).clamp(REDIAL_PAUSE_MIN, REDIAL_PAUSE_MAX);
                    if self.stream.peer_addr().is_err() {
                        self.stream = connect(self.peer, self.channel, self.size, registry, token)?;
                    }
                }
                Ok(Some(*again_at))
            }
        }
    }

    /// Does what the socket has become ready for. `WouldBlock` only means that there is more to do.
    pub(crate) fn advance(&mut self, readable: bool, local: &Local) -> Result<(), HandshakeError> {
        if let Stage::Dialling { .. } = self.stage {
            // Fails as a write would, but saves making an opening for nobody.
            self.stream.write(&[]).map(drop)?;
            let (opened, opening) = Opened::new(&self.key, local.floor());
            self.stream.write_all(&opening)?;
            self.stage = Stage::Greeting { opened, answer: Vec::new() };
        }
        if let Stage::Greeting { opened, answer } = &mut self.stage {
            gate::receive_exactly(&self.stream, answer, ANSWER_BYTES)
                .map_err(|error| cut_short(answer, error))?;
            let (mut cipher, boot) = opened.finish(answer[..].try_into().expect("it was read to size"))?;
            let hello = Hello { address: local.address, boot: local.boot, channel: self.channel };
            cipher.seal(&mut self.unsent, |out| Frame::Hello(hello).write(out));
            self.stage = Stage::Open { cipher, boot };
        }
        // The peer sends nothing after its answer, so this is its end closing.
        if readable && !self.stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            return Err(io::Error::from(ErrorKind::ConnectionReset).into());
        }
        let unsent = std::mem::take(&mut self.unsent);
        Ok(self.write(&unsent)?)
    }

    pub(crate) fn push(&mut self, queued: Queued) {
        self.queued_bytes += queued.left_bytes;
        self.queues[queued.parcel.class as usize].push_back(queued);
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// The run of the peer's process that answered.
    pub(crate) fn boot(&self) -> Option<Boot> {
        if let Stage::Open { boot, .. } = self.stage { Some(boot) } else { None }
    }

    fn is_writable(&self) -> bool {
        matches!(self.stage, Stage::Open { .. }) && self.unsent.is_empty()
    }

    /// When the class's next message is due, if it could be sent now.
    pub(crate) fn next_due(&self, class: Class) -> Option<Instant> {
        self.queues[class as usize].front().filter(|_| self.is_writable()).map(|next| next.due)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.is_writable() && self.queues.iter().all(VecDeque::is_empty)
    }

    pub(crate) fn needs_new_key(&self, spoken: &Key) -> bool {
        self.key != *spoken
            || matches!(&self.stage, Stage::Open { cipher, .. } if cipher.records() > RECORDS_PER_KEY)
    }

    /// Seals about `quantum` bytes of one class, by way of `out`, and writes them. Returns how many.
    pub(crate) fn send(&mut self, class: Class, quantum: usize, out: &mut Vec<u8>) -> io::Result<usize> {
        let Stage::Open { cipher, .. } = &mut self.stage else { return Ok(0) };
        let queue = &mut self.queues[class as usize];
        let is_long = queue.front().is_some_and(|next| is_long_chunk(class, next.parcel.message.body.len()));
        if std::mem::replace(&mut self.is_set_for_long_chunks, is_long) != is_long {
            socket::limit_unsent(&self.stream, is_long);
        }
        out.clear();
        while out.len() < quantum && !queue.is_empty() {
            let end = quantum.min(out.len() + RECORD_BYTES);
            cipher.seal(out, |out| {
                while let Some(next) = queue.front_mut() {
                    let wanted = next.parcel.is_wanted();
                    if wanted {
                        self.queued_bytes -= next.write(out, end.saturating_sub(out.len()).max(1));
                    } else if next.cursor.is_some() {
                        Frame::Abandon { class }.write(out);
                    }
                    if !wanted || next.left_bytes == 0 {
                        self.queued_bytes -= next.left_bytes;
                        queue.pop_front();
                    }
                    if out.len() >= end {
                        break;
                    }
                }
            });
        }
        self.write(out).map(|()| out.len())
    }

    /// Tells the peer, as far as the socket will take it, that nothing is missing.
    pub(crate) fn say_goodbye(&mut self) {
        if let Stage::Open { mut cipher, .. } = std::mem::replace(&mut self.stage, Stage::Closing) {
            let mut out = Vec::new();
            cipher.seal(&mut out, |out| Frame::Goodbye.write(out));
            let _peer_will_assume_the_worst = self.write(&out);
        }
    }

    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.stream.write(bytes) {
                Ok(count) => bytes = &bytes[count..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.unsent = bytes.to_vec();
        Ok(())
    }
}

fn connect(
    peer: SocketAddr,
    channel: Channel,
    size: PacketSize,
    registry: &Registry,
    token: Token,
) -> io::Result<TcpStream> {
    let mut stream = socket::dial(peer, channel, size)?;
    registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
    Ok(stream)
}
