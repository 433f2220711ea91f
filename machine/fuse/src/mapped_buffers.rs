//! Finding out whether the buffer of a read lies in a shared mapping of a file of this mount.
//!
//! The request does not say, so the caller's system call and its mappings are looked up in `/proc`. That waits while
//! another thread of the caller is in `mmap`, which may be waiting for this node. So each look has a thread of its own.

mod calls;
mod rings;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::Ino;
use larkfs_host::{Budget, Host};
use larkfs_runtime::Baton;
use rustix::io::Errno;

use self::calls::{Read, reads_of};
use crate::caller;
use crate::errno::Result;
use crate::mappings::{DeviceNumber, identify, mappings};
use crate::wire::abi::{InHeader, ReadIn};

/// For each user, since a program can keep a look at its memory waiting for ever.
const LOOKS_AT_ONCE_MAX: usize = 16;
const FALLING_ASLEEP_TIME: Duration = Duration::from_micros(20);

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

    /// Finds nothing for a call whose buffer `/proc` does not show. Fails if it is one of several, and may be mapped.
    pub async fn find(&self, caller: InHeader, read: ReadIn) -> Result<Vec<MappedPart>> {
        let Some(device) = self.device else { return Ok(Vec::new()) };
        let new = || Budget::new(LOOKS_AT_ONCE_MAX);
        let looks = self.looks.borrow_mut().entry(caller.uid).or_insert_with(new).clone();
        let turn = looks.take(1).await;
        let ((report, parts), (running, ended), baton) =
            (oneshot::channel(), oneshot::channel::<()>(), self.baton.clone());
        let look = move || {
            let file = (device, Ino(caller.nodeid));
            let Buffers { lists, are_certain } =
                buffers_of(caller.pid, file, read, || !report.is_canceled()).unwrap_or_default();
            let parts = Vec::from_iter(lists.into_iter().flat_map(|it| mapped_parts(caller.pid, device, it)));
            let _caller_may_have_gone = report.send((are_certain || parts.is_empty()).then_some(parts));
            drop(running);
            baton.enter(|_, _| ());
        };
        thread::Builder::new().name("buffers".into()).spawn(look).map_err(|_| Errno::NOMEM)?;
        self.host.spawn(async move { drop((ended.await, turn)) });
        Ok(parts.await.map_err(|_| Errno::IO)?.ok_or(Errno::OPNOTSUPP)?)
    }
}

/// The addresses to which the bytes of a read go, in order. If one submission asks for the same bytes several times,
/// nothing says which of its reads this is, so there is a list for each.
#[derive(Default)]
struct Buffers {
    lists: Vec<Vec<Range<u64>>>,
    /// Otherwise a list may be that of a read which has ended, and whose buffer must be left alone.
    are_certain: bool,
}

fn buffers_of(
    thread: u32,
    file: (DeviceNumber, Ino),
    read: ReadIn,
    is_wanted: impl Fn() -> bool,
) -> Option<Buffers> {
    let mut call = caller::read(thread, "syscall")?;
    while call.starts_with("running") && is_wanted() {
        thread::sleep(FALLING_ASLEEP_TIME);
        call = caller::read(thread, "syscall")?;
    }
    if let Some(is_submitting) = rings::is_submitting(&call) {
        return Some(rings::buffers_of(thread, file, read, is_submitting));
    }
    let reads = reads_of(thread, &call)?;
    let is_alone = reads.len() == 1;
    let buffers = reads.into_iter().filter_map(|asked| {
        let is_of_file =
            || identify(format!("/proc/{thread}/fd/{}", asked.descriptor).as_ref()) == Some(file);
        part_of(&asked, read).filter(|buffers| !buffers.is_empty() && (is_alone || is_of_file()))
    });
    Some(Buffers { lists: buffers.collect(), are_certain: true })
}

/// A long read makes several requests.
fn part_of(asked: &Read, request: ReadIn) -> Option<Vec<Range<u64>>> {
    let (mut skipped, mut wanted) = (request.offset.checked_sub(asked.offset)?, u64::from(request.size));
    let buffers = asked.vectors.iter().map(|&(address, len)| {
        let (skip, start) = (skipped.min(len), address.saturating_add(skipped.min(len)));
        let take = wanted.min(len - skip);
        (skipped, wanted) = (skipped - skip, wanted - take);
        start..start.saturating_add(take)
    });
    Some(buffers.filter(|buffer| !buffer.is_empty()).collect())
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
