//! Finding out that the path to one peer is bad, and which route still works.
//!
//! A review begins when a call has waited long or a connection has broken. Nearly always a test connection passes each
//! way at once, and that is the end of it. Otherwise the other routes are tested beside the direct one, and the peer is
//! asked to review the path too. A bad path is reviewed again and again, until it is sound or the peer is gone.
//!
//! As in a node's test of its own link, patience is counted in pings that were answered, and the kernels serve the
//! connections. So a pause, a cut or a busy processor proves nothing. A wrong verdict costs only a few repeated calls.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use larkfs_base::NodeId;
use rand::seq::IteratorRandom;

use super::detour::Route;
use super::wire::Kind;
use super::{Peer, Rpc};
use crate::{Budget, PacketSize};

/// How long a call waits before its path is reviewed, when replies in general are quick.
const CALL_PATIENCE_MIN: Duration = Duration::from_millis(800);
const REPLY_TIMES_ALLOWED: u32 = 8;
/// A round is one ping, and lasts at least this long.
const ROUND_TIME_MIN: Duration = Duration::from_millis(100);
/// After this many lost pings in a row the peer is absent, which leases and probes deal with.
const PINGS_UNANSWERED_MAX: u32 = 4;
/// Tests are begun anew this often, so that no verdict rests on one unlucky connection.
const ROUNDS_PER_ATTEMPT: u32 = 3;
const ROUNDS_UNTIL_DETOUR: u32 = 10;
const ROUNDS_UNTIL_BLOCKED: u32 = 25;
const RELAYS_PER_ATTEMPT: usize = 3;
/// With this many detours the trouble is near this node, so it reviews all its paths before calls run into each in turn.
const DETOURS_UNTIL_SWEEP: usize = 2;
/// Between two reviews of one path.
const GAP: Duration = Duration::from_millis(1500);
/// Reviews that run at once, of paths that were thought sound and of those that are known to be bad.
const FIRST_REVIEWS_MAX: usize = 16;
const REPEATS_MAX: usize = 4;

pub(super) struct Reviews {
    /// The peers whose paths are under review, or wait for their next.
    peers: RefCell<BTreeSet<SocketAddr>>,
    first: Budget,
    repeats: Budget,
}

impl Default for Reviews {
    fn default() -> Reviews {
        let (first, repeats) = (Budget::new(FIRST_REVIEWS_MAX), Budget::new(REPEATS_MAX));
        Reviews { peers: RefCell::default(), first, repeats }
    }
}

impl Rpc {
    /// Has the path to `node` reviewed soon. [`paths_changed`](Self::paths_changed) tells of the outcome.
    pub fn doubt_path_to(&self, node: NodeId) {
        self.locate(Peer::Node(node)).into_iter().for_each(|(_, address)| self.doubt_path(address));
    }

    pub(super) fn call_patience(&self) -> Duration {
        CALL_PATIENCE_MIN + self.reply_time() * REPLY_TIMES_ALLOWED
    }

    pub(super) fn doubt_path(&self, peer: SocketAddr) {
        if !larkfs_base::planted("paths-are-never-reviewed")
            && peer != self.0.address
            && self.0.reviews.peers.borrow_mut().insert(peer)
        {
            self.0.host.spawn(self.clone().keep_reviewing(peer));
        }
    }

    async fn keep_reviewing(self, peer: SocketAddr) {
        let reviews = &self.0.reviews;
        loop {
            let was_direct = self.route(peer) == Route::Direct;
            let turn = if was_direct { &reviews.first } else { &reviews.repeats }.take(1).await;
            let found = self.review(peer).await;
            drop(turn);
            let detours_before = self.detour_count();
            self.set_route(peer, found.unwrap_or(Route::Direct));
            if (detours_before + 1, self.detour_count()) == (DETOURS_UNTIL_SWEEP, DETOURS_UNTIL_SWEEP) {
                self.0.addresses.borrow().values().for_each(|&other| self.doubt_path(other));
            }
            self.0.host.sleep(GAP + self.reply_time() * REPLY_TIMES_ALLOWED).await;
            if self.route(peer) == Route::Direct {
                reviews.peers.borrow_mut().remove(&peer);
                return;
            }
        }
    }

    /// `None` if the peer answers no datagram either.
    async fn review(&self, peer: SocketAddr) -> Option<Route> {
        let (host, current) = (&self.0.host, self.route(peer));
        let (mut tests, mut passed) = (FuturesUnordered::new(), Vec::new());
        host.meters().add("rpc_path_reviews", 1);
        for round in 0..ROUNDS_UNTIL_BLOCKED {
            let round_end = host.now() + ROUND_TIME_MIN;
            self.ping_until_answered(peer).await?;
            if round % ROUNDS_PER_ATTEMPT == 0 {
                let routes = if round == 0 { vec![current] } else { self.other_routes(peer) };
                let others = routes.into_iter().filter(|route| route.is_detour());
                tests.extend(others.chain([Route::Direct]).map(|route| self.test_route(peer, route)));
            }
            if round == ROUNDS_PER_ATTEMPT {
                self.send_datagram(peer, self.seal(NodeId::default(), Kind::PathInDoubt, &[]));
            }
            let results = async {
                while let Some(result) = tests.next().await {
                    passed.extend(result);
                }
            };
            let round_end = round_end.max(host.now() + ROUND_TIME_MIN / 2);
            let _the_rest_may_yet_pass =
                join(host.until(round_end, results), host.sleep_until(round_end)).await;

            if passed.contains(&Route::Direct) {
                return Some(Route::Direct);
            }
            if round + 1 >= ROUNDS_PER_ATTEMPT && passed.contains(&current) {
                return Some(current);
            }
            // Small packets come last, because a link that drops large ones may do so after they have been merged.
            let best = passed.iter().find(|it| matches!(it, Route::Via(_))).or(passed.first());
            if let Some(&best) = best.filter(|_| round + 1 >= ROUNDS_UNTIL_DETOUR) {
                return Some(best);
            }
        }
        Some(Route::Blocked)
    }

    pub(super) async fn ping_until_answered(&self, peer: SocketAddr) -> Option<()> {
        let mut pings = FuturesUnordered::new();
        for tried in 1..=PINGS_UNANSWERED_MAX {
            pings.push(self.ping(Peer::Address(peer)));
            let limit = ROUND_TIME_MIN * tried + self.reply_time();
            if let Ok(Some(Some(_))) = self.0.host.timeout(limit, pings.next()).await {
                return Some(());
            }
        }
        None
    }

    /// Small packets, and a few nodes at random, so that the load of passing messages on is spread.
    fn other_routes(&self, peer: SocketAddr) -> Vec<Route> {
        let addresses = self.0.addresses.borrow();
        let relays = addresses.values().copied().filter(|&relay| {
            ![peer, self.0.address].contains(&relay)
                && self.route(relay) == Route::Direct
                && !self.0.silences.is_silent(relay)
        });
        let relays = self.0.host.random(|random| relays.choose_multiple(random, RELAYS_PER_ATTEMPT));
        relays.into_iter().map(Route::Via).chain([Route::SmallPackets]).collect()
    }

    /// Returns the route if it carries connections both ways.
    async fn test_route(&self, peer: SocketAddr, route: Route) -> Option<Route> {
        let has_passed = match route {
            Route::Direct | Route::Blocked => self.can_stream_with(peer, PacketSize::Full).await,
            Route::SmallPackets => self.can_stream_with(peer, PacketSize::Small).await,
            Route::Via(relay) => {
                let legs = (self.can_stream_with(relay, PacketSize::Full), self.can_pass_on(relay, peer));
                join(legs.0, legs.1).await == (true, true)
            }
        };
        has_passed.then_some(route)
    }
}
