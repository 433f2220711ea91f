//! Threads that do jobs, each of which may bring further ones.

use std::sync::{Condvar, Mutex, PoisonError};
use std::thread;

use anyhow::Result;

/// They mostly wait: for the source's server, or for a commit.
const THREADS: usize = 32;

struct Jobs<J> {
    /// The latest is taken first, so a walk holds few at once.
    due: Vec<J>,
    running: usize,
    is_over: bool,
}

/// Each thread has the worker that `hire` gives it. The first error stops them all.
pub fn run<J: Send, W: Fn(J) -> Result<Vec<J>>>(
    due: Vec<J>,
    hire: impl Fn() -> Result<W> + Sync,
) -> Result<()> {
    let (jobs, changed) = (Mutex::new(Jobs { due, running: 0, is_over: false }), Condvar::new());
    let lock = || jobs.lock().unwrap_or_else(PoisonError::into_inner);
    let next = || {
        let must_wait = |it: &mut Jobs<J>| it.due.is_empty() && it.running > 0 && !it.is_over;
        let mut jobs = changed.wait_while(lock(), must_wait).ok().filter(|it| !it.is_over)?;
        jobs.due.pop().inspect(|_| jobs.running += 1)
    };
    let work = || {
        let mut worker = None;
        while let Some(job) = next() {
            let more = match &worker {
                Some(worker) => worker,
                None => worker.insert(hire()?),
            }(job)?;
            let (mut jobs, count) = (lock(), more.len());
            jobs.due.extend(more);
            jobs.running -= 1;
            if count > 1 || jobs.running == 0 {
                changed.notify_all();
            }
        }
        Ok(())
    };
    let work_or_stop_all = || {
        // Also if it panics. A thread that ends well leaves nothing to be done.
        scopeguard::defer! {
            lock().is_over = true;
            changed.notify_all();
        }
        work()
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|_| scope.spawn(work_or_stop_all)));
        threads
            .into_iter()
            .try_for_each(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}
