//! Finding damage in the database while the other replicas are still sound.
//!
//! Nobody reads a follower's tables, so damage there would otherwise come to light only when it had
//! to lead, or when a power cut made every node read its disk at once.

use std::time::Duration;

use larkfs_base::Bytes;
use larkfs_host::Lane;

use super::{SharedLog, Store};

/// Metadata is small, and a workstation that is switched off every night must still get its turn.
const PERIOD_MAX: Duration = Duration::from_secs(4 * 3600);
const PAIRS_PER_STEP: usize = 2048;
const STEP_PAUSE: Duration = Duration::from_millis(20);

impl Store {
    pub async fn keep_scrubbing(&self, period: Duration) {
        loop {
            self.host.sleep(self.host.jitter(period.min(PERIOD_MAX))).await;
            if let Err(error) = self.scrub().await {
                return self.tables.fail_database("scrubbing metadata", &error);
            }
            self.host.meters().add("replica_scrubs", 1);
        }
    }

    /// Walking the tables checks the pages that redb has not cached, and rereading checks the rest.
    async fn scrub(&self) -> Result<(), redb::Error> {
        for (_, log) in self.held() {
            let mut after = None;
            while let Some(last) = self.walk(&log, after).await? {
                after = Some(last);
                self.host.sleep(STEP_PAUSE).await;
            }
        }
        for group in 0.. {
            let pages = self.database.pages.clone();
            if !self.host.blocking(Lane::Upkeep, move || pages.verify(group)).await? {
                break;
            }
            self.host.sleep(STEP_PAUSE).await;
        }
        Ok(())
    }

    /// Returns the last key that it read, if more may follow.
    async fn walk(&self, log: &SharedLog, after: Option<Bytes>) -> Result<Option<Bytes>, redb::Error> {
        let Some(picture) = log.borrow().state.as_ref().map(|state| state.saved_picture()) else {
            return Ok(None);
        };
        let step =
            move || picture.with_pairs_after(after.as_deref(), |pairs| Some(pairs.nth(PAIRS_PER_STEP)?.0));
        self.host.blocking(Lane::Upkeep, step).await
    }
}
