//! What each program holds, and what has happened to it. This follows the oracle's answers alone, so the steps
//! that a seed generates do not depend on larkfs or on timing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Instant;

use rustix::fs::OFlags;

use crate::answer::{Answer, Ino, Time};
use crate::compare;
use crate::error::Result;
use crate::identity::Identity;
use crate::oracle::{Inode, Oracle};
use crate::step::{Call, Fd, Location, LockFamily, LockKind, Map, NewTime, Node, Program, Sharing};

/// Every byte of a file, and so its size too.
pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;

const SUCCESSES_KEPT: usize = 4;

/// The oracle and its programs.
pub struct State {
    pub oracle: Oracle,
    pub programs: BTreeMap<Program, Holdings>,
    /// When the call began that last took a name from each inode.
    pub unlinked_at: BTreeMap<Ino, Instant>,
    /// When a descriptor was last closed that may have held a lock on each inode.
    pub closed_locked_at: BTreeMap<Ino, Instant>,
    /// The node that is paused now.
    pub paused: Option<Node>,
    /// When each node was last resumed.
    pub resumed_at: BTreeMap<Node, Instant>,
    /// When each node was last paused while its kernel was up to date.
    pub paused_at: BTreeMap<Node, Instant>,
    /// The files with stores that may have been written since a program last set the modification time, and when the
    /// last such store was made.
    pub stored_since: BTreeMap<Ino, Time>,
    /// The files whose last write was made while another node had unsaved writes, which may be saved after it, and
    /// when the earliest of those was made.
    pub written_concurrently_since: BTreeMap<Ino, Time>,
    /// When the call in progress began.
    call_began: Time,
}

/// What one program holds.
pub struct Holdings {
    pub node: Node,
    pub identity: Identity,
    /// The process that makes the program's calls on the oracle.
    twin: u32,
    pub working_directory: Inode,
    pub descriptors: BTreeMap<Fd, Descriptor>,
    pub mappings: BTreeMap<Map, Mapping>,
    /// The last calls that succeeded and can be made again, each with the inode that it was about.
    pub successes: VecDeque<(Call, Ino)>,
}

/// An open file or directory, or an `O_PATH` descriptor.
pub struct Descriptor {
    pub inode: Inode,
    pub flags: OFlags,
    /// What has been written through it since it was last saved.
    pub unsaved: Vec<Range<u64>>,
    last_written_at: Time,
    /// The kinds of lock that it may hold.
    pub locks: BTreeSet<LockFamily>,
    /// Whether its position was last set by an append.
    pub has_appended: bool,
    pub was_mapped: bool,
}

/// A mapped range of a file.
pub struct Mapping {
    pub inode: Inode,
    pub offset: u64,
    pub len: usize,
    pub sharing: Sharing,
    pub has_unsaved_stores: bool,
}

impl State {
    pub fn new(oracle: Oracle) -> State {
        State {
            oracle,
            programs: BTreeMap::new(),
            unlinked_at: BTreeMap::new(),
            closed_locked_at: BTreeMap::new(),
            resumed_at: BTreeMap::new(),
            paused: None,
            paused_at: BTreeMap::new(),
            stored_since: BTreeMap::new(),
            written_concurrently_since: BTreeMap::new(),
            call_began: compare::now(),
        }
    }

    pub fn start(&mut self, program: Program, node: Node, identity: Identity, twin: u32) -> Result<()> {
        let working_directory = self.oracle.root.duplicate()?;
        let (descriptors, mappings, successes) = Default::default();
        self.programs.insert(
            program,
            Holdings { node, identity, twin, working_directory, descriptors, mappings, successes },
        );
        Ok(())
    }

    pub fn exit(&mut self, program: Program) {
        for descriptor in
            self.programs.remove(&program).into_iter().flat_map(|it| it.descriptors.into_values())
        {
            self.closed(&descriptor);
        }
    }

    /// Whether the program exists, holds what the call uses, and does not yet hold what the call makes.
    pub fn permits(&self, program: Program, call: &Call) -> bool {
        self.programs.get(&program).is_some_and(|holdings| {
            call.descriptors().iter().all(|fd| holdings.descriptors.contains_key(fd))
                && call.mapping().is_none_or(|map| holdings.mappings.contains_key(&map))
                && !matches!(call, Call::Open { fd, .. } if holdings.descriptors.contains_key(fd))
                && !matches!(call, Call::Map { map, .. } if holdings.mappings.contains_key(map))
        })
    }

    /// The inode from which a path is walked.
    pub fn base(&self, program: Program, at: &Location) -> &Inode {
        let holdings = &self.programs[&program];
        match at.base {
            _ if at.path.starts_with('/') => &self.oracle.root,
            Some(fd) => &holdings.descriptors[&fd].inode,
            None => &holdings.working_directory,
        }
    }

    pub fn resolve(&self, program: Program, at: &Location, follow: bool) -> Option<Inode> {
        self.oracle.resolve(self.base(program, at), &at.path, follow)
    }

    /// The inodes that the call's paths, descriptors and mapping lead to now.
    pub fn subjects(&self, program: Program, call: &Call) -> Vec<Ino> {
        let holdings = &self.programs[&program];
        let follows =
            !matches!(call, Call::Rename { .. } | Call::Unlink(_) | Call::Stat { follow: false, .. });
        let named =
            call.locations().into_iter().filter_map(|at| self.resolve(program, at, follows)).map(|it| it.ino);
        let held =
            call.descriptors().into_iter().filter_map(|fd| Some(holdings.descriptors.get(&fd)?.inode.ino));
        let mapped = call.mapping().and_then(|map| Some(holdings.mappings.get(&map)?.inode.ino));
        let cwd = (*call == Call::WorkingDirectory).then_some(holdings.working_directory.ino);
        named.chain(held).chain(mapped).chain(cwd).collect()
    }

    pub fn has_unsaved_stores(&self, ino: Ino) -> bool {
        let mut mappings = self.programs.values().flat_map(|holdings| holdings.mappings.values());
        mappings.any(|mapping| mapping.inode.ino == ino && mapping.has_unsaved_stores)
    }

    /// Notes a call that is about to be made.
    pub fn begin(&mut self, program: Program, call: &Call) {
        self.call_began = compare::now();
        if let Call::Unlink(at) | Call::RemoveDirectory(at) | Call::Rename { to: at, .. } = call
            && let Some(victim) = self.resolve(program, at, false)
            // A removed directory can still be named, as `.` or `..`, by a call that then fails.
            && !victim.is_removed()
        {
            self.unlinked_at.insert(victim.ino, Instant::now());
        }
    }

    /// Notes what the oracle answered to a call about `subjects`.
    pub fn finish(&mut self, program: Program, call: &Call, subjects: &[Ino], answer: &Answer) -> Result<()> {
        let Some(holdings) = self.programs.get_mut(&program).filter(|_| answer.is_success()) else {
            return Ok(());
        };
        if let Some(&ino) = subjects.first().filter(|_| !call.shapes_paths()) {
            holdings.successes.push_front((call.clone(), ino));
            holdings.successes.truncate(SUCCESSES_KEPT);
        }
        match (call, answer) {
            (&Call::Open { fd, flags, .. }, Answer::Number(number)) => {
                let inode = Inode::open(format!("/proc/{}/fd/{number}", holdings.twin))?;
                holdings.descriptors.insert(fd, Descriptor::new(inode, flags.get()));
                if flags.get().contains(OFlags::CREATE) {
                    self.oracle.survey()?;
                }
            }
            (Call::Close(fd), _) => {
                if let Some(descriptor) = holdings.descriptors.remove(fd) {
                    holdings.stores_saved_through(&descriptor.inode, descriptor.flags);
                    self.closed(&descriptor);
                }
            }
            (Call::ChangeDirectory(_), _) => {
                holdings.working_directory = Inode::open(format!("/proc/{}/cwd", holdings.twin))?;
            }
            (&Call::Map { map, fd, offset, len, sharing }, _) => {
                let descriptor = holdings.descriptor(fd);
                descriptor.was_mapped = true;
                let inode = descriptor.inode.duplicate()?;
                holdings
                    .mappings
                    .insert(map, Mapping { inode, offset, len, sharing, has_unsaved_stores: false });
            }
            (Call::Store { map, .. } | Call::SyncMap(map), _) => {
                let is_store = matches!(call, Call::Store { .. });
                holdings.mappings.entry(*map).and_modify(|mapping| mapping.has_unsaved_stores = is_store);
                self.stored_since
                    .extend(subjects.iter().filter(|_| is_store).map(|&ino| (ino, self.call_began)));
            }
            (Call::SetTimes { modified: NewTime::At { .. } | NewTime::Now, .. }, _) => {
                for ino in subjects {
                    self.written_concurrently_since.remove(ino);
                    if !self.has_unsaved_stores(*ino) {
                        self.stored_since.remove(ino);
                    }
                }
            }
            (Call::Unmap(map), _) => drop(holdings.mappings.remove(map)),
            (
                &Call::Write { fd, offset, .. } | &Call::Copy { to: fd, to_offset: offset, .. },
                &Answer::Number(len),
            ) => {
                holdings.descriptor(fd).wrote(offset, len, self.call_began);
                let (node, ino) = (holdings.node, holdings.descriptor(fd).inode.ino);
                if len > 0 {
                    self.written(node, ino);
                }
            }
            (&Call::Seek { fd, .. } | &Call::ReadSparse(fd), _) => {
                holdings.descriptor(fd).has_appended = false
            }
            (&Call::Sync(fd), _) => {
                let descriptor = holdings.descriptor(fd);
                descriptor.unsaved.clear();
                let (inode, flags) = (descriptor.inode.duplicate()?, descriptor.flags);
                holdings.stores_saved_through(&inode, flags);
            }
            (&Call::Lock { fd, family, kind, start, len }, _) => {
                let descriptor = holdings.descriptor(fd);
                if kind != LockKind::Unlock {
                    descriptor.locks.insert(family);
                } else if (start, len) == (0, 0) {
                    descriptor.locks.remove(&family);
                }
            }
            (
                Call::MakeDirectory { .. }
                | Call::MakeNode { .. }
                | Call::Symlink { .. }
                | Call::Link { .. }
                | Call::Rename { .. }
                | Call::Unlink(_)
                | Call::RemoveDirectory(_),
                _,
            ) => self.oracle.survey()?,
            _ => {}
        }
        Ok(())
    }

    fn written(&mut self, node: Node, ino: Ino) {
        let others = self.programs.values().filter(|holdings| holdings.node != node);
        let descriptors = others.flat_map(|holdings| holdings.descriptors.values());
        let unsaved = descriptors.filter(|it| it.inode.ino == ino && !it.unsaved.is_empty());
        match unsaved.map(|descriptor| descriptor.last_written_at.0).min() {
            Some(earliest) => self.written_concurrently_since.insert(ino, Time(earliest)),
            None => self.written_concurrently_since.remove(&ino),
        };
    }

    fn closed(&mut self, descriptor: &Descriptor) {
        if descriptor.locks.iter().any(|&family| family != LockFamily::Process) {
            self.closed_locked_at.insert(descriptor.inode.ino, Instant::now());
        }
    }
}

impl Holdings {
    fn descriptor(&mut self, fd: Fd) -> &mut Descriptor {
        self.descriptors.get_mut(&fd).expect("only permitted calls are made")
    }

    /// `fsync` and `close` of a writable descriptor also save the program's stores to mappings of its file.
    fn stores_saved_through(&mut self, inode: &Inode, flags: OFlags) {
        for mapping in self.mappings.values_mut().filter(|mapping| mapping.inode.ino == inode.ino) {
            mapping.has_unsaved_stores &= !flags.intersects(OFlags::ACCMODE) || flags.contains(OFlags::PATH);
        }
    }
}

impl Descriptor {
    fn new(inode: Inode, flags: OFlags) -> Descriptor {
        let (unsaved, locks) = (Vec::new(), BTreeSet::new());
        Descriptor {
            inode,
            flags,
            unsaved,
            last_written_at: Time(0),
            locks,
            has_appended: false,
            was_mapped: false,
        }
    }

    pub fn is_path_only(&self) -> bool {
        self.flags.contains(OFlags::PATH)
    }

    pub fn may_read(&self) -> bool {
        !self.flags.intersects(OFlags::PATH | OFlags::WRONLY)
    }

    pub fn may_write(&self) -> bool {
        !self.is_path_only() && self.flags.intersects(OFlags::ACCMODE)
    }

    /// The bytes that a write may change. Positions are not followed.
    pub fn range_written(&self, offset: Option<u64>, len: u64) -> Range<u64> {
        offset.filter(|_| !self.flags.contains(OFlags::APPEND)).map_or(WHOLE_FILE, |start| start..start + len)
    }

    fn wrote(&mut self, offset: Option<u64>, len: u64, at: Time) {
        self.has_appended |= offset.is_none() && self.flags.contains(OFlags::APPEND);
        if len > 0 && !self.flags.intersects(OFlags::SYNC) {
            self.last_written_at = at;
            self.unsaved.push(self.range_written(offset, len));
        }
    }
}
