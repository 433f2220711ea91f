//! What an import has done so far, and what it could not do.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use indicatif::ProgressBar;
use serde::Serialize;

use crate::commands::printable;

/// For the time that is left: a name takes about as long as this many bytes.
const BYTES_PER_NAME: u64 = 64 << 10;
/// Further ones are only printed and counted.
const FAILURES_KEPT_MAX: usize = 10_000;

#[derive(Default, Serialize)]
pub struct Summary {
    /// Of anything but directories.
    pub names_copied: u64,
    pub bytes_copied: u64,
    pub attributes_set: u64,
    pub unchanged: u64,
    pub removed: u64,
    /// Those of the destination that the source lacks, and that were left.
    pub extra_names: u64,
    pub has_foreign_acls: bool,
    pub failure_count: u64,
    /// By path.
    pub failures: BTreeMap<String, String>,
}

pub struct Report {
    bar: ProgressBar,
    summary: Mutex<Summary>,
}

impl Report {
    pub fn new(bar: ProgressBar) -> Report {
        bar.set_message("counting");
        Report { bar, summary: Mutex::default() }
    }

    pub fn summary(&self) -> MutexGuard<'_, Summary> {
        self.summary.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn expect(&self, names: u64, bytes: u64) {
        self.bar.inc_length(names * BYTES_PER_NAME + bytes);
    }

    pub fn expect_passes(&self, count: u64) {
        self.bar.set_length(self.bar.length().unwrap_or(0).saturating_mul(count));
        self.bar.reset_eta();
    }

    pub fn begin(&self, stage: &'static str) {
        self.bar.set_message(stage);
    }

    pub fn advance(&self, names: u64, bytes: u64) {
        self.bar.inc(names * BYTES_PER_NAME + bytes);
    }

    /// Only the first failure of a path is told.
    pub fn fail(&self, path: &Path, why: impl std::fmt::Display) {
        let (path, why) = (Path::new(".").join(path), format!("{why:#}"));
        let (mut summary, key) = (self.summary(), path.to_string_lossy().into_owned());
        if summary.failures.contains_key(&key) {
            return;
        }
        self.bar.suspend(|| eprintln!("{}: {}", printable(&path), printable(why.as_ref())));
        summary.failure_count += 1;
        if summary.failures.len() < FAILURES_KEPT_MAX {
            summary.failures.insert(key, why);
        }
    }

    pub fn finish(self) -> Summary {
        self.bar.finish_and_clear();
        std::mem::take(&mut self.summary())
    }
}
