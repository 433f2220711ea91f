//! The target size.

use std::collections::BTreeSet;

use larkfs_base::{MIB, NodeId};

use crate::lost_data::Project;
use crate::studio::{LOST_AFTER, Studio, seconds};

const NODES: usize = 1000;

#[test]
fn a_thousand_nodes_join_outlive_their_chair_and_start_again_after_a_power_cut() {
    let mut studio = Studio::empty(1);
    // In waves, so that the first duties are placed before most nodes have come.
    for _ in 0..NODES / 50 {
        (0..50).for_each(|_| drop(studio.add()));
        studio.run_for(seconds(0.8));
    }
    let taken = studio.wait_until_ok(NODES - 1, seconds(30.0));
    println!("ok {taken:?} after the last join, at map version {}", studio.map(0).version);
    assert_eq!(studio.map(0).shards.len(), 4 * NODES);
    let most_managed = studio.running().map(|node| node.view().report().shards_managed).max();
    assert!(most_managed <= Some(8), "{most_managed:?}");
    studio.save(400, "pack", MIB);
    let queries = studio.count("manager_queries");
    (500..900).for_each(|reader| studio.assert_holds(reader, "pack", MIB));
    let queries = studio.count("manager_queries") - queries;
    println!("{queries} queries for 400 readers");
    assert!(queries <= 400 * 4);

    studio.run_for(seconds(5.0));
    let (taken, proposals) = (studio.stopwatch(), studio.count("manager_proposals"));
    crate::history::take(&studio, 400);
    println!("a snapshot took {:?}", taken());
    assert!(taken() < seconds(1.0));
    studio.run_for(seconds(1.0));
    assert_eq!(studio.count("manager_proposals"), proposals, "the snapshot has woken shards");

    let manager = studio.index_of(studio.map(0).shards[0].replicas[0].node);
    let chair = studio.index_of(studio.status(1).council_leader.unwrap());
    for (victim, name) in [(manager, "first"), (chair, "second")] {
        let (taken, lease) = (studio.stopwatch(), studio.node(victim).view().lease().unwrap().id);
        studio.lose_power(victim);
        studio.save(999, name, MIB);
        let witness = studio.node(998).view().clone();
        assert!(studio.run_until(seconds(5.0), || witness.map().has_ended(lease)));
        assert!(taken() < seconds(3.0), "{name}: {:?}", taken());
    }
    assert_eq!(studio.count("council_leases_lost"), 0);

    (0..NODES).for_each(|index| studio.lose_power(index));
    (0..NODES).rev().for_each(|index| studio.restart(index));
    let taken = studio.wait_until_ok(7, seconds(60.0));
    println!("ok {taken:?} after the power came back");
    studio.assert_holds(3, "second", MIB);
}

fn voter_sets(studio: &Studio) -> BTreeSet<BTreeSet<NodeId>> {
    studio.map(0).shards.iter().map(|shard| shard.replicas.iter().map(|it| it.node).collect()).collect()
}

#[test]
fn shards_gather_in_crews_at_a_hundred_stores_and_keep_their_files_as_a_crew_loses_three_machines() {
    let mut project = Project::save(3, 96, &[100; 200]);
    (0..8).for_each(|_| drop(project.studio.add()));
    let studio = &project.studio;
    // One dies while the shards are on their way.
    assert!(studio.run_until(seconds(30.0), || voter_sets(studio).len() < 350));
    studio.lose_power(50);
    project.write(1, "meanwhile", MIB);
    studio.restart(50);
    println!("gathered after {:?}", studio.wait_until_ok(0, seconds(120.0)));
    assert_eq!(voter_sets(studio).len(), studio.map(0).shards.len() / 10);

    let crew = voter_sets(studio).into_iter().find(|crew| !crew.contains(&studio.id(0))).unwrap();
    let crew = Vec::from_iter(crew.into_iter().map(|node| studio.index_of(node)));
    for leaving in [&crew[..2], &crew[2..3]] {
        leaving.iter().for_each(|&index| studio.lose_power(index));
        studio.run_for(LOST_AFTER + seconds(5.0));
        studio.wait_until_ok(0, seconds(120.0));
        assert_eq!(voter_sets(studio).len(), studio.map(0).shards.len() / 10);
    }
    assert_eq!(studio.count("council_leases_lost"), 0);
    project.files.push(("meanwhile".into(), MIB));
    assert_eq!(project.failing_reads(), [].into());
}
