//! Shared and exclusive locks on a few bytes of one file, which are then split, widened, upgraded and downgraded.

use super::Worker;
use crate::{Access, Call, Fault, Grip, Line, Mount, Reply};

pub(super) const PATH: &str = "c/ranges";
const BYTES: u64 = 12;
const RANGE_BYTES_MAX: u64 = 4;

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn lock_ranges(&self) -> Result<(), Fault> {
        let file = self.must("open for ranges", self.mount.open(PATH, Access::Write)).await?;
        let (session, near) = (self.below(u64::MAX), self.below(BYTES - RANGE_BYTES_MAX));
        let set = async |bytes: std::ops::Range<u64>, grip, wait| {
            let call = Call::Grip { session, bytes: bytes.clone(), grip, wait };
            self.record(call, self.mount.grip(&file, bytes, grip, wait)).await
        };
        for turn in 0..=self.below(3) {
            let start = near + self.below(RANGE_BYTES_MAX);
            let bytes = start..BYTES.min(start + 1 + self.below(RANGE_BYTES_MAX));
            let grips = [Grip::Shared, Grip::Exclusive, Grip::Free];
            let grip = grips[self.below(if turn == 0 { 2 } else { 3 }) as usize];
            // Only one who holds nothing waits, so there is no deadlock.
            if set(bytes, grip, turn == 0 && self.one_in(2)).await? == Reply::Denied && turn == 0 {
                return Ok(());
            }
            self.linger().await;
            self.record(Call::Confirm { session }, self.use_lock(&file)).await?;
        }
        set(0..BYTES, Grip::Free, false).await.map(drop)
    }

    async fn use_lock(&self, file: &M::File) -> Result<(), Fault> {
        self.mount.write(file, 0, vec![1]).await?;
        self.mount.fsync(file).await
    }
}
