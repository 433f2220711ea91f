//! Keeping the mount's dirty pages as few as the keeper can hide.
//!
//! It hides one write-back of each file that may have a mapping with no descriptor. While such files are few, any will fit.
//! Otherwise Linux is told to make programs wait before they dirty more. That makes scattered stores much slower, so the
//! limit is not set all the time (journal/dirty-pages.md).

use std::collections::BTreeSet;
use std::fs;

use larkfs_vfs::NoteId;

use crate::attach::device_setting;
use crate::wire::WRITE_BYTES_MAX;

pub(crate) const HIDDEN_BYTES_MAX: usize = 16 << 20;
const FILES_WITHOUT_LIMIT_MAX: usize = HIDDEN_BYTES_MAX / WRITE_BYTES_MAX;
/// What Linux gives each FUSE mount, of all that may be dirty.
const USUAL_PERCENT: &str = "1";

pub(crate) struct DirtyLimit {
    device_number: u64,
    lingering: BTreeSet<NoteId>,
}

impl DirtyLimit {
    /// An earlier node may have left it set.
    pub fn new(device_number: u64) -> DirtyLimit {
        let limit = DirtyLimit { device_number, lingering: BTreeSet::new() };
        limit.lift();
        limit
    }

    pub fn add_lingering(&mut self, note: NoteId) {
        if self.lingering.insert(note) && self.lingering.len() == FILES_WITHOUT_LIMIT_MAX + 1 {
            self.set();
        }
    }

    pub fn remove(&mut self, note: NoteId) {
        if self.lingering.remove(&note) && self.lingering.len() == FILES_WITHOUT_LIMIT_MAX {
            self.lift();
        }
    }

    /// On a small machine the usual limit is lower.
    fn set(&self) {
        let setting = device_setting(self.device_number, "max_bytes");
        let usual = fs::read_to_string(&setting).unwrap_or_default();
        if usual.trim().parse().is_ok_and(|bytes: usize| bytes > HIDDEN_BYTES_MAX)
            && let Err(error) = fs::write(setting, HIDDEN_BYTES_MAX.to_string())
        {
            tracing::warn!(%error, "cannot set the mount's max_bytes in /sys, so a lapse may leave old pages in mappings");
        }
    }

    fn lift(&self) {
        let _or_it_was_never_set = fs::write(device_setting(self.device_number, "max_ratio"), USUAL_PERCENT);
    }
}
