//! Holding the programs that work in exposed directories.
//!
//! Nobody can enter such a directory without asking the node, and a held program's children are held with it. So these
//! need no lasting search: they are listed again and again until each has been seen to be held, and then left alone.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use larkfs_base::Ino;

use super::search::Uses;
use super::{Exposure, Files, TICK_TIMES, tracer};
use crate::caller::belongs_to;
use crate::guard::directories::working_directories_of;
use crate::holders::all_processes;

impl Exposure {
    /// Waits until they are held or need not be, or until `patience` runs out.
    pub fn hold_workers(&self, patience: Duration) {
        let (began, mut assigned) = (Instant::now(), BTreeSet::new());
        while began.elapsed() < patience && self.holds.state().exposures.contains_key(&self.number) {
            let mut are_all_held = true;
            for (process, dir) in all_processes().filter_map(|it| Some((it, self.exposed_directory_of(it)?)))
            {
                if !is_debugged(process) && (assigned.insert(process) || !self.is_traced(process)) {
                    self.holds.assign(process, &Uses { working: [dir].into(), ..Uses::default() }, None);
                    are_all_held = false;
                }
            }
            if are_all_held {
                return;
            }
            let needed = self.holds.state().version;
            while began.elapsed() < patience
                && self.holds.state().tracers.values().any(|it| it.obeyed < needed)
            {
                std::thread::sleep(TICK_TIMES[0]);
            }
        }
    }

    /// The kernel has the right path of every exposed directory again.
    pub fn safe_for_paths(&self) {
        self.change(|exposed| exposed.to_paths = Files::NONE);
    }

    fn exposed_directory_of(&self, process: u32) -> Option<Ino> {
        working_directories_of(process, self.holds.device.get().copied()).find(|&dir| {
            self.holds.state().exposures.get(&self.number).is_some_and(|it| it.to_paths.meet(&[dir].into()))
        })
    }

    /// By one of our tracers that is not about to end.
    fn is_traced(&self, process: u32) -> bool {
        let is_ours =
            |thread| thread != 0 && self.holds.state().tracers.values().any(|it| it.thread == thread);
        tracer::tracer_of(process).is_none_or(is_ours)
    }
}

/// Such a program could be held only by stopping it altogether, with its debugger, which a path is not worth.
fn is_debugged(process: u32) -> bool {
    // A tracer of ours may have ended between the two looks.
    tracer::tracer_of(process).is_some_and(|thread| {
        thread != 0 && !belongs_to(thread, std::process::id()) && tracer::tracer_of(process) == Some(thread)
    })
}
