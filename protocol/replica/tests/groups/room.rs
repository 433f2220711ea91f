//! Replicas that need a snapshot on a node with little room.

use std::cell::Cell;
use std::rc::Rc;

use larkfs_base::MIB;
use larkfs_host::disk::MetadataRoom;
use larkfs_replica::Batch;

use crate::cluster::{Cluster, SHARD, batch, for_seeds, ms};

const ROWS: u16 = 8000;
const LAGGARD: usize = 2;
/// Less than half of what the rows take.
const SPARE_BYTES: u64 = 4 * MIB as u64;

fn write_rows(cluster: &Cluster, rows: u16, byte: u8) {
    (0..rows).for_each(|row| cluster.write(SHARD, batch(row.to_be_bytes(), [byte; 1000])));
    cluster.world.run_for(ms(30_000));
}

/// Keeps the laggard down while `rows` are written, which is more than the log keeps, and restarts it with little room.
/// Returns its capacity, and the most that its disk holds from then on.
fn fall_behind(voters: usize, rows: u16) -> (Cluster, u64, Rc<Cell<u64>>) {
    let mut cluster = Cluster::with_shard(voters, voters);
    write_rows(&cluster, ROWS, 1);
    let disk = cluster.computers[LAGGARD].disk().clone();
    cluster.computers[LAGGARD].lose_power();
    write_rows(&cluster, rows, 2);
    let (capacity_bytes, peak_bytes) = (disk.used_bytes() + SPARE_BYTES, Rc::new(Cell::new(0)));
    cluster.restart(LAGGARD);
    let peak = peak_bytes.clone();
    cluster.on(LAGGARD, move |replicas| {
        replicas.share_disk(move |bytes| {
            peak.set(peak.get().max(disk.used_bytes()));
            MetadataRoom { in_capacity_bytes: capacity_bytes.saturating_sub(bytes), ..Default::default() }
        })
    });
    (cluster, capacity_bytes, peak_bytes)
}

#[test]
fn a_replica_with_no_room_for_two_tables_drops_the_old_one_and_catches_up_within_its_capacity() {
    for voters in [3, 5] {
        let (cluster, capacity_bytes, peak_bytes) = fall_behind(voters, ROWS);
        cluster.settle(SHARD, ms(60_000));
        assert!(cluster.count(LAGGARD, "replica_snapshots_refused_for_room") > 0);
        assert!(peak_bytes.get() <= capacity_bytes, "{} of {capacity_bytes}", peak_bytes.get());
    }
}

#[test]
fn a_replica_with_no_room_for_the_new_table_keeps_the_old_one_and_catches_up_after_deletes() {
    let (cluster, capacity_bytes, peak_bytes) = fall_behind(3, 3 * ROWS);
    let old = cluster.state(LAGGARD, SHARD);
    cluster.world.run_for(ms(30_000));
    assert!(cluster.state(LAGGARD, SHARD) == old);

    let mut deletes = Batch::default();
    (ROWS..3 * ROWS).for_each(|row| deletes.delete(row.to_be_bytes()));
    cluster.write(SHARD, deletes);
    cluster.settle(SHARD, ms(60_000));
    assert!(peak_bytes.get() <= capacity_bytes, "{} of {capacity_bytes}", peak_bytes.get());
}

/// Found by the simulator: a picture and entries that were kept for a slow receiver took the leader beyond its capacity.
#[test]
fn a_leader_with_no_room_stays_within_its_headroom_while_it_sends_a_snapshot() {
    let mut cluster = Cluster::with_shard(4, 3);
    cluster.on(0, |replicas| {
        replicas.share_disk(|_| MetadataRoom { in_capacity_bytes: 0, ..Default::default() })
    });
    let overwrite = |cluster: &Cluster| {
        for byte in 0..40 {
            cluster.write(SHARD, batch("large", [byte; 100_000]));
            cluster.world.run_for(ms(50));
        }
    };
    write_rows(&cluster, ROWS, 1);
    overwrite(&cluster);
    let disk = cluster.computers[0].disk().clone();
    let before_bytes = disk.used_bytes();

    cluster.computers[3].set_disk_latency(ms(1000));
    cluster.steer(SHARD, &[0, 1, 2, 3]);
    overwrite(&cluster);
    let grown_bytes = disk.used_bytes().saturating_sub(before_bytes);
    assert!(grown_bytes < 2 * MIB as u64, "{grown_bytes} bytes are more than a node's least headroom");
    cluster.computers[3].set_disk_latency(ms(50));
    cluster.settle(SHARD, ms(120_000));
}

#[test]
fn compaction_waits_while_other_programs_leave_the_disk_no_room_for_the_copy() {
    let cluster = Cluster::with_shard(1, 1);
    (0..500u16).for_each(|row| cluster.write(SHARD, batch(row.to_be_bytes(), [1; 100_000])));
    cluster.world.run_for(ms(30_000));
    let disk = cluster.computers[0].disk().clone();
    disk.set_capacity(disk.used_bytes() + 5 * MIB as u64);
    let files = disk.mount();
    cluster.on(0, move |replicas| {
        replicas.share_disk(move |_| MetadataRoom {
            on_disk_bytes: files.space().unwrap().free_bytes,
            ..Default::default()
        })
    });
    let mut deletes = Batch::default();
    (100..500u16).for_each(|row| deletes.delete(row.to_be_bytes()));
    cluster.write(SHARD, deletes);
    let is_copying = || disk.mount().list().unwrap().iter().any(|name| name == "raft.db.new");
    assert!(!cluster.world.run_until(ms(120_000), is_copying));

    disk.set_capacity(u64::MAX);
    cluster.write(SHARD, batch("later", "2"));
    cluster.wait(ms(60_000), || cluster.count(0, "replica_compactions") > 0);
}

/// Found by the simulator. The old table could go only by a change of members, which needed that very replica.
#[test]
fn a_replica_that_its_group_cannot_commit_without_takes_a_snapshot_beyond_its_capacity() {
    for rows in [ROWS, 3 * ROWS] {
        let (cluster, ..) = fall_behind(3, rows);
        cluster.computers[1].lose_power();
        cluster.world.run_for(ms(30_000));
        cluster.write(SHARD, batch("later", "2"));
        assert!(cluster.count(LAGGARD, "replica_snapshots_installed") > 0);
    }
}

/// The laggards lack room, and the group comes to need them because other voters fail in one way or another.
#[test]
fn a_group_commits_again_however_it_came_to_need_replicas_that_have_no_room() {
    for_seeds(3, |seed| {
        let mut random = fastrand::Rng::with_seed(seed);
        let voters = [3, 4, 5][random.usize(..3)];
        let mut cluster = Cluster::with_shard(voters, voters);
        let spare = (voters - 1) / 2;
        let laggards = voters - random.usize(1..=spare)..voters;
        write_rows(&cluster, ROWS, 1);
        laggards.clone().for_each(|node| cluster.computers[node].lose_power());
        let rows = [ROWS, 3 * ROWS][random.usize(..2)];
        write_rows(&cluster, rows, 2);
        for node in laggards.clone() {
            let capacity_bytes = cluster.computers[node].disk().used_bytes() + SPARE_BYTES;
            cluster.restart(node);
            cluster.on(node, move |replicas| {
                replicas.share_disk(move |bytes| MetadataRoom {
                    in_capacity_bytes: capacity_bytes.saturating_sub(bytes),
                    ..Default::default()
                })
            });
        }
        let mut sound = Vec::from_iter(0..laggards.start);
        random.shuffle(&mut sound);
        for &node in &sound[..spare] {
            // A laggard that has room for one table soon leaves the group to drop its old one, and then has no vote.
            cluster.world.run_for(ms([0, 50, 400, 5000][random.usize(..4)] * u64::from(rows > ROWS)));
            let (computer, how) = (&cluster.computers[node], random.usize(..5));
            println!("seed {seed}: {voters} voters, {laggards:?} lag, and {node} fails in way {how}");
            match how {
                0 => computer.lose_power(),
                1 => computer.pause(),
                2 => cluster.world.isolate(computer),
                3 => {
                    computer.set_disk_latency(ms(3_600_000));
                    // As a node does once its test of itself has failed.
                    cluster.on(node, |replicas| replicas.set_sick(true));
                    cluster.on(node, |replicas| replicas.resign(SHARD));
                }
                _ => computer.disk().set_capacity(0),
            }
            cluster.declare(node, how > 2 || random.bool());
        }
        // More than a full disk's log has in hand.
        let (mut written, deadline) = (0, cluster.world.now() + ms(120_000));
        while written < 20 {
            assert!(cluster.world.now() < deadline, "the group commits nothing");
            cluster.world.run_for(ms(200));
            if let Some((node, leader)) = cluster.leader(SHARD) {
                let write = async move { leader.propose(batch("later", [3; 100_000])).await.is_ok() };
                written += usize::from(cluster.computers[node].run_within(ms(5000), write) == Some(true));
            }
        }
    });
}
