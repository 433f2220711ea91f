//! Making `fchmod` and the like wait while the kernel's copy of a file's owner may be out of date.
//!
//! The kernel refuses such a call by that copy, and asks the node nothing. So a program that has somebody else's file open
//! is held at those calls, from a lapse until the guard has had the file's attributes renewed under a new lease.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use larkfs_base::Instant;

use super::{HOLD_AFTER, HOLDING_TIME_MAX, Shared};
use crate::guard::directories::foreign_files_of;
use crate::guard::hold::Files;
use crate::guard::renewal::renew;

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// One shard that is down must not keep these programs traced for longer.
const RENEWING_TIME_MAX: Duration = Duration::from_secs(10);

/// The node's last deadline, or the largest number once it has ended.
#[derive(Default)]
pub(super) struct LastDeadline(AtomicU64);

impl LastDeadline {
    pub fn set(&self, deadline: Instant) {
        self.0.store(deadline.0, Ordering::Relaxed);
    }

    fn has_passed(&self) -> bool {
        self.0.load(Ordering::Relaxed) <= larkfs_runtime::now().0
    }
}

impl Shared {
    /// For a lapse that `began` at that time.
    pub(super) fn doubt_owners(self: &Arc<Self>, mount: PathBuf, began: Instant) {
        let shared = self.clone();
        self.threads.spawn(move || {
            thread::sleep((began + HOLD_AFTER) - larkfs_runtime::now());
            let is_away = || shared.last_deadline.has_passed();
            if !is_away() {
                return;
            }
            let (device, mut files) = (shared.holds.device.get().copied(), BTreeSet::new());
            let exposure = shared.expose_paths(Files::All);
            exposure.hold_each(HOLDING_TIME_MAX, |process| {
                foreign_files_of(process, device).inspect(|&ino| _ = files.insert(ino)).collect()
            });
            if files.is_empty() {
                return;
            }
            while is_away() {
                thread::sleep(LOOK_INTERVAL);
            }
            let (renewing, renewed) = mpsc::channel::<()>();
            shared.threads.spawn(move || {
                files.into_iter().for_each(|ino| _ = renew(&mount, ino));
                drop(renewing);
            });
            let _or_give_up = renewed.recv_timeout(RENEWING_TIME_MAX);
        });
    }
}
