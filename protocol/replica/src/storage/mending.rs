//! Reading a store that was set aside, also past a sector that a power cut has garbled. These calls block, and write nothing.
//!
//! Three things are written in place: the end of the log, the database's header, and its pages' checksums. Each can be done
//! without. What comes out is a state that the replicas once had, though perhaps not their last. See journal/salvage.md.

use std::io;
use std::sync::Arc;

use larkfs_host::disk::{Disk, File, read_with_retries};

use super::database::Database;
use super::frames::SECTOR_BYTES;
use super::log::{Record, Step};
use super::recovery::{self, DATABASE, LOGS, Origin, Recovered, SPARE_HEADER};
use super::unwritten::Unwritten;
use super::{OpenError, frames, pages};

pub fn recover(disk: &dyn Disk) -> Result<Recovered, OpenError> {
    match recovery::recover(&Unwritten(disk), true) {
        Err(OpenError::Damaged(_)) => recover_what_is_sound(disk),
        recovered => recovered,
    }
}

fn recover_what_is_sound(disk: &dyn Disk) -> Result<Recovered, OpenError> {
    let open = |name| Unwritten(disk).open_through(name, |file| Arc::new(Forgiving(file)));
    let (file, files) = (open(DATABASE)?, [open(LOGS[0])?, open(LOGS[1])?]);
    let has_spare_header = pages::mend(&*file, &recovery::read_whole(&*open(SPARE_HEADER)?)?)?;
    let database = Database::open(file, true)?;
    let checkpoint = database.load()?;
    let contents = [recovery::read_whole(&*files[0])?, recovery::read_whole(&*files[1])?];
    let (mut records, tail) = recovery::read_log(&contents, checkpoint.summary.cut, |files, first| {
        Ok(frames::read_sound(files, first)?.0)
    })?;
    if has_spare_header {
        // It may be from before the checkpoint that has saved such a snapshot's table.
        let is_saved_snapshot = |it: &Record| matches!(it, Record::Group(_, Step::Install { initial, .. }) if initial.bytes().is_empty());
        records.truncate(records.iter().position(is_saved_snapshot).unwrap_or(records.len()));
    }
    Ok(Recovered { origin: Origin::Found, database, files, checkpoint, records, tail })
}

/// A sector that cannot be read has ones, which fail any checksum. Only [`Unwritten`] uses it, and only reads.
struct Forgiving(Arc<dyn File>);

impl File for Forgiving {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.0.used_bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.0.read_at(offset, buffer).is_err() {
            for (at, sector) in (offset..).step_by(SECTOR_BYTES).zip(buffer.chunks_mut(SECTOR_BYTES)) {
                read_with_retries(&*self.0, at, sector).unwrap_or_else(|_| sector.fill(u8::MAX));
            }
        }
        Ok(())
    }

    fn is_in_memory(&self, _: u64) -> bool {
        false
    }

    fn past_cache(self: Arc<Self>) -> Arc<dyn File> {
        self
    }

    fn set_size(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn write_at(&self, _: u64, _: &[&[u8]]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn punch_hole(&self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
