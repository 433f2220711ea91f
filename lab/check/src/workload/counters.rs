//! Read, change and write under a lock. If the lock fails to exclude, one writer overwrites another unseen.

use super::Worker;
use crate::content::Mark;
use crate::{Access, Call, Fault, Line, LockKind, Mount, Reply};

const KINDS: [LockKind; 2] = [LockKind::Flock, LockKind::Fcntl];
/// One counter fits in its inode, and the other does not.
const CELLS: [u64; 2] = [2, 300];

pub(super) fn paths() -> impl Iterator<Item = String> {
    (0..KINDS.len() as u8).map(path)
}

fn path(counter: u8) -> String {
    format!("{}/counter{counter}", super::scenes::DIRS[usize::from(counter)])
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn use_counter(&self) -> Result<(), Fault> {
        let (counter, wait) = (self.below(KINDS.len() as u64) as u8, self.one_in(2));
        let file = self.must("open a counter", self.mount.open(&path(counter), Access::Write)).await?;
        let lock = async {
            match self.mount.lock(&file, KINDS[usize::from(counter)], wait).await {
                Err(Fault::Refused(_)) if !wait => Ok(false),
                locked => locked.map(|()| true),
            }
        };
        if !self.must("lock", lock).await? {
            return Ok(());
        }
        let Reply::Holds(seen) = self.record(Call::Peek { counter }, self.read_file(&file)).await? else {
            return Ok(());
        };
        self.linger().await;
        let mark = Mark::fresh(&mut self.random.borrow_mut(), CELLS[usize::from(counter)]);
        let swap = async {
            self.mount.write(&file, 0, mark.fill(0)).await?;
            if self.one_in(3) {
                self.linger().await;
            }
            // Unlocking saves too, so the next holder need not wait for the `close`.
            if self.one_in(2) {
                self.mount.unlock(&file, KINDS[usize::from(counter)]).await?;
                self.linger().await;
            }
            self.mount.close(file).await
        };
        self.record(Call::Swap { counter, seen, mark }, swap).await.map(drop)
    }

    pub(super) async fn audit_counters(&self) -> Result<(), Fault> {
        for counter in 0..KINDS.len() as u8 {
            let file = self.mount.open(&path(counter), Access::Read).await?;
            self.record(Call::Peek { counter }, self.read_file(&file)).await?;
        }
        Ok(())
    }
}
