//! Looks at threads in `/proc` that may have to wait.
//!
//! Linux shows a thread's `stat` and `syscall`, and copies its descriptors, only between its calls of `execve`. Some kernels close
//! descriptors and mappings within that part of the call, and so wait for the node there. Such a look is made in place only at a
//! thread that is asleep on another request. Any other is an errand, which is given up once it is seen to be stuck.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::Host;
use larkfs_vfs::ErrandId;

use super::callers::{awaits_lock, read, this_thread};
use super::errands::Errands;
use super::lines::Line;
use crate::shared::Slot;
use crate::wire::Request;
use crate::wire::abi::op;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// An errand is stuck once so many checks in a row have found it asleep on a lock. One that only lacks a core is waited for.
const CHECKS_UNTIL_STUCK: u32 = 3;
/// For the look itself, and before that for each move of its line, which stuck errands can fill.
const LOOK_TIME_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Its line has moved so often.
    Waiting(u64),
    Running,
}

struct Progress {
    stage: Stage,
    since: Instant,
}

impl Progress {
    fn has_stalled(&mut self, stage: Stage, now: Instant) -> bool {
        if stage != self.stage {
            *self = Progress { stage, since: now };
        }
        now - self.since >= LOOK_TIME_MAX
    }
}

/// Its clones share their state.
#[derive(Clone)]
pub(crate) struct Looks {
    host: Host,
    errands: Errands,
    /// The threads that are asleep on a request, and in no `execve` that has got so far.
    sleepers: Rc<RefCell<BTreeMap<u32, (u64, &'static Slot)>>>,
}

impl Looks {
    pub(super) fn new(host: &Host, errands: &Errands) -> Looks {
        Looks { host: host.clone(), errands: errands.clone(), sleepers: Rc::default() }
    }

    pub fn note_request(&self, request: &Request, slot: &'static Slot) {
        let is_in_background = matches!(request.header.opcode, op::RELEASE | op::RELEASEDIR)
            || request.is_fill()
            || request.is_write_back();
        if !is_in_background && request.header.opcode != op::FLUSH {
            self.sleepers.borrow_mut().insert(request.header.pid, (request.header.unique, slot));
        }
    }

    pub fn note_answer(&self, request: &Request) {
        let mut sleepers = self.sleepers.borrow_mut();
        if sleepers.get(&request.header.pid).is_some_and(|it| it.0 == request.header.unique) {
            sleepers.remove(&request.header.pid);
        }
    }

    /// The thread's `syscall`. `None` if that cannot be read.
    pub(super) async fn call_of(&self, thread: u32) -> Option<String> {
        // The keeper can answer in the node's place.
        let is_asleep = self.sleepers.borrow().get(&thread).is_some_and(|it| !it.1.is_answered());
        match is_asleep {
            true => read(thread, "syscall"),
            false => self.run(Line::Calls(thread), move || read(thread, "syscall")).await?,
        }
    }

    /// `None` if it has been given up.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        line: Line,
        look: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let looker = Arc::new(AtomicU32::new(0));
        let wanted = Arc::downgrade(&looker);
        let mut found = pin!(self.errands.run_in(line, ErrandId::OTHER, move |_| {
            wanted.upgrade()?.store(this_thread(), Ordering::SeqCst);
            Some(look())
        }));
        let stage = || match looker.load(Ordering::SeqCst) {
            0 => Stage::Waiting(self.errands.moves_of(line)),
            _ => Stage::Running,
        };
        let (mut checks, mut progress) = (0, Progress { stage: stage(), since: self.host.now() });
        while checks < CHECKS_UNTIL_STUCK && !progress.has_stalled(stage(), self.host.now()) {
            if let Ok(found) = self.host.timeout(CHECK_INTERVAL, &mut found).await {
                return found;
            }
            checks = if awaits_lock(looker.load(Ordering::SeqCst)) { checks + 1 } else { 0 };
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stages are seen half of the limit apart. Returns at which of them the look is given up.
    fn given_up_at(stages: impl IntoIterator<Item = Stage>) -> Option<usize> {
        let mut now = Instant::default();
        let mut progress = Progress { stage: Stage::Waiting(0), since: now };
        stages.into_iter().position(|stage| {
            now = now + LOOK_TIME_MAX / 2;
            progress.has_stalled(stage, now)
        })
    }

    #[test]
    fn a_wait_in_a_line_that_moves_does_not_count_against_a_look() {
        assert_eq!(given_up_at((1..=10).map(Stage::Waiting).chain([Stage::Running; 5])), Some(12));
    }

    #[test]
    fn a_look_is_given_up_in_a_line_that_stands_still() {
        assert_eq!(given_up_at([Stage::Waiting(0); 5]), Some(1));
    }
}
