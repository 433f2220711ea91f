//! A writer that has a fragment of the stripe itself, and sends a late one to a member that the stripe has left out.

use std::time::Duration;

use larkfs_base::{Level, MIB, Segment, ShardId};
use larkfs_host::Class;
use larkfs_log::Seniority;
use larkfs_repair::Stage;
use larkfs_store::{Keep, StopKeeping};
use larkfs_stripe::Fragment;

use crate::rig::{Rig, contents, id, seconds};

const STORES: usize = 12;
const WRITER: usize = 1;

fn rig_at(level: Level) -> Rig {
    let mut rig = Rig::roomy(STORES, 0);
    rig.edit(|map| map.level = level);
    rig.nodes.iter().for_each(|node| node.computer.set_link_rate(Some(1_000_000_000)));
    rig
}

/// Saves so many segments at once.
fn save(rig: &Rig, count: usize, len: usize) -> (Vec<Segment>, Duration) {
    let (began, log) = (rig.world.now(), rig.nodes[WRITER].log.clone());
    let segments = rig.nodes[WRITER].computer.run(async move {
        let (data, seniority) = (contents(len), Seniority::default());
        let saves = (0..count).map(|_| log.save(ShardId(0), data.clone().into(), Class::Save, &seniority));
        futures::future::try_join_all(saves).await.unwrap().iter().map(|saved| saved.segment()).collect()
    });
    (segments, rig.world.now() - began)
}

fn count(rig: &Rig, meter: &str) -> u64 {
    rig.nodes[WRITER].view.host().meters().read().counters.get(meter).copied().unwrap_or(0)
}

fn sent_elsewhere(rig: &Rig) -> u64 {
    count(rig, "log_fragments_sent_elsewhere")
}

fn holders(rig: &Rig, fragment: Fragment) -> Vec<usize> {
    (0..=STORES).filter(|&index| rig.nodes[index].store.has(fragment)).collect()
}

/// A segment, and its fragment that `late` has yet to get.
fn save_beside(rig: &Rig, late: usize) -> (Segment, Fragment) {
    let meets_it = |_| {
        let segment = save(rig, 1, 2 * MIB).0[0];
        Some((segment, Fragment::all_of(segment).find(|&it| rig.owner(it) == late)?))
    };
    (0..20).find_map(meets_it).expect("no stripe has included it")
}

#[test]
fn a_silent_death_adds_little_to_a_save_whose_fragments_are_still_all_on_different_disks() {
    for (count, len) in [(1, 64_000), (2, 5 * MIB / 2), (6, 8 * MIB)] {
        let mut met = 0;
        for victim in 2..=STORES {
            let rig = rig_at(Level(8));
            let usual = save(&rig, count, len).1;
            assert_eq!(sent_elsewhere(&rig), 0, "a healthy store was taken to be late");
            rig.nodes[victim].computer.lose_power();
            let (segments, took) = save(&rig, count, len);
            assert!(
                took < usual + Duration::from_millis(75),
                "{count} of {len} bytes: {took:?} against {usual:?}"
            );
            for segment in segments {
                let mut disks = Vec::from_iter(Fragment::all_of(segment).flat_map(|it| holders(&rig, it)));
                disks.sort();
                disks.dedup();
                assert_eq!(disks.len(), segment.layout.fragments());
            }
            met += sent_elsewhere(&rig);
        }
        assert!(met > 0, "no save of {len} bytes has met the victim");
    }
}

#[test]
fn no_stripe_is_sent_again_for_a_store_that_is_found_dead_while_the_rest_is_on_its_way() {
    for victim in 2..=STORES {
        let rig = rig_at(Level(8));
        rig.nodes[victim].computer.lose_power();
        rig.nodes[WRITER].computer.set_link_rate(Some(100_000_000));
        let segments = save(&rig, 2, 8 * MIB).0;
        assert_eq!(count(&rig, "log_abandoned_stripes"), 0);
        assert!(segments.into_iter().flat_map(Fragment::all_of).all(|it| holders(&rig, it).len() == 1));
    }
}

#[test]
fn the_next_saves_go_round_a_store_that_is_late_before_it_counts_as_silent() {
    let rig = rig_at(Level(8));
    rig.nodes[2].computer.lose_power();
    save_beside(&rig, 2);
    (0..5).for_each(|_| drop(save(&rig, 1, 2 * MIB)));
    assert_eq!(sent_elsewhere(&rig), 1);
}

#[test]
fn few_copies_are_sent_in_vain_where_all_stores_answer_unevenly() {
    const SAVES: usize = 200;
    let rig = rig_at(Level(8));
    rig.nodes.iter().for_each(|node| node.computer.steady_disk());
    for turn in 0..SAVES {
        for (index, node) in rig.nodes.iter().enumerate() {
            let is_late = index == 2 + turn % (STORES - 1);
            node.computer.set_disk_latency(Duration::from_millis(if is_late { 65 } else { 40 }));
        }
        save(&rig, 1, 2 * MIB);
    }
    assert!((1..SAVES as u64 / 10).contains(&sent_elsewhere(&rig)), "{}", sent_elsewhere(&rig));
}

#[test]
fn such_a_save_outlives_a_power_cut_and_then_the_loss_of_its_writer_and_another_store() {
    let mut rig = rig_at(Level(8));
    rig.nodes[2].computer.lose_power();
    let (segment, late) = save_beside(&rig, 2);
    (0..=STORES).for_each(|index| rig.nodes[index].computer.lose_power());
    (0..=STORES).for_each(|index| rig.switch_on(index));
    assert!(matches!(holders(&rig, late)[..], [keeper] if keeper != 2));
    let owners = Vec::from_iter(Fragment::all_of(segment).map(|it| rig.owner(it)));
    let other = owners.into_iter().find(|&owner| owner > 2).unwrap();
    [WRITER, other].into_iter().for_each(|index| rig.switch_off(index));
    rig.run_for(seconds(120));
    assert_eq!(rig.sound_fragments(segment), segment.layout.data_fragments());
    assert_eq!(holders(&rig, late), [2]);
}

#[test]
fn the_copy_goes_as_soon_as_a_slow_store_has_the_fragment() {
    let rig = rig_at(Level(8));
    rig.nodes[2].computer.set_disk_latency(Duration::from_millis(60));
    let (_, late) = save_beside(&rig, 2);
    assert!(matches!(holders(&rig, late)[..], [keeper] if keeper != 2));
    rig.world.run_for(Duration::from_millis(400));
    assert_eq!(holders(&rig, late), [2]);
}

#[test]
fn but_not_from_a_keeper_whose_group_has_changed() {
    let mut rig = rig_at(Level(8));
    rig.nodes[2].computer.lose_power();
    let (_, fragment) = save_beside(&rig, 2);
    let (keeper, rpc) = (holders(&rig, fragment)[0], rig.nodes[WRITER].view.rpc().clone());
    rig.edit(|map| map.groups[0].version += 1);
    let stop = StopKeeping(Keep { fragment, group_version: 1 });
    rig.nodes[WRITER].computer.run(async move { rpc.call(id(keeper), &stop, seconds(1)).await }).unwrap();
    assert_eq!(holders(&rig, fragment), [keeper]);
}

#[test]
fn no_store_is_asked_to_keep_a_fragment_before_level_8() {
    let rig = rig_at(Level(7));
    rig.nodes[2].computer.set_disk_latency(Duration::from_millis(60));
    let (_, late) = save_beside(&rig, 2);
    assert_eq!((holders(&rig, late), sent_elsewhere(&rig)), (vec![2], 0));
}

fn settled_rig() -> Rig {
    let mut rig = rig_at(Level(8));
    rig.run_for(seconds(10));
    assert!(rig.is_settled());
    rig
}

/// N696. Store 2 takes 15 s for each job of its disk. Returns the fragment that it has yet to get, and the keeper of that.
fn keep_for_a_slow_store() -> (Rig, Fragment, usize) {
    let rig = settled_rig();
    rig.nodes[2].computer.steady_disk();
    rig.nodes[2].computer.set_disk_latency(seconds(15));
    let (_, late) = save_beside(&rig, 2);
    let [keeper] = holders(&rig, late)[..] else { panic!("it is not on one disk") };
    assert!(keeper != 2 && keeper != WRITER);
    (rig, late, keeper)
}

/// Runs until the fragment's store has it. At each moment, `check` is told whether status would say `ok`.
fn deliver(rig: &mut Rig, late: Fragment, check: impl Fn(&Rig, bool)) {
    let deadline = rig.world.now() + seconds(300);
    while !rig.nodes[rig.owner(late)].store.has(late) {
        check(rig, rig.is_settled());
        rig.run_for(Duration::from_millis(10));
        assert!(rig.world.now() < deadline, "it has never come");
    }
}

#[test]
fn a_fragment_that_is_kept_for_a_slow_store_does_not_count_as_missing() {
    let (mut rig, late, _) = keep_for_a_slow_store();
    deliver(&mut rig, late, |_, is_ok| assert!(is_ok));
    assert_eq!(count(&rig, "log_stripes_saved_short"), 0);
}

#[test]
fn it_counts_from_the_moment_that_its_keeper_or_its_writer_has_gone() {
    for (loses_keeper, loses_writer) in [(true, false), (false, true), (true, true)] {
        for delay in [seconds(1), seconds(7)] {
            let (mut rig, late, keeper) = keep_for_a_slow_store();
            rig.run_for(delay);
            let victims = [(loses_keeper, keeper), (loses_writer, WRITER)];
            victims.into_iter().filter(|it| it.0).for_each(|it| rig.switch_off(it.1));
            rig.run_for(Duration::from_millis(10));
            deliver(&mut rig, late, |_, is_ok| assert!(!is_ok, "{victims:?} after {delay:?}"));
        }
    }
}

/// Its put is lost with a connection, and its store is then out of the keeper's reach.
fn strand_with_its_keeper() -> (Rig, Fragment, usize) {
    let mut rig = settled_rig();
    rig.world.isolate(&rig.nodes[2].computer);
    let (_, late) = save_beside(&rig, 2);
    let keeper = holders(&rig, late)[0];
    rig.run_for(seconds(1));
    rig.world.reset_connection(&rig.nodes[WRITER].computer, &rig.nodes[2].computer);
    rig.world.heal();
    rig.world.cut(&rig.nodes[keeper].computer, &rig.nodes[2].computer);
    (rig, late, keeper)
}

#[test]
fn a_fragment_that_its_keeper_cannot_hand_in_is_rebuilt() {
    let (mut rig, late, _) = strand_with_its_keeper();
    rig.run_for(seconds(15));
    assert!(rig.is_settled());
    assert!(!rig.nodes[2].store.has(late));
    rig.run_for(seconds(25));
    assert!(rig.nodes[2].store.has(late));
}

#[test]
fn and_at_once_if_that_keeper_dies() {
    let (mut rig, late, keeper) = strand_with_its_keeper();
    rig.run_for(seconds(10));
    rig.switch_off(keeper);
    rig.run_for(seconds(1));
    assert_eq!(holders(&rig, late).iter().filter(|&&it| it == 2).count(), 1);
}

/// The writer's link is so slow that its fragments arrive many seconds apart.
#[test]
fn a_save_that_is_under_way_counts_for_nothing_however_long_it_takes() {
    let mut rig = settled_rig();
    for node in &rig.nodes {
        node.repair.ask_shards_by(|segments| {
            Box::pin(std::future::ready(segments.into_iter().map(|it| (it, Stage::Uncommitted)).collect()))
        });
    }
    rig.nodes[WRITER].computer.set_link_rate(Some(1_500_000));
    let log = rig.nodes[WRITER].log.clone();
    let saved = rig.nodes[WRITER].computer.spawn(async move {
        log.save(ShardId(0), contents(8 * MIB).into(), Class::Save, &Seniority::default()).await.unwrap();
    });
    let began = rig.world.now();
    while !saved.is_ready() {
        assert!(rig.is_settled(), "after {:?}", rig.world.now() - began);
        rig.run_for(Duration::from_millis(10));
    }
    assert!(rig.world.now() - began > seconds(40));
}
