//! Tells systemd when the units that are ordered after the node may start. Without systemd, nothing is sent.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use sd_notify::NotifyState;

/// The node is ready once it has mounted. It is also called ready after a time limit, because logins wait for
/// it, and a machine must boot when its cluster is unreachable. systemd's own limit would not do: that one kills
/// the node, and after a power cut the other nodes need this one to be running.
pub struct Readiness {
    mounted: mpsc::Sender<()>,
}

/// The next report is promised this often, which keeps systemd's own limit from running out first.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_GRACE_MICROSECONDS: u32 = 60_000_000;

impl Readiness {
    /// The limit is kept by a thread of its own, since the node's start may block on a name server or a disk.
    pub fn start(limit: Duration) -> io::Result<Readiness> {
        let (mounted, news) = mpsc::channel();
        if is_under_systemd() {
            thread::Builder::new().name("readiness".into()).spawn(move || report(&news, limit))?;
        }
        Ok(Readiness { mounted })
    }

    pub fn report_mounted(&self) {
        let _nobody_listens_without_systemd = self.mounted.send(());
    }
}

pub fn is_under_systemd() -> bool {
    env::var_os("NOTIFY_SOCKET").is_some()
}

fn report(mounted: &mpsc::Receiver<()>, limit: Duration) {
    let began = Instant::now();
    let mut outcome = Err(RecvTimeoutError::Timeout);
    notify(&[NotifyState::Status("waiting for the cluster; not mounted yet")]);
    while outcome == Err(RecvTimeoutError::Timeout) && began.elapsed() < limit {
        ask_for_more_time();
        outcome = mounted.recv_timeout(REPORT_INTERVAL);
    }
    if outcome == Err(RecvTimeoutError::Timeout) {
        tracing::warn!(
            "not mounted after {limit:?}: the boot goes on, and the node keeps waiting for its cluster"
        );
        notify(&[NotifyState::Ready]);
        outcome = mounted.recv().map_err(RecvTimeoutError::from);
    }
    if outcome.is_ok() {
        notify(&[NotifyState::Ready, NotifyState::Status("mounted")]);
    }
}

/// Keeps systemd's limit on a start or a stop from running out within the next minute.
pub fn ask_for_more_time() {
    notify(&[NotifyState::ExtendTimeoutUsec(REPORT_GRACE_MICROSECONDS)]);
}

fn notify(states: &[NotifyState]) {
    if let Err(error) = sd_notify::notify(states) {
        tracing::warn!(%error, "cannot report to systemd");
    }
}
