//! Addresses on the command line: which one peers will know us by, and whether the seeds will have us.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use larkfs_net::{HandshakeError, Keys};

const GREETING_LIMIT: Duration = Duration::from_secs(1);
/// Longer than a network takes to be set up again as it was.
const MOVE_BELIEVED_AFTER: Duration = Duration::from_secs(10);
const LOOK_UP_INTERVAL: Duration = Duration::from_secs(3);
const SEEDS_GREETED_MAX: usize = 8;
/// Set aside for documentation, so only the default route leads there.
const FAR_AWAY: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1))];

/// An address to listen at.
pub fn parse_own(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| "expected an IP address and a port, such as 10.0.0.7:274 or [fd00::7]:274")
}

/// Checks only the form of a `--join` address. Its host is looked up later, by [`seeds`].
pub fn parse_seed(text: &str) -> Result<String, String> {
    match text.trim().rsplit_once(':') {
        _ if text.trim().contains(char::is_whitespace) => Err("put commas between the addresses".into()),
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.trim().into()),
        _ => Err("expected IP:PORT or HOST:PORT".into()),
    }
}

/// The addresses of the other nodes among `names`.
///
/// A member remembers its peers, so a name that cannot be found must not keep it from starting: the
/// machine may have been retired, or the name server may still be booting.
pub fn seeds(names: &[String], listen: SocketAddr, is_member: bool) -> Result<Vec<SocketAddr>> {
    let seeds =
        look_up(names, listen, |name, error| tracing::warn!(name, %error, "cannot look up a --join address"));
    ensure!(
        is_member || names.is_empty() || !seeds.is_empty(),
        "--join names no other machine that can be found: correct it, or on the very first machine use --new"
    );
    Ok(seeds)
}

/// Looks the names up again every few seconds, for as long as `tell` returns true. After a power cut a seed may get its
/// address, or its name, only after this node has begun to wait for it.
pub fn keep_looking_up(
    names: Vec<String>,
    listen: SocketAddr,
    tell: impl Fn(Vec<SocketAddr>) -> bool + Send + 'static,
) -> io::Result<()> {
    // A thread of its own, because a name server that is down holds each look-up for many seconds.
    let looking = thread::Builder::new().name("seeds".into()).spawn(move || {
        thread::sleep(LOOK_UP_INTERVAL);
        while tell(look_up(&names, listen, |_, _| ())) {
            thread::sleep(LOOK_UP_INTERVAL);
        }
    });
    looking.map(drop)
}

pub fn look_up(
    names: &[String],
    listen: SocketAddr,
    mut report: impl FnMut(&str, io::Error),
) -> Vec<SocketAddr> {
    let mut seeds = Vec::new();
    for name in names {
        match name.to_socket_addrs().map(|found| found.min_by_key(SocketAddr::is_ipv6)) {
            Ok(found) => seeds.extend(found),
            Err(error) => report(name, error),
        }
    }
    // Debian gives a machine's own name a loopback address.
    let is_own = |seed: &SocketAddr| {
        *seed == listen
            || listen.ip().is_unspecified() && seed.ip().is_loopback() && seed.port() == listen.port()
    };
    seeds.retain(|seed| !is_own(seed));
    seeds
}

pub fn ensure_has_port(listen: SocketAddr) -> Result<()> {
    ensure!(listen.port() != 0, "--listen needs a port that other nodes can be told, such as 274");
    Ok(())
}

/// For `--listen 0.0.0.0:PORT`, the address from which this machine reaches a seed, or else the world.
pub fn advertised(listen: SocketAddr, seeds: &[SocketAddr]) -> Result<SocketAddr> {
    ensure_has_port(listen)?;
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

/// Notices that the machine has been given another address, after which no peer can reach the node.
pub struct Watch {
    listen: SocketAddr,
    known_as: SocketAddr,
    seeds: Vec<SocketAddr>,
    moved_at: Option<Instant>,
}

impl Watch {
    pub fn new(listen: SocketAddr, known_as: SocketAddr, seeds: &[SocketAddr]) -> Watch {
        Watch { listen, known_as, seeds: seeds.into(), moved_at: None }
    }

    /// Call it every few seconds. With no address at all, the node waits: the old one may come back.
    pub fn check(&mut self) -> Result<()> {
        let old = self.known_as.ip();
        let is_gone =
            UdpSocket::bind((old, 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable);
        let found = is_gone.then(|| advertised(self.listen, &self.seeds).ok()).flatten();
        let Some(new) = found.map(|address| address.ip()).filter(|&new| new != old) else {
            self.moved_at = None;
            return Ok(());
        };
        ensure!(
            self.moved_at.get_or_insert_with(Instant::now).elapsed() < MOVE_BELIEVED_AFTER,
            "this machine's address has changed from {old} to {new}: start the node again, and it will rejoin as itself"
        );
        Ok(())
    }
}

/// Fails if a seed refuses us and none accepts us. Silence is no refusal: after a power cut, the
/// seeds may simply be slower to start.
pub fn check_seeds(seeds: &[SocketAddr], keys: &Keys) -> Result<()> {
    let answers = greet_all(&seeds[..seeds.len().min(SEEDS_GREETED_MAX)], keys, GREETING_LIMIT);
    if answers.iter().any(|(_, answer)| answer.is_ok()) {
        return Ok(());
    }
    for (seed, answer) in answers {
        if let Err(
            refusal @ (HandshakeError::WrongKey
            | HandshakeError::WrongVersion(_)
            | HandshakeError::OtherBuild),
        ) = answer
        {
            bail!("cannot join the node at {seed}: {refusal}");
        }
    }
    Ok(())
}

/// All at once.
pub fn greet_all(
    peers: &[SocketAddr],
    keys: &Keys,
    limit: Duration,
) -> Vec<(SocketAddr, Result<(), HandshakeError>)> {
    thread::scope(|scope| {
        let greet = |&peer| scope.spawn(move || (peer, larkfs_net::greet(peer, keys, limit)));
        let greetings: Vec<_> = peers.iter().map(greet).collect();
        greetings.into_iter().map(|greeting| greeting.join().expect("a greeting does not panic")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_starts_without_its_seeds_and_never_takes_itself_for_one() {
        let (listen, other) = ("0.0.0.0:7400".parse().unwrap(), "192.0.2.7:7400".parse().unwrap());
        // No name server is asked about a name with a NUL in it.
        let names = ["retired\0:7400", "127.0.1.1:7400", "192.0.2.7:7400"].map(String::from);
        assert_eq!(seeds(&names, listen, false).unwrap(), [other]);
        assert_eq!(seeds(&names[..2], listen, true).unwrap(), []);
        assert!(seeds(&names[..2], listen, false).is_err());
    }
}
