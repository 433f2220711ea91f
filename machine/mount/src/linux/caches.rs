//! Calls that change or show what the kernel has cached. [`Kernel`](larkfs_vfs::Kernel) says what each means.
//!
//! All but [`expire`] can wait for the node, and so are made by errands.

use std::ffi::CStr;
use std::io::{self, IoSlice};
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::PathBuf;
use std::ptr;
use std::sync::OnceLock;

use larkfs_base::Timestamp;
use larkfs_vfs::{KernelCopy, Name, Vnode};
use rustix::fs::{
    Advice, AtFlags, FileType, Mode, OFlags, ResolveFlags, StatxFlags, chownat, fadvise, openat2, statx,
};
use rustix::param::page_size;
use zerocopy::IntoBytes;

/// Linux shortens a read of 2 GiB.
const READ_BYTES_MAX: usize = 1 << 30;
/// A sparse file could need billions.
const READS_MAX: u64 = 1 << 16;
const NOTIFY_INVAL_INODE: u32 = 2;
const NOTIFY_STORE: u32 = 4;
/// The type of a file handle that has a 64-bit node id and a generation.
const FILEID_INO64_GEN: u32 = 0x81;

/// Its path, in a node that may not open files by handle.
pub static SIDE_DOOR: OnceLock<PathBuf> = OnceLock::new();

pub fn expire(device: BorrowedFd, vnode: Vnode) -> bool {
    invalidate(device, vnode, -1, 0)
}

pub fn drop_pages(device: BorrowedFd, vnode: Vnode, bytes: Range<u64>) {
    if let Ok(start) = i64::try_from(bytes.start)
        && !bytes.is_empty()
    {
        // No length means the rest of the file.
        invalidate(device, vnode, start, i64::try_from(bytes.end).map_or(0, |end| end - start));
    }
}

fn invalidate(device: BorrowedFd, vnode: Vnode, offset: i64, len: i64) -> bool {
    let (header, body) = ([40, NOTIFY_INVAL_INODE, 0, 0], [vnode.0.cast_signed(), offset, len]);
    rustix::io::writev(device, &[IoSlice::new(header.as_bytes()), IoSlice::new(body.as_bytes())]).is_ok()
}

#[expect(unsafe_code)]
pub fn raise_size(device: BorrowedFd, vnode: Vnode, size: u64) {
    let (header, place, len) = ([41, NOTIFY_STORE, 0, 0], [vnode.0, size - 1], [1u32, 0]);
    let mut notice = [header.as_bytes(), place.as_bytes(), len.as_bytes()].concat();
    let parts = [(notice.as_mut_ptr().cast(), notice.len()), (ptr::null_mut(), 1)]
        .map(|(iov_base, iov_len)| libc::iovec { iov_base, iov_len });
    // SAFETY: the kernel only reads the parts, and reports the bad address as `EFAULT`.
    unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), 2) };
}

pub fn evict(file: BorrowedFd, bytes: &Range<u64>) -> io::Result<()> {
    // No length means the rest of the file.
    let len = NonZero::new(bytes.end - bytes.start).filter(|_| bytes.end < u64::MAX);
    Ok(fadvise(file, bytes.start - bytes.start % page_size() as u64, len, Advice::DontNeed)?)
}

/// No length means the rest of the file. Returns whether it has succeeded.
#[expect(unsafe_code)]
pub fn write_pages(file: BorrowedFd, offset: u64, len: Option<NonZero<i64>>, waits: bool) -> bool {
    let (offset, len) = (offset.cast_signed(), len.map_or(0, NonZero::get));
    let waiting =
        if waits { libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WAIT_AFTER } else { 0 };
    // SAFETY: this call has no pointer.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), offset, len, libc::SYNC_FILE_RANGE_WRITE | waiting) == 0
    }
}

/// `file` must have direct I/O. Linux looks for write-backs before it looks at the buffer, so no `READ` is ever sent.
#[expect(unsafe_code)]
pub fn await_copies(file: BorrowedFd) -> io::Result<()> {
    let size = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size;
    if size > READS_MAX * READ_BYTES_MAX as u64 {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    (0..size).step_by(READ_BYTES_MAX).try_for_each(|offset| {
        let len = (size - offset).min(READ_BYTES_MAX as u64) as usize;
        // SAFETY: nothing is mapped at the buffer's start, so the kernel writes nothing, and reports `EFAULT`.
        let count = unsafe { libc::pread(file.as_raw_fd(), ptr::null_mut(), len, offset.cast_signed()) };
        match io::Error::last_os_error() {
            error if count == -1 && error.raw_os_error() == Some(libc::EFAULT) => Ok(()),
            error => Err(error),
        }
    })
}

pub fn expire_name(vnode: Vnode) {
    let _the_kernel_may_lack_it = open(vnode, OFlags::PATH);
}

pub fn copy_of(vnode: Vnode, refreshes: bool) -> io::Result<KernelCopy> {
    let file = open(vnode, OFlags::PATH)?;
    let stat = |how| statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::BASIC_STATS);
    if refreshes {
        let _may_be_refused = stat(AtFlags::STATX_FORCE_SYNC);
    }
    let copy = stat(AtFlags::STATX_DONT_SYNC)?;
    let atime = Timestamp { seconds: copy.stx_atime.tv_sec, nanos: copy.stx_atime.tv_nsec };
    let (size, mode) = (copy.stx_size, copy.stx_mode & 0o7777);
    let is_directory = FileType::from_raw_mode(copy.stx_mode.into()).is_dir();
    Ok(KernelCopy { is_directory, size, mode, uid: copy.stx_uid, gid: copy.stx_gid, atime })
}

pub fn touch(vnode: Vnode) -> io::Result<()> {
    Ok(chownat(open(vnode, OFlags::PATH)?, "", None, None, AtFlags::EMPTY_PATH)?)
}

pub fn walk(dir: Vnode, path: &[u8]) -> io::Result<OwnedFd> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW;
    Ok(openat2(open(dir, OFlags::PATH)?, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS)?)
}

pub fn parent_of(dir: Vnode) -> Option<Vnode> {
    vnode_at(&open(dir, OFlags::PATH).ok()?, c"..")
}

/// An empty `path` stands for `dir` itself.
#[expect(unsafe_code)]
pub fn vnode_at(dir: &OwnedFd, path: &CStr) -> Option<Vnode> {
    let (mut handle, mut mount) = ([12u32, 0, 0, 0, 0], 0);
    // SAFETY: the handle is as long as it says.
    let status = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            dir.as_raw_fd(),
            path.as_ptr(),
            handle.as_mut_ptr(),
            &raw mut mount,
            libc::AT_EMPTY_PATH,
        )
    };
    (status == 0).then(|| Vnode(u64::from(handle[2]) << 32 | u64::from(handle[3])))
}

pub fn rename((dir, name): (Vnode, Name), (new_dir, new_name): (Vnode, Name)) -> io::Result<()> {
    let (dir, new_dir) = (open(dir, OFlags::PATH)?, open(new_dir, OFlags::PATH)?);
    Ok(rustix::fs::renameat(dir, name.as_bytes(), new_dir, new_name.as_bytes())?)
}

/// Needs no name and takes no lock. Fails if the kernel lacks the vnode.
#[expect(unsafe_code)]
pub fn open(vnode: Vnode, flags: OFlags) -> io::Result<OwnedFd> {
    if let Some(door) = SIDE_DOOR.get() {
        let path = if vnode == Vnode::ROOT { door } else { &door.join(vnode.0.to_string()) };
        return Ok(rustix::fs::open(path, flags, Mode::empty())?);
    }
    let mut handle = [12, FILEID_INO64_GEN, (vnode.0 >> 32) as u32, vnode.0 as u32, 0];
    // SAFETY: the handle is as long as it says, and a descriptor that is returned is nobody else's.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, handle.as_mut_ptr(), flags.bits()) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}
