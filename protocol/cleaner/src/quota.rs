//! One shard's part of the cluster's cleaning.
//!
//! The pressure says how many jobs the cluster should have under way. Shards that have a job to do say so in
//! their reports, and each takes an equal part. That is seldom a whole number, so it is kept on average: a
//! shard that is due a tenth of a job rests nine times as long as it has worked.

use std::time::Duration;

use larkfs_base::Instant;
use larkfs_map::View;

use crate::pressure::Pressure;

const JOBS_MAX: f64 = 24.0;
/// A job that was held up for long does not stop the next for longer still.
const OVERDRAFT_JOB_SECONDS_MAX: f64 = 4.0;
/// By then, those that began to contend at the same moment have heard of one another.
const NEWS_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Quota {
    reckoned_at: Instant,
    overdraft_job_seconds: f64,
    contending_since: Option<Instant>,
}

impl Quota {
    /// How many jobs the shard may have now. It has had `running` since it last asked.
    pub fn jobs(&mut self, view: &View, pressure: Pressure, running: usize, is_contending: bool) -> usize {
        let now = view.host().now();
        let in_all = pressure.jobs_per_node() * view.map().members.len() as f64;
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
