//! Running machines have their snapshots taken one after another while a drain moves replicas, and all are put back.

use larkfs_base::{KIB, MIB};
use larkfs_map::Petition;
use larkfs_node::Verdict;

use crate::lost_data::Project;
use crate::refounding::{assert_recovered, snapshot_at_once, start, supervise};
use crate::retiring::petition;
use crate::studio::seconds;

const NODES: usize = 7;

/// Only the snapshot of the machine that is drained is from `late_s` into its drain. Returns once all have started again.
fn restored_amid_a_drain(seed: u64, late_s: f64) -> Project {
    let project = Project::save(seed, NODES, &[100, 30 * KIB, MIB]);
    let studio = &project.studio;
    let drained = (1..NODES).find(|index| !studio.seats(0).contains(index)).unwrap();
    let mut snapshots = snapshot_at_once(studio);
    petition(studio, 0, Petition::Drain { node: studio.id(drained), draining: true }).unwrap();
    studio.run_for(seconds(late_s));
    // The map is written down some time after the replicas have acted on it. With the later one, it would stop the others.
    let disk = studio.computers[drained].disk();
    studio.kill(drained);
    disk.mount().remove("map").and_then(|()| disk.mount().sync_names()).unwrap();
    snapshots[drained] = disk.copy();

    (0..NODES).for_each(|index| studio.lose_power(index));
    (0..NODES).for_each(|index| studio.computers[index].disk().restore(&snapshots[index]));
    // It has seen later stamps of the others, and would have them set their metadata aside.
    (0..NODES).filter(|&index| index != drained).for_each(|index| start(studio, index));
    supervise(studio, 0.5);
    start(studio, drained);
    supervise(studio, 8.0);
    project
}

/// The drained machine knows of commits that no voter has, so its shards must not go on by themselves.
#[test]
fn shards_that_can_elect_no_manager_wait_and_go_on_at_the_first_accept_loss() {
    let mut waited = 0;
    for (seed, late_s) in [(0, 0.3), (1, 1.0), (2, 2.0), (3, 5.0)] {
        let mut project = restored_amid_a_drain(seed, late_s);
        let (studio, node) = (&project.studio, project.studio.node(0));
        if studio.status(0).health == Verdict::Unavailable {
            waited += 1;
            let refounding = studio.computers[0].spawn(async move { node.refound(&[], true).await });
            assert!(studio.finish(refounding).unwrap().is_some(), "in seed {seed}, the command does nothing");
            supervise(studio, 10.0);
            project.accept_loss(Vec::new());
        }
        assert_eq!(assert_recovered(&mut project), [].into(), "in seed {seed}");
    }
    assert!(waited > 0, "no shard was left without a manager");
}
