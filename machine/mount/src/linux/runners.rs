//! Threads that may have lost their core between two steps of a read.
//!
//! Linux takes those steps without sleeping. So a thread has made both once it is seen asleep, or has had a core for a while.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use larkfs_base::Ino;

use super::Hurried;
use super::callers::{LookFailed, try_read, unless_failed};

/// Far longer than the steps take, and shorter than a loan of priority.
const RUN_TIME_MIN: Duration = Duration::from_micros(100);
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(20);

/// How long the thread has had a core. `None` if it wants none, or if Linux will not say.
fn run_time(thread: u32) -> Result<Option<Duration>, LookFailed> {
    let is_runnable = |status: String| status.lines().any(|line| line.starts_with("State:\tR"));
    if !try_read(thread, "status")?.is_some_and(is_runnable) {
        return Ok(None);
    }
    let nanos = try_read(thread, "schedstat")?.and_then(|it| it.split_whitespace().next()?.parse().ok());
    Ok(nanos.map(Duration::from_nanos))
}

/// A thread, and its run time when it was first seen to want a core.
type Runner = (u32, Option<Duration>);

fn has_yet_to_run((thread, first): &mut Runner) -> bool {
    match run_time(*thread) {
        Ok(time) => time.is_some_and(|it| it.saturating_sub(*first.get_or_insert(it)) < RUN_TIME_MIN),
        Err(LookFailed) => true,
    }
}

/// See [`Kernel::let_run`](larkfs_vfs::Kernel::let_run).
pub(super) fn let_run(threads: Vec<u32>, hurried: &'static Hurried) {
    let (mut waiting, mut pause) = (Vec::from_iter(threads.into_iter().map(|it| (it, None))), RUN_TIME_MIN);
    loop {
        waiting.retain_mut(has_yet_to_run);
        if waiting.is_empty() {
            return;
        }
        waiting.iter().for_each(|&(thread, _)| hurried.lend_to(thread));
        thread::sleep(pause);
        pause = LOOK_INTERVAL_MAX.min(2 * pause);
    }
}

/// See [`Kernel::let_users_run`](larkfs_vfs::Kernel::let_users_run). Any search that has begun `since` then will do.
pub(super) fn let_users_run(ino: Ino, since: Instant, hurried: &'static Hurried) {
    static LAST_SEARCH: Mutex<Option<(Instant, Vec<u32>)>> = Mutex::new(None);
    let mut last = LAST_SEARCH.lock().unwrap_or_else(PoisonError::into_inner);
    last.take_if(|(began, _)| *began < since);
    let mut stalled = last.get_or_insert_with(|| (Instant::now(), until_answered(stalled_threads))).1.clone();
    drop(last);
    stalled.retain(|&thread| until_answered(|| has_open(thread, ino.number())));
    let_run(stalled, hurried)
}

/// A look that has failed says nothing.
fn until_answered<T>(look: impl Fn() -> Result<T, LookFailed>) -> T {
    loop {
        match look() {
            Ok(answer) => return answer,
            Err(LookFailed) => thread::sleep(LOOK_INTERVAL_MAX),
        }
    }
}

fn numbers_in(dir: &str) -> Result<Vec<u32>, LookFailed> {
    let entries = unless_failed(fs::read_dir(dir))?.into_iter().flatten().flatten();
    Ok(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect())
}

/// Those of other processes that want a core, and get none for a while.
fn stalled_threads() -> Result<Vec<u32>, LookFailed> {
    let mut waiting = Vec::new();
    for process in numbers_in("/proc")?.into_iter().filter(|&it| it != std::process::id()) {
        waiting.extend(numbers_in(&format!("/proc/{process}/task"))?.into_iter().map(|it| (it, None)));
    }
    waiting.retain_mut(has_yet_to_run);
    thread::sleep(LOOK_INTERVAL_MAX);
    waiting.retain_mut(has_yet_to_run);
    Ok(waiting.into_iter().map(|it| it.0).collect())
}

/// It asks no file system, and so is also true for another's file of the same number.
fn has_open(thread: u32, inode_number: u64) -> Result<bool, LookFailed> {
    let wanted = format!("ino:\t{inode_number}");
    for descriptor in numbers_in(&format!("/proc/{thread}/fdinfo"))? {
        if try_read(thread, &format!("fdinfo/{descriptor}"))?
            .is_some_and(|it| it.lines().any(|it| it == wanted))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::super::callers::this_thread;
    use super::*;

    #[test]
    fn a_thread_that_wants_a_core_is_waited_for_until_it_has_had_one() {
        let mut runner = (this_thread(), None);
        assert!(has_yet_to_run(&mut runner));
        while has_yet_to_run(&mut runner) {}
        assert!(run_time(runner.0).unwrap() >= runner.1.map(|it| it + RUN_TIME_MIN));
    }

    #[test]
    fn a_file_is_found_for_as_long_as_it_is_open() {
        let file = fs::File::open("/proc/self/limits").unwrap();
        let number = file.metadata().unwrap().ino();
        assert!(has_open(this_thread(), number).unwrap());
        drop(file);
        assert!(!has_open(this_thread(), number).unwrap());
    }
}
