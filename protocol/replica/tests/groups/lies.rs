//! Fuzzing the replicas' messages. A lie may fork a log or halt a node, but must not panic it.

use std::cell::RefCell;

use larkfs_base::Bytes;
use larkfs_replica::RaftGroup;
use larkfs_world::mangle;

use crate::cluster::{Cluster, SHARD, batch, for_seeds, ms};

const NODES: usize = 4;
/// The envelope of a cast between these nodes, which has its own tests.
const ENVELOPE_BYTES: usize = 6;

fn run(seed: u64) {
    let mut cluster = Cluster::switched_off(seed, NODES);
    cluster.expects_one_leader = false;
    (0..NODES).for_each(|node| cluster.restart(node));
    let (mut random, group) = (cluster.world.random(), [SHARD, RaftGroup::Council][seed as usize % 2]);
    cluster.found(group, &[0, 1, 2]);
    let (mangler, one_in) = (RefCell::new(random.fork()), 2 << random.u8(..5));
    cluster.world.set_tamperer(move |_, _, message| {
        let random = &mut *mangler.borrow_mut();
        if random.u32(..one_in) == 0 {
            match message.head.split_at_checked(ENVELOPE_BYTES) {
                Some((envelope, rest)) if message.body.is_empty() || random.bool() => {
                    message.head = [envelope, &mangle(random, rest)].concat().into();
                }
                _ => message.body = Bytes::from(mangle(random, &message.body.to_bytes())).into(),
            }
        }
    });
    for round in 0..100u8 {
        let node = random.usize(..NODES);
        match (random.u8(..12), cluster.leader(group)) {
            (0, _) => {
                cluster.steer(group, &[node, (node + 1) % NODES, (node + 2) % NODES][..random.usize(1..=3)])
            }
            (1, _) => cluster.on(node, move |replicas| replicas.complain(group)),
            (2, _) => match cluster.open(node) {
                Some(Ok(storage)) => cluster.start(node, storage),
                _ => cluster.reincarnate(node),
            },
            (_, Some((node, leader))) => cluster.on(node, move |_| drop(leader.propose(batch([round], "v")))),
            _ => {}
        }
        cluster.world.run_for(ms(random.u64(..200)));
    }
}

#[test]
fn no_mangled_message_makes_a_replica_panic() {
    for_seeds(300, run);
}
