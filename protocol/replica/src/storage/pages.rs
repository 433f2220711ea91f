//! The database's file, with a checksum on every page.
//!
//! redb verifies its own checksums only when it repairs a file. In between, a flipped bit in a key
//! or a pointer would make a name vanish without a word. So each run of pages is preceded here by
//! a page of their checksums. A power cut can part a page from its checksum, but redb never reads
//! a page whose transaction did not commit. The exception is its header, which it rewrites in place:
//! that keeps its checksum in its own sector.
//!
//! After a crash redb takes the file's length on trust, and panics if pages in use lie beyond it. So the header's
//! sector also holds a length that the file is known to have, by which a truncated file is found to be damaged.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkfs_host::disk::{File, read_with_retries};
use redb::{BackendError, StorageBackend};

use super::checksum;

const PAGE_BYTES: u64 = 4096;
const RUN_PAGES: u64 = PAGE_BYTES / 4;
const SECTOR_BYTES: usize = 512;
/// What is left of the first sector for redb, before the file's least length and a checksum.
const HEADER_BYTES: usize = CHECKED_BYTES - size_of::<u64>();
const CHECKED_BYTES: usize = SECTOR_BYTES - size_of::<u32>();

#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    file: Arc<dyn File>,
    closed: AtomicBool,
    size: AtomicU64,
    /// A length below which no power cut can take the file.
    durable_size: AtomicU64,
    /// A bit for each page that this process has read or written, and that so must match its
    /// checksum. It is held during writes, so that a scrub never sees half of one.
    known: Mutex<Vec<u64>>,
    last_header: Mutex<Vec<u8>>,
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
        // That is no fault of the disk. Taken for damage, it would have every node set its metadata aside.
        return Err(io::Error::other("redb has accessed a part of a page, which this build does not expect"));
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

fn mark(known: &mut Vec<u64>, offset: u64, len: usize) {
    for page in (offset / PAGE_BYTES..).take(len / PAGE_BYTES as usize) {
        known.resize(known.len().max(page as usize / 64 + 1), 0);
        known[page as usize / 64] |= 1 << (page % 64);
    }
}

fn damage(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// A sector that cannot be read is damage like any other. A lack of memory is not the disk's fault.
pub fn read_or_report_damage(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    read_with_retries(file, offset, buffer).map_err(|error| match error.kind() {
        io::ErrorKind::OutOfMemory => error,
        _ => damage(&format!("it cannot be read: {error}")),
    })
}

fn read_pages(file: &dyn File, offset: u64, out: &mut [u8]) -> io::Result<()> {
    for stretch in stretches(offset, out.len())? {
        let pages = &mut out[stretch.within];
        let mut stored = vec![0; pages.len() / PAGE_BYTES as usize * 4];
        read_or_report_damage(file, stretch.at, pages)?;
        read_or_report_damage(file, stretch.checksums_at, &mut stored)?;
        if stored != checksums(pages) {
            return Err(damage("a page of the database fails its checksum"));
        }
    }
    Ok(())
}

/// Returns redb's header, and the file's least length.
fn read_header(file: &dyn File) -> io::Result<([u8; HEADER_BYTES], u64)> {
    let mut sector = [0; SECTOR_BYTES];
    read_or_report_damage(file, place(0), &mut sector)?;
    let checked = &sector[..CHECKED_BYTES];
    if !is_header(&sector) && sector.iter().any(|&byte| byte != 0) {
        return Err(damage("the database's header fails its checksum"));
    }
    let least_size = u64::from_le_bytes(std::array::from_fn(|at| checked[HEADER_BYTES + at]));
    Ok((std::array::from_fn(|at| checked[at]), least_size))
}

/// Has the page cache give the device its own copy of some bytes. Nothing else may write them meanwhile.
pub fn write_anew(file: &dyn File, offset: u64, len: usize) -> io::Result<()> {
    let mut bytes = vec![0; len];
    file.read_at(offset, &mut bytes)?;
    tracing::warn!(offset, len, "metadata is damaged on the disk, and is being written anew from memory");
    file.write_at(offset, &[&bytes])
}

fn is_header(sector: &[u8]) -> bool {
    sector.len() == SECTOR_BYTES
        && checksum(&sector[..CHECKED_BYTES]).to_le_bytes() == sector[CHECKED_BYTES..]
}

/// Makes a garbled header, or sector of checksums, anew. Returns whether it has used `spare_header`.
///
/// Such a sector is told from a garbled page by matching none of its pages. Only redb's own checksums then vouch for those.
pub fn mend(file: &dyn File, spare_header: &[u8]) -> io::Result<bool> {
    const SECTOR_PAGES: usize = SECTOR_BYTES / size_of::<u32>();
    let file_pages = file.size()? / PAGE_BYTES;
    let len = (file_pages - file_pages.div_ceil(RUN_PAGES + 1)) * PAGE_BYTES;
    for offset in (0..len).step_by(SECTOR_PAGES * PAGE_BYTES as usize) {
        let mut pages = vec![0; (SECTOR_PAGES * PAGE_BYTES as usize).min((len - offset) as usize)];
        for stretch in stretches(offset, pages.len())? {
            file.read_at(stretch.at, &mut pages)?;
            let (right, mut stored) = (checksums(&pages), [0; SECTOR_BYTES]);
            file.read_at(stretch.checksums_at, &mut stored)?;
            if right.as_chunks::<4>().0.iter().zip(stored.as_chunks::<4>().0).all(|(one, other)| one != other)
            {
                file.write_at(stretch.checksums_at, &[&right])?;
            }
        }
    }
    let mut header = [0; SECTOR_BYTES];
    let is_replaced = len > 0
        && file.read_at(place(0), &mut header).is_ok()
        && !is_header(&header)
        && is_header(spare_header);
    if is_replaced {
        file.write_at(place(0), &[spare_header])?;
    }
    Ok(is_replaced)
}

impl Pages {
    /// Fails if the file is shorter than it was left.
    pub fn open(file: Arc<dyn File>) -> io::Result<Pages> {
        let (size, durable_size, known) = (file.size()?, AtomicU64::new(0), Mutex::default());
        let pages = Pages(Arc::new(Shared {
            file,
            closed: false.into(),
            size: size.into(),
            durable_size,
            known,
            last_header: Mutex::default(),
        }));
        if size >= place(0) + SECTOR_BYTES as u64 {
            let (_, least_size) = read_header(pages.file()?)?;
            if size < least_size {
                return Err(damage("the database has been truncated"));
            }
            pages.0.durable_size.store(least_size, Ordering::Relaxed);
        }
        Ok(pages)
    }

    pub fn used_bytes(&self) -> io::Result<u64> {
        self.file()?.used_bytes()
    }

    /// The sector that this process has last written there.
    pub fn last_header(&self) -> Vec<u8> {
        self.0.last_header.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// A node that is stopping must not write from a destructor, as redb would.
    pub fn close(&self) {
        self.0.closed.store(true, Ordering::Relaxed);
    }

    /// Reads again, from the device, the known pages in the `group`th sixty-four of them. Returns false if there is no such
    /// group. Those that are sound only in the page cache are written anew.
    pub fn verify(&self, group: usize) -> io::Result<bool> {
        let Some(bits) = self.known().get(group).copied() else { return Ok(false) };
        let pages = |bits: u64| {
            Vec::from_iter((0..64).filter(|bit| bits >> bit & 1 == 1).map(|bit| group as u64 * 64 + bit))
        };
        let (cache, device) = (self.file()?, self.0.file.clone().past_cache());
        let is_sound = |run: &[u64]| {
            read_pages(&*device, run[0] * PAGE_BYTES, &mut vec![0; run.len() * PAGE_BYTES as usize]).is_ok()
        };
        let is_header_sound = || group > 0 || read_header(&*device).is_ok();
        if is_header_sound() && pages(bits).chunk_by(|a, b| a + 1 == *b).all(is_sound) {
            return Ok(true);
        }
        // Nobody had to wait for the device so far, and so a page that was being written has looked damaged too.
        let known = self.known();
        if !is_header_sound() {
            read_header(cache)?;
            write_anew(cache, place(0), SECTOR_BYTES)?;
        }
        for page in pages(known.get(group).copied().unwrap_or(0)).into_iter().filter(|&it| !is_sound(&[it])) {
            read_pages(cache, page * PAGE_BYTES, &mut [0; PAGE_BYTES as usize])?;
            for stretch in stretches(page * PAGE_BYTES, PAGE_BYTES as usize)? {
                write_anew(cache, stretch.at, PAGE_BYTES as usize)?;
                write_anew(cache, stretch.checksums_at, size_of::<u32>())?;
            }
        }
        Ok(true)
    }

    fn known(&self) -> MutexGuard<'_, Vec<u64>> {
        self.0.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn file(&self) -> io::Result<&dyn File> {
        if self.0.closed.load(Ordering::Relaxed) {
            Err(io::Error::other("closed"))
        } else {
            Ok(&*self.0.file)
        }
    }

    fn write_header(&self, header: &[u8]) -> io::Result<()> {
        let mut sector = [0; SECTOR_BYTES];
        let (checked, sum) = sector.split_at_mut(CHECKED_BYTES);
        checked[..header.len()].copy_from_slice(header);
        checked[HEADER_BYTES..].copy_from_slice(&self.0.durable_size.load(Ordering::Relaxed).to_le_bytes());
        sum.copy_from_slice(&checksum(checked).to_le_bytes());
        *self.0.last_header.lock().unwrap_or_else(PoisonError::into_inner) = sector.into();
        // In one piece: a write of several may fail between them.
        self.file()?.write_at(place(0), &[&sector])
    }
}

impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        let pages = self.file()?.size()? / PAGE_BYTES;
        Ok((pages - pages.div_ceil(RUN_PAGES + 1)) * PAGE_BYTES)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let (pages, mut known) = (len.div_ceil(PAGE_BYTES), self.known());
        known.truncate(pages.div_ceil(64) as usize);
        if let Some(bits) = known.get_mut(pages as usize / 64) {
            *bits &= (1 << (pages % 64)) - 1;
        }
        let size = (pages + pages.div_ceil(RUN_PAGES)) * PAGE_BYTES;
        // The header must durably allow a shorter file before the file becomes so.
        if self.0.durable_size.fetch_min(size, Ordering::Relaxed) > size {
            self.write_header(&read_header(self.file()?)?.0)?;
            self.file()?.sync()?;
        }
        self.file()?.set_size(size)?;
        self.0.size.store(size, Ordering::Relaxed);
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if offset == 0 && out.len() <= HEADER_BYTES {
            out.copy_from_slice(&read_header(self.file()?)?.0[..out.len()]);
            return Ok(());
        }
        read_pages(self.file()?, offset, out)?;
        // A reader must not wait for a write. A page that is missed here is only not scrubbed while cached.
        if let Ok(mut known) = self.0.known.try_lock() {
            mark(&mut known, offset, out.len());
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut known = self.known();
        if offset == 0 && data.len() <= HEADER_BYTES {
            return Ok(self.write_header(data)?);
        }
        for stretch in stretches(offset, data.len())? {
            let pages = &data[stretch.within];
            self.file()?.write_at(stretch.at, &[pages])?;
            self.file()?.write_at(stretch.checksums_at, &[&checksums(pages)])?;
        }
        mark(&mut known, offset, data.len());
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file()?.sync()?;
        self.0.durable_size.store(self.0.size.load(Ordering::Relaxed), Ordering::Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::OpenError;
    use super::*;

    #[test]
    fn an_access_that_redb_is_not_known_to_make_is_no_damage() {
        let Err(error) = stretches(PAGE_BYTES, 100) else { panic!("it was allowed") };
        assert!(matches!(OpenError::from(redb::Error::Io(error)), OpenError::Io(_)));
    }
}
