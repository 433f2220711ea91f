//! Stopping the programs that have some files mapped, until those files' pages are gone.
//!
//! They are stopped by `ptrace`. Unlike `SIGSTOP`, that is not seen by a shell, and it ends by itself with the thread
//! that began it, also if the guard is killed. A stopped program can be killed.

use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use larkfs_base::Ino;

use super::drain::relatives;
use super::threads::Threads;
use crate::caller::siblings;
use crate::holders::{all_processes, lineage};
use crate::mappings::{DeviceNumber, mappings};

/// A look at a process waits while it is in `mmap`, which may be waiting for the node. Another thread then goes on.
const LOOK_TIME_MAX: Duration = Duration::from_millis(5);
const LOOKERS_MAX: usize = 64;

enum News {
    Looked { process: u32, has_mapped: bool },
    Dropped,
}

/// Holds the programs that have mapped any of `files` for as long as `drop_pages` takes, and then until the calling
/// thread ends. The processes of the `readers`, and their descendants, are looked at first.
pub(super) fn hold_mappers(
    threads: &Threads,
    files: BTreeSet<(DeviceNumber, Ino)>,
    readers: Vec<u32>,
    drop_pages: impl FnOnce() + Send + 'static,
) {
    let (tell, news) = mpsc::channel();
    let dropper = tell.clone();
    threads.spawn(move || {
        drop_pages();
        let _holder_waits_for_it = dropper.send(News::Dropped);
    });
    let (related, all) = (relatives(readers), Vec::from_iter(all_processes()));
    let (first, rest): (Vec<_>, Vec<_>) = all.into_iter().partition(|process| related.contains(process));
    let mut seen = BTreeSet::from_iter(first.iter().chain(&rest).copied());
    let (queue, files) = (Arc::new(Mutex::new(VecDeque::from([first, rest].concat()))), Arc::new(files));
    let queued = || queue.lock().unwrap_or_else(PoisonError::into_inner);
    let (mut lookers, mut is_stalled, mut may_have_forked) = (0, true, false);
    loop {
        if is_stalled && std::mem::take(&mut may_have_forked) {
            queued().extend(all_processes().filter(|&process| seen.insert(process)));
        }
        if is_stalled && !queued().is_empty() && lookers < LOOKERS_MAX {
            lookers += 1;
            let (queue, files, tell) = (queue.clone(), files.clone(), tell.clone());
            threads.spawn(move || look_at_each(&queue, &files, &tell));
        }
        let is_finished = (queued().is_empty() || lookers == LOOKERS_MAX) && !may_have_forked;
        let heard = match is_finished {
            true => news.recv().map_err(RecvTimeoutError::from),
            false => news.recv_timeout(LOOK_TIME_MAX),
        };
        is_stalled = heard.is_err();
        match heard {
            Ok(News::Looked { process, has_mapped: true }) => {
                hold(process);
                may_have_forked = true;
            }
            Ok(News::Looked { .. }) | Err(_) => {}
            Ok(News::Dropped) => return queued().clear(),
        }
    }
}

fn look_at_each(queue: &Mutex<VecDeque<u32>>, files: &BTreeSet<(DeviceNumber, Ino)>, tell: &Sender<News>) {
    let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).pop_front();
    while let Some(process) = next() {
        // A process whose first thread has ended shows its mappings only through the others.
        let mut each_threads = siblings(process).into_iter().map(|thread| mappings(thread).peekable());
        let maps = each_threads.find_map(|mut maps| maps.peek().is_some().then_some(maps));
        let has_mapped = maps.into_iter().flatten().any(|it| files.contains(&(it.device, it.ino)))
            // The guard's surveyors map these files too.
            && lineage(process).is_some_and(|it| !it.contains(&std::process::id()));
        let _hold_may_be_over = tell.send(News::Looked { process, has_mapped });
    }
}

/// A thread that is inside the kernel stops on its way out, and so do the threads and processes that it is starting.
#[expect(unsafe_code)]
fn hold(process: u32) {
    const OPTIONS: libc::c_int =
        libc::PTRACE_O_TRACECLONE | libc::PTRACE_O_TRACEFORK | libc::PTRACE_O_TRACEVFORK;
    let mut tried = BTreeSet::new();
    loop {
        let new = Vec::from_iter(siblings(process).into_iter().filter(|&thread| tried.insert(thread)));
        if new.is_empty() {
            return;
        }
        for thread in new {
            // SAFETY: neither request takes a pointer. If the first is refused, as under a debugger, so is the second.
            unsafe {
                libc::ptrace(libc::PTRACE_SEIZE, thread as libc::pid_t, 0usize, OPTIONS as usize);
                libc::ptrace(libc::PTRACE_INTERRUPT, thread as libc::pid_t, 0usize, 0usize);
            }
        }
    }
}
