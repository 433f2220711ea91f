//! Reading those of a call's arguments that lie in its caller's memory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::thread;

use futures::channel::oneshot;
use larkfs_base::KIB;
use larkfs_host::Budget;
use rustix::io::Errno;

use super::Server;
use crate::errno::Result;
use crate::own_table::leave_shared_descriptors;
use crate::system_call::Vectors;
use crate::wire::abi::InHeader;

/// Longer appends are not promised to stay whole.
const READ_BYTES_MAX: u64 = 512 * KIB as u64;
/// For each user. Reading a caller's memory can wait for a page for ever, so each reading has a thread of its own.
const READINGS_AT_ONCE_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Readings(RefCell<BTreeMap<u32, Budget>>);

impl Server {
    /// Runs `read` on the number of the caller's thread. It can use only the descriptors that it opens itself.
    pub(super) async fn read_from_caller<T: Send + 'static>(
        &self,
        caller: InHeader,
        read: impl FnOnce(u32) -> Option<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let new = || Budget::new(READINGS_AT_ONCE_MAX);
        let readings = self.readings.0.borrow_mut().entry(caller.uid).or_insert_with(new).clone();
        let turn = readings.take(1).await;
        let ((report, outcome), baton) = (oneshot::channel(), self.baton.clone());
        let read = move || {
            let found = without_descriptors(|| read(caller.pid));
            baton.enter(|_, _| report.send(found).is_ok());
        };
        thread::Builder::new().name("arguments".into()).spawn(read).map_err(|_| Errno::NOMEM)?;
        // The thread counts until it has ended, even if the caller is killed.
        let (pass_on, found) = oneshot::channel();
        self.host.spawn(async move {
            let _caller_may_be_gone = pass_on.send(outcome.await.ok().flatten());
            drop(turn);
        });
        Ok(found.await.ok().flatten())
    }
}

/// The bytes may lie in a mapping of this mount, and no signal ends the wait for such a page. A thread that waited with
/// the node's descriptors would keep the mount alive after the node had been killed, and so would wait for ever.
fn without_descriptors<T: Send>(work: impl FnOnce() -> Option<T> + Send) -> Option<T> {
    let work = || {
        leave_shared_descriptors(0);
        work()
    };
    thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, work).ok()?.join().ok()?)
}

pub(super) fn words(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect()
}

/// The start and the length of each part in a thread's table.
pub(super) fn parts_of(thread: u32, Vectors { address, count }: Vectors) -> Option<Vec<(u64, u64)>> {
    let table = read_memory(thread, &[(address, count.checked_mul(size_of::<libc::iovec>() as u64)?)])?;
    Some(words(&table).as_chunks().0.iter().map(|&[start, len]| (start, len)).collect())
}

pub(super) fn total_length(ranges: &[(u64, u64)]) -> Option<u64> {
    ranges.iter().try_fold(0u64, |total, (_, len)| total.checked_add(*len))
}

/// Joins ranges of a thread's memory, each given by its start and its length. Unlike `/proc/TID/mem`, this reads only
/// what the thread could read itself.
pub(super) fn read_memory(thread: u32, ranges: &[(u64, u64)]) -> Option<Vec<u8>> {
    read_memory_within(READ_BYTES_MAX, thread, ranges)
}

#[expect(unsafe_code)]
pub(super) fn read_memory_within(bytes_max: u64, thread: u32, ranges: &[(u64, u64)]) -> Option<Vec<u8>> {
    let mut bytes = vec![0; total_length(ranges).filter(|&total| total <= bytes_max)? as usize];
    let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let theirs =
        ranges.iter().map(|&(start, len)| libc::iovec { iov_base: start as _, iov_len: len as usize });
    let theirs = Vec::from_iter(theirs);
    // SAFETY: the kernel writes only to `bytes`, within its length. The other addresses are not of this process.
    let read =
        unsafe { libc::process_vm_readv(thread as _, &ours, 1, theirs.as_ptr(), theirs.len() as _, 0) };
    (usize::try_from(read) == Ok(bytes.len())).then_some(bytes)
}
