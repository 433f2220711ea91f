//! Finding out whether the buffer of a read lies in a shared mapping of a file of this mount.
//!
//! The request does not say, so the caller's system call and its mappings are looked up in `/proc`. That waits while
//! another thread of the caller is in `mmap`, which may be waiting for this node. So each look has a thread of its own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::Ino;
use larkfs_host::{Budget, Host};
use larkfs_runtime::Baton;
use rustix::io::Errno;

use crate::caller;
use crate::errno::Result;
use crate::mappings::{DeviceNumber, mappings};
use crate::wire::abi::{InHeader, ReadIn};

/// For each user, since a program can keep a look at its memory waiting for ever.
const LOOKS_AT_ONCE_MAX: usize = 16;
const FALLING_ASLEEP_TIME: Duration = Duration::from_micros(20);
const VECTORS_MAX: u64 = 1024;
const WORD_BYTES: usize = size_of::<usize>();

/// Some of a read's bytes, and where they go in a mapped file.
pub(crate) struct MappedPart {
    pub ino: Ino,
    pub offset: u64,
    pub of_read: Range<usize>,
}

pub(crate) struct MappedBuffers {
    host: Host,
    baton: Baton<()>,
    device: Option<DeviceNumber>,
    looks: RefCell<BTreeMap<u32, Budget>>,
}

impl MappedBuffers {
    pub fn new(host: &Host, baton: Baton<()>, device: Option<DeviceNumber>) -> MappedBuffers {
        MappedBuffers { host: host.clone(), baton, device, looks: RefCell::default() }
    }

    /// Finds nothing for a call whose buffer `/proc` does not show, as with `io_submit` and io_uring.
    pub async fn find(&self, caller: InHeader, read: ReadIn) -> Result<Vec<MappedPart>> {
        let Some(device) = self.device else { return Ok(Vec::new()) };
        let new = || Budget::new(LOOKS_AT_ONCE_MAX);
        let looks = self.looks.borrow_mut().entry(caller.uid).or_insert_with(new).clone();
        let turn = looks.take(1).await;
        let ((report, parts), (running, ended), baton) =
            (oneshot::channel(), oneshot::channel::<()>(), self.baton.clone());
        let look = move || {
            let buffers = buffers_of(caller.pid, read, || !report.is_canceled()).unwrap_or_default();
            let _caller_may_have_gone = report.send(mapped_parts(caller.pid, device, buffers));
            drop(running);
            baton.enter(|_, _| ());
        };
        thread::Builder::new().name("buffers".into()).spawn(look).map_err(|_| Errno::NOMEM)?;
        self.host.spawn(async move { drop((ended.await, turn)) });
        Ok(parts.await.map_err(|_| Errno::IO)?)
    }
}

/// The addresses to which the bytes of `read` go, in order. A long call makes several such requests.
fn buffers_of(thread: u32, read: ReadIn, is_wanted: impl Fn() -> bool) -> Option<Vec<Range<u64>>> {
    let mut call = caller::read(thread, "syscall")?;
    while call.starts_with("running") && is_wanted() {
        thread::sleep(FALLING_ASLEEP_TIME);
        call = caller::read(thread, "syscall")?;
    }
    let mut words = call.split_whitespace();
    let number: libc::c_long = words.next()?.parse().ok()?;
    let mut argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
    let (descriptor, address, count, offset) = (argument()?, argument()?, argument()?, argument()?);
    // A worker of io_uring has no program counter, and shows whichever call its process was in when it was made.
    call.split_whitespace().last().filter(|&counter| counter != "0x0")?;
    let (is_vectored, has_offset) = match number {
        libc::SYS_read => (false, false),
        libc::SYS_pread64 => (false, true),
        libc::SYS_readv => (true, false),
        libc::SYS_preadv | libc::SYS_preadv2 => (true, offset != u64::MAX),
        _ => return None,
    };
    // A descriptor's position moves only at the end of the call.
    let position = || {
        let info = caller::read(thread, &format!("fdinfo/{}", descriptor as u32))?;
        info.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
    };
    let mut skipped = read.offset.checked_sub(if has_offset { offset } else { position()? })?;
    let mut wanted = u64::from(read.size);
    let vectors = if is_vectored { vectors_at(thread, address, count)? } else { vec![(address, count)] };
    let buffers = vectors.into_iter().map(|(address, len)| {
        let (skip, start) = (skipped.min(len), address.saturating_add(skipped.min(len)));
        let take = wanted.min(len - skip);
        (skipped, wanted) = (skipped - skip, wanted - take);
        start..start.saturating_add(take)
    });
    Some(buffers.filter(|buffer| !buffer.is_empty()).collect())
}

/// The addresses and lengths in an array of `struct iovec`.
fn vectors_at(thread: u32, address: u64, count: u64) -> Option<Vec<(u64, u64)>> {
    let mut bytes = vec![0; u64::from(count as u32).min(VECTORS_MAX) as usize * 2 * WORD_BYTES];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut bytes, address).ok()?;
    let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|&word| usize::from_ne_bytes(word) as u64));
    Some(words.as_chunks().0.iter().map(|&[address, len]| (address, len)).collect())
}

fn mapped_parts(thread: u32, device: DeviceNumber, buffers: Vec<Range<u64>>) -> Vec<MappedPart> {
    let Some(last) = buffers.iter().map(|buffer| buffer.end).max() else { return Vec::new() };
    let before_last = mappings(thread).take_while(|mapping| mapping.addresses.start < last);
    let ours = Vec::from_iter(before_last.filter(|it| it.device == device && it.is_shared_for_writing));
    let (mut parts, mut done) = (Vec::<MappedPart>::new(), 0);
    for buffer in buffers {
        for mapping in &ours {
            let (from, to) =
                (mapping.addresses.start.max(buffer.start), mapping.addresses.end.min(buffer.end));
            if from >= to {
                continue;
            }
            let (ino, offset) = (mapping.ino, mapping.offset.saturating_add(from - mapping.addresses.start));
            let of_read = (done + from - buffer.start) as usize..(done + to - buffer.start) as usize;
            let end =
                |it: &MappedPart| (it.ino, it.offset.saturating_add(it.of_read.len() as u64), it.of_read.end);
            match parts.last_mut().filter(|last| end(last) == (ino, offset, of_read.start)) {
                Some(last) => last.of_read.end = of_read.end,
                None => parts.push(MappedPart { ino, offset, of_read }),
            }
        }
        done += buffer.end - buffer.start;
    }
    parts
}
