//! Recognising a poison request: one that brings down each manager that gets it.
//!
//! A call is sent again for as long as the cluster is out of reach, so a bug that one request sets off would crash
//! node after node. A manager that panics says so to the caller whose request it had in hand, and two such crashes end
//! the call: one may be that machine's own fault, and the cluster can do without two nodes.
//!
//! A death without a word looks like any other outage, and a healthy call must never be given up. So a
//! request is blamed for a failure only if the manager answered a ping just before it, fell silent just after it, and
//! then lost its shard. The caller pauses after each such failure, so that the node can restart and a bad spell can
//! pass, and gives up after several in a row.

use std::collections::BTreeSet;
use std::time::Duration;

use larkfs_base::NodeId;
use larkfs_host::rpc::{CallError, Refusal};

use crate::Term;

/// Pings begin once this many nodes have fallen silent during one call. A single death so costs no extra round trip.
const SILENT_NODES_BEFORE_PINGS: usize = 2;
/// A manager that outlives the request's arrival by this long was not brought down by it.
const PROMPT_FAILURE_MAX: Duration = Duration::from_secs(1);
const CRASHES_MAX: usize = 2;
const FAILURES_BLAMED_MAX: u32 = 4;
/// It doubles with each failure.
const FIRST_PAUSE: Duration = Duration::from_secs(4);

/// What has happened to the managers that one request was sent to.
#[derive(Default)]
pub(crate) struct Evidence {
    silent_nodes: BTreeSet<NodeId>,
    /// The term of the manager that answered the last ping.
    pinged: Option<Term>,
    /// The term of a manager that fell silent just after it got the request.
    suspected: Option<Term>,
    failures_blamed: u32,
    /// The nodes that have put a crash down to the request. One that does so twice may still be at fault itself.
    crashed: BTreeSet<NodeId>,
}

/// What to do with a request, now that a manager has answered a ping.
pub(crate) enum Advice {
    Send,
    Pause(Duration),
    GiveUp,
}

impl Evidence {
    pub fn needs_ping(&self) -> bool {
        self.silent_nodes.len() >= SILENT_NODES_BEFORE_PINGS
    }

    pub fn is_conclusive(&self) -> bool {
        self.crashed.len() >= CRASHES_MAX && !larkfs_base::planted("last-words-are-ignored")
    }

    pub fn note_ping(&mut self, term: Term) -> Advice {
        if self.suspected.take().is_none_or(|suspected| term <= suspected) {
            self.pinged = Some(term);
            return Advice::Send;
        }
        self.failures_blamed += 1;
        match self.failures_blamed {
            FAILURES_BLAMED_MAX.. => Advice::GiveUp,
            failures => Advice::Pause(FIRST_PAUSE * (1 << (failures - 1))),
        }
    }

    /// The request went to `node`, and the call ended after `took`, with `error` or with a reply.
    pub fn note_attempt(&mut self, node: NodeId, took: Duration, error: Option<CallError>) {
        let pinged = self.pinged.take();
        self.crashed.extend((error == Some(Refusal::Crashed.into())).then_some(node));
        if took > PROMPT_FAILURE_MAX {
            self.failures_blamed = 0;
        } else if let Some(CallError::Silent | CallError::Unreachable) = error {
            self.silent_nodes.insert(node);
            self.suspected = pinged;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_machine_that_keeps_crashing_does_not_end_a_call() {
        let mut evidence = Evidence::default();
        for (node, is_conclusive) in [(1, false), (1, false), (2, true)] {
            evidence.note_attempt(NodeId(node), Duration::ZERO, Some(Refusal::Crashed.into()));
            assert_eq!(evidence.is_conclusive(), is_conclusive);
        }
    }
}
