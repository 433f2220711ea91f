//! Stopping all nodes, so that none is left with unsaved writes and no cluster to save them to.
//!
//! Every node first ends its mount and saves, and goes on serving the others. The node that was asked polls them until all
//! have done so, and then lets them go. A node that is no longer polled carries on in its place.
//!
//! Any node may be paused amid this, and wake when the others have long been started again. So a stop is only for the
//! processes that had joined when it was ordered.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{Instant, NodeId};
use larkfs_host::Signal;
use larkfs_host::rpc::{CallError, Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{CALL_TIME_MAX, CALLS_AT_ONCE_MAX, Operator};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// After this, a node that does not answer is not waited for, and nor is one that does not poll.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// For a node that has been let go to give its lease back.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(10);
/// A process that has been let go, and is not seen to end in this time, is reported as one that may still be running.
const ENDING_TIME_MAX: Duration = Duration::from_secs(20);

/// This node's part.
#[derive(Default)]
pub(crate) struct Stopping {
    /// Of the first order that it has taken. See [`DatedStop::ordered_at`].
    ordered_at: Cell<u64>,
    /// Operators' commands that wait here for the other nodes to end.
    commands_waiting: Cell<usize>,
    /// Whether those commands are all that keeps this process.
    has_left: Cell<bool>,
    polled_at: Cell<Option<Instant>>,
    /// Set when it has finished saving.
    has_saved_all: Cell<Option<bool>>,
    may_leave: Cell<bool>,
    changed: Signal,
}

/// The fields' names are what `larkfs stop --json` prints.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stopped {
    pub nodes_stopped: usize,
    /// Those of them that gave up writes which no `fsync` or `close` had confirmed.
    pub gave_up_writes: Vec<String>,
    /// Members that are down or cut off, and so may still be running.
    pub unreached: Vec<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stop {
    may_leave: bool,
}

impl Request for Stop {
    const METHOD: Method = Method(Service::Operator, 60);
    /// See [`Stopping::has_saved_all`].
    type Reply = Option<bool>;
}

/// A [`Stop`] travels only in this.
#[derive(Serialize, Deserialize)]
struct DatedStop {
    stop: Stop,
    /// The version of the map at the operator's command.
    ordered_at: u64,
}

impl Request for DatedStop {
    const METHOD: Method = Method(Service::Operator, 69);
    /// `None` from a process that has joined since.
    type Reply = Option<Option<bool>>;
}

/// Whether the node has left, and only waits to answer a command of its own.
#[derive(Serialize, Deserialize)]
struct HasLeft;

impl Request for HasLeft {
    const METHOD: Method = Method(Service::Operator, 75);
    type Reply = bool;
}

impl Operator {
    /// Returns once the processes of all other nodes that answer have ended, and this one has been let go.
    pub async fn stop_all(&self) -> Stopped {
        let (host, ordered_at) = (self.view.host(), self.view.map().version);
        self.stopping.commands_waiting.update(|count| count + 1);
        let (mut stopped, mut running) = self.let_all_go(ordered_at).await;
        let deadline = host.now() + ENDING_TIME_MAX;
        while !running.is_empty() && host.now() < deadline {
            host.sleep(POLL_PAUSE).await;
            let mut answers = self.tell_each(&running, Stop { may_leave: true }, ordered_at).await;
            answers.retain(|_, answer| !matches!(answer, Ok(None) | Err(CallError::Unreachable)));
            let is_awaited = async |node| (!self.outwaits_this_node(node).await).then_some(node);
            let awaited = stream::iter(answers.into_keys()).map(is_awaited).buffered(CALLS_AT_ONCE_MAX);
            running = awaited.filter_map(std::future::ready).collect().await;
        }
        stopped.nodes_stopped -= running.len();
        stopped.unreached.extend(running.into_iter().map(|node| self.name_of(node)));
        self.stopping.commands_waiting.update(|count| count - 1);
        self.stopping.changed.notify();
        stopped
    }

    /// Of several nodes that were asked at once, the one with the lowest number ends last.
    async fn outwaits_this_node(&self, node: NodeId) -> bool {
        node < self.view.me() && self.view.rpc().call(node, &HasLeft, CALL_TIME_MAX).await == Ok(true)
    }

    /// The node that was asked to stop all must be the last to end.
    pub async fn until_stops_are_answered(&self) {
        self.stopping.has_left.set(true);
        self.stopping.changed.wait_until(|| self.stopping.commands_waiting.get() == 0).await;
    }

    async fn tell_each(
        &self,
        nodes: &[NodeId],
        stop: Stop,
        ordered_at: u64,
    ) -> BTreeMap<NodeId, Result<Option<Option<bool>>, CallError>> {
        let (rpc, request) = (self.view.rpc(), DatedStop { stop, ordered_at });
        let tell = async |node: NodeId| (node, rpc.call(node, &request, CALL_TIME_MAX).await);
        stream::iter(nodes.iter().copied().map(tell)).buffer_unordered(CALLS_AT_ONCE_MAX).collect().await
    }

    /// Also returns the other nodes that it has let go.
    async fn let_all_go(&self, ordered_at: u64) -> (Stopped, Vec<NodeId>) {
        let (host, me) = (self.view.host(), self.view.me());
        let (began, mut heard_at, mut saved) = (host.now(), BTreeMap::new(), BTreeMap::new());
        let mut later = BTreeSet::new();
        loop {
            let mut polled = Vec::from_iter(self.view.map().members.keys().copied());
            polled.retain(|&node| node == me || self.view.map().holds_lease(node));
            for (node, answer) in self.tell_each(&polled, Stop { may_leave: false }, ordered_at).await {
                match answer {
                    Ok(Some(has_saved_all)) => {
                        heard_at.insert(node, host.now());
                        saved.extend(has_saved_all.map(|all| (node, all)));
                    }
                    Ok(None) => drop(later.insert(node)),
                    Err(_) => {}
                }
            }
            let map = self.view.map();
            let is_awaited = |node: &NodeId| {
                let is_heard = host.now() - *heard_at.get(node).unwrap_or(&began) < SILENCE_MAX;
                !saved.contains_key(node)
                    && !later.contains(node)
                    && is_heard
                    && (heard_at.contains_key(node) || map.holds_lease(*node))
            };
            if !map.members.keys().any(is_awaited) {
                break;
            }
            host.sleep(POLL_PAUSE).await;
        }
        // The council goes last, or it would take the others' stops for crashes.
        let map = self.view.map();
        let seats = BTreeSet::from_iter(map.council.seats.iter().map(|seat| seat.node));
        let (last, first): (Vec<NodeId>, Vec<NodeId>) =
            saved.keys().filter(|&&it| it != me).partition(|it| seats.contains(it));
        let dismissal = Stop { may_leave: true };
        self.tell_each(&first, dismissal, ordered_at).await;
        let have_left = || !first.iter().any(|&node| self.view.map().holds_lease(node));
        let _ = host.timeout(LEAVING_TIME_MAX, self.view.map_changed().wait_until(have_left)).await;
        self.tell_each(&last, dismissal, ordered_at).await;
        self.take_stop(dismissal, ordered_at);

        let unreached =
            map.members.keys().filter(|&node| map.is_expected(*node) && !saved.contains_key(node));
        let stopped = Stopped {
            nodes_stopped: saved.len(),
            gave_up_writes: saved
                .iter()
                .filter(|(_, all)| !**all)
                .map(|(&node, _)| self.name_of(node))
                .collect(),
            unreached: unreached.map(|&node| self.name_of(node)).collect(),
        };
        (stopped, [first, last].concat())
    }

    pub async fn until_told_to_stop(&self) {
        self.stopping.changed.wait_until(|| self.stopping.polled_at.get().is_some()).await;
    }

    /// For a node that has saved what it could. If all nodes are stopping, it waits until they have too. It returns its argument.
    pub async fn finish_saving(&self, has_saved_all: bool) -> bool {
        let (Stopping { polled_at, may_leave, changed, .. }, host) = (&*self.stopping, self.view.host());
        self.stopping.has_saved_all.set(Some(has_saved_all));
        while let Some(polled_at) = polled_at.get().filter(|_| !may_leave.get()) {
            if host.now() >= polled_at + SILENCE_MAX {
                self.let_all_go(self.stopping.ordered_at.get()).await;
            }
            let _ = host.until(polled_at + SILENCE_MAX, changed.wait_until(|| may_leave.get())).await;
        }
        has_saved_all
    }

    pub(crate) fn serve_stops(&self) {
        let stopping = self.stopping.clone();
        self.view.rpc().serve(move |_, HasLeft| {
            std::future::ready(stopping.has_left.get() && stopping.commands_waiting.get() > 0)
        });
        let operator = self.clone();
        self.view.rpc().serve(move |_, DatedStop { stop, ordered_at }| {
            let is_meant = operator.view.joined_at() <= ordered_at;
            std::future::ready(is_meant.then(|| operator.take_stop(stop, ordered_at)))
        });
    }

    fn take_stop(&self, stop: Stop, ordered_at: u64) -> Option<bool> {
        if self.stopping.polled_at.get().is_none() {
            self.stopping.ordered_at.set(ordered_at);
        }
        self.stopping.polled_at.set(Some(self.view.host().now()));
        self.stopping.may_leave.update(|may| may || stop.may_leave);
        self.stopping.changed.notify();
        self.stopping.has_saved_all.get()
    }
}
