//! The world keeps the contracts of `Machine` and `Disk`, and is as unkind as they allow.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, MIB};
use larkfs_host::rpc::{CallError, Method, Peer, Request, Service};
use larkfs_host::{Class, Lane};
use larkfs_world::{Computer, DiskFaults, SimulatedDisk, Weather, World};
use serde::{Deserialize, Serialize};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Note(u32);

impl Request for Note {
    const METHOD: Method = Method(Service::Node, 255);
    type Reply = ();
}

fn listen(computer: &Computer) -> Rc<RefCell<Vec<u32>>> {
    let heard = Rc::new(RefCell::new(Vec::new()));
    let notes = heard.clone();
    computer.rpc().serve(move |_, Note(note)| {
        notes.borrow_mut().push(note);
        async {}
    });
    heard
}

fn call(from: &Computer, to: &Computer, bytes: usize) -> impl Future<Output = Result<(), CallError>> + use<> {
    let (rpc, to, body) = (from.rpc(), Peer::Address(to.address()), Bytes::from(vec![0; bytes]));
    async move { rpc.call_with_body(to, Class::Save, &Note(0), body.into(), 5 * SECOND).await.map(drop) }
}

fn chatter(seed: u64) -> u64 {
    let world = World::new(seed);
    world.set_weather(Weather { stragglers: 0.2, ..Weather::default() });
    let (a, b) = (world.add_computer(), world.add_computer());
    let heard = listen(&b);
    (0..100).for_each(|note| a.rpc().cast(Peer::Address(b.address()), &Note(note)));
    world.run_for(SECOND);
    assert_eq!(*heard.borrow(), (0..100).collect::<Vec<_>>());
    world.digest()
}

#[test]
fn messages_keep_their_order_and_a_seed_replays_exactly() {
    assert_eq!(chatter(1), chatter(1));
    assert_ne!(chatter(1), chatter(2));
}

#[test]
fn a_killed_peer_refuses_but_one_without_power_is_silent() {
    let world = World::new(1);
    let (a, b) = (world.add_computer(), world.add_computer());
    b.kill();
    assert_eq!(a.run(call(&a, &b, 0)), Err(CallError::Unreachable));
    b.lose_power();
    assert_eq!(a.run(call(&a, &b, 0)), Err(CallError::Silent));
    b.restart();
    listen(&b);
    world.run_for(SECOND);
    assert_eq!(a.run(call(&a, &b, 0)), Ok(()));
}

#[test]
fn a_message_held_by_a_cut_is_lost_or_arrives_after_healing() {
    let arrivals = (0..20).map(|seed| {
        let world = World::new(seed);
        let (a, b) = (world.add_computer(), world.add_computer());
        let heard = listen(&b);
        world.cut_one_way(&a, &b);
        assert!(a.run(call(&a, &b, 0)).is_err() && heard.borrow().is_empty());
        world.heal();
        world.run_for(SECOND);
        heard.borrow().len()
    });
    assert_eq!(arrivals.collect::<BTreeSet<_>>(), [0, 1].into());
}

#[test]
fn a_paused_process_hears_everything_when_it_resumes() {
    let world = World::new(1);
    let (a, b) = (world.add_computer(), world.add_computer());
    let heard = listen(&b);
    b.pause();
    assert!(a.run(call(&a, &b, 0)).is_err() && heard.borrow().is_empty());
    b.resume();
    assert_eq!(heard.borrow().len(), 1);
}

#[test]
fn a_capped_link_takes_wire_time_and_lets_control_pass() {
    let world = World::new(1);
    let (a, b) = (world.add_computer(), world.add_computer());
    [&a, &b].into_iter().for_each(|computer| computer.set_link_rate(Some(8 * MIB as u64)));
    listen(&b);
    let bulk = a.spawn(call(&a, &b, 2 * MIB));
    assert_eq!(a.run(call(&a, &b, 0)), Ok(()));
    assert!(world.now() < SECOND / 10 && a.host().machine().backlog_bytes(Class::Save) > MIB);
    assert!(world.run_until(3 * SECOND, || bulk.is_ready()));
    assert_eq!((bulk.take(), world.now().as_secs()), (Some(Ok(())), 2));
}

#[test]
fn a_fast_clock_sleeps_less() {
    let world = World::new(1);
    let computer = world.add_computer();
    computer.set_clock_drift(250_000);
    computer.run(computer.host().sleep(5 * SECOND));
    assert_eq!(world.now(), 4 * SECOND);
}

#[test]
fn power_loss_keeps_what_was_synced_and_may_tear_the_rest() {
    let survivors = (0..40).map(|seed| {
        let disk = SimulatedDisk::new(seed);
        let (directory, mut back) = (disk.mount(), [0; 1024]);
        let file = directory.open("file").unwrap();
        file.write_at(0, &[&[1; 1024]]).and_then(|()| file.sync()).and(directory.sync_names()).unwrap();
        file.write_at(0, &[&[2; 1024]]).unwrap();
        disk.lose_power();
        assert!(file.size().is_err());
        disk.mount().open("file").unwrap().read_at(0, &mut back).unwrap();
        (back[0], back[512])
    });
    assert_eq!(survivors.collect::<BTreeSet<_>>(), [(1, 1), (1, 2), (2, 1), (2, 2)].into());
}

#[test]
fn a_later_sync_does_not_save_what_a_failed_one_lost() {
    let lost = (0..20).filter(|&seed| {
        let disk = SimulatedDisk::new(seed);
        let (directory, mut back) = (disk.mount(), [0]);
        let file = directory.open("file").unwrap();
        file.write_at(0, &[&[1]]).and(directory.sync_names()).unwrap();
        disk.set_faults(DiskFaults { sync_errors: 1.0, ..DiskFaults::default() });
        assert!(file.sync().is_err());
        disk.set_faults(DiskFaults::default());
        file.sync().unwrap();
        disk.lose_power();
        disk.mount().open("file").unwrap().read_at(0, &mut back).unwrap();
        back == [0]
    });
    assert!(lost.count() > 0);
}

#[test]
fn power_can_fail_in_the_middle_of_a_job() {
    let world = World::new(1);
    let computer = world.add_computer();
    let (host, disk) = (computer.host(), computer.host().machine().disk());
    computer.disk().lose_power_after(1);
    let job = host.blocking(Lane::WriteAhead, move || {
        let file = disk.open("file")?;
        file.write_at(0, &[b"x"]).and_then(|()| file.sync())
    });
    assert!(computer.run_within(SECOND, job).is_none() && !computer.is_running());
}

#[test]
fn nothing_leaves_a_halted_machine() {
    let world = World::new(1);
    let (a, b) = (world.add_computer(), world.add_computer());
    let heard = listen(&b);
    a.host().machine().halt("on purpose");
    a.rpc().cast(Peer::Address(b.address()), &Note(1));
    world.run_for(SECOND);
    assert_eq!((heard.borrow().len(), a.is_running(), a.halted()), (0, false, Some("on purpose".into())));
}
