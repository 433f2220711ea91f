//! How operator commands reach a node: one line of JSON each way, on a socket in its data directory.
//!
//! The mount table names that directory as the mount's source. So a command finds the node from any
//! network namespace, and never touches the mount, which may be waiting for the cluster.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use larkfs_base::{Ino, NodeId};
use larkfs_map::Petition;
use larkfs_mount::table::{self, Entry};
use larkfs_operator::{Bookmarks, Place};
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const SOCKET_NAME: &str = "control";
pub const REQUEST_BYTES_MAX: u64 = 64 << 10;
/// For a command that is slow to say what it wants, or to take its answer.
const COMMAND_LIMIT: Duration = Duration::from_secs(1);
const STATUS_LIMIT: Duration = Duration::from_secs(8);
/// For a step that waits for many other nodes.
const ANSWER_LIMIT: Duration = Duration::from_secs(120);
/// Every release says so in these words.
pub const UNKNOWN_COMMAND: &str = "the node does not know that command";

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Status,
    Meters,
    Survey {
        with_files: bool,
    },
    Locate(Ino),
    Warm {
        ino: Ino,
        offset: u64,
        everywhere: bool,
    },
    Check(Place),
    RemoveDangling(Place),
    Harmed(Option<Bookmarks>),
    AcceptLosses,
    Mendings,
    Refound {
        gone: Vec<String>,
        is_confirmed: bool,
    },
    /// Not a field of the above, which an older node would ignore.
    RefoundKeeping {
        gone: Vec<String>,
        keep: Vec<String>,
        is_confirmed: bool,
    },
    Plight {
        yields: bool,
    },
    Petition(Petition),
    PrepareForSleep,
    Wake,
    /// After the answer, the connection is a [history channel](crate::history_channel).
    History,
    /// After the answer, the connection is an [import channel](crate::import::channel).
    Import,
    StopAll,
    TakeTurns(Vec<NodeId>),
    Waves,
    /// The answer is the address that the node advertises, and a test for each of these.
    TestPaths(Vec<SocketAddr>),
    /// A command of any later release may send this, and the next.
    Restart {
        needs_turn: bool,
    },
    /// The answer is the node's version, once it serves its mount and has finished any restart.
    ServingVersion,
    /// The answer is a [`larkfs_fs::LostLocks`], unless some lock is in doubt.
    LostLocks,
}

#[derive(Serialize, Deserialize)]
pub enum Restart {
    /// With what to wait for.
    NotYet(String),
    /// The old process answers nothing after this.
    Begun {
        has_saved_all: bool,
        /// How many it has lost since it began. Level 8 does not say.
        lost_locks: Option<u64>,
    },
}

pub struct Listener(UnixListener);

impl Listener {
    /// The directory must be locked: whatever socket is there is taken to be a dead node's. `None` if the disk is too
    /// full for a new name, which must not keep the node from serving.
    pub fn bind(data: impl AsFd) -> io::Result<Option<Listener>> {
        let path = socket_path(&data);
        let _stale = fs::remove_file(&path);
        let listener = match UnixListener::bind(path) {
            Err(error) if larkfs_host::disk::is_full(&error) => return Ok(None),
            bound => bound?,
        };
        listener.set_nonblocking(true)?;
        Ok(Some(Listener(listener)))
    }

    /// The next request from the node's user or root, if one is waiting.
    pub fn accept(&self) -> Option<(Request, Replier)> {
        let (stream, _) = self.0.accept().ok()?;
        // Not rustix, which fails if the peer's process is outside the node's namespace, and so has no number.
        let user = rustix::process::Uid::from_raw(getsockopt(&stream, PeerCredentials).ok()?.uid());
        stream.set_read_timeout(Some(COMMAND_LIMIT)).ok()?;
        stream.set_write_timeout(Some(COMMAND_LIMIT)).ok()?;
        let request = match user.is_root() || user == rustix::process::geteuid() {
            true => read_line((&stream).take(REQUEST_BYTES_MAX)).map_err(|_| UNKNOWN_COMMAND),
            false => Err("only the node's user and root may do that"),
        };
        match request {
            // It has waited here while the node was paused, and its asker has been told that it failed, or has given up.
            Ok(request) if !matches!(request, Request::Wake) && has_hung_up(&stream) => None,
            Ok(request) => Some((request, Replier(stream))),
            Err(why) => {
                Replier(stream).reply::<()>(Err(why.into()));
                None
            }
        }
    }
}

fn has_hung_up(stream: &UnixStream) -> bool {
    let mut polled = [PollFd::new(stream, PollFlags::empty())];
    poll(&mut polled, Some(&Timespec::default())).is_ok() && polled[0].revents().contains(PollFlags::HUP)
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub struct Replier(UnixStream);

impl Replier {
    pub fn reply<T: Serialize>(self, answer: Result<T, String>) {
        let _asker_may_be_gone = write_line(&self.0, &answer);
    }

    /// The asker learns from the end of the connection that this process has ended.
    pub fn reply_and_hold_until_exit(self, answer: impl Serialize) {
        let _asker_may_be_gone = write_line(&self.0, &Ok::<_, String>(answer));
        std::mem::forget(self.0);
    }

    pub fn keep_open(self) -> UnixStream {
        let _asker_may_be_gone = write_line(&self.0, &Ok::<(), String>(()));
        self.0
    }
}

/// Asks the node whose mount, or data directory, is `place`.
pub fn ask<T: DeserializeOwned>(place: &Path, request: &Request) -> Result<T> {
    Ok(ask_and_keep_open(place, request)?.0)
}

pub fn ask_and_keep_open<T: DeserializeOwned>(place: &Path, request: &Request) -> Result<(T, UnixStream)> {
    let (data, shown) = (find_data_directory(place)?, place.display());
    let stream = File::open(data).and_then(|data| UnixStream::connect(socket_path(&data))).map_err(
        |error| match error.kind() {
            io::ErrorKind::PermissionDenied => {
                anyhow!("only the node's user and root may ask the node of {shown}")
            }
            _ => anyhow!("the node of {shown} is not running ({error}): start it with `larkfs node`"),
        },
    )?;
    let is_quick = matches!(request, Request::Status | Request::Meters | Request::PrepareForSleep);
    let limit = if is_quick { STATUS_LIMIT } else { ANSWER_LIMIT };
    // Each node limits its own saving.
    stream.set_read_timeout((!matches!(request, Request::StopAll)).then_some(limit))?;
    // A node that refuses us may do so before reading.
    let _ = write_line(&stream, request);
    let answer: Result<T, String> = read_line(&stream).map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => anyhow!("the node of {shown} does not answer; is it paused?"),
        _ => anyhow!("the node of {shown} has stopped, or is of another version than this command ({error})"),
    })?;
    let answer = answer.map_err(|why| anyhow!(why))?;
    if matches!(request, Request::StopAll) {
        stream.set_read_timeout(Some(limit))?;
        io::copy(&mut &stream, &mut io::sink())
            .map_err(|error| anyhow!("the node of {shown} has not ended; is it paused? ({error})"))?;
    }
    Ok((answer, stream))
}

fn write_line(mut stream: &UnixStream, value: &impl Serialize) -> io::Result<()> {
    stream.write_all((serde_json::to_string(value)? + "\n").as_bytes())
}

fn read_line<T: DeserializeOwned>(stream: impl Read) -> io::Result<T> {
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

/// A socket's path may be only 107 bytes long, and this one is, however deep the directory.
fn socket_path(data: &impl AsFd) -> PathBuf {
    format!("/proc/self/fd/{}/{SOCKET_NAME}", data.as_fd().as_raw_fd()).into()
}

/// For a command that names no mount.
pub fn only_mount() -> Result<PathBuf> {
    match &mounts()?[..] {
        // A node's mount may be bound elsewhere too, or lie on top of a dead one.
        [(data, mount), others @ ..] if others.iter().all(|(it, _)| it == data) => Ok(mount.clone()),
        [] => bail!("no larkfs is mounted here: start a node, or give its data directory"),
        [(_, first), ..] => bail!("there are several larkfs mounts: name one, such as {}", first.display()),
    }
}

/// Each node's data directory and mount point, the newest first.
pub fn mounts() -> Result<Vec<(PathBuf, PathBuf)>> {
    Ok(table::read()?.into_iter().filter(Entry::is_larkfs).map(|it| (it.source, it.dir)).collect())
}

pub fn find_data_directory(place: &Path) -> Result<PathBuf> {
    let mounts = mounts()?;
    let source_of = |path: &Path| {
        mounts.iter().find(|(_, mount)| path.starts_with(mount)).map(|(source, _)| source.clone())
    };
    // In the mount, `getcwd` waits while the node is away, which is when an operator most needs an answer.
    let here = std::fs::read_link("/proc/self/cwd").unwrap_or_default();
    // Each way of spelling it looks at more of the path, and so is likelier to touch the mount.
    let absolute = std::path::absolute(here.join(place))?;
    let by_parent = || Some(absolute.parent()?.canonicalize().ok()?.join(absolute.file_name()?));
    let plain = !absolute.components().any(|part| part == std::path::Component::ParentDir);
    let source = plain.then(|| source_of(&absolute)).flatten();
    match source.or_else(|| source_of(&by_parent()?)).or_else(|| source_of(&absolute.canonicalize().ok()?)) {
        Some(data) => Ok(data),
        None if absolute.join(SOCKET_NAME).exists() => Ok(absolute),
        None => bail!(
            "{} is not a larkfs mount; if its node is still starting, give its data directory",
            place.display()
        ),
    }
}
