//! Going on after most of a group's voters are gone for good.

use std::rc::Rc;

use crate::cluster::{Cluster, SHARD, batch, ms};

const GONE: [usize; 3] = [0, 1, 2];

fn lose(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.computers[node].lose_power();
        cluster.declare(node, false);
    }
}

/// Tells `nodes` that the voters on [`GONE`] are written off.
fn write_off(cluster: &Cluster, nodes: &[usize]) {
    let gone = GONE.map(|node| cluster.ids[node]);
    for &node in nodes {
        cluster.on(node, move |replicas| replicas.write_off(Some(Rc::new(move |it| gone.contains(&it)))));
    }
}

#[test]
fn replicas_that_were_replaced_while_they_were_away_do_not_go_on_beside_their_successors() {
    let mut cluster = Cluster::with_shard(7, 5);
    lose(&cluster, &[3, 4]);
    cluster.steer(SHARD, &[0, 1, 2, 5, 6]);
    cluster.world.run_for(ms(5000));
    cluster.write(SHARD, batch("later", "2"));
    cluster.world.run_for(ms(1000));
    let latest = cluster.state(0, SHARD);

    lose(&cluster, &GONE);
    cluster.steer(SHARD, &[5, 6]);
    for node in [3, 4] {
        cluster.restart(node);
        cluster.declare(node, true);
    }
    write_off(&cluster, &[3, 4]);
    cluster.world.run_for(ms(20_000));
    assert!(cluster.leader(SHARD).is_none());
    write_off(&cluster, &[5, 6]);
    assert_eq!(Some(cluster.settle(SHARD, ms(20_000))), latest);
}

#[test]
fn survivors_that_were_about_to_be_replaced_go_on_and_hand_the_group_over() {
    let mut cluster = Cluster::with_shard(7, 5);
    let latest = cluster.state(0, SHARD);
    lose(&cluster, &GONE);
    cluster.steer(SHARD, &[5, 6]);
    write_off(&cluster, &[3, 4, 5, 6]);
    assert_eq!(Some(cluster.settle(SHARD, ms(20_000))), latest);
}
