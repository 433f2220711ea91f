//! How much a tree holds, and whether that is over its quota. See journal/usage-and-quotas.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Epoch, Ino};
use larkfs_manager::{Managers, Tally};
use larkfs_map::{Order, View};
use larkfs_meta::Name;
use serde::Serialize;

use crate::history::{gather, unpack};
use crate::questions::INODES_PER_QUESTION_MAX;
use crate::{Error, History, Request, Result};

const TALLIES_PER_ROUND_MAX: usize = 4096;
const COUNTING_PAUSE_MIN: Duration = Duration::from_secs(1);
const COUNTING_PAUSE_MAX: Duration = Duration::from_secs(30);
/// So that a huge tree is counted for a small part of the time.
const PAUSE_PER_COUNTING_TIME: u32 = 5;

/// Without holes, parity or history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    pub bytes: u64,
    /// Anything but directories. One with several names counts once.
    pub files: u64,
    pub directories: u64,
}

impl History {
    /// It is exact unless the tree changes meanwhile. Its cost follows the number of directories, and not that of files.
    pub async fn usage(&self, top: Ino) -> Result<Usage> {
        let (mut usage, mut linked, mut due) = (Usage::default(), BTreeSet::new(), vec![(top, None)]);
        while !due.is_empty() {
            // A directory's subdirectories are in many shards, so many directories are needed to fill a request.
            let mut round = due.split_off(due.len().saturating_sub(TALLIES_PER_ROUND_MAX));
            round.sort();
            let of_shards = round.chunk_by(|a, b| a.0.shard() == b.0.shard());
            let batches = of_shards.flat_map(|it| it.chunks(INODES_PER_QUESTION_MAX));
            for (ino, mut tally) in gather(batches.map(|batch| self.tallies(batch))).await? {
                tally.linked.retain(|&(ino, _)| linked.insert(ino));
                usage.bytes += tally.bytes + tally.linked.iter().map(|(_, bytes)| bytes).sum::<u64>();
                usage.files += tally.files + tally.linked.len() as u64;
                usage.directories += tally.directories;
                due.extend(tally.more_after.map(|name| (ino, Some(name))));
                due.extend(tally.further.into_iter().map(|ino| (ino, None)));
            }
        }
        Ok(usage)
    }

    async fn tallies(&self, of: &[(Ino, Option<Name>)]) -> Result<Vec<(Ino, Tally)>> {
        let mut tallies = Vec::new();
        while let Some(rest @ [(first, _), ..]) = of.get(tallies.len()..) {
            tallies.extend(unpack!(
                self.request(Request::Tallies(first.shard(), rest.to_vec())).await?,
                Tallies
            ));
        }
        Ok(of.iter().map(|(ino, _)| *ino).zip(tallies).collect())
    }

    /// Each directory that has a quota is counted by its manager's node.
    pub(crate) async fn watch_quotas(self, view: View, managers: Managers) {
        let mut watches = BTreeMap::new();
        loop {
            let changed = managers.changed().notified();
            let own = BTreeSet::from_iter(
                view.map().quotas.keys().copied().filter(|it| managers.get(it.shard()).is_some()),
            );
            watches.retain(|dir, _| own.contains(dir));
            for dir in own {
                watches
                    .entry(dir)
                    .or_insert_with(|| view.host().spawn_scoped(self.clone().watch_quota(view.clone(), dir)));
            }
            changed.await;
        }
    }

    async fn watch_quota(self, view: View, dir: Ino) {
        let host = view.host();
        loop {
            let began = host.now();
            let usage = self.usage(dir).await;
            let pause = ((host.now() - began) * PAUSE_PER_COUNTING_TIME)
                .clamp(COUNTING_PAUSE_MIN, COUNTING_PAUSE_MAX);
            let quota = view.map().quotas.get(&dir).copied();
            let order = match (usage, quota) {
                (Ok(Usage { bytes, .. }), Some(it))
                    if (bytes > it.limit_bytes) != it.exceeded_at.is_some() =>
                {
                    Some(Order::NoteUsage(dir, bytes))
                }
                // A tally may come from a deposed manager, and a version never does.
                (Ok(Usage { directories: 0, .. }), _) if self.version(Epoch::END, dir).await == Ok(None) => {
                    self.outlast_snapshots_of(&view, dir).await.ok().map(|()| Order::Quota(dir, None))
                }
                _ => None,
            };
            if let Some(order) = order {
                let _or_after_the_next_count = self.order(order).await;
            }
            host.sleep(if larkfs_base::planted("quotas-are-counted-late") {
                COUNTING_PAUSE_MAX
            } else {
                pause
            })
            .await;
        }
    }

    /// A deleted directory keeps its quota for as long as it can be restored.
    async fn outlast_snapshots_of(&self, view: &View, dir: Ino) -> Result<()> {
        for &snapshot in self.overview(false).await?.catalog.snapshots.keys().rev() {
            match self.version(snapshot, dir).await {
                Ok(Some(_)) => {
                    view.map_changed().wait_until(|| view.map().catalog.is_dropped(snapshot)).await
                }
                Ok(None) | Err(Error::Dropped) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
