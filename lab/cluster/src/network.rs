//! The wires between nodes: loopback, or a namespace and a capped link for each node.
//!
//! The links meet at a router in a namespace of its own, and nothing routes outside. It is a router with
//! fixed neighbours, not a bridge, because the host has one ARP table for all its namespaces: 1,000 nodes
//! on a bridge would need a million entries, and each question would be flooded to every port.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;

use serde::{Deserialize, Serialize};

use crate::command::{each, feed, run};
use crate::error::{At, Error, Result};

const PORT: u16 = 7400;
const ROUTER_IP: &str = "10.213.255.254";
const ROUTER_MAC: &str = "02:00:00:00:00:01";
const NODE_MAC: &str = "02:00:00:00:00:02";
const LOOPBACK_TRIES: usize = 20;
/// Packets go through the chains of the cuts made at their sender and at their receiver.
const FILTER: &str = "table ip lab {
  map senders { type ipv4_addr : verdict; }
  map receivers { type ipv4_addr : verdict; }
  chain forward {
    type filter hook forward priority 0
    ip saddr vmap @senders
    ip daddr vmap @receivers
  }
}\n";

/// The speed of a node's link, each way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Link {
    Uncapped,
    BitsPerSecond(u64),
}

/// Which of a node's packets a cut drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Direction {
    #[default]
    Both,
    Outgoing,
    Incoming,
}

/// Which packets a cut drops, of those that take its direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Packets {
    #[default]
    All,
    LongerThan(u16),
    /// At random.
    Percent(u8),
    Tcp,
    Udp,
}

impl Packets {
    /// As a condition of an nftables rule.
    fn condition(self) -> String {
        match self {
            Packets::All => String::new(),
            Packets::LongerThan(bytes) => format!("ip length > {bytes}"),
            Packets::Percent(percent) => format!("numgen random mod 100 < {percent}"),
            Packets::Tcp => "ip protocol tcp".into(),
            Packets::Udp => "ip protocol udp".into(),
        }
    }
}

/// A silent cut: packets vanish, and nobody is told. The default cuts the node off wholly.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub direction: Direction,
    pub packets: Packets,
    /// The peers that it is cut from; none means all.
    pub peers: Vec<usize>,
}

/// Bytes on a node's link since the cluster came up, headers included.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Network {
    /// Each node has an address of its own in 127.`block`.0.0/16.
    Loopback {
        block: u8,
        port: u16,
    },
    Routed(Router),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Router {
    namespace: String,
    link: Link,
}

fn host(first: u8, second: u8, node: usize) -> Ipv4Addr {
    Ipv4Addr::new(first, second, (node / 250) as u8, (node % 250 + 1) as u8)
}

impl Network {
    /// Chooses names and addresses, but makes nothing yet.
    pub fn plan(nodes: usize, link: Option<Link>) -> Result<Network> {
        if let Some(link) = link {
            if !rustix::process::geteuid().is_root() {
                return Err(Error::Usage("--link makes network namespaces: run as root".into()));
            }
            let namespace = format!("larkfs-{:08x}", fastrand::u32(..));
            return Ok(Network::Routed(Router { namespace, link }));
        }
        // One of five million places, below the ports that the kernel hands out, so that no other
        // cluster or connection is likely to take a node's address while it is down.
        // It is not probed by binding it, since a child that another thread has just forked would keep that socket.
        let is_free =
            |address| TcpStream::connect(address).is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused);
        (0..LOOPBACK_TRIES)
            .map(|_| Network::Loopback { block: fastrand::u8(1..255), port: fastrand::u16(10_000..32_000) })
            .find(|network| (0..nodes).map(|node| network.address(node)).all(is_free))
            .ok_or_else(|| Error::Usage("found no free loopback addresses; is `lo` up?".into()))
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        match *self {
            Network::Loopback { block, port } => (host(127, block, node), port).into(),
            Network::Routed(_) => (Router::ip(node), PORT).into(),
        }
    }

    /// A command that runs on the node's side of its link.
    pub fn command(&self, node: usize, program: impl AsRef<OsStr>) -> Command {
        match self {
            Network::Loopback { .. } => Command::new(program),
            Network::Routed(router) => inside(&router.namespace_of(node), program),
        }
    }

    pub fn router(&self) -> Result<&Router> {
        match self {
            Network::Routed(router) => Ok(router),
            Network::Loopback { .. } => {
                Err(Error::Usage("this cluster is on loopback and has no links; start it with --link".into()))
            }
        }
    }
}

/// Unlike `ip netns exec`, this keeps the caller's mounts, so that the node's own is visible outside.
fn inside(namespace: &str, program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net=/run/netns/{namespace}")).arg(program);
    command
}

fn batch(namespace: &str, tool: &str, script: &str) -> Result<()> {
    feed(inside(namespace, tool).args(["-batch", "-"]), script)
}

fn add_namespace(name: &str, settings: &str) -> Result<()> {
    run(Command::new("ip").args(["netns", "add", name]))?;
    // IPv6 would chatter on every link. The kernel may not have it at all.
    let quiet = "echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6";
    feed(&mut inside(name, "sh"), &format!("{quiet}\n{settings}\n"))
}

impl Router {
    fn ip(node: usize) -> Ipv4Addr {
        host(10, 213, node)
    }

    fn namespace_of(&self, node: usize) -> String {
        format!("{}-{node}", self.namespace)
    }

    pub fn create(&self, nodes: usize) -> Result<()> {
        add_namespace(&self.namespace, "echo 1 > /proc/sys/net/ipv4/ip_forward")?;
        self.filter(FILTER)?;
        each(&Vec::from_iter(0..nodes), |&node| self.connect(node))
    }

    fn connect(&self, node: usize) -> Result<()> {
        let (namespace, ip) = (self.namespace_of(node), Router::ip(node));
        add_namespace(&namespace, "true")?;
        let router_side = format!(
            "link add port{node} address {ROUTER_MAC} up type veth \
             peer name eth0 address {NODE_MAC} netns {namespace}\n"
        );
        batch(&self.namespace, "ip", &router_side)?;
        let node_side = format!(
            "link set lo up\nlink set eth0 up\naddress add {ip}/32 dev eth0\n\
             neighbour add {ROUTER_IP} lladdr {ROUTER_MAC} dev eth0 nud permanent\n\
             route add default via {ROUTER_IP} dev eth0 onlink\n"
        );
        batch(&namespace, "ip", &node_side)?;
        let route = format!(
            "route add {ip}/32 dev port{node}\nneighbour add {ip} lladdr {NODE_MAC} dev port{node} nud permanent\n"
        );
        batch(&self.namespace, "ip", &route)?;
        if self.link == Link::Uncapped { Ok(()) } else { self.throttle(node, None) }
    }

    /// Removes whatever `create` got as far as making.
    pub fn destroy(&self, nodes: usize) -> Result<()> {
        let names = (0..nodes).map(|node| self.namespace_of(node)).chain([self.namespace.clone()]);
        let made = names.filter(|name| Path::new("/run/netns").join(name).exists());
        let script: String = made.map(|name| format!("netns delete {name}\n")).collect();
        feed(Command::new("ip").args(["-batch", "-"]), &script)
    }

    pub fn throttle(&self, node: usize, link: Option<Link>) -> Result<()> {
        let queue = match link.unwrap_or(self.link) {
            Link::Uncapped => "pfifo".into(),
            Link::BitsPerSecond(rate) => format!("tbf rate {rate}bit burst 128kb latency 20ms"),
        };
        batch(&self.namespace_of(node), "tc", &format!("qdisc replace dev eth0 root {queue}\n"))?;
        batch(&self.namespace, "tc", &format!("qdisc replace dev port{node} root {queue}\n"))
    }

    /// Replaces the node's cut, atomically.
    pub fn set_cut(&self, node: usize, cut: Option<&Cut>) -> Result<()> {
        let mut script = String::new();
        let sides = [("senders", "daddr", Direction::Outgoing), ("receivers", "saddr", Direction::Incoming)];
        for (map, peer_field, direction) in sides {
            let (chain, ip) = (format!("{map}{node}"), Router::ip(node));
            script += &format!(
                "add chain ip lab {chain}\nflush chain ip lab {chain}\n\
                 add element ip lab {map} {{ {ip} : jump {chain} }}\n"
            );
            if let Some(cut) = cut.filter(|cut| [Direction::Both, direction].contains(&cut.direction)) {
                let peers: Vec<_> = cut.peers.iter().map(|&peer| Router::ip(peer).to_string()).collect();
                let peers = if peers.is_empty() { "0.0.0.0/0".into() } else { peers.join(", ") };
                let packets = cut.packets.condition();
                script += &format!("add rule ip lab {chain} ip {peer_field} {{ {peers} }} {packets} drop\n");
            }
        }
        self.filter(&script)
    }

    fn filter(&self, script: &str) -> Result<()> {
        feed(inside(&self.namespace, "nft").args(["-f", "-"]), script)
    }

    pub fn traffic(&self, nodes: usize) -> Result<Vec<Traffic>> {
        let links = run(inside(&self.namespace, "ip").args(["-json", "-stats", "link"]))?;
        let links: Vec<serde_json::Value> = serde_json::from_str(&links).at(Path::new("ip link"))?;
        let mut traffic = vec![Traffic::default(); nodes];
        for link in links {
            let node = link["ifname"].as_str().and_then(|name| name.strip_prefix("port")?.parse().ok());
            let bytes = |way| link["stats64"][way]["bytes"].as_u64().unwrap_or(0);
            if let Some(slot) = node.and_then(|node: usize| traffic.get_mut(node)) {
                *slot = Traffic { sent: bytes("rx"), received: bytes("tx") };
            }
        }
        Ok(traffic)
    }
}
