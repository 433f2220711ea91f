//! Keeping the mount's dirty pages as few as the keeper can hide.
//!
//! It hides one write-back of each file that may have a mapping with no descriptor. While such files are few, any will fit.
//! Otherwise Linux is told to make programs wait before they dirty more. That makes scattered stores much slower, so the
//! limit is not set all the time (journal/dirty-pages.md).
//!
//! The [hidden mount](crate::twins) has no limit at all while nothing can be stored to it. Any limit has its writers sleep whenever
//! a few megabytes are dirty.

use std::collections::BTreeSet;
use std::{fs, io};

use larkfs_vfs::NoteId;

use crate::attach::device_setting;
use crate::wire::WRITE_BYTES_MAX;

pub(crate) const HIDDEN_BYTES_MAX: usize = 16 << 20;
const FILES_WITHOUT_LIMIT_MAX: usize = HIDDEN_BYTES_MAX / WRITE_BYTES_MAX;
/// What Linux gives each FUSE mount, of all that may be dirty.
const USUAL_PERCENT: &str = "1";

pub(crate) struct DirtyLimit {
    visible_device: u64,
    hidden_device: Option<u64>,
    lingering: BTreeSet<NoteId>,
    expects_stores_to_twins: bool,
}

impl DirtyLimit {
    /// An earlier node may have left it set.
    pub fn new(visible_device: u64, hidden_device: Option<u64>) -> DirtyLimit {
        let limit = DirtyLimit {
            visible_device,
            hidden_device,
            lingering: BTreeSet::new(),
            expects_stores_to_twins: false,
        };
        limit.apply();
        limit
    }

    pub fn add_lingering(&mut self, note: NoteId) {
        if self.lingering.insert(note) && self.lingering.len() == FILES_WITHOUT_LIMIT_MAX + 1 {
            self.apply();
        }
    }

    pub fn remove(&mut self, note: NoteId) {
        if self.lingering.remove(&note) && self.lingering.len() == FILES_WITHOUT_LIMIT_MAX {
            self.apply();
        }
    }

    pub fn expect_stores_to_twins(&mut self, are_expected: bool) {
        if std::mem::replace(&mut self.expects_stores_to_twins, are_expected) != are_expected {
            self.apply();
        }
    }

    fn apply(&self) {
        let is_tight = self.lingering.len() > FILES_WITHOUT_LIMIT_MAX;
        let bytes_max = is_tight.then_some(HIDDEN_BYTES_MAX / (1 + self.hidden_device.iter().len()));
        let hidden =
            self.hidden_device.map_or(Ok(()), |device| match is_tight || self.expects_stores_to_twins {
                true => set(device, bytes_max).and(fs::write(device_setting(device, "strict_limit"), "1")),
                false => lift_wholly(device),
            });
        if let Err(error) = set(self.visible_device, bytes_max).and(hidden)
            && is_tight
        {
            tracing::warn!(%error, "cannot set the mount's max_bytes in /sys, so a lapse may leave old pages in mappings");
        }
    }
}

/// On a small machine the usual limit is the lower one.
fn set(device: u64, bytes_max: Option<usize>) -> io::Result<()> {
    fs::write(device_setting(device, "max_ratio"), USUAL_PERCENT)?;
    let setting = device_setting(device, "max_bytes");
    let is_lower = |&bytes: &usize| {
        fs::read_to_string(&setting)
            .is_ok_and(|usual| usual.trim().parse().is_ok_and(|usual: usize| bytes < usual))
    };
    bytes_max.filter(is_lower).map_or(Ok(()), |bytes| fs::write(&setting, bytes.to_string()))
}

pub(crate) fn lift_wholly(device: u64) -> io::Result<()> {
    fs::write(device_setting(device, "strict_limit"), "0")?;
    fs::write(device_setting(device, "max_ratio"), "100")
}
