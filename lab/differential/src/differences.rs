//! The only ways in which a mount may differ from the oracle, each with the sentence of `docs/semantics.md` that
//! says so. A wrong answer is a bug in larkfs, and does not belong here.
//!
//! A difference is allowed for in one of three ways: other calls are made first, the call is left out, or another
//! answer is accepted. The rules apply to replayed and shrunk traces too, so removing steps cannot cause a false alarm.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::DirEntryExt;
use std::path::Path;
use std::time::Duration;

use rustix::fs::{Access, FileType, Mode, OFlags};
use rustix::io::Errno;

use crate::answer::{Answer, Ino, Status, Time};
use crate::compare;
use crate::identity::Identity;
use crate::oracle::Inode;
use crate::state::{Descriptor, State, WHOLE_FILE};
use crate::step::{Call, Fd, Location, LockKind, Node, Octal, Program, SeekTo};

/// How long a removed inode that is not open must stay usable.
const REMOVAL_GRACE: Duration = Duration::from_secs(1);
/// The documented second, and as much again for a busy host.
const DIRECTORY_TIMES_LAG: Duration = Duration::from_secs(2);
/// The documented moment, on a busy host. It covers the end of a lease, in case the closing node was paused.
const LOCK_RELEASE_TIME_MAX: Duration = Duration::from_secs(10);
/// The documented moment after a node is back, on a busy host. It includes getting a new lease.
pub const CATCHING_UP_TIME_MAX: Duration = Duration::from_secs(5);
/// The length of the name under which the guard puts a directory that was moved and then removed.
const PLACEHOLDER_BYTES: usize = 256;

/// A documented difference between larkfs and a local disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    /// Writes are saved before another node's call depends on them. A file gets the time of the write that is saved
    /// last, so after two nodes have had unsaved writes at once, it may have the time of either.
    UnsavedWrites,
    /// Stores are saved before another node's call depends on them, and before their mapping goes. The file gets the time
    /// at which they are written, which may be after a program has set its times.
    UnsavedStores,
    /// On a node that has been paused, a descriptor's position is not used between an append and the next seek.
    AppendPosition,
    /// A directory's size is compared with the oracle's number of entries.
    DirectorySize,
    /// A directory's times and size are not compared just after it has changed.
    DirectoryTimes,
    /// Calls on an `O_PATH` descriptor of a removed file may give `ESTALE`, so none that could change anything is made.
    RemovedInode,
    /// Making a name in a removed directory may fail with another error that applies too.
    ErrorInRemovedDirectory,
    /// Directories are locked on one node only.
    DirectoryLocks,
    /// A node's locks are released before it is paused.
    LocksOfPausedNode,
    /// No other node renames, links or syncs a file that a node which is paused, or only just back, has open for writing.
    WriterIsAway,
    /// A lock call is repeated while a lock that went with a `close` is still in its way.
    LockReleasedByClose,
    /// `getcwd` is repeated while it gives a former path, just after its node was paused.
    WorkingDirectoryAfterPause,
    /// A call on a descriptor that only an owner may make is repeated while it is refused, just after its node was paused.
    NewOwnerAfterPause,
}

impl Difference {
    #[cfg(test)]
    const SENTENCES: [(Difference, &str); 13] = [
        (Difference::WriterIsAway, "or has lost its lease and is not back"),
        (
            Difference::ErrorInRemovedDirectory,
            "gives whichever other error applies too, and otherwise `ENOENT`",
        ),
        (Difference::WorkingDirectoryAfterPause, "`getcwd` gives the path from before a move."),
        (
            Difference::NewOwnerAfterPause,
            "The new owner of an open file gets `EPERM` from `fchmod` and the like.",
        ),
        (Difference::DirectoryLocks, "A lock on a directory holds only on its own machine"),
        (Difference::UnsavedWrites, "Other machines see a write once it is saved"),
        (Difference::UnsavedStores, "Until they are saved, stores are written when the kernel chooses"),
        (
            Difference::AppendPosition,
            "or did while this node was away, the position afterwards is this machine's guess.",
        ),
        (Difference::DirectorySize, "A directory's size is its number of entries"),
        (Difference::DirectoryTimes, "A directory's times and size may lag by a second on other machines."),
        (
            Difference::RemovedInode,
            "So does an `O_PATH` descriptor of a file that was removed over a second ago",
        ),
        (
            Difference::LocksOfPausedNode,
            "A machine that is dead, stopped or cut off for a few seconds loses its locks.",
        ),
        (Difference::LockReleasedByClose, "that goes with a `close` is released a moment after it"),
    ];
}

/// A call that is made before a step, because of a difference.
pub struct Preparation {
    pub reason: Difference,
    pub program: Program,
    pub call: Call,
}

pub fn before_call(state: &State, program: Program, call: &Call) -> Vec<Preparation> {
    let holdings = &state.programs[&program];
    match *call {
        Call::Unmap(map) if holdings.mappings[&map].has_unsaved_stores => {
            vec![Preparation { reason: Difference::UnsavedStores, program, call: Call::SyncMap(map) }]
        }
        // A mapping would keep the descriptor's locks, where they could not be released before a pause.
        Call::Close(fd) if holdings.descriptors[&fd].was_mapped => {
            unlocks(program, fd, &holdings.descriptors[&fd]).collect()
        }
        _ => {
            let needs = contents_needed(state, program, call);
            needs.into_iter().flat_map(|(ino, range)| saves(state, holdings.node, ino, range)).collect()
        }
    }
}

pub fn before_exit(state: &State, program: Program) -> Vec<Preparation> {
    let mappings = state.programs[&program].mappings.keys();
    mappings.flat_map(|&map| before_call(state, program, &Call::Unmap(map))).collect()
}

pub fn before_pause(state: &State, node: Node) -> Vec<Preparation> {
    let programs = state.programs.iter().filter(|(_, holdings)| holdings.node == node);
    programs
        .flat_map(|(&program, holdings)| {
            holdings.descriptors.iter().flat_map(move |(&fd, descriptor)| unlocks(program, fd, descriptor))
        })
        .collect()
}

/// Why the call must be left out, if it must.
pub fn forbids(state: &State, program: Program, call: &Call) -> Option<Difference> {
    let descriptors = &state.programs[&program].descriptors;
    match call {
        Call::Read { fd, offset: None, .. } | Call::Seek { fd, to: SeekTo::Current(_) } => {
            let was_away = state.paused_at.contains_key(&state.programs[&program].node);
            (descriptors[fd].has_appended && was_away).then_some(Difference::AppendPosition)
        }
        _ if vouches_for_absent_writer(state, program, call) => Some(Difference::WriterIsAway),
        _ if call.only_looks() => None,
        Call::Lock { fd, .. } | Call::TestLock { fd, .. } => {
            let is_directory = descriptors[fd].inode.kind == FileType::Directory;
            (is_directory && state.programs[&program].node != Node(0)).then_some(Difference::DirectoryLocks)
        }
        _ => removed_bases(state, program, call).next().map(|_| Difference::RemovedInode),
    }
}

fn vouches_for_absent_writer(state: &State, program: Program, call: &Call) -> bool {
    let own = &state.programs[&program];
    let is_away = |node| {
        state.paused == Some(node)
            || state.resumed_at.get(&node).is_some_and(|at| at.elapsed() < CATCHING_UP_TIME_MAX)
    };
    let mut written = Vec::new();
    for holdings in state.programs.values().filter(|it| it.node != own.node && is_away(it.node)) {
        let writable =
            holdings.descriptors.values().filter(|it| it.flags.intersects(OFlags::WRONLY | OFlags::RDWR));
        written
            .extend(writable.map(|it| it.inode.ino).chain(holdings.mappings.values().map(|it| it.inode.ino)));
    }
    match call {
        _ if written.is_empty() => false,
        Call::Sync(fd) => written.contains(&own.descriptors[fd].inode.ino),
        Call::SyncMap(map) => written.contains(&own.mappings[map].inode.ino),
        Call::Link { from, .. } | Call::Rename { from, .. } => {
            state.resolve(program, from, false).is_some_and(|source| match state.oracle.path_of(source.ino) {
                Some(path) if source.kind == FileType::Directory => {
                    holds_any(&state.oracle.path().join(path.trim_start_matches('/')), &written)
                }
                _ => written.contains(&source.ino),
            })
        }
        _ => false,
    }
}

/// Whether any of `files` is below a directory of the oracle.
fn holds_any(dir: &Path, files: &[Ino]) -> bool {
    fs::read_dir(dir).into_iter().flatten().flatten().any(|entry| {
        files.contains(&Ino(entry.ino()))
            || entry.file_type().is_ok_and(|it| it.is_dir()) && holds_any(&entry.path(), files)
    })
}

/// Why the mount may give an answer that is not the oracle's, if it may.
pub fn excuses(state: &State, program: Program, call: &Call, actual: &Answer) -> Option<Difference> {
    let is_past_grace = |inode: &Inode| state.unlinked_at[&inode.ino].elapsed() > REMOVAL_GRACE;
    (*actual == Errno::STALE.into() && removed_bases(state, program, call).any(is_past_grace))
        .then_some(Difference::RemovedInode)
}

/// Whether `actual` is an error that applies to a call which must fail anyway, because it makes a name in a removed
/// directory. `ask_oracle` makes a further call as the same program.
pub fn is_error_in_removed_directory(
    state: &State,
    program: Program,
    call: &Call,
    actual: &Answer,
    ask_oracle: impl Fn(&Call) -> Answer,
) -> bool {
    let (source, target) = match call {
        Call::Link { from, to } | Call::Rename { from, to, .. } => (Some(from), to),
        Call::Open { at, flags, .. } if flags.get().contains(OFlags::CREATE) => (None, at),
        Call::MakeDirectory { at, .. } | Call::MakeNode { at, .. } | Call::Symlink { at, .. } => (None, at),
        _ => return false,
    };
    let Some(directory) = state.resolve(program, &target.directory(), true).filter(Inode::is_removed) else {
        return false;
    };
    let lacks = |at: Location, rights: Access| {
        ask_oracle(&Call::Access { at, rights: Octal(rights.bits()) }) == Errno::ACCESS.into()
    };
    let cannot_change_names = |at: &Location| lacks(at.directory(), Access::WRITE_OK | Access::EXEC_OK);
    let source_inode = source.and_then(|at| state.resolve(program, at, false));
    let is_of_directory = source_inode.as_ref().is_some_and(|inode| inode.kind == FileType::Directory);
    let is_root = state.programs[&program].identity == Identity::ROOT;
    let is = |errno: Errno| *actual == errno.into();
    match call {
        _ if is(Errno::ACCESS) && cannot_change_names(target) => true,
        // Links to the files of others, and device nodes, need privileges.
        Call::Link { .. } => is(Errno::PERM) && (is_of_directory || !is_root),
        Call::MakeNode { mode, .. } => {
            is(Errno::PERM) && !is_root && FileType::from_raw_mode(mode.0) == FileType::CharacterDevice
        }
        Call::Rename { from, .. } => {
            let is_in_sticky_directory = state
                .resolve(program, &from.directory(), true)
                .is_some_and(|it| it.mode().contains(Mode::SVTX));
            let is_moved_into_itself =
                source_inode.is_some_and(|it| state.oracle.is_below(&directory, it.ino));
            is(Errno::ACCESS)
                && (cannot_change_names(from) || is_of_directory && lacks(from.clone(), Access::WRITE_OK))
                || is(Errno::PERM) && is_in_sticky_directory && !is_root
                || is(Errno::NOTDIR)
                    && !is_of_directory
                    && [from, target].iter().any(|at| at.path.ends_with('/'))
                || is(Errno::INVAL) && is_moved_into_itself
        }
        _ => false,
    }
}

/// Why the mount should be asked again, if it should.
pub fn delays(state: &State, program: Program, call: &Call, actual: &Answer) -> Option<Difference> {
    let (Call::Lock { fd, .. } | Call::TestLock { fd, .. }) = call else {
        let resumed_at = state.resumed_at.get(&state.programs[&program].node)?;
        return lags_after_pause(state, program, call, actual)
            .filter(|_| resumed_at.elapsed() < CATCHING_UP_TIME_MAX);
    };
    let closed_at = state.closed_locked_at.get(&state.programs[&program].descriptors[fd].inode.ino)?;
    let is_blocked = [Errno::AGAIN.into(), Answer::Conflict(true)].contains(actual);
    (is_blocked && closed_at.elapsed() < LOCK_RELEASE_TIME_MAX).then_some(Difference::LockReleasedByClose)
}

/// The answers that the kernel gives without asking the node. Neither changes anything.
pub fn lags_after_pause(state: &State, program: Program, call: &Call, actual: &Answer) -> Option<Difference> {
    match call {
        Call::WorkingDirectory => {
            let (Answer::Text(path), holdings) = (actual, &state.programs[&program]) else { return None };
            let (directory, paused_at) = (&holdings.working_directory, *state.paused_at.get(&holdings.node)?);
            let ends_in_placeholder =
                path.rsplit('/').next().is_some_and(|name| name.len() == PLACEHOLDER_BYTES);
            (state.oracle.was_reached_by(directory.ino, path, paused_at)
                || directory.is_removed() && ends_in_placeholder)
                .then_some(Difference::WorkingDirectoryAfterPause)
        }
        Call::ChangeMode { at, .. }
        | Call::ChangeOwner { at, .. }
        | Call::SetTimes { at, .. }
        | Call::SetXattr { at, .. }
        | Call::RemoveXattr { at, .. } => (at.descriptor().is_some() && *actual == Errno::PERM.into())
            .then_some(Difference::NewOwnerAfterPause),
        _ => None,
    }
}

/// Turns the oracle's status of a file into what a mount may show. `asked_at` is from before the mount was asked.
pub fn adjust(
    state: &State,
    inode: &Inode,
    expected: &mut Status,
    actual: &Status,
    asked_at: Time,
) -> Vec<Difference> {
    let mut used = Vec::new();
    let mut ignores_times = None;
    if inode.kind == FileType::Directory {
        expected.size = inode.count_entries();
        used.push(Difference::DirectorySize);
        if asked_at.0 - expected.changed.0 < DIRECTORY_TIMES_LAG.as_nanos() as i64 {
            expected.size = actual.size;
            ignores_times = Some(Difference::DirectoryTimes);
        }
    } else if state.has_unsaved_stores(inode.ino) {
        ignores_times = Some(Difference::UnsavedStores);
    } else {
        for (since, difference) in [
            (state.stored_since.get(&inode.ino), Difference::UnsavedStores),
            (state.written_concurrently_since.get(&inode.ino), Difference::UnsavedWrites),
        ] {
            let Some(&since) = since else { continue };
            if compare::is_clock_time_since(since, actual.modified) {
                expected.modified = actual.modified;
            }
            if difference == Difference::UnsavedWrites && compare::is_clock_time_since(since, actual.changed)
            {
                expected.changed = actual.changed;
            }
            used.push(difference);
        }
    }
    if let Some(difference) = ignores_times {
        (expected.modified, expected.changed) = (actual.modified, actual.changed);
        used.push(difference);
    }
    used
}

/// The removed files from which the call starts, if the program holds them without having them open.
fn removed_bases<'a>(state: &'a State, program: Program, call: &'a Call) -> impl Iterator<Item = &'a Inode> {
    let descriptors = &state.programs[&program].descriptors;
    let is_open = move |at: &Location| at.base.is_some_and(|fd| !descriptors[&fd].is_path_only());
    let unopened = call.locations().into_iter().filter(move |at| !is_open(at));
    unopened
        .map(move |at| state.base(program, at))
        .filter(|base| base.is_removed() && base.kind != FileType::Directory)
}

/// The bytes on which the call's answer or effect depends. Writes to different bytes do not depend on each other.
fn contents_needed(state: &State, program: Program, call: &Call) -> Vec<(Ino, Range<u64>)> {
    let holdings = &state.programs[&program];
    let whole = |inode: &Inode| (inode.ino, WHOLE_FILE);
    let whole_at = |at, follow| state.resolve(program, at, follow).iter().map(whole).collect();
    match call {
        Call::Stat { at, follow } => whole_at(at, *follow),
        Call::Truncate { at, .. } | Call::SetTimes { at, .. } => whole_at(at, true),
        // A write can clear the setuid and setgid bits and the file's capabilities.
        Call::ChangeMode { at, .. } | Call::ChangeOwner { at, .. } | Call::ListXattrs(at) => {
            whole_at(at, true)
        }
        Call::SetXattr { at, name, .. } | Call::GetXattr { at, name } | Call::RemoveXattr { at, name }
            if !name.starts_with("user.") =>
        {
            whole_at(at, true)
        }
        Call::Link { from, .. } => whole_at(from, false),
        Call::Open { at, flags, .. } if flags.get().contains(OFlags::TRUNC) => whole_at(at, true),
        Call::Write { fd, offset, data, .. } => {
            let descriptor = &holdings.descriptors[fd];
            vec![(descriptor.inode.ino, descriptor.range_written(*offset, data.len as u64))]
        }
        Call::Read { .. }
        | Call::ReadSparse(_)
        | Call::Copy { .. }
        | Call::Allocate { .. }
        | Call::Seek { to: SeekTo::End(_), .. } => {
            call.descriptors().iter().map(|fd| whole(&holdings.descriptors[fd].inode)).collect()
        }
        Call::Load { map, .. } | Call::Store { map, .. } => vec![whole(&holdings.mappings[map].inode)],
        _ => Vec::new(),
    }
}

/// The calls that save what nodes other than `reader` have written to a range.
fn saves(state: &State, reader: Node, ino: Ino, range: Range<u64>) -> Vec<Preparation> {
    let overlaps = |written: &Range<u64>| written.start < range.end && range.start < written.end;
    let mut saves = Vec::new();
    for (&program, holdings) in state.programs.iter().filter(|(_, holdings)| holdings.node != reader) {
        for (&fd, descriptor) in &holdings.descriptors {
            if descriptor.inode.ino == ino && descriptor.unsaved.iter().any(overlaps) {
                saves.push(Preparation { reason: Difference::UnsavedWrites, program, call: Call::Sync(fd) });
            }
        }
        for (&map, mapping) in &holdings.mappings {
            if mapping.inode.ino == ino && mapping.has_unsaved_stores {
                saves.push(Preparation {
                    reason: Difference::UnsavedStores,
                    program,
                    call: Call::SyncMap(map),
                });
            }
        }
    }
    saves
}

fn unlocks(program: Program, fd: Fd, descriptor: &Descriptor) -> impl Iterator<Item = Preparation> {
    descriptor.locks.iter().map(move |&family| Preparation {
        reason: Difference::LocksOfPausedNode,
        program,
        call: Call::Lock { fd, family, kind: LockKind::Unlock, start: 0, len: 0 },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_difference_is_documented() {
        let document =
            include_str!("../../../docs/semantics.md").split_whitespace().collect::<Vec<_>>().join(" ");
        for (difference, sentence) in Difference::SENTENCES {
            assert!(
                document.contains(sentence),
                "docs/semantics.md no longer allows {difference:?}: {sentence}"
            );
        }
    }
}
