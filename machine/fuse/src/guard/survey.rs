//! Finding out which pages of a file have contents, without waiting for any page.
//!
//! A notice sticks at a page that is being filled or is dirty. `mincore` and `cachestat` tell where the other pages
//! are, so that a notice can name only those. `mincore` needs a mapping, and removing a mapping waits for the file's
//! dirty pages to be written. A guard that waited there could start no thread, and could not exit. So the mappings
//! are made by a *surveyor*: a short-lived process that holds no descriptor of `/dev/fuse`, and that may wait.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, PoisonError};

use larkfs_base::{Ino, MIB, codec};
use rustix::fs::{AtFlags, StatxFlags};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::thread::{CapabilitySet, capabilities};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::PAGE_BYTES;
use crate::runs::append;

/// How much of a file is mapped and examined at once.
const WINDOW_BYTES: u64 = 64 * MIB as u64;
/// Before Linux 6.5 there is no way to skip the windows that have no page, so a longer file would take too long.
const UNCOUNTED_BYTES_MAX: u64 = 1024 * WINDOW_BYTES;

/// The ranges of a file in which the kernel has contents.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Survey {
    pub clean: Vec<Range<u64>>,
    /// These cannot be dropped until the node has taken their bytes.
    pub dirty: Vec<Range<u64>>,
    /// Those of them that have been sent to the node.
    pub being_written: Vec<Range<u64>>,
}

/// The guard's end. Dropping it waits for the process, which may be waiting for the node.
pub(super) struct Surveyor {
    /// The process has inherited these under the same numbers.
    files: BTreeMap<Ino, Arc<OwnedFd>>,
    process: Mutex<Child>,
}

impl Surveyor {
    pub fn start(files: BTreeMap<Ino, Arc<OwnedFd>>) -> io::Result<Surveyor> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("larkfs").arg("survey-pages").stdin(Stdio::piped()).stdout(Stdio::piped());
        Ok(Surveyor { files, process: Mutex::new(command.spawn()?) })
    }

    /// `None` if the guard has no descriptor for the file, or may not examine its pages.
    pub fn survey(&self, ino: Ino) -> Option<Survey> {
        let descriptor = self.files.get(&ino)?.as_raw_fd();
        let mut process = self.process.lock().unwrap_or_else(PoisonError::into_inner);
        send(process.stdin.as_mut()?, &descriptor).ok()?;
        receive(process.stdout.as_mut()?).ok()?
    }
}

impl Drop for Surveyor {
    fn drop(&mut self) {
        let _reaped = self.process.get_mut().unwrap_or_else(PoisonError::into_inner).wait();
    }
}

/// The whole life of a surveyor: it answers its guard until the guard has no more questions.
#[expect(unsafe_code)]
pub fn survey_pages() -> io::Result<()> {
    while let Ok(descriptor @ 0..) = receive::<RawFd>(&mut io::stdin()) {
        // SAFETY: this process closes no descriptor. A number that was not inherited only makes the calls fail.
        let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
        send(&mut io::stdout(), &survey_file(file))?;
    }
    Ok(())
}

fn survey_file(file: BorrowedFd) -> Option<Survey> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let known = rustix::fs::statx(file, "", flags, StatxFlags::BASIC_STATS).ok()?;
    // For anybody else the kernel checks the right to write, for which it asks the node.
    let is_owner = known.stx_uid == rustix::process::geteuid().as_raw()
        || capabilities(None).ok()?.effective.contains(CapabilitySet::FOWNER);
    if !is_owner || (known.stx_size > UNCOUNTED_BYTES_MAX && count_pages(file, 0..PAGE_BYTES).is_none()) {
        return None;
    }
    let mut survey = Survey::default();
    survey.examine(file, 0..known.stx_size.next_multiple_of(PAGE_BYTES)).ok()?;
    Some(survey)
}

impl Survey {
    fn examine(&mut self, file: BorrowedFd, range: Range<u64>) -> io::Result<()> {
        if range.is_empty() || count_pages(file, range.clone()).is_some_and(|counts| counts.cached == 0) {
            return Ok(());
        }
        if range.end - range.start > WINDOW_BYTES {
            return halves(range).into_iter().try_for_each(|half| self.examine(file, half));
        }
        let has_contents = pages_with_contents(file, range.clone())?;
        self.sort(file, range, &has_contents);
        Ok(())
    }

    /// Sorts the pages of `range` that have contents into clean and dirty ones.
    fn sort(&mut self, file: BorrowedFd, range: Range<u64>, has_contents: &[bool]) {
        let counts = count_pages(file, range.clone()).unwrap_or_default();
        let unwritten = counts.dirty.max(counts.being_written) as usize;
        if unwritten == 0 {
            let pages = range.step_by(PAGE_BYTES as usize).zip(has_contents).filter(|&(_, &has)| has);
            pages.for_each(|(page, _)| append(&mut self.clean, page..page + PAGE_BYTES));
        } else if unwritten >= has_contents.len()
            && [0, has_contents.len()].contains(&(counts.being_written as usize))
            || has_contents.len() == 1
        {
            if counts.being_written > 0 {
                append(&mut self.being_written, range.clone());
            }
            append(&mut self.dirty, range);
        } else {
            let [front, back] = halves(range);
            let (in_front, behind) = has_contents.split_at(((front.end - front.start) / PAGE_BYTES) as usize);
            self.sort(file, front, in_front);
            self.sort(file, back, behind);
        }
    }
}

fn halves(range: Range<u64>) -> [Range<u64>; 2] {
    let middle = range.start + ((range.end - range.start) / 2).next_multiple_of(PAGE_BYTES);
    [range.start..middle, middle..range.end]
}

/// The kernel's `struct cachestat`. A page that is being filled counts as cached.
#[derive(Default)]
#[repr(C)]
struct PageCounts {
    cached: u64,
    dirty: u64,
    being_written: u64,
    evicted: [u64; 2],
}

/// `None` before Linux 6.5. No page can be dirty there, since a writable shared mapping needs 6.6.
#[expect(unsafe_code)]
fn count_pages(file: BorrowedFd, range: Range<u64>) -> Option<PageCounts> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let (range, mut counts) = ([range.start, range.end - range.start], PageCounts::default());
    // SAFETY: both pointers are to locals that have the layout which the kernel expects.
    let result = unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &range, &mut counts, 0) };
    (result == 0).then_some(counts)
}

/// One flag for each page of `range`. The mapping is left until the process ends, since removing it could block.
#[expect(unsafe_code)]
fn pages_with_contents(file: BorrowedFd, range: Range<u64>) -> io::Result<Vec<bool>> {
    let len = (range.end - range.start) as usize;
    let mut flags = vec![0u8; len / PAGE_BYTES as usize];
    // SAFETY: the kernel chooses a free address, which is never read. `flags` has a byte for each page.
    unsafe {
        let anywhere = std::ptr::null_mut();
        let address = rustix::mm::mmap(anywhere, len, ProtFlags::READ, MapFlags::SHARED, file, range.start)?;
        if libc::mincore(address, len, flags.as_mut_ptr()) != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(flags.into_iter().map(|flag| flag & 1 == 1).collect())
}

fn send(to: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = codec::encode(message);
    to.write_all(&[&(bytes.len() as u32).to_ne_bytes(), &bytes[..]].concat())?;
    to.flush()
}

fn receive<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    let (mut len, mut bytes) = ([0; size_of::<u32>()], Vec::new());
    from.read_exact(&mut len)?;
    from.take(u32::from_ne_bytes(len).into()).read_to_end(&mut bytes)?;
    codec::decode(&bytes).map_err(io::Error::other)
}
