//! The kernel's list of mounts. Reading it touches no mount, so it never waits for a cluster.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::event::{self, PollFd, PollFlags};

/// The source of what covers a mount point that has no node.
pub const COVER_NAME: &str = "larkfs-is-not-mounted";
const TABLE: &str = "/proc/self/mountinfo";
/// A host with a thousand mounts has a long table that changes often. Each read is followed by a pause so much longer.
const PAUSE_PER_READ: u32 = 200;
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// One mounted file system.
pub struct Entry {
    /// For larkfs, the node's data directory.
    pub source: PathBuf,
    pub dir: PathBuf,
    /// The directory of the file system that is mounted there. Only a bind mount has another than `/`.
    pub root: PathBuf,
    pub device: u64,
    file_system: Vec<u8>,
}

impl Entry {
    pub fn is_larkfs(&self) -> bool {
        self.file_system == b"fuse.larkfs"
    }

    /// Whether it fails every call unless a node serves it. A read-only `tmpfs` can be a cover too, but only against saves.
    pub fn is_own_fuse(&self) -> bool {
        self.is_larkfs() || self.is_cover() && self.file_system == b"fuse"
    }

    pub fn is_cover(&self) -> bool {
        self.source == Path::new(COVER_NAME)
    }
}

/// The newest mount comes first.
pub fn read() -> io::Result<Vec<Entry>> {
    let table =
        fs::read(TABLE).map_err(|error| io::Error::other(format!("cannot read the mount table: {error}")))?;
    let parse = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ');
        let (major, minor) = str::from_utf8(fields.nth(2)?).ok()?.split_once(':')?;
        let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
        let (root, dir) = (unescape(fields.next()?), unescape(fields.next()?));
        fields.find(|&field| field == b"-")?;
        Some(Entry {
            device,
            root,
            dir,
            file_system: fields.next()?.into(),
            source: unescape(fields.next()?),
        })
    };
    Ok(table.rsplit(|&byte| byte == b'\n').filter_map(parse).collect())
}

/// The mounts on one directory, from the top down.
pub fn at(dir: &Path) -> io::Result<impl Iterator<Item = Entry>> {
    Ok(read()?.into_iter().filter(move |mount| mount.dir == dir))
}

/// Calls `on_removed` once a file system is mounted nowhere. The kernel does not end its connection then, because the node
/// has a detached copy of the mount.
pub(crate) fn watch(device: u64, on_removed: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let changes = File::open(TABLE)?;
    let watch = move || loop {
        let began = Instant::now();
        if read().is_ok_and(|mounts| mounts.iter().all(|mount| mount.device != device)) {
            return on_removed();
        }
        thread::sleep((began.elapsed() * PAUSE_PER_READ).min(PAUSE_MAX));
        let _or_it_is_read_again = event::poll(&mut [PollFd::new(&changes, PollFlags::PRI)], None);
    };
    thread::Builder::new().name("mount-table".into()).spawn(watch).map(drop)
}

/// The mount table writes a space, for one, as `\040`.
fn unescape(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    loop {
        let (byte, rest) = match field {
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', rest @ ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return OsString::from_vec(bytes).into(),
        };
        bytes.push(byte);
        field = rest;
    }
}
