//! `--new` has been left in a boot script.

use std::collections::BTreeSet;

use larkfs_base::MIB;
use larkfs_node::Entry;

use crate::studio::{Studio, seconds};

fn everybody(studio: &Studio) -> Entry {
    Entry::NewUnlessFound(studio.computers.iter().map(|computer| computer.address()).collect())
}

/// It still has its seat, or has lost it, or has been given up on.
#[test]
fn a_founder_with_a_new_disk_joins_the_cluster_that_is_calling_it() {
    for off_s in [0.0, 45.0, 200.0] {
        let studio = Studio::up(0, 7);
        studio.save(1, "scene", MIB);
        studio.lose_power(0);
        studio.run_for(seconds(off_s));
        studio.computers[0].disk().wipe();
        studio.start(0, Entry::NewUnlessFound(Vec::new()));
        assert_eq!(studio.map(0).cluster, studio.map(1).cluster, "after {off_s} s");
        studio.assert_holds(0, "scene", MIB);
    }
}

/// After a power cut it is up first, and so is another with a new disk.
#[test]
fn a_founder_that_was_given_peers_waits_for_every_one_of_them() {
    let studio = Studio::up(0, 5);
    studio.save(1, "scene", MIB);
    (0..5).for_each(|index| studio.lose_power(index));
    (0..2).for_each(|index| studio.computers[index].disk().wipe());
    let started = [0, 1].map(|index| studio.start(index, everybody(&studio)));
    studio.run_for(seconds(120.0));
    assert!(started.iter().all(|it| !it.is_ready()));
    (2..5).for_each(|index| drop(studio.start(index, everybody(&studio))));
    (0..2).for_each(|index| studio.assert_holds(index, "scene", MIB));
}

#[test]
fn machines_with_one_boot_script_found_one_cluster() {
    for (seed, pause_s) in [0.0, 0.3, 5.0].into_iter().enumerate() {
        let mut studio = Studio::empty(seed as u64);
        (0..4).for_each(|_| _ = studio.add_computer());
        for index in [2, 0, 3, 1] {
            studio.start(index, everybody(&studio));
            studio.run_for(seconds(pause_s));
        }
        assert_eq!(BTreeSet::from_iter((0..4).map(|index| studio.map(index).cluster)).len(), 1);
        studio.wait_until_ok(0, seconds(60.0));
    }
}
