//! Log lines that a stranger can cause, and so must not be able to multiply.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock;

const REPEAT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Complaints(Mutex<BTreeMap<&'static str, (Instant, u64)>>);

impl Complaints {
    /// Logs each `what` at most once in a while, with a count of those left out since.
    pub(crate) fn warn(&self, what: &'static str, peer: SocketAddr, why: impl Display) {
        let now = Instant::now();
        let mut complaints = lock(&self.0);
        let (quiet_until, unreported) = complaints.entry(what).or_insert((now, 0));
        if now < *quiet_until {
            *unreported += 1;
        } else {
            tracing::warn!(%peer, unreported = *unreported, "{what}: {why}");
            (*quiet_until, *unreported) = (now + REPEAT_INTERVAL, 0);
        }
    }
}
