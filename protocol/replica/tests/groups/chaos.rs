//! Random faults and moves under load.
//!
//! Every leader keeps extending a hash chain from its tip, and records the links that commit. Two
//! different links at one place, or one that a later leader lacks, is a lost or forked log.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{ShardId, codec};
use larkfs_replica::{Batch, Leader, OpenError, RaftGroup, Read};
use larkfs_world::{Computer, DiskFaults, Weather};

use crate::cluster::{Cluster, everything, for_seeds, ms};

const NODES: usize = 7;
const GROUPS: [RaftGroup; 3] =
    [RaftGroup::Council, RaftGroup::Shard(ShardId(0)), RaftGroup::Shard(ShardId(1))];
const SLOTS: u64 = 40;

/// Its place in the chain, and a hash of the terms of all links so far.
type Link = (u64, u64);

#[derive(Default)]
struct History {
    /// Each with the term in which it was seen to commit.
    committed: RefCell<BTreeMap<(RaftGroup, u64), (u64, u64)>>,
    stopped: Cell<bool>,
}

impl History {
    fn record(&self, leader: &Leader, (place, hash): Link) {
        let mut committed = self.committed.borrow_mut();
        let known = committed.entry((leader.group(), place)).or_insert((hash, leader.term()));
        assert_eq!(known.0, hash, "{} forked at {place}", leader.group());
    }

    fn length_before(&self, group: RaftGroup, term: u64) -> u64 {
        let committed = self.committed.borrow();
        committed
            .range((group, 0)..=(group, u64::MAX))
            .rev()
            .find(|(_, link)| link.1 < term)
            .map_or(0, |(key, _)| key.1)
    }
}

fn last_link(state: &dyn Read) -> Link {
    state.get(b"last").map_or((0, 0), |bytes| codec::decode(&bytes).unwrap())
}

/// Link `place` fills one slot and empties another, so the whole state follows from its length.
fn slot_changes(place: u64, size: usize) -> [(Vec<u8>, Option<Vec<u8>>); 2] {
    let key = |slot: u64| vec![b's', (slot % SLOTS) as u8];
    [(key(place), Some(place.to_le_bytes().repeat(size / 8))), (key(place + 7), None)]
}

fn check_state(state: &dyn Read, size: usize) {
    let (length, _) = last_link(state);
    let slots: BTreeMap<_, _> =
        (length.saturating_sub(SLOTS) + 1..=length).flat_map(|place| slot_changes(place, size)).collect();
    let found = everything(state).into_iter().filter(|(key, _)| key[0] == b's');
    let expected = slots.into_iter().filter_map(|(key, value)| Some((key.into(), value?.into())));
    assert!(found.eq(expected), "the state does not match its log at {length}");
}

fn extend_chain(computer: &Computer, leader: Leader, history: Rc<History>, size: usize) {
    let host = computer.host();
    host.clone().spawn(async move {
        let inherited = last_link(&leader.applied());
        // A node that has just halted may have read anything.
        host.sleep(ms(1)).await;
        history.record(&leader, inherited);
        assert!(
            inherited.0 >= history.length_before(leader.group(), leader.term()),
            "a committed entry was lost"
        );
        while !leader.is_deposed() && !history.stopped.get() {
            let (place, hash) = last_link(&leader.tip());
            let link =
                (place + 1, (hash ^ leader.term()).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(17));
            let mut batch = Batch::default();
            batch.put(b"last", codec::encode(&link));
            for (key, value) in slot_changes(link.0, size) {
                match value {
                    Some(value) => batch.put(key, value),
                    None => batch.delete(key),
                }
            }
            let (outcome, history, leader) = (leader.propose(batch), history.clone(), leader.clone());
            host.spawn(async move { outcome.await.into_iter().for_each(|()| history.record(&leader, link)) });
            host.sleep(if link.0 % 4 == 0 { host.jitter(ms(150)) } else { host.jitter(ms(2)) }).await;
        }
    });
}

/// Restarts a node. An error of the disk's own is tried again.
fn revive(cluster: &mut Cluster, node: usize, size: usize) {
    loop {
        cluster.computers[node].disk().set_faults(DiskFaults::default());
        match cluster.open(node) {
            Some(Ok(storage)) => break cluster.start(node, storage),
            Some(Err(OpenError::Io(_))) | None => {}
            Some(Err(error)) => panic!("node {node}: {error}"),
        }
    }
    let replicas = cluster.replicas(node).unwrap();
    GROUPS.iter().filter_map(|&group| replicas.read(group)).for_each(|state| check_state(&state, size));
}

fn run(seed: u64) -> u64 {
    let mut cluster = Cluster::switched_off(seed, NODES);
    let mut random = cluster.world.random();
    let (history, size) = (Rc::new(History::default()), [16, 16, 1000, 24_000][random.usize(..4)]);
    let shared = history.clone();
    cluster.on_leadership =
        Rc::new(move |computer, leader| extend_chain(computer, leader, shared.clone(), size));
    (0..NODES).for_each(|node| cluster.restart(node));
    let placement = |random: &mut fastrand::Rng| {
        let mut nodes: Vec<_> = (0..NODES).collect();
        random.shuffle(&mut nodes);
        nodes[..[1, 2, 3, 3, 5, 5][random.usize(..6)]].to_vec()
    };
    GROUPS.into_iter().for_each(|group| cluster.found(group, &placement(&mut random)));
    let (stragglers, straggler_delay) = (random.f64() * 0.05, ms(random.u64(1..600)));
    cluster.world.set_weather(Weather { stragglers, straggler_delay, ..Weather::default() });

    for _ in 0..80 {
        let (node, group) = (random.usize(..NODES), GROUPS[random.usize(..GROUPS.len())]);
        let node = cluster.leader(group).filter(|_| random.bool()).map_or(node, |(leader, _)| leader);
        let (computer, other) =
            (cluster.computers[node].clone(), cluster.computers[random.usize(..NODES)].clone());
        match random.u8(..26) {
            0 => computer.kill(),
            1 => computer.lose_power(),
            2 => computer.disk().lose_power_after(random.u32(..40)),
            3 if random.u8(..4) == 0 => cluster.computers.iter().for_each(Computer::lose_power),
            4 if computer.is_running() => computer.pause(),
            5 => cluster.world.isolate(&computer),
            6 => cluster.world.cut_one_way(&computer, &other),
            7 => cluster.world.partition(&[computer, other]),
            8 => cluster.world.reset_connection(&computer, &other),
            9 => computer.set_disk_latency(ms([1, 1, 20, 300][random.usize(..4)])),
            10 => computer.disk().set_faults(DiskFaults {
                sync_errors: 0.1,
                write_errors: 0.01,
                ..DiskFaults::default()
            }),
            11 => cluster.declare(node, false),
            12..=15 => cluster.steer(group, &placement(&mut random)),
            16 | 17 => (0..NODES).for_each(|node| cluster.on(node, move |replicas| replicas.complain(group))),
            18 => revive(&mut cluster, node, size),
            19 | 20 => cluster.world.heal(),
            _ => {
                for node in 0..NODES {
                    cluster.computers[node].resume();
                    if !cluster.computers[node].is_running() {
                        revive(&mut cluster, node, size);
                    }
                    cluster.declare(node, true);
                }
            }
        }
        cluster.world.run_for(ms([1, 5, 30, 300, 1500][random.usize(..5)]));
    }

    history.stopped.set(true);
    cluster.world.heal();
    cluster.world.set_weather(Weather::default());
    for computer in &cluster.computers {
        computer.resume();
        computer.set_disk_latency(ms(1));
        computer.disk().set_faults(DiskFaults::default());
        computer.disk().lose_power_after(u32::MAX);
    }
    cluster.world.run_for(ms(2000));
    for node in 0..NODES {
        if !cluster.computers[node].is_running() {
            revive(&mut cluster, node, size);
        }
        cluster.declare(node, true);
    }
    for group in GROUPS {
        cluster.settle(group, ms(60_000));
        let (_, leader) = cluster.leader(group).unwrap();
        check_state(&leader.applied(), size);
        history.record(&leader, last_link(&leader.applied()));
        assert!(last_link(&leader.applied()).0 >= history.length_before(group, u64::MAX));
    }
    cluster.assert_falls_silent();
    assert!((0..NODES).all(|node| cluster.count(node, "replica_lost_entries") == 0));
    cluster.world.digest()
}

#[test]
fn no_faults_or_moves_lose_or_fork_a_log_and_every_group_settles_afterwards() {
    for_seeds(100, run);
}

/// One node's disk is wound back again and again, with no stamps to tell. Everything heals every few seconds, so
/// probation never has to take it on trust.
fn run_with_an_old_disk(seed: u64) {
    const OLD: usize = 0;
    const SIZE: usize = 16;
    let mut cluster = Cluster::switched_off(seed, NODES);
    let (mut random, history) = (cluster.world.random(), Rc::new(History::default()));
    let shared = history.clone();
    cluster.on_leadership =
        Rc::new(move |computer, leader| extend_chain(computer, leader, shared.clone(), SIZE));
    (0..NODES).for_each(|node| cluster.restart(node));
    let placement = |random: &mut fastrand::Rng| {
        let mut nodes: Vec<_> = (0..NODES).collect();
        random.shuffle(&mut nodes);
        nodes[..5].to_vec()
    };
    GROUPS.into_iter().for_each(|group| cluster.found(group, &placement(&mut random)));
    let (stragglers, straggler_delay) = (random.f64() * 0.05, ms(random.u64(1..3000)));
    cluster.world.set_weather(Weather { stragglers, straggler_delay, ..Weather::default() });
    cluster.world.run_for(ms(100));
    (0..NODES).for_each(|node| cluster.restart(node));

    for _ in 0..6 {
        let (image, heal_at) = (cluster.computers[OLD].disk().copy(), cluster.world.now() + ms(6000));
        while cluster.world.now() < heal_at {
            let (node, group) = (random.usize(..NODES), GROUPS[random.usize(..GROUPS.len())]);
            let node = cluster.leader(group).filter(|_| random.bool()).map_or(node, |(leader, _)| leader);
            let (computer, other) =
                (cluster.computers[node].clone(), cluster.computers[random.usize(..NODES)].clone());
            match random.u8(..16) {
                0 | 1 => {
                    cluster.computers[OLD].lose_power();
                    cluster.computers[OLD].disk().restore(&image);
                    revive(&mut cluster, OLD, SIZE);
                }
                2 => {
                    computer.lose_power();
                    revive(&mut cluster, node, SIZE);
                }
                3 => computer.pause(),
                4 => computer.resume(),
                5 => cluster.world.reconnect(&computer),
                6 => cluster.world.partition(&[computer, other]),
                7..=10 => cluster.world.cut(&computer, &other),
                11 => cluster.declare(node, false),
                12 | 13 => cluster.steer(group, &placement(&mut random)),
                _ => (0..NODES).for_each(|node| cluster.on(node, move |replicas| replicas.complain(group))),
            }
            cluster.world.run_for(ms([1, 1, 5, 30, 100, 300, 1500][random.usize(..7)]));
        }
        cluster.world.heal();
        cluster.computers.iter().for_each(Computer::resume);
        (0..NODES).for_each(|node| cluster.declare(node, true));
        for group in GROUPS {
            let length = history.length_before(group, u64::MAX);
            (0..NODES).for_each(|node| cluster.on(node, move |replicas| replicas.complain(group)));
            cluster.wait(ms(30_000), || history.length_before(group, u64::MAX) > length);
        }
    }
}

#[test]
fn a_disk_that_is_wound_back_amid_faults_and_moves_never_loses_or_forks_a_log() {
    for_seeds(20, run_with_an_old_disk);
}

#[test]
fn a_seed_replays_exactly() {
    assert!((0..5).all(|seed| run(seed) == run(seed)));
}

#[test]
fn a_write_error_in_the_databases_header_is_not_damage() {
    run(3022);
}

#[test]
fn a_leader_that_inherits_its_own_removal_is_replaced() {
    run(3056);
    run(4140);
}
