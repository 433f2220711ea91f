//! Crews, as a large cluster is upgraded, grows, and loses machines.

use larkfs_base::Level;
use larkfs_map::Shard;

use super::odds::cluster_at;
use super::tests::{add, loads, settle, take_down};
use super::*;

fn nodes_of(shard: &Shard) -> BTreeSet<NodeId> {
    shard.replicas.iter().map(|it| it.node).collect()
}

#[track_caller]
fn assert_crewed(map: &ClusterMap) {
    for crew in map.shards.chunks(10) {
        assert!(
            crew.iter().all(|it| it.replicas.len() == 5 && nodes_of(it) == nodes_of(&crew[0])),
            "{crew:?}"
        );
    }
    let most = |loads: Vec<usize>| loads.into_iter().max().unwrap();
    assert!(most(loads(map, map.shards.iter().flat_map(nodes_of))) <= 30);
    assert!(most(loads(map, map.shards.iter().map(|shard| shard.replicas[0].node))) <= 7);
}

#[test]
fn under_a_hundred_stores_or_before_level_8_shards_keep_their_own_sets() {
    assert_eq!(cluster_at(8, 99).shards, cluster_at(7, 99).shards);
    let map = cluster_at(7, 200);
    assert!(BTreeSet::from_iter(map.shards.iter().map(nodes_of)).len() * 100 > map.shards.len() * 95);
}

#[test]
fn an_upgraded_cluster_gathers_its_shards_and_moves_each_replica_about_once() {
    let mut map = ClusterMap { level: Level(8), ..cluster_at(7, 601) };
    let moves = settle(&mut map, &Absences::default(), true);
    println!("{moves:?}");
    assert_crewed(&map);
    assert!(moves.replicas <= map.shards.len() * 5 && moves.slots == 0, "{moves:?}");
}

#[test]
fn nodes_that_join_one_by_one_get_crews_and_move_about_their_share() {
    let mut map = cluster_at(8, 99);
    for nodes in 100..160 {
        add(&mut map, None, 100);
        let moves = settle(&mut map, &Absences::default(), true);
        assert_crewed(&map);
        assert!(nodes == 100 || moves.replicas <= 20, "{nodes} nodes: {moves:?}");
        let managed = loads(&map, map.shards.iter().map(|shard| shard.replicas[0].node));
        assert!(managed.iter().filter(|&&count| count == 0).count() <= 3, "{managed:?}");
    }
}

#[test]
fn a_crew_stays_together_and_moves_only_the_replicas_of_nodes_that_are_lost_or_drained() {
    let mut map = cluster_at(8, 150);
    for node in (1..=30).map(NodeId) {
        let held = map.shards.iter().filter(|shard| shards::involves(shard, node)).count();
        match node.0 % 2 {
            0 => take_down(&mut map, node, Standing::Lost),
            _ => map.members.get_mut(&node).unwrap().standing = Standing::Draining,
        }
        assert_eq!(settle(&mut map, &Absences::default(), true).replicas, held);
        assert_crewed(&map);
    }
}

#[test]
fn a_crew_that_lacks_two_replaces_the_same_one_in_all_its_shards_at_once() {
    let mut map = cluster_at(8, 150);
    let away = BTreeSet::from_iter(nodes_of(&map.shards[0]).into_iter().take(2));
    away.iter().for_each(|&node| take_down(&mut map, node, Standing::Serving));
    let absences = Absences { noticed: away.clone(), ..Absences::default() };
    shards::plan(&map, &absences, Scope::Mend).into_iter().for_each(|edit| map.apply(edit));
    assert_eq!(nodes_of(&map.shards[0]).intersection(&away).count(), 1);
    assert_crewed(&map);
}

#[test]
fn a_shard_is_mended_although_its_pilot_has_no_majority() {
    let mut map = ClusterMap { level: Level(8), ..cluster_at(7, 150) };
    let (pilot, own) = (nodes_of(&map.shards[0]), nodes_of(&map.shards[1]));
    let lost = *own.difference(&pilot).next().unwrap();
    pilot.difference(&own).for_each(|&node| take_down(&mut map, node, Standing::Serving));
    take_down(&mut map, lost, Standing::Lost);
    shards::plan(&map, &Absences::default(), Scope::Mend).into_iter().for_each(|edit| map.apply(edit));
    let mended = nodes_of(&map.shards[1]);
    assert!(mended.len() == 5 && mended.iter().all(|&node| map.is_up(node)), "{mended:?}");
}

#[test]
fn a_crew_leaves_a_node_on_which_one_of_its_shards_lags() {
    let mut map = cluster_at(8, 150);
    let node = map.shards[3].replicas[2].node;
    let absences = Absences { laggards: [(ShardId(3), node)].into(), ..Absences::default() };
    shards::plan(&map, &absences, Scope::Mend).into_iter().for_each(|edit| map.apply(edit));
    assert!(!shards::involves(&map.shards[3], node));
    settle(&mut map, &Absences::default(), true);
    assert!(map.shards[..10].iter().all(|shard| !shards::involves(shard, node)));
    assert_crewed(&map);
}

#[test]
fn crews_span_zones_and_a_dead_managers_shards_go_to_different_nodes() {
    let mut map = cluster_at(8, 1);
    for zone in 0..6 {
        (0..30).for_each(|_| add(&mut map, Some(zone), 100));
        settle(&mut map, &Absences::default(), true);
    }
    assert_crewed(&map);
    assert!(map.shards.iter().all(|shard| !zones::is_crowded(&map, shard.replicas.iter().map(|it| it.node))));
    let pairs = map.shards.iter().map(|shard| (shard.replicas[0].node, shard.replicas[1].node));
    assert!(BTreeSet::from_iter(pairs).len() * 100 >= map.shards.len() * 95);
}
