//! Notices for many files on one thread. Starting a thread takes far longer than a notice that does not block.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use larkfs_base::Ino;

use super::notice::Notice;
use super::threads::Threads;

/// Dropping pages keeps a core busy, so more threads would not be faster.
const BATCHES_MAX: usize = 16;

/// A thread that sends a notice for each of some files in turn.
pub(super) struct Batch {
    pub notice: Notice,
    progress: Arc<Mutex<Progress>>,
}

/// How far the thread of a batch has come.
#[derive(Default)]
pub(super) struct Progress {
    /// The file whose notice is being sent.
    pub current: Option<Ino>,
    pub unsent: VecDeque<Ino>,
}

impl Batch {
    pub fn start(threads: &Threads, unsent: VecDeque<Ino>, send: impl Fn(Ino) + Send + 'static) -> Batch {
        let progress = Arc::new(Mutex::new(Progress { current: None, unsent }));
        let shared = progress.clone();
        let next = move || {
            let mut progress = shared.lock().unwrap_or_else(PoisonError::into_inner);
            progress.current = progress.unsent.pop_front();
            progress.current
        };
        Batch { notice: Notice::start(threads, move || std::iter::from_fn(next).for_each(send)), progress }
    }

    /// Shares the files out among a few batches.
    pub fn start_all(
        threads: &Threads,
        files: &[Ino],
        send: impl Fn(Ino) + Clone + Send + 'static,
    ) -> Vec<Batch> {
        let shares = files.chunks(files.len().div_ceil(BATCHES_MAX).max(1));
        shares.map(|share| Batch::start(threads, share.iter().copied().collect(), send.clone())).collect()
    }

    /// The thread ends after its current notice. The unsent ones are left to the caller.
    pub fn stop(&self) -> Progress {
        std::mem::take(&mut self.progress.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

/// Sends notices until each batch has ended or is waiting for a page. Returns the files that may be unfinished.
pub(super) fn send_until_blocked(
    threads: &Threads,
    files: &[Ino],
    send: impl Fn(Ino) + Clone + Send + 'static,
) -> Vec<Ino> {
    let finish = |batch: Batch| {
        batch.notice.await_end_or_page();
        let Progress { current, unsent } = batch.stop();
        current.into_iter().chain(unsent)
    };
    Batch::start_all(threads, files, send).into_iter().flat_map(finish).collect()
}

/// Returns once each file's notice has ended or is waiting for a page.
pub(super) fn send_each(
    threads: &Threads,
    mut files: VecDeque<Ino>,
    send: impl Fn(Ino) + Clone + Send + 'static,
) {
    while !files.is_empty() {
        let batch = Batch::start(threads, files, send.clone());
        batch.notice.await_end_or_page();
        files = batch.stop().unsent;
        // The thread may have gone on to another file just before it was stopped.
        batch.notice.await_end_or_page();
    }
}
