//! A disk is given up only when what it really holds is safe elsewhere.

use larkfs_base::{KIB, MIB, NodeId};
use larkfs_map::{Petition, PetitionError};
use larkfs_operator::NodeSummary;

use crate::studio::{LOST_AFTER, Studio, seconds};

const FILES: usize = 12;

pub fn petition(studio: &Studio, asker: usize, petition: Petition) -> Result<(), PetitionError> {
    let view = studio.node(asker).view().clone();
    studio.finish(studio.computers[asker].spawn(async move { view.petition(&petition).await }))
}

pub fn summary(studio: &Studio, asker: usize, node: NodeId) -> NodeSummary {
    let operator = studio.node(asker).operator().clone();
    let survey = studio.finish(studio.computers[asker].spawn(async move { operator.survey(false).await }));
    survey.nodes.into_iter().find(|it| it.id == node).unwrap()
}

pub fn await_summary(studio: &Studio, asker: usize, node: NodeId, holds: impl Fn(&NodeSummary) -> bool) {
    let took = studio.stopwatch();
    while !holds(&summary(studio, asker, node)) {
        assert!(took() < seconds(300.0), "{:#?}\n{:#?}", summary(studio, asker, node), studio.status(asker));
        studio.run_for(seconds(0.1));
    }
}

pub fn save_files(studio: &Studio, writer: usize) {
    (0..FILES).for_each(|number| studio.save(writer, &format!("scene {number}"), MIB + number * KIB));
    studio.run_for(seconds(3.0));
}

pub fn assert_files(studio: &Studio, reader: usize) {
    (0..FILES).for_each(|number| studio.assert_holds(reader, &format!("scene {number}"), MIB + number * KIB));
}

fn empty_the_store(studio: &Studio, index: usize) {
    studio.stop(index);
    let file = studio.computers[index].disk().mount().open("fragments").unwrap();
    file.set_size(0).and_then(|()| file.sync()).unwrap();
    studio.restart(index);
}

/// Node 7 has been replaced while two stores were emptied, and is back with the last copies. It is slow to hand them in.
fn studio_with_last_copies(seed: u64) -> (Studio, NodeId) {
    let studio = Studio::up(seed, 8);
    save_files(&studio, 0);
    let node = studio.id(7);
    studio.stop(7);
    [5, 6].into_iter().for_each(|index| empty_the_store(&studio, index));
    studio.run_for(LOST_AFTER);
    await_summary(&studio, 0, node, |it| it.duties() == 0);
    studio.computers[7].set_link_rate(Some(500_000));
    studio.restart(7);
    studio.node(7);
    while petition(&studio, 0, Petition::Drain { node, draining: true }).is_err() {
        studio.run_for(seconds(0.05));
    }
    await_summary(&studio, 0, node, |it| it.draining && it.duties() == 0);
    (studio, node)
}

#[test]
fn a_drain_ends_only_once_the_last_copies_have_been_handed_in() {
    let (studio, node) = studio_with_last_copies(1);
    await_summary(&studio, 0, node, NodeSummary::is_drained);
    studio.stop(7);
    assert_files(&studio, 1);
    petition(&studio, 0, Petition::Forget(node)).unwrap();
}

#[test]
fn a_node_with_last_copies_and_no_duties_is_not_forgotten() {
    let (studio, node) = studio_with_last_copies(2);
    studio.stop(7);
    assert!(matches!(petition(&studio, 0, Petition::Forget(node)), Err(PetitionError::Denied(_))));
    studio.computers[7].set_link_rate(None);
    studio.restart(7);
    studio.wait_until_ok(0, seconds(120.0));
    assert_files(&studio, 1);
}

/// By the map only one slot of each group is missing.
#[test]
fn a_dead_node_is_not_forgotten_while_two_others_are_still_being_rebuilt_from_it() {
    let studio = Studio::up(3, 8);
    save_files(&studio, 0);
    let node = studio.id(7);
    for index in [5, 6] {
        studio.computers[index].set_link_rate(Some(500_000));
        empty_the_store(&studio, index);
    }
    studio.run_for(seconds(10.0));
    studio.stop(7);
    assert!(matches!(petition(&studio, 0, Petition::Forget(node)), Err(PetitionError::Denied(_))));
}

#[test]
fn a_node_is_not_drained_while_it_votes() {
    let studio = Studio::up(4, 9);
    let node = studio.id(8);
    // Heirs cannot take their shards in a hurry.
    (0..8).for_each(|index| studio.computers[index].set_disk_latency(seconds(0.2)));
    petition(&studio, 0, Petition::Drain { node, draining: true }).unwrap();
    await_summary(&studio, 0, node, NodeSummary::is_drained);
    assert_eq!(studio.node(8).view().report().shards_managed, 0);
    (0..8).for_each(|index| studio.computers[index].set_disk_latency(seconds(0.001)));
    [8, 7, 6].into_iter().for_each(|index| studio.lose_power(index));
    studio.run_for(seconds(4.0));
    let managed: u32 = studio.running().map(|it| it.view().report().shards_managed).sum();
    assert_eq!(managed as usize, studio.map(0).shards.len());
}

/// Only the machine can tell this from a disk that has moved, and the simulated ones have no ids, like those of one image.
#[larkfs_bugs::limit(L21, "the clone has taken its place")]
#[test]
fn a_clone_with_the_same_machine_id_does_not_replace_a_machine_that_is_off() {
    let mut studio = Studio::up(5, 5);
    studio.stop(4);
    let clone = studio.add_computer();
    studio.kill(clone);
    studio.computers[clone].disk().restore(&studio.computers[4].disk().copy());
    assert!(studio.finish(studio.start(clone, studio.through(0))).is_err(), "the clone has taken its place");
}

/// Each verification is cut short by a node that goes or comes, the chair among them.
#[test]
fn a_node_with_last_copies_is_not_forgotten_while_others_come_and_go() {
    for seed in 10..14 {
        let (studio, node) = studio_with_last_copies(seed);
        studio.stop(7);
        for round in 0..12 {
            let (flapping, view) = (1 + (seed as usize + round) % 6, studio.node(0).view().clone());
            let ruling =
                studio.computers[0].spawn(async move { view.petition(&Petition::Forget(node)).await });
            studio.run_for(seconds(0.15 * round as f64));
            studio.lose_power(flapping);
            studio.run_for(seconds(0.4 * round as f64));
            studio.restart(flapping);
            assert!(studio.finish(ruling).is_err(), "seed {seed}, round {round}");
            studio.node(flapping);
        }
        studio.computers[7].set_link_rate(None);
        studio.restart(7);
        studio.wait_until_ok(0, seconds(120.0));
        assert_files(&studio, 1);
    }
}

#[test]
fn an_operators_order_waits_for_an_election() {
    for victim in 0..5 {
        let (studio, asker) = (Studio::up(30, 5), (victim + 1) % 5);
        let (operator, node) = (studio.node(asker).operator().clone(), studio.id(asker));
        studio.kill(victim);
        studio.run_for(seconds(0.3));
        let order = async move { operator.petition(&Petition::Drain { node, draining: false }).await };
        studio.finish(studio.computers[asker].spawn(order)).unwrap();
    }
}

fn is_any_missing(studio: &Studio) -> bool {
    studio.running().any(|it| it.view().report().fragments_missing > 0)
}

/// A ninth machine makes the groups wider.
fn studio_with_a_newcomer(seed: u64) -> Studio {
    let mut studio = Studio::up(seed, 8);
    save_files(&studio, 0);
    studio.add();
    assert!(!studio.run_until(seconds(10.0), || is_any_missing(&studio)), "seed {seed}, at the join");
    studio
}

#[test]
fn no_fragment_counts_as_missing_while_a_machine_joins() {
    (1..=3).for_each(|seed| drop(studio_with_a_newcomer(seed)));
}

/// N172. The cleaner replaces small segments while they are being copied.
#[test]
fn nor_while_a_healthy_one_is_drained_and_taken_back() {
    (1..=3).for_each(drain_and_take_back);
}

fn drain_and_take_back(seed: u64) {
    let studio = studio_with_a_newcomer(seed);
    let node = studio.id(8);
    studio.computers.iter().for_each(|it| it.set_link_rate(Some(20_000_000)));
    for round in 0..6 {
        (0..200).for_each(|number| studio.save(number % 8, &format!("frame {round}.{number}"), 20 * KIB));
        // On links that the cleaner fills, a save may leave a fragment late. That one is truly missing, and no drain is to blame.
        studio.run_for(seconds(2.0));
        assert!(
            studio.run_until(seconds(5.0), || !is_any_missing(&studio)),
            "seed {seed}, before round {round}"
        );
        for draining in [true, false] {
            petition(&studio, 0, Petition::Drain { node, draining }).unwrap();
            let span = seconds(1.0 + round as f64);
            assert!(!studio.run_until(span, || is_any_missing(&studio)), "seed {seed}, in round {round}");
        }
    }
}

/// N264. The other seats vouch for its disk, and the council drops it before it has reached the chair.
#[test]
fn a_node_that_is_dropped_amid_its_start_begins_again_by_itself() {
    let studio = &Studio::up(1, 8);
    save_files(studio, 0);
    let chair = (0..8).find(|&index| studio.node(index).is_council_leader()).unwrap();
    let index = (1..8).find(|index| !studio.seats(0).contains(index)).unwrap();
    let (node, computer) = (studio.id(index), &studio.computers[index]);
    studio.stop(index);
    studio.run_for(LOST_AFTER + seconds(30.0));
    studio.world.cut(computer, &studio.computers[chair]);
    let started = studio.start(index, studio.through((chair + 1) % 8));
    studio.run_for(seconds(5.0));
    petition(studio, chair, Petition::Forget(node)).unwrap();
    assert!(studio.world.run_until(seconds(60.0), || !studio.map(chair).members.contains_key(&node)));
    studio.world.heal();
    studio.world.run_for(seconds(10.0));
    assert!(computer.is_restarting(), "{:?}, {:?}", started.take(), computer.halted());
    studio.kill(index);
    studio.restart(index);
    assert_files(studio, index);
}
