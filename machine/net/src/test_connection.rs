//! A connection that only tests the path to a peer.
//!
//! The peer's kernel accepts it and acknowledges its bytes whether or not the peer's threads get to run. It proves no
//! key and carries no message: the peer discards the bytes.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use larkfs_host::{PacketSize, TestConnection};
use mio::net::TcpStream;

use crate::{Channel, socket};

/// Differs from the opening of every handshake.
pub(crate) const PREAMBLE: &[u8] = b"path test of larkfs";

const PAYLOAD_BYTES: usize = <dyn TestConnection>::BYTES;

/// The dialling end.
struct Dialled {
    /// `None` if no socket could be opened, which no real connection could be either.
    stream: Option<TcpStream>,
    unsent: Vec<u8>,
}

/// Starts to connect to `peer`, without blocking.
pub fn test_connection(peer: SocketAddr, size: PacketSize) -> impl TestConnection {
    let stream = socket::dial(peer, Channel::Control, size).ok();
    stream.iter().for_each(socket::reset_at_close);
    let mut unsent = PREAMBLE.to_vec();
    unsent.resize(PAYLOAD_BYTES, 0);
    Dialled { stream, unsent }
}

impl TestConnection for Dialled {
    fn is_acknowledged(&mut self) -> bool {
        let Some(stream) = &mut self.stream else { return false };
        if !self.unsent.is_empty() {
            // A write fails until the connection is established.
            let written = stream.write(&self.unsent).unwrap_or(0);
            self.unsent.drain(..written);
        }
        // A reset empties the kernel's queue too, and leaves the socket without a peer.
        self.unsent.is_empty()
            && socket::outflow(stream).unacknowledged_bytes == 0
            && stream.peer_addr().is_ok()
    }
}

/// For the accepting end: discards what has arrived. Returns `WouldBlock` for as long as the connection should stay open.
pub(crate) fn discard(stream: &TcpStream) -> io::Error {
    let ended_or_overlong = io::copy(&mut stream.take(PAYLOAD_BYTES as u64), &mut io::sink());
    ended_or_overlong.err().unwrap_or_else(|| ErrorKind::UnexpectedEof.into())
}
