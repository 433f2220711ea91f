//! Fuzzing every message that nodes exchange, in a cluster at work.
//!
//! The corpus is the cluster's own traffic, so it covers each request and reply that the load and
//! the faults bring about, with no list to keep up. A mangled message that still decodes is a lie
//! from a member, which may do any harm to the data. The one demand is that no node panics.
//!
//! Raft's messages are spared, and fuzzed in their own crate: lies there become replicated state,
//! which the other parts rightly trust.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, ClusterId, Epoch, Ino, NodeId, codec};
use larkfs_host::Message;
use larkfs_host::rpc::{Life, Method, ReignId, Service};
use larkfs_world::mangle;

use crate::nemesis::Nemesis;
use crate::run::{form, strike_under_load};
use crate::studio::{State, Studio};
use crate::{Scenario, Verdict};

const CALL: u8 = 0;
const CAST: u8 = 3;
const SAMPLES_PER_METHOD: usize = 16;
const REPLAYS: usize = 4000;
const REPLAYS_PER_TICK: usize = 40;

struct Fuzzer {
    random: fastrand::Rng,
    /// Recent requests, by kind, so that rare ones are tried as often as common ones.
    samples: BTreeMap<Method, Vec<(SocketAddr, usize, Message)>>,
    /// How often a message is mangled on its way. Only this can reach the code that awaits a reply.
    chance: f64,
    counts: BTreeMap<String, u64>,
}

pub(crate) fn run(scenario: &Scenario) -> Verdict {
    let mut studio = Studio::new(scenario);
    let fuzzer = Fuzzer {
        random: studio.world.random(),
        samples: BTreeMap::new(),
        chance: 0.0,
        counts: BTreeMap::new(),
    };
    let fuzzer = Rc::new(RefCell::new(fuzzer));
    let listener = fuzzer.clone();
    studio.world.set_tamperer(move |from, to, message| listener.borrow_mut().overhear(from, to, message));
    let _formed_or_not = form(&mut studio);

    // A few lies can stall the load, so some runs gather their samples undisturbed.
    fuzzer.borrow_mut().chance = [0.0, 0.01, 0.05, 0.25][studio.random.usize(..4)];
    start_operating(&studio);
    strike_under_load(&mut studio, &mut Nemesis::default());

    studio.is_working.set(true);
    (0..studio.stations.len()).for_each(|index| studio.start_workers(index));
    for replay in 0..REPLAYS {
        let Some((from, to, message)) = fuzzer.borrow_mut().replay() else { break };
        let computer = &studio.stations[to].computer;
        if computer.is_running() {
            let rpc = computer.rpc();
            computer.spawn(async move { rpc.deliver(from, message) });
        }
        if replay % REPLAYS_PER_TICK == 0 {
            studio.tick();
        }
    }
    let counts = std::mem::take(&mut fuzzer.borrow_mut().counts);
    Verdict { counts, digest: studio.world.digest(), ..Verdict::default() }
}

impl Fuzzer {
    fn overhear(&mut self, from: SocketAddr, to: usize, message: &mut Message) {
        match method(message) {
            Some(Method(Service::Replica, _)) => return,
            Some(method) => {
                let samples = self.samples.entry(method).or_default();
                samples.push((from, to, message.clone()));
                if samples.len() > SAMPLES_PER_METHOD {
                    samples.swap_remove(self.random.usize(..SAMPLES_PER_METHOD));
                }
            }
            None => {}
        }
        if self.random.f64() < self.chance {
            self.mangle(message);
        }
    }

    fn replay(&mut self) -> Option<(SocketAddr, usize, Message)> {
        let samples = self.random.choice(self.samples.values())?;
        let (from, to, mut message) = self.random.choice(samples)?.clone();
        self.mangle(&mut message);
        Some((from, to, message))
    }

    fn mangle(&mut self, message: &mut Message) {
        let kind =
            method(message).map_or("replies and probes".into(), |Method(service, _)| format!("{service:?}"));
        *self.counts.entry(format!("mangled {kind}")).or_default() += 1;
        if !message.body.is_empty() && self.random.u8(..4) == 0 {
            message.body = Bytes::from(mangle(&mut self.random, &message.body.to_bytes())).into();
        } else {
            // Most damage to the envelope is refused before anything else is read.
            let spared = if self.random.u8(..4) == 0 { 0 } else { addressing_bytes(message).unwrap_or(0) };
            let (spared, rest) = message.head.split_at(spared);
            message.head = [spared, &mangle(&mut self.random, rest)].concat().into();
        }
    }
}

/// The envelope of a message, up to its kind.
type Addressing = (ClusterId, NodeId, NodeId, Option<Life>, Option<ReignId>, Epoch, u8);

fn addressing_bytes(message: &Message) -> Option<usize> {
    let ((.., kind), mut rest) = codec::decode_prefix::<Addressing>(&message.head).ok()?;
    if kind != CAST {
        (_, rest) = codec::decode_prefix::<u64>(rest).ok()?;
    }
    Some(message.head.len() - rest.len())
}

/// Of a call or a cast.
fn method(message: &Message) -> Option<Method> {
    let ((.., kind), _) = codec::decode_prefix::<Addressing>(&message.head).ok()?;
    let rest = &message.head[addressing_bytes(message).filter(|_| matches!(kind, CALL | CAST))?..];
    Some(codec::decode_prefix(rest).ok()?.0)
}

/// The messages that only an operator causes.
fn start_operating(studio: &Studio) {
    let State::Up { node, .. } = &studio.stations[0].state else { return };
    let (node, host) = (node.clone(), studio.stations[0].computer.host());
    studio.stations[0].computer.spawn::<()>(async move {
        loop {
            node.status().await;
            node.operator().survey(true).await;
            let _ = node.operator().locate(Ino::ROOT).await;
            host.sleep(Duration::from_millis(200)).await;
        }
    });
}

#[cfg(test)]
mod tests {
    use crate::{Scenario, run_seeds};

    #[test]
    fn no_mangled_message_makes_a_node_panic() {
        let scenarios = (0..12).map(|seed| Scenario { fuzzed: true, ..Scenario::draw(seed) });
        let tally = run_seeds(scenarios, 2, |_, _, _| true);
        assert!(tally.failed_seeds.is_empty(), "{:?}", tally.failed_seeds);
        assert!(tally.counts.values().sum::<u64>() > 40_000);
    }
}
