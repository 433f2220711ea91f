//! The **bar**: holding `sendfile`, `splice` and `copy_file_range` from a lapse until the node has caught up.
//!
//! Those calls pass no gate. At a file's old end they need no page either, and would report that end. So the keeper asks
//! fanotify for a say in every read of the mount, and lets such a call go on once the kernel has the file's true size.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, Thread};
use std::time::Duration;
use std::{io, ptr};

use larkfs_vfs::Note;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, makedev, open, statx};
use rustix::path::Arg;
use zerocopy::{FromBytes, IntoBytes};

use crate::connection::Connection;
use crate::linux::callers;
use crate::table;

const RETRY_PAUSE: Duration = Duration::from_micros(200);
/// These ask for the file's attributes by themselves.
const GATED_CALLS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];
/// With its numbers for 32-bit x86 and Arm programs.
const COPY_FILE_RANGE: [libc::c_long; 3] = [libc::SYS_copy_file_range, 377, 391];
const DESCRIPTORS_MAX: i32 = 1024;

/// Two fanotify groups. They belong to the connection, since closing one would let its calls go.
pub(crate) struct Groups {
    pub bar: OwnedFd,
    /// From Linux 6.14 a file gives events only if it was opened under a mark. This group has one that ignores them.
    pub standing: OwnedFd,
}

#[derive(FromBytes)]
#[repr(C)]
struct Event {
    _length_and_mask: [u64; 2],
    descriptor: i32,
    thread: u32,
}

impl Groups {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Groups> {
        let flags = libc::FAN_CLASS_CONTENT | libc::FAN_REPORT_TID | libc::FAN_UNLIMITED_QUEUE;
        // SAFETY: this call has no pointer, and a descriptor that it returns is nobody else's.
        let group = || unsafe {
            match libc::fanotify_init(flags | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK, libc::O_NONBLOCK as u32)
            {
                -1 => Err(io::Error::last_os_error()),
                descriptor => Ok(OwnedFd::from_raw_fd(descriptor)),
            }
        };
        Ok(Groups { bar: group()?, standing: group()? })
    }
}

pub(super) struct Bar {
    connection: Arc<Connection>,
    mover: Option<Thread>,
    /// The latest lapse that it has been set for.
    set_for: Arc<AtomicU64>,
}

impl Bar {
    pub fn start(connection: &Arc<Connection>) -> io::Result<Bar> {
        let mut bar = Bar { connection: connection.clone(), mover: None, set_for: Arc::default() };
        if let Some(groups) = &connection.groups {
            // Nothing says which calls an earlier keeper was holding, or in which files.
            (0..DESCRIPTORS_MAX).for_each(|descriptor| answer(groups, descriptor, false));
            let set_for = bar.set_for.clone();
            bar.mover =
                Some(bar.spawn(0, move |connection, groups| keep_moving(connection, groups, &set_for))?);
            bar.spawn(1, admit_calls)?;
        }
        Ok(bar)
    }

    /// Has it set or lifted, as is due. Returns whether it has been set for the latest lapse.
    pub fn update(&self) -> bool {
        self.mover.as_ref().is_none_or(|mover| {
            mover.unpark();
            self.set_for.load(SeqCst) == self.connection.shared.lapses.load(SeqCst)
        })
    }

    fn spawn(
        &self,
        index: usize,
        job: impl FnOnce(&Connection, &Groups) + Send + 'static,
    ) -> io::Result<Thread> {
        let connection = self.connection.clone();
        let run = move || {
            connection.shared.keepers_threads[index].store(callers::this_thread(), SeqCst);
            connection.groups.as_ref().map(|groups| job(&connection, groups))
        };
        Ok(thread::Builder::new().name("bar".into()).spawn(run)?.thread().clone())
    }
}

fn keep_moving(connection: &Connection, groups: &Groups, set_for: &AtomicU64) {
    let (shared, mut is_set) = (connection.shared, None);
    loop {
        let lapse = shared.lapses.load(SeqCst);
        let is_due = shared.recovered.load(SeqCst) != lapse;
        if is_set.replace(is_due) != Some(is_due) && move_bar(connection, groups, is_due).is_err() {
            // As when another file system has been mounted on top.
            is_set = None;
        }
        set_for.store(lapse, SeqCst);
        while shared.lapses.load(SeqCst) == lapse && (shared.recovered.load(SeqCst) != lapse) == is_due {
            thread::park();
        }
    }
}

#[expect(unsafe_code)]
fn move_bar(connection: &Connection, groups: &Groups, sets: bool) -> io::Result<()> {
    let mark = |group: &OwnedFd, action, events, path| {
        let flags = libc::FAN_MARK_FILESYSTEM | action;
        // SAFETY: the path is null, or a string that outlives the call.
        match unsafe { libc::fanotify_mark(group.as_raw_fd(), flags, events, libc::AT_FDCWD, path) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    if !sets {
        return mark(&groups.bar, libc::FAN_MARK_FLUSH, 0, ptr::null());
    }
    let mount = table::read()?
        .into_iter()
        .rfind(|mount| mount.device == connection.shared.device_number.load(SeqCst));
    // Open files outlive `umount -l`.
    let detached = || format!("/proc/{}/cwd", connection.shared.errands.load(SeqCst)).into();
    let root =
        open(mount.map_or_else(detached, |mount| mount.dir), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let found = statx(&root, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    if makedev(found.stx_dev_major, found.stx_dev_minor) != connection.shared.device_number.load(SeqCst) {
        return Err(io::ErrorKind::NotFound.into());
    }
    let dir = format!("/proc/self/fd/{}", root.as_raw_fd()).into_c_str()?;
    let ignoring = libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;
    [(&groups.standing, ignoring), (&groups.standing, 0), (&groups.bar, 0)].into_iter().try_for_each(
        |(group, how)| mark(group, libc::FAN_MARK_ADD | how, libc::FAN_ACCESS_PERM, dir.as_ptr()),
    )
}

#[expect(unsafe_code)]
fn admit_calls(connection: &Connection, groups: &Groups) {
    thread::scope(|scope| {
        loop {
            let (mut bytes, _interrupted) =
                ([0; size_of::<Event>()], poll(&mut [PollFd::new(&groups.bar, PollFlags::IN)], None));
            // This opens the call's file. If that fails, so does the call.
            if rustix::io::read(&groups.bar, &mut bytes).is_err() {
                continue;
            }
            let Event { descriptor, thread, .. } = zerocopy::transmute!(bytes);
            // SAFETY: the kernel has opened it for this event.
            let file = unsafe { OwnedFd::from_raw_fd(descriptor) };
            let admit = move || {
                answer(groups, descriptor, may_go_on(connection, &file, call_of(thread)).unwrap_or(false))
            };
            if thread::Builder::new().name("admit".into()).spawn_scoped(scope, admit).is_err() {
                answer(groups, descriptor, false);
            }
        }
    })
}

/// Waits for the node, as any program would.
fn may_go_on(connection: &Connection, file: &OwnedFd, call: Option<libc::c_long>) -> io::Result<bool> {
    if call.is_some_and(|call| GATED_CALLS.contains(&call)) {
        return Ok(true);
    }
    let stat = |how| statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE);
    while stat(AtFlags::STATX_FORCE_SYNC)?.stx_size > stat(AtFlags::STATX_DONT_SYNC)?.stx_size {
        thread::sleep(RETRY_PAUSE);
    }
    let number = stat(AtFlags::STATX_DONT_SYNC)?.stx_ino;
    let has_grown = |note| matches!(note, (_, Some(Note::Outgrown(vnode))) if vnode.ino().number() == number);
    // That call has cut its length to the old size before it came to the bar.
    Ok(!(call.is_some_and(|call| COPY_FILE_RANGE.contains(&call))
        && connection.shared.notes.cells().any(has_grown)))
}

fn call_of(thread: u32) -> Option<libc::c_long> {
    loop {
        match callers::read(thread, "syscall")?.split_whitespace().next()? {
            "running" => thread::sleep(RETRY_PAUSE),
            number => return number.parse().ok(),
        }
    }
}

fn answer(groups: &Groups, descriptor: i32, allows: bool) {
    let verdict = if allows { libc::FAN_ALLOW } else { libc::FAN_DENY };
    let _may_have_been_killed =
        rustix::io::write(&groups.bar, [descriptor.cast_unsigned(), verdict].as_bytes());
}
