//! Groups whose disks fail, lose power or are damaged.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use larkfs_base::{Bytes, ShardId};
use larkfs_host::Lane;
use larkfs_replica::{Batch, OpenError, RaftGroup, Read, Stamps};
use larkfs_world::{DiskFaults, DiskImage, SimulatedDisk};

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

const LOGS: [&str; 2] = ["raft.log.0", "raft.log.1"];

#[test]
fn a_frame_is_written_over_unreadable_sectors_and_keeps_the_frames_before_it() {
    let mut cluster = Cluster::with_shard(1, 1);
    let disk = cluster.computers[0].disk().clone();
    let log = LOGS.into_iter().max_by_key(|name| disk.size_of(name)).unwrap();
    // This frame begins in the first page, after those of the start, and ends in the second.
    (0..2).for_each(|page| disk.spoil_sector(log, page * 4096));
    cluster.write(SHARD, batch("first", [1; 3500]));
    assert!(!disk.has_bad_sector());
    disk.spoil_sector(log, 4096);
    cluster.write(SHARD, batch("second", "value"));
    assert!(!disk.has_bad_sector());

    let rows = cluster.state(0, SHARD);
    cluster.computers[0].lose_power();
    cluster.restart(0);
    cluster.write(SHARD, Batch::default());
    assert_eq!(cluster.state(0, SHARD), rows);
}

#[test]
fn the_scrub_mends_an_unreadable_sector_of_the_log() {
    let mut cluster = Cluster::with_shard(1, 1);
    cluster.on(0, |replicas| replicas.scrub_every(ms(1000)));
    let disk = cluster.computers[0].disk().clone();
    for (name, offset) in LOGS.into_iter().flat_map(|name| [(name, 0), (name, 4096)]) {
        fill(&cluster, 1, 1);
        let rows = cluster.state(0, SHARD);
        disk.spoil_sector(name, offset);
        cluster.wait(ms(60_000), || !disk.has_bad_sector() || cluster.computers[0].halted().is_some());
        assert!(cluster.computers[0].halted().is_none(), "{name} at {offset}");
        assert_eq!(cluster.state(0, SHARD), rows);
    }
    let rows = cluster.state(0, SHARD);
    cluster.computers[0].lose_power();
    cluster.restart(0);
    cluster.write(SHARD, Batch::default());
    assert_eq!(cluster.state(0, SHARD), rows);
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

/// Images of a store after each of several checkpoints, which reuse each other's pages.
fn images_in_turn(cluster: &mut Cluster) -> Vec<DiskImage> {
    let round = |round: usize| {
        for part in 0..10 {
            let mut rows = Batch::default();
            let keys = (0..300).map(|row| (part * 300 + row) * 7919 * (round + 1) % 5003);
            keys.for_each(|key| rows.put(format!("key {key}"), vec![round as u8; 100 + key % 300]));
            cluster.write(SHARD, rows);
        }
        cluster.restart(0);
        cluster.computers[0].disk().copy()
    };
    (0..8).map(round).collect()
}

/// A backup that has read the database up to `bytes` from `early`, and everything else from `late`.
fn torn_backup(early: &DiskImage, late: &DiskImage, bytes: u64) -> DiskImage {
    let disk = SimulatedDisk::new(0);
    disk.restore(early);
    let mut start = vec![0; bytes.min(disk.size_of("raft.db")) as usize];
    disk.mount().open("raft.db").unwrap().read_at(0, &mut start).unwrap();
    disk.restore(late);
    disk.mount().open("raft.db").unwrap().write_at(0, &[&start]).unwrap();
    disk.copy()
}

/// A run of pages with their checksums.
const RUN_BYTES: u64 = 1025 * 4096;

/// The database used to panic at each start, or to open with rows of another table or time.
#[test]
fn a_copy_of_the_database_with_pages_of_two_checkpoints_is_whole_or_is_damage() {
    let mut cluster = Cluster::with_shard(1, 1);
    // So that the pages which change lie beyond the first run, and so away from the header.
    fill(&cluster, 5, 1);
    let (images, mut damaged) = (images_in_turn(&mut cluster), 0);
    for (early, late) in (0..images.len()).flat_map(|late| (0..late).map(move |early| (early, late))) {
        let backup = torn_backup(&images[early], &images[late], RUN_BYTES);
        // With its own logs, only the database can show that anything is wrong.
        let disk = cluster.computers[0].disk().clone();
        disk.restore(&images[early]);
        let whole = rows_after_a_start(&mut cluster).unwrap();
        disk.restore(&with_logs_of(&backup, &images[early]).file_by_file());
        match rows_after_a_start(&mut cluster) {
            Ok(rows) => assert!(rows == whole, "checkpoints {early} and {late}"),
            Err(OpenError::Damaged(_)) => damaged += 1,
            Err(error) => panic!("{error}"),
        }
    }
    assert!(damaged > 0);
}

fn with_logs_of(image: &DiskImage, other: &DiskImage) -> DiskImage {
    let [disk, source] = [image, other].map(|image| {
        let disk = SimulatedDisk::new(0);
        disk.restore(image);
        disk
    });
    for name in ["raft.log.0", "raft.log.1"] {
        let mut bytes = vec![0; source.size_of(name) as usize];
        source.mount().open(name).unwrap().read_at(0, &mut bytes).unwrap();
        disk.truncate(name, 0);
        disk.mount().open(name).unwrap().write_at(0, &[&bytes]).unwrap();
    }
    disk.copy()
}

fn rows_after_a_start(cluster: &mut Cluster) -> Result<Vec<(Bytes, Bytes)>, OpenError> {
    cluster.forget_terms();
    let storage = cluster.open(0).unwrap()?;
    cluster.start(0, storage);
    cluster.world.run_for(ms(1000));
    let rows = cluster.state(0, SHARD).unwrap();
    assert_eq!(cluster.computers[0].halted(), None);
    Ok(rows)
}

#[test]
fn a_start_that_dies_in_the_database_is_followed_by_a_check_of_every_page() {
    let mut cluster = Cluster::with_shard(1, 1);
    let disk = cluster.computers[0].disk().clone();
    let is_check_wanted = || disk.mount().list().unwrap().contains(&"raft.check".into());
    disk.set_faults(DiskFaults { sync_errors: 1.0, prefix: "raft.db", ..DiskFaults::default() });
    assert!(matches!(cluster.open(0), Some(Err(OpenError::Io(_)))));
    assert!(is_check_wanted());
    disk.set_faults(DiskFaults::default());
    cluster.restart(0);
    assert!(!is_check_wanted());
}

/// The power fails around a checkpoint, which may leave the log in both its files. The store then starts on a full disk,
/// gets room again, and loses power around its next checkpoint.
#[test]
fn a_store_that_starts_on_a_full_disk_keeps_every_write() {
    for seed in 0..16 {
        let mut cluster = Cluster::new(seed, 1);
        cluster.found(SHARD, &[0]);
        // Both files of the log get their room.
        for _ in 0..2 {
            cluster.write(SHARD, batch("first", "1"));
            cluster.restart(0);
        }
        let (computer, confirmed) = (cluster.computers[0].clone(), Rc::new(Cell::new(0u32)));
        let write_until_power_fails = |cluster: &Cluster| {
            cluster.wait(ms(5000), || cluster.leader(SHARD).is_some());
            let ((_, leader), host, count) =
                (cluster.leader(SHARD).unwrap(), computer.host(), confirmed.clone());
            computer.spawn(async move {
                while leader.propose(batch(count.get().to_be_bytes(), "saved")).await.is_ok() {
                    count.set(count.get() + 1);
                    host.sleep(ms(100)).await;
                }
            });
            let jobs = || computer.host().unfinished_jobs(Lane::Upkeep);
            cluster.world.run_for(ms(500));
            computer.disk().set_capacity(1 << 30);
            // The first job looks for room. The second saves the checkpoint, and is made to take a second or more.
            cluster.wait(ms(60_000), || !jobs().is_empty());
            let looking = jobs().end;
            computer.set_disk_latency(ms(2000));
            cluster.wait(ms(1000), || jobs().end > looking);
            computer.set_disk_latency(ms(1));
            cluster.world.run_for(ms(seed * 200));
            computer.lose_power();
        };
        for _life in 0..3 {
            write_until_power_fails(&cluster);
            computer.disk().set_capacity(0);
            cluster.restart(0);
            cluster.write(SHARD, batch("last", "1"));
            let rows = BTreeMap::from_iter(cluster.state(0, SHARD).unwrap());
            assert!((0..confirmed.get()).all(|key| rows.contains_key(&key.to_be_bytes()[..])), "seed {seed}");
        }
    }
}
