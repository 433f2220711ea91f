//! Finding out from `/proc` whether a thread is in the middle of a cached `read`.
//!
//! The kernel does not say when such a read ends. A thread that sleeps shows in its stack where it stands. One that
//! runs does not, but it has finished once it has had far more processor time than the read needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{fs, thread};

use larkfs_base::Ino;

use crate::caller::{self, Activity};
use crate::guard::identify;

/// Copying a megabyte takes well under a millisecond. The rest is for faults in the reader's buffer.
const WORK_TIME_MAX: Duration = Duration::from_millis(20);
const LOOK_INTERVAL: Duration = Duration::from_micros(500);

/// A file as other processes see it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct FileId {
    pub device: u64,
    pub ino: Ino,
}

/// What the thread that waits for one file's reads shares with the node.
#[derive(Default)]
pub(super) struct Drain {
    excused: Mutex<BTreeSet<u32>>,
    is_waiting_for_pages: AtomicBool,
}

/// What one look at a thread has shown.
enum Sight {
    NotReading,
    WaitingForPage,
    Runnable {
        worked: Duration,
    },
    /// The thread has moved while it was being looked at.
    Unclear,
}

impl Drain {
    /// Returns once none of the threads can still be in a read of the file that it had begun before this call.
    pub fn await_reads(&self, threads: Vec<u32>, file: FileId) {
        let mut worked_before: BTreeMap<u32, Option<Duration>> =
            threads.into_iter().map(|it| (it, None)).collect();
        loop {
            let mut is_waiting_for_pages = false;
            worked_before.retain(|&thread, before| match look_at(thread, file) {
                Sight::NotReading => false,
                Sight::WaitingForPage if self.excused().contains(&thread) => false,
                Sight::WaitingForPage => {
                    (*before, is_waiting_for_pages) = (None, true);
                    true
                }
                Sight::Runnable { worked } => worked < *before.get_or_insert(worked) + WORK_TIME_MAX,
                Sight::Unclear => true,
            });
            self.is_waiting_for_pages.store(is_waiting_for_pages, Ordering::Relaxed);
            if worked_before.is_empty() {
                return;
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }

    /// The thread's read has copied nothing so far, and need not be waited for.
    pub fn excuse(&self, thread: u32) {
        self.excused().insert(thread);
    }

    pub fn withdraw_excuse(&self, thread: u32) {
        self.excused().remove(&thread);
    }

    pub fn is_waiting_for_pages(&self) -> bool {
        self.is_waiting_for_pages.load(Ordering::Relaxed)
    }

    fn excused(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.excused.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether this process may read kernel stacks, and they name the function by which a cached read is recognised.
pub(super) fn can_see_reads() -> bool {
    fs::read_to_string("/proc/thread-self/stack").is_ok_and(|stack| stack.contains("read"))
        && fs::read_to_string("/proc/kallsyms").is_ok_and(|symbols| symbols.contains(" filemap_read\n"))
}

/// The offset at which a sleeping thread began its read of `file`, if it is in one.
pub(super) fn start_of_read(thread: u32, file: FileId) -> Option<u64> {
    // The thread may not yet have gone to sleep on its request.
    for _ in 0..1000 {
        if caller::read(thread, "syscall")?.trim() != "running" {
            break;
        }
        thread::sleep(LOOK_INTERVAL);
    }
    // A fault in the buffer of some other read can ask for a page too, but then the descriptor is another.
    plain_read(thread).filter(|&(read, _)| read == file).map(|(_, start)| start)
}

fn look_at(thread: u32, file: FileId) -> Sight {
    let switches = || {
        let status = caller::read(thread, "status").unwrap_or_default();
        let lines =
            status.lines().filter(|line| line.starts_with("State:") || line.contains("ctxt_switches:"));
        lines.collect::<String>()
    };
    let before = switches();
    if let Activity::Runnable { worked } = caller::activity(thread) {
        return Sight::Runnable { worked };
    }
    let stack = caller::read(thread, "stack").unwrap_or_default();
    // Taking in the attributes, with which a read begins, can wait for pages too.
    let is_reading = stack.contains("filemap_read+")
        || (stack.contains("fuse_change_attributes") && stack.contains("_read"));
    let is_reading_file = is_reading && plain_read(thread).is_none_or(|(read, _)| read == file);
    match is_reading_file {
        _ if before.contains("running") || switches() != before => Sight::Unclear,
        true => Sight::WaitingForPage,
        false => Sight::NotReading,
    }
}

/// The file and the offset of a sleeping thread's call, if that is `read` or one of its variants.
fn plain_read(thread: u32) -> Option<(FileId, u64)> {
    let call = caller::read(thread, "syscall")?;
    let words = Vec::from_iter(call.split_whitespace());
    let argument = |index: usize| u64::from_str_radix(words.get(1 + index)?.strip_prefix("0x")?, 16).ok();
    let offset = match words.first()?.parse().ok()? {
        libc::SYS_read | libc::SYS_readv => None,
        libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2 => argument(3).filter(|&it| it != u64::MAX),
        _ => return None,
    };
    let descriptor = argument(0)? as u32;
    let (device, ino) = identify(format!("/proc/{thread}/fd/{descriptor}").as_ref())?;
    // The position moves only when the call returns.
    let position = || {
        let details = caller::read(thread, &format!("fdinfo/{descriptor}"))?;
        details.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())
    };
    Some((FileId { device, ino }, offset.or_else(position)?))
}
