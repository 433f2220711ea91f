//! Direct reads of a local disk into a shared mapping of the mount, as `/proc` shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use larkfs_base::Ino;
use rustix::fs::{AtFlags, CWD, FileType, OFlags, Statx, StatxFlags, statx};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::calls::reads_of;
use super::{FALLING_ASLEEP_TIME, mapped_parts};
use crate::caller::{self, Activity};
use crate::guard::PAGE_BYTES;
use crate::mappings::DeviceNumber;

/// A thread that has worked for so long, and has finished no read, is not on its way into one.
const PINNING_TIME_MAX: Duration = Duration::from_millis(10);

/// Of each thread that was found running: how many reads it had finished, and for how long it had worked.
pub(crate) type Runners = BTreeMap<u32, (u64, Duration)>;

/// The processes with their forks, which inherit mappings and need no request to use the pages that are present.
/// A child that has taken another name has most likely run another program, and so has lost those mappings.
pub(crate) fn with_forks(mut processes: BTreeSet<u32>) -> BTreeSet<u32> {
    let mut parents = Vec::from_iter(processes.iter().copied());
    while let Some(parent) = parents.pop() {
        for thread in caller::siblings(parent) {
            let is_fork = |&child: &u32| caller::read(child, "comm") == caller::read(thread, "comm");
            parents.extend(
                caller::children(thread).into_iter().filter(is_fork).filter(|&it| processes.insert(it)),
            );
        }
    }
    processes
}

/// Those of the processes that have a local file open with `O_DIRECT`. Each of them can keep this waiting.
pub(crate) fn direct_readers(mut processes: BTreeSet<u32>) -> BTreeSet<u32> {
    let is_direct = |info: String| {
        let flags =
            info.lines().find_map(|line| i32::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
        flags.is_some_and(|flags| flags & libc::O_DIRECT != 0 && flags & libc::O_ACCMODE != libc::O_WRONLY)
    };
    processes.retain(|process| {
        let descriptors = fs::read_dir(format!("/proc/{process}/fdinfo")).into_iter().flatten().flatten();
        let direct = descriptors.filter(|it| fs::read_to_string(it.path()).is_ok_and(is_direct));
        direct
            .filter_map(|it| it.file_name().to_str()?.parse().ok())
            .any(|it| is_local_descriptor(*process, it))
    });
    processes
}

/// The bytes that the process's unfinished reads will put into those `pages` of the file, each with their offset in it.
pub(crate) fn bytes_on_their_way(
    process: u32,
    file: (DeviceNumber, Ino),
    pages: &Range<u64>,
    runners: &mut Runners,
) -> Vec<(u64, Vec<u8>)> {
    let threads = caller::siblings(process).into_iter();
    threads.filter_map(|thread| of_thread(process, thread, file, pages, runners)).flatten().collect()
}

fn of_thread(
    process: u32,
    thread: u32,
    (device, ino): (DeviceNumber, Ino),
    pages: &Range<u64>,
    runners: &mut Runners,
) -> Option<Vec<(u64, Vec<u8>)>> {
    let finished = caller::finished_reads(thread)?;
    let is_same_call = || caller::finished_reads(thread) == Some(finished);
    // A thread that is stopped has pinned nothing, and its read may be over. It must show the same call after that look.
    let current_call = || match caller::read(thread, "syscall")? {
        call if !is_plain_call(&call) => Some(call),
        call => match caller::read(thread, "wchan")? {
            // Nor has one that waits for its descriptor's position, which is still that of another thread's read.
            name if name.contains("fdget_pos") || caller::is_stopped(thread) => None,
            name if name != "0" && caller::read(thread, "syscall")? == call => Some(call),
            _ => Some("running".into()),
        },
    };
    let mut call = current_call()?;
    while call.starts_with("running") {
        if let Activity::Runnable { worked } = caller::activity(thread) {
            let first = runners.get(&thread).filter(|it| it.0 == finished).map_or(worked, |it| it.1);
            runners.insert(thread, (finished, first));
            if worked > first + PINNING_TIME_MAX || !is_same_call() {
                return None;
            }
        }
        thread::sleep(FALLING_ASLEEP_TIME);
        call = current_call()?;
    }
    runners.remove(&thread);
    if !is_plain_call(&call) {
        return None;
    }
    let read = reads_of(thread, &call)?.pop()?;
    let source = local_source(process, read.descriptor)?;
    let buffers = read.vectors.iter().map(|&(start, len)| start..start.saturating_add(len)).collect();
    let parts = mapped_parts(thread, device, buffers);
    // Otherwise what was found may belong to different calls. A call that has ended has put its bytes into the pages.
    if !is_same_call() {
        return None;
    }
    let bytes = parts.into_iter().filter(|it| it.ino == ino).filter_map(|part| {
        let (start, end) = (part.offset.max(pages.start), part.end().min(pages.end));
        let offset = read.offset.checked_add(part.of_read.start as u64 + (start - part.offset))?;
        Some((start, read_directly(&source, offset, end.checked_sub(start).filter(|&len| len > 0)?)?))
    });
    Some(bytes.collect())
}

/// The reads of AIO and io_uring outlast their calls, and are not counted as they finish.
fn is_plain_call(line: &str) -> bool {
    const READS: [libc::c_long; 5] =
        [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];
    let number = line.split(' ').next().and_then(|it| it.parse().ok());
    number.is_some_and(|it| READS.contains(&it)) && !line.ends_with(" 0x0\n")
}

/// A file system that has no disk is left alone, since any user can serve one that never answers.
fn is_local(found: Statx) -> bool {
    match FileType::from_raw_mode(found.stx_mode.into()) {
        FileType::RegularFile => found.stx_dev_major != 0,
        kind => kind == FileType::BlockDevice,
    }
}

fn is_local_descriptor(process: u32, descriptor: u32) -> bool {
    statx(CWD, format!("/proc/{process}/fd/{descriptor}"), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)
        .is_ok_and(is_local)
}

/// A copy of the descriptor, and so with no right that the program lacks. Even closing a copy waits for its file system.
fn local_source(process: u32, descriptor: u32) -> Option<File> {
    if !is_local_descriptor(process, descriptor) {
        return None;
    }
    let process = pidfd_open(Pid::from_raw(process as i32)?, PidfdFlags::empty()).ok()?;
    let copy = pidfd_getfd(process, descriptor as i32, PidfdGetfdFlags::empty()).ok()?;
    let found = statx(&copy, "", AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, StatxFlags::TYPE).ok()?;
    (is_local(found) && rustix::fs::fcntl_getfl(&copy).ok()?.contains(OFlags::DIRECT)).then(|| copy.into())
}

/// Direct I/O takes only whole blocks, into memory that is aligned. The result is short at the end of the file.
fn read_directly(source: &File, offset: u64, len: u64) -> Option<Vec<u8>> {
    let (page, skipped) = (PAGE_BYTES as usize, (offset % PAGE_BYTES) as usize);
    let wanted = skipped + len as usize;
    let mut memory = vec![0; wanted.next_multiple_of(page) + page];
    let start = memory.as_ptr().align_offset(page);
    let blocks = memory.get_mut(start..start + wanted.next_multiple_of(page))?;
    let found = source.read_at(blocks, offset - skipped as u64).ok()?;
    blocks.get(skipped..found.min(wanted)).map(<[u8]>::to_vec)
}
