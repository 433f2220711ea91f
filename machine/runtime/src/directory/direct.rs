//! Reading from the device itself, so that a scrub sees damage which the page cache hides.
//!
//! To drop the cached pages first would evict what the node serves from, and throw away what may be the last sound copy.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

/// Of a direct read's offset, length and memory. No common device asks for more.
const ALIGNMENT: usize = 4096;

/// Fills all of `buffer`, or fails. A file system that has no direct reads is read as usual.
pub fn read_at(file: &fs::File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    // The flag belongs to the open file, which others are reading through the cache.
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let direct = fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
    match direct.ok().map(|direct| read_aligned(&direct, offset, buffer)) {
        Some(read) if !read.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidInput) => read,
        _ => file.read_exact_at(buffer, offset),
    }
}

fn read_aligned(direct: &fs::File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let skipped = (offset % ALIGNMENT as u64) as usize;
    let (start, wanted) = (offset - skipped as u64, skipped + buffer.len());
    let mut memory = vec![0; wanted.next_multiple_of(ALIGNMENT) + ALIGNMENT];
    let slack = memory.as_ptr().align_offset(ALIGNMENT);
    let (blocks, mut filled) = (&mut memory[slack..][..wanted.next_multiple_of(ALIGNMENT)], 0);
    while filled < wanted {
        match direct.read_at(&mut blocks[filled..], start + filled as u64) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => filled += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    buffer.copy_from_slice(&blocks[skipped..wanted]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_reads_as_it_was_written_and_none_beyond_the_end() {
        let (file, bytes) =
            (tempfile::tempfile().unwrap(), Vec::from_iter((0..10_000).map(|it| (it % 251) as u8)));
        file.write_all_at(&bytes, 0).unwrap();
        for range in [0..0, 0..4096, 1..2, 4095..4097, 5000..10_000, 0..10_000] {
            let mut found = vec![0; range.len()];
            read_at(&file, range.start as u64, &mut found).unwrap();
            assert_eq!(found, bytes[range]);
        }
        for offset in [9999, 10_000, 20_000] {
            assert_eq!(read_at(&file, offset, &mut [0; 2]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
    }
}
