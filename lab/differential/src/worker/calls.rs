//! Turns each [`Call`] into system calls. The same code runs on the mounts and on the oracle.

use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use crc_fast::CrcAlgorithm;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use rustix::fs::{
    self, Access, Advice, AtFlags, FallocateFlags, FileType, FlockOperation, Gid, Mode, OFlags, RawDir,
    RenameFlags, SeekFrom, Timespec, Timestamps, Uid, XattrFlags,
};
use rustix::io::{Errno, Result};
use rustix::process;

use super::mapping::Mapping;
use super::transfer::{self, Scratch, errno};
use crate::answer::{Answer, DirectoryEntry, Ino, Status, Time};
use crate::step::{
    Allocation, Call, Fd, Location, LockFamily, LockKind, Map, NewTime, Octal, SeekTo, XattrValue,
};

/// Linux's limit on the value of an extended attribute, and on a list of their names.
const XATTR_BYTES_MAX: usize = 64 << 10;

/// What a worker process holds between calls.
pub struct Caller {
    descriptors: BTreeMap<Fd, OwnedFd>,
    mappings: BTreeMap<Map, Mapping>,
    scratch: Scratch,
    last_data: Vec<u8>,
}

impl Caller {
    pub fn new() -> io::Result<Caller> {
        let scratch = Scratch::new()?;
        Ok(Caller { descriptors: BTreeMap::new(), mappings: BTreeMap::new(), scratch, last_data: Vec::new() })
    }

    pub fn last_data(&self) -> &[u8] {
        &self.last_data
    }

    pub fn perform(&mut self, call: &Call) -> Result<Answer> {
        let done = |()| Answer::Done;
        let count = |count: usize| Answer::Number(count as u64);
        match *call {
            Call::Open { fd, ref at, flags, mode } => self.open(fd, at, flags.get(), mode),
            Call::Close(fd) => {
                let file = self.descriptors.remove(&fd).ok_or(Errno::BADF)?;
                nix::unistd::close(file).map(done).map_err(errno)
            }
            Call::ChangeDirectory(ref at) => self.either(at, process::fchdir, process::chdir).map(done),
            Call::WorkingDirectory => Ok(text(process::getcwd(Vec::new())?.as_bytes())),

            Call::MakeDirectory { ref at, mode } => {
                fs::mkdirat(self.base(at)?, &at.path, bits(mode)).map(done)
            }
            Call::MakeNode { ref at, mode } => {
                let kind = FileType::from_raw_mode(mode.0);
                fs::mknodat(self.base(at)?, &at.path, kind, bits(mode), fs::makedev(1, 3)).map(done)
            }
            Call::Symlink { ref at, ref target } => fs::symlinkat(target, self.base(at)?, &at.path).map(done),
            Call::Link { ref from, ref to } => {
                fs::linkat(self.base(from)?, &from.path, self.base(to)?, &to.path, empty_path(from)).map(done)
            }
            Call::Rename { ref from, ref to, replace } => {
                let flags = if replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
                fs::renameat_with(self.base(from)?, &from.path, self.base(to)?, &to.path, flags).map(done)
            }
            Call::Unlink(ref at) => fs::unlinkat(self.base(at)?, &at.path, AtFlags::empty()).map(done),
            Call::RemoveDirectory(ref at) => {
                fs::unlinkat(self.base(at)?, &at.path, AtFlags::REMOVEDIR).map(done)
            }
            Call::ReadLink(ref at) => {
                Ok(text(fs::readlinkat(self.base(at)?, &at.path, Vec::new())?.as_bytes()))
            }
            Call::List { fd, buffer_bytes } => list(self.file(fd)?, buffer_bytes),

            Call::Stat { ref at, follow } => {
                let flags = if follow { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
                fs::statat(self.base(at)?, &at.path, flags | empty_path(at)).map(status)
            }
            Call::Access { ref at, rights } => {
                let rights = Access::from_bits_retain(rights.0 as _);
                fs::accessat(self.base(at)?, &at.path, rights, AtFlags::EACCESS).map(done)
            }
            Call::ChangeMode { ref at, mode } => match at.descriptor() {
                Some(fd) => fs::fchmod(self.file(fd)?, bits(mode)).map(done),
                None => fs::chmodat(self.base(at)?, &at.path, bits(mode), AtFlags::empty()).map(done),
            },
            Call::ChangeOwner { ref at, user, group } => {
                let (user, group) = (user.map(Uid::from_raw), group.map(Gid::from_raw));
                fs::chownat(self.base(at)?, &at.path, user, group, empty_path(at)).map(done)
            }
            Call::SetTimes { ref at, accessed, modified } => {
                let times =
                    Timestamps { last_access: timespec(accessed), last_modification: timespec(modified) };
                fs::utimensat(self.base(at)?, &at.path, &times, empty_path(at)).map(done)
            }
            Call::SetXattr { ref at, ref name, ref value, flags } => {
                let flags = XattrFlags::from_bits_retain(flags);
                let value = match value {
                    XattrValue::Pattern(pattern) => &pattern.bytes(),
                    XattrValue::Bytes(bytes) => bytes,
                };
                let by_path = |path| fs::setxattr(path, name, value, flags);
                self.either(at, |file| fs::fsetxattr(file, name, value, flags), by_path).map(done)
            }
            Call::GetXattr { ref at, ref name } => {
                let mut value = vec![0; XATTR_BYTES_MAX];
                let len = match at.descriptor() {
                    Some(fd) => fs::fgetxattr(self.file(fd)?, name, &mut value[..])?,
                    None => fs::getxattr(&at.path, name, &mut value[..])?,
                };
                value.truncate(len);
                Ok(self.data(value))
            }
            Call::RemoveXattr { ref at, ref name } => self
                .either(at, |file| fs::fremovexattr(file, name), |path| fs::removexattr(path, name))
                .map(done),
            Call::ListXattrs(ref at) => self.list_xattrs(at),

            Call::Read { fd, offset, len, via } => {
                self.scratch.read(self.file(fd)?, offset, len, via).map(|data| self.data(data))
            }
            Call::Write { fd, offset, data, via } => {
                self.scratch.write(self.file(fd)?, offset, &data.bytes(), via).map(count)
            }
            Call::ReadSparse(fd) => transfer::read_sparse(self.file(fd)?).map(|data| self.data(data)),
            Call::Copy { from, from_offset, to, to_offset, len } => {
                transfer::copy(self.file(from)?, from_offset, self.file(to)?, to_offset, len).map(count)
            }
            Call::Seek { fd, to } => {
                let to = match to {
                    SeekTo::Start(offset) => SeekFrom::Start(offset),
                    SeekTo::Current(distance) => SeekFrom::Current(distance),
                    SeekTo::End(distance) => SeekFrom::End(distance),
                };
                fs::seek(self.file(fd)?, to).map(Answer::Number)
            }
            Call::Truncate { ref at, size } => {
                let by_path = |path| nix::unistd::truncate(path, size.cast_signed()).map_err(errno);
                self.either(at, |file| fs::ftruncate(file, size), by_path).map(done)
            }
            Call::Allocate { fd, offset, len, how } => allocate(self.file(fd)?, offset, len, how).map(done),
            Call::Sync(fd) => fs::fsync(self.file(fd)?).map(done),
            Call::Advise { fd, will_need } => {
                let advice = if will_need { Advice::WillNeed } else { Advice::DontNeed };
                fs::fadvise(self.file(fd)?, 0, None, advice).map(done)
            }

            Call::Map { map, fd, offset, len, sharing } => {
                let mapping = Mapping::new(self.file(fd)?, offset, len, sharing)?;
                self.mappings.insert(map, mapping);
                Ok(Answer::Done)
            }
            Call::Load { map, offset, len } => {
                let mapping = self.mapping(map)?;
                self.scratch.collect(|target| mapping.load(offset, len, target)).map(|data| self.data(data))
            }
            Call::Store { map, offset, data } => {
                self.mapping(map)?.store(offset, data.len, self.scratch.holding(&data.bytes())?).map(count)
            }
            Call::SyncMap(map) => self.mapping(map)?.sync().map(done),
            Call::Unmap(map) => self.mappings.remove(&map).map(|_| Answer::Done).ok_or(Errno::BADF),

            Call::Lock { fd, family, kind, start, len } => {
                lock(self.file(fd)?, family, kind, start, len).map(done)
            }
            Call::TestLock { fd, family, kind, start, len } => {
                let mut range = lock_range(kind, start, len);
                let request = match family {
                    LockFamily::OpenFile => FcntlArg::F_OFD_GETLK(&mut range),
                    LockFamily::Process | LockFamily::Flock => FcntlArg::F_GETLK(&mut range),
                };
                fcntl(self.file(fd)?, request).map_err(errno)?;
                Ok(Answer::Conflict(i32::from(range.l_type) != libc::F_UNLCK))
            }
        }
    }

    fn open(&mut self, fd: Fd, at: &Location, flags: OFlags, mode: Octal) -> Result<Answer> {
        let file = fs::openat(self.base(at)?, &at.path, flags, bits(mode))?;
        let number = file.as_raw_fd() as u64;
        self.descriptors.insert(fd, file);
        Ok(Answer::Number(number))
    }

    fn list_xattrs(&self, at: &Location) -> Result<Answer> {
        let mut list = vec![0; XATTR_BYTES_MAX];
        let len = match at.descriptor() {
            Some(fd) => fs::flistxattr(self.file(fd)?, &mut list[..])?,
            None => fs::listxattr(&at.path, &mut list[..])?,
        };
        let mut names: Vec<&[u8]> = list[..len].split(|&byte| byte == 0).collect();
        names.sort_unstable();
        Ok(text(names.join(&b' ').trim_ascii()))
    }

    fn data(&mut self, data: Vec<u8>) -> Answer {
        self.last_data = data;
        let checksum = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &self.last_data);
        Answer::Data { len: self.last_data.len(), checksum }
    }

    fn file(&self, fd: Fd) -> Result<BorrowedFd<'_>> {
        self.descriptors.get(&fd).map(OwnedFd::as_fd).ok_or(Errno::BADF)
    }

    fn mapping(&self, map: Map) -> Result<&Mapping> {
        self.mappings.get(&map).ok_or(Errno::BADF)
    }

    fn base(&self, at: &Location) -> Result<BorrowedFd<'_>> {
        at.base.map_or(Ok(fs::CWD), |fd| self.file(fd))
    }

    /// For the calls that take a descriptor or a path, but not a path from a descriptor.
    fn either<'a>(
        &'a self,
        at: &'a Location,
        by_descriptor: impl FnOnce(BorrowedFd<'a>) -> Result<()>,
        by_path: impl FnOnce(&'a str) -> Result<()>,
    ) -> Result<()> {
        match at.descriptor() {
            Some(fd) => by_descriptor(self.file(fd)?),
            None => by_path(&at.path),
        }
    }
}

fn list(directory: BorrowedFd, buffer_bytes: usize) -> Result<Answer> {
    fs::seek(directory, SeekFrom::Start(0))?;
    let mut buffer = vec![MaybeUninit::uninit(); buffer_bytes];
    let (mut reader, mut entries) = (RawDir::new(directory, &mut buffer), Vec::new());
    loop {
        match reader.next() {
            // The C library too takes this, which a removed directory gives, for the end of the listing.
            None | Some(Err(Errno::NOENT)) => break,
            Some(Err(errno)) => return Err(errno),
            Some(Ok(entry)) => entries.push(DirectoryEntry {
                name: entry.file_name().to_string_lossy().into(),
                kind: Octal(entry.file_type().as_raw_mode()),
                ino: Ino(entry.ino()),
            }),
        }
    }
    entries.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Answer::Listing(entries))
}

fn allocate(file: BorrowedFd, offset: u64, len: u64, how: Allocation) -> Result<()> {
    let flags = match how {
        Allocation::Grow => FallocateFlags::empty(),
        Allocation::KeepSize => FallocateFlags::KEEP_SIZE,
        Allocation::PunchHole => FallocateFlags::KEEP_SIZE | FallocateFlags::PUNCH_HOLE,
        Allocation::ZeroRange => FallocateFlags::ZERO_RANGE,
    };
    match fs::fallocate(file, flags, offset, len) {
        // The oracle, a tmpfs, cannot zero a range in one call.
        Err(Errno::OPNOTSUPP)
            if how == Allocation::ZeroRange && fs::fstatfs(file)?.f_type == libc::TMPFS_MAGIC =>
        {
            allocate(file, offset, len, Allocation::PunchHole)?;
            allocate(file, offset, len, Allocation::Grow)
        }
        result => result,
    }
}

fn lock(file: BorrowedFd, family: LockFamily, kind: LockKind, start: u64, len: u64) -> Result<()> {
    let range = lock_range(kind, start, len);
    match (family, kind) {
        (LockFamily::Flock, LockKind::Shared) => fs::flock(file, FlockOperation::NonBlockingLockShared),
        (LockFamily::Flock, LockKind::Exclusive) => fs::flock(file, FlockOperation::NonBlockingLockExclusive),
        (LockFamily::Flock, LockKind::Unlock) => fs::flock(file, FlockOperation::Unlock),
        (LockFamily::Process, _) => fcntl(file, FcntlArg::F_SETLK(&range)).map(drop).map_err(errno),
        (LockFamily::OpenFile, _) => fcntl(file, FcntlArg::F_OFD_SETLK(&range)).map(drop).map_err(errno),
    }
}

fn lock_range(kind: LockKind, start: u64, len: u64) -> libc::flock {
    let kind = match kind {
        LockKind::Shared => libc::F_RDLCK,
        LockKind::Exclusive => libc::F_WRLCK,
        LockKind::Unlock => libc::F_UNLCK,
    };
    let (l_start, l_len) = (start.cast_signed(), len.cast_signed());
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start, l_len, l_pid: 0 }
}

fn status(stat: fs::Stat) -> Answer {
    Answer::Status(Status {
        ino: Ino(stat.st_ino),
        mode: Octal(stat.st_mode),
        links: stat.st_nlink as _,
        user: stat.st_uid,
        group: stat.st_gid,
        device: stat.st_rdev,
        size: stat.st_size as _,
        accessed: Time::new(stat.st_atime, stat.st_atime_nsec as _),
        modified: Time::new(stat.st_mtime, stat.st_mtime_nsec as _),
        changed: Time::new(stat.st_ctime, stat.st_ctime_nsec as _),
    })
}

fn timespec(time: NewTime) -> Timespec {
    match time {
        NewTime::Keep => Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        NewTime::Now => Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW },
        NewTime::At { seconds, nanos } => Timespec { tv_sec: seconds, tv_nsec: nanos.into() },
    }
}

fn text(bytes: &[u8]) -> Answer {
    Answer::Text(String::from_utf8_lossy(bytes).into())
}

fn bits(mode: Octal) -> Mode {
    Mode::from_raw_mode(mode.0)
}

fn empty_path(at: &Location) -> AtFlags {
    if at.path.is_empty() { AtFlags::EMPTY_PATH } else { AtFlags::empty() }
}
