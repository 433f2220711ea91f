//! Making `getcwd` wait while the kernel's tree of directories may be out of date.
//!
//! That call asks the node nothing. So the programs that work in the directories concerned are held at it: from a lapse
//! until the node has confirmed their names again, and while a move is waiting for a repair that cannot be made yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use larkfs_base::{Ino, Instant};

use super::{HOLD_AFTER, HOLDING_TIME_MAX, Shared};
use crate::guard::directories::working_directories;
use crate::guard::hold::{Exposed, Exposure, Files};

#[derive(Default)]
pub(super) struct OldPaths(Mutex<Causes>);

#[derive(Default)]
struct Causes {
    /// The node has confirmed all names since this time.
    trusted_since: Instant,
    /// By the time at which each began.
    lapses: BTreeMap<Instant, Arc<Exposure>>,
    /// By the node's number for each.
    repairs: BTreeMap<u64, Arc<Exposure>>,
}

impl Shared {
    /// For a lapse that `began` at that time.
    pub(super) fn doubt_paths(self: &Arc<Self>, began: Instant) {
        let shared = self.clone();
        self.threads.spawn(move || {
            let dirs = shared.working_directories().into_values().flatten().filter(|&dir| dir != Ino::ROOT);
            let dirs = BTreeSet::from_iter(dirs);
            if dirs.is_empty() {
                return;
            }
            thread::sleep((began + HOLD_AFTER) - larkfs_runtime::now());
            let mut causes = shared.causes();
            if began > causes.trusted_since {
                let exposure = shared.expose_paths(Files::These(dirs));
                causes.lapses.insert(began, exposure.clone());
                drop(causes);
                exposure.hold_workers(HOLDING_TIME_MAX);
            }
        });
    }

    pub(super) fn working_directories(&self) -> BTreeMap<u32, BTreeSet<Ino>> {
        working_directories(self.holds.device.get().copied())
    }

    pub(super) fn trust_paths(&self, since: Instant) {
        let mut causes = self.causes();
        causes.trusted_since = since;
        causes.lapses.extract_if(..=since, |_, _| true).for_each(|(_, it)| it.safe_for_paths());
    }

    pub(super) fn hold_paths(&self, number: u64, dirs: Option<BTreeSet<Ino>>) -> Arc<Exposure> {
        let exposure = self.expose_paths(dirs.map_or(Files::All, Files::These));
        self.causes().repairs.insert(number, exposure.clone());
        exposure
    }

    pub(super) fn let_paths_go(&self, number: u64) {
        self.causes().repairs.remove(&number).inspect(|it| it.safe_for_paths());
    }

    /// It is never due, since it needs no search for open files.
    pub(super) fn expose_paths(&self, to_paths: Files) -> Arc<Exposure> {
        let (to_mappings, to_copies, due) = (Files::NONE, Files::NONE, Instant(u64::MAX));
        Arc::new(self.holds.expose(Exposed { to_mappings, to_copies, to_paths, readers: Vec::new(), due }))
    }

    fn causes(&self) -> MutexGuard<'_, Causes> {
        self.old_paths.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
