//! Asking the kernel whose programs have been killed, before what they left is sent under a new lease.
//!
//! The mount usually hears of a kill by itself, since the program gives up its call or closes its files. But a killed
//! program may be slow to get that far. One that has stored to a mapping even waits for those stores to be saved.

use super::{Author, Session};
use crate::Handle;
use crate::files::buffer::Batch;
use crate::files::{File, Open, OpenFile, Reading};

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
            Author::Mappers(_) => self.are_mappers_killed(file),
        })
    }

    /// Programs share a file's pages, so the stores are kept for as long as one that may have made them lives.
    fn are_mappers_killed(&self, file: &File) -> bool {
        let writers = self.0.files.handles_of(file).into_iter().filter(|opened| opened.writable);
        writers.map(|opened| opened.process.get()).all(|it| it.is_some_and(|it| self.0.kernel.is_killed(it)))
    }

    /// As a lease begins. The kernel hands over only so many dirty pages at once, so some that are older may yet come.
    pub(super) fn note_killed_mappers(&self) {
        for file in self.0.files.all() {
            let are_killed = self.is_dropping_pages(file.ino) && self.are_mappers_killed(&file);
            self.0.files.handles_of(&file).iter().for_each(|opened| opened.was_dying.set(are_killed));
        }
    }

    /// Whether stores that arrive now were left by killed programs under a lease that has lapsed. By their commit it may
    /// be too late to tell: the programs have gone, and the release of their handles is queued behind other files' pages.
    pub fn are_stores_too_late(&self, opened: &OpenFile) -> bool {
        (self.sync_lease().is_none() || opened.was_dying.get()) && self.are_mappers_killed(opened.file())
    }

    /// Whether this session's author has been killed, and has yet to give up its call.
    pub(super) fn is_author_dying(&self) -> bool {
        self.thread().is_some_and(|thread| self.0.kernel.is_killed(thread))
    }
}
