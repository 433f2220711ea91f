//! Who leads, and how soon.

use std::time::Duration;

use larkfs_replica::{Batch, Deposed, RaftGroup, Read};

use crate::cluster::{Cluster, SHARD, batch, everything, ms};

fn leader_node(cluster: &Cluster) -> Option<usize> {
    cluster.leader(SHARD).map(|(node, _)| node)
}

#[test]
fn idle_groups_send_nothing_and_set_no_timers() {
    Cluster::with_shard(5, 5).assert_falls_silent();
}

#[test]
fn a_commit_takes_one_round_trip_and_one_sync_even_if_the_leaders_disk_is_slow() {
    let cluster = Cluster::with_shard(5, 5);
    cluster.computers[0].set_disk_latency(ms(200));
    cluster.computers[1].set_disk_latency(ms(200));
    let began = cluster.world.now();
    cluster.write(SHARD, batch("key", "value"));
    assert!(cluster.world.now() - began < ms(10));
}

#[test]
fn the_tip_shows_proposals_at_once_and_the_applied_state_only_when_they_commit() {
    let cluster = Cluster::with_shard(3, 3);
    let (_, leader) = cluster.leader(SHARD).unwrap();
    cluster.computers[0].run(async move {
        let mut change = batch("a", "1");
        change.delete(b"first");
        let (first, second) = (leader.propose(change), leader.propose(batch("a", "2")));
        let planned = everything(&leader.tip());
        assert_eq!(planned, [("a".into(), "2".into()), ("initial".into(), "yes".into())]);
        assert_eq!((leader.applied().get(b"a"), leader.applied().get(b"first")), (None, Some("1".into())));
        assert_eq!(leader.tip().scan(b"z", b"a", 5), []);
        drop(first);
        second.await.unwrap();
        assert_eq!(everything(&leader.applied()), planned);
    });
}

#[test]
fn word_that_the_leader_is_down_elects_the_next_preferred_at_once() {
    let cluster = Cluster::with_shard(5, 5);
    cluster.computers[0].lose_power();
    cluster.declare(0, false);
    cluster.wait(ms(30), || leader_node(&cluster) == Some(1));
    cluster.assert_falls_silent();
}

#[test]
fn a_complaint_to_any_one_follower_replaces_a_silent_leader() {
    for follower in 1..5 {
        let cluster = Cluster::with_shard(5, 5);
        cluster.world.isolate(&cluster.computers[0]);
        cluster.on(follower, |replicas| replicas.complain(SHARD));
        cluster.wait(ms(600), || leader_node(&cluster) == Some(1));
    }
}

#[test]
fn a_leader_is_replaced_within_300_ms_of_a_complaint_unless_it_only_stalls_for_200() {
    for (follower, has_died) in (1..5).flat_map(|follower| [(follower, false), (follower, true)]) {
        let cluster = Cluster::with_shard(5, 5);
        cluster.computers[0].pause();
        cluster.on(follower, |replicas| replicas.complain(SHARD));
        cluster.world.run_for(ms(200));
        if !has_died {
            cluster.computers[0].resume();
        }
        cluster.world.run_for(ms(if has_died { 100 } else { 2000 }));
        assert_eq!(cluster.terms_led(), if has_died { 2 } else { 1 });
    }
}

#[test]
fn complaints_about_a_healthy_leader_disturb_nothing() {
    let cluster = Cluster::with_shard(5, 5);
    for round in 0..100 {
        cluster.on(round % 5, |replicas| replicas.complain(SHARD));
        cluster.world.run_for(ms(20));
    }
    assert_eq!(cluster.terms_led(), 1);
    cluster.assert_falls_silent();
}

#[test]
fn one_follower_that_cannot_reach_the_leader_does_not_depose_it() {
    let cluster = Cluster::with_shard(5, 5);
    cluster.world.cut(&cluster.computers[0], &cluster.computers[1]);
    for _ in 0..20 {
        cluster.on(1, |replicas| replicas.complain(SHARD));
        cluster.world.run_for(ms(500));
    }
    assert_eq!((cluster.terms_led(), leader_node(&cluster)), (1, Some(0)));
}

#[test]
fn a_leader_that_can_send_but_not_hear_steps_down_and_is_replaced() {
    let cluster = Cluster::with_shard(5, 5);
    cluster.computers[1..].iter().for_each(|from| cluster.world.cut_one_way(from, &cluster.computers[0]));
    let (_, leader) = cluster.leader(SHARD).unwrap();
    let outcome =
        cluster.computers[0].run_within(ms(1500), async move { leader.propose(Batch::default()).await });
    assert_eq!(outcome, Some(Err(Deposed)));
    cluster.wait(ms(500), || leader_node(&cluster).is_some());
    cluster.world.run_for(ms(20_000));
    assert_eq!((cluster.terms_led(), leader_node(&cluster)), (2, Some(1)));
}

#[test]
fn the_only_node_that_reaches_a_majority_comes_to_lead() {
    let cluster = Cluster::with_shard(5, 5);
    for (a, b) in (0..4).flat_map(|a| (0..a).map(move |b| (a, b))) {
        cluster.world.cut(&cluster.computers[a], &cluster.computers[b]);
    }
    cluster.on(4, |replicas| replicas.complain(SHARD));
    cluster.wait(ms(3000), || leader_node(&cluster) == Some(4));
    cluster.world.run_for(ms(3000));
    cluster.write(SHARD, batch("key", "value"));
}

#[test]
fn the_council_elects_and_commits_while_all_are_said_to_be_down() {
    let mut cluster = Cluster::new(1, 5);
    (0..5).for_each(|node| cluster.declare(node, false));
    cluster.found(RaftGroup::Council, &[0, 1, 2, 3, 4]);
    cluster.write(RaftGroup::Council, batch("key", "1"));
    cluster.computers.iter().for_each(|computer| computer.lose_power());
    (2..5).for_each(|node| cluster.restart(node));
    // The missing two may know of something that one of these disks has forgotten.
    cluster.world.run_for(ms(12_000));
    assert!(cluster.leader(RaftGroup::Council).is_none());
    cluster.write(RaftGroup::Council, batch("other", "2"));
    assert_eq!(cluster.leader(RaftGroup::Council).unwrap().1.applied().get(b"key"), Some("1".into()));
}

#[test]
fn disks_that_take_seconds_to_sync_still_elect() {
    let cluster = Cluster::with_shard(5, 5);
    cluster.computers.iter().for_each(|computer| computer.set_disk_latency(ms(1500)));
    cluster.computers[0].lose_power();
    cluster.declare(0, false);
    cluster.wait(ms(60_000), || leader_node(&cluster).is_some());
}

#[test]
fn a_clean_stop_hands_over_in_milliseconds() {
    let cluster = Cluster::with_shard(5, 5);
    let (replicas, began) = (cluster.replicas(0).unwrap(), cluster.world.now());
    cluster.computers[0].run(async move { replicas.hand_over().await });
    cluster.computers[0].kill();
    cluster.write(SHARD, batch("key", "value"));
    assert!(cluster.world.now() - began < ms(30));
}

#[test]
fn a_leader_that_abdicates_is_not_handed_the_group_straight_back() {
    let cluster = Cluster::with_shard(3, 3);
    let (_, leader) = cluster.leader(SHARD).unwrap();
    cluster.on(0, move |_| leader.abdicate());
    cluster.wait(ms(30), || leader_node(&cluster) == Some(1));
    cluster.world.run_for(ms(20_000));
    assert_eq!(leader_node(&cluster), Some(1));
    cluster.settle(SHARD, ms(20_000));
}

#[test]
fn disks_that_are_all_slow_move_no_leader_and_need_one_ballot() {
    let cluster = Cluster::with_shard(5, 5);
    for round in 0..20 {
        let latency =
            |node: usize| ms(if (node + round).is_multiple_of(3) && round > 0 { 1200 } else { 400 });
        cluster.computers.iter().enumerate().for_each(|(node, it)| it.set_disk_latency(latency(node)));
        cluster.write(SHARD, batch("key", "value"));
    }
    assert_eq!(cluster.terms_led(), 1);

    cluster.computers.iter().for_each(|computer| computer.set_disk_latency(ms(700)));
    cluster.world.run_for(ms(5000));
    let term = cluster.leader(SHARD).unwrap().1.term();
    cluster.computers[0].lose_power();
    cluster.declare(0, false);
    cluster.wait(ms(4000), || leader_node(&cluster).is_some());
    assert_eq!(cluster.leader(SHARD).unwrap().1.term(), term + 1);
}

#[test]
fn an_election_costs_one_sync_for_all_the_votes_and_one_for_the_first_entry() {
    const SEEDS: u32 = 8;
    let sync = ms(1000);
    let election_time = |seed: u32| {
        let mut cluster = Cluster::new(seed.into(), 5);
        cluster.found(SHARD, &[0, 1, 2, 3, 4]);
        cluster.settle(SHARD, ms(5000));
        cluster.computers.iter().for_each(|computer| computer.set_disk_latency(sync));
        cluster.write(SHARD, batch("key", "value"));
        cluster.world.run_for(sync * 5);
        cluster.computers[0].lose_power();
        cluster.declare(0, false);
        let began = cluster.world.now();
        cluster.wait(sync * 10, || leader_node(&cluster).is_some());
        cluster.world.now() - began
    };
    let mean = (0..SEEDS).map(election_time).sum::<Duration>() / SEEDS;
    assert!(mean < sync * 11 / 4, "{mean:?}");
}

#[test]
fn a_stand_in_keeps_the_group_until_the_preferred_leader_is_back() {
    let mut cluster = Cluster::with_shard(5, 5);
    cluster.write(SHARD, batch("key", "value"));
    [0, 1].into_iter().for_each(|node| cluster.computers[node].lose_power());
    // Word of a death never overtakes the dead node's last messages.
    cluster.world.run_for(ms(1));
    [0, 1].into_iter().for_each(|node| cluster.declare(node, false));
    cluster.wait(ms(999), || leader_node(&cluster) == Some(2));
    for (node, leader) in [(1, 2), (0, 0)] {
        cluster.restart(node);
        cluster.declare(node, true);
        cluster.world.run_for(ms(20_000));
        assert_eq!(leader_node(&cluster), Some(leader));
    }
}

/// With these seeds, a message from the dead leader comes late, and takes the first in turn out of the election.
#[test]
fn word_of_a_death_that_overtakes_the_leaders_last_message_delays_no_election() {
    for seed in [1, 416] {
        let mut cluster = Cluster::new(seed, 5);
        cluster.found(SHARD, &[0, 1, 2, 3, 4]);
        cluster.write(SHARD, batch("first", "1"));
        cluster.world.run_for(ms(2000));
        cluster.write(SHARD, batch("key", "value"));
        for node in [0, 1] {
            cluster.computers[node].lose_power();
            cluster.declare(node, false);
        }
        cluster.wait(ms(1000), || leader_node(&cluster).is_some());
        for node in [1, 0] {
            cluster.restart(node);
            cluster.declare(node, true);
        }
        cluster.settle(SHARD, ms(20_000));
    }
}
