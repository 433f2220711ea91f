//! Listing and reading the pages of a file that programs are using, without dropping any. Only errands may do that.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use crc_fast::crc32_iscsi;
use larkfs_vfs::UsedPages;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::param::page_size;

use super::kept_pages::PAGE_BYTES;
use super::prober::{END, Question, WINDOW_BYTES};
use super::{Errands, caches};

/// It has one number on all machines that larkfs runs on.
const SYS_CACHESTAT: libc::c_long = 451;
/// Without `cachestat` each window takes a process, even in the holes of a sparse file.
const BLIND_WINDOWS_MAX: u64 = 256;
const OFFSET_END: u64 = 1 << 63;

pub(super) fn evict_the_rest(errands: &Errands, file: BorrowedFd) -> io::Result<UsedPages> {
    caches::evict(file, &(0..u64::MAX))?;
    let windows = match occupied(file, 0..OFFSET_END, WINDOW_BYTES) {
        Ok(windows) => windows,
        Err(_) => all_windows(file)?,
    };
    let mut filled = Vec::new();
    for window in windows.into_iter().flat_map(|it| it.step_by(WINDOW_BYTES as usize)) {
        let found = |offset, _: &[u8]| append(&mut filled, offset..offset + PAGE_BYTES as u64);
        list(errands, file, window, Question::WhichAreFilled, found)?;
    }
    let (starts, ends) = (filled.iter().map(|it| it.end), filled.iter().map(|it| it.start));
    let rest = [0].into_iter().chain(starts).zip(ends.chain([OFFSET_END])).filter(|(start, end)| start < end);
    let present = |(start, end)| {
        occupied(file, start..end, page_size() as u64).unwrap_or_else(|_| Vec::from([start..end; 1]))
    };
    Ok(UsedPages { perhaps_unfilled: rest.flat_map(present).collect(), filled })
}

pub(super) fn checksums(
    errands: &Errands,
    file: BorrowedFd,
    bytes: &[Range<u64>],
) -> io::Result<Vec<(u64, u32)>> {
    let windows = BTreeSet::from_iter(
        bytes.iter().flat_map(|it| it.start / WINDOW_BYTES..it.end.div_ceil(WINDOW_BYTES)),
    );
    let is_wanted =
        |at| bytes.get(bytes.partition_point(|it| it.end <= at)).is_some_and(|it| it.contains(&at));
    let mut checksums = Vec::new();
    for window in windows {
        let found =
            |offset, page: &[u8]| checksums.extend(is_wanted(offset).then(|| (offset, crc32_iscsi(page))));
        list(errands, file, window * WINDOW_BYTES, Question::WhatTheyHold, found)?;
    }
    Ok(checksums)
}

fn all_windows(file: BorrowedFd) -> io::Result<Vec<Range<u64>>> {
    let size = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size;
    match size > BLIND_WINDOWS_MAX * WINDOW_BYTES {
        true => Err(io::ErrorKind::FileTooLarge.into()),
        false => Ok(Vec::from([0..size; 1])),
    }
}

fn list(
    errands: &Errands,
    file: BorrowedFd,
    window: u64,
    question: Question,
    mut found: impl FnMut(u64, &[u8]),
) -> io::Result<()> {
    let mut answers = BufReader::with_capacity(16 * PAGE_BYTES, errands.ask_prober(file, window, question)?);
    let (mut page, mut offset) =
        (vec![0; PAGE_BYTES * usize::from(matches!(question, Question::WhatTheyHold))], [0; 8]);
    loop {
        answers.read_exact(&mut page)?;
        answers.read_exact(&mut offset)?;
        match u64::from_ne_bytes(offset) {
            END => return Ok(()),
            offset => found(offset, &page),
        }
    }
}

/// The parts of `bytes` that have a page, filled or not, in whole multiples of `grain`. It fails before Linux 6.5.
fn occupied(file: BorrowedFd, bytes: Range<u64>, grain: u64) -> io::Result<Vec<Range<u64>>> {
    let (mut found, mut left) = (Vec::new(), vec![bytes]);
    while let Some(Range { start, end }) = left.pop() {
        let (present, middle) = (cached_bytes(file, start..end)?, start + (end - start) / grain / 2 * grain);
        if present == end - start || present > 0 && middle == start {
            append(&mut found, start..end);
        } else if present > 0 {
            left.extend([middle..end, start..middle]);
        }
    }
    Ok(found)
}

#[expect(unsafe_code)]
fn cached_bytes(file: BorrowedFd, Range { start, end }: Range<u64>) -> io::Result<u64> {
    let (range, mut counts) = ([start, end - start], [0u64; 5]);
    // SAFETY: both arrays are as long as the kernel's structures.
    match unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), counts.as_mut_ptr(), 0) } {
        0 => Ok(counts[0] * page_size() as u64),
        _ => Err(io::Error::last_os_error()),
    }
}

fn append(ranges: &mut Vec<Range<u64>>, next: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end == next.start => last.end = next.end,
        _ => ranges.push(next),
    }
}
