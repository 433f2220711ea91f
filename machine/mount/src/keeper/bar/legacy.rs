//! The calls that an earlier keeper has left at the bar.
//!
//! Each is known only by the number of its descriptor in that keeper, and nothing says which file it reads. So all wait until the node
//! has caught up with every file. Meanwhile this keeper must give no call one of those numbers, since an answer names nothing else.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, thread};

use larkfs_runtime::now;
use larkfs_vfs::Note;
use rustix::process::{Resource, getrlimit};

use super::{Group, HIDDEN_LOOK_INTERVAL, Verdict, answer};
use crate::keeper::hidden::Hidden;
use crate::shared::Shared;

/// A keeper of an earlier release does not say how many it has used, and any other may have been stopped just before it did.
const USUAL_DESCRIPTORS_MAX: u64 = 1024;

pub(super) struct Legacy {
    /// All lower numbers may have been used.
    end: RawFd,
    /// The descriptors that take those up, until the calls have been answered.
    placeholders: Mutex<Option<Vec<OwnedFd>>>,
}

/// For a successor.
pub(super) fn note_call(shared: &Shared, descriptor: RawFd, is_uncut: bool) {
    if let Some(word) = shared.uncut_calls.get(descriptor as usize / 64) {
        let bit = 1 << (descriptor % 64);
        _ = if is_uncut { word.fetch_or(bit, SeqCst) } else { word.fetch_and(!bit, SeqCst) };
    }
}

fn is_uncut(shared: &Shared, descriptor: RawFd) -> bool {
    let word = shared.uncut_calls.get(descriptor as usize / 64);
    word.is_some_and(|it| it.load(SeqCst) >> (descriptor % 64) & 1 == 1)
}

impl Legacy {
    /// Comes before this keeper takes any call.
    pub fn take(shared: &Shared, group: &Group) -> Legacy {
        let end = shared.highest_descriptor.load(SeqCst) + USUAL_DESCRIPTORS_MAX;
        let legacy = Legacy { end: end as RawFd, placeholders: Mutex::new(Some(Vec::new())) };
        let may_have_calls = shared.held_calls.swap(0, SeqCst) | shared.is_barred.load(SeqCst) != 0;
        let has_room = getrlimit(Resource::Nofile).current.is_none_or(|limit| 2 * end <= limit);
        if !may_have_calls || !has_room {
            legacy.answer_all(shared, group, |_| Verdict::Refused);
        }
        legacy.keep_numbers_taken();
        legacy
    }

    /// Comes before each call is taken.
    pub fn keep_numbers_taken(&self) {
        if let Some(placeholders) = self.placeholders().as_mut() {
            let free = std::iter::from_fn(|| rustix::io::dup(io::stderr()).ok());
            placeholders.extend(free.take_while(|it| it.as_raw_fd() < self.end));
        }
    }

    pub fn answer(&self, shared: &Shared, group: &Group, hidden: &Hidden) {
        let has_caught_up = || {
            shared.deadline().is_some()
                && shared.recovered.load(SeqCst) == shared.lapses.load(SeqCst)
                && hidden.is_empty()
                && shared.is_barred.load(SeqCst) == 0
        };
        while self.placeholders().is_some() {
            if has_caught_up() {
                let has_any_grown = shared.notes.cells().any(|it| matches!(it.1, Some(Note::Outgrown(_))));
                let verdict = |it| {
                    if has_any_grown && !is_uncut(shared, it) { Verdict::Refused } else { Verdict::Allowed }
                };
                self.answer_all(shared, group, verdict)
            } else if now() >= shared.refusing_from.get() {
                self.answer_all(shared, group, |_| Verdict::Failed)
            } else {
                thread::sleep(HIDDEN_LOOK_INTERVAL)
            }
        }
    }

    fn answer_all(&self, shared: &Shared, group: &Group, verdict: impl Fn(RawFd) -> Verdict) {
        let mut placeholders = self.placeholders();
        for descriptor in 0..self.end {
            answer(group, descriptor, verdict(descriptor));
            note_call(shared, descriptor, false);
        }
        *placeholders = None;
    }

    fn placeholders(&self) -> MutexGuard<'_, Option<Vec<OwnedFd>>> {
        self.placeholders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
