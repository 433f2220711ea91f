//! Which peers' links a reader has just found busy.
//!
//! A holder knows who has a chunk, but its idea of their load is as old as their copies. Peers state
//! their load with every answer, and readers pass the worst on with every request, so the choice of
//! a source rests on fresh figures at the cost of no message.

use std::time::Duration;

use larkfs_base::{Instant, NodeId};

const PEERS_MAX: usize = 6;
/// A queue does not drain in its own length, since those who filled it go on asking.
const LIFE_PER_QUEUE_TIME: u32 = 16;
const LIFE_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Hearsay(Vec<Rumour>);

struct Rumour {
    peer: NodeId,
    load: u32,
    expires: Instant,
}

impl Hearsay {
    /// `peer` has `load` chunks waiting, each of which takes `chunk_time`.
    pub fn note(&mut self, peer: NodeId, load: u32, chunk_time: Duration, now: Instant) {
        self.0.retain(|rumour| rumour.peer != peer && rumour.expires > now);
        let life = chunk_time.saturating_mul(load.saturating_mul(LIFE_PER_QUEUE_TIME)).min(LIFE_MAX);
        self.0.push(Rumour { peer, load, expires: now + life });
        self.0.sort_by_key(|rumour| std::cmp::Reverse(rumour.load));
        self.0.truncate(PEERS_MAX);
    }

    pub fn busy_peers(&self, now: Instant) -> Vec<(NodeId, u32)> {
        self.0.iter().filter(|rumour| rumour.expires > now).map(|rumour| (rumour.peer, rumour.load)).collect()
    }
}
