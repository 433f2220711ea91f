//! Calls between simulated machines.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, ClusterId, MIB, NodeId};
use larkfs_host::rpc::{CallError, Claim, Method, Refusal, Request, Service, Waits};
use larkfs_host::{Budget, Message, Signal, Work};
use larkfs_world::{Computer, Outcome, TURN_MAX, World};
use serde::{Deserialize, Serialize};

const LIMIT: Duration = Duration::from_secs(10);

/// Answered after this long.
#[derive(Serialize, Deserialize)]
struct Dawdle(Duration);

impl Request for Dawdle {
    const METHOD: Method = Method(Service::Node, 255);
    type Reply = ();
}

/// Answered at once, with this many bytes.
#[derive(Serialize, Deserialize)]
struct Pad(usize);

impl Request for Pad {
    const METHOD: Method = Method(Service::Node, 254);
    type Reply = Bytes;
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
        rpc.serve(|_, Pad(len)| std::future::ready(vec![0; len].into()));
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
fn a_call_whose_reply_was_lost_with_the_peers_connection_does_not_wait_out_its_limit() {
    let (world, nodes) = three_nodes();
    nodes[1].set_connection_delay(Duration::from_millis(20));
    let rpc = nodes[0].rpc();
    let outcome = nodes[0].spawn(async move { rpc.call(NodeId(2), &Dawdle(Duration::ZERO), LIMIT).await });
    // The request has arrived, and the reply is on its way.
    world.run_for(Duration::from_millis(30));
    world.reset_connection_at_sender(&nodes[1], &nodes[0]);
    world.run_for(Duration::from_millis(500));
    assert_eq!(outcome.take(), Some(Err(CallError::Unreachable)));
    assert!(!nodes[0].rpc().is_silent(NodeId(2)));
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

#[test]
fn a_flood_of_one_request_shuts_out_no_other() {
    let (world, nodes) = three_nodes();
    for _ in 0..17_000 {
        let rpc = nodes[0].rpc();
        nodes[0].spawn(async move { rpc.call(NodeId(2), &Dawdle(LIMIT), LIMIT).await });
    }
    world.run_for(Duration::from_secs(1));
    assert_eq!(call(&nodes[2], 2, Duration::ZERO), Err(Refusal::Overloaded.into()));
    let rpc = nodes[2].rpc();
    assert!(nodes[2].run(async move { rpc.call(NodeId(2), &Pad(1), LIMIT).await }).is_ok());
}

#[test]
fn a_reply_that_is_too_long_to_send_is_an_error_also_through_a_relay() {
    let (_world, nodes) = three_nodes();
    let (rpc, request) = (nodes[0].rpc(), Pad(Message::HEAD_BYTES_MAX));
    let errors = nodes[0].run(async move {
        let direct = rpc.call(NodeId(2), &request, LIMIT).await;
        [direct.err(), rpc.call_via(NodeId(3), NodeId(2), &request, LIMIT).await.err()]
    });
    assert_eq!(errors, [Some(Refusal::TooLong.into()); 2]);
}

#[test]
fn work_makes_a_node_silent_unless_it_gives_way() {
    for gives_way in [false, true] {
        let (world, nodes) = three_nodes();
        for _ in 0..400 {
            let host = nodes[1].host();
            nodes[1].spawn(async move {
                for _ in 0..10 {
                    if gives_way {
                        host.give_way().await;
                    }
                    host.charge(Work::Operations(1500));
                }
            });
        }
        world.run_for(Duration::from_millis(1));
        let began = world.now();
        let is_prompt = call(&nodes[0], 2, Duration::ZERO).is_ok() && world.now() - began < TURN_MAX;
        assert_eq!((is_prompt, nodes[1].longest_turn() < TURN_MAX), (gives_way, gives_way));
    }
}

/// Goes on for as long as it is set.
struct Patient(Rc<Cell<bool>>);

impl Waits for Patient {
    fn look_around(&self) {}

    fn goes_on(&self) -> bool {
        self.0.get()
    }
}

fn call_patiently(
    from: &Computer,
    work: Duration,
    goes_on: &Rc<Cell<bool>>,
) -> Outcome<Result<(), CallError>> {
    let (rpc, caller) = (from.rpc(), Patient(goes_on.clone()));
    from.spawn(async move { rpc.call_while_in_hand(NodeId(2), &Dawdle(work), LIMIT, &caller).await })
}

#[test]
fn a_call_in_hand_is_waited_for_while_it_is_wanted() {
    let (world, nodes) = three_nodes();
    let (always, for_now) = (Rc::new(Cell::new(true)), Rc::new(Cell::new(true)));
    let calls = [&always, &for_now].map(|it| call_patiently(&nodes[0], LIMIT * 5, it));
    world.run_for(LIMIT * 5 / 2);
    for_now.set(false);
    world.run_for(LIMIT);
    assert_eq!(calls.each_ref().map(Outcome::take), [None, Some(Err(CallError::TimedOut))]);
    world.run_for(LIMIT * 2);
    assert_eq!(calls[0].take(), Some(Ok(())));
}

#[test]
fn a_call_whose_connection_stalls_ends_at_its_limit_although_it_is_in_hand() {
    let (world, nodes) = three_nodes();
    let call = call_patiently(&nodes[0], LIMIT * 5, &Rc::new(Cell::new(true)));
    world.run_for(LIMIT / 10);
    nodes[1].set_connection_delay(LIMIT * 10);
    world.run_for(LIMIT * 91 / 100);
    assert!(matches!(call.take(), Some(Err(_))));
}

#[test]
fn many_calls_to_one_peer_share_their_probes() {
    let (world, nodes) = three_nodes();
    for _ in 0..1000 {
        let rpc = nodes[0].rpc();
        nodes[0].spawn(async move { rpc.call(NodeId(2), &Dawdle(LIMIT), LIMIT).await });
        world.run_for(Duration::from_millis(1));
    }
    world.run_for(Duration::from_secs(4));
    assert!(nodes[0].host().meters().count("rpc_probes") < 100);
}

/// Answered once a request with `true` has been worked on. They are all of one kind.
#[derive(Serialize, Deserialize)]
struct Await(bool);

impl Request for Await {
    const METHOD: Method = Method(Service::Node, 253);
    type Reply = ();
}

#[test]
fn requests_that_wait_for_one_behind_them_at_the_bound_do_not_wait_for_ever() {
    let (world, nodes) = three_nodes();
    let (server, came) = (nodes[1].rpc(), Rc::new((Cell::new(false), Signal::default())));
    let claim = |_: &Await| Some(Claim { kind: 0, subject: 0, bytes: MIB });
    server.serve_within_bounds(claim, move |Await(is_awaited)| {
        let came = came.clone();
        async move {
            came.0.update(|had_come| had_come || is_awaited);
            came.1.notify();
            came.1.wait_until(|| came.0.get()).await
        }
    });
    let calls = Vec::from_iter((0..=50).map(|number| {
        let rpc = nodes[0].rpc();
        nodes[0].spawn(async move { rpc.call(NodeId(2), &Await(number == 50), LIMIT).await })
    }));
    world.run_for(Duration::from_secs(2));
    assert!(!calls.iter().any(Outcome::is_ready) && server.bytes_claimed() < 32 * MIB);
    world.run_for(LIMIT / 2);
    assert!(calls.iter().all(|it| it.take() == Some(Ok(()))));
    assert_eq!(server.bytes_claimed(), 0);
}

#[test]
fn a_quiet_subject_goes_ahead_of_a_backlog() {
    let (world, nodes) = three_nodes();
    let (host, claim) =
        (nodes[1].host(), |it: &Await| Some(Claim { kind: 0, subject: it.0.into(), bytes: 0 }));
    nodes[1].set_message_time(Duration::from_micros(1));
    let start = host.now() + Duration::from_secs(1);
    nodes[1].rpc().serve_within_bounds(claim, move |_| {
        let host = host.clone();
        async move {
            host.sleep_until(start).await;
            host.charge(Work::Operations(250));
        }
    });
    for _ in 0..3000 {
        let rpc = nodes[0].rpc();
        nodes[0].spawn(async move { rpc.call(NodeId(2), &Await(false), LIMIT).await });
    }
    world.run_for(Duration::from_millis(1100));
    let (began, rpc) = (world.now(), nodes[2].rpc());
    assert_eq!(nodes[2].run(async move { rpc.call(NodeId(2), &Await(true), LIMIT).await }), Ok(()));
    assert!(world.now() - began < TURN_MAX, "it took {:?}", world.now() - began);
}
