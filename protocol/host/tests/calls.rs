//! Calls between simulated machines.

use std::time::Duration;

use larkfs_base::{ClusterId, NodeId};
use larkfs_host::Budget;
use larkfs_host::rpc::{CallError, Method, Refusal, Request, Service};
use larkfs_world::{Computer, World};
use serde::{Deserialize, Serialize};

const LIMIT: Duration = Duration::from_secs(10);

/// Answered after this long.
#[derive(Serialize, Deserialize)]
struct Dawdle(Duration);

impl Request for Dawdle {
    const METHOD: Method = Method(Service::Node, 255);
    type Reply = ();
}

/// Computer `i` is node `i + 1`.
fn three_nodes() -> (World, Vec<Computer>) {
    let world = World::new(1);
    let computers = world.add_computers(3);
    for (computer, node) in computers.iter().zip(1..) {
        let (rpc, host) = (computer.rpc(), computer.host());
        rpc.set_identity(ClusterId(7), NodeId(node));
        computers.iter().zip(1..).for_each(|(peer, node)| rpc.set_address(NodeId(node), peer.address()));
        rpc.serve(move |_, Dawdle(span)| host.sleep(span));
    }
    (world, computers)
}

fn call(from: &Computer, to: u32, work: Duration) -> Result<(), CallError> {
    let rpc = from.rpc();
    from.run(async move { rpc.call(NodeId(to), &Dawdle(work), LIMIT).await })
}

#[test]
fn a_busy_peer_is_waited_for_and_a_silent_one_is_not() {
    let (world, nodes) = three_nodes();
    assert_eq!(call(&nodes[0], 2, LIMIT / 2), Ok(()));
    assert_eq!(call(&nodes[0], 2, LIMIT * 2), Err(CallError::TimedOut));

    nodes[1].pause();
    let began = world.now();
    assert_eq!(call(&nodes[0], 2, Duration::ZERO), Err(CallError::Silent));
    assert!(world.now() - began < Duration::from_millis(500));
    assert!(nodes[0].rpc().is_silent(NodeId(2)));

    nodes[1].resume();
    assert!(world.run_until(LIMIT, || !nodes[0].rpc().is_silent(NodeId(2))));
}

#[test]
fn a_pause_of_our_own_condemns_nobody() {
    let (world, nodes) = three_nodes();
    let rpc = nodes[0].rpc();
    let outcome = nodes[0].spawn(async move { rpc.call(NodeId(2), &Dawdle(LIMIT / 2), LIMIT).await });
    world.run_for(Duration::from_millis(100));
    nodes[0].pause();
    world.run_for(Duration::from_secs(3));
    nodes[0].resume();
    world.run_for(LIMIT);
    assert_eq!(outcome.take(), Some(Ok(())));
}

#[test]
fn a_relay_gets_round_a_cut_between_two_nodes() {
    let (world, nodes) = three_nodes();
    world.cut(&nodes[0], &nodes[1]);
    assert!(call(&nodes[0], 2, Duration::ZERO).is_err());
    let rpc = nodes[0].rpc();
    assert_eq!(
        nodes[0].run(async move { rpc.call_via(NodeId(3), NodeId(2), &Dawdle(Duration::ZERO), LIMIT).await }),
        Ok(())
    );
}

#[test]
fn a_stranger_at_a_known_address_refuses() {
    let (_world, nodes) = three_nodes();
    nodes[1].rpc().set_identity(ClusterId(7), NodeId(9));
    nodes[2].rpc().set_identity(ClusterId(8), NodeId(3));
    assert_eq!(call(&nodes[0], 2, Duration::ZERO), Err(Refusal::OtherNode.into()));
    assert_eq!(call(&nodes[0], 3, Duration::ZERO), Err(Refusal::OtherCluster.into()));
}

#[test]
fn a_budget_serves_in_order_and_skips_a_waiter_that_gave_up() {
    let (world, nodes) = three_nodes();
    let budget = Budget::new(10);
    let held = budget.try_take(6).unwrap();
    let (host, big, small) = (nodes[0].host(), budget.clone(), budget.clone());
    nodes[0].spawn(async move { host.timeout(LIMIT, big.take(6)).await.is_ok() });
    let small = nodes[0].spawn(async move { drop(small.take(1).await) });
    world.run_for(LIMIT / 2);
    assert!(!small.is_ready());
    world.run_for(LIMIT);
    assert!(small.is_ready());
    drop(held);
    assert_eq!(budget.in_use(), 0);
}

#[test]
fn a_long_wait_on_a_live_peer_costs_few_probes_and_still_ends_soon_after_its_death() {
    let (world, nodes) = three_nodes();
    let rpc = nodes[0].rpc();
    let outcome = nodes[0].spawn(async move { rpc.call(NodeId(2), &Dawdle(LIMIT), LIMIT).await });
    world.run_for(LIMIT / 2);
    assert!(nodes[0].host().meters().read().counters["rpc_probes"] < 20);
    nodes[1].pause();
    world.run_for(Duration::from_millis(1300));
    assert_eq!(outcome.take(), Some(Err(CallError::Silent)));
}

#[test]
fn a_hail_needs_no_connection_and_gives_up_on_a_silent_peer() {
    let (_world, nodes) = three_nodes();
    let hail = |to| {
        let rpc = nodes[0].rpc();
        nodes[0].run(async move { rpc.hail(NodeId(to), &Dawdle(Duration::from_millis(100))).await })
    };
    nodes[2].pause();
    assert_eq!((hail(2), hail(3)), (Some(()), None));
    let has_sent = |node: &Computer| node.host().meters().read().counters.contains_key("rpc_messages_sent");
    assert!(!nodes.iter().any(has_sent));
}
