//! Files that are written once and kept, so that old data meets repair and the cleaner.

use std::time::Duration;

use super::Worker;
use crate::content::Mark;
use crate::{Access, Call, Fault, Line, Mount, Reply};

pub(super) const DIRS: [&str; 1] = ["kept"];
const SAVE_AGAIN_PAUSE: Duration = Duration::from_secs(5);

pub(super) fn path(mark: Mark) -> String {
    format!("{}/{:x}", DIRS[0], mark.0)
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn inventory(&self) -> Result<Vec<Mark>, Fault> {
        let list = async {
            let names = self.mount.list(DIRS[0]).await?;
            let marks: Result<_, _> =
                names.iter().map(|name| u64::from_str_radix(name, 16).map(Mark)).collect();
            Ok(marks.map_or_else(|_| Reply::Absurd(format!("nobody made one of {names:?}")), Reply::Records))
        };
        Ok(if let Reply::Records(marks) = self.record(Call::Inventory, list).await? { marks } else { vec![] })
    }

    async fn fetch(&self, mark: Mark) -> Result<(), Fault> {
        let fetch = async { self.read_file(&self.mount.open(&path(mark), Access::Read).await?).await };
        self.record(Call::Fetch { mark }, fetch).await.map(drop)
    }

    pub(super) async fn keep(&self, mark: Mark) -> Result<(), Fault> {
        self.record(Call::Keep { mark }, self.write_file(&path(mark), mark)).await.map(drop)
    }

    pub(super) async fn tend_keepsakes(&self) -> Result<(), Fault> {
        let kept = self.inventory().await?;
        match kept.get(self.below(kept.len() as u64) as usize).copied() {
            Some(mark) if self.one_in(3) => self.fetch(mark).await,
            Some(mark) if kept.len() > self.plan.keepsakes => {
                self.record(Call::Discard { mark }, self.mount.unlink(&path(mark))).await.map(drop)
            }
            _ => self.keep(self.fresh_mark(self.plan.file_bytes_max)).await,
        }
    }

    /// Frees most of the space that the workload takes, and returns once a save has worked.
    pub async fn make_room(&self) -> Result<(), Fault> {
        self.mount.attach().await?;
        for mark in self.inventory().await? {
            self.record(Call::Discard { mark }, self.mount.unlink(&path(mark))).await?;
        }
        while !self.save_once_more().await {
            self.mount.sleep(SAVE_AGAIN_PAUSE).await;
        }
        Ok(())
    }

    /// Deletes a fifth of the keepsakes.
    pub async fn thin_out(&self) -> Result<(), Fault> {
        self.mount.attach().await?;
        for mark in self.inventory().await?.into_iter().step_by(5) {
            // Another worker may have been quicker, and any other failure is in the record.
            drop(self.record(Call::Discard { mark }, self.mount.unlink(&path(mark))).await);
        }
        Ok(())
    }

    /// Reads every kept file, except those whose names in their directory are among `lost`.
    pub async fn audit_keepsakes(&self, lost: &[String]) -> Result<(), Fault> {
        for mark in self.inventory().await? {
            if !lost.contains(&format!("{:x}", mark.0)) {
                self.fetch(mark).await?;
            }
        }
        Ok(())
    }
}
