//! The yardstick for reading a file again: a FUSE file system that only copies one file out of memory.
//!
//! `bare MOUNT` serves `MOUNT/file`, and an empty `MOUNT/dir`, until it is unmounted. With a second
//! argument it also bumps the kernel's epoch every that many milliseconds (see journal/mount.md).

use std::ffi::OsStr;
use std::time::{Duration, UNIX_EPOCH};
use std::{env, io, thread};

use fuser::*;

const FILE_BYTES: usize = 256 << 20;
const FILE: INodeNo = INodeNo(2);
const DIR: INodeNo = INodeNo(3);
const TIMEOUT: Duration = Duration::from_secs(1);

struct Bare(Vec<u8>);

fn attr(ino: INodeNo) -> FileAttr {
    FileAttr {
        ino,
        size: FILE_BYTES as u64,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: if ino == FILE { FileType::RegularFile } else { FileType::Directory },
        perm: 0o555,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: 4096,
        flags: 0,
    }
}

impl Filesystem for Bare {
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match name.to_str() {
            Some("file") => reply.entry(&TIMEOUT, &attr(FILE), Generation(0)),
            Some("dir") => reply.entry(&TIMEOUT, &attr(DIR), Generation(0)),
            _ => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&TIMEOUT, &attr(ino));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let rest = self.0.get(offset as usize..).unwrap_or_default();
        reply.data(&rest[..rest.len().min(size as usize)]);
    }
}

fn main() -> io::Result<()> {
    let dir = env::args().nth(1).ok_or_else(|| io::Error::other("usage: bare MOUNT [MILLISECONDS]"))?;
    let mut config = Config::default();
    config.n_threads = Some(4);
    let session = Session::new(Bare(vec![1; FILE_BYTES]), dir, &config)?;
    if let Some(period) = env::args().nth(2) {
        let (notifier, period) = (session.notifier(), period.parse().map_err(io::Error::other)?);
        thread::spawn(move || {
            while notifier.inc_epoch().is_ok() {
                thread::sleep(Duration::from_millis(period));
            }
        });
    }
    session.run()
}
