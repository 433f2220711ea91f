//! Finding out whether the buffer of a read lies in a shared mapping of a file of this mount.
//!
//! The request does not say, so the caller's system call and its mappings are looked up in `/proc`. That waits while
//! another thread of the caller is in `mmap`, which may be waiting for this node. So each look has a thread of its own.

mod calls;
mod foreign;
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
pub(crate) use self::foreign::{Runners, bytes_on_their_way, direct_readers, with_forks};
use crate::caller;
use crate::errno::Result;
use crate::mappings::{DeviceNumber, Mapping, identify, mappings};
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

impl MappedPart {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.of_read.len() as u64)
    }
}

#[derive(Default)]
pub(crate) struct Found {
    pub parts: Vec<MappedPart>,
    /// Otherwise the read may go into any of the parts, or none, and their `of_read` gives only their length.
    pub are_certain: bool,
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

    /// Finds nothing for a call whose buffer `/proc` does not show.
    pub async fn find(&self, caller: InHeader, read: ReadIn) -> Result<Found> {
        let Some(device) = self.device else { return Ok(Found::default()) };
        let new = || Budget::new(LOOKS_AT_ONCE_MAX);
        let looks = self.looks.borrow_mut().entry(caller.uid).or_insert_with(new).clone();
        let turn = looks.take(1).await;
        let ((report, parts), (running, ended), baton) =
            (oneshot::channel(), oneshot::channel::<()>(), self.baton.clone());
        let look = move || {
            let file = (device, Ino(caller.nodeid));
            let parts_of = |list| mapped_parts(caller.pid, device, list);
            let found = match buffers_of(caller.pid, file, read, || !report.is_canceled()) {
                Some(Buffers::Certain(lists)) => {
                    Found { parts: lists.into_iter().flat_map(parts_of).collect(), are_certain: true }
                }
                Some(Buffers::Possible(buffers)) => {
                    Found { parts: possible_parts(caller.pid, device, buffers), are_certain: false }
                }
                None => Found::default(),
            };
            let _caller_may_have_gone = report.send(found);
            drop(running);
            baton.enter(|_, _| ());
        };
        thread::Builder::new().name("buffers".into()).spawn(look).map_err(|_| Errno::NOMEM)?;
        self.host.spawn(async move { drop((ended.await, turn)) });
        Ok(parts.await.map_err(|_| Errno::IO)?)
    }
}

enum Buffers {
    /// The addresses to which the bytes of a read go, in order. If one `io_submit` asks for the same bytes several times,
    /// nothing says which of its reads this is, so there is a list for each.
    Certain(Vec<Vec<Range<u64>>>),
    /// Those of the process's recent reads. Any of them may be another read's, which must be left alone.
    Possible(Vec<Range<u64>>),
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
    if rings::is_working_for_ring(&call) {
        return Some(rings::buffers_of(thread, &call, file, read));
    }
    let reads = reads_of(thread, &call)?;
    let is_alone = reads.len() == 1;
    let buffers = reads.into_iter().filter_map(|asked| {
        let is_of_file =
            || identify(format!("/proc/{thread}/fd/{}", asked.descriptor).as_ref()) == Some(file);
        part_of(&asked, read).filter(|buffers| !buffers.is_empty() && (is_alone || is_of_file()))
    });
    Some(Buffers::Certain(buffers.collect()))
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

/// The shared mappings of the mount that may meet one of the buffers.
fn mappings_for(thread: u32, device: DeviceNumber, buffers: &[Range<u64>]) -> Vec<Mapping> {
    let Some(last) = buffers.iter().map(|buffer| buffer.end).max() else { return Vec::new() };
    let before_last = mappings(thread).take_while(|mapping| mapping.addresses.start < last);
    before_last.filter(|it| it.device == device && it.is_shared_for_writing).collect()
}

/// All of the process's mappings, if one of the buffers lies in any. The read's own buffer may not be among those.
fn possible_parts(thread: u32, device: DeviceNumber, buffers: Vec<Range<u64>>) -> Vec<MappedPart> {
    let ours = mappings_for(thread, device, &[rings::ALL_MEMORY]);
    let has_buffer = |Mapping { addresses, .. }: &Mapping| {
        buffers.iter().any(|it| it.start.max(addresses.start) < it.end.min(addresses.end))
    };
    let whole = |&Mapping { ref addresses, ino, offset, .. }: &Mapping| MappedPart {
        ino,
        offset,
        of_read: 0..(addresses.end - addresses.start) as usize,
    };
    if ours.iter().any(has_buffer) { ours.iter().map(whole).collect() } else { Vec::new() }
}

fn mapped_parts(thread: u32, device: DeviceNumber, buffers: Vec<Range<u64>>) -> Vec<MappedPart> {
    let ours = mappings_for(thread, device, &buffers);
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
            let end = |it: &MappedPart| (it.ino, it.end(), it.of_read.end);
            match parts.last_mut().filter(|last| end(last) == (ino, offset, of_read.start)) {
                Some(last) => last.of_read.end = of_read.end,
                None => parts.push(MappedPart { ino, offset, of_read }),
            }
        }
        done += buffer.end - buffer.start;
    }
    parts
}
