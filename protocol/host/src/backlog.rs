//! The order in which tasks run once more are ready than one run of the executor can poll.
//!
//! In the order of waking, a lease or a commit would wait for every request that a crowd has brought, and so would the
//! requests for a quiet file. So every few runs begin with the urgent tasks. After those, the node's own tasks alternate with
//! other nodes' requests, whose subjects take turns.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkfs_base::Instant;

/// What a task works for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Leases and Raft, which do little, and for which everything else waits.
    Urgent,
    #[default]
    Ordinary,
    /// A request about that [subject](crate::rpc::Claim::subject).
    Request(u64),
}

/// Tasks that are ready, or that have [given way](crate::Host::give_way).
pub(crate) struct Backlog<T> {
    urgent: VecDeque<T>,
    ordinary: VecDeque<T>,
    requests: BTreeMap<u64, VecDeque<T>>,
    /// The subjects of `requests`, in the order of their turns.
    turns: VecDeque<u64>,
    is_turn_of_requests: bool,
    /// Since the urgent tasks last went first, and when that was.
    runs: usize,
    urgent_turn_at: Instant,
    urgent_polls_left: usize,
}

/// In between, urgent tasks wait while any other is ready, so that Raft sends many proposals at once.
const RUNS_PER_URGENT_TURN: usize = 4;
/// On a slow machine, that many runs could outlast a lease.
const URGENT_WAIT_MAX: Duration = Duration::from_millis(50);
/// In one run. An urgent task that keeps waking itself must not stop all others.
const URGENT_POLLS_MAX: usize = 256;

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        let (urgent, ordinary, requests, turns, urgent_turn_at) = Default::default();
        Backlog {
            urgent,
            ordinary,
            requests,
            turns,
            is_turn_of_requests: false,
            runs: 0,
            urgent_turn_at,
            urgent_polls_left: 0,
        }
    }
}

impl<T> Backlog<T> {
    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.ordinary.is_empty() && self.turns.is_empty()
    }

    pub fn begin_run(&mut self, now: Instant) {
        (self.runs, self.urgent_polls_left) = (self.runs + 1, 0);
        if self.runs >= RUNS_PER_URGENT_TURN || now - self.urgent_turn_at >= URGENT_WAIT_MAX {
            (self.runs, self.urgent_turn_at, self.urgent_polls_left) = (0, now, URGENT_POLLS_MAX);
        }
    }

    pub fn push(&mut self, task: T, standing: Standing) {
        match standing {
            Standing::Urgent => self.urgent.push_back(task),
            Standing::Ordinary => self.ordinary.push_back(task),
            Standing::Request(subject) => {
                let line = self.requests.entry(subject).or_default();
                self.turns.extend(line.is_empty().then_some(subject));
                line.push_back(task);
            }
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        if self.urgent_polls_left > 0 && !self.urgent.is_empty() {
            self.urgent_polls_left -= 1;
            return self.urgent.pop_front();
        }
        self.urgent_polls_left = 0;
        self.is_turn_of_requests ^= true;
        let next = match self.is_turn_of_requests {
            true => self.pop_request().or_else(|| self.ordinary.pop_front()),
            false => self.ordinary.pop_front().or_else(|| self.pop_request()),
        };
        next.or_else(|| self.urgent.pop_front())
    }

    fn pop_request(&mut self) -> Option<T> {
        let subject = self.turns.pop_front()?;
        let Entry::Occupied(mut line) = self.requests.entry(subject) else { return None };
        let task = line.get_mut().pop_front();
        match line.get().is_empty() {
            true => drop(line.remove()),
            false => self.turns.push_back(subject),
        }
        task
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_tasks_begin_a_run_and_then_subjects_take_turns() {
        let mut backlog = Backlog::default();
        (10..13).for_each(|slot| backlog.push(slot, Standing::Request(1)));
        backlog.push(20, Standing::Request(2));
        backlog.push(30, Standing::Ordinary);
        backlog.push(0, Standing::Urgent);
        backlog.begin_run(Instant::default() + URGENT_WAIT_MAX);
        assert_eq!([backlog.pop(), backlog.pop()], [Some(0), Some(10)]);
        backlog.push(1, Standing::Urgent);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| backlog.pop())), [30, 20, 11, 12, 1]);
        assert!(backlog.is_empty());
    }
}
