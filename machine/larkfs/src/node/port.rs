//! Taking the node's port, or another if somebody else has been quicker.
//!
//! Any user can listen on a port from 1024 up while the node restarts. A member tells the council its address at each
//! start, so it need not wait for him. A new node is refused, since a port that is in use is more likely a mistake then.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use larkfs_net::{Keys, Network, Threads};

/// The last process may not have closed its sockets yet.
const TRIES_AT_OWN_PORT: u32 = 30;
const PAUSE: Duration = Duration::from_millis(100);
/// A port that is free for TCP may be taken for UDP.
const TRIES_AT_OTHER_PORTS: u32 = 30;

/// Sets the port of `advertised` to the one that it has taken.
pub fn bind(
    listen: SocketAddr,
    advertised: &mut SocketAddr,
    keys: &Keys,
    is_member: bool,
) -> Result<(Network, Threads)> {
    let mut bind = |port| {
        advertised.set_port(port);
        Network::bind((listen.ip(), port).into(), *advertised, keys.clone())
    };
    let mut bound = bind(listen.port());
    for tries in 1..TRIES_AT_OWN_PORT + TRIES_AT_OTHER_PORTS {
        if !is_member || !bound.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse) {
            break;
        }
        thread::sleep(PAUSE);
        bound = if tries < TRIES_AT_OWN_PORT {
            bind(listen.port())
        } else {
            free_port(listen).and_then(&mut bind)
        };
    }
    let bound = bound.map_err(|error| explain(error, listen))?;
    if advertised.port() != listen.port() {
        tracing::warn!(
            "something else uses the port of {listen}, so this node listens on {advertised} until its next start"
        );
    }
    Ok(bound)
}

/// Whether the machine has the address. It leaves the port alone, which a node may be about to take.
pub fn check_address(listen: SocketAddr) -> Result<()> {
    free_port(listen).map(drop).map_err(|error| explain(error, listen))
}

fn explain(error: io::Error, listen: SocketAddr) -> anyhow::Error {
    match error.kind() {
        ErrorKind::AddrInUse => {
            anyhow!("the port of {listen} is in use: stop what uses it, or --listen on another")
        }
        ErrorKind::AddrNotAvailable => {
            anyhow!("{} is not an address of this machine: correct --listen", listen.ip())
        }
        _ => anyhow!("cannot listen on {listen}: {error}"),
    }
}

/// As [`check_address`].
pub fn check_http_address(at: SocketAddr) -> Result<()> {
    free_port(at).map(drop).with_context(|| format!("cannot serve --http on {at}"))
}

pub fn bind_http(at: SocketAddr, is_member: bool) -> Result<Option<TcpListener>> {
    match TcpListener::bind(at) {
        // A port that is taken or reserved must not keep a member from its cluster.
        Err(error) if is_member => {
            tracing::warn!(%error, "cannot have the port of {at}, so this node does without --http");
            Ok(None)
        }
        bound => bound.map(Some).with_context(|| format!("cannot serve --http on {at}")),
    }
}

pub fn is_free(listen: SocketAddr) -> bool {
    TcpListener::bind(listen).is_ok() && UdpSocket::bind(listen).is_ok()
}

fn free_port(listen: SocketAddr) -> io::Result<u16> {
    Ok(TcpListener::bind((listen.ip(), 0))?.local_addr()?.port())
}
