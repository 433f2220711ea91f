//! Turns an action into calls.

use rustix::fs::{FileType, OFlags, XattrFlags};

use super::Generator;
use super::profile::Action;
use super::targets::Bases;
use super::values::{ACLS, PAGE_BYTES, XATTRS};
use crate::state::{Descriptor, State};
use crate::step::{
    Allocation, Call, Fd, Location, LockFamily, LockKind, Map, Octal, OpenFlags, Program, SeekTo, Sharing,
    Step,
};

const DESCRIPTORS_MAX: u8 = 6;
const MAPPINGS_MAX: u8 = 3;
/// Few enough that locks often overlap.
const LOCKED_BYTES_MAX: u64 = 20;
const REPEAT_PERCENT: u8 = 8;
const STREAM_CALLS_MAX: usize = 40;

impl Generator {
    /// Adds nothing if the action that it draws has nothing to work on.
    pub(super) fn add_calls(&mut self, state: &State) {
        // A call that is made again is the likeliest to meet something stale.
        if self.chance(REPEAT_PERCENT) {
            let program = self.program(state);
            if let Some((call, _)) = self.rng.choice(&state.programs[&program].successes) {
                return self.add(program, call.clone());
            }
        }
        let is_crowded = state.oracle.names.len() >= self.profile.names_max && self.chance(90);
        let action = match self.profile.actions[self.rng.usize(..self.profile.actions.len())] {
            Action::MakeDirectory if is_crowded => Action::RemoveDirectory,
            Action::Create | Action::MakeNode | Action::Symlink | Action::Link if is_crowded => {
                Action::Unlink
            }
            action => action,
        };
        if let Some((program, call)) = self.last_call(state, action) {
            self.add(program, call);
        }
    }

    fn add(&mut self, program: Program, call: Call) {
        self.queue.push_back(Step::Call(program, call));
    }

    /// Queues all of an action's calls but the last, which it returns.
    fn last_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        use Action::*;
        match action {
            Create | Open | OpenDirectory | OpenPath => self.open(state, action),
            Close => self.descriptor(state, |_| true).map(|(program, fd, _)| (program, Call::Close(fd))),
            // Programs would otherwise seldom get old, and starting one takes long.
            Restart if self.chance(80) => None,
            Restart => {
                let program = self.program(state);
                self.queue.push_back(Step::Exit(program));
                self.start(program);
                None
            }
            ChangeDirectory => {
                let (program, at) = self.held_or_existing(state, Bases::WorkingDirectory, is_directory)?;
                Some((program, Call::ChangeDirectory(at)))
            }
            WorkingDirectory => Some((self.program(state), Call::WorkingDirectory)),
            List => {
                let (program, fd, _) =
                    self.descriptor(state, |it| is_directory(it.inode.kind) && it.may_read())?;
                Some((program, Call::List { fd, buffer_bytes: self.pick(&[320, 4096, 32 << 10]) }))
            }
            MakeDirectory | MakeNode | Symlink | Link | Rename | RenameDirectory => {
                self.new_entry(state, action)
            }
            Unlink => self
                .existing(state, Bases::Any, |kind| !is_directory(kind))
                .map(|(by, at)| (by, Call::Unlink(at))),
            RemoveDirectory => {
                self.existing(state, Bases::Any, is_directory).map(|(by, at)| (by, Call::RemoveDirectory(at)))
            }
            ReadLink => self
                .existing(state, Bases::Any, |kind| kind == FileType::Symlink)
                .map(|(by, at)| (by, Call::ReadLink(at))),
            Access => {
                let (program, at) = self.existing(state, Bases::Any, |_| true)?;
                Some((program, Call::Access { at, rights: Octal(self.rng.u32(..=0o7)) }))
            }
            Stat | ChangeMode | ChangeOwner | SetTimes => self.attribute_call(state, action),
            SetXattr | SetAcl | GetXattr | RemoveXattr | ListXattrs => self.xattr_call(state, action),
            Read | ReadSparse | Seek | Advise | Sync | Map => self.reading_call(state, action),
            Write | Allocate | Copy => self.writing_call(state, action),
            ReadStream | WriteStream => self.stream(state, action),
            Truncate => {
                let (program, at) = self.held_or_existing(state, Bases::WorkingDirectory, is_file)?;
                let size = state.resolve(program, &at, true).map_or(0, |inode| inode.size());
                Some((program, Call::Truncate { at, size: self.offset(size) }))
            }
            Load | Store | SyncMap | Unmap => self.mapping_call(state, action),
            Lock | TestLock => self.lock_call(state, action),
        }
    }

    fn open(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let ((program, at), flags) = match action {
            Action::Create => {
                let program = self.program(state);
                ((program, self.new_name(state, program)), self.open_flags(OFlags::CREATE))
            }
            Action::OpenDirectory => {
                (self.existing(state, Bases::Any, is_directory)?, OpenFlags::new(OFlags::DIRECTORY))
            }
            Action::OpenPath => {
                let flags = OFlags::PATH | self.pick(&[OFlags::empty(), OFlags::NOFOLLOW]);
                (self.existing(state, Bases::Any, |_| true)?, OpenFlags::new(flags))
            }
            _ => (self.existing(state, Bases::Any, is_file)?, self.open_flags(OFlags::empty())),
        };
        let fd = self.free_descriptor(program, at.base)?;
        Some((program, Call::Open { fd, at, flags, mode: self.mode() }))
    }

    /// Closes a descriptor, if it is open. Low ones are chosen most, so that high ones get old.
    fn free_descriptor(&mut self, program: Program, needed: Option<Fd>) -> Option<Fd> {
        let fd = Fd((self.rng.u32(..).trailing_zeros() as u8).min(DESCRIPTORS_MAX - 1));
        (needed != Some(fd)).then(|| self.add(program, Call::Close(fd))).map(|()| fd)
    }

    fn new_entry(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let (program, from) = match action {
            Action::Link => self.held_or_existing(state, Bases::Any, |kind| !is_directory(kind))?,
            Action::Rename => self.existing(state, Bases::Any, |kind| !is_directory(kind))?,
            Action::RenameDirectory => self.existing(state, Bases::Any, is_directory)?,
            _ => (self.program(state), Location::path("")),
        };
        let (at, mode) = (self.new_name(state, program), self.mode());
        let call = match action {
            Action::MakeDirectory => Call::MakeDirectory { at, mode },
            Action::MakeNode => {
                let kind = self.pick(&[FileType::RegularFile, FileType::Socket, FileType::CharacterDevice]);
                Call::MakeNode { at, mode: Octal(kind.as_raw_mode() | mode.0) }
            }
            Action::Symlink if self.chance(50) => Call::Symlink { at, target: self.random_path() },
            Action::Symlink => Call::Symlink { at, target: self.name(state, |_| true)?.path.clone() },
            Action::Link => Call::Link { from, to: at },
            _ => Call::Rename { from, to: at, replace: self.chance(80) },
        };
        Some((program, call))
    }

    fn attribute_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let own = (action != Action::Stat && self.chance(40)).then(|| self.own_descriptor(state)).flatten();
        let (program, at) = own.or_else(|| self.held_or_existing(state, Bases::Any, |_| true))?;
        let call = match action {
            Action::Stat => Call::Stat { at, follow: self.chance(50) },
            Action::ChangeMode => Call::ChangeMode { at, mode: self.mode() },
            Action::ChangeOwner => {
                let (user, group) =
                    (self.chance(65).then(|| self.user()), self.chance(50).then(|| self.group()));
                Call::ChangeOwner { at, user, group }
            }
            _ => Call::SetTimes { at, accessed: self.time(), modified: self.time() },
        };
        Some((program, call))
    }

    fn xattr_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let (program, at) = self.held_or_existing(state, Bases::WorkingDirectory, |_| true)?;
        let is_acl = action == Action::SetAcl || action != Action::SetXattr && self.chance(30);
        let name = if is_acl { self.pick(&ACLS) } else { self.pick(&XATTRS) }.to_owned();
        let call = match action {
            Action::SetAcl => Call::SetXattr { at, name, value: self.acl(), flags: 0 },
            Action::SetXattr => {
                let flags = self.pick(&[
                    XattrFlags::empty(),
                    XattrFlags::empty(),
                    XattrFlags::CREATE,
                    XattrFlags::REPLACE,
                ]);
                Call::SetXattr { at, value: self.xattr_value(&name), name, flags: flags.bits() }
            }
            Action::GetXattr => Call::GetXattr { at, name },
            Action::RemoveXattr => Call::RemoveXattr { at, name },
            _ => Call::ListXattrs(at),
        };
        Some((program, call))
    }

    fn reading_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let needs_no_reading = matches!(action, Action::Seek | Action::Sync);
        let (program, fd, descriptor) =
            self.descriptor(state, |it| is_file(it.inode.kind) && (needs_no_reading || it.may_read()))?;
        let (offset, len) = (self.offset(descriptor.inode.size()), self.length());
        let call = match action {
            Action::Read => {
                Call::Read { fd, offset: self.chance(75).then_some(offset), len, via: self.transfer() }
            }
            Action::ReadSparse => Call::ReadSparse(fd),
            Action::Seek => {
                let distance = len as i64 * self.pick(&[-1, 0, 0, 1]);
                Call::Seek {
                    fd,
                    to: self.pick(&[SeekTo::Start(offset), SeekTo::Current(distance), SeekTo::End(distance)]),
                }
            }
            Action::Advise => Call::Advise { fd, will_need: self.chance(50) },
            Action::Sync => Call::Sync(fd),
            _ => {
                let map = Map(self.rng.u8(..MAPPINGS_MAX));
                self.add(program, Call::Unmap(map));
                let sharing = match descriptor.may_write() && self.chance(70) {
                    true => Sharing::SharedWritable,
                    false => self.pick(&[Sharing::Private, Sharing::SharedReadOnly]),
                };
                let len = len * self.pick(&[1, 4]) + self.rng.usize(1..4 * PAGE_BYTES as usize);
                Call::Map { map, fd, offset: offset - offset % PAGE_BYTES, len, sharing }
            }
        };
        Some((program, call))
    }

    fn writing_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let (program, fd, descriptor) = self.descriptor(state, Descriptor::may_write)?;
        let (offset, len) = (self.offset(descriptor.inode.size()), self.length());
        let chosen_offset = self.chance(70).then_some(offset);
        let call = match action {
            Action::Write => {
                Call::Write { fd, offset: chosen_offset, data: self.pattern(len), via: self.transfer() }
            }
            Action::Allocate => {
                let how = self.pick(&[
                    Allocation::Grow,
                    Allocation::KeepSize,
                    Allocation::PunchHole,
                    Allocation::ZeroRange,
                ]);
                Call::Allocate { fd, offset, len: len as u64, how }
            }
            _ => {
                let own = state.programs[&program].descriptors.iter();
                let sources: Vec<_> = own.filter(|(_, it)| is_file(it.inode.kind) && it.may_read()).collect();
                let (&from, source) = self.rng.choice(sources)?;
                Call::Copy {
                    from,
                    from_offset: self.offset(source.inode.size()),
                    to: fd,
                    to_offset: chosen_offset,
                    len,
                }
            }
        };
        Some((program, call))
    }

    /// Opens a file, and reads or writes it from the start in equal parts, as most programs do. A writer may patch a
    /// header last. The descriptor may stay open.
    fn stream(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let (program, at) = self.existing(state, Bases::Any, is_file)?;
        let flags = match action {
            Action::ReadStream => OFlags::RDONLY,
            _ => {
                OFlags::CREATE
                    | self.pick(&[OFlags::WRONLY, OFlags::RDWR])
                    | self.pick(&[OFlags::TRUNC, OFlags::empty()])
            }
        };
        let (fd, mode) = (self.free_descriptor(program, at.base)?, self.mode());
        self.add(program, Call::Open { fd, at, flags: OpenFlags::new(flags), mode });
        let (len, via) = (self.length(), self.transfer());
        let calls_max = (self.profile.transfer_bytes_max / len.max(1)).clamp(1, STREAM_CALLS_MAX);
        for _ in 0..self.rng.usize(1..=calls_max) {
            let call = match action {
                Action::ReadStream => Call::Read { fd, offset: None, len, via },
                _ => Call::Write { fd, offset: None, data: self.pattern(len), via },
            };
            self.add(program, call);
        }
        if action == Action::WriteStream && self.chance(30) {
            let data = self.pattern(len.min(100));
            self.add(program, Call::Write { fd, offset: Some(0), data, via });
        }
        self.chance(70).then_some((program, Call::Close(fd)))
    }

    fn mapping_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let is_reading = matches!(action, Action::Load | Action::Unmap);
        let (program, map, mapping) =
            self.mapping(state, |it| is_reading || it.sharing == Sharing::SharedWritable)?;
        let in_file = mapping.inode.size().saturating_sub(mapping.offset).min(mapping.len as u64) as usize;
        let reach = if action == Action::Load && self.chance(30) { mapping.len } else { in_file };
        let offset = if self.chance(30) { 0 } else { self.rng.usize(..reach.max(1)) };
        let len = if self.chance(20) { reach - offset } else { self.length().min(reach - offset) };
        let call = match action {
            Action::SyncMap => Call::SyncMap(map),
            Action::Unmap => Call::Unmap(map),
            _ if len == 0 => return None,
            Action::Load => Call::Load { map, offset, len },
            _ => Call::Store { map, offset, data: self.pattern(len) },
        };
        Some((program, call))
    }

    fn lock_call(&mut self, state: &State, action: Action) -> Option<(Program, Call)> {
        let (program, fd, _) = self.descriptor(state, |it| !it.is_path_only())?;
        let family = self.pick(&[LockFamily::Flock, LockFamily::Process, LockFamily::OpenFile]);
        let kind = self.pick(&[LockKind::Shared, LockKind::Exclusive, LockKind::Unlock]);
        let (start, len) = match family == LockFamily::Flock || self.chance(25) {
            true => (0, 0),
            false => (self.rng.u64(..LOCKED_BYTES_MAX), self.rng.u64(..LOCKED_BYTES_MAX / 2)),
        };
        match action {
            Action::Lock => Some((program, Call::Lock { fd, family, kind, start, len })),
            _ if family == LockFamily::Flock || kind == LockKind::Unlock => None,
            _ => Some((program, Call::TestLock { fd, family, kind, start, len })),
        }
    }
}

fn is_directory(kind: FileType) -> bool {
    kind == FileType::Directory
}

fn is_file(kind: FileType) -> bool {
    kind == FileType::RegularFile
}
