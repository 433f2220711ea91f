//! Extent maps: publishing writes at byte granularity, and making holes.

use std::ops::Range;

use larkfs_base::{Ino, Timestamp};
use larkfs_meta::{Attr, Data, Extent, FILE_BYTES_MAX, INLINE_BYTES_MAX, Refusal, Write};

use crate::inodes::check_is_file;
use crate::{Draft, keys};

impl Draft<'_> {
    pub fn commit_writes(&mut self, ino: Ino, writes: &[Write], mtime: Timestamp) -> Result<Attr, Refusal> {
        let mut attr = self.load_attr(ino)?;
        check_is_file(&attr)?;
        // Before any extent goes, or a segment that this touches could pass for one just admitted.
        for write in writes {
            match write {
                Write::At(_, Data::Stored(span)) | Write::Append(Data::Stored(span)) => self.admit(*span)?,
                _ => {}
            }
        }
        self.clear_all(&mut attr);
        for (index, write) in writes.iter().enumerate() {
            match write {
                Write::At(offset, data) => self.place(&mut attr, *offset, data)?,
                Write::Append(data) => {
                    let end = attr.size;
                    self.place(&mut attr, end, data)?;
                }
                // As `fallocate` sends it.
                Write::Punch(range) if matches!(writes[index + 1..], [] | [Write::GrowTo(_)]) => {
                    self.make_hole(&mut attr, range.clone())
                }
                Write::Punch(range) => attr.stored_bytes -= self.punch(ino, range.clone()),
                Write::GrowTo(size) if *size > FILE_BYTES_MAX => return Err(Refusal::FileTooLarge),
                Write::GrowTo(size) => attr.size = attr.size.max(*size),
            }
        }
        attr.mtime = mtime;
        self.store_attr(&mut attr);
        Ok(attr)
    }

    fn place(&mut self, attr: &mut Attr, offset: u64, data: &Data) -> Result<(), Refusal> {
        let extent = Extent { offset, data: data.clone() };
        match data {
            _ if extent.end() > FILE_BYTES_MAX => return Err(Refusal::FileTooLarge),
            _ if data.is_empty() => return Ok(()),
            Data::Inline(bytes) if bytes.len() > INLINE_BYTES_MAX => return Err(Refusal::Invalid),
            Data::Stored(span) if !self.state().pieces(*span).is_empty() => return Err(Refusal::Invalid),
            _ => {}
        }
        attr.stored_bytes -= self.punch(attr.ino, offset..extent.end().min(attr.size));
        attr.stored_bytes += data.len();
        attr.size = attr.size.max(extent.end());
        self.add_extent(attr.ino, &extent);
        Ok(())
    }

    /// Makes `range` a hole, and returns how much of it was not one already.
    pub(crate) fn punch(&mut self, ino: Ino, range: Range<u64>) -> u64 {
        if range.is_empty() {
            return 0;
        }
        let first = keys::extent(ino, range.start).successor();
        let mut punched = 0;
        for extent in self.state().scan_while(first, |extent| extent.offset < range.end) {
            self.remove_extent(ino, &extent);
            punched += extent.data.len();
            for rest in [extent.clip(0..range.start), extent.clip(range.end..u64::MAX)].iter().flatten() {
                self.add_extent(ino, rest);
                punched -= rest.data.len();
            }
        }
        punched
    }

    pub(crate) fn add_extent(&mut self, ino: Ino, extent: &Extent) {
        self.put(keys::extent(ino, extent.end()), extent);
        if let Data::Stored(span) = extent.data {
            self.point_to(span, ino, extent.offset);
        }
    }

    pub(crate) fn remove_extent(&mut self, ino: Ino, extent: &Extent) {
        self.delete(keys::extent(ino, extent.end()));
        if let Data::Stored(span) = extent.data {
            self.stop_pointing_to(span);
        }
    }
}
