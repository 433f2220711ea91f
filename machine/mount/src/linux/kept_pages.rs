//! Keeping pages of a file in a pipe, where they can be read even after they have been dropped.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use larkfs_base::Bytes;
use larkfs_vfs::{ErrandId, Finished, KeptPages};
use rustix::fs::{Advice, fadvise};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, pipe, splice, tee};

use super::Errands;

pub(super) const PAGE_BYTES: usize = 4096;

/// Only errands may use or drop it, since its descriptor is in their table.
pub(super) struct Pipe {
    out: OwnedFd,
    /// The offset and length of each page in it.
    pages: Vec<(u64, usize)>,
}

impl Pipe {
    /// Stops at the first page that the kernel lacks.
    pub fn fill(file: &OwnedFd, offsets: &[u64]) -> io::Result<Pipe> {
        let (out, into) = pipe_for(offsets.len())?;
        fadvise(file, 0, None, Advice::Random)?;
        let take = |&offset: &u64| {
            Some((
                offset,
                splice(file, Some(&mut { offset }), &into, None, PAGE_BYTES, SpliceFlags::NONBLOCK).ok()?,
            ))
        };
        Ok(Pipe { pages: offsets.iter().rev().map_while(take).collect(), out })
    }

    fn read(&self) -> io::Result<Vec<(u64, Bytes)>> {
        let ((out, into), mut bytes) = (pipe_for(self.pages.len())?, Vec::new());
        let len = tee(&self.out, into, self.pages.len() * PAGE_BYTES, SpliceFlags::NONBLOCK)?;
        File::from(out).take(len as u64).read_to_end(&mut bytes)?;
        let mut bytes = Bytes::from(bytes);
        Ok(self.pages.iter().map(|&(offset, len)| (offset, bytes.split_to(len.min(bytes.len())))).collect())
    }
}

fn pipe_for(pages: usize) -> io::Result<(OwnedFd, OwnedFd)> {
    let ends = pipe()?;
    fcntl_setpipe_size(&ends.0, pages * rustix::param::page_size())?;
    Ok(ends)
}

pub(super) struct Kept(pub Errands, pub Option<Arc<Pipe>>);

impl KeptPages for Kept {
    fn read(&self) -> Finished<Vec<(u64, Bytes)>> {
        let pipe = self.1.clone().expect("it has not been dropped");
        self.0.run(ErrandId::OTHER, move |_| pipe.read().unwrap_or_default())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        let pipe = self.1.take();
        drop(self.0.run(ErrandId::OTHER, |_| drop(pipe)));
    }
}
