//! What both kinds of datagram remember of a peer, in bounded room.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use crate::Boot;

/// In each direction. Beyond it, one is forgotten, which costs that peer a round trip.
const PEERS_MAX: usize = 4096;
/// How far datagrams from one sender may overtake one another.
const COUNTERS_REMEMBERED: usize = 16;
/// Datagrams kept in case the peer wants a new ticket on them.
const REPEATABLE_MAX: usize = 2;

pub(super) type Ticket = [u8; 8];

pub(super) enum Opened {
    Message { from: SocketAddr, payload: Vec<u8>, first_of: Option<Boot> },
    Reply { to: SocketAddr, datagrams: Vec<Vec<u8>> },
}

/// Finds a peer, or makes room for it by forgetting its neighbour.
pub(super) fn remember<K: Ord + Copy, V>(
    peers: &mut BTreeMap<K, V>,
    key: K,
    new: impl FnOnce() -> V,
) -> &mut V {
    if peers.len() >= PEERS_MAX && !peers.contains_key(&key) {
        let (&next, _) = peers.range(key..).chain(&*peers).next().expect("there are many");
        peers.remove(&next);
    }
    peers.entry(key).or_insert_with(new)
}

/// The highest counters that were taken from one sender, ascending.
#[derive(Default)]
pub(super) struct Taken(Vec<u64>);

impl Taken {
    /// `None` if the datagram may have been taken before.
    pub(super) fn take(
        &mut self,
        counter: u64,
        from: SocketAddr,
        boot: Boot,
        payload: Vec<u8>,
    ) -> Option<Opened> {
        let first_of = self.0.is_empty().then_some(boot);
        let place = self.0.binary_search(&counter).err()?;
        self.0.insert(place, counter);
        let is_new = self.0.len() <= COUNTERS_REMEMBERED || self.0.remove(0) != counter;
        is_new.then_some(Opened::Message { from, payload, first_of })
    }
}

/// What was last said to one receiver.
#[derive(Default)]
pub(super) struct Said {
    /// Our counter when we took the last offer. Offers in answer to anything earlier are old news.
    since: u64,
    /// Payloads, by the counter that they were sent with.
    recent: VecDeque<(u64, Vec<u8>)>,
}

impl Said {
    pub(super) fn note(&mut self, counter: u64, payload: Vec<u8>) {
        if self.recent.len() == REPEATABLE_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back((counter, payload));
    }

    /// Returns what must be said again, or `None` for an offer that is old news. `counter` is ours now.
    pub(super) fn hear_refusal(&mut self, refused: u64, counter: u64) -> Option<Vec<Vec<u8>>> {
        (refused > self.since).then(|| {
            self.since = counter;
            self.recent.drain(..).filter(|(sent, _)| *sent >= refused).map(|(_, payload)| payload).collect()
        })
    }
}
