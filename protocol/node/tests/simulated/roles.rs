//! Caches, which may be off at any time, and stores that are switched off although they should not be.

use std::time::Duration;

use larkfs_base::MIB;
use larkfs_map::{Petition, Standing};
use larkfs_node::{Role, Verdict};
use larkfs_operator::{NodeState, NodeSummary};

use crate::retiring::{assert_files, await_summary, petition, save_files, summary};
use crate::studio::{LOST_AFTER, Studio, seconds};

fn studio_with_caches(seed: u64, stores: usize, caches: usize) -> Studio {
    let mut studio = Studio::up(seed, stores);
    studio.role = Role::Cache;
    (0..caches).for_each(|_| drop(studio.add()));
    studio.wait_until_ok(0, seconds(60.0));
    studio
}

fn restart_as(studio: &mut Studio, index: usize, role: Role) {
    studio.stop(index);
    studio.role = role;
    studio.restart(index);
    studio.node(index);
}

fn assert_stays_ok(studio: &Studio, span: Duration) {
    let took = studio.stopwatch();
    while took() < span {
        let status = studio.status(0);
        assert_eq!((status.health, &status.concerns[..]), (Verdict::Ok, &[][..]), "after {:?}", took());
        studio.run_for(seconds(0.05));
    }
}

fn is_told(studio: &Studio, words: &str) -> bool {
    studio.status(0).concerns.iter().any(|concern| concern.contains(words))
}

#[test]
fn two_thirds_of_the_machines_vanish_and_return_while_status_stays_ok_and_nothing_moves() {
    let studio = studio_with_caches(1, 6, 12);
    save_files(&studio, 6);
    // The stores check each save 5 s later. Until then, a writer that dies may really have left it a fragment short.
    studio.run_for(seconds(10.0));
    for cache in 6..18 {
        let summary = summary(&studio, 0, studio.id(cache));
        assert!(summary.is_drained() && summary.state == NodeState::Up, "{summary:?}");
    }
    let before = studio.map(0);
    (6..18).for_each(|cache| studio.lose_power(cache));
    assert_stays_ok(&studio, seconds(10.0));
    studio.run_for(2 * LOST_AFTER);
    assert_files(&studio, 1);
    let status = studio.status(0);
    assert_eq!(
        (status.nodes_up, status.nodes, status.caches_off, status.failures_tolerated),
        (6, 6, 12, Some(2))
    );

    studio.wait_until_ok(0, seconds(2.0));
    (6..18).for_each(|cache| studio.restart(cache));
    assert_stays_ok(&studio, seconds(5.0));
    assert_files(&studio, 17);
    let after = studio.map(0);
    assert_eq!(
        (&after.groups, &after.shards, &after.council),
        (&before.groups, &before.shards, &before.council)
    );
    assert_eq!(studio.count("repair_fragments_restored"), 0);
}

#[test]
fn a_store_becomes_a_cache_and_then_a_store_again() {
    let mut studio = Studio::up(2, 8);
    save_files(&studio, 0);
    let node = studio.id(7);
    restart_as(&mut studio, 7, Role::Cache);
    await_summary(&studio, 0, node, NodeSummary::is_drained);
    assert!(petition(&studio, 0, Petition::Drain { node, draining: false }).is_err());
    studio.lose_power(7);
    studio.wait_until_ok(0, seconds(10.0));
    [5, 6].into_iter().for_each(|index| studio.stop(index));
    assert_files(&studio, 1);

    studio.role = Role::Store;
    (5..8).for_each(|index| studio.restart(index));
    await_summary(&studio, 0, node, |it| it.slots > 0 && it.shard_replicas > 0 && !it.draining);
    studio.wait_until_ok(0, seconds(120.0));
    assert_files(&studio, 7);
}

#[test]
fn a_store_that_the_groups_need_stays_one_until_another_is_added() {
    let mut studio = Studio::up(3, 3);
    save_files(&studio, 0);
    let node = studio.id(2);
    restart_as(&mut studio, 2, Role::Cache);
    studio.wait_until_ok(0, seconds(30.0));
    assert!(is_told(&studio, "must stay on as stores until there are 3 others: ws2"));
    let NodeSummary { role, wanted_role, .. } = summary(&studio, 0, node);
    assert_eq!((role, wanted_role, studio.status(0).caches_up), (Role::Store, Role::Cache, 0));
    assert!(studio.node(0).operator().waves().unwrap().caches.is_empty());

    studio.role = Role::Store;
    drop(studio.add());
    await_summary(&studio, 0, node, NodeSummary::is_drained);
    studio.stop(2);
    studio.wait_until_ok(0, seconds(10.0));
    assert_files(&studio, 3);
}

#[test]
fn caches_do_not_count_towards_the_first_three_nodes() {
    let mut studio = Studio::empty(4);
    (0..2).for_each(|_| drop(studio.add()));
    studio.role = Role::Cache;
    (0..3).for_each(|_| drop(studio.add()));
    studio.run_for(seconds(10.0));
    assert!(is_told(&studio, "writes need 3 nodes that are not caches, and 2 have joined"));
}

#[test]
fn any_number_of_caches_get_new_images_at_once() {
    let studio = studio_with_caches(5, 5, 6);
    for cache in 5..11 {
        studio.lose_power(cache);
        studio.computers[cache].disk().wipe();
        studio.restart(cache);
    }
    studio.run_for(seconds(15.0));
    assert_stays_ok(&studio, seconds(1.0));
    assert_eq!(studio.map(0).members.len(), 11);
}

#[test]
fn many_caches_do_not_hide_that_most_stores_are_off() {
    let studio = studio_with_caches(6, 8, 16);
    let seats = studio.seats(0);
    let off = Vec::from_iter(
        (1..8).filter(|it| !seats.contains(it)).chain(seats.iter().copied().filter(|&it| it > 0)).take(3),
    );
    off.into_iter().for_each(|index| studio.lose_power(index));
    studio.run_for(LOST_AFTER + seconds(10.0));
    assert!(is_told(&studio, "none is given up on"), "{:?}", studio.status(0));
}

#[test]
fn status_points_out_a_store_that_is_often_off_until_it_is_a_cache() {
    let mut studio = Studio::up(7, 6);
    for _night in 0..3 {
        assert!(!is_told(&studio, "have been off"));
        studio.stop(5);
        studio.run_for(2 * LOST_AFTER);
        studio.restart(5);
        studio.wait_until_ok(0, seconds(120.0));
    }
    assert!(is_told(&studio, "give them `--role cache`: ws5"));
    restart_as(&mut studio, 5, Role::Cache);
    assert!(!is_told(&studio, "have been off"));
}

/// Each goes only once the cluster has had time to make up for the last.
#[test]
fn stores_that_are_shut_down_one_by_one_are_rebuilt_only_while_saves_keep_their_room() {
    let mut studio = Studio::empty(8);
    studio.capacity_bytes = 48 * MIB as u64;
    (0..14).for_each(|_| drop(studio.add()));
    studio.wait_until_ok(0, seconds(60.0));
    let fullness = || {
        let view = studio.node(0).view().clone();
        view.cluster_live_bytes() as f64 / view.cluster_space().fillable_bytes() as f64
    };
    let mut files = 0..0;
    while fullness() < 0.66 {
        studio.save(files.end % 14, &format!("pack {}", files.end), 8 * MIB);
        studio.run_for(seconds(1.0));
        files.end += 1;
    }
    let nodes = Vec::from_iter((0..14).map(|index| studio.id(index)));
    for index in (10..14).rev() {
        studio.stop(index);
        studio.run_for(LOST_AFTER + seconds(40.0));
    }
    let [first, last] = [13, 10].map(|index| studio.map(0).members[&nodes[index]].standing);
    assert_eq!((first, last), (Standing::Lost, Standing::Serving));
    assert!(is_told(&studio, "because saves need the room: ws1"), "{:?}", studio.status(0));
    assert!(fullness() < 0.85, "{}", fullness());
    (0..10).for_each(|index| studio.save(index, &format!("frame {index}"), 2 * MIB));
    files.for_each(|number| studio.assert_holds(1, &format!("pack {number}"), 8 * MIB));
}
