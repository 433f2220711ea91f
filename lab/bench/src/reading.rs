//! The ways in which programs read a file. Each reads all of it, and checks every byte and its length.

use std::ffi::c_void;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use crate::client::{CALL_BYTES, Client, close};
use crate::data::Content;
use crate::{Error, Result};

const TILE_BYTES: usize = 8192;
/// A renderer works on one part of a picture at a time, and so wants tiles that lie near each other.
const TILES_IN_A_RUN_MAX: u64 = 32;

/// How one program reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// From start to end, in calls of 1 MiB.
    LargeCalls,
    /// From start to end, in calls of 8 KiB, as stdio does.
    SmallCalls,
    /// From start to end through a mapping, as Blender and USD do.
    Mapping,
    /// In calls of 8 KiB, a short run of them here and a short run there, as a texture cache does.
    Tiles,
}

impl Reading {
    pub const MIX: [Reading; 4] =
        [Reading::LargeCalls, Reading::SmallCalls, Reading::Mapping, Reading::Tiles];

    pub fn name(self) -> &'static str {
        match self {
            Reading::LargeCalls => "1 MiB calls",
            Reading::SmallCalls => "8 KiB calls",
            Reading::Mapping => "mapping",
            Reading::Tiles => "tiles",
        }
    }

    pub fn load(self, client: &Client, name: &str, content: Content) -> Result<()> {
        let path = client.dir.join(name);
        let file = client.call("open", &path, || File::open(&path))?;
        self.read(client, &path, &file, content)?;
        client.call("close", &path, || close(file))
    }

    /// Reads a file that is open already.
    pub fn read(self, client: &Client, path: &Path, file: &File, content: Content) -> Result<()> {
        let call_bytes =
            if matches!(self, Reading::LargeCalls | Reading::Mapping) { CALL_BYTES } else { TILE_BYTES };
        let wrong = |offset| Error::WrongData { path: path.into(), offset };
        let mut mapping = None;
        if self == Reading::Mapping && content.size > 0 {
            // A mapping pads a short file with zeroes, so its length is checked apart.
            let size = client.call("stat", path, || file.metadata())?.len();
            if size != content.size {
                return Err(wrong(size.min(content.size)));
            }
            mapping = Some(client.call("map", path, || Mapping::new(file, size as usize))?);
        }
        let mut buffer = vec![0; call_bytes.min(content.size as usize + 1)];
        let mut check = |offset: u64| {
            let count = client.call("read", path, || match &mapping {
                Some(mapping) if offset < content.size => mapping.copy(offset as usize, &mut buffer),
                _ => file.read_at(&mut buffer, offset),
            })?;
            content.first_difference(offset, &buffer[..count]).map_or(Ok(()), |offset| Err(wrong(offset)))?;
            client.count_read(count as u64);
            Ok(count as u64)
        };
        for (mut offset, end) in self.runs(content.size) {
            while offset < end {
                offset += Some(check(offset)?).filter(|&count| count > 0).ok_or_else(|| wrong(offset))?;
            }
        }
        // Any byte that this finds is past the end, and so is wrong.
        check(content.size).map(drop)
    }

    /// The stretches of a file that are each read in order, as their starts and ends.
    fn runs(self, size: u64) -> Vec<(u64, u64)> {
        if self != Reading::Tiles {
            return vec![(0, size)];
        }
        let run_from = |start: u64| {
            let end = start + TILE_BYTES as u64 * fastrand::u64(1..=TILES_IN_A_RUN_MAX);
            (start < size).then_some((start, end.min(size)))
        };
        let mut runs = Vec::from_iter(std::iter::successors(run_from(0), |&(_, end)| run_from(end)));
        fastrand::shuffle(&mut runs);
        runs
    }
}

/// A whole file, mapped for reading.
struct Mapping {
    address: *mut c_void,
    len: usize,
}

#[allow(unsafe_code, reason = "there is no safe way to map a file")]
impl Mapping {
    fn new(file: &File, len: usize) -> io::Result<Mapping> {
        // SAFETY: the kernel chooses the address, and no reference into the mapping is ever made.
        let address =
            unsafe { mmap(std::ptr::null_mut(), len, ProtFlags::READ, MapFlags::PRIVATE, file, 0) }?;
        Ok(Mapping { address, len })
    }

    /// The kernel does the copying, so that a mount that has died gives an error instead of `SIGBUS`.
    fn copy(&self, offset: usize, buffer: &mut [u8]) -> io::Result<usize> {
        let from =
            RemoteIoVec { base: self.address.addr() + offset, len: buffer.len().min(self.len - offset) };
        Ok(process_vm_readv(Pid::this(), &mut [IoSliceMut::new(buffer)], &[from])?)
    }
}

#[allow(unsafe_code, reason = "there is no safe way to unmap a file")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: `new` made this mapping, and nothing else knows its address.
        let _ = unsafe { munmap(self.address, self.len) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_notices_a_damaged_or_resized_file() {
        let dir = tempfile::tempdir().unwrap();
        let (client, content) =
            (Client::new(dir.path().into(), std::time::Instant::now()), Content::fresh(2_500_001));
        let harms: [fn(&mut Vec<u8>); 4] =
            [|_| (), |bytes| bytes[1_700_000] ^= 1, |bytes| _ = bytes.pop(), |bytes| bytes.push(0)];
        for (number, harm) in harms.into_iter().enumerate() {
            let mut bytes = Vec::new();
            content.fill(&mut bytes);
            harm(&mut bytes);
            std::fs::write(dir.path().join("file"), bytes).unwrap();
            for way in Reading::MIX {
                match way.load(&client, "file", content) {
                    Ok(()) if number == 0 => {}
                    Err(Error::WrongData { .. }) if number > 0 => {}
                    outcome => panic!("{way:?} gave {outcome:?} after harm {number}"),
                }
            }
        }
    }
}
