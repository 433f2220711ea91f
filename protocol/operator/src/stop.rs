//! Stopping all nodes, so that none is left with unsaved writes and no cluster to save them to.
//!
//! Every node first ends its mount and saves, and goes on serving the others. The node that was asked polls them until all
//! have done so, and then lets them go. A node that is no longer polled carries on in its place.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Instant, NodeId};
use larkfs_host::Signal;
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{CALL_TIME_MAX, Operator};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// After this, a node that does not answer is not waited for, and nor is one that does not poll.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// For a node that has been let go to give its lease back.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(10);

/// This node's part.
#[derive(Default)]
pub(crate) struct Stopping {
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

#[derive(Serialize, Deserialize)]
struct Stop {
    may_leave: bool,
}

impl Request for Stop {
    const METHOD: Method = Method(Service::Operator, 60);
    /// See [`Stopping::has_saved_all`].
    type Reply = Option<bool>;
}

impl Operator {
    /// Returns once all nodes that answer have been let go.
    pub async fn stop_all(&self) -> Stopped {
        let (host, me) = (self.view.host(), self.view.me());
        let (began, mut heard_at, mut saved) = (host.now(), BTreeMap::new(), BTreeMap::new());
        loop {
            let polls =
                self.view.map().members.keys().map(|&node| (node, Stop { may_leave: false })).collect();
            for (node, has_saved_all) in self.ask_each(polls, CALL_TIME_MAX).await {
                heard_at.insert(node, host.now());
                saved.extend(has_saved_all.map(|all| (node, all)));
            }
            let map = self.view.map();
            let is_awaited = |node: &NodeId| {
                let is_heard = host.now() - *heard_at.get(node).unwrap_or(&began) < SILENCE_MAX;
                !saved.contains_key(node)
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
        let (last, first): (Vec<_>, Vec<_>) =
            saved.keys().filter(|&&it| it != me).partition(|it| seats.contains(it));
        let dismissals =
            |nodes: &[NodeId]| nodes.iter().map(|&node| (node, Stop { may_leave: true })).collect();
        self.ask_each(dismissals(&first), CALL_TIME_MAX).await;
        let have_left = || !first.iter().any(|&node| self.view.map().holds_lease(node));
        let _ = host.timeout(LEAVING_TIME_MAX, self.view.map_changed().wait_until(have_left)).await;
        self.ask_each(dismissals(&last), CALL_TIME_MAX).await;
        self.take_stop(&Stop { may_leave: true });

        let unreached =
            map.members.keys().filter(|&node| map.is_expected(*node) && !saved.contains_key(node));
        Stopped {
            nodes_stopped: saved.len(),
            gave_up_writes: saved
                .iter()
                .filter(|(_, all)| !**all)
                .map(|(&node, _)| self.name_of(node))
                .collect(),
            unreached: unreached.map(|&node| self.name_of(node)).collect(),
        }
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
                self.stop_all().await;
            }
            let _ = host.until(polled_at + SILENCE_MAX, changed.wait_until(|| may_leave.get())).await;
        }
        has_saved_all
    }

    pub(crate) fn serve_stops(&self) {
        let operator = self.clone();
        self.view.rpc().serve(move |_, stop: Stop| std::future::ready(operator.take_stop(&stop)));
    }

    fn take_stop(&self, stop: &Stop) -> Option<bool> {
        self.stopping.polled_at.set(Some(self.view.host().now()));
        self.stopping.may_leave.update(|may| may || stop.may_leave);
        self.stopping.changed.notify();
        self.stopping.has_saved_all.get()
    }
}
