//! Reading what is imported. Users can put symbolic links there, so none is followed.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkfs_base::{Bytes, Ino, Timestamp};
use larkfs_history::Version;
use larkfs_meta::{Attr, Kind, Xattrs};
use rustix::fs::{FileType, SeekFrom};

use crate::tree::{Held, Tree, is_portable};

pub const CHANGED: &str = "it has changed during the import";
const CHUNK_BYTES: u64 = 4 << 20;

/// An inode of the source, as it was when it was opened.
pub struct Original {
    pub held: Held,
    pub found: Metadata,
    pub version: Version,
    /// Whether it has an ACL of a kind that larkfs lacks, such as that of NFSv4.
    pub has_foreign_acl: bool,
}

pub fn hold(tree: &Tree, path: &Path) -> io::Result<Held> {
    let place = tree.place(path)?;
    match Held::open_directory(&place) {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Held::open(&place),
        held => held,
    }
}

fn change_time(found: &Metadata) -> Timestamp {
    Timestamp { seconds: found.ctime(), nanos: found.ctime_nsec() as u32 }
}

/// The same in every run of one program, on every machine.
pub fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// Which inode has a path, and in which state. A program can put a file's modification time back, but not its change time.
/// No two times are ever put in order, so no clock need be right. The device is left out, since a new mount renumbers it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint(u64);

impl Fingerprint {
    pub fn of(path: &Path, found: &Metadata) -> Fingerprint {
        Fingerprint(hash((path.as_os_str().as_bytes(), found.ino(), state_of(found))))
    }
}

fn state_of(found: &Metadata) -> impl Hash + Eq + use<> {
    (found.ctime(), found.ctime_nsec(), found.mtime(), found.mtime_nsec(), found.len())
}

/// Equal for the names of one file. Its number is not enough: a server may show several file systems as one, as NFS does with
/// the subvolumes of btrfs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity {
    device: u64,
    ino: u64,
    state: u64,
    pub name_count: u64,
}

impl Identity {
    pub fn of(found: &Metadata) -> Identity {
        Identity {
            device: found.dev(),
            ino: found.ino(),
            state: hash(state_of(found)),
            name_count: found.nlink(),
        }
    }
}

impl Original {
    pub fn open(held: io::Result<Held>) -> Result<Original> {
        let held = held.context("cannot read it")?;
        let found = held.metadata().context("cannot read it")?;
        let kind = match FileType::from_raw_mode(found.mode()) {
            FileType::RegularFile | FileType::Unknown => Kind::File,
            FileType::Directory => Kind::Directory,
            FileType::Symlink => Kind::Symlink,
            FileType::Fifo => Kind::Fifo,
            FileType::Socket => Kind::Socket,
            FileType::CharacterDevice => Kind::CharDevice,
            FileType::BlockDevice => Kind::BlockDevice,
        };
        let is_device = matches!(kind, Kind::CharDevice | Kind::BlockDevice);
        let attr = Attr {
            mode: found.mode() as u16 & 0o7777,
            uid: found.uid(),
            gid: found.gid(),
            rdev: if is_device {
                found.rdev().try_into().context("its device number is too large")?
            } else {
                0
            },
            size: if matches!(kind, Kind::File | Kind::Symlink) { found.len() } else { 0 },
            atime: Timestamp { seconds: found.atime(), nanos: found.atime_nsec() as u32 },
            mtime: Timestamp { seconds: found.mtime(), nanos: found.mtime_nsec() as u32 },
            ctime: change_time(&found),
            ..Attr::blank(Ino::default(), kind)
        };
        let (xattrs, has_foreign_acl) = read_xattrs(&held).context("cannot read its extended attributes")?;
        Ok(Original { held, found, version: Version { attr, xattrs }, has_foreign_acl })
    }

    /// Fails unless all that has been read of it is of one version.
    pub fn check_is_unchanged(&self) -> Result<()> {
        let is_unchanged = state_of(&self.held.metadata()?) == state_of(&self.found);
        ensure!(is_unchanged || larkfs_base::planted("imports-miss-changes"), CHANGED);
        Ok(())
    }

    pub fn has_holes(&self) -> Result<bool> {
        let size = self.version.attr.size;
        let may_have = self.found.is_file() && self.found.blocks() * 512 < size;
        Ok(may_have && data_from(&self.open_file()?, 0, size)? != (0..size))
    }

    /// A small file's bytes, or a symbolic link's target.
    pub fn contents(&self) -> Result<Bytes> {
        let Attr { kind, size, .. } = self.version.attr;
        let mut bytes = Vec::with_capacity(size as usize + 1);
        match kind {
            Kind::File => {
                _ = self.open_file()?.take(size + 1).read_to_end(&mut bytes).context("cannot read it")?
            }
            Kind::Symlink => bytes = self.held.target()?.into_vec(),
            _ => {}
        }
        ensure!(kind != Kind::File || bytes.len() as u64 == size, CHANGED);
        self.check_is_unchanged().map(|()| bytes.into())
    }

    /// Holes stay holes. `progress` is told of the bytes that are written.
    pub fn copy_into(&self, copy: &File, progress: impl Fn(u64)) -> Result<()> {
        let (file, size, mut at) = (self.open_file()?, self.version.attr.size, 0);
        let (mut buffer, mut written_to) = (vec![0; size.min(CHUNK_BYTES) as usize], 0);
        while at < size {
            let data = data_from(&file, at, size)?;
            for offset in data.clone().step_by(CHUNK_BYTES as usize) {
                let chunk = &mut buffer[..(data.end - offset).min(CHUNK_BYTES) as usize];
                let read = file.read_exact_at(chunk, offset);
                read.or_else(|error| self.check_is_unchanged().and(Err(error).context("cannot read it")))?;
                copy.write_all_at(chunk, offset).context("cannot write it")?;
                progress(chunk.len() as u64);
                written_to = data.end;
            }
            at = data.end.max(at + 1);
        }
        if written_to < size {
            copy.set_len(size).context("cannot write it")?;
        }
        Ok(())
    }

    fn open_file(&self) -> Result<File> {
        let sparing_its_time = File::options().read(true).custom_flags(libc::O_NOATIME).open(&*self.held);
        let file = sparing_its_time.or_else(|_| File::open(&*self.held)).context("cannot read it")?;
        // Linux sets the times as a `write` begins. On a local disk this waits for one that is under way, and a `read` does not.
        data_from(&file, 0, 0)?;
        rustix::fs::seek(&file, SeekFrom::Start(0)).context("cannot read it").map(|_| file)
    }
}

/// The next range that is no hole. If there is none, it is empty and at the end.
fn data_from(file: &File, at: u64, size: u64) -> Result<Range<u64>> {
    let seek = |from| match rustix::fs::seek(file, from) {
        Err(rustix::io::Errno::NXIO) => Ok(size),
        found => found.map(|it| it.min(size)).context("cannot read it"),
    };
    let start = seek(SeekFrom::Data(at))?;
    Ok(start..seek(SeekFrom::Hole(start))?)
}

fn read_xattrs(held: &Path) -> io::Result<(Xattrs, bool)> {
    let names = match xattr::list_deref(held) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Vec::new(),
        listed => listed?.collect(),
    };
    let is_foreign = |name: &OsStr| name.as_bytes().starts_with(b"system.") && !is_portable(name.as_bytes());
    let mut xattrs = Xattrs::new();
    for name in names.iter().filter(|it| is_portable(it.as_bytes())) {
        xattrs.extend(
            xattr::get_deref(held, name)?.map(|value| (name.as_bytes().to_vec().into(), value.into())),
        );
    }
    Ok((xattrs, names.iter().any(|it| is_foreign(it))))
}

/// Each name, and whether it is a directory's.
pub fn list(dir: &Path) -> io::Result<Vec<(std::ffi::OsString, bool)>> {
    fs::read_dir(dir)?
        .map(|entry| entry.and_then(|it| Ok((it.file_name(), it.file_type()?.is_dir()))))
        .collect()
}
