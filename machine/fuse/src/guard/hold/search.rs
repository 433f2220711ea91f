//! Finding the processes that have files of the mount open or mapped.
//!
//! A look at a process waits while it is in `exec` or `mmap`, which may be waiting for the node. So several threads
//! look, and another is started whenever they all seem to be stuck.

use std::cell::LazyCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use larkfs_base::Ino;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use super::guards::is_guard;
use crate::caller::read;
use crate::guard::drain::relatives;
use crate::guard::threads::Threads;
use crate::holders::{all_processes, live_thread, mount_points, sees_only_other_mounts};
use crate::mappings::{DeviceNumber, mappings};

/// So many threads look at once, apart from those that are stuck.
const LOOKERS: usize = 4;
const LOOKERS_MAX: usize = 64;
const STUCK_AFTER: Duration = Duration::from_millis(5);
/// A look that takes longer is no longer waited for.
const GIVEN_UP_AFTER: Duration = Duration::from_millis(100);
/// A descriptor may have been passed on before its sender was held. So all are looked at again, ever less often.
const REST_TIME_MAX: Duration = Duration::from_secs(1);
const RING_NAME: &str = "anon_inode:[io_uring]";

/// The files of the mount that a program uses.
#[derive(Default)]
pub(super) struct Uses {
    pub open: BTreeSet<Ino>,
    pub mapped: BTreeSet<Ino>,
    /// Whether it may have a file that cannot be identified: in a socket, from which it has yet to take it, or in an io_uring.
    pub may_receive: bool,
    /// Its working directory, which this search does not look at (`workers`).
    pub working: BTreeSet<Ino>,
}

impl Uses {
    pub fn add(&mut self, more: &Uses) {
        self.open.extend(&more.open);
        self.mapped.extend(&more.mapped);
        self.working.extend(&more.working);
        self.may_receive |= more.may_receive;
    }
}

pub(super) struct Search<F> {
    report: Arc<F>,
    progress: Arc<Mutex<Progress>>,
    number: u64,
    seen: BTreeSet<u32>,
    began: Instant,
    /// When every process had first been looked at, since they were last queued.
    finished: Option<Instant>,
}

#[derive(Default)]
struct Progress {
    queue: VecDeque<u32>,
    /// The readers' processes and their descendants, until they have been looked at.
    likely: BTreeMap<u32, Queued>,
    /// When each look that is under way began.
    looks: BTreeMap<u32, Instant>,
    lookers: usize,
    needs_mappings: bool,
}

#[derive(Clone, Copy)]
struct Queued {
    /// The number of the first search that is still waiting for this process.
    search: u64,
    at: Instant,
}

impl Progress {
    /// Those that were still waiting keep their turn, or a stream of searches would never reach the last of them.
    fn queue_again(&mut self, all: &BTreeSet<u32>, related: BTreeSet<u32>, now: Queued) {
        related.into_iter().for_each(|process| _ = self.likely.entry(process).or_insert(now));
        self.likely.retain(|process, _| all.contains(process));
        let turns = BTreeMap::from_iter(self.queue.iter().copied().zip(0..));
        let mut queue = Vec::from_iter(all.iter().copied());
        queue.sort_by_cached_key(|process| {
            let search = self.likely.get(process).map_or(u64::MAX, |it| it.search);
            (search, turns.get(process).copied().unwrap_or(usize::MAX))
        });
        self.queue = queue.into();
    }

    fn first_to_await_readers(&self) -> Option<u64> {
        let is_awaited = |&(process, queued): &(&u32, &Queued)| {
            self.looks.get(process).is_none_or(|&began| began.max(queued.at).elapsed() <= GIVEN_UP_AFTER)
        };
        self.likely.iter().filter(is_awaited).map(|(_, queued)| queued.search).min()
    }
}

impl<F: Fn(u32, &Uses) + Send + Sync + 'static> Search<F> {
    /// `report` is called for each process, at least once.
    pub fn new(report: F) -> Self {
        Search {
            report: Arc::new(report),
            progress: Arc::default(),
            number: 0,
            seen: BTreeSet::new(),
            began: Instant::now(),
            finished: None,
        }
    }

    /// The processes of the `readers`, and their descendants, are looked at first. Each search has a higher `number`.
    pub fn begin(&mut self, number: u64, readers: Vec<u32>) {
        (self.number, self.began) = (number, Instant::now());
        lock(&self.progress).needs_mappings = true;
        self.queue_all(readers);
    }

    fn queue_all(&mut self, readers: Vec<u32>) {
        let related = relatives(BTreeSet::from_iter(readers));
        (self.seen, self.finished) = (all_processes().collect(), None);
        let now = Queued { search: self.number, at: Instant::now() };
        lock(&self.progress).queue_again(&self.seen, related, now);
    }

    /// The searches up to this number have looked at their readers' processes.
    pub fn readers_seen_for(&self) -> u64 {
        lock(&self.progress).first_to_await_readers().map_or(self.number, |first| first - 1)
    }

    /// To be called every few milliseconds. Returns whether every process has been looked at.
    pub fn go_on(
        &mut self,
        threads: &Threads,
        device: DeviceNumber,
        is_urgent: bool,
        needs_mappings: bool,
    ) -> bool {
        if self.finished.is_some_and(|at| is_urgent || at.elapsed() > REST_TIME_MAX.min(at - self.began)) {
            self.queue_all(Vec::new());
        }
        // A process may have forked before it was held.
        let new = Vec::from_iter(all_processes().filter(|&process| self.seen.insert(process)));
        let mut progress = lock(&self.progress);
        progress.needs_mappings = needs_mappings;
        new.into_iter().for_each(|process| progress.queue.push_front(process));
        let stuck = progress.looks.values().filter(|began| began.elapsed() > STUCK_AFTER).count();
        let wanted = (stuck + LOOKERS).min(LOOKERS_MAX).min(progress.lookers + progress.queue.len());
        while progress.lookers < wanted {
            progress.lookers += 1;
            let (progress, report) = (self.progress.clone(), self.report.clone());
            threads.spawn(move || look_at_each(&progress, device, &*report));
        }
        if progress.queue.is_empty() && progress.looks.values().all(|began| began.elapsed() > GIVEN_UP_AFTER)
        {
            self.finished.get_or_insert_with(Instant::now);
        }
        self.finished.is_some()
    }
}

impl<F> Drop for Search<F> {
    fn drop(&mut self) {
        lock(&self.progress).queue.clear();
    }
}

fn look_at_each(shared: &Mutex<Progress>, device: DeviceNumber, report: &impl Fn(u32, &Uses)) {
    let mut progress = lock(shared);
    while let Some(process) = progress.queue.pop_front() {
        if let Entry::Vacant(look) = progress.looks.entry(process) {
            look.insert(Instant::now());
            let needs_mappings = progress.needs_mappings;
            drop(progress);
            look_at(process, device, needs_mappings, report);
            progress = lock(shared);
            progress.looks.remove(&process);
            progress.likely.remove(&process);
        }
    }
    progress.lookers -= 1;
}

/// The descriptors are reported by themselves first, since the look at the mappings is the likelier to wait.
fn look_at(process: u32, device: DeviceNumber, needs_mappings: bool, report: &impl Fn(u32, &Uses)) {
    let report = |uses: &Uses| {
        if !(uses.open.is_empty() && uses.mapped.is_empty() && !uses.may_receive) {
            report(process, uses);
        }
    };
    let on_mount = |(its_device, ino)| (its_device == device).then_some(ino);
    let (thread, mut uses, mut rings) = (live_thread(process), Uses::default(), Vec::new());
    for link in fs::read_dir(format!("/proc/{thread}/fd")).into_iter().flatten().flatten() {
        // This asks no file system.
        let Ok(it) = statx(CWD, link.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::TYPE)
        else {
            continue;
        };
        uses.open.extend(on_mount(((it.stx_dev_major, it.stx_dev_minor), Ino::from_number(it.stx_ino))));
        if FileType::from_raw_mode(it.stx_mode.into()).is_socket() {
            let info = read(thread, &format!("fdinfo/{}", link.file_name().display())).unwrap_or_default();
            uses.may_receive |=
                info.lines().any(|line| line.strip_prefix("scm_fds: ").is_some_and(|it| it != "0"));
        } else if it.stx_dev_major == 0 && fs::read_link(link.path()).is_ok_and(|it| it.ends_with(RING_NAME))
        {
            rings.push(format!("fdinfo/{}", link.file_name().display()));
        }
    }
    // A thread can have only one tracer, so a mere suspicion must not take it from the guard of a mount that it does use.
    uses.may_receive = uses.may_receive
        && !is_service_manager(process)
        && !is_guard(process)
        && !sees_only_other_mounts(thread, device);
    report(&uses);
    // A look at a ring waits for whoever is submitting to it.
    if rings
        .iter()
        .filter_map(|it| read(thread, it))
        .any(|it| may_have_registered(&it, || mount_points(thread, device)))
    {
        uses.may_receive = true;
        report(&uses);
    }
    if needs_mappings {
        uses.mapped = mappings(thread).filter_map(|it| on_mount((it.device, it.ino))).collect();
        report(&uses);
    }
}

/// `/proc` gives only the names of a ring's registered files: whole paths in recent kernels, and the last part in older ones.
/// Those of sockets, pipes and the like have brackets.
fn may_have_registered(ring: &str, mount_points: impl Fn() -> Vec<String>) -> bool {
    let lines = ring.lines().skip_while(|line| !line.starts_with("UserFiles:")).skip(1);
    let mut names =
        lines.take_while(|line| !line.starts_with("UserBufs:")).filter_map(|it| it.split_once(": "));
    let places = LazyCell::new(mount_points);
    names.any(|(_, name)| match name.starts_with('/') {
        true => places.iter().any(|place| Path::new(name).starts_with(place)),
        false => !name.contains('[') && name != "<none>",
    })
}

/// The machine's or a container's. It keeps a reserve's descriptors in a socket, and holding it would hold all that it starts.
fn is_service_manager(process: u32) -> bool {
    let is_first = |line: &str| line.starts_with("NSpid:") && line.ends_with("\t1");
    process == 1
        || read(process, "status")
            .is_some_and(|it| it.starts_with("Name:\tsystemd\n") && it.lines().any(is_first))
}

fn lock(progress: &Mutex<Progress>) -> MutexGuard<'_, Progress> {
    progress.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_search_takes_no_turn_from_the_processes_that_an_earlier_one_has_yet_to_reach() {
        let (mut progress, all) = (Progress::default(), BTreeSet::from_iter(1..=6));
        let begin = |progress: &mut Progress, search| {
            progress.queue_again(&all, [4, 5, 6].into(), Queued { search, at: Instant::now() })
        };
        let look = |progress: &mut Progress, count| {
            let processes = Vec::from_iter(progress.queue.drain(..count));
            progress.likely.retain(|process, _| !processes.contains(process));
            processes
        };
        begin(&mut progress, 1);
        assert_eq!(look(&mut progress, 2), [4, 5]);
        begin(&mut progress, 2);
        assert_eq!((look(&mut progress, 1), progress.first_to_await_readers()), (vec![6], Some(2)));
        assert_eq!((look(&mut progress, 3), progress.first_to_await_readers()), (vec![4, 5, 1], None));
        begin(&mut progress, 3);
        assert_eq!(look(&mut progress, 6), [4, 5, 6, 2, 3, 1]);
    }
}
