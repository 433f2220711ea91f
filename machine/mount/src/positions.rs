//! Finding out whether a call through io_uring advances the position of a handle with direct I/O.
//!
//! Some builds of Linux count in a copy of it, so that each such write lands on the one before. Their versions do not tell
//! which. So one write is tried, on a file system of one file that is attached nowhere.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::sync::{Arc, mpsc};
use std::thread;

use io_uring::{IoUring, opcode, types};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::MountError;
use crate::attach::{negotiate, open_device};
use crate::cover::mount_nowhere;
use crate::linux::callers::this_thread;
use crate::linux::close_all_but;
use crate::wire::abi::{Attr, AttrOut, FOPEN_DIRECT_IO, OpenOut, op};
use crate::wire::{Device, Reply, Request};

const AT_POSITION: u64 = u64::MAX;
static BYTES: &[u8] = b"trial";

/// False also if it cannot be tried, since other programs may be allowed what the node is not.
pub(crate) fn advance_with_direct_io() -> bool {
    // The ring's worker ends with this thread.
    let tried = thread::Builder::new().name("trial".into()).spawn(position_after_write);
    let position = tried.and_then(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
    tracing::debug!(?position, "tried a direct write through io_uring");
    position.is_ok_and(|it| it == BYTES.len() as u64)
}

#[expect(unsafe_code)]
fn position_after_write() -> io::Result<u64> {
    let (mut ring, (tell, path)) = (IoUring::new(1)?, mpsc::channel());
    thread::Builder::new().name("trial".into()).spawn(move || serve(&tell))?;
    let mut file = File::options().write(true).open(path.recv().map_err(io::Error::other)?)?;
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), BYTES.as_ptr(), BYTES.len() as u32);
    // SAFETY: the bytes are never freed.
    unsafe { ring.submission().push(&write.offset(AT_POSITION).build()) }.map_err(io::Error::other)?;
    while ring.completion().is_empty() {
        match ring.submit_and_wait(1) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
    file.stream_position()
}

/// Tells the file's path, and answers until it has been closed.
#[expect(unsafe_code)]
fn serve(tell: &mpsc::Sender<String>) -> Result<(), MountError> {
    // If the process is killed, the connection must end although another thread is still waiting for it.
    // SAFETY: this thread passes no descriptor to another, and is given none.
    unsafe { unshare_unsafe(UnshareFlags::FILES) }?;
    close_all_but([0, 1, 2])?;
    let device = open_device()?;
    let options = format!("fd={},rootmode=100000,user_id=0,group_id=0,allow_other", device.as_raw_fd());
    let (mount, device) = (mount_nowhere("trial".as_ref(), "fuse", &options)?, Device(Arc::new(device)));
    negotiate(&device)?;
    let _nobody_may_be_left =
        tell.send(format!("/proc/self/task/{}/fd/{}", this_thread(), mount.as_raw_fd()));
    let (attr, mut buffer) = (Attr { mode: libc::S_IFREG | 0o600, nlink: 1, ..Attr::default() }, Vec::new());
    loop {
        let _or_it_is_polled_again = poll(&mut [PollFd::new(&device.0, PollFlags::IN)], None);
        if device.receive(&std::array::from_fn(|_| Default::default()), &mut buffer)? {
            let request = Request::take_from(&mut buffer)?;
            let reply = match request.header.opcode {
                op::GETATTR => Ok(Reply::of(&AttrOut { attr, ..AttrOut::default() })),
                op::OPEN => Ok(Reply::of(&OpenOut { open_flags: FOPEN_DIRECT_IO, ..OpenOut::default() })),
                op::WRITE => Ok(request.all_written()),
                op::RELEASE => return Ok(()),
                _ => Err(Errno::NOSYS),
            };
            device.reply(request.header.unique, reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Either outcome is right for some kernel. `ring_at_the_position.py` holds the mount to it.
    #[test]
    fn the_trial_gets_as_far_as_a_position() {
        if rustix::process::geteuid().is_root() && open_device().is_ok() && IoUring::new(1).is_ok() {
            assert!([0, BYTES.len() as u64].contains(&position_after_write().unwrap()));
        }
    }
}
