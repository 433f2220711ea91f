//! Testing the network path to a peer, in ways that do not depend on how busy either machine is.
//!
//! Requests and answers are datagrams, which an urgent thread serves. The connections that are tested are served by the
//! two kernels alone. So no ordinary thread, which may wait seconds for a processor, takes part at either end.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use larkfs_base::{Backoff, NodeId, codec};
use serde::{Deserialize, Serialize};

use super::wire::Kind;
use super::{Method, Peer, Request, Rpc, Service};
use crate::PacketSize;

/// Longer than a round trip over any link on which a node can keep its lease.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(4);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(64);

/// Asks for the peer's count of [dropped datagrams](crate::Machine::datagrams_dropped).
#[derive(Serialize, Deserialize)]
struct Ping;

impl Request for Ping {
    const METHOD: Method = Method(Service::Rpc, 2);
    type Reply = u64;
}

/// Asks the peer to open a test connection to the caller, and to say whether its bytes were acknowledged.
#[derive(Serialize, Deserialize)]
struct ConnectBack(PacketSize);

impl Request for ConnectBack {
    const METHOD: Method = Method(Service::Rpc, 3);
    type Reply = bool;
}

/// Asks the peer whether connections pass both ways between it and the node that listens there.
#[derive(Serialize, Deserialize)]
struct ConnectOnward(SocketAddr);

impl Request for ConnectOnward {
    const METHOD: Method = Method(Service::Rpc, 4);
    type Reply = bool;
}

/// What passes between this machine and a peer, for an operator to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathTest {
    /// Of [`PathTest::PINGS`], each of which takes a datagram each way.
    pub pings_answered: u32,
    /// The largest packets that a new connection carries to the peer, if any.
    pub outward: Option<PacketSize>,
    /// Likewise, from the peer to the address that this node advertises.
    pub inward: Option<PacketSize>,
}

impl PathTest {
    pub const PINGS: u32 = 40;
}

impl Rpc {
    /// Takes a few seconds. Neither end need be a member.
    pub async fn test_path(&self, peer: SocketAddr) -> PathTest {
        // Some of the first datagrams to a stranger are dropped while the two agree on a ticket.
        let _not_counted = self.ping_until_answered(peer).await;
        let pings = (0..PathTest::PINGS).map(async |number| {
            self.0.host.sleep(POLL_INTERVAL_MIN * number).await;
            self.ping(Peer::Address(peer)).await
        });
        let outward = async |size| self.test_connection(peer, size).await;
        // Either kind of message may be what is blocked.
        let inward = async |size| {
            let (to, request) = (Peer::Address(peer), ConnectBack(size));
            let (hailed, called) =
                join(self.hail(to, &request), self.call(to, &request, ANSWER_TIME_MAX)).await;
            hailed == Some(true) || called == Ok(true)
        };
        let (pings, outward, inward) = join3(join_all(pings), largest(outward), largest(inward)).await;
        PathTest { pings_answered: pings.into_iter().flatten().count() as u32, outward, inward }
    }

    /// Sends one small datagram. The answer is how many datagrams the peer has dropped because it read them too slowly.
    pub async fn ping(&self, to: impl Into<Peer>) -> Option<u64> {
        self.ask_once(to.into(), &Ping).await
    }

    /// Whether a new TCP connection carries full-size packets from this machine to the peer.
    pub async fn can_stream_to(&self, peer: NodeId) -> bool {
        let Some((_, address)) = self.locate(Peer::Node(peer)) else { return false };
        self.test_connection(address, PacketSize::Full).await
    }

    /// Whether a new TCP connection carries full-size packets from the peer to this machine.
    pub async fn can_stream_from(&self, peer: NodeId) -> bool {
        self.ask_once(peer.into(), &ConnectBack(PacketSize::Full)).await == Some(true)
    }

    pub(super) async fn can_stream_with(&self, peer: SocketAddr, size: PacketSize) -> bool {
        let inward = async { self.ask_once(Peer::Address(peer), &ConnectBack(size)).await };
        join(self.test_connection(peer, size), inward).await == (true, Some(true))
    }

    pub(super) async fn can_pass_on(&self, relay: SocketAddr, peer: SocketAddr) -> bool {
        self.ask_once(Peer::Address(relay), &ConnectOnward(peer)).await == Some(true)
    }

    pub(super) fn serve_path_tests(&self) {
        let host = self.0.host.clone();
        self.serve(move |_, Ping| std::future::ready(host.machine().datagrams_dropped()));
        let rpc = self.clone();
        self.serve(move |caller, ConnectBack(size)| {
            let rpc = rpc.clone();
            async move { rpc.test_connection(caller.address, size).await }
        });
        let rpc = self.clone();
        self.serve(move |_, ConnectOnward(peer)| {
            let rpc = rpc.clone();
            async move { rpc.can_stream_with(peer, PacketSize::Full).await }
        });
    }

    async fn test_connection(&self, to: SocketAddr, size: PacketSize) -> bool {
        let host = &self.0.host;
        let (mut connection, deadline) =
            (host.machine().test_connection(to, size), host.now() + ANSWER_TIME_MAX);
        let mut backoff = Backoff::new(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX);
        while !connection.is_acknowledged() {
            if host.now() >= deadline {
                return false;
            }
            host.sleep(backoff.next_pause()).await;
        }
        true
    }

    /// Unlike [`hail`](Self::hail), this never repeats the datagram, so that its loss can be counted.
    async fn ask_once<R: Request>(&self, to: Peer, request: &R) -> Option<R::Reply> {
        let (to, address) = self.locate(to)?;
        let (call, _waiting, reply) = self.expect_reply(address);
        let head = self.seal(to, Kind::Hail { call, method: R::METHOD }, &codec::encode(request));
        self.send_datagram(address, head);
        let reply = self.0.host.timeout(ANSWER_TIME_MAX, reply).await.ok()?.ok()?.ok()?;
        codec::decode(&reply.head).ok()
    }
}

async fn largest(passes: impl AsyncFn(PacketSize) -> bool) -> Option<PacketSize> {
    match join(passes(PacketSize::Full), passes(PacketSize::Small)).await {
        (true, _) => Some(PacketSize::Full),
        (false, passes) => passes.then_some(PacketSize::Small),
    }
}
