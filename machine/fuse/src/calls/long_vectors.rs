//! Keeping an append whole when the kernel splits it because it has many parts.
//!
//! A request holds at most 256 pages, and each part of a `writev` takes at least one. No request says that more will
//! follow. So the node reads the whole record from the caller's memory, and appends it for the first request. The later
//! ones are only acknowledged. A failure thus comes before the kernel has counted any byte as written.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::thread;

use futures::channel::oneshot;
use larkfs_base::{Bytes, KIB};
use larkfs_client::Handle;
use larkfs_host::Budget;
use rustix::io::Errno;

use super::Server;
use crate::errno::Result;
use crate::guard::PAGE_BYTES;
use crate::system_call::Vectors;
use crate::wire::WRITE_BYTES_MAX;
use crate::wire::abi::{InHeader, WriteIn};

/// Longer appends are not promised to stay whole.
const RECORD_BYTES_MAX: u64 = 512 * KIB as u64;
const VECTORS_MAX: u64 = libc::UIO_MAXIOV as u64;
/// For each user. Reading a caller's memory can wait for a page for ever, so each reading has a thread of its own.
const READINGS_AT_ONCE_MAX: usize = 16;

/// The part of a record that has been appended, and that the kernel has yet to send.
pub(super) struct Rest {
    thread: u32,
    offset: u64,
    bytes: Bytes,
}

#[derive(Default)]
pub(super) struct LongVectors {
    rests: RefCell<BTreeMap<Handle, Rest>>,
    readings: RefCell<BTreeMap<u32, Budget>>,
}

impl LongVectors {
    /// Notes that the first `write.size` bytes of `bytes` have been acknowledged, and all of them appended.
    pub fn note_appended(&self, thread: u32, write: WriteIn, bytes: Bytes) {
        if bytes.len() > write.size as usize {
            let (offset, bytes) = (write.offset + u64::from(write.size), bytes.slice(write.size as usize..));
            self.rests.borrow_mut().insert(Handle(write.fh), Rest { thread, offset, bytes });
        }
    }

    /// Whether the request's bytes have been appended already.
    pub fn take_appended(&self, thread: u32, write: WriteIn, data: &[u8]) -> bool {
        let rest = self.rests.borrow_mut().remove(&Handle(write.fh));
        rest.filter(|rest| {
            (rest.thread, rest.offset) == (thread, write.offset) && rest.bytes.starts_with(data)
        })
        .map(|rest| self.note_appended(thread, write, rest.bytes))
        .is_some()
    }

    pub fn closed(&self, handle: Handle) {
        self.rests.borrow_mut().remove(&handle);
    }
}

impl Server {
    /// The whole record of which `data` is the beginning, or else just `data`.
    pub(super) async fn whole_record(
        &self,
        caller: InHeader,
        vectors: Option<Vectors>,
        data: Bytes,
    ) -> Result<Bytes> {
        // A part can touch two pages more than its length fills.
        let may_be_split = |it: &Vectors| {
            it.count <= VECTORS_MAX && (2 * it.count * PAGE_BYTES) as usize + data.len() >= WRITE_BYTES_MAX
        };
        let Some(vectors) = vectors.filter(may_be_split) else { return Ok(data) };
        let new = || Budget::new(READINGS_AT_ONCE_MAX);
        let readings = self.long_vectors.readings.borrow_mut().entry(caller.uid).or_insert_with(new).clone();
        let turn = readings.take(1).await;
        let ((report, outcome), baton) = (oneshot::channel(), self.baton.clone());
        let read = move || {
            let record = read_record(caller.pid, vectors);
            baton.enter(|_, _| report.send(record).is_ok());
        };
        thread::Builder::new().name("writev".into()).spawn(read).map_err(|_| Errno::NOMEM)?;
        // The thread counts until it has ended, even if the caller is killed.
        let (pass_on, record) = oneshot::channel();
        self.host.spawn(async move {
            let _caller_may_be_gone = pass_on.send(outcome.await.ok().flatten());
            drop(turn);
        });
        Ok(record.await.ok().flatten().filter(|record| record.starts_with(&data)).map_or(data, Bytes::from))
    }
}

fn read_record(thread: u32, Vectors { address, count }: Vectors) -> Option<Vec<u8>> {
    let table = read_memory(thread, &[(address, count * size_of::<libc::iovec>() as u64)])?;
    let words: Vec<u64> = table.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect();
    read_memory(thread, &Vec::from_iter(words.as_chunks().0.iter().map(|&[start, len]| (start, len))))
}

/// Joins ranges of a thread's memory, each given by its start and its length. Unlike `/proc/TID/mem`, this reads only
/// what the thread could read itself.
#[expect(unsafe_code)]
fn read_memory(thread: u32, ranges: &[(u64, u64)]) -> Option<Vec<u8>> {
    let total = ranges.iter().try_fold(0u64, |total, (_, len)| total.checked_add(*len));
    let mut bytes = vec![0; total.filter(|&total| total <= RECORD_BYTES_MAX)? as usize];
    let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let theirs =
        ranges.iter().map(|&(start, len)| libc::iovec { iov_base: start as _, iov_len: len as usize });
    let theirs = Vec::from_iter(theirs);
    // SAFETY: the kernel writes only to `bytes`, within its length. The other addresses are not of this process.
    let read =
        unsafe { libc::process_vm_readv(thread as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0) };
    (usize::try_from(read) == Ok(bytes.len())).then_some(bytes)
}
