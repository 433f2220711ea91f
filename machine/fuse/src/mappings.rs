//! What a process has mapped, according to `/proc`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use larkfs_base::Ino;
use rustix::fs::{AtFlags, CWD, StatxFlags};

/// The major and minor number of a mount.
pub(crate) type DeviceNumber = (u32, u32);

pub(crate) struct Mapping {
    pub addresses: Range<u64>,
    pub is_shared_for_writing: bool,
    pub device: DeviceNumber,
    pub ino: Ino,
    pub offset: u64,
    /// It is a part of a ring of io_uring.
    pub is_ring: bool,
}

/// In the order of their addresses. This may wait while a thread of the process is in `mmap` or `munmap`.
pub(crate) fn mappings(thread: u32) -> impl Iterator<Item = Mapping> {
    let lines =
        File::open(format!("/proc/{thread}/maps")).into_iter().flat_map(|it| BufReader::new(it).split(b'\n'));
    lines.map_while(Result::ok).filter_map(|line| parse(&line))
}

fn parse(line: &[u8]) -> Option<Mapping> {
    let mut fields = line.split(|&byte| byte == b' ').map(str::from_utf8);
    let mut field = || fields.next()?.ok();
    let hex = |digits| u64::from_str_radix(digits, 16).ok();
    let ((start, end), rights, offset) = (field()?.split_once('-')?, field()?, field()?);
    let ((major, minor), ino) = (field()?.split_once(':')?, field()?);
    Some(Mapping {
        addresses: hex(start)?..hex(end)?,
        is_shared_for_writing: rights.contains('w') && rights.contains('s'),
        device: (hex(major)? as u32, hex(minor)? as u32),
        ino: Ino::from_number(ino.parse().ok()?),
        offset: hex(offset)?,
        is_ring: fields.find(|it| *it != Ok("")) == Some(Ok("anon_inode:[io_uring]")),
    })
}

/// The device and the inode that a path leads to. This does not ask that inode's file system.
pub(crate) fn identify(path: &Path) -> Option<(DeviceNumber, Ino)> {
    let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some(((found.stx_dev_major, found.stx_dev_minor), Ino::from_number(found.stx_ino)))
}
