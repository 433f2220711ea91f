//! Inodes: their birth, attributes, extended attributes and end.

use larkfs_base::codec::Since;
use larkfs_base::{Bytes, Epoch, Ino, KIB, ShardId, Timestamp};
use larkfs_meta::{
    ACCESS_ACL, Acl, Attr, CAPABILITY_XATTR, Caller, DEFAULT_ACL, Data, Extent, FILE_BYTES_MAX, Generation,
    INLINE_BYTES_MAX, InodeView, Kind, ListedWriter, Name, NewInode, Refusal, Revocation, Scratch, SetAttr,
    Stamps, Token, WriteMode, XattrMode, Xattrs,
};
use larkfs_replica::{Batch, Read};
use serde::{Deserialize, Serialize};

use crate::overwrites::Made;
use crate::pending::Replacement;
use crate::{Draft, Link, State, Version, keys};

/// A change time that is further ahead than this is taken to come from a wrong clock, and is not kept up.
const OVERTAKEN_SECONDS_MAX: u64 = 600;

/// Names and values together, for one inode. They travel with every view of it.
pub(crate) const XATTR_BYTES_MAX: usize = 128 * KIB;
/// A shard skips whenever it may have forgotten some. See journal/inode-numbers.md.
const INODE_NUMBERS_SKIPPED: std::ops::Range<u64> = 1 << 23..(1 << 23) + (1 << 26);
const ALLOTTED_SERIALS_MIN: u64 = 1 << 16;
/// From here on, [`Ino::number`] is above 2^53.
const EXACT_SERIAL_MAX: u64 = 1 << 38;
/// The mount keeps its aliases in the bits above this.
const SKIPPED_SERIAL_MAX: u64 = 1 << 40;
pub(crate) const MODE_BITS: u16 = 0o7777;
pub(crate) const SETGID: u16 = 0o2000;
const GROUP_MAY_RUN: u16 = 0o0010;

/// A shard's first records. Every founder must arrive at the same bytes.
pub fn founding_batch(shard: ShardId) -> Batch {
    let mut draft = Draft::new(&Nothing, shard, Timestamp::default());
    draft.put(keys::next_ino(), &Ino::new(shard, 1));
    if shard == Ino::ROOT.shard() {
        // Open to all, like /tmp, until an administrator says otherwise.
        let inode = NewInode {
            kind: Kind::Directory,
            mode: 0o1777,
            umask: 0,
            uid: 0,
            gid: 0,
            rdev: 0,
            contents: Bytes::new(),
        };
        let ino = draft.take_ino();
        draft.add_inode(&Newborn {
            ino,
            parent: Ino::ROOT,
            inode,
            xattrs: Xattrs::new(),
            writer: None,
            name: None,
            scratch: Scratch::Outside,
            generation: Generation::default(),
            dir_generation: Generation::default(),
        });
    }
    draft.finish().0
}

struct Nothing;

impl Read for Nothing {
    fn get(&self, _: &[u8]) -> Option<Bytes> {
        None
    }

    fn scan(&self, _: &[u8], _: &[u8], _: usize) -> Vec<(Bytes, Bytes)> {
        Vec::new()
    }
}

/// A new inode, with all that it inherits from its directory worked in.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Newborn {
    /// Zero until its shard has numbered it.
    pub(crate) ino: Ino,
    parent: Ino,
    name: Option<Name>,
    inode: NewInode,
    xattrs: Xattrs,
    /// The node that opens it as it is made.
    writer: Option<ListedWriter>,
    #[serde(with = "Since::<6>")]
    scratch: Scratch,
    /// It gets this with its number.
    #[serde(with = "Since::<8>")]
    pub(crate) generation: Generation,
    #[serde(with = "Since::<8>")]
    dir_generation: Generation,
}

/// An inode that has no name left.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Orphan {
    pub ino: Ino,
    /// No later snapshot has it, however long it stays open.
    #[serde(with = "Since::<6>")]
    pub since: Epoch,
    /// While it is being [exhumed](Draft::exhume): from which snapshot, and up to where its extents are back.
    #[serde(with = "Since::<6>")]
    pub exhumed_to: Option<(Epoch, u64)>,
    /// How many bytes those extents have.
    #[serde(with = "Since::<7>")]
    pub exhumed_bytes: Option<u64>,
}

impl Newborn {
    /// An empty directory in `parent` with the owner, mode and extended attributes of `old`.
    pub fn like(old: Version, parent: &Attr) -> Newborn {
        let Attr { kind, mode, uid, gid, rdev, scratch, .. } = old.attr;
        let inode = NewInode { kind, mode, umask: 0, uid, gid, rdev, contents: Bytes::new() };
        Newborn {
            ino: Ino::default(),
            parent: parent.ino,
            name: None,
            inode,
            xattrs: old.xattrs,
            writer: None,
            scratch,
            generation: Generation::default(),
            dir_generation: parent.generation,
        }
    }

    /// For a symbolic link.
    pub(crate) fn leading_to(mut self, target: Bytes) -> Newborn {
        self.inode.contents = target;
        self
    }

    pub fn opened_by(self, writer: Option<ListedWriter>) -> Newborn {
        Newborn { writer, ..self }
    }

    /// It will [remember](State::last_name) that name.
    pub fn named(self, name: &Name) -> Newborn {
        Newborn { name: Some(name.clone()), ..self }
    }
}

impl State<'_> {
    pub fn attr(self, ino: Ino) -> Result<Attr, Refusal> {
        self.get(keys::inode(ino)).ok_or(Refusal::Stale)
    }

    pub fn directory(self, ino: Ino) -> Result<Attr, Refusal> {
        let attr = self.attr(ino)?;
        if attr.kind == Kind::Directory { Ok(attr) } else { Err(Refusal::NotDirectory) }
    }

    /// With at most `extents_max` extents, starting at offset `from`.
    pub fn view(self, ino: Ino, from: u64, extents_max: usize) -> Result<InodeView, Refusal> {
        // An inode that seems to be missing may only be cold. Its other records are then fetched in the same job.
        let (attr, xattrs) = (self.attr(ino), self.xattrs(ino));
        let (extents, end) = match attr {
            Ok(Attr { stored_bytes: 0, .. }) => (Vec::new(), u64::MAX),
            _ => self.window(ino, from, extents_max),
        };
        let may_be_mapped = !matches!(attr, Ok(Attr { kind, .. }) if kind != Kind::File);
        let has_unheard_mapper = may_be_mapped && self.writers(ino).has_unheard_mapper;
        Ok(InodeView {
            attr: attr?,
            xattrs,
            extents,
            mapped: from..end,
            must_ask_to_open: false,
            has_unheard_mapper,
        })
    }

    pub(crate) fn xattrs(self, ino: Ino) -> Xattrs {
        self.get(keys::xattrs(ino)).unwrap_or_default()
    }

    /// As [`State::newborn`]. Nobody can make a setgid program for a group that is not theirs, by having it inherit one.
    pub fn newborn_of(self, caller: Option<&Caller>, dir: Ino, inode: &NewInode) -> Result<Newborn, Refusal> {
        let parent = self.directory(dir)?;
        let loses_setgid = inode.kind != Kind::Directory
            && inode.mode & (SETGID | GROUP_MAY_RUN) == SETGID | GROUP_MAY_RUN
            && parent.mode & SETGID != 0
            && !caller.map_or(Ok(true), |caller| caller.may_set_group_id(&parent))?;
        let mode = if loses_setgid { inode.mode & !SETGID } else { inode.mode };
        self.newborn(dir, &NewInode { mode, ..inode.clone() })
    }

    /// What `inode` would be if it were created in `dir`.
    pub fn newborn(self, dir: Ino, inode: &NewInode) -> Result<Newborn, Refusal> {
        let parent = self.directory(dir)?;
        match (inode.kind, inode.contents.len()) {
            (Kind::Symlink, 0) => return Err(Refusal::NotFound),
            (Kind::Symlink, len) if len >= INLINE_BYTES_MAX => return Err(Refusal::NameTooLong),
            (Kind::Symlink, _) | (_, 0) => {}
            _ => return Err(Refusal::Invalid),
        }
        let mut inode = NewInode { mode: inode.mode & MODE_BITS, ..inode.clone() };
        if parent.mode & SETGID != 0 {
            inode.gid = parent.gid;
            inode.mode |= if inode.kind == Kind::Directory { SETGID } else { 0 };
        }
        let mut xattrs = Xattrs::new();
        match self.xattrs(dir).get(DEFAULT_ACL).and_then(|acl| Acl::parse(acl).ok()) {
            _ if inode.kind == Kind::Symlink => inode.mode = 0o777,
            None => inode.mode &= !inode.umask,
            Some(mut acl) => {
                if inode.kind == Kind::Directory {
                    xattrs.insert(DEFAULT_ACL.into(), acl.to_bytes());
                }
                inode.mode &= acl.over_mode(inode.mode);
                acl.set_mode(inode.mode);
                if acl.says_more_than_mode() {
                    xattrs.insert(ACCESS_ACL.into(), acl.to_bytes());
                }
            }
        }
        Ok(Newborn {
            ino: Ino::default(),
            parent: dir,
            inode,
            xattrs,
            writer: None,
            name: None,
            scratch: parent.scratch_below(),
            generation: Generation::default(),
            dir_generation: parent.generation,
        })
    }

    pub fn next_ino(self) -> Ino {
        self.expect(keys::next_ino(), "every shard is founded with this record").unwrap_or_default()
    }

    /// Inodes with no name left, from `from` on.
    pub fn orphans(self, from: Ino, limit: usize) -> Vec<Ino> {
        self.scan_keyed(keys::orphan(from), limit).map(|(_, orphan)| orphan.ino).collect()
    }
}

/// Leaves out more serials than a replica that was behind is likely to have missed. What it has missed may include a skip
/// from the same one, so `extra` must be drawn at random.
///
/// Once half of the exact numbers have gone, skips shrink with what is left of those, and so never use them up.
pub fn skip_serials(next: u64, extra: u32) -> u64 {
    let (std::ops::Range { start, end }, half) = (INODE_NUMBERS_SKIPPED, EXACT_SERIAL_MAX / 2);
    let left = EXACT_SERIAL_MAX.checked_sub(next).map_or(half, |left| left.min(half));
    let skipped = u128::from(start + u64::from(extra) % (end - start)) * u128::from(left) / u128::from(half);
    if next < SKIPPED_SERIAL_MAX { next + skipped as u64 } else { next }
}

pub fn serials_per_allotment(from: u64) -> u64 {
    (skip_serials(from, 0) - from).max(ALLOTTED_SERIALS_MIN)
}

impl Draft<'_> {
    pub fn skip_inode_numbers(&mut self, extra: u32) {
        self.go_on_from_serial(skip_serials(self.state().next_ino().serial(), extra));
    }

    pub fn go_on_from_serial(&mut self, serial: u64) {
        let next = self.state().next_ino().max(Ino::new(self.shard, serial));
        self.put(keys::next_ino(), &next);
    }

    /// As a rule, the council is asked for more long before this fails.
    pub(crate) fn check_serials(&mut self) -> Result<(), Refusal> {
        let lacked = |until| Some(self.state().next_ino().serial()).filter(|&next| next >= until);
        self.lacked_serial = self.serials_until.and_then(lacked);
        if self.lacked_serial.is_some() { Err(Refusal::NoSpace) } else { Ok(()) }
    }

    pub(crate) fn take_ino(&mut self) -> Ino {
        let ino = self.state().next_ino();
        self.put(keys::next_ino(), &Ino(ino.0 + 1));
        ino
    }

    pub(crate) fn add_inode(
        &mut self,
        Newborn { ino, parent, name, inode, xattrs, writer, scratch, generation, dir_generation }: &Newborn,
    ) -> Attr {
        let is_directory = inode.kind == Kind::Directory;
        let size = inode.contents.len() as u64;
        let mut attr = Attr {
            ino: *ino,
            kind: inode.kind,
            mode: inode.mode,
            uid: inode.uid,
            gid: inode.gid,
            nlink: if is_directory { 2 } else { 1 },
            rdev: inode.rdev,
            size,
            stored_bytes: size,
            atime: self.now,
            mtime: self.now,
            ctime: self.now,
            parent: if is_directory { *parent } else { Ino::default() },
            version: 0,
            rights_version: 0,
            names_version: 0,
            emptyings: 0,
            stamps: Stamps { attributes: self.stamp, contents: self.stamp, names: self.stamp },
            written_in: self.effects.epoch,
            scratch: *scratch,
            generation: *generation,
            dir_generation: *dir_generation,
        };
        if size > 0 {
            self.add_new_extent(
                &attr,
                Extent { offset: 0, data: Data::Inline(inode.contents.clone()) },
                None,
            );
        }
        if !xattrs.is_empty() {
            self.put(keys::xattrs(*ino), xattrs);
        }
        if let Some(writer) = writer {
            self.list_first_writer(*ino, *writer);
        }
        if let Some(name) = name.clone() {
            self.remember_name(&attr, &Link { dir: *parent, name });
        }
        (self.effects.born, self.effects.adds_metadata) = (Some(*ino), true);
        self.store_attr(&mut attr);
        attr
    }

    /// Reads an inode that the change depends on.
    pub(crate) fn load_attr(&mut self, ino: Ino) -> Result<Attr, Refusal> {
        self.effects.needed.insert(Token::Inode(ino));
        self.state().attr(ino)
    }

    pub(crate) fn store_attr(&mut self, attr: &mut Attr) {
        self.effects.falsified.insert(Token::Inode(attr.ino));
        self.store_attr_without_recall(attr);
    }

    pub(crate) fn store_attr_without_recall(&mut self, attr: &mut Attr) {
        attr.ctime = next_change_time(attr.ctime, self.now);
        attr.version += 1;
        if attr.kind == Kind::File && self.state().attr(attr.ino).is_ok_and(|old| old.size != attr.size) {
            self.effects.resized.push((attr.ino, attr.version));
        }
        self.restamp(&mut attr.stamps.attributes);
        self.put(keys::inode(attr.ino), attr);
    }

    /// A stamp never goes back, although one client's map may be older than another's.
    pub(crate) fn restamp(&self, stamp: &mut u64) {
        *stamp = self.stamp.max(*stamp);
    }

    fn note_new_rights(&mut self, attr: &mut Attr) {
        attr.rights_version += 1;
        // A file needs no such note, because every intent that was judged by it makes its inode false.
        self.effects.changes_rights_to = (attr.kind == Kind::Directory).then_some(attr.ino);
    }

    /// Takes privileges from a file that is about to be changed.
    pub fn revoke(&mut self, ino: Ino, revocation: Revocation) -> Result<(), Refusal> {
        let mut attr = self.load_attr(ino)?;
        if attr.kind == Kind::Directory {
            return Ok(());
        }
        if revocation.apply_to(attr.mode) != attr.mode {
            attr.mode = revocation.apply_to(attr.mode);
            self.store_attr(&mut attr);
        }
        if revocation.takes_capabilities() && self.state().xattrs(ino).contains_key(CAPABILITY_XATTR) {
            self.set_xattr(ino, &Bytes::from_static(CAPABILITY_XATTR), None, XattrMode::Either)?;
        }
        Ok(())
    }

    /// If it sets the size, the file must have nothing [pending](State::has_pending).
    pub fn set_attr(&mut self, ino: Ino, set: &SetAttr) -> Result<Attr, Refusal> {
        self.revoke(ino, set.revoke)?;
        let mut attr = self.load_attr(ino)?;
        // A user accepts a file that has lost writes with `touch`. Programs copy times as a matter of course.
        if attr.kind == Kind::File && (set.size == Some(0) || set.is_touch) {
            self.forget_losses(ino);
        }
        let rights = (attr.mode, attr.uid, attr.gid);
        let mode = set.mode.map_or(attr.mode, |mode| mode & MODE_BITS);
        if (mode, set.uid.unwrap_or(attr.uid), set.gid.unwrap_or(attr.gid)) != rights {
            self.note_new_rights(&mut attr);
        }
        if let Some(size) = set.size
            && !(larkfs_base::planted("small-files-not-emptied") && size == 0 && attr.size <= 4096)
        {
            check_is_file(&attr)?;
            if size > FILE_BYTES_MAX {
                return Err(Refusal::FileTooLarge);
            }
            let cut = (size < attr.size).then(|| Replacement::new(ino, size..attr.size, None));
            self.publish(&mut attr, cut);
            (attr.size, attr.mtime) = (size, self.now);
            self.restamp(&mut attr.stamps.contents);
            attr.emptyings = attr.emptyings.wrapping_add(u32::from(size == 0));
        }
        if let Some(mode) = set.mode {
            attr.mode = mode & MODE_BITS;
            let mut xattrs = self.state().xattrs(ino);
            if let Some(mut acl) = xattrs.get(ACCESS_ACL).and_then(|acl| Acl::parse(acl).ok()) {
                acl.set_mode(mode);
                xattrs.insert(ACCESS_ACL.into(), acl.to_bytes());
                self.put(keys::xattrs(ino), &xattrs);
            }
        }
        attr.uid = set.uid.unwrap_or(attr.uid);
        attr.gid = set.gid.unwrap_or(attr.gid);
        attr.atime = set.atime.unwrap_or(attr.atime);
        attr.mtime = set.mtime.unwrap_or(attr.mtime);
        self.store_attr(&mut attr);
        if let Some(cut) = set.size.map(|size| size..u64::MAX) {
            self.note_new_contents(&attr, WriteMode::Write, vec![(cut, Made::Hole)]);
        }
        Ok(attr)
    }

    pub fn set_xattr(
        &mut self,
        ino: Ino,
        name: &Bytes,
        value: Option<&Bytes>,
        mode: XattrMode,
    ) -> Result<Attr, Refusal> {
        let mut attr = self.load_attr(ino)?;
        let mut xattrs = self.state().xattrs(ino);
        let is_acl = name == ACCESS_ACL || name == DEFAULT_ACL;
        match (xattrs.contains_key(name), mode) {
            (true, XattrMode::Create) => return Err(Refusal::Exists),
            (false, XattrMode::Replace) => return Err(Refusal::NoXattr),
            // As on a local disk, an ACL that is not there can be removed.
            (false, _) if value.is_none() && !is_acl => return Err(Refusal::NoXattr),
            _ => {}
        }
        self.effects.adds_metadata = value.is_some();
        let (mut value, old_mode) = (value.cloned(), attr.mode);
        if let Some(acl) = value.as_deref().filter(|_| is_acl).map(Acl::parse).transpose()?
            && name == ACCESS_ACL
        {
            attr.mode = acl.over_mode(attr.mode);
            value = value.filter(|_| acl.says_more_than_mode());
        }
        if is_acl && (attr.mode, value.as_ref()) != (old_mode, xattrs.get(name)) {
            self.note_new_rights(&mut attr);
        }
        match value {
            Some(value) => xattrs.insert(name.clone(), value),
            None => xattrs.remove(name),
        };
        match xattrs.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() {
            0 => self.delete(keys::xattrs(ino)),
            1..=XATTR_BYTES_MAX => self.put(keys::xattrs(ino), &xattrs),
            _ => return Err(Refusal::XattrsFull),
        }
        self.store_attr(&mut attr);
        Ok(attr)
    }

    /// It cannot be undone, so whatever has no history stays below such a directory.
    pub fn mark_as_scratch(&mut self, dir: Ino) -> Result<(), Refusal> {
        self.effects.needed.insert(Token::Listing(dir));
        match self.load_attr(dir).and_then(|_| self.state().directory(dir))? {
            Attr { scratch: Scratch::Top | Scratch::Inside, .. } => {}
            Attr { size: 1.., .. } => return Err(Refusal::NotEmpty),
            attr => self.store_attr(&mut Attr { scratch: Scratch::Top, ..attr }),
        }
        Ok(())
    }

    /// Deletes an orphan that nobody has open, and at most `extents_max` of its extents, which it
    /// counts. If that many go, it stays on the orphan list for the rest.
    pub fn reap(&mut self, ino: Ino, extents_max: usize) -> usize {
        let Some(orphan) = self.state().get(keys::orphan(ino)) else { return 0 };
        if orphan.exhumed_to.is_some() {
            self.put(keys::orphan(ino), &Orphan { exhumed_to: None, exhumed_bytes: None, ..orphan });
        }
        // Snapshots may need the pending writes.
        if self.catalog.newest_kept(self.effects.epoch).is_some() && self.state().has_pending(ino) {
            self.merge_some(ino);
            return extents_max;
        }
        if self.load_attr(ino).is_ok() {
            self.effects.falsified.insert(Token::Inode(ino));
            self.delete(keys::inode(ino));
            self.delete(keys::xattrs(ino));
            self.delete(keys::locks(ino));
            self.delete(keys::writers(ino));
            self.delete(keys::contents(ino));
            self.delete(keys::last_name(ino));
        }
        let extents = self.state().scan(keys::extent(ino, 0), extents_max);
        extents.iter().for_each(|extent| _ = self.cut_extent(ino, extent, 0..u64::MAX));
        if extents.len() < extents_max {
            self.delete(keys::orphan(ino));
        }
        extents.len()
    }
}

pub(crate) fn check_is_file(attr: &Attr) -> Result<(), Refusal> {
    match attr.kind {
        Kind::File => Ok(()),
        Kind::Directory => Err(Refusal::IsDirectory),
        _ => Err(Refusal::Invalid),
    }
}

/// A change is stamped when it is sent, so it can be overtaken by one with a later stamp. It must still leave a new and
/// later change time, which is how programs such as backups tell that a file has changed.
/// The step is a microsecond, since a time in floating point, as Python has it, shows no nanoseconds.
pub(crate) fn next_change_time(last: Timestamp, stamp: Timestamp) -> Timestamp {
    if stamp >= last || last.seconds.abs_diff(stamp.seconds) > OVERTAKEN_SECONDS_MAX {
        return stamp;
    }
    match last.nanos {
        ..999_999_000 => Timestamp { nanos: last.nanos + 1000, ..last },
        _ => Timestamp { seconds: last.seconds.saturating_add(1), nanos: last.nanos - 999_999_000 },
    }
}
