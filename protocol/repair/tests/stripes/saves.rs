//! What a writer does about nodes that are dead, slow, failing or full.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{GroupId, KIB, Layout, MIB, Segment, SegmentId, ShardId};
use larkfs_host::Class;
use larkfs_log::{LowestPending, Rewrite, SaveError, Seniority};
use larkfs_map::{Garbage, Space};
use larkfs_store::{Measure, SUSPECTS_MAX};
use larkfs_stripe::Fragment;
use larkfs_world::DiskFaults;

use crate::rig::{Node, Rig, contents, id, seconds};

#[test]
fn short_segments_are_mirrored_and_long_ones_take_a_quarter_more_than_their_size() {
    let mut rig = Rig::roomy(12, 0);
    let long = [rig.save(8 * MIB), rig.save(3 * MIB + 1)];
    rig.run_for(seconds(1));
    let used: u64 = rig.nodes.iter().map(|node| node.store.space().used_bytes).sum();
    assert!(used < 11 * MIB as u64 * 127 / 100);
    let short = rig.save(10 * KIB);
    rig.run_for(seconds(1));
    assert_eq!((long[0].layout.fragments(), short.layout.fragments()), (10, 3));
    rig.assert_whole(&[long[0], long[1], short]);
}

#[test]
fn a_node_that_has_silently_died_holds_up_no_save() {
    for slots in [3, 10, 12] {
        let rig = Rig::roomy(slots, 0);
        rig.nodes[2].computer.lose_power();
        assert!((0..200).all(|_| rig.time_save(100 * KIB * slots / 2) < Duration::from_millis(30)));
    }
}

#[test]
fn a_ten_times_slower_node_holds_up_no_save_and_is_then_mostly_left_out() {
    let rig = Rig::roomy(12, 0);
    rig.nodes.iter().for_each(|node| node.computer.set_link_rate(Some(200_000_000)));
    let usual = (0..5).map(|_| rig.time_save(2 * MIB)).max().unwrap();
    rig.nodes[5].computer.set_link_rate(Some(2_000_000));
    let before = rig.nodes[5].store.space().used_bytes;
    assert!((0..40).all(|_| rig.time_save(2 * MIB) < usual * 5 / 4));
    rig.world.run_for(seconds(60));
    assert!(rig.nodes[5].store.space().used_bytes - before < rig.nodes[6].store.space().used_bytes / 3);
}

/// What is on the disks as the save returns must outlive its writer and any other store.
#[test]
fn a_store_that_saves_leaves_no_fragment_on_its_way() {
    for (slots, len) in [5, 8, 12].into_iter().flat_map(|it| [(it, 9), (it, MIB), (it, 8 * MIB)]) {
        for is_one_slow in [false, true] {
            let rig = Rig::roomy(slots, 0);
            rig.nodes.iter().for_each(|node| node.computer.set_link_rate(Some(1_000_000_000)));
            if is_one_slow {
                rig.nodes[2].computer.set_disk_latency(seconds(5));
            }
            let (writer, log) = (&rig.nodes[1].computer, rig.nodes[1].log.clone());
            let stores = Vec::from_iter(rig.nodes.iter().map(|node| node.store.clone()));
            let began = rig.world.now();
            let missing = writer.run(async move {
                let saved =
                    log.save(ShardId(0), contents(len).into(), Class::Save, &Seniority::default()).await;
                let is_missing = |&it: &Fragment| !stores.iter().any(|store| store.has(it));
                Fragment::all_of(saved.unwrap().segment()).filter(is_missing).count()
            });
            assert_eq!(missing, 0, "of {len} bytes on {slots} stores");
            assert!(rig.world.now() - began < seconds(1));
        }
    }
}

/// The writer has no slot. One link is slow, and the power fails everywhere as the save returns.
#[test]
fn a_store_outside_the_stripe_leaves_no_fragment_in_its_memory_alone() {
    for (slots, len) in [(5, MIB), (10, 2 * MIB), (10, 8 * MIB)] {
        let mut rig = Rig::roomy(slots, 0);
        rig.nodes.iter().for_each(|node| node.computer.set_link_rate(Some(200_000_000)));
        rig.nodes[2].computer.set_link_rate(Some(2_000_000));
        let segment = rig.save(len);
        (0..=slots).for_each(|index| rig.nodes[index].computer.lose_power());
        (0..=slots).for_each(|index| rig.switch_on(index));
        let is_on_a_disk = |fragment| rig.nodes.iter().any(|node| node.store.has(fragment));
        assert!(Fragment::all_of(segment).all(is_on_a_disk), "of {len} bytes on {slots} stores");
        [3, 4].into_iter().for_each(|index| rig.switch_off(index));
        rig.run_for(seconds(120));
        assert_eq!(rig.sound_fragments(segment), segment.layout.data_fragments());
        assert_eq!(rig.nodes[0].store.fragment_count(), 0);
    }
}

/// N119. One store is always a little late, and each segment dies soon after its save, like those of a database.
/// The writer's own disk is either faster than that store, or slower.
#[test]
fn what_such_a_writer_has_kept_does_not_bring_a_dead_segment_back() {
    for own_disk_ms in [1, 80] {
        let mut rig = Rig::roomy(3, 1);
        rig.nodes[0].computer.set_disk_latency(Duration::from_millis(own_disk_ms));
        rig.nodes[2].computer.set_link_rate(Some(1_000_000));
        rig.run_for(seconds(1));
        for _ in 0..20 {
            let segment = rig.save(4 * KIB);
            rig.run_for(seconds(1) / 4);
            for fragment in Fragment::all_of(segment) {
                let Node { computer, store, .. } = &rig.nodes[rig.owner(fragment)];
                let store = store.clone();
                computer.run(async move { store.delete(vec![fragment]).await });
            }
            assert!(rig.is_settled(), "fragments count as missing");
        }
        assert!(rig.nodes.iter().all(|node| node.store.fragment_count() == 0));
        assert!(rig.nodes[0].view.host().meters().read().counters["log_fragments_kept"] > 10);
    }
}

/// On nearly full disks, a stripe does not go round such a store.
#[larkfs_bugs::limit(K7, "a fragment is on no disk")]
#[test]
fn so_does_a_save_beside_a_store_that_is_down() {
    let mut rig = Rig::new(5, 0, |_| 8 * MIB);
    rig.switch_off(2);
    while let Ok(segment) = rig.try_save(256 * KIB) {
        assert_eq!(rig.sound_fragments(segment), segment.layout.fragments(), "a fragment is on no disk");
    }
}

/// K7. The disks are nearly full, and a narrower stripe would take too much of them.
#[test]
fn a_save_that_leaves_a_slow_stores_fragment_on_its_way_counts_it_as_missing_at_once() {
    let mut rig = Rig::new(5, 0, |_| 8 * MIB);
    // The writer keeps no fragment for others.
    rig.edit(|map| map.members.get_mut(&id(0)).unwrap().standing = larkfs_map::Standing::Draining);
    rig.nodes[2].computer.set_disk_latency(Duration::from_millis(900));
    let mut short_saves = 0;
    while let Ok(segment) = rig.try_save(256 * KIB) {
        if !Fragment::all_of(segment).all(|it| rig.nodes.iter().any(|node| node.store.has(it))) {
            short_saves += 1;
            assert!(rig.nodes[0].view.report().fragments_missing > 0, "status would say `ok`");
        }
    }
    assert!(short_saves > 0);
}

/// J4. Two stores of five are off, so even the narrowest stripe needs the slow one. The first save shows that it answers.
#[test]
fn a_save_waits_for_a_slow_store_that_it_cannot_go_round() {
    let mut rig = Rig::roomy(5, 0);
    // The writer keeps no fragment for others.
    rig.edit(|map| map.members.get_mut(&id(0)).unwrap().standing = larkfs_map::Standing::Draining);
    (3..5).for_each(|index| rig.switch_off(index));
    rig.nodes[2].computer.set_disk_latency(Duration::from_millis(700));
    rig.save(256 * KIB);
    rig.world.run_for(seconds(3));
    for _ in 0..10 {
        let is_stored = |fragment| rig.nodes.iter().any(|node| node.store.has(fragment));
        assert!(Fragment::all_of(rig.save(256 * KIB)).all(is_stored), "a fragment is on no disk");
    }
    assert!(rig.nodes[0].view.host().meters().read().counters["log_waits_for_slow_stores"] > 0);
}

/// What the hung disk of one store adds to a save of 32 MiB by another, whose link carries so many bits a second.
fn delay_by_a_hung_disk(link_rate: u64) -> Duration {
    let rig = Rig::roomy(5, 0);
    let (writer, log) = (&rig.nodes[1].computer, &rig.nodes[1].log);
    writer.set_link_rate(Some(link_rate));
    let time_save = || {
        let (began, log) = (rig.world.now(), log.clone());
        writer.run(async move {
            let (data, seniority) = (contents(8 * MIB), Seniority::default());
            let saves = (0..4).map(|_| log.save(ShardId(0), data.clone().into(), Class::Save, &seniority));
            futures::future::try_join_all(saves).await.unwrap();
        });
        rig.world.now() - began
    };
    let usual = time_save();
    rig.nodes[2].computer.set_disk_latency(seconds(60));
    time_save().saturating_sub(usual)
}

/// N106.
#[test]
fn a_hung_disk_holds_up_a_long_save_only_once() {
    let delay = delay_by_a_hung_disk(1_000_000_000);
    assert!(delay < Duration::from_millis(500), "the hung disk has added {delay:?}");
}

#[larkfs_bugs::open(N106, "the hung disk has added")]
#[test]
fn a_hung_disk_adds_little_to_a_save_over_a_slow_link() {
    let delay = delay_by_a_hung_disk(100_000_000);
    assert!(delay < Duration::from_millis(500), "the hung disk has added {delay:?}");
}

#[test]
fn with_two_members_dead_and_one_disk_failing_a_save_goes_elsewhere() {
    let mut rig = Rig::roomy(12, 0);
    rig.nodes[1].computer.lose_power();
    rig.nodes[2].computer.kill();
    rig.nodes[3].computer.disk().set_faults(DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
    for _ in 0..20 {
        let segment = rig.save(MIB);
        assert!(rig.sound_fragments(segment) > segment.layout.data_fragments());
        rig.run_for(Duration::from_millis(500));
    }
}

#[test]
fn a_save_waits_while_it_could_not_survive_a_loss() {
    let mut rig = Rig::roomy(3, 0);
    rig.switch_off(1);
    rig.switch_off(2);
    let log = rig.nodes[0].log.clone();
    let save = rig.nodes[0].computer.spawn(async move {
        log.save(ShardId(0), contents(9).into(), Class::Save, &Seniority::default()).await
    });
    rig.run_for(seconds(30));
    assert!(!save.is_ready());
    rig.switch_on(1);
    rig.run_for(seconds(2));
    assert!(save.take().unwrap().is_ok());
}

#[test]
fn disks_of_different_sizes_fill_evenly_until_there_is_no_space_and_saves_resume_when_there_is() {
    fill_unequal_disks(16 * MIB, 80);
}

/// The reserve is an eighth of a disk of 16 MiB, so only larger disks can give users this much.
#[test]
fn larger_disks_of_different_sizes_take_90_percent() {
    fill_unequal_disks(224 * MIB, 90);
}

/// Every third disk is a quarter larger than the rest.
fn fill_unequal_disks(disk_bytes: usize, percent_min: u64) {
    let mut rig = Rig::new(12, 0, |index| if index % 3 == 0 { disk_bytes * 5 / 4 } else { disk_bytes });
    let mut saved = 0;
    while let Ok(segment) = rig.try_save(MIB) {
        saved += u64::from(segment.len);
    }
    assert_eq!(rig.try_save(MIB), Err(SaveError::NoSpace));
    assert!(rig.nodes[0].log.is_full());
    let capacity: u64 = rig.nodes[1..].iter().map(|node| node.store.space().capacity_bytes).sum();
    assert!(saved * 10 / 8 > capacity * percent_min / 100, "{saved} of {capacity}");

    for node in &rig.nodes {
        let store = node.store.clone();
        node.computer.run(async move { store.delete(store.list(Default::default(), None, 9999)).await });
    }
    rig.run_for(seconds(2));
    assert!(!rig.nodes[0].log.is_full() && rig.try_save(MIB).is_ok());
}

#[test]
fn a_writer_holds_the_fence_back_only_for_segments_that_it_may_still_commit() {
    let rig = Rig::roomy(3, 0);
    let (view, log) = (rig.nodes[0].view.clone(), rig.nodes[0].log.clone());
    rig.nodes[0].computer.run(async move {
        let lowest =
            async |shard| view.rpc().call(id(0), &LowestPending(shard), seconds(1)).await.unwrap().unwrap();
        let saved =
            log.save(ShardId(1), contents(9).into(), Class::Save, &Seniority::default()).await.unwrap();
        let id = saved.segment().id;
        assert!(lowest(ShardId(1)).await == id && lowest(ShardId(0)).await > id);
        drop(saved);
        assert!(lowest(ShardId(1)).await > id);
    });
}

fn taking_at_most(disk_bytes: usize) -> Rewrite {
    Rewrite { disk_bytes_max: disk_bytes as u64, ..Rewrite::default() }
}

#[test]
fn a_cleaners_copy_is_not_saved_until_it_has_all_its_parity() {
    for slots in [3, 10] {
        let mut rig = Rig::roomy(slots, 0);
        rig.nodes[2].computer.disk().set_faults(DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
        let log = rig.nodes[0].log.clone();
        let copy = async move {
            log.save_copy(ShardId(0), contents(MIB).into(), &taking_at_most(usize::MAX), Class::Read)
                .await
                .unwrap()
        };
        let copy = rig.nodes[0].computer.spawn(copy);
        rig.run_for(seconds(5));
        if slots == 3 {
            assert!(!copy.is_ready());
            rig.nodes[2].computer.disk().set_faults(DiskFaults::default());
            rig.run_for(seconds(1));
        }
        rig.assert_whole(&[copy.take().unwrap().segment()]);
    }
}

#[test]
fn a_cleaners_copy_is_refused_rather_than_made_so_narrow_that_it_costs_space() {
    let mut rig = Rig::roomy(5, 0);
    rig.switch_off(2);
    let copy = |disk_bytes_max: usize| {
        let (log, data) = (rig.nodes[0].log.clone(), contents(MIB).into());
        let copy = async move {
            log.save_copy(ShardId(0), data, &taking_at_most(disk_bytes_max), Class::Read).await
        };
        rig.nodes[0].computer.run(copy).map(|saved| saved.segment().layout.fragments())
    };
    assert_eq!((copy(2 * MIB), copy(3 * MIB)), (Err(SaveError::NoSpace), Ok(4)));
}

/// Fills the store of node `index` as far as it will take fragments that replace nothing.
fn fill_behind_the_writers_back(rig: &Rig, index: usize) {
    let store = rig.nodes[index].store.clone();
    rig.nodes[index].computer.run(async move {
        for counter in 0.. {
            let (id, layout) =
                (SegmentId { counter, ..SegmentId::default() }, Layout::new(0b111, 0).unwrap());
            let segment = Segment { id, shard: ShardId(0), group: GroupId(9), layout, len: 16 * KIB as u32 };
            let blocks = larkfs_stripe::encode(segment, &contents(16 * KIB).into()).remove(0);
            if store.restore(blocks).await.is_err() {
                break;
            }
        }
    });
}

/// Found by the simulator: it was saved a fragment short, which that disk could never rebuild.
#[test]
fn a_stripe_that_a_full_disk_refuses_is_placed_again() {
    let mut rig = Rig::new(5, 0, |_| 8 * MIB);
    fill_behind_the_writers_back(&rig, 2);
    let segment = rig.save(300 * KIB);
    rig.run_for(seconds(1));
    rig.assert_whole(&[segment]);
}

/// Found by the simulator, twice: repair or copies had filled disks to the brim, and the cleaner could make no room.
#[test]
fn disks_that_are_as_full_as_they_can_get_still_lend_room_to_a_copy_of_what_they_hold() {
    let rig = Rig::new(4, 0, |_| 8 * MIB);
    let victim = rig.save(400 * KIB);
    (1..=4).for_each(|index| fill_behind_the_writers_back(&rig, index));
    let copy = |victims: Vec<Segment>| {
        let (log, rewrite) = (rig.nodes[0].log.clone(), Rewrite { victims, ..taking_at_most(usize::MAX) });
        rig.world.run_for(seconds(1));
        let data = contents(300 * KIB).into();
        rig.nodes[0]
            .computer
            .run(async move { log.save_copy(ShardId(0), data, &rewrite, Class::Read).await.is_ok() })
    };
    let stranger = Segment { id: SegmentId { counter: 99, ..victim.id }, ..victim };
    assert_eq!([vec![victim], vec![stranger]].map(copy), [true, false]);
}

/// Found on real mounts: saves waited for up to 40 s, for room that the cleaner could not make.
#[test]
fn a_save_fails_soon_unless_there_is_garbage_worth_waiting_for() {
    let rig = Rig::new(4, 0, |_| 8 * MIB);
    (1..=2).for_each(|index| fill_behind_the_writers_back(&rig, index));
    let wait_with = |garbage_bytes: usize| {
        rig.nodes[0].view.set_cluster_garbage(Garbage { bytes: garbage_bytes as u64, ..Garbage::default() });
        rig.world.run_for(seconds(2));
        let began = rig.world.now();
        assert_eq!(rig.try_save(MIB), Err(SaveError::NoSpace));
        (rig.world.now() - began).as_secs()
    };
    assert_eq!([0, 300 * KIB, 3 * MIB].map(wait_with), [2, 2, 40]);
}

/// Found by the simulator: just after a blackout, `fallocate` found an empty cluster full.
#[test]
fn disks_that_have_yet_to_report_are_not_taken_for_full() {
    let rig = Rig::roomy(5, 0);
    let free_with = |reports: usize| {
        rig.nodes[0].view.set_cluster_space(rig.nodes[..reports].iter().map(|it| it.store.space()).sum());
        rig.nodes[0].log.space().free_bytes
    };
    let free = free_with(6);
    assert!([0, 1, 5].map(free_with).iter().all(|guess| guess.abs_diff(free) < free / 20));
}

/// Lets something else fill the disk under node `index`, and waits until its store has noticed.
fn squeeze(rig: &Rig, index: usize) {
    let disk = rig.nodes[index].computer.disk();
    disk.set_capacity(disk.used_bytes());
    rig.world.run_for(seconds(10));
}

/// Found by the drill `full-disk`: the other two got `ENOSPC`, though they would have saved had it been dead.
#[test]
fn three_nodes_save_without_one_whose_disk_others_have_filled_and_say_so() {
    let mut rig = Rig::roomy(3, 0);
    squeeze(&rig, 2);
    let segments = [rig.save(MIB), rig.save(9)];
    rig.run_for(seconds(30));
    assert!(segments.map(|it| rig.sound_fragments(it)) == [2, 2] && !rig.is_settled());

    squeeze(&rig, 3);
    assert_eq!(rig.try_save(MIB), Err(SaveError::NoSpace));
    (2..=3).for_each(|index| rig.nodes[index].computer.disk().set_capacity(1 << 40));
    rig.run_for(seconds(15));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
}

#[test]
fn three_nodes_are_full_when_one_is_full_of_their_own_data() {
    let rig = Rig::new(3, 0, |index| if index == 2 { 8 * MIB } else { 64 * MIB });
    fill_behind_the_writers_back(&rig, 2);
    assert_eq!(rig.try_save(MIB), Err(SaveError::NoSpace));
}

#[test]
fn a_full_disk_that_has_missed_more_than_it_can_remember_finds_it_by_an_audit() {
    let mut rig = Rig::roomy(3, 0);
    let segment = rig.save(9);
    rig.run_for(seconds(10));
    let (store, lost) = (rig.nodes[2].store.clone(), rig.nodes[2].store.list(segment.group, None, 1)[0]);
    rig.nodes[2].computer.run(async move {
        store.delete(vec![lost]).await;
        let deleted = |counter| Segment { id: SegmentId { counter, ..SegmentId::default() }, ..segment };
        (0..SUSPECTS_MAX as u64).for_each(|it| store.suspect(Fragment { segment: deleted(it), ..lost }));
        store.suspect(lost);
    });
    rig.run_for(seconds(30));
    rig.assert_whole(&[segment]);
}

/// Found by the simulator: short saves took all the room that the cleaner made, and a long one waited for 8 s.
#[test]
fn a_save_that_has_waited_for_the_cleaner_borrows_from_the_reserve() {
    let rig = Rig::new(4, 0, |_| 8 * MIB);
    while rig.try_save(128 * KIB).is_ok() {}
    rig.nodes[0].view.set_cluster_garbage(Garbage { bytes: 3 * MIB as u64, ..Garbage::default() });
    assert!(rig.time_save(MIB) < seconds(3));
}

/// Found by the simulator: saves waited for 8 s on garbage that could only pay back the reserve.
#[test]
fn garbage_that_is_less_than_the_disks_are_overfull_is_not_waited_for() {
    let rig = Rig::new(4, 0, |_| 8 * MIB);
    (1..=4).for_each(|index| fill_behind_the_writers_back(&rig, index));
    rig.nodes[0].view.set_cluster_garbage(Garbage { bytes: 2 * MIB as u64, ..Garbage::default() });
    let began = rig.world.now();
    assert_eq!(rig.try_save(MIB), Err(SaveError::NoSpace));
    assert!(rig.world.now() - began < seconds(3));
}

/// Found by the simulator: with one node dead, saves waited for the fullest of the rest, or were mirrored on them.
#[test]
fn a_save_that_finds_no_room_on_the_nodes_that_are_up_leaves_a_fragment_to_one_that_is_down() {
    let mut rig = Rig::new(4, 0, |_| 8 * MIB);
    // That leaves each disk too little for a mirror, even with all that it would lend.
    (0..13).for_each(|_| _ = rig.save(MIB));
    rig.switch_off(4);
    let segment = rig.save(MIB);
    assert_eq!((segment.layout.fragments(), rig.sound_fragments(segment)), (4, 3));
    rig.switch_on(4);
    rig.run_for(seconds(5));
    rig.assert_whole(&[segment]);
}

fn try_copy(rig: &Rig, len: usize, rewrite: Rewrite) -> Option<Segment> {
    let log = rig.nodes[0].log.clone();
    let copy = async move { log.save_copy(ShardId(0), contents(len).into(), &rewrite, Class::Read).await };
    Some(rig.nodes[0].computer.run_within(seconds(5), copy)?.ok()?.segment())
}

/// Found by the simulator: the same copy came first in every round of a repair, so no other was ever tried.
#[test]
fn a_copy_that_is_refused_does_not_rule_out_the_next() {
    let rig = Rig::new(4, 0, |_| 8 * MIB);
    let victim = rig.save(400 * KIB);
    (1..=4).for_each(|index| fill_behind_the_writers_back(&rig, index));
    let stranger = Segment { id: SegmentId { counter: 99, ..victim.id }, ..victim };
    let copy = |it| try_copy(&rig, 300 * KIB, Rewrite { victims: vec![it], ..taking_at_most(usize::MAX) });
    assert_eq!([stranger, victim].map(|it| copy(it).is_some()), [false, true]);
}

/// Found by the simulator: a repair waited for ever beside four disks that were two thirds empty.
#[test]
fn a_copy_is_as_narrow_as_it_must_be_to_fit() {
    let rig = Rig::new(8, 0, |index| if index == 5 { 400 * KIB } else { 8 * MIB });
    (1..=4).for_each(|index| fill_behind_the_writers_back(&rig, index));
    let copy = try_copy(&rig, MIB, taking_at_most(usize::MAX)).unwrap();
    assert_eq!(copy.layout.fragments(), 3);
    rig.assert_whole(&[copy]);
}

#[test]
fn three_nodes_save_without_a_full_disk_though_others_have_taken_some_of_a_second() {
    let rig = Rig::roomy(3, 0);
    squeeze(&rig, 2);
    rig.nodes[3].computer.disk().set_capacity(500 * MIB as u64);
    rig.world.run_for(seconds(10));
    assert!([MIB, MIB, 9].map(|len| rig.sound_fragments(rig.save(len))) == [2; 3]);
}

#[test]
fn three_nodes_with_equally_small_disks_do_not_save_without_the_first_to_fill() {
    let rig = Rig::roomy(3, 0);
    for (index, kibibytes) in [(1, 20_000), (2, 19_600), (3, 20_000)] {
        rig.nodes[index].computer.disk().set_capacity(kibibytes * KIB as u64);
    }
    rig.world.run_for(seconds(10));
    let saved: Vec<Segment> = std::iter::from_fn(|| rig.try_save(128 * KIB).ok()).collect();
    rig.world.run_for(seconds(1));
    rig.assert_whole(&saved);
}

#[test]
fn a_copy_does_without_one_of_three_only_if_it_is_urgent_and_the_council_has_found_that_node_down() {
    let mut rig = Rig::roomy(3, 0);
    let victims = vec![rig.save(MIB)];
    let terms = |is_urgent| Rewrite { victims: victims.clone(), is_urgent, ..taking_at_most(usize::MAX) };
    rig.world.cut(&rig.nodes[0].computer, &rig.nodes[2].computer);
    assert_eq!(try_copy(&rig, MIB, terms(true)), None);
    rig.world.heal();
    rig.switch_off(2);
    assert_eq!(try_copy(&rig, MIB, terms(false)), None);

    rig.nodes[3].computer.disk().set_faults(DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
    assert_eq!(try_copy(&rig, MIB, terms(true)), None, "it was saved on one disk");
    rig.nodes[3].computer.disk().set_faults(DiskFaults::default());
    let copy = try_copy(&rig, MIB, terms(true)).unwrap();
    assert_eq!(rig.sound_fragments(copy), 2);
    rig.switch_on(2);
    rig.run_for(seconds(5));
    rig.assert_whole(&[copy]);
}

#[test]
fn a_writer_that_reaches_only_a_full_disk_waits_for_as_long_as_the_others_are_out_of_its_reach() {
    let rig = Rig::new(5, 0, |_| 8 * MIB);
    fill_behind_the_writers_back(&rig, 1);
    rig.save(MIB);
    for near in 0..2 {
        (2..=5).for_each(|far| rig.world.cut(&rig.nodes[near].computer, &rig.nodes[far].computer));
    }
    let log = rig.nodes[0].log.clone();
    let save = async move {
        log.save(ShardId(0), contents(MIB).into(), Class::Save, &Seniority::default()).await.map(drop)
    };
    let save = rig.nodes[0].computer.spawn(save);
    rig.world.run_for(seconds(60));
    rig.world.heal();
    rig.world.run_for(seconds(10));
    assert_eq!(save.take(), Some(Ok(())));
}

/// Found by the simulator: among four small disks, no segment that was left could be moved to the one that had room.
#[test]
fn small_disks_lend_enough_for_a_whole_fragment() {
    let rig = Rig::new(3, 0, |_| 8 * MIB);
    let victims = vec![rig.save(MIB)];
    (1..=3).for_each(|index| fill_behind_the_writers_back(&rig, index));
    assert!(try_copy(&rig, MIB, Rewrite { victims, ..taking_at_most(usize::MAX) }).is_some());
}

/// Found by the simulator: each of a program's writes waited for its turn anew, and together they took over five seconds.
#[test]
fn a_file_that_has_waited_its_turn_for_room_does_not_wait_again_with_each_write() {
    let rig = Rig::new(3, 0, |_| 8 * MIB);
    let Node { computer, view, log, .. } = &rig.nodes[0];
    view.set_cluster_garbage(Garbage { bytes: 8 * MIB as u64, ..Garbage::default() });
    let turn = Duration::from_millis(300);
    while rig.time_save(64 * KIB) < turn {}
    let (log, host) = (log.clone(), computer.host());
    let times = computer.run(async move {
        let (file, mut times) = (Seniority::default(), Vec::new());
        for pause in [0, 0, 2, 0, 4] {
            host.sleep(seconds(pause)).await;
            let began = host.now();
            log.save(ShardId(0), contents(KIB).into(), Class::Save, &file).await.unwrap();
            times.push(host.now() - began);
        }
        times
    });
    let waited: Vec<bool> = times.iter().map(|&time| time > turn / 2).collect();
    assert_eq!(waited, [true, false, false, false, true], "{times:?}");
}

/// Saves four segments of one file on full disks. Deletes make room for each after it has waited for 1.5 s.
/// Returns how many were saved before one was refused.
fn save_amid_late_deletes(cluster: impl Fn(Space) -> Space) -> usize {
    let rig = Rig::new(3, 0, |_| 8 * MIB);
    let (Node { computer, view, log, .. }, stores) = (&rig.nodes[0], &rig.nodes[1..]);
    let file = Rc::new(Seniority::default());
    for saved in 0..4 {
        (1..=3).for_each(|index| fill_behind_the_writers_back(&rig, index));
        view.set_cluster_space(cluster(stores.iter().map(|node| node.store.space()).sum()));
        let (log, file) = (log.clone(), file.clone());
        let save = computer.spawn(async move {
            log.save(ShardId(0), contents(KIB).into(), Class::Save, &file).await.map(drop)
        });
        if !rig.world.run_until(Duration::from_millis(1500), || save.is_ready()) {
            for Node { computer, store, .. } in stores {
                let store = store.clone();
                computer.run(async move { store.delete(store.list(GroupId(9), None, 80)).await });
            }
        }
        assert!(rig.world.run_until(seconds(1), || save.is_ready()));
        if save.take() == Some(Err(SaveError::NoSpace)) {
            return saved;
        }
    }
    4
}

/// A delete shows in the figures only a second or two after it has returned, so a file's earlier waits prove nothing.
#[test]
fn a_file_waits_for_deletes_with_each_segment() {
    assert_eq!(save_amid_late_deletes(|disks| disks), 4);
}

#[test]
fn a_file_is_not_refused_for_its_earlier_waits_while_the_live_data_fits() {
    let saved = save_amid_late_deletes(|disks| Space { used_bytes: disks.usable_bytes / 10 * 9, ..disks });
    assert_eq!(saved, 4);
}

/// The delete used to reach the other disks before they had written their fragments, and so did nothing.
#[test]
fn a_stripe_that_one_disk_refuses_keeps_no_room_on_the_others() {
    let rig = Rig::new(4, 0, |_| 8 * MIB);
    fill_behind_the_writers_back(&rig, 4);
    rig.nodes.iter().for_each(|node| node.computer.set_disk_latency(Duration::from_millis(50)));
    assert_eq!(rig.save(300 * KIB).layout.fragments(), 3);
    rig.world.run_for(seconds(1));
    assert!(rig.nodes[0].view.host().meters().count("log_abandoned_stripes") > 0);
    assert_eq!([1, 2, 3].map(|index| rig.nodes[index].store.fragment_count()), [1; 3]);
}

/// Writers were shown that room as free, and so kept sending stripes that had to be refused.
#[test]
fn a_store_tells_writers_of_the_room_that_its_queue_will_take() {
    let rig = Rig::roomy(3, 0);
    rig.nodes[1].computer.set_disk_latency(seconds(10));
    (0..3).for_each(|_| _ = rig.save(20 * KIB));
    let view = rig.nodes[0].view.clone();
    let space = rig.nodes[0].computer.run(async move { view.rpc().call(id(1), &Measure, seconds(1)).await });
    assert!(space.unwrap().used_bytes >= 60 * KIB as u64);
}

/// N176. For seconds after a fault, some shard is always moving.
#[test]
fn a_save_on_full_disks_waits_for_the_count_of_garbage_only_if_the_last_one_is_old() {
    for (age, waits) in [(seconds(1), false), (seconds(30), true)] {
        let mut rig = Rig::new(5, 0, |_| 8 * MIB);
        while rig.try_save(256 * KIB).is_ok() {}
        rig.run_for(seconds(5));
        rig.nodes[0].view.set_cluster_garbage(Garbage::default());
        rig.nodes[0].view.set_cluster_garbage(Garbage { shards: 1, ..Garbage::default() });
        rig.run_for(age);
        let began = rig.world.now();
        assert_eq!(rig.try_save(MIB), Err(SaveError::NoSpace));
        assert_eq!(rig.world.now() - began > seconds(5), waits, "with a count that is {age:?} old");
    }
}
