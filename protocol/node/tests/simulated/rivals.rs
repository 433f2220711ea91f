//! Several operators accept a loss at once, or each on one side of a dead switch.

use larkfs_base::{Ino, KIB};
use larkfs_map::Petition;
use larkfs_node::{Entry, Verdict, refound};

use crate::lost_data::Project;
use crate::refounding::{
    accept_loss, ask, assert_recovered, back_up_one_by_one, eras, reimage, seated, start, supervise,
};
use crate::studio::{Studio, empty_file, seconds};

/// What `larkfs accept-loss --yes --gone` does on node `index`, whether or not its side has the council.
fn go_on_without(studio: &Studio, index: usize, gone: &[usize]) {
    if ask(studio, index, gone, true).unwrap().is_none() {
        let (node, map) = (studio.node(index), studio.map(index));
        let is_gone = |address| gone.iter().any(|&it| studio.computers[it].address() == address);
        let gone = map.members.iter().filter(|(_, it)| is_gone(it.address)).map(|(&node, _)| node).collect();
        let write_off = async move { node.operator().petition(&Petition::WriteOff(gone)).await };
        studio.computers[index].run_within(seconds(60.0), write_off).unwrap().unwrap();
    }
}

/// The two sides' leases cannot be compared, so these leave out the studio's own check.
fn make(studio: &Studio, index: usize, name: &'static str) {
    let client = client_of(studio, index);
    let make = async move { client.make(Ino::ROOT, name.as_bytes(), empty_file()).await };
    studio.computers[index].run_within(seconds(60.0), make).unwrap().unwrap();
}

fn has(studio: &Studio, index: usize, name: &'static str) -> bool {
    let client = client_of(studio, index);
    let lookup = async move { client.lookup(Ino::ROOT, name.as_bytes()).await };
    matches!(studio.computers[index].run_within(seconds(60.0), lookup), Some(Ok(Some(_))))
}

fn client_of(studio: &Studio, index: usize) -> larkfs_fs::Client {
    let address = studio.computers[index].address();
    studio.running().find(|node| node.view().rpc().address() == address).expect("the node is not up").fs()
}

/// The council is on the larger side, on the smaller, or on neither.
#[test]
fn the_smaller_side_of_a_dead_switch_stops_keeps_its_saves_and_is_named_by_the_other() {
    for (seed, seats_on_smaller, seats_off) in [(1, 0, 0), (2, 2, 0), (3, 3, 0), (4, 2, 1)] {
        let project = Project::save(seed, 12, &[KIB; 6]);
        let (studio, seats) = (&project.studio, seated(&project.studio, 4));
        let all_seats = studio.seats(0);
        let others = (1..12).filter(|index| !all_seats.contains(index));
        let smaller = Vec::from_iter(seats[..seats_on_smaller].iter().copied().chain(others).take(4));
        let off = &seats[seats_on_smaller..][..seats_off];
        let larger = Vec::from_iter((0..12).filter(|index| !smaller.contains(index) && !off.contains(index)));
        let cut = || {
            studio.world.partition(&Vec::from_iter(smaller.iter().map(|&it| studio.computers[it].clone())))
        };
        off.iter().for_each(|&index| studio.kill(index));
        cut();
        studio.run_for(seconds(20.0));
        let mut sides = [(smaller[0], [&larger, off].concat()), (0, [&smaller, off].concat())];
        sides.sort_by_key(|&(index, _)| studio.status(index).health);
        sides.iter().for_each(|(index, gone)| go_on_without(studio, *index, gone));
        supervise(studio, 100.0);
        make(studio, 0, "larger");
        make(studio, smaller[0], "smaller");

        studio.world.heal();
        supervise(studio, 30.0);
        assert_eq!((eras(studio).len(), studio.running().count()), (1, larger.len()), "in seed {seed}");
        let status = studio.status(0);
        let is_named = status.concerns.iter().any(|it| it.contains("a cluster of their own"));
        assert!(status.health >= Verdict::Unavailable && is_named, "{status:#?}");
        assert_eq!(ask(studio, smaller[0], &[], true), Ok(None));

        // Its saves can be copied out.
        cut();
        smaller.iter().for_each(|&index| studio.kill(index));
        smaller.iter().for_each(|&index| start(studio, index));
        supervise(studio, 30.0);
        assert!(has(studio, smaller[0], "smaller"), "in seed {seed}");

        studio.world.heal();
        supervise(studio, 30.0);
        assert_eq!(accept_loss(&project, 0, &[]).nodes_forked.len(), smaller.len());
        studio.wait_until_ok(0, seconds(120.0));
        assert!(has(studio, smaller[0], "larger"), "in seed {seed}");
        assert_eq!(project.failing_reads(), [].into());
    }
}

/// A node answers challenges, and so is named, before it has opened its disk and can say what it holds.
#[test]
fn a_rival_that_is_named_while_it_opens_its_disk_is_taken_in() {
    let project = Project::save(1, 4, &[KIB; 3]);
    let studio = &project.studio;
    studio.world.partition(&studio.computers[3..]);
    studio.run_for(seconds(20.0));
    go_on_without(studio, 0, &[3]);
    go_on_without(studio, 3, &[0, 1, 2]);
    supervise(studio, 60.0);
    make(studio, 0, "larger");
    studio.kill(3);
    studio.world.heal();

    studio.computers[3].set_disk_latency(seconds(5.0));
    start(studio, 3);
    let is_named = || studio.status(0).concerns.iter().any(|it| it.contains("a cluster of their own"));
    assert!(studio.run_until(seconds(120.0), is_named));

    let node = studio.node(0);
    let command = studio.computers[0].spawn(async move { node.refound(&[], true).await });
    studio.world.run_for(seconds(15.0));
    studio.computers[3].set_disk_latency(seconds(0.001));
    assert_eq!(studio.finish(command).unwrap().expect("the rival was left out").nodes_forked.len(), 1);
    supervise(studio, 10.0);
    project.accept_loss(Vec::new());
    studio.wait_until_ok(0, seconds(120.0));
    assert!(has(studio, 3, "larger"));
}

/// The one that has opened its disk is reason enough to found anew, and the map does not wait for the other.
#[test]
fn a_rival_that_opens_its_disk_later_than_the_rest_of_its_side_is_taken_in() {
    let project = Project::save(1, 7, &[KIB; 3]);
    let studio = &project.studio;
    studio.world.partition(&studio.computers[5..]);
    studio.run_for(seconds(20.0));
    go_on_without(studio, 0, &[5, 6]);
    go_on_without(studio, 5, &[0, 1, 2, 3, 4]);
    supervise(studio, 60.0);
    [5, 6].into_iter().for_each(|index| studio.kill(index));
    studio.world.heal();

    studio.computers[6].set_disk_latency(seconds(5.0));
    [5, 6].into_iter().for_each(|index| start(studio, index));
    let slow = studio.computers[6].address().to_string();
    let is_named = |it: &String| it.contains("a cluster of their own") && it.contains(&slow);
    assert!(studio.run_until(seconds(120.0), || studio.status(0).concerns.iter().any(is_named)));

    let node = studio.node(0);
    let command = studio.computers[0].spawn(async move { node.refound(&[], true).await });
    studio.world.run_for(seconds(15.0));
    studio.computers[6].set_disk_latency(seconds(0.001));
    assert_eq!(studio.finish(command).unwrap().unwrap().nodes_forked.len(), 2, "a rival was left out");
}

/// Nobody runs the command again.
#[test]
fn four_operators_at_once_leave_no_node_down() {
    for seed in 0..24 {
        let mut project = Project::save(seed, 7, &[KIB; 3]);
        let (studio, mut random) = (&project.studio, project.studio.world.random());
        let emptied = seated(studio, 3);
        reimage(studio, &emptied);
        for index in (0..7).filter(|index| !emptied.contains(index)) {
            let rpc = studio.computers[index].rpc();
            drop(studio.computers[index].spawn(async move { refound(&rpc, &[], true).await }));
            studio.world.run_for(seconds(0.002 * seed as f64 * random.f64().powi(2)));
        }
        supervise(studio, 45.0);
        assert_eq!((eras(studio).len(), studio.running().count()), (1, 7), "in seed {seed}");
        project.accept_loss(Vec::new());
        assert_recovered(&mut project);
    }
}

/// An operator tries the backups out on other machines, in a network of their own, which is later joined to the real one.
/// One backup is missing, so the copy calls at that machine's address. The real cluster may have given up a machine too.
#[test]
fn a_cluster_that_works_takes_no_notice_of_a_copy_that_was_founded_from_its_backups() {
    const REAL: usize = 7;
    for real_gives_up in [0, 2] {
        let mut project = Project::save(1, REAL, &[KIB; 3]);
        let backups = back_up_one_by_one(&project);
        let copies = Vec::from_iter((1..REAL).map(|_| project.studio.add_computer()));
        let studio = &project.studio;
        copies.iter().for_each(|&index| studio.kill(index));
        let gone = Vec::from_iter(REAL - real_gives_up..REAL);
        gone.iter().for_each(|&index| studio.kill(index));
        studio.run_for(seconds(20.0));
        if !gone.is_empty() {
            go_on_without(studio, 0, &gone);
        }
        make(studio, 0, "later");
        found_a_copy_without_the_first(studio, &copies, &backups);

        studio.world.heal();
        supervise(studio, 30.0);
        assert!((0..REAL - real_gives_up).all(|index| has(studio, index, "later")), "a save is gone");
        // This one is told of the copy's machines too.
        studio.kill(1);
        start(studio, 1);
        supervise(studio, 30.0);
        assert!(has(studio, 1, "later"), "a node that restarted has gone over to the copy");
        let real = Vec::from_iter(0..REAL - real_gives_up);
        real.iter().for_each(|&index| studio.lose_power(index));
        for &index in real.iter().rev() {
            start(studio, index);
            supervise(studio, 3.0);
        }
        supervise(studio, 30.0);
        assert!(real.iter().all(|&index| has(studio, index, "later")), "a power cut has cost a save");
    }
}

/// It is left cut off from the real machines.
fn found_a_copy_without_the_first(studio: &Studio, copies: &[usize], backups: &[larkfs_world::DiskImage]) {
    studio.world.partition(&studio.computers[backups.len()..]);
    let seeds = Vec::from_iter(copies.iter().map(|&it| studio.computers[it].address()));
    let start_copy = |index: usize| drop(studio.start(index, Entry::Join(seeds.clone())));
    for (&index, backup) in copies.iter().zip(&backups[1..]) {
        studio.computers[index].disk().restore(backup);
        start_copy(index);
    }
    studio.world.run_for(seconds(30.0));
    let asked = copies[0];
    let rpc = studio.computers[asked].rpc();
    let found = async move { refound(&rpc, &["ws0".into()], true).await };
    studio.computers[asked].run_within(seconds(60.0), found).unwrap().unwrap().unwrap();
    for _ in 0..300 {
        studio.world.run_for(seconds(0.1));
        for &index in copies.iter().filter(|&&it| studio.computers[it].halted().is_some()) {
            studio.kill(index);
            start_copy(index);
        }
    }
    make(studio, asked, "in the copy");
}

#[test]
fn a_machine_that_a_copy_has_given_up_waits_for_its_own_cluster() {
    start_alone_beside_a_copy(5);
}

#[test]
fn so_it_does_if_it_is_told_to_join_through_a_real_machine() {
    start_alone_beside_a_copy(1);
}

/// The real machines are the first five.
fn start_alone_beside_a_copy(through: usize) {
    let mut project = Project::save(1, 5, &[KIB; 3]);
    let backups = back_up_one_by_one(&project);
    let copies = Vec::from_iter((1..5).map(|_| project.studio.add_computer()));
    let studio = &project.studio;
    copies.iter().for_each(|&index| studio.kill(index));
    make(studio, 0, "later");
    found_a_copy_without_the_first(studio, &copies, &backups);
    (0..5).for_each(|index| studio.lose_power(index));
    studio.world.heal();
    let started = studio.start(0, studio.through(through));
    studio.world.run_for(seconds(60.0));
    assert!(!started.is_ready(), "it has gone over to the copy");
    assert_eq!(studio.computers[0].disk().size_of("aside.1.raft.db"), 0);
}

/// The sides meet all at once, or the two smaller ones first.
#[test]
fn of_three_sides_the_largest_goes_on() {
    for seed in 0..2 {
        let project = Project::save(seed, 12, &[KIB; 6]);
        let studio = &project.studio;
        let sides = [0..5, 5..9, 9..12];
        sides[1..].iter().for_each(|side| studio.world.partition(&studio.computers[side.clone()]));
        studio.run_for(seconds(20.0));
        let mut by_health = sides.clone();
        by_health.sort_by_key(|side| studio.status(side.start).health);
        for side in by_health {
            go_on_without(studio, side.start, &Vec::from_iter((0..12).filter(|it| !side.contains(it))));
        }
        supervise(studio, 60.0);
        make(studio, 0, "largest");
        studio.world.heal();
        if seed == 1 {
            studio.world.partition(&studio.computers[..5]);
            supervise(studio, 20.0);
            studio.world.heal();
        }
        supervise(studio, 30.0);
        assert_eq!((eras(studio).len(), studio.running().count()), (1, 5), "in seed {seed}");
        assert_eq!(accept_loss(&project, 0, &[]).nodes_forked.len(), 7);
        studio.wait_until_ok(0, seconds(120.0));
        assert!(has(studio, 11, "largest"), "in seed {seed}");
        assert_eq!(project.failing_reads(), [].into(), "in seed {seed}");
    }
}
