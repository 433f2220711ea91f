//! A node's data directory. These calls block, and so belong in [`Host::blocking`](crate::Host::blocking).
//!
//! A power cut may lose, or tear at any 512-byte boundary, whatever was not synced. A file's
//! creation, renaming and removal are durable only after [`Disk::sync_names`].

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The meter that counts failed reads, writes and syncs, but not those that failed for want of space. A node whose
/// count keeps rising reports its disk as failing.
pub const ERRORS_METER: &str = "disk_errors";

/// The file that holds a node's fragments.
pub const FRAGMENTS: &str = "fragments";
/// An empty file, which says that [`FRAGMENTS`] may be a copy and has not been read through since. The node's metadata shows
/// that, and is claimed long before.
pub const COPY_MARK: &str = "fragments.check";

/// Whether a call failed only because the disk is full.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// One flat directory.
pub trait Disk: Send + Sync {
    /// Opens a file, creating it empty if need be.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// All names, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Replaces `to` atomically.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
    /// Of the file system that holds the directory, which others may fill too.
    fn space(&self) -> io::Result<DiskSpace>;
    /// Whether these files show signs of having been put back from a copy since they were claimed. Not every
    /// copy does.
    fn provenance(&self, names: &[&str]) -> io::Result<Provenance>;
    /// Whether [`Disk::provenance`] would say that they are a copy. A disk that writes a note there must write none here.
    fn shows_copy(&self, names: &[&str]) -> io::Result<bool> {
        Ok(self.provenance(names)? == Provenance::Copy)
    }
    /// Durably takes these files for the originals.
    fn claim(&self, names: &[&str]) -> io::Result<()>;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Provenance {
    Original,
    Copy,
    /// An operator says that the files are up to date, and they have just been claimed. They may well be a copy.
    Vouched,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// By how much a node's metadata may grow. The default is no limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataRoom {
    /// Before the node would pass its configured capacity.
    pub in_capacity_bytes: u64,
    /// Before its disk, which other programs may be filling too, would be nearly full.
    pub on_disk_bytes: u64,
    /// What a copy that will make it smaller may take beyond `in_capacity_bytes`. Only its own node needs to know.
    #[serde(skip)]
    pub lendable_bytes: u64,
}

impl Default for MetadataRoom {
    fn default() -> MetadataRoom {
        MetadataRoom { in_capacity_bytes: u64::MAX, on_disk_bytes: u64::MAX, lendable_bytes: 0 }
    }
}

pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// What it takes of the disk, which is less than its size if it has holes.
    fn used_bytes(&self) -> io::Result<u64>;
    fn set_size(&self, size: u64) -> io::Result<()>;
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Whether the byte at `offset` seems to be in the kernel's page cache. It is only a hint.
    fn is_in_memory(&self, offset: u64) -> bool;
    /// The same file, but its reads go to the device. They neither use the page cache nor change what is in it.
    fn past_cache(self: Arc<Self>) -> Arc<dyn File>;
    /// Writes all of `pieces` end to end, or fails.
    fn write_at(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()>;
    /// Gives a range's space back. It then reads as zeros.
    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()>;
    /// After a failure, unsynced writes may be lost even if a later call succeeds.
    fn sync(&self) -> io::Result<()>;
}

/// How often a read must fail before the bytes count as lost. Giving bytes up cannot be undone, and a loose cable
/// fails some reads only.
const READ_TRIES: usize = 8;

/// Like [`File::read_at`], for a caller that will treat a failure as a bad sector.
pub fn read_with_retries(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    (1..READ_TRIES)
        .fold(file.read_at(offset, buffer), |last, _| last.or_else(|_| file.read_at(offset, buffer)))
}

/// Before Linux writes a part of a page that it has not cached, it reads the rest. So only a write of the whole page succeeds
/// over a bad sector, and makes the disk replace it.
pub const PAGE_BYTES: usize = 4096;

/// Writes `bytes` at `offset`. `before` is what their first page has in front of them, and their last has nothing of value
/// behind them. So if a bad sector is in the way, it can be written over whole.
pub fn write_over_bad_sectors(file: &dyn File, offset: u64, before: &[u8], bytes: &[u8]) -> io::Result<()> {
    match file.write_at(offset, &[bytes]) {
        Err(error) if !is_full(&error) => {
            let (start, end) = (offset - before.len() as u64, offset + bytes.len() as u64);
            let mut pages = [before, bytes].concat();
            pages.resize((end.next_multiple_of(PAGE_BYTES as u64) - start) as usize, 0);
            file.write_at(start, &[&pages])
        }
        written => written,
    }
}

/// Replaces what a small file begins with. Its reader must not mind zeros after that.
pub fn overwrite(file: &dyn File, bytes: &[u8]) -> io::Result<()> {
    write_over_bad_sectors(file, 0, &[], bytes)
}
