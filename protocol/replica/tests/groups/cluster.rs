//! Computers that run replicas and nothing else, with the test standing in for the council.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, ClusterId, Incarnation, NodeId, ReplicaId, ShardId};
use larkfs_replica::{Batch, Leader, OpenError, Presence, RaftGroup, Read, Replicas, Storage};
use larkfs_world::{Computer, World};

pub const SHARD: RaftGroup = RaftGroup::Shard(ShardId(7));

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn batch(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Batch {
    let mut batch = Batch::default();
    batch.put(key, value.as_ref().to_vec());
    batch
}

pub fn everything(state: &dyn Read) -> Vec<(Bytes, Bytes)> {
    state.scan(&[], &[0xff; 4], usize::MAX)
}

/// `0..default`, unless `LARKFS_SEEDS=from..to` asks for others. Names those that fail.
pub fn for_seeds<T>(default: u64, run: fn(u64) -> T) {
    let seeds = std::env::var("LARKFS_SEEDS").unwrap_or(format!("0..{default}"));
    let (from, to) = seeds.split_once("..").unwrap();
    let seeds = from.parse::<u64>().unwrap()..to.parse().unwrap();
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(|| run(seed)).inspect_err(|_| println!("in seed {seed}")).is_err()
    };
    assert_eq!(seeds.filter(fails).collect::<Vec<_>>(), [0u64; 0], "these seeds failed");
}

type OnLeadership = dyn Fn(&Computer, Leader);
type Leaders = BTreeMap<(RaftGroup, u64), (usize, Leader)>;

pub struct Cluster {
    pub world: World,
    pub computers: Vec<Computer>,
    pub ids: Vec<ReplicaId>,
    pub on_leadership: Rc<OnLeadership>,
    /// Unset where messages are tampered with.
    pub expects_one_leader: bool,
    replicas: Vec<Option<Replicas>>,
    founders: BTreeMap<RaftGroup, Vec<ReplicaId>>,
    wanted: BTreeMap<RaftGroup, Vec<usize>>,
    down: Rc<RefCell<BTreeMap<ReplicaId, Presence>>>,
    /// Who led each term.
    leaders: Rc<RefCell<Leaders>>,
}

impl Cluster {
    pub fn new(seed: u64, size: usize) -> Cluster {
        let mut cluster = Cluster::switched_off(seed, size);
        (0..size).for_each(|node| cluster.restart(node));
        cluster
    }

    pub fn switched_off(seed: u64, size: usize) -> Cluster {
        let world = World::new(seed);
        Cluster {
            computers: world.add_computers(size),
            world,
            ids: (1..=size as u32)
                .map(|n| ReplicaId { node: NodeId(n), incarnation: Incarnation(0) })
                .collect(),
            on_leadership: Rc::new(|_, _| {}),
            expects_one_leader: true,
            replicas: vec![None; size],
            founders: BTreeMap::new(),
            wanted: BTreeMap::new(),
            down: Rc::default(),
            leaders: Rc::default(),
        }
    }

    /// `SHARD` on the first `voters` nodes, led by node 0, and at rest.
    pub fn with_shard(size: usize, voters: usize) -> Cluster {
        let mut cluster = Cluster::new(1, size);
        cluster.found(SHARD, &(0..voters).collect::<Vec<_>>());
        cluster.write(SHARD, batch("first", "1"));
        cluster.world.run_for(ms(2000));
        assert_eq!(cluster.leader(SHARD).unwrap().0, 0);
        cluster
    }

    /// `None` if the computer died meanwhile.
    pub fn open(&mut self, node: usize) -> Option<Result<Storage, OpenError>> {
        self.replicas[node] = None;
        self.computers[node].restart();
        let (rpc, host) = (self.computers[node].rpc(), self.computers[node].host());
        rpc.set_identity(ClusterId(1), self.ids[node].node);
        self.ids
            .iter()
            .zip(&self.computers)
            .for_each(|(id, computer)| rpc.set_address(id.node, computer.address()));
        self.computers[node].run_within(ms(60_000), async move { Storage::open(&host).await })
    }

    pub fn restart(&mut self, node: usize) {
        let storage = self.open(node).unwrap().unwrap();
        self.start(node, storage);
    }

    pub fn start(&mut self, node: usize, storage: Storage) {
        let computer = self.computers[node].clone();
        let replicas = Replicas::start(&computer.rpc(), storage, self.ids[node]);
        let (down, leaders, on_leadership) =
            (self.down.clone(), self.leaders.clone(), self.on_leadership.clone());
        replicas.set_liveness(move |replica| down.borrow().get(&replica).copied().unwrap_or(Presence::Live));
        let expects_one = self.expects_one_leader;
        replicas.on_leadership(move |leader| {
            let rival = leaders.borrow_mut().insert((leader.group(), leader.term()), (node, leader.clone()));
            assert!(
                rival.is_none() || !expects_one,
                "two leaders in term {} of {}",
                leader.term(),
                leader.group()
            );
            on_leadership(&computer, leader);
        });
        self.replicas[node] = Some(replicas);
        self.tell(node);
    }

    pub fn reincarnate(&mut self, node: usize) {
        self.computers[node].restart();
        let host = self.computers[node].host();
        self.computers[node].run(async move { Storage::set_aside(&host).await }).unwrap();
        self.down.borrow_mut().insert(self.ids[node], Presence::Gone);
        self.ids[node].incarnation.0 += 1;
        self.restart(node);
        (0..self.ids.len()).for_each(|node| self.tell(node));
    }

    /// Has a node do something, once it can.
    pub fn on(&self, node: usize, act: impl FnOnce(Replicas) + 'static) {
        if let Some(replicas) = self.replicas(node) {
            self.computers[node].spawn(async move { act(replicas) });
        }
    }

    pub fn replicas(&self, node: usize) -> Option<Replicas> {
        self.replicas[node].clone().filter(|_| self.computers[node].is_running())
    }

    fn tell(&self, node: usize) {
        for (&group, founders) in &self.founders {
            let (founders, wanted) = (founders.clone(), self.ids_of(&self.wanted[&group]));
            self.on(node, move |replicas| {
                replicas.found(group, &founders, batch("initial", "yes"));
                replicas.steer(group, &wanted);
            });
        }
        self.on(node, |replicas| replicas.liveness_changed());
    }

    fn ids_of(&self, nodes: &[usize]) -> Vec<ReplicaId> {
        nodes.iter().map(|&node| self.ids[node]).collect()
    }

    pub fn found(&mut self, group: RaftGroup, nodes: &[usize]) {
        self.founders.insert(group, self.ids_of(nodes));
        self.steer(group, nodes);
    }

    pub fn steer(&mut self, group: RaftGroup, nodes: &[usize]) {
        self.wanted.insert(group, nodes.to_vec());
        (0..self.ids.len()).for_each(|node| self.tell(node));
    }

    pub fn declare(&self, node: usize, live: bool) {
        let mut down = self.down.borrow_mut();
        let id = self.ids[node];
        if if live { down.remove(&id).is_some() } else { down.insert(id, Presence::Away).is_none() } {
            (0..self.ids.len()).for_each(|node| self.on(node, |replicas| replicas.liveness_changed()));
        }
    }

    /// Of the latest term that has had one, unless it knows that it is deposed.
    pub fn leader(&self, group: RaftGroup) -> Option<(usize, Leader)> {
        let latest = self.leaders.borrow().range((group, 0)..=(group, u64::MAX)).next_back()?.1.clone();
        Some(latest).filter(|(node, leader)| !leader.is_deposed() && self.computers[*node].is_running())
    }

    /// For a test that winds every disk back, and so makes history anew.
    pub fn forget_terms(&self) {
        self.leaders.borrow_mut().clear();
    }

    pub fn terms_led(&self) -> usize {
        self.leaders.borrow().len()
    }

    #[track_caller]
    pub fn wait(&self, limit: Duration, holds: impl FnMut() -> bool) {
        assert!(self.world.run_until(limit, holds), "not within {limit:?}");
    }

    #[track_caller]
    pub fn write(&self, group: RaftGroup, batch: Batch) {
        self.wait(ms(5000), || self.leader(group).is_some());
        let (node, leader) = self.leader(group).unwrap();
        self.computers[node].run(async move { leader.propose(batch).await }).unwrap();
    }

    pub fn state(&self, node: usize, group: RaftGroup) -> Option<Vec<(Bytes, Bytes)>> {
        Some(everything(&self.replicas(node)?.read(group)?))
    }

    /// Waits until just the wanted nodes have the group, all alike, and the first of them leads.
    #[track_caller]
    pub fn settle(&self, group: RaftGroup, limit: Duration) -> Vec<(Bytes, Bytes)> {
        let (wanted, deadline) = (&self.wanted[&group], self.world.now() + limit);
        loop {
            let states: Vec<_> = (0..self.ids.len()).map(|node| self.state(node, group)).collect();
            let is_right = |node: usize| {
                states[node].as_ref() == states[wanted[0]].as_ref().filter(|_| wanted.contains(&node))
            };
            let leader = self.leader(group).map(|(node, leader)| (node, leader.is_settled()));
            if leader == Some((wanted[0], true)) && (0..states.len()).all(is_right) {
                return states[wanted[0]].clone().unwrap();
            }
            let sizes: Vec<_> = states.iter().map(|state| state.as_ref().map(Vec::len)).collect();
            assert!(
                self.world.now() < deadline,
                "{group} wanted on {wanted:?}, has leader {leader:?} and {sizes:?}"
            );
            self.world.run_for(ms(250));
        }
    }

    #[track_caller]
    pub fn assert_falls_silent(&self) {
        self.world.run_for(ms(3000));
        let sent = || self.computers.iter().map(Computer::sent_bytes).collect::<Vec<_>>();
        let before = sent();
        self.world.run_for(ms(30_000));
        let events = self.world.events();
        self.world.run_for(ms(600_000));
        assert_eq!(sent(), before);
        assert!(self.world.events() - events < 20, "an idle node keeps waking");
    }

    pub fn count(&self, node: usize, meter: &str) -> u64 {
        self.computers[node].host().meters().read().counters.get(meter).copied().unwrap_or(0)
    }
}
