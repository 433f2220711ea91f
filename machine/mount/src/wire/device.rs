//! A descriptor of `/dev/fuse`: requests come out of it, and replies go in.

use std::io::IoSlice;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use rustix::buffer::spare_capacity;
use rustix::event::{self, PollFd, PollFlags};
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::abi::OutHeader;
use super::request::REQUEST_BYTES_MAX;
use super::{Reply, Request};

/// A little under the kernel's limit on the parts of one write.
const PIECES_MAX: usize = 1000;

/// Reading it never blocks.
#[derive(Clone)]
pub(crate) struct Device(pub Arc<OwnedFd>);

impl Device {
    /// Fails with `NODEV` once the connection has ended.
    pub fn receive(&self, buffer: &mut Vec<u8>) -> Result<Option<Request>> {
        buffer.reserve_exact(REQUEST_BYTES_MAX);
        match rustix::io::read(&self.0, spare_capacity(buffer)) {
            Ok(_) => Request::take_from(buffer).map(Some),
            Err(Errno::INTR | Errno::AGAIN | Errno::NOENT) => Ok(None),
            Err(errno) => Err(errno),
        }
    }

    /// May return early.
    pub fn await_request(&self) {
        let _interrupted = event::poll(&mut [PollFd::new(&self.0, PollFlags::IN)], None);
    }

    pub fn reply(&self, unique: u64, reply: Result<Reply>) {
        let error = reply.as_ref().err().map_or(0, |errno| -errno.raw_os_error());
        let body = reply.unwrap_or_default();
        let header = OutHeader { len: (size_of::<OutHeader>() + body.len()) as u32, error, unique };
        let joined = (body.data.pieces().len() > PIECES_MAX).then(|| [body.data.to_bytes()]);
        let pieces = joined.as_ref().map_or(body.data.pieces(), |joined| joined);
        let mut parts = vec![IoSlice::new(header.as_bytes()), IoSlice::new(&body.records)];
        parts.extend(pieces.iter().map(|piece| IoSlice::new(piece)));
        match rustix::io::writev(&self.0, &parts) {
            // The request, or the whole mount, is gone.
            Ok(_) | Err(Errno::NOENT | Errno::NODEV) => {}
            Err(errno) => tracing::warn!(%errno, "the kernel refused a reply"),
        }
    }
}
