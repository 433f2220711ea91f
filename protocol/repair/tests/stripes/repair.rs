//! Slots that move, nodes that return, and damage that nobody has read yet.

use std::cell::Cell;
use std::num::NonZeroU64;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{KIB, MIB, Segment};
use larkfs_host::Class;
use larkfs_map::{Garbage, Slot};
use larkfs_repair::fetch;
use larkfs_stripe::Fragment;

use crate::rig::{Rig, seconds};

fn save_some(rig: &mut Rig) -> Vec<Segment> {
    let segments = (0..30).map(|count| rig.save([5 * KIB, 200 * KIB, MIB][count % 3] + count)).collect();
    rig.run_for(seconds(1));
    segments
}

fn meter(rig: &Rig, name: &str) -> u64 {
    let running = rig.nodes.iter().filter(|node| node.computer.is_running());
    running.filter_map(|node| node.view.host().meters().read().counters.get(name).copied()).sum()
}

#[test]
fn an_empty_slot_settles_at_once() {
    let mut rig = Rig::roomy(12, 1);
    rig.run_for(seconds(1));
    rig.move_slot(1, 13);
    rig.run_for(Duration::from_millis(30));
    assert!(rig.is_settled());
}

#[test]
fn a_slot_is_copied_from_a_live_owner_which_then_lets_go() {
    let mut rig = Rig::roomy(12, 1);
    let mut segments = save_some(&mut rig);
    rig.move_slot(4, 13);
    segments.extend(save_some(&mut rig));
    rig.run_for(seconds(10));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
    assert_eq!((rig.nodes[4].store.space().used_bytes, meter(&rig, "repair_rebuilds")), (0, 0));
}

#[test]
fn two_lost_slots_are_rebuilt_from_parity() {
    let mut rig = Rig::roomy(10, 2);
    let segments = save_some(&mut rig);
    for (lost, spare) in [(1, 11), (2, 12)] {
        rig.switch_off(lost);
        rig.move_slot(lost, spare);
    }
    rig.run_for(seconds(5));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
}

#[test]
fn a_slot_of_more_than_one_page_is_listed_to_its_end() {
    let mut rig = Rig::roomy(3, 1);
    let segments: Vec<Segment> = (0..2100).map(|_| rig.save(1)).collect();
    rig.switch_off(1);
    rig.move_slot(1, 4);
    rig.run_for(seconds(30));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
}

#[test]
fn three_lost_slots_are_never_called_filled_and_all_comes_back_when_their_nodes_do() {
    let mut rig = Rig::roomy(10, 3);
    let segments = save_some(&mut rig);
    (1..=3).for_each(|lost| rig.switch_off(lost));
    (1..=3).for_each(|lost| rig.move_slot(lost, lost + 10));
    rig.run_for(seconds(60));
    assert!(!rig.is_settled());
    (1..=3).for_each(|lost| rig.switch_on(lost));
    rig.run_for(seconds(30));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
}

#[test]
fn a_lost_node_hands_in_the_only_copy_after_its_slot_was_called_filled() {
    let mut rig = Rig::roomy(3, 2);
    rig.switch_off(3);
    let segment = rig.save(KIB);
    (1..=2).for_each(|lost| rig.switch_off(lost));
    rig.switch_on(3);
    (1..=2).for_each(|lost| rig.move_slot(lost, lost + 3));
    rig.run_for(seconds(5));
    rig.switch_on(1);
    rig.run_for(seconds(2));
    assert!(rig.sound_fragments(segment) > 0, "readers give up on a segment that nobody has for long");
    rig.run_for(seconds(20));
    rig.assert_whole(&[segment]);
    assert_eq!(rig.nodes[1].store.space().used_bytes, 0);
}

/// Found by the simulator: after a loss was accepted, status went on counting such a copy as being rebuilt.
#[test]
fn a_copy_that_can_never_be_handed_in_does_not_count_as_being_rebuilt() {
    for is_damaged in [true, false] {
        let mut rig = Rig::roomy(3, 3);
        rig.save(KIB);
        rig.run_for(seconds(1));
        (1..=3).for_each(|lost| rig.switch_off(lost));
        (1..=3).for_each(|lost| rig.move_slot(lost, lost + 3));
        rig.edit(|map| map.groups[0].slots.iter_mut().for_each(|slot| slot.previous = None));
        rig.switch_on(1);
        if is_damaged {
            let file = rig.nodes[1].computer.disk().mount().open("fragments").unwrap();
            file.write_at(128 * KIB as u64, &[b"rotten"]).unwrap();
        } else {
            rig.run_for(seconds(2));
            rig.edit(|map| map.groups[0].slots[0].node = Slot::NOBODY);
        }
        rig.run_for(seconds(30));
        assert_eq!(rig.nodes[1].view.report().fragments_missing, 0);
    }
}

/// Found by the simulator with tiny bounds: only the next two owners were told, and the cluster said "ok".
#[test]
fn a_fragment_that_is_handed_in_sends_back_to_work_all_who_had_given_up() {
    let mut rig = Rig::roomy(10, 2);
    rig.run_for(seconds(1));
    rig.world.cut(&rig.nodes[0].computer, &rig.nodes[7].computer);
    let segment = rig.save(MIB);
    (1..=2).for_each(|lost| rig.switch_off(lost));
    (1..=2).for_each(|lost| rig.move_slot(lost, lost + 10));
    rig.run_for(seconds(20));
    assert_eq!(rig.sound_fragments(segment), 7);
    rig.switch_on(1);
    rig.run_for(seconds(20));
    rig.assert_whole(&[segment]);
}

#[test]
fn a_node_back_from_a_reboot_restores_what_it_missed_and_nothing_else() {
    let mut rig = Rig::roomy(3, 0);
    let mut segments = save_some(&mut rig);
    rig.switch_off(2);
    segments.extend([rig.save(MIB), rig.save(9)]);
    rig.run_for(seconds(60));
    rig.switch_on(2);
    rig.run_for(seconds(2));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
    assert_eq!(meter(&rig, "repair_fragments_restored"), 2);
}

#[test]
fn a_last_fragment_is_rebuilt_though_its_writer_died() {
    let mut rig = Rig::roomy(10, 0);
    rig.run_for(seconds(1));
    rig.world.cut(&rig.nodes[0].computer, &rig.nodes[7].computer);
    let segment = rig.save(MIB);
    assert_eq!(rig.sound_fragments(segment), 9);
    rig.switch_off(0);
    rig.run_for(seconds(1));
    assert_eq!(rig.sound_fragments(segment), 10);
}

#[test]
fn the_scrub_mends_a_bit_flipped_in_every_fragment_of_a_stripe() {
    let mut rig = Rig::roomy(10, 0);
    let segment = rig.save(MIB);
    rig.run_for(seconds(1));
    for fragment in Fragment::all_of(segment) {
        let file = rig.nodes[rig.owner(fragment)].computer.disk().mount().open("fragments").unwrap();
        let (at, mut byte) = ((128 + 9 * u64::from(fragment.index)) * 1024, [0]);
        file.read_at(at, &mut byte).unwrap();
        file.write_at(at, &[&[byte[0] ^ 1]]).unwrap();
    }
    assert_eq!(rig.sound_fragments(segment), 0);
    rig.run_for(seconds(60));
    rig.assert_whole(&[segment]);
}

/// Found by the simulator: the damage showed only at the next start, when two other nodes were down.
#[test]
fn the_scrub_mends_the_tables_that_only_a_start_would_read() {
    let mut rig = Rig::roomy(3, 0);
    let mut segments: Vec<Segment> = (0..80).map(|_| rig.save(KIB)).collect();
    rig.run_for(seconds(1));
    let disk = |index: usize| rig.nodes[index].computer.disk();
    [0, 4 * KIB as u64].into_iter().for_each(|offset| disk(1).spoil_sector("fragments", offset));
    for (index, damage) in [(2, &b"rotten"[..]), (3, &[0; 512])] {
        let file = disk(index).mount().open("fragments").unwrap();
        file.write_at(512, &[damage]).unwrap();
        file.sync().unwrap();
    }
    for _ in 0..130 {
        segments.push(rig.save(KIB));
        rig.run_for(seconds(10));
    }
    (1..=3).for_each(|index| rig.switch_off(index));
    for index in 1..=3 {
        rig.switch_on(index);
        assert!(segments.iter().all(|&segment| rig.sound_fragments(segment) == 1), "node {index}");
        rig.switch_off(index);
    }
}

#[test]
fn the_scrub_reaches_every_fragment_on_a_machine_that_is_never_on_for_a_whole_period() {
    let mut rig = Rig::roomy(3, 0);
    let segments: Vec<Segment> = (0..40).map(|_| rig.save(32 * KIB)).collect();
    rig.run_for(seconds(1));
    let file = rig.nodes[1].computer.disk().mount().open("fragments").unwrap();
    for at in (128 * KIB as u64..file.size().unwrap()).step_by(16 * KIB) {
        file.write_at(at, &[b"rotten"]).unwrap();
    }
    file.sync().unwrap();
    assert!(segments.iter().all(|&segment| rig.sound_fragments(segment) == 2));
    // The scrub's period is 600 s.
    for _day in 0..10 {
        rig.switch_off(1);
        rig.switch_on(1);
        rig.run_for(seconds(150));
    }
    assert_eq!(segments.iter().filter(|&&segment| rig.sound_fragments(segment) < 3).count(), 0);
}

#[test]
fn writers_do_not_take_the_room_that_a_rebuild_needs() {
    let mut rig = Rig::new(3, 1, |index| if index == 4 { 12 * MIB } else { 64 * MIB });
    let mut segments: Vec<Segment> = (0..32).map(|_| rig.save(256 * KIB)).collect();
    rig.nodes[4].store.limit_upkeep(NonZeroU64::new(256 * KIB as u64));
    rig.switch_off(1);
    rig.move_slot(1, 4);
    rig.run_for(seconds(1));
    segments.extend(std::iter::from_fn(|| rig.try_save(256 * KIB).ok()));
    rig.run_for(seconds(60));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
}

/// Found on real nodes: after a loss at 85% full, every save waited for the whole rebuild's room, and then failed.
#[test]
fn a_rebuild_that_garbage_will_pay_for_does_not_lock_users_out() {
    let mut rig = Rig::new(3, 1, |index| if index == 4 { 12 * MIB } else { 64 * MIB });
    let mut segments: Vec<Segment> = (0..43).map(|_| rig.save(256 * KIB)).collect();
    let garbage = Garbage { bytes: 20 * MIB as u64, ..Garbage::default() };
    rig.nodes.iter().for_each(|node| node.view.set_cluster_garbage(garbage));
    rig.switch_off(1);
    rig.move_slot(1, 4);
    for _ in 0..2 {
        rig.run_for(seconds(5));
        let began = rig.world.now();
        segments.push(rig.save(64 * KIB));
        let took = rig.world.now() - began;
        assert!(took < seconds(2) && !rig.is_settled(), "{took:?}, {:?}", rig.nodes[4].store.space());
    }
    // Nor does it wait for ever for a cleaner that does nothing.
    rig.run_for(seconds(40));
    assert!(rig.is_settled());
    rig.assert_whole(&segments);
}

/// Rebuilds a slot of 16 MiB on a link of 50 MB/s, while the heir's user pulls `blocks` at a time on each of
/// `streams`. Returns the shares of the link that the rebuild and the user had.
fn rebuild_beside_a_user(streams: usize, blocks: u32, pause: Duration) -> (f64, f64) {
    const LINK_BYTES_PER_SECOND: u64 = 50_000_000;
    let mut rig = Rig::roomy(10, 1);
    let segments: Vec<Segment> = (0..16).map(|_| rig.save(8 * MIB)).collect();
    rig.nodes.iter().for_each(|node| node.computer.set_link_rate(Some(LINK_BYTES_PER_SECOND * 8)));
    let pulled = Rc::new(Cell::new(0));
    for fragment in Fragment::all_of(segments[0]).filter(|&it| rig.owner(it) != 1).take(streams) {
        let (view, store, pulled) = (rig.nodes[11].view.clone(), rig.nodes[11].store.clone(), pulled.clone());
        rig.nodes[11].view.host().spawn(async move {
            while fetch(&view, fragment, 0..blocks, Class::Read).await.is_ok() {
                pulled.update(|bytes| bytes + blocks as usize * 4 * KIB);
                if pause.is_zero() {
                    store.note_loading();
                }
                view.host().sleep(pause).await;
            }
        });
    }
    rig.switch_off(1);
    rig.move_slot(1, 11);
    let began = rig.world.now();
    while !rig.is_settled() {
        rig.run_for(Duration::from_millis(100));
    }
    let link_bytes = (rig.world.now() - began).as_secs_f64() * LINK_BYTES_PER_SECOND as f64;
    ((128 * MIB) as f64 / link_bytes, pulled.get() as f64 / link_bytes)
}

#[test]
fn a_rebuild_takes_what_a_light_user_leaves_of_the_link() {
    for (streams, blocks, pause_ms) in [(1, 16, 20), (3, 256, 300), (4, 256, 450), (2, 256, 400)] {
        let (rebuild, _) = rebuild_beside_a_user(streams, blocks, Duration::from_millis(pause_ms));
        assert!(rebuild > 0.4, "{rebuild} beside {streams} streams of {blocks} blocks");
    }
}

#[test]
fn a_rebuild_takes_a_small_and_steady_share_of_a_full_link() {
    let (rebuild, user) = rebuild_beside_a_user(6, 16, Duration::ZERO);
    assert!((0.0125..0.025).contains(&rebuild) && user > 0.93, "{rebuild} and {user}");
}

/// Found on real nodes: reads that brought nothing were paid for, and a repair took minutes.
#[test]
fn a_rebuild_spends_no_time_on_segments_that_are_deleted_while_it_runs() {
    let mut rig = Rig::roomy(10, 1);
    (0..8).for_each(|_| _ = rig.save(8 * MIB));
    let store = rig.nodes[11].store.clone();
    let host = rig.nodes[11].view.host().clone();
    rig.nodes[11].view.host().spawn(async move {
        loop {
            store.note_loading();
            host.sleep(Duration::from_millis(100)).await;
        }
    });
    rig.switch_off(1);
    rig.move_slot(1, 11);
    rig.run_for(Duration::from_millis(100));
    for node in &rig.nodes[2..] {
        let store = node.store.clone();
        node.computer.run(async move { store.delete(store.list(Default::default(), None, 99)).await });
    }
    let began = rig.world.now();
    while !rig.is_settled() {
        rig.run_for(Duration::from_millis(100));
    }
    assert!(rig.world.now() - began < seconds(2), "{:?}", rig.world.now() - began);
}

/// Found on real nodes: with a quarter of them off for the night, repair took most of every link and restored nothing.
#[test]
fn nothing_is_read_and_little_is_asked_for_a_rebuild_that_must_wait_for_nodes() {
    for (replaced, only_off) in [(3, 0), (1, 2), (2, 3)] {
        let mut rig = Rig::roomy(10, 3);
        let segments: Vec<Segment> = (0..20).map(|_| rig.save(MIB)).collect();
        rig.run_for(seconds(6));
        (1..=replaced + only_off).for_each(|off| rig.switch_off(off));
        (1..=replaced).for_each(|lost| rig.move_slot(lost, lost + 10));
        rig.run_for(seconds(5));
        let received = |rig: &Rig| rig.nodes[11].view.rpc().received_bytes();
        let before = received(&rig);
        rig.run_for(seconds(300));
        assert!(received(&rig) - before < 32 * KIB as u64, "{} bytes", received(&rig) - before);
        assert!(!rig.is_settled());

        (1..=replaced + only_off).for_each(|off| rig.switch_on(off));
        rig.run_for(seconds(10));
        assert!(rig.is_settled());
        rig.assert_whole(&segments);
    }
}
