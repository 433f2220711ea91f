//! The only ways in which a mount may differ from the oracle, each with the sentence of `docs/semantics.md` that
//! says so. A wrong answer is a bug in larkfs, and does not belong here.
//!
//! A difference is allowed for in one of four ways: other calls are made too, the call is left out, it is repeated, or
//! another answer is accepted. The rules apply to replayed and shrunk traces too, so removing steps cannot cause a false alarm.
//!
//! Each limit of time runs from when its cause had ended until the call in question began, so a slow test does not use it up.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use rustix::fs::{Access, FileType, Mode, OFlags};
use rustix::io::Errno;

use crate::absence::MOMENT;
use crate::answer::{Answer, Ino, Status};
use crate::compare;
use crate::identity::Identity;
use crate::oracle::Inode;
use crate::state::{Holdings, State, WHOLE_FILE};
use crate::step::{Call, Location, LockFamily, LockKind, Node, Octal, Program, SeekTo, Transfer};

/// How long a removed inode that is not open must stay usable.
const REMOVAL_GRACE: Duration = Duration::from_secs(1);

/// A documented difference between larkfs and a local disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    /// Writes are saved before another node's call depends on them. A file gets the time of the write that is saved
    /// last, so after two nodes have had unsaved writes at once, it may have the time of either.
    UnsavedWrites,
    /// Stores are saved before another node's call depends on them, and before their mapping goes if its descriptor is still open.
    /// The file gets the time at which they are written, which may be after a program has set its times.
    UnsavedStores,
    /// A descriptor is moved to the end after an append that may have gone by a size from before its node was paused.
    AppendPosition,
    /// A directory's size is compared with the oracle's number of entries.
    DirectorySize,
    /// Calls on an `O_PATH` descriptor of a file that was removed over a second ago may give `ESTALE`.
    RemovedInode,
    /// Making a name in a removed directory may fail with another error that applies too.
    ErrorInRemovedDirectory,
    /// No lock call is made on a directory that another node may have locked.
    DirectoryLocks,
    /// A call that a lock of a paused node is in the way of is made only once that node is back and has asked for it again.
    LocksOfPausedNode,
    /// An `fsync`, `link` or `rename` is repeated while it gives `EIO`, and a writer of that file or of one below it is away.
    WriterIsAway,
    /// A lock call is repeated for a moment while a lock that went with another node's `close` may be in its way.
    LockReleasedByClose,
    /// A call that only an owner may make is repeated while it is refused on a descriptor whose file was given away
    /// during its node's absence, until a moment after that.
    NewOwnerAfterPause,
    /// A `copy_file_range` is repeated while it gives `EPERM`, if its source has grown during its node's absence.
    CopyAfterPause,
    /// A `getcwd` on a node that is away is repeated until it is right, which it must be a moment after that.
    WorkingDirectoryAfterPause,
}

impl Difference {
    #[cfg(test)]
    const SENTENCES: [(Difference, &str); 16] = [
        (Difference::WriterIsAway, "So is one that a machine which is dead or away was writing"),
        (Difference::CopyAfterPause, "A `copy_file_range` that has waited gives `EPERM`"),
        (Difference::WorkingDirectoryAfterPause, "these can be old: - `getcwd`"),
        (
            Difference::ErrorInRemovedDirectory,
            "gives whichever other error applies too, and otherwise `ENOENT`",
        ),
        (
            Difference::NewOwnerAfterPause,
            "The new owner of an open file gets `EPERM` from `fchmod` and the like.",
        ),
        (Difference::DirectoryLocks, "A lock on a directory holds only on its own machine"),
        (Difference::UnsavedWrites, "Other machines see a write once it is saved"),
        (Difference::UnsavedWrites, "The file's `mtime` is that of the write which was saved last."),
        (
            Difference::RemovedInode,
            "In a `link` of another user's file, Linux turns that error into `EPERM`.",
        ),
        (Difference::LocksOfPausedNode, "Others can still take them until it has asked for them again"),
        (Difference::UnsavedStores, "Until they are saved, stores are written when the kernel chooses"),
        (
            Difference::AppendPosition,
            "or did while this node was away, the position afterwards is this machine's guess.",
        ),
        (Difference::DirectorySize, "A directory's size is its number of entries"),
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

/// A call that is made before or after another, because of a difference.
pub struct Preparation {
    pub reason: Difference,
    pub program: Program,
    pub call: Call,
}

pub fn before_call(state: &State, program: Program, call: &Call) -> Vec<Preparation> {
    let holdings = &state.programs[&program];
    match *call {
        Call::Unmap(map)
            if holdings.mappings[&map].has_unsaved_stores && holdings.mappings[&map].fd.is_some() =>
        {
            vec![Preparation { reason: Difference::UnsavedStores, program, call: Call::SyncMap(map) }]
        }
        _ => {
            let needs = contents_needed(state, program, call);
            needs.into_iter().flat_map(|(ino, range)| saves(state, holdings.node, ino, range)).collect()
        }
    }
}

/// What must follow a call that is about to be made.
pub fn after_call(state: &State, program: Program, call: &Call) -> Vec<Preparation> {
    let &Call::Write { fd, offset: None, via, .. } = call else { return Vec::new() };
    let holdings = &state.programs[&program];
    let descriptor = &holdings.descriptors[&fd];
    let is_away = state.absences.get(&holdings.node).is_some_and(|it| it.lasts_at(Instant::now()));
    let is_guess = descriptor.flags.contains(OFlags::APPEND)
        && descriptor.has_missed_resize
        && (is_away || via != Transfer::Plain);
    let call = Call::Seek { fd, to: SeekTo::End(0) };
    Vec::from_iter(is_guess.then_some(Preparation { reason: Difference::AppendPosition, program, call }))
}

/// Why the call must be left out, if it must.
pub fn forbids(state: &State, program: Program, call: &Call) -> Option<Difference> {
    let (Call::Lock { fd, .. } | Call::TestLock { fd, .. }) = call else { return None };
    let is_directory = state.programs[&program].descriptors[fd].inode.kind == FileType::Directory;
    (is_directory && other_lockers(state, program, call).next().is_some())
        .then_some(Difference::DirectoryLocks)
}

/// Why the mount must not be asked yet, if it must not. `expected` is the oracle's answer.
pub fn postpones(state: &State, program: Program, call: &Call, expected: &Answer) -> Option<Difference> {
    let is_lapsed = |node| state.is_catching_up(node, Instant::now());
    (is_blocked(expected) && other_lockers(state, program, call).any(is_lapsed))
        .then_some(Difference::LocksOfPausedNode)
}

/// Calls for the mount alone, whose answers do not matter. Each waits until a node that has been away has had its answer
/// about the locks that are in the call's way. That can take longer than a moment on a busy host.
pub fn await_reclaims(
    state: &State,
    program: Program,
    call: &Call,
    expected: &Answer,
) -> Vec<(Program, Call)> {
    let (Call::Lock { fd, .. } | Call::TestLock { fd, .. }) = call else { return Vec::new() };
    let ino = state.programs[&program].descriptors[fd].inode.ino;
    let was_away =
        |node| state.absences.contains_key(&node) && other_lockers(state, program, call).any(|it| it == node);
    let holders = state.programs.iter().filter(|(_, it)| is_blocked(expected) && was_away(it.node));
    let question = |(&holder, holdings): (&Program, &Holdings)| {
        let (&fd, _) =
            holdings.descriptors.iter().find(|(_, it)| it.inode.ino == ino && !it.locks.is_empty())?;
        Some((
            holder,
            Call::TestLock { fd, family: LockFamily::Process, kind: LockKind::Shared, start: 0, len: 1 },
        ))
    };
    holders.filter_map(question).collect()
}

/// The other nodes that may hold a lock which a lock call can meet.
fn other_lockers<'a>(state: &'a State, program: Program, call: &'a Call) -> impl Iterator<Item = Node> {
    let own = &state.programs[&program];
    let meets = move |(ino, locks): (Ino, &BTreeSet<LockFamily>)| match call {
        Call::Lock { fd, family, .. } | Call::TestLock { fd, family, .. } => {
            ino == own.descriptors[fd].inode.ino && locks.iter().any(|held| held.can_meet(*family))
        }
        _ => false,
    };
    state.programs.values().filter(move |it| it.node != own.node && it.locks().any(meets)).map(|it| it.node)
}

fn is_blocked(answer: &Answer) -> bool {
    [Errno::AGAIN.into(), Answer::Conflict(true)].contains(answer)
}

/// Why the mount may give an answer that is not the oracle's, if it may.
pub fn excuses(state: &State, program: Program, call: &Call, actual: &Answer) -> Option<Difference> {
    let is_past_grace = |inode: &Inode| state.unlinked_at[&inode.ino].elapsed() > REMOVAL_GRACE;
    // Linux lets a user link another's file only if he may write it, and turns every failure of that check into `EPERM`.
    let is_checked_link = matches!(call, Call::Link { from, .. } if from.descriptor().is_some())
        && state.programs[&program].identity != Identity::ROOT;
    let is_stale = *actual == Errno::STALE.into() || is_checked_link && *actual == Errno::PERM.into();
    (is_stale && removed_bases(state, program, call).any(is_past_grace)).then_some(Difference::RemovedInode)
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

/// Why the mount should be asked again, if it should. `subjects` are those from before the oracle got the call.
pub fn delays(
    state: &State,
    program: Program,
    call: &Call,
    subjects: &[Ino],
    actual: &Answer,
    asked_at: Instant,
) -> Option<Difference> {
    let (own, &ino) = (&state.programs[&program], subjects.first()?);
    let has_absent_writer = |ino| {
        let is_away = |it: &&Holdings| it.node != own.node && state.is_catching_up(it.node, asked_at);
        *actual == Errno::IO.into() && state.programs.values().filter(is_away).any(|it| may_write(it, ino))
    };
    match call {
        Call::Sync(fd) => {
            (!own.descriptors[fd].has_written && has_absent_writer(ino)).then_some(Difference::WriterIsAway)
        }
        Call::SyncMap(_) | Call::Link { .. } => has_absent_writer(ino).then_some(Difference::WriterIsAway),
        Call::Rename { .. } => {
            state.oracle.tree_of(ino).any(has_absent_writer).then_some(Difference::WriterIsAway)
        }
        Call::WorkingDirectory => {
            let absence = state.absences.get(&own.node).filter(|it| it.lingers_at(asked_at));
            absence.map(|_| Difference::WorkingDirectoryAfterPause)
        }
        Call::Copy { from, .. } => {
            let absence = state.absences.get(&own.node).filter(|it| it.lingers_at(asked_at))?;
            let has_grown = own.descriptors[from].grew_at.is_some_and(|at| at >= absence.began);
            (has_grown && *actual == Errno::PERM.into()).then_some(Difference::CopyAfterPause)
        }
        Call::Lock { family, .. } | Call::TestLock { family, .. } => {
            // Like any change, a release waits for a node that has stopped.
            let is_recent = |closed_at: Instant| {
                asked_at < closed_at + MOMENT
                    || state
                        .absences
                        .values()
                        .any(|it| it.began < closed_at + MOMENT && it.lingers_at(asked_at))
            };
            let is_in_the_way = |(&(file, node, held), &closed_at): (&(Ino, Node, LockFamily), _)| {
                file == ino && node != own.node && held.can_meet(*family) && is_recent(closed_at)
            };
            (is_blocked(actual) && state.closed_locked_at.iter().any(is_in_the_way))
                .then_some(Difference::LockReleasedByClose)
        }
        Call::ChangeMode { at, .. }
        | Call::ChangeOwner { at, .. }
        | Call::SetTimes { at, .. }
        | Call::SetXattr { at, .. }
        | Call::RemoveXattr { at, .. } => {
            let absence = state.absences.get(&own.node).filter(|it| it.lingers_at(asked_at))?;
            let was_given_away = state.given_away_at.get(&ino).is_some_and(|&at| at > absence.began);
            (was_given_away && at.descriptor().is_some() && *actual == Errno::PERM.into())
                .then_some(Difference::NewOwnerAfterPause)
        }
        _ => None,
    }
}

/// Whether a program has the file open for writing, or has a mapping of it that was made from such a descriptor.
fn may_write(holdings: &Holdings, ino: Ino) -> bool {
    holdings.descriptors.values().any(|it| it.inode.ino == ino && it.may_write())
        || holdings.mappings.values().any(|it| it.inode.ino == ino && it.is_from_writer)
}

/// Turns the oracle's status of a file into what a mount may show.
pub fn adjust(state: &State, inode: &Inode, expected: &mut Status, actual: &Status) -> Vec<Difference> {
    let mut used = Vec::new();
    if inode.kind == FileType::Directory {
        expected.size = inode.count_entries();
        used.push(Difference::DirectorySize);
    } else if state.has_unsaved_stores(inode.ino) {
        (expected.modified, expected.changed) = (actual.modified, actual.changed);
        used.push(Difference::UnsavedStores);
    } else {
        for (since, difference) in [
            (state.stored_since.get(&inode.ino), Difference::UnsavedStores),
            (state.written_concurrently_since.get(&inode.ino), Difference::UnsavedWrites),
        ] {
            let Some(&since) = since else { continue };
            if compare::is_clock_time_since(since, actual.modified) {
                expected.modified = actual.modified;
            }
            used.push(difference);
        }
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
        // An absent node's writes fail if another changes any part of their file.
        let is_away = state.absences.get(&holdings.node).is_some_and(|it| it.lasts_at(Instant::now()));
        let matters = |written| overlaps(written) || is_away;
        for (&fd, descriptor) in &holdings.descriptors {
            if descriptor.inode.ino == ino && descriptor.unsaved.iter().any(matters) {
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
