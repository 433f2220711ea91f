//! A call at the bar, and when it may go on.
//!
//! `copy_file_range` has **cut** its length to the kernel's size before it comes here. If the file has grown since, it copies less
//! than it could, as that call may, and its caller asks for the rest. Only one that has been cut to nothing would report a false end.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use larkfs_vfs::Note;
use rustix::fs::{AtFlags, StatxFlags, statx};

use super::{Group, Verdict, answer, legacy};
use crate::connection::Connection;
use crate::keeper::SWEEP_LOOK_INTERVAL;
use crate::keeper::hidden::Hidden;
use crate::linux::callers;
use crate::shared::Shared;

const RETRY_PAUSE: Duration = Duration::from_micros(200);
/// These ask for the file's attributes by themselves.
const GATED_CALLS: [libc::c_long; 5] = callers::READS;
/// With its numbers for 32-bit x86 and Arm programs.
const COPY_FILE_RANGE: [libc::c_long; 3] = [libc::SYS_copy_file_range, 377, 391];

pub(super) struct Held {
    file: OwnedFd,
    thread: u32,
    /// The thread's `syscall` in `/proc`, once that has been seen.
    call: Option<String>,
}

impl Held {
    pub fn new(shared: &Shared, file: OwnedFd, thread: u32) -> Held {
        shared.highest_descriptor.fetch_max(file.as_raw_fd().cast_unsigned().into(), SeqCst);
        shared.held_calls.fetch_add(1, SeqCst);
        Held { file, thread, call: None }
    }

    /// Looks at the call, which can wait for an `execve` in its process.
    pub fn is_gated(&mut self) -> bool {
        while self.word(0).is_none_or(|it| it == "running") {
            self.call.iter().for_each(|_| thread::sleep(RETRY_PAUSE));
            self.call = callers::read(self.thread, "syscall");
            if self.call.is_none() {
                break;
            }
        }
        self.is_one_of(&GATED_CALLS)
    }

    fn is_one_of(&self, numbers: &[libc::c_long]) -> bool {
        self.word(0).and_then(|it| it.parse().ok()).is_some_and(|it| numbers.contains(&it))
    }

    fn word(&self, index: usize) -> Option<&str> {
        self.call.as_ref()?.split_whitespace().nth(index)
    }

    pub fn admit(mut self, connection: &Connection, group: &Group, hidden: &Hidden) {
        if self.is_gated() {
            return self.decide(connection.shared, group, Verdict::Allowed);
        }
        legacy::note_call(connection.shared, self.file.as_raw_fd(), !self.is_one_of(&COPY_FILE_RANGE));
        let verdict = self.verdict(connection.shared, hidden).unwrap_or(Verdict::Failed);
        self.decide(connection.shared, group, verdict)
    }

    pub fn decide(self, shared: &Shared, group: &Group, verdict: Verdict) {
        answer(group, self.file.as_raw_fd(), verdict);
        legacy::note_call(shared, self.file.as_raw_fd(), false);
        let _or_a_new_keeper_counts = shared.held_calls.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1));
    }

    /// Waits for the node, as any program would.
    fn verdict(&self, shared: &Shared, hidden: &Hidden) -> io::Result<Verdict> {
        let stat = |how| statx(&self.file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE);
        let found = stat(AtFlags::STATX_DONT_SYNC)?;
        hidden.await_none_in(found.stx_ino);
        while stat(AtFlags::STATX_FORCE_SYNC)?.stx_size > stat(AtFlags::STATX_DONT_SYNC)?.stx_size {
            thread::sleep(RETRY_PAUSE);
        }
        if !self.is_one_of(&COPY_FILE_RANGE) {
            return Ok(Verdict::Allowed);
        }
        let size = stat(AtFlags::STATX_DONT_SYNC)?.stx_size;
        let gained = former_size(shared, found.stx_ino).unwrap_or(u64::MAX).min(found.stx_size)..size;
        if gained.is_empty() {
            return Ok(Verdict::Allowed);
        }
        // So that the next call succeeds. During a further lapse, asking fails once the node has gone for good.
        while shared.is_barred.load(SeqCst) != 0
            || shared.recovered.load(SeqCst) != shared.lapses.load(SeqCst)
        {
            if shared.deadline().is_none() {
                stat(AtFlags::STATX_FORCE_SYNC)?;
            }
            thread::sleep(SWEEP_LOOK_INTERVAL);
        }
        let may_be_cut_to_nothing = self.source_offset().is_none_or(|at| gained.contains(&at));
        Ok(if may_be_cut_to_nothing { Verdict::Refused } else { Verdict::Allowed })
    }

    /// Of a `copy_file_range`.
    fn source_offset(&self) -> Option<u64> {
        let argument = |index| u64::from_str_radix(self.word(index)?.get(2..)?, 16).ok();
        let (descriptor, pointer, mut offset) = (argument(1)? as u32, argument(2)?, [0; 8]);
        if pointer == 0 {
            let info = callers::read(self.thread, &format!("fdinfo/{descriptor}"))?;
            return info.lines().find_map(|it| it.strip_prefix("pos:"))?.trim().parse().ok();
        }
        File::open(format!("/proc/{}/mem", self.thread)).ok()?.read_exact_at(&mut offset, pointer).ok()?;
        Some(u64::from_ne_bytes(offset))
    }
}

/// The least size that the kernel has had for a file which has grown during the lapse. A node of level 8 does not say.
fn former_size(shared: &Shared, ino: u64) -> Option<u64> {
    let (mut has_grown, mut sizes) = (false, Vec::new());
    for (_, note) in shared.notes.cells() {
        match note {
            Some(Note::Outgrown(vnode)) => has_grown |= vnode.ino().number() == ino,
            Some(Note::OutgrownFrom(vnode, size)) if vnode.ino().number() == ino => sizes.push(size),
            _ => {}
        }
    }
    sizes.into_iter().min().or(has_grown.then_some(0))
}
