//! The guard's own end. Its standard input is the mount, and its standard output the node's socket.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io, thread};

use larkfs_base::{Ino, Instant, codec};
use rustix::event::{self, PollFd, PollFlags};
use rustix::io::Errno;
use rustix::net::SendFlags;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use serde::Serialize;

use super::directories::{walk, working_directories};
use super::lapse::{WHOLE_FILE, drop_around_fills};
use super::renewal::{renew, shorten};
use super::threads::Threads;
use super::watchdog::Lookout;
use super::{ORDER_BYTES_MAX, Order, register};
use crate::wire::Device;

const NICE: i32 = -10;
/// Far beyond the end of any real file.
const ENDLESS_BYTES: u64 = 1 << 62;

struct Shared {
    device: Device,
    socket: OwnedFd,
    threads: Threads,
    lookout: OnceLock<Lookout>,
}

/// The whole life of a guard process: it returns once its node has ended.
pub fn guard() -> io::Result<()> {
    outlive_the_node();
    come_first();
    let shared = Arc::new(Shared {
        device: Device(io::stdin().as_fd().try_clone_to_owned()?),
        socket: io::stdout().as_fd().try_clone_to_owned()?,
        threads: Threads::default(),
        lookout: OnceLock::new(),
    });
    if rustix::net::sockopt::socket_type(&shared.socket) != Ok(rustix::net::SocketType::SEQPACKET) {
        return Err(io::Error::other("a node starts its guard by itself; there is no need to run this"));
    }
    let (watched, being_read) = shared.obey()?;
    shared.lookout.get().inspect(|lookout| lookout.take_back(&shared.device));
    // Nobody else will answer, and a page that is being filled cannot be dropped until somebody does.
    let refuser = shared.clone();
    thread::spawn(move || {
        let mut buffer = Vec::new();
        while let Ok(request) = refuser.device.receive(&mut buffer) {
            refuser.device.reply(request.header.unique, Err(Errno::NOTCONN));
        }
    });
    for ino in watched {
        shared.device.drop_pages(ino, WHOLE_FILE);
    }
    // Each read must now ask, and so fail. Only after the pages have gone, or their padding would show.
    for ino in being_read {
        shared.device.raise_size(ino, ENDLESS_BYTES);
    }
    // A thread that is still in a notice needs the refuser too.
    while shared.threads.busy() > 0 {
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// A service manager signals the node and its guard together.
#[expect(unsafe_code)]
fn outlive_the_node() {
    for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
        // SAFETY: ignoring a signal runs no code.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// A machine that is short of cores or memory is where a node stalls or is killed. Both need root.
fn come_first() {
    let _best_effort = rustix::process::setpriority_process(None, NICE);
    let _best_effort = fs::write("/proc/self/oom_score_adj", "-1000");
}

impl Shared {
    /// Returns the files that were being watched when the node ended, and those that were open for reading.
    fn obey(self: &Arc<Self>) -> io::Result<(BTreeSet<Ino>, Vec<Ino>)> {
        let timer = time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK)?;
        let (mut watched, mut drop_at, mut register) = (BTreeSet::new(), Instant::default(), None);
        let mut packet = vec![0; ORDER_BYTES_MAX];
        loop {
            let mut ready = [PollFd::new(&timer, PollFlags::IN), PollFd::new(&self.socket, PollFlags::IN)];
            rustix::io::retry_on_intr(|| event::poll(&mut ready, None))?;
            if rustix::io::read(&timer, &mut [0; 8]).is_ok() {
                self.lapse(watched.clone());
                continue;
            }
            let Ok(len @ 1..) = rustix::io::read(&self.socket, &mut packet) else {
                return Ok((watched, register.map(register::read).unwrap_or_default()));
            };
            match codec::decode(&packet[..len]).map_err(io::Error::other)? {
                Order::Register(descriptor) => register = Some(descriptor),
                Order::DropAt(at) => {
                    // Setting the timer would hide that it has just run out.
                    if drop_at <= larkfs_runtime::now() {
                        self.lapse(watched.clone());
                    }
                    drop_at = at;
                    set_timer(&timer, at)?;
                }
                Order::Watch(ino) => {
                    watched.insert(ino);
                    if drop_at <= larkfs_runtime::now() {
                        self.lapse(BTreeSet::from([ino]));
                    }
                }
                Order::Unwatch(ino) => drop(watched.remove(&ino)),
                Order::DropPages { ticket, ino } => {
                    self.carry_out(ticket, move |device| device.drop_pages(ino, WHOLE_FILE))
                }
                // A last page is padded with zeroes, which a larger size would turn into contents. One
                // can be there from before the growth, and again if the file has shrunk since.
                Order::Grow { ticket, ino, size } => self.carry_out(ticket, move |device| {
                    device.drop_pages(ino, WHOLE_FILE);
                    device.raise_size(ino, size);
                    device.drop_pages(ino, WHOLE_FILE);
                }),
                Order::Renew { ticket, mount, ino } => self.carry_out(ticket, move |_| {
                    let _inode_or_mount_is_gone = renew(mount.as_ref(), ino);
                }),
                Order::Shorten { ticket, mount, ino, size } => {
                    let shared = self.clone();
                    self.carry_out(ticket, move |_| {
                        let _inode_or_mount_is_gone = shorten(&shared.threads, mount.as_ref(), ino, size);
                    })
                }
                Order::LookOut(lookout) => {
                    let shared = self.clone();
                    thread::spawn(move || shared.lookout.get_or_init(|| lookout).keep(&shared.device));
                }
                Order::Walk { ticket, mount, start, names } => self.carry_out(ticket, move |_| {
                    walk(mount.as_ref(), start, &names).err().map(Errno::raw_os_error)
                }),
                Order::FindWorkingDirectories { ticket, mount } => {
                    self.carry_out(ticket, move |_| working_directories(mount.as_ref()))
                }
                // The names run out by themselves.
                Order::ExpireNames { .. } if self.threads.are_all_busy() => {}
                Order::ExpireNames { ticket, dir, names } => self.carry_out(ticket, move |device| {
                    names.iter().for_each(|name| device.expire_name(dir, name))
                }),
            }
        }
    }

    fn carry_out<T: Serialize>(
        self: &Arc<Self>,
        ticket: u64,
        work: impl FnOnce(&Device) -> T + Send + 'static,
    ) {
        let shared = self.clone();
        self.threads.spawn(move || {
            let answer = codec::encode(&(ticket, work(&shared.device)));
            let _node_may_be_gone = rustix::net::send(&shared.socket, &answer, SendFlags::NOSIGNAL);
        });
    }

    fn lapse(self: &Arc<Self>, files: BTreeSet<Ino>) {
        if !files.is_empty() {
            let (shared, dropper) = (self.clone(), self.clone());
            let drop_pages = move |ino, range| dropper.device.drop_pages(ino, range);
            self.threads.spawn(move || drop_around_fills(&shared.threads, files, drop_pages));
        }
    }
}

fn set_timer(timer: &OwnedFd, at: Instant) -> io::Result<()> {
    let it_value = Timespec::try_from(Duration::from_nanos(at.0.max(1))).map_err(io::Error::other)?;
    let once = Itimerspec { it_interval: Timespec::default(), it_value };
    Ok(time::timerfd_settime(timer, TimerfdTimerFlags::ABSTIME, &once).map(drop)?)
}
