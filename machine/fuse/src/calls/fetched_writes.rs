//! Letting a write wait for its user's share (`waiting_bytes`) without its bytes.
//!
//! The kernel cannot be asked for them again, but they stay in the caller's memory for as long as he is in his call. So
//! the node keeps only their checksum, and fetches them from there when their turn comes. No request says which part of
//! a call it is, so that is worked out from the file's position, and nothing is written unless the checksum agrees.

use crc_fast::{CrcAlgorithm, checksum};
use larkfs_base::Bytes;
use rustix::io::Errno;

use super::Server;
use super::caller_memory::{parts_of, read_memory_within};
use super::waiting_bytes::Share;
use crate::caller;
use crate::errno::Result;
use crate::system_call::{Buffer, WriteCall};
use crate::wire::WRITE_BYTES_MAX;
use crate::wire::abi::{InHeader, WriteIn};

impl Server {
    /// Waits until `data` fits in its user's share. `ENOMEM` if it does not fit now, and cannot be fetched later.
    pub(super) async fn admit_write(
        &self,
        caller: InHeader,
        write: WriteIn,
        data: Bytes,
    ) -> Result<(Share<'_>, Bytes)> {
        // To refuse the rest of a record that has been appended whole would give its call too low a count.
        let counted = if self.long_vectors.has_appended(caller.pid, write, &data) { 0 } else { data.len() };
        if let Some(share) = self.waiting_bytes.admit(caller.uid, counted) {
            return Ok((share, data));
        }
        let expected = sum(&data);
        drop(data);
        let call = WriteCall::of(&self.host, caller.pid).await.ok_or(Errno::NOMEM)?;
        let turn = self.waiting_bytes.await_turn(caller.uid, write.size as usize);
        let share = self.before_write(caller, write.size, turn).await?;
        let data = self.read_from_caller(caller, move |thread| fetch(thread, call, write, expected)).await?;
        Ok((share, data.ok_or(Errno::NOMEM)?.into()))
    }
}

fn sum(bytes: &[u8]) -> u64 {
    checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

fn fetch(thread: u32, call: WriteCall, write: WriteIn, expected: u64) -> Option<Vec<u8>> {
    let parts = match call.buffer {
        Buffer::Whole { address, len } => vec![(address, len)],
        Buffer::Parts(vectors) => parts_of(thread, vectors)?,
    };
    let start = call.offset.or_else(|| position(thread, call.descriptor));
    // An append need not begin at its descriptor's position.
    let mut bytes_done = start.and_then(|start| write.offset.checked_sub(start)).into_iter().chain([0]);
    bytes_done.find_map(|done| {
        read_memory_within(WRITE_BYTES_MAX as u64, thread, &slice(&parts, done, write.size.into()))
            .filter(|bytes| bytes.len() == write.size as usize && sum(bytes) == expected)
    })
}

/// The kernel moves it only when the whole call has ended.
fn position(thread: u32, descriptor: u32) -> Option<u64> {
    let info = caller::read(thread, &format!("fdinfo/{descriptor}"))?;
    info.lines().find_map(|line| line.strip_prefix("pos:")?.trim().parse().ok())
}

/// The ranges that hold `len` bytes of `parts`, after the first `skip`.
fn slice(parts: &[(u64, u64)], mut skip: u64, mut len: u64) -> Vec<(u64, u64)> {
    let ranges = parts.iter().map(|&(start, part_len)| {
        let skipped = skip.min(part_len);
        let taken = len.min(part_len - skipped);
        (skip, len) = (skip - skipped, len - taken);
        (start.wrapping_add(skipped), taken)
    });
    ranges.filter(|&(_, taken)| taken > 0).collect()
}
