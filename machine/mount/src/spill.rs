//! A file with no name, for the bytes of writes that wait beyond their user's share of memory.
//!
//! It is not in the data directory, whose disk the keeper must not keep busy. Every step here may wait for the disk.

mod backlog;

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use crc_fast::CrcAlgorithm;
use larkfs_base::Bytes;
use larkfs_vfs::DiskJob;
use rustix::fs::{FallocateFlags, fallocate};

pub(crate) use self::backlog::{Backlog, Unspilled};
use crate::wire::WRITE_BYTES_MAX;

const DIRECTORY: &str = "/var/tmp";
/// The file has a place for each write, and is sparse. A place comes round again after so many.
const PLACES: u64 = 1 << 20;

pub(crate) struct SpillFile(pub File);

/// The bytes of one write.
#[derive(Clone, Copy)]
pub(crate) struct Spilled {
    pub number: u64,
    pub len: usize,
    pub checksum: u64,
}

impl SpillFile {
    /// On a machine that has no such directory to write in, it is always full.
    pub fn create() -> io::Result<Arc<SpillFile>> {
        let mut options = File::options();
        options.read(true).write(true).mode(0o600);
        let file = options.clone().custom_flags(libc::O_TMPFILE).open(DIRECTORY).or_else(|error| {
            tracing::warn!(%error, "cannot write in {DIRECTORY}, so hundreds of waiting writes may give ENOMEM");
            options.open("/dev/full")
        });
        Ok(Arc::new(SpillFile(file?)))
    }

    pub fn put(&self, number: u64, bytes: &[u8]) -> Option<Spilled> {
        self.0.write_all_at(bytes, offset(number)).inspect_err(|_| self.free(number)).ok()?;
        Some(Spilled { number, len: bytes.len(), checksum: checksum(bytes) })
    }

    /// The place is freed when the job has run, or is dropped.
    pub fn take(self: Arc<Self>, spilled: Spilled) -> DiskJob<Bytes> {
        let file = scopeguard::guard(self, move |file| file.free(spilled.number));
        Box::new(move || {
            let mut bytes = vec![0; spilled.len];
            file.0.read_exact_at(&mut bytes, offset(spilled.number)).ok()?;
            (checksum(&bytes) == spilled.checksum).then(|| bytes.into())
        })
    }

    fn free(&self, number: u64) {
        punch(&self.0, offset(number), WRITE_BYTES_MAX);
    }
}

pub(crate) fn punch(file: &File, offset: u64, len: usize) {
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _or_it_is_used_again = fallocate(file, hole, offset, len as u64);
}

fn offset(number: u64) -> u64 {
    number % PLACES * WRITE_BYTES_MAX as u64
}

fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spilled_bytes_come_back_once_and_only_unchanged() {
        let file = SpillFile::create().unwrap();
        let [kept, overwritten] = [1, 2].map(|number| file.put(number, b"scene").unwrap());
        file.put(2 + PLACES, b"other").unwrap();
        assert_eq!(file.clone().take(overwritten)(), None);
        assert_eq!(file.clone().take(kept)().as_deref(), Some(&b"scene"[..]));
        assert_eq!(file.take(kept)(), None);
    }
}
