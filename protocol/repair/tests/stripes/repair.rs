//! Slots that move, nodes that return, and damage that nobody has read yet.

use std::time::Duration;

use larkfs_base::{KIB, MIB, Segment};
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
