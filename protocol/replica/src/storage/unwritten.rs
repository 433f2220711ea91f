//! A disk whose writes stay in memory, because redb cannot open a file without writing to it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkfs_host::disk::{Disk, DiskSpace, File, Provenance};

const PAGE_BYTES: usize = 4096;

/// Its names never change, and each opening of a file sees only its own writes.
pub struct Unwritten<'a>(pub &'a dyn Disk);

impl Unwritten<'_> {
    /// The real file is read by way of `filter`.
    pub fn open_through(
        &self,
        name: &str,
        filter: fn(Arc<dyn File>) -> Arc<dyn File>,
    ) -> io::Result<Arc<dyn File>> {
        let base =
            self.list()?.iter().any(|it| it == name).then(|| self.0.open(name).map(filter)).transpose()?;
        let size = base.as_ref().map_or(Ok(0), |file| file.size())?;
        Ok(Arc::new(Overlay(Mutex::new(Pages { base, base_size: size, size, written: BTreeMap::new() }))))
    }
}

impl Disk for Unwritten<'_> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_through(name, |file| file)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }

    fn space(&self) -> io::Result<DiskSpace> {
        self.0.space()
    }

    fn provenance(&self, _: &[&str]) -> io::Result<Provenance> {
        Ok(Provenance::Original)
    }

    fn claim(&self, _: &[&str]) -> io::Result<()> {
        Ok(())
    }
}

struct Overlay(Mutex<Pages>);

struct Pages {
    base: Option<Arc<dyn File>>,
    /// How much of the base has never been cut off.
    base_size: u64,
    size: u64,
    written: BTreeMap<u64, Box<[u8; PAGE_BYTES]>>,
}

/// Each page that a range touches: its offset, and where the part lies in the page and in the range.
fn parts(offset: u64, len: usize) -> impl Iterator<Item = (u64, usize, std::ops::Range<usize>)> {
    let end = offset + len as u64;
    (offset - offset % PAGE_BYTES as u64..end).step_by(PAGE_BYTES).map(move |page| {
        let (from, to) = (page.max(offset), end.min(page + PAGE_BYTES as u64));
        (page, (from - page) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

impl Pages {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let in_base = self.base_size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        if let Some(base) = self.base.as_ref().filter(|_| in_base > 0) {
            base.read_at(offset, &mut buffer[..in_base])?;
        }
        buffer[in_base..].fill(0);
        for (page, at, part) in parts(offset, buffer.len()) {
            if let Some(page) = self.written.get(&page) {
                buffer[part.clone()].copy_from_slice(&page[at..][..part.len()]);
            }
        }
        Ok(())
    }
}

impl Overlay {
    fn pages(&self) -> MutexGuard<'_, Pages> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl File for Overlay {
    fn size(&self) -> io::Result<u64> {
        Ok(self.pages().size)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.size()
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let mut pages = self.pages();
        (pages.size, pages.base_size) = (size, pages.base_size.min(size));
        pages.written.split_off(&size);
        if let Some((offset, last)) = pages.written.iter_mut().next_back() {
            last.iter_mut().skip((size - offset) as usize).for_each(|byte| *byte = 0);
        }
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let pages = self.pages();
        match offset + buffer.len() as u64 <= pages.size {
            true => pages.read(offset, buffer),
            false => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }

    fn is_in_memory(&self, _: u64) -> bool {
        false
    }

    fn past_cache(self: Arc<Self>) -> Arc<dyn File> {
        self
    }

    fn write_at(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let (mut pages, bytes) = (self.pages(), pieces.concat());
        for (start, at, part) in parts(offset, bytes.len()) {
            let mut page = Box::new([0; PAGE_BYTES]);
            pages.read(start, &mut *page)?;
            page[at..][..part.len()].copy_from_slice(&bytes[part]);
            pages.written.insert(start, page);
        }
        pages.size = pages.size.max(offset + bytes.len() as u64);
        Ok(())
    }

    fn punch_hole(&self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
