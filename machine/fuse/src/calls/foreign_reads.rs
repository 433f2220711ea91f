//! Completing a write-back with the bytes that a direct read of a local disk is bringing to its pages.
//!
//! That read has pinned the pages, and they may be dropped as soon as the write-back is answered. Waiting for it could
//! deadlock, since it may need more pages of the file first. So the node reads the same bytes by itself.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::{Bytes, Ino, Instant};

use super::Server;
use crate::caller;
use crate::glance::Glances;
use crate::mapped_buffers::{Runners, bytes_on_their_way, direct_readers, with_forks};
use crate::wire::abi::InHeader;

/// A search that finds no direct reader is not repeated for so many times as long as it took.
const SEARCH_PAUSE_FACTOR: u32 = 20;
/// A look at a process's memory can wait for an `mmap`, which is waiting for the write-back. A drop that has lasted
/// this long is not slowed by further looks either, or a user could make the node miss a recall and lose its lease.
const LOOK_TIME_MAX: Duration = Duration::from_secs(5);
const LOOKS_AT_ONCE_MAX: usize = 16;
const TURN_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Watch {
    next_search: Instant,
    /// The processes that have been found with a direct descriptor. One that has closed it may be about to open the next.
    direct_readers: BTreeSet<u32>,
    runners: Runners,
    /// When each look that has not ended began.
    looks: Vec<Instant>,
}

#[derive(Default)]
pub(super) struct ForeignReads {
    /// By open file.
    watches: RefCell<BTreeMap<Ino, Watch>>,
    glances: Glances,
}

impl ForeignReads {
    pub fn closed(&self, ino: Ino) {
        self.watches.borrow_mut().remove(&ino);
    }

    fn with<T>(&self, ino: Ino, change: impl FnOnce(&mut Watch) -> T) -> Option<T> {
        self.watches.borrow_mut().get_mut(&ino).map(change)
    }

    /// The direct readers among the processes and their forks, other than the `known` ones. `None` if that cannot be seen.
    fn search(&self, processes: BTreeSet<u32>, known: BTreeSet<u32>) -> Option<BTreeSet<u32>> {
        if self.glances.are_resting() {
            return None;
        }
        self.glances.take(move || direct_readers(&with_forks(processes) - &known))
    }
}

impl Server {
    pub(super) async fn with_foreign_reads(&self, request: InHeader, offset: u64, pages: Bytes) -> Bytes {
        let ino = Ino(request.nodeid);
        let processes = self.search_for_direct_readers(ino);
        if processes.is_empty() {
            return pages;
        }
        let coming =
            self.look_at_reads(ino, processes, offset..offset.saturating_add(pages.len() as u64)).await;
        // A read may have ended since the kernel sent the pages. None can have begun on them.
        let mut pages = self.fetch_again(request, offset, pages).await.to_vec();
        for (start, bytes) in coming.unwrap_or_default() {
            pages[(start - offset) as usize..][..bytes.len()].copy_from_slice(&bytes);
        }
        pages.into()
    }

    fn search_for_direct_readers(&self, ino: Ino) -> Vec<u32> {
        let (mut watches, began) = (self.foreign_reads.watches.borrow_mut(), larkfs_runtime::now());
        let is_late = self.pages.dropping_since(ino).is_some_and(|it| self.host.now() > it + LOOK_TIME_MAX);
        if is_late || !self.pages.is_open(ino) {
            return Vec::new();
        }
        let watch = watches.entry(ino).or_default();
        if began < watch.next_search {
            return Vec::new();
        }
        let mut users = self.pages.users(ino);
        [&mut users, &mut watch.direct_readers]
            .into_iter()
            .for_each(|it| it.retain(|&it| !caller::is_gone(it)));
        let mut found = match self.foreign_reads.search(users.clone(), watch.direct_readers.clone()) {
            Some(new) => {
                watch.direct_readers.extend(new);
                BTreeSet::new()
            }
            None => users,
        };
        found.extend(&watch.direct_readers);
        if found.is_empty() {
            watch.next_search = began + (larkfs_runtime::now() - began) * SEARCH_PAUSE_FACTOR;
        }
        Vec::from_iter(found)
    }

    /// `None` if this look, or an earlier one, is stuck.
    async fn look_at_reads(
        &self,
        ino: Ino,
        processes: Vec<u32>,
        pages: Range<u64>,
    ) -> Option<Vec<(u64, Vec<u8>)>> {
        let file = (self.device_number?, ino);
        let (mut runners, began) = loop {
            let now = self.host.now();
            let turn = self.foreign_reads.with(ino, |watch| {
                if watch.looks.iter().any(|&began| now >= began + LOOK_TIME_MAX) {
                    return None;
                }
                let has_room = watch.looks.len() < LOOKS_AT_ONCE_MAX;
                watch.looks.extend(has_room.then_some(now));
                Some(has_room.then(|| watch.runners.clone()))
            });
            match turn?? {
                Some(runners) => break (runners, now),
                None => self.host.sleep(TURN_INTERVAL).await,
            }
        };
        let ((report, outcome), baton) = (oneshot::channel(), self.baton.clone());
        let look = move || {
            let of_each = processes.into_iter().map(|it| bytes_on_their_way(it, file, &pages, &mut runners));
            let coming = Vec::from_iter(of_each.flatten());
            runners.retain(|&thread, _| !caller::is_gone(thread));
            baton.enter(|_, _| report.send((coming, runners)).is_ok());
        };
        let _or_nothing_is_found = thread::Builder::new().name("direct reads".into()).spawn(look);
        let ((pass_on, coming), server) = (oneshot::channel(), self.this.upgrade()?);
        self.host.spawn(async move {
            let (coming, runners) = outcome.await.unwrap_or_default();
            server.foreign_reads.with(ino, |watch| {
                watch.runners = runners;
                watch.looks.iter().position(|&it| it == began).map(|at| watch.looks.swap_remove(at))
            });
            let _may_be_too_late = pass_on.send(coming);
        });
        self.host.timeout(LOOK_TIME_MAX, coming).await.ok()?.ok()
    }
}
