//! A process that makes calls on request. Each program needs its own, because credentials, the working directory
//! and `fcntl` locks belong to a process, and because a call on a stalled mount may never return.

mod calls;
mod mapping;
mod transfer;

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::Mode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::answer::Answer;
use crate::error::{Error, Result};
use crate::identity::Identity;
use crate::step::{Call, Octal};
use calls::Caller;

/// Far longer than any failover, so it only turns a hang into a failure.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(120);

/// The first message to a worker.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub root: PathBuf,
    pub identity: Identity,
    pub umask: Octal,
}

/// Every later message to a worker.
#[derive(Serialize, Deserialize)]
enum Request {
    Call(Call),
    LastData,
}

/// The test's handle on a worker process, which is killed when this is dropped.
pub struct Worker {
    child: Option<Child>,
    pid: u32,
    socket: UnixStream,
}

impl Worker {
    /// Runs this very program with `arguments`, which must lead it to [`serve`].
    pub fn start(arguments: &[String], setup: &Setup) -> Result<Worker> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(ANSWER_TIME_MAX))?;
        let mut command = Command::new(Path::new("/proc/self/exe"));
        let child = command.args(arguments).stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).spawn()?;
        let worker = Worker { pid: child.id(), child: Some(child), socket };
        send(&worker.socket, setup)?;
        receive::<std::result::Result<(), String>>(&worker.socket)?.map_err(Error::Start)?;
        setup.identity.map_users(worker.pid)?;
        Ok(worker)
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// A worker that has died shows as a missing answer.
    pub fn begin(&self, call: &Call) {
        drop(send(&self.socket, &Request::Call(call.clone())));
    }

    pub fn answers_within(&self, time: Duration) -> bool {
        let mut waiting = [PollFd::new(&self.socket, PollFlags::IN)];
        poll(&mut waiting, Timespec::try_from(time).ok().as_ref()).is_ok_and(|ready| ready > 0)
    }

    pub fn answer(&self) -> Answer {
        receive(&self.socket).unwrap_or(Answer::Missing)
    }

    /// The bytes behind the last [`Answer::Data`].
    pub fn last_data(&self) -> io::Result<Vec<u8>> {
        send(&self.socket, &Request::LastData)?;
        receive(&self.socket)
    }

    /// Kills the worker, and returns once the kernel has closed its files.
    pub fn end(mut self) -> io::Result<()> {
        self.child.take().map_or(Ok(()), |mut child| child.kill().and_then(|()| child.wait()).map(drop))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some(mut child) = self.child.take() {
            drop(child.kill());
            // After a failure, the process may be stuck until its mount is gone.
            thread::spawn(move || child.wait());
        }
    }
}

/// The body of a worker process. It serves the socket on its standard input until that is closed.
pub fn serve() -> Result<()> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let setup: Setup = receive(&socket)?;
    let mut caller = Caller::new()?;
    rustix::process::umask(Mode::from_raw_mode(setup.umask.0));
    let ready = env::set_current_dir(&setup.root).and_then(|()| setup.identity.assume());
    send(
        &socket,
        &ready.map_err(|error| format!("{:?} in {}: {error}", setup.identity, setup.root.display())),
    )?;
    while let Ok(request) = receive(&socket) {
        match request {
            Request::Call(call) => send(&socket, &caller.perform(&call).unwrap_or_else(Answer::from))?,
            Request::LastData => send(&socket, &caller.last_data())?,
        }
    }
    Ok(())
}

fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    socket.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())
}

fn receive<T: DeserializeOwned>(mut socket: &UnixStream) -> io::Result<T> {
    let mut len = [0; size_of::<u32>()];
    socket.read_exact(&mut len)?;
    let mut body = vec![0; u32::from_le_bytes(len) as usize];
    socket.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
