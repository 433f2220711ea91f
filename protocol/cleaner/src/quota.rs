//! One shard's part of the cluster's cleaning: which victims, and how many jobs.
//!
//! Each manager reports the score of its best victims, and hears the best in the cluster with its lease
//! renewals. It cleans only victims that come near that. So the cluster cleans much as one cleaner with one
//! list would, though nobody has such a list. The bar falls only as fast as that news goes round, so when writers
//! are about to wait, victims that would win next to nothing do not set it.
//!
//! The pressure says how many jobs the cluster should have under way. Shards that have a job to do say so in
//! their reports, and each takes an equal part. That is seldom a whole number, so it is kept on average: a
//! shard that is due a tenth of a job rests nine times as long as it has worked.

use std::time::Duration;

use larkfs_base::{Instant, MIB};
use larkfs_map::View;

use crate::pressure::Pressure;

/// How near the cluster's best score a victim must come.
const NEAR_THE_BEST: f64 = 0.6;
const BYTES_WORTH_A_WAIT_MAX: u64 = 2 * MIB as u64;
/// A manager that has held back for this long in a dire shortage stops waiting for those with better
/// victims, who may be unable to clean them.
const HOLDING_BACK_MAX: Duration = Duration::from_secs(8);
/// Scores are reported as whole numbers of these.
pub const SCORE_UNITS: f64 = 100.0;
const JOBS_MAX: f64 = 24.0;
/// A job that was held up for long does not stop the next for longer still.
const OVERDRAFT_JOB_SECONDS_MAX: f64 = 4.0;
/// By then, those that began to contend at the same moment have heard of one another.
const NEWS_TIME: Duration = Duration::from_secs(1);

pub struct Quota {
    view: View,
    last_unhindered: Instant,
    reckoned_at: Instant,
    overdraft_job_seconds: f64,
    contending_since: Option<Instant>,
}

impl Quota {
    pub fn new(view: &View) -> Quota {
        let now = view.host().now();
        Quota {
            view: view.clone(),
            last_unhindered: now,
            reckoned_at: now,
            overdraft_job_seconds: 0.0,
            contending_since: None,
        }
    }

    /// What a shard's best victims must win between them, if all others are to hold back for them.
    pub fn bytes_worth_a_wait(&self, pressure: Pressure) -> u64 {
        if pressure.is_dire() {
            (self.view.cluster_garbage().bytes / 8).min(BYTES_WORTH_A_WAIT_MAX)
        } else {
            0
        }
    }

    /// The least score that a victim must have.
    pub fn bar(&mut self, pressure: Pressure) -> f64 {
        let now = self.view.host().now();
        if !pressure.is_dire() {
            self.last_unhindered = now;
        }
        match now - self.last_unhindered < HOLDING_BACK_MAX {
            true => f64::from(self.view.cluster_garbage().best_score) / SCORE_UNITS * NEAR_THE_BEST,
            false => 0.0,
        }
    }

    pub fn note_job(&mut self) {
        self.last_unhindered = self.view.host().now();
    }

    /// How many jobs the shard may have now. It has had `running` since it last asked.
    pub fn jobs(&mut self, pressure: Pressure, running: usize, is_contending: bool) -> usize {
        let (view, now) = (&self.view, self.view.host().now());
        let in_all = pressure.jobs_per_node() * view.map().stores().count() as f64;
        let due = (in_all / f64::from(view.cluster_garbage().contenders.max(1))).min(JOBS_MAX);
        let seconds = (now - std::mem::replace(&mut self.reckoned_at, now)).as_secs_f64();
        self.overdraft_job_seconds = (self.overdraft_job_seconds + (running as f64 - due) * seconds)
            .clamp(0.0, OVERDRAFT_JOB_SECONDS_MAX);

        self.contending_since = is_contending.then(|| self.contending_since.unwrap_or(now));
        match self.contending_since {
            Some(since) if now - since < NEWS_TIME && !pressure.is_dire() => 0,
            _ if self.overdraft_job_seconds > 0.0 => due.floor() as usize,
            _ => due.ceil() as usize,
        }
    }
}
