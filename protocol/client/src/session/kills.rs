//! Asking the kernel whose programs have been killed, before what they left is sent under a new lease.
//!
//! The mount usually hears of a kill by itself, since the program gives up its call or closes its files. But a killed
//! program may be slow to get that far. One that has stored to a mapping even waits for those stores to be saved.

use super::{Author, Session};
use crate::Handle;
use crate::files::buffer::Batch;
use crate::files::{File, Open, Reading};

impl Session {
    pub fn add_handle(&self, open: Open, reading: Reading, writable: bool) -> Handle {
        let handle = self.0.files.add_handle(open, reading, writable, self.thread());
        let process = self.thread().filter(|_| writable).and_then(|it| self.0.kernel.process_of(it));
        self.0.files.opened(handle).inspect(|opened| opened.process.set(process)).ok();
        handle
    }

    /// Whether a program that has written to the batch has been killed, and is still on its way out.
    pub fn has_dying_author(&self, file: &File, batch: &Batch) -> bool {
        let kernel = &self.0.kernel;
        batch.authors.iter().any(|&author| match author {
            Author::Thread(thread) if kernel.process_of(thread).is_some() => kernel.is_killed(thread),
            // Another thread of its process may be the last to end.
            Author::Thread(_) => {
                let handles = batch.handles.iter().filter_map(|&handle| self.0.files.opened(handle).ok());
                handles.filter_map(|opened| opened.process.get()).any(|process| kernel.is_killed(process))
            }
            // Programs share a file's pages, so the stores are kept for as long as one that may have made them lives.
            Author::Mappers(_) => {
                let writers = self.0.files.handles_of(file).into_iter().filter(|opened| opened.writable);
                writers.map(|opened| opened.process.get()).all(|it| it.is_some_and(|it| kernel.is_killed(it)))
            }
        })
    }

    /// Whether this session's author has been killed, and has yet to give up its call.
    pub(super) fn is_author_dying(&self) -> bool {
        self.thread().is_some_and(|thread| self.0.kernel.is_killed(thread))
    }
}
