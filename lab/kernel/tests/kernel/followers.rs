//! Programs that follow a growing log, and what they may be shown at its end.

use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Settings};
use larkfs_vfs::{AccessMode, OpenFlags};
use larkfs_world::{Computer, World};

use crate::cluster::{LEASE_ENDS, Workstation, cluster_on, flags};
use crate::guesses::{append_and_save, finish, open, runs_in};
use crate::steps::{PAGE, Scene, WHILE, at_each_step, start};

/// `follow` appends through the first file, and returns what it has read through the second. Its machine is then cut off, and
/// another appends. Returns whether the appends were kept.
fn follow_into_a_cut(
    is_recent: bool,
    writer: OpenFlags,
    follow: impl Fn(&World, &Workstation, &Rc<File>, Rc<File>) -> Vec<u8>,
) -> bool {
    let (world, [there, .., here]) =
        &cluster_on(Settings { is_recent, ..Settings::default() }, Computer::system);
    there.save("log", [1; 100]);
    let log = open(here, "log", writer);
    let seen = follow(world, here, &log, here.open("log"));
    world.isolate(&here.computer);
    finish(world, append_and_save(there, "log", vec![2; 10]));
    world.heal();
    world.run_for(LEASE_ENDS);
    let is_kept = finish(world, start(here, async move { log.fsync().await })).is_ok();
    let runs = runs_in(there, "log");
    let saved = Vec::from_iter(runs.iter().flat_map(|&(byte, len)| vec![byte; len]));
    let seen_runs = Vec::from_iter(seen.chunk_by(u8::eq).map(|run| (run[0], run.len())));
    assert!(seen.len() > 100 && runs.contains(&(2, 10)), "{seen_runs:?} of {runs:?}");
    assert!(!is_kept || saved.starts_with(&seen), "the follower has read {seen_runs:?} of {runs:?}");
    is_kept
}

/// N981. The second append comes while the fill waits for the first to be stored. The follower then stands still with its page.
#[test]
fn an_append_that_comes_during_a_fill_is_not_read_at_a_guessed_place() {
    for is_recent in [false, true] {
        let writer = OpenFlags { append: true, ..flags(AccessMode::WriteOnly) };
        assert!(follow_into_a_cut(is_recent, writer, |world, here, log, _| {
            let (program, log) = (here.linux.program(0), log.clone());
            let opener = program.clone();
            let follower =
                finish(world, start(here, async move { opener.open("log", OpenFlags::default()).await }));
            // Too long to go into the commit itself.
            here.on(&log, async |it| it.write(0, vec![3; 2 * PAGE]).await.unwrap());
            let stop = program.stop_after(1);
            let sent = start(here, async move { follower.unwrap().send(0, 3 * PAGE).await.unwrap() });
            world.run_for(Duration::from_micros(100));
            let appended = start(here, async move { log.write(0, vec![4; PAGE]).await.unwrap() });
            world.run_for(Duration::from_millis(50));
            drop(stop);
            finish(world, appended);
            finish(world, sent)
        }));
    }
}

/// The follower needs no fill.
#[test]
fn nor_is_one_that_goes_through_the_pages() {
    for is_recent in [false, true] {
        assert!(follow_into_a_cut(is_recent, flags(AccessMode::ReadWrite), |_, here, log, follower| {
            here.on(&follower, async |it| it.send(0, PAGE).await.unwrap());
            here.on(log, async |it| it.append(vec![3; 100]).await.unwrap());
            here.on(&follower, async |it| it.send(0, PAGE).await.unwrap())
        }));
    }
}

/// Here the follower opens the log only afterwards, and may find its page.
#[test]
fn nor_by_a_follower_that_comes_later() {
    for is_recent in [false, true] {
        assert!(follow_into_a_cut(is_recent, flags(AccessMode::ReadWrite), |world, here, log, follower| {
            here.on(log, async |it| it.send(0, PAGE).await.unwrap());
            drop(follower);
            world.run_for(Duration::from_millis(10));
            here.on(log, async |it| it.append(vec![3; 100]).await.unwrap());
            here.on(&here.open("log"), async |it| it.send(0, PAGE).await.unwrap())
        }));
    }
}

/// Nothing tells the node of that read.
#[larkfs_bugs::open(N1100, "the follower has read")]
#[test]
fn nor_by_its_own_writer() {
    follow_into_a_cut(false, flags(AccessMode::ReadWrite), |world, here, log, follower| {
        here.on(log, async |it| it.send(0, PAGE).await.unwrap());
        drop(follower);
        world.run_for(Duration::from_millis(10));
        here.on(log, async |it| it.append(vec![3; 100]).await.unwrap());
        here.on(log, async |it| it.read(0, PAGE).await.unwrap())
    });
}

/// W15. No loan of priority helps this follower, which stands still for longer than its page is waited for.
#[test]
fn a_follower_that_stands_still_for_long_gets_no_zeroes() {
    for is_appended_here in [false, true] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [1; 100]);
            let follower = scene.open(OpenFlags::default());
            let (stop, sent) = scene.stop(async move |_| follower.send(0, PAGE).await.unwrap());
            let appended = append_and_save(if is_appended_here { here } else { there }, path, vec![2; 100]);
            world.run_for(4 * WHILE);
            drop(stop);
            assert!(!scene.finish(sent).contains(&0), "zeroes were sent");
            scene.finish(appended);
        });
    }
}

/// N1022. The append has aimed below the kernel's size. Its commit then waits for the other machine's kernel, while a fill of
/// another page here learns the size that it has made.
#[test]
fn an_overtaken_synchronous_append_is_not_sent_as_zeroes() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; PAGE + 100]);
        let log = scene.open(OpenFlags { append: true, sync: true, ..flags(AccessMode::WriteOnly) });
        let (follower, _other_follower) = (here.open(path), there.open(path));
        let (stop, appended) = scene.stop(async move |_| log.write(0, vec![3; 100]).await.map(|()| log));
        let overtaken = append_and_save(there, path, vec![2; 200]);
        world.run_for(WHILE);
        let (slow_kernel, host) = (there.linux.stop_raisers(), here.computer.system());
        drop(stop);
        let followed = start(here, async move {
            for millis in 0..40 {
                let start = if millis == 10 { 0 } else { PAGE as u64 };
                assert!(!follower.send(start, PAGE).await.unwrap().contains(&0), "zeroes were sent");
                host.sleep(Duration::from_millis(1)).await;
            }
        });
        world.run_for(Duration::from_millis(500));
        drop(slow_kernel);
        scene.finish(followed);
        scene.finish(overtaken);
        scene.finish(appended).unwrap();
    });
}
