//! The **bar**: holding `sendfile`, `splice` and `copy_file_range` from a lapse until the node has caught up.
//!
//! Those calls pass no gate. At a file's old end they need no page either, and would report that end. So the keeper asks
//! fanotify for a say in every read of the mount, and lets such a call go on once the kernel has the file's true size.
//! It also holds them while their file has [hidden](super::hidden) pages, whose old bytes they would take.

mod held;
mod legacy;

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, Thread};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::path::Arg;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zerocopy::{FromBytes, IntoBytes};

use self::held::Held;
use self::legacy::Legacy;
use super::hidden::Hidden;
use super::pace::Precedence;
use super::root::{OwnThread, find_root};
use crate::connection::Connection;
use crate::linux::callers;

const MARK_RETRY_PAUSE: Duration = Duration::from_millis(100);
const HIDDEN_LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// `FAN_DENY_ERRNO`, from Linux 6.14. It takes only a few errors, and `ENOTCONN` is not among them.
const DENY_WITH_EIO: u32 = libc::FAN_DENY | (libc::EIO as u32) << 24;

#[derive(Clone, Copy)]
enum Verdict {
    Allowed,
    /// `EPERM`, on which `cp` reads instead.
    Refused,
    /// `EIO` if Linux allows that, and otherwise `EPERM`. The file's size cannot be had, as when the node has been stopped.
    Failed,
}

/// A fanotify group. It belongs to the connection, since closing it would let its calls go.
///
/// From Linux 6.14 a file gives events only if it was opened under a mark. So the mark stays, and lifting the bar only has it
/// ignore them.
pub(crate) struct Group(pub OwnedFd);

#[derive(FromBytes)]
#[repr(C)]
struct Event {
    _length_and_mask: [u64; 2],
    descriptor: i32,
    thread: u32,
}

impl Group {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Group> {
        // Only this class may choose the error of a refusal.
        let flags = libc::FAN_CLASS_PRE_CONTENT | libc::FAN_REPORT_TID | libc::FAN_UNLIMITED_QUEUE;
        // SAFETY: this call has no pointer, and a descriptor that it returns is nobody else's.
        let group = unsafe {
            match libc::fanotify_init(flags | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK, libc::O_NONBLOCK as u32)
            {
                -1 => return Err(io::Error::last_os_error()),
                descriptor => Group(OwnedFd::from_raw_fd(descriptor)),
            }
        };
        // A kernel with no permission events refuses even to look for such a mark.
        match group.mark(libc::FAN_MARK_REMOVE, c"/") {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(group),
        }
    }

    #[expect(unsafe_code)]
    fn mark(&self, action: u32, path: &CStr) -> io::Result<()> {
        let (flags, events) = (libc::FAN_MARK_FILESYSTEM | action, libc::FAN_ACCESS_PERM);
        // SAFETY: the path outlives the call.
        match unsafe { libc::fanotify_mark(self.0.as_raw_fd(), flags, events, libc::AT_FDCWD, path.as_ptr()) }
        {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

pub(super) struct Bar {
    connection: Arc<Connection>,
    mover: Option<Thread>,
    /// The latest lapse for which it has been set, or has failed to be.
    set_for: Arc<AtomicU64>,
}

impl Bar {
    pub fn start(connection: &Arc<Connection>, hidden: &Hidden) -> io::Result<Bar> {
        let mut bar = Bar { connection: connection.clone(), mover: None, set_for: Arc::default() };
        if let Some(group) = &connection.group {
            raise_descriptor_limit();
            let legacy = Arc::new(Legacy::take(connection.shared, group));
            let (set_for, for_mover, hidden) = (bar.set_for.clone(), hidden.clone(), hidden.clone());
            bar.mover = Some(bar.spawn(OwnThread::MovingBar, move |connection, group| {
                keep_moving(connection, group, &for_mover, &set_for)
            })?);
            let ((line, in_line), connection) = (mpsc::channel::<Held>(), connection.clone());
            let (for_line, inherited) = (hidden.clone(), legacy.clone());
            thread::Builder::new().name("line".into()).spawn(move || {
                if let Some(group) = &connection.group {
                    inherited.answer(connection.shared, group, &for_line);
                    in_line.iter().for_each(|held| held.admit(&connection, group, &for_line))
                }
            })?;
            bar.spawn(OwnThread::AdmittingCalls, move |connection, group| {
                admit_calls(connection, group, &hidden, &legacy, line)
            })?;
        }
        Ok(bar)
    }

    /// Has it set or lifted, as is due. Returns whether that has been tried for the latest lapse.
    pub fn update(&self) -> bool {
        self.mover.as_ref().is_none_or(|mover| {
            mover.unpark();
            self.set_for.load(SeqCst) == self.connection.shared.lapses.load(SeqCst)
        })
    }

    fn spawn(
        &self,
        role: OwnThread,
        job: impl FnOnce(&Connection, &Group) + Send + 'static,
    ) -> io::Result<Thread> {
        let connection = self.connection.clone();
        role.spawn(connection.shared, move || {
            _ = connection.group.as_ref().map(|group| job(&connection, group))
        })
    }
}

fn keep_moving(connection: &Connection, group: &Group, hidden: &Hidden, set_for: &AtomicU64) {
    let (shared, mut is_set) = (connection.shared, None);
    Precedence::Directing.take();
    loop {
        let lapse = shared.lapses.load(SeqCst);
        let has_recovered = shared.recovered.load(SeqCst) == lapse;
        let is_due = !has_recovered || !hidden.is_empty();
        if is_set != Some(is_due) {
            is_set = find_root(shared).and_then(|root| move_bar(group, root, is_due).ok()).map(|()| is_due);
        }
        shared.is_barred.store((is_set == Some(true)).into(), SeqCst);
        set_for.store(lapse, SeqCst);
        if is_due && is_set.is_none() {
            thread::park_timeout(MARK_RETRY_PAUSE)
        } else if is_due && has_recovered {
            thread::park_timeout(HIDDEN_LOOK_INTERVAL)
        } else {
            thread::park()
        }
    }
}

fn move_bar(group: &Group, root: OwnedFd, sets: bool) -> io::Result<()> {
    let path = format!("/proc/self/fd/{}", root.as_raw_fd()).into_c_str()?;
    let ignoring =
        if sets { libc::FAN_MARK_REMOVE } else { libc::FAN_MARK_ADD | libc::FAN_MARK_IGNORED_SURV_MODIFY };
    group.mark(libc::FAN_MARK_ADD, &path)?;
    group.mark(libc::FAN_MARK_IGNORED_MASK | ignoring, &path)
}

#[expect(unsafe_code)]
fn admit_calls(connection: &Connection, group: &Group, hidden: &Hidden, legacy: &Legacy, line: Sender<Held>) {
    thread::scope(|scope| {
        loop {
            let (mut bytes, _interrupted) =
                ([0; size_of::<Event>()], poll(&mut [PollFd::new(&group.0, PollFlags::IN)], None));
            // A keeper that has been replaced ends when it next wakes, and Linux would refuse the call that it was just taking.
            if !connection.shared.is_keepers(callers::this_thread()) {
                return;
            }
            // The read opens the call's file. If that fails, so does the call.
            raise_descriptor_limit();
            legacy.keep_numbers_taken();
            if rustix::io::read(&group.0, &mut bytes).is_err() {
                continue;
            }
            let Event { descriptor, thread, .. } = zerocopy::transmute!(bytes);
            // SAFETY: the kernel has opened it for this event.
            let mut held = Held::new(connection.shared, unsafe { OwnedFd::from_raw_fd(descriptor) }, thread);
            let (hand, take) = mpsc::channel::<Held>();
            let admit = move || take.iter().for_each(|held| held.admit(connection, group, hidden));
            // The calls that get no thread take turns at one. The node's own reads must not wait behind them.
            if thread::Builder::new().name("admit".into()).spawn_scoped(scope, admit).is_ok() {
                let _it_is_received = hand.send(held);
            } else if held.is_gated() {
                held.decide(connection.shared, group, Verdict::Allowed);
            } else {
                let _it_is_received = line.send(held);
            }
        }
    })
}

/// Each held call takes a descriptor, and systemd's soft limit is 1,024.
fn raise_descriptor_limit() {
    let most = getrlimit(Resource::Nofile).maximum;
    let _may_be_refused = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
}

fn answer(group: &Group, descriptor: i32, verdict: Verdict) {
    let send = |word| rustix::io::write(&group.0, [descriptor.cast_unsigned(), word].as_bytes());
    let _may_have_been_killed = match verdict {
        Verdict::Allowed => send(libc::FAN_ALLOW),
        Verdict::Refused => send(libc::FAN_DENY),
        Verdict::Failed => send(DENY_WITH_EIO).or_else(|_| send(libc::FAN_DENY)),
    };
}
