//! A descriptor of `/dev/fuse`: requests come out of it, and replies go in.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, iter, ptr};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, Result};
use zerocopy::{IntoBytes, transmute};

use super::Reply;
use super::abi::{INTERRUPT_BIT, OutHeader};
use super::request::REQUEST_BYTES_MAX;

/// A little under the kernel's limit on the parts of one write.
const PIECES_MAX: usize = 1000;

/// The start of a request. It has room for all of one that has a name and nothing else.
pub(crate) type Head = [AtomicU64; 40];

/// The kernel refuses a reply whose header has been spoilt, and keeps its request open.
#[derive(Default)]
#[repr(transparent)]
pub(crate) struct ReplyHeader([AtomicU64; 2]);

impl ReplyHeader {
    pub fn set(&self, unique: u64, reply: &Result<Reply>) {
        let error = reply.as_ref().err().map_or(0, |errno| -errno.raw_os_error());
        let len = (size_of::<OutHeader>() + reply.as_ref().map_or(0, Reply::len)) as u32;
        let words: [u64; 2] = transmute!(OutHeader { len, error, unique });
        iter::zip(&self.0, words).for_each(|(place, word)| place.store(word, SeqCst));
    }

    pub fn spoil(&self) {
        self.0[0].store(0, SeqCst)
    }

    fn is_spoilt(&self) -> bool {
        self.0[0].load(SeqCst) == 0
    }
}

/// Reading it never blocks.
#[derive(Clone)]
pub(crate) struct Device(pub Arc<OwnedFd>);

impl Device {
    /// Returns whether there was a request. It replaces what `buffer` had, and its start is in `head` too from the moment
    /// that it has left the kernel's queue. Fails with `NODEV` once the connection has ended.
    #[expect(unsafe_code)]
    pub fn receive(&self, head: &Head, buffer: &mut Vec<u8>) -> Result<bool> {
        buffer.clear();
        buffer.reserve_exact(REQUEST_BYTES_MAX);
        let rest = &mut buffer.spare_capacity_mut()[size_of::<Head>()..];
        let parts = [part(head), libc::iovec { iov_base: rest.as_mut_ptr().cast(), iov_len: rest.len() }];
        // SAFETY: both parts may be written to, and outlive the call.
        match usize::try_from(unsafe { libc::readv(self.0.as_raw_fd(), parts.as_ptr(), 2) })
            .map_err(|_| last_errno())
        {
            Ok(len) => {
                buffer.extend_from_slice(head.each_ref().map(|word| word.load(SeqCst)).as_bytes());
                // SAFETY: the kernel has written whatever follows the head.
                unsafe { buffer.set_len(len) };
                Ok(true)
            }
            Err(Errno::INTR | Errno::AGAIN | Errno::NOENT) => Ok(false),
            Err(errno) => Err(errno),
        }
    }

    /// Returns false if the header has been spoilt.
    #[expect(unsafe_code)]
    pub fn send(&self, header: &ReplyHeader, reply: &Result<Reply>) -> bool {
        let (mut parts, joined) = (vec![part(header)], std::cell::OnceCell::new());
        if let Ok(Reply { records, data }) = reply {
            let pieces = if data.pieces().len() > PIECES_MAX {
                joined.get_or_init(|| [data.to_bytes()])
            } else {
                data.pieces()
            };
            parts.extend(iter::once(part(&records[..])).chain(pieces.iter().map(|piece| part(&piece[..]))));
        }
        // SAFETY: the kernel only reads the parts, which outlive the call.
        if unsafe { libc::writev(self.0.as_raw_fd(), parts.as_ptr(), parts.len() as _) } < 0 {
            match last_errno() {
                Errno::INVAL if header.is_spoilt() => return false,
                // The request, or the whole mount, is gone.
                Errno::NOENT | Errno::NODEV => {}
                errno => tracing::warn!(%errno, "the kernel refused a reply"),
            }
        }
        true
    }

    pub fn reply(&self, unique: u64, reply: Result<Reply>) {
        let header = ReplyHeader::default();
        header.set(unique, &reply);
        self.send(&header, &reply);
    }

    pub fn has_ended(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::ERR)], Some(&Default::default())) == Ok(1)
    }

    /// Whether a request that has been read is still unanswered. An empty answer to its interruption changes nothing.
    pub fn is_pending(&self, unique: u64) -> bool {
        let answer =
            OutHeader { len: size_of::<OutHeader>() as u32, error: 0, unique: unique | INTERRUPT_BIT };
        rustix::io::write(&self.0, answer.as_bytes()).is_ok()
    }
}

fn part<T: ?Sized>(value: &T) -> libc::iovec {
    libc::iovec { iov_base: ptr::from_ref(value).cast_mut().cast(), iov_len: size_of_val(value) }
}

fn last_errno() -> Errno {
    Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)
}
