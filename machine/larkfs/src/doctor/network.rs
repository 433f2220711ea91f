//! The node's address, and the paths between it and a few of its peers.
//!
//! A firewall's rules are for the node's own port, so the tests use that port. A node that runs makes them itself.
//! Otherwise the doctor listens in its place for a few seconds, as a stranger that has the key.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use larkfs_base::{ClusterId, NodeId};
use larkfs_host::PacketSize;
use larkfs_host::rpc::{PathTest, Rpc};
use larkfs_net::{HandshakeError, Keys};
use larkfs_node::JoinError;
use larkfs_operator::Survey;
use larkfs_runtime::DataDirectory;

use super::disk::Tenancy;
use super::{Findings, Grade};
use crate::address;
use crate::control::{self, Request};
use crate::node::port;
use crate::options::NodeOptions;

const PEERS_MAX: usize = 8;
const GREETING_LIMIT: Duration = Duration::from_secs(3);
/// A busy network loses a few.
const PINGS_LOST_MAX: u32 = PathTest::PINGS / 10;

struct Tested {
    own: SocketAddr,
    tests: Vec<PathTest>,
    /// The peers that are of another cluster than the data directory.
    foreign: Vec<SocketAddr>,
}

pub async fn test_paths(rpc: &Rpc, peers: &[SocketAddr]) -> Vec<PathTest> {
    join_all(peers.iter().map(|&peer| rpc.test_path(peer))).await
}

pub(super) fn check(
    options: &NodeOptions,
    named: &[String],
    keys: &Keys,
    tenancy: &Tenancy,
    findings: &mut Findings,
) -> Result<()> {
    let names = if named.is_empty() { &options.join } else { named };
    let unknown = |name: &str, error| {
        findings.add(
            Grade::Warning,
            "network",
            format!("cannot look up {name} ({error}): correct it, or the name server"),
        )
    };
    let mut peers = address::look_up(names, options.listen, unknown);
    let known = if named.is_empty() { known_peers(options, tenancy) } else { Vec::new() };
    let known = Vec::from_iter(known.into_iter().filter(|peer| !peers.contains(peer)));
    // From all over the list, so that they seldom share a switch.
    peers.extend(known.iter().step_by(known.len().div_ceil(PEERS_MAX).max(1)));
    peers.truncate(PEERS_MAX.max(named.len()));

    if let (Some(at), Tenancy::Doctor(disk)) = (options.http, tenancy) {
        findings.require("http", port::bind_http(at, larkfs_node::remembered_cluster(disk).is_some()));
    }
    let tested = match tenancy {
        Tenancy::Node => control::ask(&options.data, &Request::TestPaths(peers.clone()))
            .map(|(own, tests)| Tested { own, tests, foreign: Vec::new() }),
        Tenancy::Doctor(disk) => {
            test_in_place_of_node(options, keys, &peers, larkfs_node::remembered_cluster(disk))
        }
        Tenancy::Unusable => test_in_place_of_node(options, keys, &peers, None),
    };
    let Some(Tested { own, tests, foreign }) = findings.require("address", tested) else {
        return Ok(());
    };
    if own.ip().is_loopback() && peers.iter().any(|peer| !peer.ip().is_loopback()) {
        findings.add(
            Grade::Failure,
            "address",
            format!("no other machine can reach {own}: correct --listen"),
        );
    } else if !findings.has_failed("address") {
        findings.add(Grade::Ok, "address", format!("the others know this node as {own}"));
    }

    let greetings = address::greet_all(&peers, keys, GREETING_LIMIT);
    let is_any_there =
        greetings.iter().any(|(peer, greeting)| *peer != own && greeting.is_ok() && !foreign.contains(peer));
    let paths = Vec::from_iter(greetings.into_iter().zip(tests).filter(|((peer, _), _)| *peer != own));
    if paths.is_empty() {
        let grade = if options.new { Grade::Ok } else { Grade::Failure };
        findings.add(
            grade,
            "network",
            "no other node is known, so no path was tested: name one with --join or --peer",
        );
    }
    for ((peer, greeting), test) in paths {
        let is_spare = is_any_there && named.is_empty();
        let (grade, text) = match foreign.contains(&peer) {
            true => (
                if is_spare { Grade::Warning } else { Grade::Failure },
                JoinError::OtherCluster(peer).to_string(),
            ),
            false => judge(own, peer, greeting, test, is_spare),
        };
        findings.add(grade, "network", format!("{peer}: {text}"));
    }
    Ok(())
}

fn known_peers(options: &NodeOptions, tenancy: &Tenancy) -> Vec<SocketAddr> {
    match tenancy {
        Tenancy::Node => {
            let survey = control::ask::<Survey>(&options.data, &Request::Survey { with_files: false });
            let nodes = survey.into_iter().flat_map(|survey| survey.nodes);
            nodes.filter(|node| !node.state.is_down()).map(|node| node.address).collect()
        }
        Tenancy::Doctor(disk) => larkfs_node::remembered_peers(disk),
        Tenancy::Unusable => Vec::new(),
    }
}

fn test_in_place_of_node(
    options: &NodeOptions,
    keys: &Keys,
    peers: &[SocketAddr],
    cluster: Option<ClusterId>,
) -> Result<Tested> {
    let mut own = address::advertised(options.listen, peers)?;
    let (network, threads) = port::bind(options.listen, &mut own, keys, false)?;
    // Nothing is stored, and the node's directory may be what is wrong.
    let scratch = tempfile::tempdir()?;
    let disk = Arc::new(DataDirectory::open(&scratch.path().join("data"))?);
    let baton = larkfs_runtime::start(disk, Arc::new(network), threads, own, || ())?;
    Ok(baton.block_on(|rpc, _| {
        let (rpc, peers) = (rpc.clone(), peers.to_vec());
        async move {
            let (tests, mut foreign) = (test_paths(&rpc, &peers).await, Vec::new());
            if let Some(cluster) = cluster {
                // With no node's id, so that nobody takes the doctor for the member.
                rpc.set_identity(cluster, NodeId::default());
                let ask = async |&peer| larkfs_node::is_foreign(&rpc, peer).await.then_some(peer);
                foreign.extend(join_all(peers.iter().map(ask)).await.into_iter().flatten());
            }
            Tested { own, tests, foreign }
        }
    }))
}

/// With `may_be_off`, a peer of which nothing is heard is no reason to doubt this machine.
fn judge(
    own: SocketAddr,
    peer: SocketAddr,
    greeting: Result<(), HandshakeError>,
    PathTest { pings_answered, outward, inward }: PathTest,
    may_be_off: bool,
) -> (Grade, String) {
    let [own_port, port] = [own.port(), peer.port()];
    let fault = match (greeting, pings_answered) {
        (Err(HandshakeError::Io(error)), 0) if outward.is_none() => {
            let text = format!(
                "no answer ({error}). If its node runs, open TCP and UDP port {port} in its firewall"
            );
            return (if may_be_off { Grade::Warning } else { Grade::Failure }, text);
        }
        (Err(HandshakeError::Io(error)), 0) => {
            format!("it takes connections, but does not answer as larkfs ({error})")
        }
        (Err(HandshakeError::Io(_)), _) if outward.is_none() => {
            format!(
                "UDP passes, but TCP does not: open TCP port {port} in its firewall, and {own_port} in this machine's"
            )
        }
        (Err(refusal), _) if !matches!(refusal, HandshakeError::Io(_)) => refusal.to_string(),
        (_, 0) if inward.is_none() => format!(
            "it accepts the key, but nothing of its comes back to {own}: open TCP and UDP port {own_port} in this \
             machine's firewall, or correct --listen"
        ),
        (_, 0) => format!(
            "TCP passes, but UDP does not: open UDP port {port} in its firewall, and {own_port} in this machine's"
        ),
        _ if inward.is_none() => {
            format!("it cannot connect to {own}: open TCP port {own_port} in this machine's firewall")
        }
        _ if pings_answered + PINGS_LOST_MAX < PathTest::PINGS => format!(
            "{} of {} datagrams were lost: check the cables and switch ports between the two",
            PathTest::PINGS - pings_answered,
            PathTest::PINGS
        ),
        _ => {
            let direction = match [outward, inward].map(|size| size == Some(PacketSize::Full)) {
                [true, true] => {
                    return (
                        Grade::Ok,
                        "the key is right, and TCP, UDP and large packets pass both ways".into(),
                    );
                }
                [false, true] => "on the way there",
                [true, false] => "on the way back",
                [false, false] => "both ways",
            };
            format!(
                "large packets are lost {direction}: give both machines an MTU that every switch between them carries"
            )
        }
    };
    (Grade::Failure, fault)
}
