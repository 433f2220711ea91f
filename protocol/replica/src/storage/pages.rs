//! The database's file, with a checksum on every page.
//!
//! redb verifies its own checksums only when it repairs a file. In between, a flipped bit in a key
//! or a pointer would make a name vanish without a word. So each run of pages is preceded here by
//! a page of their checksums. A power cut can part a page from its checksum, but redb never reads
//! a page whose transaction did not commit. The exception is its header, which it rewrites in place:
//! that keeps its checksum in its own sector.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use larkfs_host::disk::File;
use redb::{BackendError, StorageBackend};

use super::checksum;

const PAGE_BYTES: u64 = 4096;
const RUN_PAGES: u64 = PAGE_BYTES / 4;
const HEADER_BYTES: usize = 508;

pub struct Pages {
    pub file: Arc<dyn File>,
    /// A node that is stopping must not write from a destructor, as redb would.
    pub closed: Arc<AtomicBool>,
}

impl std::fmt::Debug for Pages {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Pages")
    }
}

/// Pages that lie together in the file, and their checksums.
struct Stretch {
    within: std::ops::Range<usize>,
    at: u64,
    checksums_at: u64,
}

fn place(page: u64) -> u64 {
    (page + page / RUN_PAGES + 1) * PAGE_BYTES
}

fn stretches(offset: u64, len: usize) -> io::Result<impl Iterator<Item = Stretch>> {
    if !offset.is_multiple_of(PAGE_BYTES) || !(len as u64).is_multiple_of(PAGE_BYTES) {
        return Err(damage("an access that is not whole pages"));
    }
    let first = offset / PAGE_BYTES;
    let end = first + len as u64 / PAGE_BYTES;
    Ok((first / RUN_PAGES..end.div_ceil(RUN_PAGES)).map(move |run| {
        let (from, to) = (first.max(run * RUN_PAGES), end.min((run + 1) * RUN_PAGES));
        Stretch {
            within: ((from - first) * PAGE_BYTES) as usize..((to - first) * PAGE_BYTES) as usize,
            at: place(from),
            checksums_at: run * (RUN_PAGES + 1) * PAGE_BYTES + from % RUN_PAGES * 4,
        }
    }))
}

fn checksums(pages: &[u8]) -> Vec<u8> {
    pages.chunks(PAGE_BYTES as usize).flat_map(|page| checksum(page).to_le_bytes()).collect()
}

fn damage(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

impl Pages {
    fn file(&self) -> io::Result<&dyn File> {
        if self.closed.load(Ordering::Relaxed) { Err(io::Error::other("closed")) } else { Ok(&*self.file) }
    }

    fn read_header(&self) -> io::Result<[u8; HEADER_BYTES + 4]> {
        let mut sector = [0; HEADER_BYTES + 4];
        self.file()?.read_at(place(0), &mut sector)?;
        let (header, sum) = sector.split_at(HEADER_BYTES);
        if checksum(header).to_le_bytes() == sum || sector.iter().all(|&byte| byte == 0) {
            Ok(sector)
        } else {
            Err(damage("the database's header fails its checksum"))
        }
    }
}

impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        let pages = self.file()?.size()? / PAGE_BYTES;
        Ok((pages - pages.div_ceil(RUN_PAGES + 1)) * PAGE_BYTES)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let pages = len.div_ceil(PAGE_BYTES);
        Ok(self.file()?.set_size((pages + pages.div_ceil(RUN_PAGES)) * PAGE_BYTES)?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if offset == 0 && out.len() <= HEADER_BYTES {
            out.copy_from_slice(&self.read_header()?[..out.len()]);
            return Ok(());
        }
        for stretch in stretches(offset, out.len())? {
            let pages = &mut out[stretch.within];
            let mut stored = vec![0; pages.len() / PAGE_BYTES as usize * 4];
            self.file()?.read_at(stretch.at, pages)?;
            self.file()?.read_at(stretch.checksums_at, &mut stored)?;
            if stored != checksums(pages) {
                return Err(damage("a page of the database fails its checksum").into());
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset == 0 && data.len() <= HEADER_BYTES {
            let mut sector = [0; HEADER_BYTES + 4];
            let (header, sum) = sector.split_at_mut(HEADER_BYTES);
            header[..data.len()].copy_from_slice(data);
            sum.copy_from_slice(&checksum(header).to_le_bytes());
            // In one piece: a write of several may fail between them.
            return Ok(self.file()?.write_at(place(0), &[&sector])?);
        }
        for stretch in stretches(offset, data.len())? {
            let pages = &data[stretch.within];
            self.file()?.write_at(stretch.at, &[pages])?;
            self.file()?.write_at(stretch.checksums_at, &[&checksums(pages)])?;
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file()?.sync()?)
    }
}
