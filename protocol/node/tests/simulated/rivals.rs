//! Several operators accept a loss at once, or each on one side of a dead switch.

use larkfs_base::{Ino, KIB};
use larkfs_client::Lookup;
use larkfs_map::Petition;
use larkfs_node::{Verdict, refound};

use crate::lost_data::Project;
use crate::refounding::{accept_loss, ask, assert_recovered, eras, reimage, seated, start, supervise};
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
    matches!(studio.computers[index].run_within(seconds(60.0), lookup), Some(Ok(Lookup::Found(_))))
}

fn client_of(studio: &Studio, index: usize) -> larkfs_client::Client {
    let address = studio.computers[index].address();
    studio.running().find(|node| node.view().rpc().address() == address).expect("the node is not up").client()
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
