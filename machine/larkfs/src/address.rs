//! Addresses on the command line: which one peers will know us by, and whether the seeds will have us.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use larkfs_net::{HandshakeError, Keys};

const GREETING_LIMIT: Duration = Duration::from_secs(1);
const SEEDS_GREETED_MAX: usize = 8;
/// Set aside for documentation, so only the default route leads there.
const FAR_AWAY: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1))];

/// A host's name will do for `--join`.
pub fn resolve(text: &str) -> Result<SocketAddr, String> {
    let found = text.to_socket_addrs().map_err(|error| format!("expected IP:PORT or HOST:PORT ({error})"))?;
    found.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| "that host has no address".into())
}

/// For `--listen 0.0.0.0:PORT`, the address from which this machine reaches a seed, or else the world.
pub fn advertised(listen: SocketAddr, seeds: &[SocketAddr]) -> Result<SocketAddr> {
    ensure!(listen.port() != 0, "--listen needs a port that other nodes can be told, such as 7400");
    if !listen.ip().is_unspecified() {
        return Ok(listen);
    }
    // Connecting a UDP socket sends nothing: it only chooses a route.
    let source = |target: SocketAddr| {
        let socket = UdpSocket::bind((listen.ip(), 0)).ok()?;
        socket.connect(target).ok()?;
        Some(socket.local_addr().ok()?.ip().to_canonical())
    };
    let ip = seeds.iter().copied().chain(FAR_AWAY.map(|ip| (ip, listen.port()).into())).find_map(source);
    let ip = ip.context("cannot tell which address other nodes reach this one at: give it in --listen")?;
    Ok((ip, listen.port()).into())
}

/// Fails if a seed refuses us and none accepts us. Silence is no refusal: after a power cut, the
/// seeds may simply be slower to start.
pub fn check_seeds(seeds: &[SocketAddr], keys: &Keys) -> Result<()> {
    let answers: Vec<_> = thread::scope(|scope| {
        let greet = |&seed| scope.spawn(move || (seed, larkfs_net::greet(seed, keys, GREETING_LIMIT)));
        let greetings: Vec<_> = seeds.iter().take(SEEDS_GREETED_MAX).map(greet).collect();
        greetings.into_iter().filter_map(|greeting| greeting.join().ok()).collect()
    });
    if answers.iter().any(|(_, answer)| answer.is_ok()) {
        return Ok(());
    }
    for (seed, answer) in answers {
        if let Err(refusal @ (HandshakeError::WrongKey | HandshakeError::WrongVersion(_))) = answer {
            bail!("cannot join the node at {seed}: {refusal}");
        }
    }
    Ok(())
}
