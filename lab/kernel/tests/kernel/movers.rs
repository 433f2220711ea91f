//! W13. Two machines change directories at once, and each has a lock that its kernel needs in order to follow the other.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_fs::Refusal;
use larkfs_kernel::Program;
use larkfs_vfs::{RenameMode, SystemCall};

use crate::cluster::{LEASE_ENDS, Workstation, cluster};
use crate::steps::{Scene, at_each_step, kill_node, start_as, start_node};

/// Each makes a directory, which the other works in.
fn workers(pair: [&Workstation; 2], paths: [&'static str; 2]) -> [Program; 2] {
    [0, 1].map(|own| {
        pair[own].run(async move |it| it.mkdir(paths[own]).await.unwrap());
        pair[1 - own].run(async move |it| it.chdir(paths[own]).await.unwrap())
    })
}

/// Moves the worker's directory. The result says whether its path was right as that returned.
fn begin_move(
    mover: &Workstation,
    call: SystemCall,
    worker: Program,
    [from, to]: [&'static str; 2],
) -> impl FnOnce() -> Option<bool> + use<> {
    let program = mover.linux.program(0);
    let outcome = mover.computer.spawn(async move {
        program.rename_by(call, from, to, RenameMode::Replace).await.unwrap();
        worker.getcwd() == Ok(format!("/{to}"))
    });
    move || outcome.take()
}

#[test]
fn a_move_and_a_removal_beside_it_are_both_followed() {
    for lead_micros in (0..6000).step_by(500) {
        let (world, [mover, remover, ..]) = cluster();
        let [in_moved, in_removed] = workers([&mover, &remover], ["wip", "old"]);
        let (program, host) = (remover.linux.program(0), remover.computer.host());
        let removed = remover.computer.spawn(async move {
            host.sleep(Duration::from_micros(lead_micros)).await;
            program.rmdir("old").await.unwrap();
            in_removed.getcwd()
        });
        let moved = begin_move(&mover, SystemCall::Rename, in_moved, ["wip", "final"]);
        world.run_for(Duration::from_secs(1));
        assert_eq!(
            (moved(), removed.take()),
            (Some(true), Some(Err(Refusal::NotFound.into()))),
            "{lead_micros}"
        );
    }
}

#[test]
fn movers_that_cannot_be_seen_take_turns_too() {
    for call in [SystemCall::UNSEEN, SystemCall::Unknown { is_asynchronous: true }, SystemCall::Other] {
        let (world, [one, other, ..]) = cluster();
        let [first, second] = workers([&one, &other], ["a", "b"]);
        let moves = (begin_move(&one, call, first, ["a", "c"]), begin_move(&other, call, second, ["b", "d"]));
        world.run_for(Duration::from_secs(1));
        assert_eq!([moves.0(), moves.1()], [Some(true); 2], "{call:?}");
    }
}

fn is_manager_of_root(station: &Workstation) -> bool {
    let view = station.node.view();
    view.map().shards[usize::from(Ino::ROOT.shard().0)].replicas[0].node == view.me()
}

/// The second mover's question may reach the new manager before the first has been heard from.
#[test]
fn a_turn_outlives_its_manager() {
    for lead_micros in (0..6000).step_by(500) {
        let (world, stations) = cluster();
        let others = Vec::from_iter(stations.iter().filter(|it| !is_manager_of_root(it)));
        let [first, second] = workers([others[0], others[1]], ["a", "b"]);
        let moved = begin_move(others[0], SystemCall::Rename, first, ["a", "c"]);
        world.run_for(Duration::from_micros(lead_micros));
        stations.iter().find(|it| is_manager_of_root(it)).unwrap().computer.kill();
        let moved_too = begin_move(others[1], SystemCall::Rename, second, ["b", "d"]);
        world.run_for(LEASE_ENDS);
        assert_eq!([moved(), moved_too()], [Some(true); 2], "{lead_micros}");
    }
}

/// N321. An exchange sends a mover back, whose path then leads into a directory in which a third machine is moving another.
#[test]
fn a_second_try_in_other_directories_waits_for_its_turn_too() {
    for lead_micros in (0..30_000).step_by(1000) {
        let (world, [mover, exchanger, third, ..]) = cluster();
        for dir in ["p", "q", "p/wip", "q/wip", "q/x"] {
            exchanger.run(async move |it| it.mkdir(dir).await.unwrap());
        }
        let enter = |station: &Workstation, dir| station.run(async move |it| it.chdir(dir).await.unwrap());
        let (in_wip, in_x, in_q) = (enter(&third, "q/wip"), enter(&mover, "q/x"), enter(&third, "q"));
        let _in_p = enter(&mover, "p/wip");
        let (program, host) = (exchanger.linux.program(0), third.computer.host());
        let _exchanged =
            exchanger.computer.spawn(async move { program.rename("p", "q", RenameMode::Exchange).await });
        world.run_for(Duration::from_millis(1));
        let moved = begin_move(&mover, SystemCall::Rename, in_wip, ["p/wip", "final"]);
        let moved_too = third.computer.spawn(async move {
            host.sleep(Duration::from_micros(lead_micros)).await;
            in_q.rename("x", "y", RenameMode::Replace).await.unwrap();
            in_x.getcwd().is_ok_and(|it| it.ends_with("/y"))
        });
        world.run_for(Duration::from_secs(1));
        assert_eq!([moved(), moved_too.take()], [Some(true); 2], "{lead_micros}");
    }
}

/// N1004. The node starts again while a second try waits at its gate, and another machine is still moving directories.
#[test]
fn a_second_try_outlasts_a_restart() {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { world, here, there, .. }| {
        let names = ["own", "a", "b", "c"];
        scene.make_directories(&names);
        let mut workers = Vec::new();
        let is_over = Rc::new(Cell::new(false));
        for name in &names[1..] {
            let (mut paths, is_over) = ([scene.below(name), scene.below(&name.repeat(2))], is_over.clone());
            workers.push(here.run(async move |it| it.chdir(paths[0]).await.unwrap()));
            start_as(there, 0, async move |it| {
                while !is_over.get() && it.rename(paths[0], paths[1], RenameMode::Replace).await.is_ok() {
                    paths.reverse();
                }
            });
        }
        let (from, to) = (scene.below("own"), scene.below(&"long".repeat(scene.step % 2 * 20 + 1)));
        let (stop, moved) = scene.stop(async move |it| it.rename(from, to, RenameMode::Replace).await);
        // A node that is stopping waits for such a call.
        if here.linux.amid_calls().is_empty() {
            kill_node(scene);
            node.set(Some(start_node(scene)));
            world.run_for(Duration::from_secs(1));
        }
        drop(stop);
        assert_eq!(scene.finish(moved), Ok(()));
        is_over.set(true);
        world.run_for(Duration::from_secs(1));
    })
}

/// N705. The second try fails inside the kernel, which tells nobody, and its program then exits.
#[test]
fn a_mover_that_has_exited_keeps_no_turn() {
    let mut refusals = 0;
    for lead_micros in (0..6000).step_by(500) {
        let (world, [winner, loser, third, ..]) = cluster();
        let [in_a, _in_b] = workers([&winner, &loser], ["a", "b"]);
        third.run(async |it| it.mkdir("x").await.unwrap());
        let moved = begin_move(&winner, SystemCall::Rename, in_a, ["a", "c"]);
        world.run_for(Duration::from_micros(lead_micros));
        let lost = loser.run(async |it| it.rename("b", "c", RenameMode::NoReplace).await);
        refusals += usize::from(lost == Err(Refusal::Exists.into()));
        let program = third.linux.program(0);
        let later = third.computer.spawn(async move { program.rename("x", "y", RenameMode::Replace).await });
        world.run_for(Duration::from_secs(1));
        assert_eq!((moved(), later.take()), (Some(true), Some(Ok(()))), "{lead_micros}");
    }
    assert!(refusals > 0);
}

/// N1040. The failover fails all their calls at once. A mover that has one turn must not then queue behind those who wait for it.
#[test]
fn many_movers_keep_their_pace_after_a_failover() {
    let (world, stations) = cluster();
    let moves = Rc::new(Cell::new(0));
    let machines = Vec::from_iter(stations.iter().filter(|it| !is_manager_of_root(it)).take(3));
    machines[0].run(async |it| {
        for dir in ["work".into(), "done".into()].into_iter().chain((0..90).map(|it| format!("work/{it}"))) {
            it.mkdir(&dir).await.unwrap();
        }
    });
    for (machine, station) in machines.iter().enumerate() {
        for number in (machine..90).step_by(3) {
            let mut paths = ["work", "done"].map(|dir| format!("{dir}/{number}"));
            let (program, moves) = (station.linux.program(0), moves.clone());
            station.computer.spawn(async move {
                while program.rename(&paths[0], &paths[1], RenameMode::Replace).await.is_ok() {
                    moves.update(|count| count + 1);
                    paths.reverse();
                }
            });
        }
    }
    let pace_after = |pause| {
        world.run_for(pause);
        moves.set(0);
        world.run_for(Duration::from_secs(6));
        moves.get()
    };
    let before = pace_after(Duration::from_secs(2));
    stations.iter().find(|it| is_manager_of_root(it)).unwrap().computer.kill();
    let after = pace_after(LEASE_ENDS * 2);
    assert!(before > 50 && after > before / 2, "{before} moves before, and {after} after");
}
