//! The keeper of a simulated mount.

use larkfs_base::Instant;
use larkfs_vfs::{Keeper, Note, NoteId};

/// It never acts, and so allows no timeouts.
pub struct IdleKeeper;

impl Keeper for IdleKeeper {
    fn set_deadline(&self, _: Instant) {}
    fn lapses(&self) -> u64 {
        0
    }
    fn note_recovery(&self, _: u64) {}
    fn sweep_time(&self, _: u64) -> std::time::Duration {
        std::time::Duration::ZERO
    }
    fn allows_timeouts(&self) -> bool {
        false
    }
    fn write(&self, _: &Note) -> Option<NoteId> {
        Some(NoteId(0))
    }
    fn erase(&self, _: NoteId) {}
    fn inherited(&self) -> Option<Vec<(NoteId, Note)>> {
        None
    }
}
