//! Paths that carry datagrams and no connections, between machines that each pass the test of their own link.

use std::time::Duration;

use larkfs_base::MIB;
use larkfs_node::Verdict;
use larkfs_world::LinkFault::{self, BlocksConnections, DropsLargePackets};

use crate::studio::{Studio, seconds};

const NODES: usize = 12;
const STALL_MAX: Duration = Duration::from_secs(5);

/// A cluster with some data, and the manager of its root directory.
fn studio_and_manager(seed: u64) -> (Studio, usize) {
    let studio = Studio::up(seed, NODES);
    (0..NODES).for_each(|index| studio.save(index, &format!("first {index}"), MIB));
    let manager = studio.index_of(studio.map(0).shards[0].replicas[0].node);
    (studio, manager)
}

fn between(side: &[usize], others: &[usize]) -> Vec<(usize, usize)> {
    side.iter().flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)])).collect()
}

/// A node, and one with which it tests its link. Among twelve nodes, each of these two is a witness of the other.
fn with_its_witness(studio: &Studio, index: usize) -> [usize; 2] {
    let ids: Vec<_> = studio.map(0).members.keys().copied().collect();
    let place = ids.iter().position(|&id| id == studio.id(index)).unwrap();
    [index, studio.index_of(ids[(place + 5) % NODES])]
}

fn all_but(side: &[usize]) -> Vec<usize> {
    (0..NODES).filter(|index| !side.contains(index)).collect()
}

fn sicken(studio: &Studio, paths: &[(usize, usize)], fault: LinkFault) {
    paths.iter().for_each(|&(from, to)| studio.computers[from].sicken_path_to(&studio.computers[to], fault));
}

fn heal(studio: &Studio, paths: &[(usize, usize)]) {
    paths.iter().for_each(|&(from, to)| studio.computers[from].heal_path_with(&studio.computers[to]));
    studio.wait_until_ok(0, seconds(60.0));
}

/// Each of `users` saves small and large files, and the next one reads them.
fn work(studio: &Studio, users: &[usize], stall_max: Duration) {
    for bytes in [3000, MIB, 3000] {
        for (place, &writer) in users.iter().enumerate() {
            let (name, taken) = (format!("scene {:?}", studio.world.now()), studio.stopwatch());
            studio.save(writer, &name, bytes);
            assert!(taken() < stall_max, "a save of {bytes} bytes on node {writer} took {:?}", taken());
            let taken = studio.stopwatch();
            studio.assert_holds(users[(place + 1) % users.len()], &name, bytes);
            assert!(taken() < stall_max, "a read of {bytes} bytes took {:?}", taken());
        }
        studio.run_for(seconds(2.0));
    }
}

fn names_a_path_of(studio: &Studio, index: usize) -> bool {
    let status = studio.status(index);
    let is_named = |it: &String| it.starts_with("connections stall") && it.contains(&format!("ws{index} "));
    status.health == Verdict::Degraded && status.concerns.iter().any(is_named)
}

#[test]
fn a_bad_path_to_a_manager_is_gone_round_and_named_until_it_heals() {
    for (seed, fault) in (0..6).zip([DropsLargePackets, BlocksConnections].into_iter().cycle()) {
        let (studio, manager) = studio_and_manager(seed);
        let far = [5, 6].map(|step| (manager + step) % NODES);
        // In both directions, then only from the manager, and then only to it.
        let mut paths = between(&[manager], &far);
        paths.retain(|&(from, _)| seed < 2 || (from == manager) == (seed < 4));
        sicken(&studio, &paths, fault);
        work(&studio, &[far[0], far[1], manager], STALL_MAX);
        assert!(names_a_path_of(&studio, manager), "{seed}: {:#?}", studio.status(manager));
        heal(&studio, &paths);
        work(&studio, &[far[0], far[1], manager], seconds(1.0));
        assert_eq!(studio.count("council_leases_lost") + studio.count("council_quarantines"), 0);
    }
}

#[test]
fn another_node_passes_the_messages_on_when_the_first_dies_or_is_paused() {
    let (studio, manager) = studio_and_manager(1);
    let far = (manager + 6) % NODES;
    sicken(&studio, &between(&[manager], &[far]), BlocksConnections);
    work(&studio, &[far, manager], STALL_MAX);
    for victim in all_but(&[manager, far]) {
        studio.computers[victim].pause();
        work(&studio, &[far, manager], STALL_MAX);
        studio.computers[victim].resume();
        studio.run_for(seconds(8.0));
    }
    studio.kill((manager + 3) % NODES);
    work(&studio, &[far, manager], STALL_MAX);
}

/// Each machine behind the switch has a sound path to a neighbour, and no third machine reaches both sides.
#[test]
fn machines_behind_a_switch_with_a_wrong_mtu_go_on_in_small_packets() {
    for seed in 0..3 {
        let (studio, manager) = studio_and_manager(seed);
        let behind = with_its_witness(&studio, (manager + seed as usize) % NODES);
        let (others, paths) = (all_but(&behind), between(&behind, &all_but(&behind)));
        sicken(&studio, &paths, DropsLargePackets);
        work(&studio, &[behind[0], others[0], behind[1], others[5]], STALL_MAX * 2);
        assert!(names_a_path_of(&studio, behind[0]), "{seed}: {:#?}", studio.status(behind[0]));
        heal(&studio, &paths);
        assert_eq!(studio.count("council_quarantines"), 0);
    }
}

#[test]
fn with_no_route_left_the_side_that_has_the_council_goes_on_without_the_other() {
    for seed in 0..3 {
        let (studio, manager) = studio_and_manager(seed);
        let behind = with_its_witness(&studio, manager);
        let (others, paths) = (all_but(&behind), between(&behind, &all_but(&behind)));
        sicken(&studio, &paths, BlocksConnections);
        work(&studio, &[others[0], others[5]], STALL_MAX * 3);
        let sick = || {
            let map = studio.map(others[0]);
            (0..NODES).filter(|&index| map.ailment_of(studio.id(index)).is_some()).collect::<Vec<_>>()
        };
        assert!(studio.run_until(seconds(20.0), || sick().contains(&manager)), "{seed}: {:?}", sick());
        assert!(sick().iter().all(|index| behind.contains(index)), "{seed}: {:?}", sick());
        work(&studio, &[others[0], others[5]], STALL_MAX);
        heal(&studio, &paths);
        work(&studio, &behind, STALL_MAX);
    }
}

fn chair_of(studio: &Studio) -> usize {
    (0..studio.computers.len()).find(|&index| studio.node(index).is_council_leader()).unwrap()
}

fn each_way(one: usize, other: usize) -> [Vec<(usize, usize)>; 3] {
    [vec![(one, other)], vec![(other, one)], between(&[one], &[other])]
}

#[test]
fn among_three_nodes_the_third_passes_the_messages_on() {
    for (seed, fault) in (0..6).zip([DropsLargePackets, BlocksConnections].into_iter().cycle()) {
        let studio = Studio::up(seed, 3);
        let chair = chair_of(&studio);
        let paths = &each_way(chair, (chair + 1) % 3)[seed as usize / 2];
        sicken(&studio, paths, fault);
        work(&studio, &[0, 1, 2], STALL_MAX);
        heal(&studio, paths);
        assert_eq!(studio.count("council_leases_lost") + studio.count("council_quarantines"), 0, "{seed}");
    }
}

#[test]
fn a_node_joins_and_restarts_although_its_path_to_the_chair_is_bad() {
    for (seed, fault) in (0..6).zip([DropsLargePackets, BlocksConnections].into_iter().cycle()) {
        let (mut studio, _) = studio_and_manager(seed);
        let (chair, new) = (chair_of(&studio), studio.add_computer());
        let seed_node = (chair + 1) % NODES;
        let paths = &each_way(chair, new)[seed as usize / 2];
        sicken(&studio, paths, fault);
        for start in 0..3 {
            let taken = studio.stopwatch();
            studio.finish(studio.start(new, studio.through(seed_node))).unwrap();
            assert!(taken() < STALL_MAX * 3, "{seed}: start {start} took {:?}", taken());
            work(&studio, &[new, chair], STALL_MAX);
            studio.kill(new);
        }
    }
}

#[test]
fn a_cluster_starts_after_a_power_cut_with_bad_paths_among_its_seats() {
    for (seed, fault) in (0..4).zip([DropsLargePackets, BlocksConnections].into_iter().cycle()) {
        let (studio, _) = studio_and_manager(seed);
        let seats = studio.seats(0);
        let paths = between(&seats[..2], &seats[2..]);
        (0..NODES).for_each(|index| studio.lose_power(index));
        sicken(&studio, &paths, fault);
        (0..NODES).for_each(|index| studio.restart(index));
        (0..NODES).for_each(|index| drop(studio.node(index)));
        studio.run_for(seconds(10.0));
        work(&studio, &seats, STALL_MAX);
        assert_eq!(studio.count("council_quarantines"), 0, "{seed}");
    }
}

/// Two seats of five, or one of three, reach nobody.
#[test]
fn no_healthy_node_is_quarantined_for_its_paths_to_sick_ones() {
    for (seed, (nodes, sick)) in (0..8).zip([(3, 1), (4, 1), (5, 2), (NODES, 2)].into_iter().cycle()) {
        let studio = Studio::up(seed, nodes);
        let sick = studio.seats(0)[..sick].to_vec();
        let healthy = Vec::from_iter((0..nodes).filter(|index| !sick.contains(index)));
        let ids = Vec::from_iter(healthy.iter().map(|&index| studio.id(index)));
        let fault = if seed < 4 { BlocksConnections } else { DropsLargePackets };
        let mut paths = between(&sick, &Vec::from_iter(0..nodes));
        paths.retain(|(from, to)| from != to);
        sicken(&studio, &paths, fault);
        for _ in 0..5 {
            work(&studio, &healthy[..2], STALL_MAX * 2);
            let map = studio.map(healthy[0]);
            assert!(ids.iter().all(|&id| map.is_up(id)), "{seed}: {:#?}", studio.status(healthy[0]));
        }
        heal(&studio, &paths);
    }
}
