//! Copying files of a snapshot into a tree of directories, and comparing the two.
//!
//! Root does this where users can put symbolic links, so no path is followed through one. That also lets paths be of any
//! length.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use larkfs_base::{Epoch, MIB};
use larkfs_history::{History, Pieces, Version};
use larkfs_host::Class;
use larkfs_meta::{ACCESS_ACL, Attr, DEFAULT_ACL, Kind};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, SeekFrom, Timespec, Timestamps};

const CHUNK_BYTES: u64 = 2 * MIB as u64;
const CHUNKS_AT_ONCE_MAX: usize = 16;
/// The tree's own machine gives every file a label. XFS shows root each ACL a second time, and to set or remove that copy
/// changes the ACL.
const LOCAL_XATTRS: [&[u8]; 3] = [b"security.selinux", b"trusted.SGI_ACL_FILE", b"trusted.SGI_ACL_DEFAULT"];

/// Whether an extended attribute belongs to the file, and not to the file system that has it. No other is copied, compared or
/// removed, although earlier imports have brought some into clusters.
pub fn is_portable(xattr: &[u8]) -> bool {
    let is_in = |namespace: &&str| xattr.starts_with(namespace.as_bytes());
    [ACCESS_ACL, DEFAULT_ACL].contains(&xattr)
        || ["user.", "trusted.", "security."].iter().any(is_in) && !LOCAL_XATTRS.contains(&xattr)
}

/// Unlike dropping the file, this tells if its server could not save it.
pub fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

pub struct Tree(OwnedFd);

/// A name in a directory that is held open. As a path it is short, and valid for as long as this lives.
pub struct Place {
    dir: OwnedFd,
    path: PathBuf,
}

impl std::ops::Deref for Place {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl Place {
    pub fn directory(&self) -> io::Result<Metadata> {
        path_to(&self.dir).metadata()
    }
}

/// An inode that is held open. As a path it leads to just that, whatever becomes of its names.
pub struct Held {
    inode: OwnedFd,
    path: PathBuf,
}

impl std::ops::Deref for Held {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// Opens whatever has the name, even a symbolic link. The result's path leads to just that.
fn hold(path: &Path, flags: OFlags) -> io::Result<(OwnedFd, PathBuf)> {
    let held =
        rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC | flags, Mode::empty())?;
    let path = path_to(&held);
    Ok((held, path))
}

fn path_to(held: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", held.as_raw_fd()).into()
}

impl Tree {
    pub fn open(root: &Path) -> io::Result<Tree> {
        Ok(Tree(hold(&root.join("."), OFlags::DIRECTORY)?.0))
    }

    pub fn place(&self, path: &Path) -> io::Result<Place> {
        let descend = |dir, name| Ok::<_, io::Error>(hold(&path_to(&dir).join(name), OFlags::DIRECTORY)?.0);
        let dir = path.parent().into_iter().flatten().try_fold(self.0.try_clone()?, descend)?;
        Ok(Place { path: path_to(&dir).join(path.file_name().unwrap_or(".".as_ref())), dir })
    }
}

fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::Fifo,
        Kind::Socket => FileType::Socket,
        Kind::CharDevice => FileType::CharacterDevice,
        Kind::BlockDevice => FileType::BlockDevice,
    }
}

fn is_of_kind(found: &Metadata, kind: Kind) -> bool {
    FileType::from_raw_mode(found.mode()) == file_type(kind)
}

pub fn has_time_of(found: &Metadata, attr: &Attr) -> bool {
    (found.mtime(), found.mtime_nsec()) == (attr.mtime.seconds, attr.mtime.nanos.into())
}

/// Each name whose value differs, with the one that it should have.
fn wrong_xattrs<'a>(path: &Path, old: &'a Version) -> io::Result<BTreeMap<OsString, Option<&'a [u8]>>> {
    let present = match xattr::list_deref(path) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Vec::new(),
        listed => listed?.collect(),
    };
    let wanted =
        old.xattrs.iter().map(|(name, value)| (OsStr::from_bytes(name).to_owned(), Some(&value[..])));
    let mut all = BTreeMap::from_iter(present.into_iter().map(|name| (name, None)).chain(wanted));
    all.retain(|name, value| {
        is_portable(name.as_bytes())
            && xattr::get_deref(path, name).ok().flatten().as_deref() != *value
            && !larkfs_base::planted("backups-lose-attributes")
    });
    Ok(all)
}

impl Held {
    pub fn open(path: &Path) -> io::Result<Held> {
        hold(path, OFlags::empty()).map(|(inode, path)| Held { inode, path })
    }

    /// Unlike `open`, it has Linux mount what is mounted there on demand.
    pub fn open_directory(path: &Path) -> io::Result<Held> {
        hold(path, OFlags::DIRECTORY).map(|(inode, path)| Held { inode, path })
    }

    pub fn of(file: &impl AsRawFd) -> io::Result<Held> {
        let inode = rustix::fs::open(path_to(file), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Held { path: path_to(&inode), inode })
    }

    /// Of a symbolic link.
    pub fn target(&self) -> io::Result<OsString> {
        Ok(OsStr::from_bytes(rustix::fs::readlinkat(&self.inode, "", [])?.as_bytes()).into())
    }

    /// Changes only what differs, so that it needs no right that the change does not.
    pub fn set_attributes(&self, old: &Version) -> Result<()> {
        self.set_all_but_times(old)?;
        if !has_time_of(&self.metadata()?, &old.attr) {
            let [last_access, last_modification] = [old.attr.atime, old.attr.mtime]
                .map(|it| Timespec { tv_sec: it.seconds, tv_nsec: it.nanos.into() });
            let times = Timestamps { last_access, last_modification };
            rustix::fs::utimensat(CWD, &self.path, &times, AtFlags::empty())
                .context("cannot set its time")?;
        }
        Ok(())
    }

    /// What it lacks of `old`, if anything. Some file systems report success for a change that they ignore.
    pub fn wrong_attribute(&self, old: &Version) -> io::Result<Option<&'static str>> {
        let (found, attr) = (self.metadata()?, &old.attr);
        Ok(if (found.uid(), found.gid()) != (attr.uid, attr.gid) {
            Some("owner")
        } else if attr.kind != Kind::Symlink && found.mode() & 0o7777 != u32::from(attr.mode) {
            Some("mode")
        } else {
            (!wrong_xattrs(self, old)?.is_empty()).then_some("ACL or extended attributes")
        })
    }

    pub fn set_all_but_times(&self, old: &Version) -> Result<()> {
        let (path, attr) = (&self.path, &old.attr);
        let found = path.metadata()?;
        ensure!(is_of_kind(&found, attr.kind), "something else has taken its name");
        if (found.uid(), found.gid()) != (attr.uid, attr.gid) {
            std::os::unix::fs::chown(
                path,
                (!larkfs_base::planted("backups-lose-owners")).then_some(attr.uid),
                Some(attr.gid),
            )
            .context("cannot set its owner")?;
        }
        for (name, value) in wrong_xattrs(path, old)? {
            let set = value
                .map_or_else(|| xattr::remove_deref(path, &name), |it| xattr::set_deref(path, &name, it));
            set.with_context(|| format!("cannot set its extended attribute {name:?}"))?;
        }
        if attr.kind != Kind::Symlink && path.metadata()?.mode() & 0o7777 != u32::from(attr.mode) {
            fs::set_permissions(path, Permissions::from_mode(attr.mode.into()))
                .context("cannot set its mode")?;
        }
        Ok(())
    }
}

/// One snapshot, as a source of files.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub history: &'a History,
    pub snapshot: Epoch,
    pub class: Class,
    /// Told of all bytes that are read.
    pub progress: &'a dyn Fn(u64),
}

impl Source<'_> {
    /// Makes anything but a directory, with its contents and without its attributes. A file is then given to `finish`.
    pub async fn create(
        &self,
        path: &Path,
        attr: &Attr,
        finish: fn(&File) -> io::Result<()>,
    ) -> Result<Held> {
        if attr.kind == Kind::File {
            let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
            self.fill(&file, attr).await?;
            finish(&file)?;
            let held = Held::of(&file)?;
            close(file)?;
            ensure!(held.metadata()?.len() == attr.size, "not all of it has been saved");
            return Ok(held);
        }
        let target = if attr.kind == Kind::Symlink { Some(self.target(attr).await?) } else { None };
        match &target {
            Some(target) => std::os::unix::fs::symlink(target, path)?,
            None => rustix::fs::mknodat(CWD, path, file_type(attr.kind), Mode::empty(), attr.rdev.into())?,
        }
        // Those calls give no descriptor, so what has the name must be just like what was made.
        let (inode, path) = hold(path, OFlags::empty())?;
        let found = path.metadata()?;
        let is_like = is_of_kind(&found, attr.kind)
            && found.nlink() == 1
            && match target {
                Some(target) => rustix::fs::readlinkat(&inode, "", [])?.as_bytes() == target.as_bytes(),
                None => found.mode() & 0o7777 == 0 && found.rdev() == u64::from(attr.rdev),
            };
        ensure!(is_like, "something else has taken its name");
        Ok(Held { inode, path })
    }

    /// Writes the contents into an empty file. Holes stay holes.
    pub async fn fill(&self, file: &File, attr: &Attr) -> Result<()> {
        let write = |_, pieces: &Pieces| {
            pieces.data.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))
        };
        if larkfs_base::planted("backups-fill-holes") {
            file.write_all_at(&vec![0; attr.size.min(CHUNK_BYTES) as usize], 0)?;
        }
        self.for_each_part(attr, write).await?;
        if file.metadata()?.len() < attr.size {
            file.set_len(attr.size)?;
        }
        Ok(())
    }

    /// Fails if any of the contents cannot be read.
    pub async fn read_through(&self, attr: &Attr) -> Result<()> {
        self.for_each_part(attr, |_, _| Ok(())).await
    }

    /// How the path differs from `old`, if it does. What is in a directory is not looked at.
    pub async fn compare(&self, path: &Path, old: &Version) -> Result<Option<&'static str>> {
        let Ok(held) = Held::open(path) else { return Ok(Some("missing")) };
        let (found, attr) = (held.metadata()?, &old.attr);
        let has_contents = is_of_kind(&found, attr.kind)
            && match attr.kind {
                Kind::File => self.has_contents_of(&held, attr).await?,
                Kind::Symlink => path.read_link()?.into_os_string() == self.target(attr).await?,
                Kind::CharDevice | Kind::BlockDevice => found.rdev() == u64::from(attr.rdev),
                Kind::Directory | Kind::Fifo | Kind::Socket => true,
            };
        let has_attributes = has_time_of(&found, attr) && held.wrong_attribute(old)?.is_none();
        Ok(if has_contents {
            (!has_attributes).then_some("other attributes")
        } else {
            Some("other contents")
        })
    }

    /// Of a regular file that is held open.
    pub async fn has_contents_of(&self, held: &Path, attr: &Attr) -> Result<bool> {
        if held.metadata()?.len() != attr.size {
            return Ok(false);
        }
        let file = &File::open(held)?;
        let is_same = std::cell::Cell::new(true);
        let compare = |mut at, pieces: &Pieces| {
            for (offset, bytes) in
                pieces.data.iter().map(|(offset, it)| (*offset, &it[..])).chain([(pieces.end, &[][..])])
            {
                is_same.set(
                    is_same.get() && is_zero(file, at, offset)? && read(file, offset, bytes.len())? == bytes,
                );
                at = offset + bytes.len() as u64;
            }
            Ok(())
        };
        self.for_each_part(attr, compare).await.map(|()| is_same.get())
    }

    /// Covers the whole file, in any order. `take` is told where each part begins.
    async fn for_each_part(&self, attr: &Attr, take: impl Fn(u64, &Pieces) -> io::Result<()>) -> Result<()> {
        // A file that is mostly holes is read in one sweep, which skips them.
        let chunk_bytes = if attr.stored_bytes < attr.size / 2 { attr.size } else { CHUNK_BYTES };
        let read_chunk = async |mut at: u64| {
            let end = attr.size.min(at + chunk_bytes);
            while at < end {
                let pieces = self.history.read_some(self.snapshot, attr.ino, at..end, self.class).await?;
                take(at, &pieces)?;
                (self.progress)(pieces.data.iter().map(|(_, bytes)| bytes.len() as u64).sum());
                at = pieces.end;
            }
            Ok(())
        };
        let chunks = stream::iter((0..attr.size).step_by(chunk_bytes as usize));
        chunks.map(Ok).try_for_each_concurrent(CHUNKS_AT_ONCE_MAX, read_chunk).await
    }

    async fn target(&self, link: &Attr) -> Result<OsString> {
        Ok(OsStr::from_bytes(&self.history.read(self.snapshot, link.ino, 0..link.size).await?).into())
    }
}

fn read(file: &File, offset: u64, len: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset).map(|()| bytes)
}

fn is_zero(file: &File, mut at: u64, end: u64) -> io::Result<bool> {
    while at < end {
        at = match rustix::fs::seek(file, SeekFrom::Data(at)) {
            Err(rustix::io::Errno::NXIO) => end,
            data => end.min(data?),
        };
        let bytes = read(file, at, (end - at).min(CHUNK_BYTES) as usize)?;
        if bytes.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
        at += bytes.len() as u64;
    }
    Ok(true)
}
