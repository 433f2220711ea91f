//! Fuzzing what lies behind the checksums: records and rows are mangled and then sealed again.
//! The store must open or be refused, and replicas that start from it must not panic.

use std::time::Duration;

use larkfs_base::{Incarnation, NodeId, ReplicaId, ShardId};
use larkfs_host::disk::Disk;
use larkfs_world::{Computer, World, mangle};
use redb::{Key, ReadableTable, TableDefinition};

use super::pages::Pages;
use super::{Storage, database, frames};
use crate::{Batch, RaftGroup, Replicas};

const GROUPS: [RaftGroup; 2] = [RaftGroup::Council, RaftGroup::Shard(ShardId(3))];

fn replica(node: u32) -> ReplicaId {
    ReplicaId { node: NodeId(node), incarnation: Incarnation(1) }
}

/// Leaves entries that an absent learner still needs. Returns whether the store opened.
fn live_a_little(world: &World, computer: &Computer) -> bool {
    computer.restart();
    let (rpc, host) = (computer.rpc(), computer.host());
    let started = computer.spawn(async move {
        let replicas = Replicas::start(&rpc, Storage::open(&host).await.ok()?, replica(1));
        for group in GROUPS {
            replicas.found(group, &[replica(1)], Batch::default());
            replicas.steer(group, &[replica(1), replica(2)]);
        }
        replicas.on_leadership(|leader| {
            let mut batch = Batch::default();
            batch.put(b"key", b"value".to_vec());
            drop(leader.propose(batch));
        });
        Some(())
    });
    world.run_for(Duration::from_millis(300));
    started.take().flatten().is_some()
}

fn mangle_log(disk: &dyn Disk, random: &mut fastrand::Rng) {
    let file = disk.open(["raft.log.0", "raft.log.1"][random.usize(..2)]).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let Some((first, mut payloads)) =
        (1..100).find_map(|first| Some((first, frames::read([&bytes, &[]], first).ok()?)))
    else {
        return;
    };
    if let Some(payload) = random.choice(&mut payloads) {
        *payload = mangle(random, payload);
    }
    let frames: Vec<u8> =
        (first..).zip(payloads).flat_map(|(number, payload)| frames::encode(number, &payload)).collect();
    file.write_at(frames::SECTOR_BYTES as u64, &[&frames]).unwrap();
}

fn mangle_row<K: Key + 'static>(
    disk: &dyn Disk,
    table: TableDefinition<K, &[u8]>,
    random: &mut fastrand::Rng,
) {
    let pages = Pages::open(disk.open("raft.db").unwrap()).unwrap();
    let database = redb::Builder::new().create_with_backend(pages).unwrap();
    let transaction = database.begin_write().unwrap();
    let mut table = transaction.open_table(table).unwrap();
    let rows = table.iter().unwrap().map(Result::unwrap);
    let rows: Vec<_> =
        rows.map(|(key, row)| (K::as_bytes(&key.value()).as_ref().to_vec(), row.value().to_vec())).collect();
    if let Some((key, row)) = random.choice(&rows) {
        table.insert(K::from_bytes(key), &mangle(random, row)[..]).unwrap();
    }
    drop(table);
    transaction.commit().unwrap();
}

#[test]
fn no_mangled_record_or_row_makes_a_replica_panic() {
    let rounds = std::env::var("LARKFS_ROUNDS").map_or(2000, |rounds| rounds.parse().unwrap());
    let world = World::new(1);
    let (computer, random) = (world.add_computer(), &mut world.random());
    let images = [(); 2].map(|()| {
        assert!(live_a_little(&world, &computer));
        computer.disk().copy()
    });
    let opens = |_: &u32| {
        computer.kill();
        computer.disk().restore(&images[random.usize(..2)]);
        let disk = &*computer.disk().mount();
        match random.u8(..8) {
            0 => mangle_row(disk, database::SUMMARY, random),
            1 | 2 => mangle_row(disk, database::HEADS, random),
            3 => mangle_row(disk, database::ENTRIES, random),
            _ => mangle_log(disk, random),
        }
        live_a_little(&world, &computer)
    };
    let opened = (0..rounds).filter(opens).count() as u32;
    assert!(opened > rounds / 10 && opened < rounds * 9 / 10, "{opened} opened");
}
