//! Sending round a path that carries datagrams, and on which connections stall.
//!
//! Both ends of such a path can pass every test of their own links, so neither is quarantined. Instead all messages
//! between them take another [`Route`], which `review` chooses. Callers and handlers see no difference. A change of
//! route counts as a broken connection: messages may be lost, or arrive late.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkfs_base::NodeId;

use super::Rpc;
use super::wire::Kind;
use crate::{Class, Message, PacketSize, Parcel, Signal};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Direct,
    /// By way of the node that listens there.
    Via(SocketAddr),
    /// Direct, in small packets. That is the only way out from behind a switch with a wrong MTU.
    SmallPackets,
    /// Direct, for want of any route that works.
    Blocked,
}

impl Route {
    pub(super) fn is_detour(self) -> bool {
        matches!(self, Route::Via(_) | Route::SmallPackets)
    }
}

#[derive(Default)]
pub(super) struct Detours {
    /// All but the direct ones.
    routes: RefCell<BTreeMap<SocketAddr, Route>>,
    /// Whose messages this node has passed on to each peer, since it last lost a connection with that peer.
    passed_on: RefCell<BTreeMap<SocketAddr, BTreeSet<SocketAddr>>>,
    changed: Signal,
}

impl Rpc {
    /// The nodes to which the direct path is bad.
    pub fn bad_paths(&self) -> Vec<NodeId> {
        self.nodes_whose_route(|route| route != Route::Direct)
    }

    /// Those of them to which no other route works either.
    pub fn blocked_paths(&self) -> Vec<NodeId> {
        self.nodes_whose_route(|route| route == Route::Blocked)
    }

    pub fn paths_changed(&self) -> &Signal {
        &self.0.detours.changed
    }

    fn nodes_whose_route(&self, matches: impl Fn(Route) -> bool) -> Vec<NodeId> {
        if self.0.detours.routes.borrow().is_empty() {
            return Vec::new();
        }
        let addresses = self.0.addresses.borrow();
        addresses.iter().filter(|&(_, &at)| matches(self.route(at))).map(|(&node, _)| node).collect()
    }

    pub(super) fn route(&self, peer: SocketAddr) -> Route {
        self.0.detours.routes.borrow().get(&peer).copied().unwrap_or(Route::Direct)
    }

    pub(super) fn detour_count(&self) -> usize {
        self.0.detours.routes.borrow().values().filter(|route| route.is_detour()).count()
    }

    pub(super) fn set_route(&self, peer: SocketAddr, route: Route) {
        let earlier = self.route(peer);
        if route == earlier {
            return;
        }
        let detours = &self.0.detours;
        if route == Route::Direct {
            tracing::info!(%peer, "messages take the direct path to this peer again");
            detours.routes.borrow_mut().remove(&peer);
        } else {
            tracing::warn!(%peer, ?route, "connections with this peer stall, while small datagrams pass");
            self.0.host.meters().add("rpc_detours", 1);
            detours.routes.borrow_mut().insert(peer, route);
        }
        detours.changed.notify();
        if earlier.is_detour() || route.is_detour() {
            let size = if route == Route::SmallPackets { PacketSize::Small } else { PacketSize::Full };
            self.0.host.machine().hang_up(peer, size);
            self.connection_lost(peer);
        }
    }

    pub(super) fn send_by_route(&self, mut parcel: Parcel) {
        if let Route::Via(relay) = self.route(parcel.to) {
            let wrapper = Kind::PassOn { to: parcel.to, class: parcel.class };
            parcel.message.head = self.seal(NodeId::default(), wrapper, &parcel.message.head);
            parcel.to = relay;
        }
        self.send_if_it_fits(parcel);
    }

    /// Never by way of a further node, so that no message can go round in a circle.
    pub(super) fn pass_on(&self, from: SocketAddr, to: SocketAddr, class: Class, inner: Message) {
        self.0.detours.passed_on.borrow_mut().entry(to).or_default().insert(from);
        let head = self.seal(NodeId::default(), Kind::PassedOn { from }, &inner.head);
        self.send_if_it_fits(Parcel { to, class, message: Message { head, ..inner }, interest: None });
    }

    /// A wrapper adds a few bytes to a message, which may have been of the greatest length already.
    fn send_if_it_fits(&self, parcel: Parcel) {
        if !parcel.message.is_too_long() {
            self.0.host.machine().send(parcel);
        }
    }

    /// A broken connection with `peer` breaks every route of which it was one leg.
    pub(super) fn break_routes_through(&self, peer: SocketAddr) {
        for sender in self.0.detours.passed_on.borrow_mut().remove(&peer).into_iter().flatten() {
            let notice = self.seal(NodeId::default(), Kind::NotPassedOn { to: peer }, &[]);
            self.send_datagram(sender, notice);
        }
        let routes = self.0.detours.routes.borrow().clone();
        for (far_end, _) in routes.into_iter().filter(|&(_, route)| route == Route::Via(peer)) {
            self.give_up_messages_to(far_end);
        }
    }
}
