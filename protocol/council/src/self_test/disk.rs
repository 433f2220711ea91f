//! Testing the node's disk, by watching the work that it does anyway.
//!
//! A slow disk finishes its jobs late, and a hung one finishes none. The limits can be generous, because saves and reads
//! go round a bad disk before it is declared sick. They count looks, and not time, so that a pause of the
//! process does not count against the disk.
//!
//! Only a manager's reads of metadata have no way round. So when those stall, the node gives up its leaderships well
//! before it calls its disk hung, unless its peers' reads are waiting too.

use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larkfs_host::disk::{self, Disk};
use larkfs_host::{Host, Lane};
use larkfs_map::Ailment;

use crate::calls::AwaitMetadataReads;
use crate::membership::Local;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// The lanes whose jobs are short. A checkpoint, or opening a large store, may take minutes.
const WATCHED_LANES: [Lane; 4] =
    [Lane::MetadataRead, Lane::WriteAhead, Lane::FragmentWrite, Lane::FragmentRead];
/// A disk is hung if a lane has had work, and finished none, at this many looks in a row.
const HUNG_LOOKS: u32 = 20;
/// This leaves two of the five seconds that a call may wait for the failover.
const STALLED_READ_LOOKS: u32 = 6;
/// A peer whose reads take longer than this would be no better a manager.
const PEERS_READ_TIME_MAX: Duration = Duration::from_secs(1);
/// A disk is failing if half of this many looks have found new errors, and until none has. One bad sector is mended
/// after the first.
const ERROR_LOOKS: usize = 20;
/// A disk that has stored no fragment for this long is given something to write.
const TEST_WRITE_INTERVAL: Duration = Duration::from_secs(10);
const TEST_FILE: &str = "self-test";

impl Local {
    pub(super) async fn keep_testing_disk(self: Rc<Self>) {
        let host = self.host();
        host.spawn(write_when_idle(host.clone()));
        let reader = host.clone();
        self.view.rpc().serve(move |_, AwaitMetadataReads| reader.blocking(Lane::MetadataRead, || ()));
        // For each lane, the jobs that it has finished, and for how many looks it has finished no more.
        let mut progress = [(0, 0); WATCHED_LANES.len()];
        let mut error_counts = VecDeque::from([0; ERROR_LOOKS + 1]);
        let mut is_failing = false;
        loop {
            host.sleep(LOOK_INTERVAL).await;
            let mut is_hung = false;
            for (lane, (finished, looks)) in WATCHED_LANES.into_iter().zip(&mut progress) {
                let jobs = host.unfinished_jobs(lane);
                let is_stuck = std::mem::replace(finished, jobs.start) == jobs.start && !jobs.is_empty();
                *looks = if is_stuck { *looks + 1 } else { 0 };
                is_hung |= *looks >= HUNG_LOOKS;
                if lane == Lane::MetadataRead
                    && *looks >= STALLED_READ_LOOKS
                    && self.has_quick_reading_peer().await
                {
                    self.replicas.resign_unless_all_disks_are_slow(LOOK_INTERVAL * *looks);
                }
            }
            // Fragments are read and written by ordinary threads. While those get no processor, the disk is not to blame.
            if progress.iter().any(|&(_, looks)| looks > 0) {
                host.blocking(Lane::Compute, || ()).await;
            }
            error_counts.pop_front();
            error_counts.push_back(host.meters().count(disk::ERRORS_METER));
            let bad_looks =
                error_counts.make_contiguous().windows(2).filter(|pair| pair[0] < pair[1]).count();
            is_failing = bad_looks >= if is_failing { 1 } else { ERROR_LOOKS / 2 };

            let finding = is_hung.then_some(Ailment::HungDisk).or(is_failing.then_some(Ailment::FailingDisk));
            self.record_finding(&self.self_test.disk, finding).await;
        }
    }

    async fn has_quick_reading_peer(&self) -> bool {
        let ask = |peer| self.view.rpc().call(peer, &AwaitMetadataReads, PEERS_READ_TIME_MAX);
        let answers: FuturesUnordered<_> = self.witnesses().into_iter().map(ask).collect();
        answers.any(|answer| std::future::ready(answer.is_ok())).await
    }
}

async fn write_when_idle(host: Host) {
    loop {
        let jobs = host.unfinished_jobs(Lane::FragmentWrite);
        host.sleep(TEST_WRITE_INTERVAL).await;
        if host.unfinished_jobs(Lane::FragmentWrite) != jobs {
            continue;
        }
        let write = || {
            let disk = host.machine().disk();
            host.blocking(Lane::FragmentWrite, move || write_test_file(&*disk))
        };
        while write().await.is_err_and(|error| !disk::is_full(&error)) {
            host.meters().add(disk::ERRORS_METER, 1);
            host.sleep(LOOK_INTERVAL / 2).await;
        }
    }
}

fn write_test_file(disk: &dyn Disk) -> io::Result<()> {
    let file = disk.open(TEST_FILE)?;
    disk::overwrite(&*file, b"larkfs writes this file to test the disk\n")?;
    file.sync()
}
