//! Where a write goes, and which truncations are a program's own.
//!
//! The kernel turns an append into a write at its own size of the file, and after a failed asynchronous write it
//! truncates the file to that size. Another machine may have saved more by then, so neither request is taken at its word.

use larkfs_base::Ino;
use larkfs_client::{Handle, Place};
use rustix::io::Errno;

use super::Server;
use super::submissions::read_submission;
use crate::errno::Result;
use crate::system_call::{SystemCall, Vectors, is_asked_to_set_attributes, is_dumping_core};
use crate::wire::abi::{InHeader, SetattrIn, WriteIn, set};

/// A write whose flags cannot be seen may be an append that the kernel has given a fixed place.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Caution {
    None,
    /// In the buffer it could be overtaken by another machine's save, and would then land on top of that.
    SaveAtOnce,
    /// The kernel may have taken its place for the end of the file, so it must also find no bytes there.
    SaveIntoHole,
}

pub(super) struct Placement {
    pub place: Place,
    pub caution: Caution,
    /// Those of an append.
    pub vectors: Option<Vectors>,
}

impl Server {
    /// Must be called before the write is noted anywhere else.
    pub(super) async fn place(&self, caller: InHeader, write: WriteIn) -> Result<Placement> {
        let (ino, WriteIn { offset, flags, .. }) = (Ino(caller.nodeid), write);
        let has_append_flag = flags & libc::O_APPEND as u32 != 0;
        let (is_at_kernels_end, shown_size) =
            (self.copies.may_be_end(ino, offset), self.copies.shown_size(ino));
        let is_before_kernels_end = offset < *self.copies.possible_sizes(ino).start();
        // This forgets the file's former ends, so it comes second.
        self.copies.note_locked_call(ino);
        let call = match SystemCall::of(&self.host, caller.pid).await {
            SystemCall::Submit(blocks) => (self
                .read_from_caller(caller, move |thread| read_submission(thread, blocks)))
            .await?
            .unwrap_or(SystemCall::Other),
            // It writes a page at a time, and would wait for a save after each.
            SystemCall::Other if is_dumping_core(caller.pid) => SystemCall::Write(None),
            call => call,
        };
        let place = match call {
            SystemCall::Append(_) => Place::End,
            SystemCall::WriteInPlace => Place::At(offset),
            // Only `RWF_NOAPPEND` leads here. A kernel that lacks the flag gives this error too.
            SystemCall::Other | SystemCall::Hidden if has_append_flag && is_before_kernels_end => {
                Err(Errno::OPNOTSUPP)?
            }
            _ if has_append_flag || self.lapses.is_inflated_end(offset) => Place::End,
            SystemCall::Other => {
                let caution = if is_at_kernels_end {
                    Caution::SaveIntoHole
                } else if shown_size < Some(offset) {
                    Caution::SaveAtOnce
                } else {
                    Caution::None
                };
                return Ok(Placement { place: Place::At(offset), caution, vectors: None });
            }
            _ => Place::At(offset),
        };
        let vectors = match (place, call) {
            (Place::End, SystemCall::Append(vectors) | SystemCall::Write(vectors)) => vectors,
            _ => None,
        };
        Ok(Placement { place, caution: Caution::None, vectors })
    }

    pub(super) fn note_outcome_of_write(&self, handle: Handle, has_failed: bool) {
        match has_failed {
            true => self.failed_writers.borrow_mut().insert(handle),
            false => self.failed_writers.borrow_mut().remove(&handle),
        };
    }

    /// Refuses the kernel's own truncation, whose outcome it ignores. No `WRITE` need have come before it: a bad buffer
    /// or a fatal signal fails a write too.
    pub(super) async fn require_truncation_is_asked_for(
        &self,
        caller: InHeader,
        given: &SetattrIn,
    ) -> Result<()> {
        if given.valid & set::SIZE == 0 || given.valid & set::FH == 0 {
            return Ok(());
        }
        let follows_failure = self.failed_writers.borrow_mut().remove(&Handle(given.fh));
        let may_be_kernels_size = self.copies.possible_sizes(Ino(caller.nodeid)).contains(&given.size);
        let is_asked_for = match SystemCall::of(&self.host, caller.pid).await {
            SystemCall::Truncate => true,
            SystemCall::Hidden => !(follows_failure && may_be_kernels_size),
            _ => is_asked_to_set_attributes(caller.pid),
        };
        if is_asked_for { Ok(()) } else { Err(Errno::IO.into()) }
    }
}
