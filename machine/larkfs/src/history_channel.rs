//! How a command reads snapshots: numbered requests and answers on one connection to the node, many at once.
//!
//! Root and the node's user come by the control socket. Other users cannot enter the data directory, so they come by an
//! abstract socket, and are answered as [guests](History::for_guest).

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::{fs, thread};

use anyhow::Result;
use futures::channel::oneshot;
use futures::future::select;
use futures::{FutureExt, TryFutureExt};
use larkfs_base::{KIB, MIB, codec};
use larkfs_history::{Answer, Error, History, Request};
use larkfs_meta::Caller;
use larkfs_runtime::Baton;
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::control;

const REQUEST_BYTES_MAX: usize = 256 * KIB;
const ANSWER_BYTES_MAX: usize = 16 * MIB;
/// Of one connection. Each may hold 2 MiB of the node's memory.
const REQUESTS_AT_ONCE_MAX: usize = 32;
const GUEST_REQUESTS_AT_ONCE_MAX: usize = 8;
/// Of one user. Further commands wait for those, and beyond the second bound they are turned away.
const GUESTS_MAX: usize = 8;
const GUESTS_WAITING_MAX: usize = 256;
const GROUPS_MAX: usize = 65_536;

type Numbered<T> = (u64, T);

/// One user's commands, and the threads that answer them.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<(UnixStream, Caller)>,
    attendants: usize,
}

impl Queue {
    fn next_or_leave(&mut self) -> Option<(UnixStream, Caller)> {
        self.attendants -= usize::from(self.waiting.is_empty());
        self.waiting.pop_front()
    }
}

/// The node's end.
#[derive(Clone)]
pub struct Server(Baton<Box<dyn Fn() -> Option<History>>>);

impl Server {
    pub fn new<T: Clone>(baton: &Baton<T>, history_in: fn(&T) -> Option<History>) -> Server {
        Server(baton.map(|state, _| {
            let state = state.clone();
            Box::new(move || history_in(&state)) as Box<_>
        }))
    }

    pub fn serve(&self, stream: UnixStream) {
        let server = self.clone();
        let _or_the_command_fails = spawn(move || server.converse(&stream, None));
    }

    pub fn admit_guests(&self, data: &Path) {
        let server = self.clone();
        let listener = guest_address(data).and_then(|address| UnixListener::bind_addr(&address));
        if let Err(error) = listener.and_then(|listener| spawn(move || server.listen(&listener))) {
            tracing::warn!(%error, "only root will be able to use `larkfs versions` and `larkfs restore`");
        }
    }

    fn listen(&self, listener: &UnixListener) {
        let queues = Arc::new(Mutex::new(BTreeMap::<u32, Queue>::new()));
        for stream in listener.incoming().flatten() {
            let (Some(guest), Ok(mut all)) = (identify(&stream), queues.lock()) else { continue };
            let (user, server, queues) = (guest.uid, self.clone(), queues.clone());
            let queue = all.entry(user).or_default();
            if queue.waiting.len() < GUESTS_WAITING_MAX {
                queue.waiting.push_back((stream, guest));
            }
            let next = move || queues.lock().ok()?.get_mut(&user)?.next_or_leave();
            let attend = move || {
                std::iter::from_fn(next)
                    .for_each(|(stream, guest)| drop(server.converse(&stream, Some(guest))))
            };
            if queue.attendants < GUESTS_MAX && spawn(attend).is_ok() {
                queue.attendants += 1;
            }
        }
    }

    /// Returns when the command hangs up, which cancels all that it has asked.
    fn converse(&self, stream: &UnixStream, guest: Option<Caller>) -> io::Result<()> {
        stream.set_read_timeout(None).and_then(|()| stream.set_write_timeout(None))?;
        let limit = if guest.is_some() { GUEST_REQUESTS_AT_ONCE_MAX } else { REQUESTS_AT_ONCE_MAX };
        let baton = self
            .0
            .map(|history, _| history().map(|it| guest.map_or(it.clone(), |guest| it.for_guest(guest))));
        let ((take_place, places), (answered, answers)) = (mpsc::sync_channel(limit), mpsc::channel());
        let (_is_listening, hung_up) = oneshot::channel::<()>();
        let (hung_up, writer, mut reader) = (hung_up.shared(), stream.try_clone()?, BufReader::new(stream));
        spawn(move || {
            answers.iter().try_for_each(|answer| write_frame(&writer, &answer).map(|()| _ = places.recv()))
        })?;
        loop {
            let (number, request): Numbered<Request> = read_frame(&mut reader, REQUEST_BYTES_MAX)?;
            take_place.send(()).map_err(io::Error::other)?;
            let (answered, hung_up) = (answered.clone(), hung_up.clone());
            baton.enter(|history, host| {
                let history = history.clone().ok_or(Error::NodeGone);
                let answer = async move { history?.request(request).await }
                    .map(move |it| drop(answered.send((number, it))));
                host.spawn(select(Box::pin(answer), hung_up).map(drop));
            });
        }
    }
}

/// The command's end, for the node whose mount or data directory is `place`. Its futures need no particular executor.
pub fn connect(place: &Path) -> Result<History> {
    let stream = match control::ask_and_keep_open(place, &control::Request::History) {
        Ok(((), stream)) => stream,
        // A node that was restarting may be back by now, and would give root only a guest's rights.
        Err(error) if rustix::process::geteuid().is_root() => return Err(error),
        Err(error) => connect_as_guest(&control::find_data_directory(place)?).ok_or(error)?,
    };
    // Silence is no fault: the command may be busy with a slow disk, or the node waiting for its cluster.
    stream.set_read_timeout(None)?;
    let waiting = Arc::new(Mutex::new(BTreeMap::<u64, oneshot::Sender<Result<Answer, Error>>>::new()));
    let (mut reader, for_requests, last) =
        (BufReader::new(stream.try_clone()?), Arc::downgrade(&waiting), Cell::new(0));
    // When this ends it drops the senders, which fails every request.
    spawn(move || {
        while let Ok((number, answer)) = read_frame(&mut reader, ANSWER_BYTES_MAX) {
            let asker = waiting.lock().ok().and_then(|mut waiting| waiting.remove(&number));
            let _may_have_lost_interest = asker.is_some_and(|asker| asker.send(answer).is_ok());
        }
    })?;
    Ok(History::new(move |request| {
        let (number, (asker, answer)) = (last.replace(last.get() + 1), oneshot::channel());
        for_requests.upgrade().and_then(|waiting| waiting.lock().ok()?.insert(number, asker));
        let _or_the_reader_ends =
            write_frame(&stream, &(number, request)).or_else(|_| stream.shutdown(Shutdown::Both));
        answer.unwrap_or_else(|_| Err(Error::NodeGone))
    }))
}

/// Anybody may have taken the name, so only root is believed.
fn connect_as_guest(data: &Path) -> Option<UnixStream> {
    let stream = UnixStream::connect_addr(&guest_address(data).ok()?).ok()?;
    (getsockopt(&stream, PeerCredentials).ok()?.uid() == 0).then_some(stream)
}

fn guest_address(data: &Path) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!(
        "larkfs/history/{:x}",
        BuildHasherDefault::<DefaultHasher>::new().hash_one(data)
    ))
}

/// `None` for a program in a container, which may share the network and yet have been given no access to the mount.
fn identify(stream: &UnixStream) -> Option<Caller> {
    let peer = getsockopt(stream, PeerCredentials).ok()?;
    let mounts_of = |process: &str| fs::read_link(format!("/proc/{process}/ns/mnt")).ok();
    let mut groups = [further_groups(stream)?, vec![peer.gid()]].concat();
    groups.sort_unstable();
    let guest = Caller { uid: peer.uid(), groups, protects_links: true, ..Caller::default() };
    (mounts_of(&peer.pid().to_string())? == mounts_of("self")?).then_some(guest)
}

#[expect(unsafe_code, reason = "neither nix nor rustix has SO_PEERGROUPS")]
fn further_groups(stream: &UnixStream) -> Option<Vec<u32>> {
    let mut groups = vec![0u32; GROUPS_MAX];
    let mut bytes = size_of_val(&groups[..]) as libc::socklen_t;
    // SAFETY: the kernel writes at most `bytes` bytes, which is the size of the buffer.
    let status = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERGROUPS,
            groups.as_mut_ptr().cast(),
            &mut bytes,
        )
    };
    (status == 0).then(|| groups[..bytes as usize / size_of::<u32>()].to_vec())
}

fn spawn<T>(work: impl FnOnce() -> T + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("history".into()).spawn(move || drop(work())).map(drop)
}

pub fn write_frame(mut stream: &UnixStream, value: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![0; size_of::<u32>()];
    codec::append(&mut frame, value);
    let (head, body) = frame.split_at_mut(size_of::<u32>());
    head.copy_from_slice(&(body.len() as u32).to_le_bytes());
    stream.write_all(&frame)
}

pub fn read_frame<T: DeserializeOwned>(reader: &mut impl Read, bytes_max: usize) -> io::Result<T> {
    let mut head = [0; size_of::<u32>()];
    reader.read_exact(&mut head)?;
    let mut body = vec![0; bytes_max.min(u32::from_le_bytes(head) as usize)];
    reader.read_exact(&mut body)?;
    codec::decode(&body).map_err(io::Error::other)
}
