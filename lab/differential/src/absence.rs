//! When a node was away: from its pause until it answers calls again, which it does only under a lease.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, thread};

/// What `docs/semantics.md` calls a moment.
pub const MOMENT: Duration = Duration::from_secs(1);

/// The latest absence of one node.
pub struct Absence {
    pub began: Instant,
    back_at: Arc<OnceLock<Instant>>,
}

impl Absence {
    /// A node that has had no moment to catch up since `earlier` counts as away all through.
    pub fn begin(earlier: Option<&Absence>) -> Absence {
        let now = Instant::now();
        let began = earlier.filter(|it| it.lingers_at(now)).map_or(now, |it| it.began);
        Absence { began, back_at: Arc::default() }
    }

    /// Notes when the resumed node is back, by looking up a name that is outside every run's directory.
    pub fn watch_return(&self, mount: &Path) {
        let (back_at, name) = (self.back_at.clone(), mount.join("absent"));
        thread::spawn(move || {
            drop(fs::symlink_metadata(name));
            back_at.get_or_init(Instant::now);
        });
    }

    pub fn lasts_at(&self, time: Instant) -> bool {
        self.back_at.get().is_none_or(|&back_at| time < back_at)
    }

    /// Whether the node is away at that time, or has been back for less than a moment.
    pub fn lingers_at(&self, time: Instant) -> bool {
        self.back_at.get().is_none_or(|&back_at| time < back_at + MOMENT)
    }
}
