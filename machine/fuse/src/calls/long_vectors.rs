//! Keeping an append whole when the kernel splits it because it has many parts.
//!
//! A request holds at most 256 pages, and each part of a `writev` takes at least one. No request says that more will
//! follow. So the node reads the whole record from the caller's memory, and appends it for the first request. The later
//! ones are only acknowledged. A failure thus comes before the kernel has counted any byte as written.

use std::cell::RefCell;
use std::collections::BTreeMap;

use larkfs_base::Bytes;
use larkfs_client::Handle;

use super::Server;
use super::caller_memory::{parts_of, read_memory};
use crate::errno::Result;
use crate::guard::PAGE_BYTES;
use crate::system_call::Vectors;
use crate::wire::WRITE_BYTES_MAX;
use crate::wire::abi::{InHeader, WriteIn};

const VECTORS_MAX: u64 = libc::UIO_MAXIOV as u64;

/// The part of a record that has been appended, and that the kernel has yet to send.
pub(super) struct Rest {
    thread: u32,
    offset: u64,
    bytes: Bytes,
}

#[derive(Default)]
pub(super) struct LongVectors {
    rests: RefCell<BTreeMap<Handle, Rest>>,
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
    pub fn has_appended(&self, thread: u32, write: WriteIn, data: &[u8]) -> bool {
        self.rests.borrow().get(&Handle(write.fh)).is_some_and(|rest| {
            (rest.thread, rest.offset) == (thread, write.offset) && rest.bytes.starts_with(data)
        })
    }

    /// The same, and notes that they have been acknowledged.
    pub fn take_appended(&self, thread: u32, write: WriteIn, data: &[u8]) -> bool {
        let has_appended = self.has_appended(thread, write, data);
        let rest = self.rests.borrow_mut().remove(&Handle(write.fh));
        rest.filter(|_| has_appended).map(|rest| self.note_appended(thread, write, rest.bytes)).is_some()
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
        let record = self
            .read_from_caller(caller, move |thread| read_memory(thread, &parts_of(thread, vectors)?))
            .await?;
        Ok(record.filter(|record| record.starts_with(&data)).map_or(data, Bytes::from))
    }
}
