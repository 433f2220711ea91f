//! Where a node lives on its machine. The chair goes by it to tell which nodes are one machine with different disks.

use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lodging {
    hardware: Option<u64>,
    directory: u64,
    mount_depth: usize,
    source_depth: usize,
}

impl Lodging {
    /// `hardware` is an id that outlasts a new image, if the machine has one. `directory` is the data directory's path, and
    /// the first `mount_depth` names in it are the mount point of its file system.
    pub fn new(hardware: Option<&str>, directory: &[u8], mount_depth: usize) -> Lodging {
        let hash = |bytes: &[u8]| checksum(CrcAlgorithm::Crc64Nvme, bytes);
        Lodging {
            hardware: hardware.map(|id| hash(id.as_bytes())),
            directory: hash(directory),
            mount_depth,
            source_depth: 0,
        }
    }

    /// For a bind mount of a directory that lies `source_depth` names below the root of its file system.
    pub fn bound_from(self, source_depth: usize) -> Lodging {
        Lodging { source_depth, ..self }
    }

    pub(crate) fn is_on_other_hardware(self, other: Lodging) -> bool {
        self.hardware.zip(other.hardware).is_some_and(|(own, other)| own != other)
    }

    pub(crate) fn is_surely_in_place_of(self, other: Lodging) -> bool {
        self.hardware.is_some() && self.hardware == other.hardware && self.directory == other.directory
    }

    /// Whether mounting the disk of `other`, on the same machine, would hide this directory. A container has the same mount
    /// point either way. But if its host lacks the disk, what is bound there lies deeper in its file system.
    pub(crate) fn is_beneath(self, other: Lodging) -> bool {
        let is_bound_from_deeper =
            self.mount_depth == other.mount_depth && self.source_depth > other.source_depth;
        self.directory == other.directory && (self.mount_depth < other.mount_depth || is_bound_from_deeper)
    }
}
