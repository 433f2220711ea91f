//! Making calls fail on a dead node's mount that the kernel would answer from its own copies.
//!
//! `getcwd` follows the kernel's tree, and fails only in a directory whose name has been dropped. `fchmod` and the like go
//! by the kernel's copy of the owner, and so refuse a new one without asking. The guard is the only one left to answer
//! requests, so it can change those copies by asking for a file's attributes itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use larkfs_base::Ino;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx};
use rustix::io::{Errno, Result};

use super::directories::{user_of, working_links};
use crate::caller::belongs_to;
use crate::holders::{all_processes, live_thread};
use crate::mappings::{DeviceNumber, identify};
use crate::wire::abi::{self, AttrOut, InHeader, op};
use crate::wire::{Device, Reply};

/// Linux refuses every change to the attributes of a file with this owner, with `EOVERFLOW`.
const NO_USER: u32 = u32::MAX;
const PATH_ONLY: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

#[derive(Default)]
pub(super) struct Remains {
    /// What the guard itself is to be told, if it asks about that inode.
    answer: Mutex<Option<abi::Attr>>,
}

impl Remains {
    /// For any request to a dead node.
    pub fn answer(&self, request: InHeader) -> Result<Reply> {
        let is_ours = || request.opcode == op::GETATTR && belongs_to(request.pid, std::process::id());
        let attr = self.slot().filter(|attr| attr.ino == Ino(request.nodeid).number() && is_ours());
        attr.map(|attr| Reply::of(&AttrOut { attr, ..AttrOut::default() })).ok_or(Errno::NOTCONN)
    }

    /// The notice needs the parent's number, and the way there needs the right to search the directory.
    pub fn drop_working_directories(&self, device: &Device, mount: DeviceNumber) {
        let mut dropped = BTreeSet::from([Ino::ROOT]);
        for link in all_processes().flat_map(working_links) {
            if let Some((ino, dir)) = open_on(mount, &link).filter(|(ino, _)| !dropped.contains(ino)) {
                let us = rustix::process::geteuid().as_raw();
                let open_parent = || openat(&dir, "..", PATH_ONLY, Mode::empty()).ok();
                let parent = self.as_owned_by(us, &dir, open_parent).and_then(|it| identify(&link_to(&it)));
                let path = fs::read_link(link_to(&dir)).unwrap_or_default();
                if let (Some((_, parent)), Some(name)) =
                    (parent, path.file_name().map(OsStr::as_encoded_bytes))
                    && device.drop_name(parent, name).is_ok()
                {
                    dropped.insert(ino);
                }
            }
        }
    }

    /// Gives each open file to the user who has it open, so that his calls come as far as being refused for the dead node.
    /// It goes to no user if there are several, or if it is root, who can become any.
    pub fn disown_open_files(&self, mount: DeviceNumber) {
        let mut files = BTreeMap::<Ino, (Vec<PathBuf>, BTreeSet<u32>)>::new();
        for thread in all_processes().filter(|&it| it != std::process::id()).map(live_thread) {
            for link in fs::read_dir(format!("/proc/{thread}/fd")).into_iter().flatten().flatten() {
                if let Some((_, ino)) = identify(&link.path()).filter(|it| it.0 == mount && it.1 != Ino::ROOT)
                {
                    let (links, users) = files.entry(ino).or_default();
                    links.push(link.path());
                    users.extend(user_of(thread));
                }
            }
        }
        for (ino, (links, users)) in files {
            let owner = users.first().copied().filter(|&it| it != 0 && users.len() == 1).unwrap_or(NO_USER);
            let file = links.iter().find_map(|link| open_on(mount, link).filter(|it| it.0 == ino));
            if let Some((_, file)) = file
                && kernels_copy(&file).is_some_and(|it| users != BTreeSet::from([it.uid]))
            {
                let at = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
                self.as_owned_by(owner, &file, || statx(&file, "", at, StatxFlags::UID).ok());
            }
        }
    }

    /// Makes a `call` that has the kernel ask for the file's attributes. Only the owner and his right to search change.
    fn as_owned_by<T>(&self, uid: u32, file: &OwnedFd, call: impl FnOnce() -> Option<T>) -> Option<T> {
        let known = kernels_copy(file)?;
        let search = if known.mode & libc::S_IFMT == libc::S_IFDIR { libc::S_IXUSR } else { 0 };
        *self.slot() = Some(abi::Attr { uid, mode: known.mode | search, ..known });
        let result = call();
        *self.slot() = None;
        result
    }

    fn slot(&self) -> MutexGuard<'_, Option<abi::Attr>> {
        self.answer.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Holds on to what a link in `/proc` leads to, if that is on the mount. No request is sent.
fn open_on(mount: DeviceNumber, link: &Path) -> Option<(Ino, OwnedFd)> {
    let file = rustix::fs::open(link, PATH_ONLY, Mode::empty()).ok()?;
    identify(&link_to(&file)).filter(|&(device, _)| device == mount).map(|(_, ino)| (ino, file))
}

fn link_to(file: &OwnedFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn kernels_copy(file: &OwnedFd) -> Option<abi::Attr> {
    let it = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).ok()?;
    Some(abi::Attr {
        ino: it.stx_ino,
        size: it.stx_size,
        blocks: it.stx_blocks,
        atime: it.stx_atime.tv_sec,
        mtime: it.stx_mtime.tv_sec,
        ctime: it.stx_ctime.tv_sec,
        atimensec: it.stx_atime.tv_nsec,
        mtimensec: it.stx_mtime.tv_nsec,
        ctimensec: it.stx_ctime.tv_nsec,
        mode: it.stx_mode.into(),
        nlink: it.stx_nlink,
        uid: it.stx_uid,
        gid: it.stx_gid,
        ..abi::Attr::default()
    })
}
