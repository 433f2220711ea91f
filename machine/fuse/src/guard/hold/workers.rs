//! Holding the programs that work in exposed directories, or have files open whose owners are in doubt.
//!
//! Nobody can enter such a directory or open such a file without asking the node, and a held program's children are held with it. So these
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
        let mount = self.holds.device.get().copied();
        self.hold_each(patience, |process| working_directories_of(process, mount).collect());
    }

    /// The same, for the processes that have something exposed among the inodes `used_by` them.
    pub fn hold_each(&self, patience: Duration, mut used_by: impl FnMut(u32) -> Vec<Ino>) {
        let (began, mut assigned) = (Instant::now(), BTreeSet::new());
        while began.elapsed() < patience && self.holds.state().exposures.contains_key(&self.number) {
            let mut are_all_held = true;
            for (process, dir) in
                all_processes().filter_map(|it| Some((it, self.exposed_among(used_by(it))?)))
            {
                let may_be_held = !is_debugged(process) && !self.holds.is_exempt(process);
                if may_be_held && (assigned.insert(process) || !self.is_traced(process)) {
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

    fn exposed_among(&self, used: Vec<Ino>) -> Option<Ino> {
        used.into_iter().find(|&dir| {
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
