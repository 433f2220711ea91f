//! Groups whose disks fail, lose power or are damaged.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_base::ShardId;
use larkfs_replica::{Batch, OpenError, RaftGroup, Read, Stamps};
use larkfs_world::DiskFaults;

use crate::cluster::{Cluster, SHARD, batch, everything, ms};
use crate::moves::fill;

#[test]
fn an_old_copy_of_a_disk_is_behind_the_stamp_that_its_peers_remember_across_their_own_power_cut() {
    let mut cluster = Cluster::with_shard(3, 3);
    let image = cluster.computers[2].disk().copy();
    for _ in 0..2 {
        cluster.write(SHARD, batch("key", "value"));
        cluster.world.run_for(ms(20));
    }
    cluster.computers.iter().for_each(|computer| computer.lose_power());
    let peer = cluster.open(0).unwrap().unwrap();
    peer.stamps().serve(&cluster.computers[0].rpc());
    let (rpc, asked, me) =
        (cluster.open(2).map(|_| cluster.computers[2].rpc()).unwrap(), cluster.ids[0].node, cluster.ids[2]);
    let seen = cluster.computers[2].run(async move { Stamps::ask(&rpc, asked, me).await }).unwrap();
    assert!(cluster.open(2).unwrap().unwrap().stamps().own() >= seen);
    cluster.computers[2].disk().restore(&image);
    for _start in 0..5 {
        assert!(cluster.open(2).unwrap().unwrap().stamps().own() < seen);
    }
}

#[test]
fn a_flipped_bit_anywhere_is_harmless_or_noticed() {
    let mut cluster = Cluster::with_shard(1, 1);
    (0..3000).for_each(|n| cluster.write(SHARD, batch(format!("key {n}"), [n as u8; 100])));
    cluster.restart(0);
    (0..300).for_each(|n| cluster.write(SHARD, batch(format!("key {n}"), "again")));
    let (truth, image) = (cluster.state(0, SHARD).unwrap(), cluster.computers[0].disk().copy());
    let mut noticed = 0;
    for _ in 0..300 {
        cluster.computers[0].disk().restore(&image);
        cluster.forget_terms();
        cluster.computers[0].disk().flip_bit(|_| true).unwrap();
        match cluster.open(0).unwrap() {
            Err(error) => {
                assert!(matches!(error, OpenError::Damaged(_)), "{error}");
                noticed += 1;
                continue;
            }
            Ok(storage) => cluster.start(0, storage),
        }
        let (replicas, host) = (cluster.replicas(0).unwrap(), cluster.computers[0].host());
        let found = cluster.computers[0].run_within(ms(1000), async move {
            host.sleep(ms(100)).await;
            everything(&replicas.read(SHARD).unwrap())
        });
        cluster.world.run_for(ms(10));
        if cluster.computers[0].halted().is_some() {
            assert!(matches!(cluster.open(0), Some(Err(OpenError::Damaged(_)))));
            noticed += 1;
        } else {
            assert!(found.as_ref() == Some(&truth));
        }
    }
    assert!(noticed > 0);
}

#[test]
fn power_lost_at_any_point_of_the_first_start_is_not_damage() {
    for changes in 0..60 {
        let mut cluster = Cluster::switched_off(changes.into(), 1);
        cluster.computers[0].disk().lose_power_after(changes);
        drop(cluster.open(0));
        cluster.computers[0].disk().lose_power_after(u32::MAX);
        cluster.computers[0].lose_power();
        cluster.restart(0);
    }
}

#[test]
fn a_failed_sync_halts_the_node_before_it_acknowledges() {
    let cluster = Cluster::with_shard(2, 2);
    cluster.computers[1].disk().set_faults(DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
    let (_, leader) = cluster.leader(SHARD).unwrap();
    assert!(cluster.computers[0].run(async move { leader.propose(batch("key", "value")).await }).is_err());
    assert!(cluster.computers[1].halted().is_some());
}

#[test]
fn a_full_disk_makes_a_slow_replica_and_not_a_dead_one() {
    let cluster = Cluster::with_shard(3, 3);
    cluster.computers[2].disk().set_capacity(0);
    fill(&cluster, 6, 1);
    cluster.world.run_for(ms(60_000));
    assert_eq!(cluster.computers[2].halted(), None);
    cluster.computers[2].disk().set_capacity(1 << 30);
    assert_eq!(cluster.settle(SHARD, ms(10_000)).len(), 602);
}

#[test]
fn steady_churn_does_not_make_the_disk_creep() {
    let mut cluster = Cluster::with_shard(4, 3);
    let mut churn = |rounds: usize| {
        for round in 0..rounds {
            cluster.steer(SHARD, &[0, 1, 2 + round % 2]);
            (0..4).for_each(|tag| fill(&cluster, 1, tag));
            cluster.settle(SHARD, ms(5000));
        }
        cluster.computers.iter().map(|computer| computer.disk().used_bytes()).max().unwrap()
    };
    // The files keep their high-water mark, which takes some twenty rounds to reach.
    let (early, late) = (churn(32), churn(96));
    assert!(late <= early * 11 / 10 && late <= 32 << 20, "{early} bytes, and then {late}");
    assert!(cluster.leader(SHARD).unwrap().1.applied().get(b"0/0").is_some());
}

#[test]
fn a_bit_that_flips_under_a_running_node_halts_it_and_the_next_start_reports_damage() {
    let mut cluster = Cluster::with_shard(1, 1);
    fill(&cluster, 24, 1);
    cluster.restart(0);
    let truth = cluster.state(0, SHARD);
    while cluster.computers[0].halted().is_none() {
        cluster.computers[0].disk().flip_bit(|name| name == "raft.db").unwrap();
        let found = cluster.state(0, SHARD);
        cluster.world.run_for(ms(1));
        assert!(found == truth || cluster.computers[0].halted().is_some());
    }
    assert!(matches!(cluster.open(0), Some(Err(OpenError::Damaged(_)))));
}

#[test]
fn a_quiet_node_with_many_groups_takes_little_disk() {
    let mut cluster = Cluster::new(1, 3);
    let groups = (0..64).map(|shard| RaftGroup::Shard(ShardId(shard)));
    groups.clone().for_each(|group| cluster.found(group, &[0, 1, 2]));
    for _ in 0..5 {
        groups.clone().for_each(|group| cluster.write(group, batch("key", "value")));
        cluster.world.run_for(ms(30_000));
    }
    assert!(cluster.computers[0].disk().used_bytes() < 2 << 20);
}

#[test]
fn a_scrub_finds_damage_that_nobody_reads_and_none_after_a_torn_checkpoint() {
    let mut cluster = Cluster::with_shard(3, 3);
    for changes in [50, 150, 250] {
        cluster.computers[2].disk().lose_power_after(changes);
        fill(&cluster, 3, changes as u8);
        cluster.computers[2].disk().lose_power_after(u32::MAX);
        cluster.computers[2].lose_power();
        cluster.restart(2);
    }
    cluster.on(2, |replicas| replicas.scrub_every(ms(1000)));
    fill(&cluster, 8, 0);
    cluster.wait(ms(60_000), || cluster.count(2, "replica_scrubs") >= 3);

    (0..20).for_each(|_| drop(cluster.computers[2].disk().flip_bit(|name| name == "raft.db")));
    cluster.wait(ms(60_000), || cluster.computers[2].halted().is_some());
    assert!(matches!(cluster.open(2), Some(Err(OpenError::Damaged(_)))));
}

/// The database used to panic at each start.
#[test]
fn a_truncated_database_is_damage() {
    let mut cluster = Cluster::with_shard(1, 1);
    fill(&cluster, 8, 1);
    cluster.restart(0);
    cluster.computers[0].kill();
    let disk = cluster.computers[0].disk().clone();
    let (image, size) = (disk.copy(), disk.size_of("raft.db"));
    for tenths in 0..10 {
        disk.restore(&image);
        disk.truncate("raft.db", size * tenths / 10);
        assert!(matches!(cluster.open(0), Some(Err(OpenError::Damaged(_)))), "{tenths} tenths");
    }
}

#[test]
fn an_unreadable_sector_is_damage() {
    let mut cluster = Cluster::with_shard(1, 1);
    fill(&cluster, 1, 1);
    cluster.computers[0].kill();
    let disk = cluster.computers[0].disk().clone();
    let image = disk.copy();
    for name in ["raft.db", "raft.log.1"] {
        disk.restore(&image);
        disk.spoil_sector(name, 4096);
        assert!(matches!(cluster.open(0), Some(Err(OpenError::Damaged(_)))), "{name}");
    }
}

/// The rows that are left take three steps to copy, and are changed on both sides of the copy's position meanwhile.
#[test]
fn the_database_gives_back_the_room_of_deleted_rows_through_writes_and_power_cuts() {
    const ROWS: usize = 5000;
    let key = |row: usize| format!("row {row:05}");
    let mut cluster = Cluster::with_shard(1, 1);
    (0..ROWS).for_each(|row| cluster.write(SHARD, batch(key(row), [row as u8; 10_000])));
    let mut deletes = Batch::default();
    (0..ROWS).filter(|row| row % 5 > 0).for_each(|row| deletes.delete(key(row)));
    cluster.write(SHARD, deletes);
    let (disk, rows) = (cluster.computers[0].disk().clone(), cluster.state(0, SHARD).unwrap());
    let (image, full_bytes) = (disk.copy(), disk.used_bytes());

    let mut compacted_before_the_cut = BTreeSet::new();
    for writes in [0, 1, 2, 4, 8, 16, 32, 64, 128] {
        cluster.computers[0].lose_power();
        disk.restore(&image);
        cluster.forget_terms();
        cluster.restart(0);
        let files = disk.mount();
        cluster.wait(ms(60_000), || files.list().unwrap().iter().any(|name| name == "raft.db.new"));
        let mut model = BTreeMap::from_iter(rows.clone());
        for count in 0..writes {
            let (changed, deleted) = (key(count * 1235 % ROWS), key(count * 3335 % ROWS + 5));
            let mut change = batch(&changed, [count as u8; 100]);
            change.delete(&deleted);
            cluster.write(SHARD, change);
            model.insert(changed.into(), vec![count as u8; 100].into());
            model.remove(deleted.as_bytes());
        }
        compacted_before_the_cut.insert(cluster.count(0, "replica_compactions") > 0);
        cluster.computers[0].lose_power();
        cluster.restart(0);
        cluster.world.run_for(ms(30_000));
        assert!(cluster.state(0, SHARD).unwrap().into_iter().eq(model), "after {writes} writes");
        assert!(disk.used_bytes() < full_bytes / 2, "{} of {full_bytes}", disk.used_bytes());
    }
    assert_eq!(compacted_before_the_cut, [false, true].into());
}

/// Found by the simulator: a step of the scrub read the old file just after it had been closed, which halted the node.
#[test]
fn a_scrub_under_way_survives_the_compaction_of_the_database() {
    let cluster = Cluster::with_shard(1, 1);
    cluster.computers[0].set_disk_latency(ms(30));
    cluster.on(0, |replicas| replicas.scrub_every(ms(20)));
    for _round in 0..10 {
        let compactions = cluster.count(0, "replica_compactions");
        let mut deletes = Batch::default();
        for row in 0..30 {
            cluster.write(SHARD, batch([row], [row; 100_000]));
            deletes.delete([row]);
        }
        cluster.write(SHARD, deletes);
        cluster.wait(ms(90_000), || cluster.count(0, "replica_compactions") > compactions);
        cluster.world.run_for(ms(100));
        assert_eq!(cluster.computers[0].halted(), None);
    }
}
