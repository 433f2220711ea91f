//! Who waits for whom, as a file passes between its writers and its readers.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Place, Revocation, Saving, Seek, SetAttr, WriteMode};

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, manager_and_others, noise, time_of};

const ROOT: Ino = Ino::ROOT;
/// Far less than a lease.
const NO_WAIT: Duration = Duration::from_millis(100);
const SWEEP_TIME: Duration = Duration::from_secs(8);

/// Whether its manager refuses a reader the token under which it would cache the file.
fn is_busy(ws: &Workstation, ino: Ino) -> bool {
    let handle = ws.open(ino, Access::Read);
    ws.run(async move |fs| (!fs.holds_map(ino), fs.release(handle)).0)
}

/// `stat`, `ls -l` and `cat`. Returns the size that they all give.
fn look(ws: &Workstation, ino: Ino) -> u64 {
    let sizes = ws.run(async move |fs| {
        fs.readdir(fs.opendir(ROOT).await.unwrap(), 0, 10).await.unwrap();
        [fs.getattr(ino).await.unwrap().size, fs.lookup(ROOT, b"scene").await.unwrap().unwrap().size]
    });
    assert_eq!(sizes, [ws.contents(ino).len() as u64; 2]);
    sizes[0]
}

#[test]
fn looking_neither_disturbs_a_writer_nor_waits_for_a_dead_one() {
    let (world, ws) = cluster(1, 8);
    let ino = ws[0].save(ROOT, "scene", "old".into());
    let [writer, viewer, ..] = manager_and_others(&ws, ino).1[..] else { unreachable!() };
    let handle = writer.open(ino, Access::Write);
    writer.write(handle, Place::At(3), "new").unwrap();
    let recalls = writer.count("client_recalls");
    assert_eq!(look(viewer, ino), 3);
    world.run_for(Duration::from_millis(1100));
    assert_eq!((look(viewer, ino), writer.count("client_recalls")), (6, recalls));
    writer.write(handle, Place::At(6), "lost").unwrap();
    writer.computer.lose_power();
    assert!(time_of(&world, || assert_eq!(look(viewer, ino), 6)) < NO_WAIT);
}

#[test]
fn a_writer_does_not_wait_for_a_dead_node_that_has_only_looked() {
    let (world, ws) = cluster(2, 8);
    let ino = ws[0].save(ROOT, "scene", "old".into());
    let [writer, viewer, ..] = manager_and_others(&ws, ino).1[..] else { unreachable!() };
    let handle = writer.open_emptied(ino);
    viewer.run(async move |fs| fs.lookup(ROOT, b"scene").await.and(fs.getattr(ino).await)).unwrap();
    viewer.computer.lose_power();
    assert!(
        time_of(&world, || writer.write(handle, Place::At(0), "new").and(writer.close(handle)).unwrap())
            < NO_WAIT
    );
}

#[test]
fn a_large_save_by_rename_takes_three_changes_and_no_wait_for_a_dead_writer_beside_it() {
    let (world, ws) = cluster(3, 14);
    let [artist, render, ..] = manager_and_others(&ws, ROOT).1[..] else { unreachable!() };
    let frame = artist.save(ROOT, "frame", Bytes::new());
    let save = || {
        let submits = artist.count("client_submits");
        artist.save(ROOT, "scene.new", noise(1, 50_000_000));
        artist.rename("scene.new", "scene").unwrap();
        assert_eq!(artist.count("client_submits") - submits, 3);
    };
    let usual = time_of(&world, save);
    render.write(render.open(frame, Access::Write), Place::At(0), "half").unwrap();
    render.computer.lose_power();
    let took = time_of(&world, save);
    assert!(took < usual + Duration::from_millis(500), "{took:?} against {usual:?}");
}

#[test]
fn a_file_is_busy_while_it_is_written_and_for_a_while_after_a_change_in_place() {
    let (world, ws) = cluster(4, 5);
    let ino = ws[0].save(ROOT, "scene", "old".into());
    assert!(!is_busy(&ws[1], ino), "a new file is quiet once it is closed");
    let handle = ws[0].open(ino, Access::Write);
    ws[0].write(handle, Place::End, "line").unwrap();
    assert_eq!([0, 1].map(|node| is_busy(&ws[node], ino)), [false, true]);
    ws[0].close(handle).unwrap();
    assert!(is_busy(&ws[1], ino));
    world.run_for(Duration::from_secs(4));
    assert!(!is_busy(&ws[1], ino));
    let handle = ws[0].open_emptied(ino);
    ws[0].write(handle, Place::At(0), "anew").and(ws[0].close(handle)).unwrap();
    assert!(!is_busy(&ws[1], ino), "so is one that has been made anew");
}

#[test]
fn a_mapping_shows_a_writers_unsaved_bytes_and_is_dropped_before_its_next_write() {
    let (_world, ws) = cluster(5, 5);
    let ino = ws[0].save(ROOT, "scene", "old".into());
    let (writer, mapped) = (ws[3].open(ino, Access::Write), ws[4].open(ino, Access::Read));
    for text in ["one", "two"] {
        ws[3].write(writer, Place::At(0), text).unwrap();
        assert_eq!(ws[4].fill(ino, mapped), Ok(text.into()));
    }
}

#[test]
fn appenders_recall_nothing_from_each_other_and_do_not_wait_for_a_dead_one() {
    let (world, ws) = cluster(6, 9);
    let ino = ws[0].save(ROOT, "log", Bytes::new());
    let others = manager_and_others(&ws, ino).1;
    let handles = Vec::from_iter(others.iter().map(|it| it.open(ino, Access::Write)));
    let append = |node: usize| others[node].write(handles[node], Place::End, "line").unwrap();
    for (appender, &handle) in others.iter().zip(&handles).take(3) {
        appender.run(async move |fs| fs.acquire_write(handle, WriteMode::Append).await).unwrap();
    }
    (0..3).chain(0..3).for_each(append);
    others[0].computer.lose_power();
    let commits = || others[1..].iter().map(|it| it.count("client_commits")).sum::<u64>();
    assert!(time_of(&world, || (1..4).chain(1..4).for_each(append)) < NO_WAIT);
    assert_eq!(commits(), 0);
    (1..4).for_each(|node| others[node].close(handles[node]).unwrap());
    assert_eq!(others[1].contents(ino), "line".repeat(10));
}

#[test]
fn a_logs_size_does_not_fall_while_an_append_is_being_committed_behind_another_nodes() {
    let (world, ws) = cluster(11, 8);
    let ino = ws[0].save(ROOT, "log", "first".into());
    let (manager, rest) = manager_and_others(&ws, ino);
    let [one, other, ..] = rest[..] else { unreachable!() };
    let [handle, others] = [one, other].map(|it| it.open(ino, Access::Write));
    for (ws, handle) in [(one, handle), (other, others), (one, handle)] {
        ws.run(async move |fs| fs.acquire_write(handle, WriteMode::Append).await).unwrap();
    }
    one.write(handle, Place::End, "a long line").unwrap();
    other.write(others, Place::End, "line").and(other.close(others)).unwrap();
    let size = || one.run(async move |fs| fs.peek(ino).await).unwrap().size;
    assert_eq!(size(), 20);
    // The commit then waits for a roll call, and questions do not.
    other.computer.lose_power();
    manager.computer.lose_power();
    let fs = one.node.fs();
    let saved = one.computer.spawn(async move { fs.save(ino).await });
    while !saved.is_ready() {
        assert_eq!(size(), 20);
        world.run_for(NO_WAIT / 2);
    }
}

#[test]
fn a_writer_keeps_its_token_when_its_manager_dies() {
    for pause in [0, 300, 1000, 6000].map(Duration::from_millis) {
        let (world, ws) = cluster(7, 8);
        let ino = ws[0].save(ROOT, "scene", "old".into());
        let (manager, others) = manager_and_others(&ws, ino);
        let [first, second] = [0, 1].map(|node| others[node].open(ino, Access::Write));
        others[0].computer.set_link_rate(Some(10_000_000));
        others[0].write(first, Place::At(0), noise(1, 8 * MIB)).unwrap();
        manager.computer.lose_power();
        world.run_for(pause);
        others[1].write(second, Place::At(0), "second").and(others[1].close(second)).unwrap();
        assert_eq!(others[0].close(first), Ok(()));
        assert!(others[2].contents(ino) == [b"second", &noise(1, 8 * MIB)[6..]].concat(), "after {pause:?}");
    }
}

#[test]
fn a_new_manager_lets_no_mapping_overtake_a_writer_that_it_has_yet_to_hear_from() {
    let (world, ws) = cluster(9, 8);
    let ino = ws[0].save(ROOT, "canvas", "old".into());
    let (manager, others) = manager_and_others(&ws, ino);
    let [writer, painter, ..] = others[..] else { unreachable!() };
    let (handle, mapped) = (writer.open(ino, Access::Write), painter.open(ino, Access::ReadWrite));
    writer.write(handle, Place::At(0), "O").unwrap();
    writer.computer.pause();
    manager.computer.lose_power();
    let (fs, kernel) = (painter.node.fs(), painter.kernel.clone());
    let stored = painter.computer.spawn(async move {
        fs.getattr(ino).await.unwrap();
        kernel.fill(ino, mapped).await.unwrap();
        kernel.store(ino, |bytes| bytes[2] = b'D');
    });
    world.run_for(Duration::from_secs(1));
    writer.computer.resume();
    assert!(world.run_until(LEASE_ENDS, || stored.is_ready()));
    assert_eq!([painter.fsync(mapped), writer.close(handle)], [Ok(()); 2]);
    assert_eq!(others[2].contents(ino), "OlD");
}

/// The truncation brings a token, and the old pages then go while the write's question about them is on its way.
#[test]
fn a_write_after_an_absence_is_not_failed_by_the_verdict_on_older_pages() {
    let (world, ws) = cluster(10, 8);
    let ino = ws[0].save(ROOT, "log", "old".into());
    let writer = manager_and_others(&ws, ino).1[0];
    let handle = writer.open(ino, Access::Write);
    writer.kernel.fills.begin(ino);
    world.isolate(&writer.computer);
    world.run_for(LEASE_ENDS);
    world.heal();
    let cut = SetAttr { size: Some(1), ..SetAttr::default() };
    writer.run(async move |fs| fs.setattr_through(handle, cut).await).unwrap();
    ws.iter().for_each(|it| it.computer.set_disk_latency(2 * NO_WAIT));
    let fs = writer.node.fs();
    let written = writer.computer.spawn(async move { fs.put(handle, Place::At(1), "ne".into()).await });
    world.run_for(NO_WAIT);
    let fills = writer.kernel.fills.clone();
    writer.run(async move |_| fills.end(ino));
    world.run_for(LEASE_ENDS);
    assert_eq!((written.take(), writer.close(handle)), (Some(Ok(())), Ok(())));
    assert_eq!(ws[0].contents(ino), "one");
}

#[test]
fn a_writer_that_needs_half_a_minute_to_save_keeps_its_lease_through_a_recall() {
    let (world, ws) = cluster(8, 8);
    let ino = ws[0].save(ROOT, "scene", Bytes::new());
    let [slow, other, ..] = manager_and_others(&ws, ino).1[..] else { unreachable!() };
    let (handle, lease) = (slow.open_with_token(ino), slow.node.view().lease().unwrap().id);
    slow.computer.set_link_rate(Some(40_000_000));
    (0..120).for_each(|piece| slow.write(handle, Place::At(piece * MIB as u64), noise(1, MIB)).unwrap());
    let rival = other.open(ino, Access::Write);
    assert!(time_of(&world, || other.write(rival, Place::At(0), "x").unwrap()) > Duration::from_secs(25));
    assert_eq!((slow.close(handle), slow.node.view().lease().unwrap().id), (Ok(()), lease));
}

#[test]
fn only_the_writers_of_a_slow_file_wait_for_an_absentees_sweep() {
    let (world, ws) = cluster(9, 8);
    let [pack, plain] = ["scene", "plain"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let [render, writer, viewer] = manager_and_others(&ws, pack).1[..] else { unreachable!() };
    [pack, plain].into_iter().for_each(|ino| _ = render.fill(ino, render.open(ino, Access::Read)).unwrap());
    render.run(async move |fs| fs.mark_slow(pack, SWEEP_TIME).await).unwrap();
    render.computer.pause();
    let (paused_at, fs) = (world.now(), writer.node.fs());
    let changed = writer.computer.spawn(async move { fs.open_emptied(pack).await.map(drop) });
    assert!(time_of(&world, || _ = writer.open_emptied(plain)) < LEASE_ENDS);
    world.run_for(NO_WAIT);
    let read = || {
        assert_eq!(
            (look(viewer, pack), viewer.fill(pack, viewer.open(pack, Access::Read))),
            (3, Ok("old".into()))
        )
    };
    assert!(time_of(&world, read) < NO_WAIT);
    assert!(world.run_until(SWEEP_TIME * 2, || changed.is_ready()));
    assert!(changed.take() == Some(Ok(())) && world.now() - paused_at > SWEEP_TIME);
}

/// Every kind of call at once from three nodes, each on its own byte. None may fail or hang, and none may be undone.
#[test]
fn nodes_that_store_write_append_and_resize_at_once_all_get_on() {
    for seed in crate::random::seeds() {
        let (world, ws) = cluster(seed, 5);
        let ino = ws[0].save(ROOT, "table", vec![0; 3].into());
        let programs = [0, 1, 2].map(|node| {
            let (fs, kernel, host) = (ws[node].node.fs(), ws[node].kernel.clone(), ws[node].computer.host());
            let (handle, mut random) =
                (ws[node].open(ino, Access::ReadWrite), fastrand::Rng::with_seed(seed * 3 + node as u64));
            kernel.forgetting_time.set(Duration::from_micros(random.u64(..5000)));
            ws[node].computer.spawn(async move {
                let mut count = 0;
                for _ in 0..200 {
                    match random.u8(..8) {
                        0..3 => {
                            assert_eq!(kernel.fill(ino, handle).await.unwrap()[node], count, "seed {seed}");
                            count += 1;
                            kernel.store(ino, |bytes| bytes[node] = count);
                        }
                        3 => {
                            count += 1;
                            kernel.write_back_all().await;
                            kernel.kept.borrow_mut().pages.clear();
                            fs.put(handle, Place::At(node as u64), vec![count].into()).await.unwrap();
                        }
                        4 => fs.put(handle, Place::End, "line".into()).await.unwrap(),
                        5 => {
                            let set = SetAttr { size: Some(random.u64(3..9)), ..SetAttr::default() };
                            fs.setattr_through(handle, set).await.unwrap();
                        }
                        6 => {
                            kernel.write_back_all().await;
                            fs.fsync(handle).await.unwrap();
                            assert_eq!(
                                fs.read(handle, node as u64, 1).await.unwrap().to_bytes(),
                                vec![count],
                                "seed {seed}"
                            );
                        }
                        _ => host.sleep(Duration::from_micros(random.u64(..20_000))).await,
                    }
                }
                kernel.write_back_all().await;
                fs.flush(handle, None).await.map(|()| count).unwrap()
            })
        });
        assert!(
            world.run_until(Duration::from_secs(14), || programs.iter().all(|it| it.is_ready())),
            "seed {seed} hangs"
        );
        assert_eq!(ws[3].contents(ino)[..3], programs.map(|it| it.take().unwrap()), "seed {seed}");
    }
}

#[test]
fn nodes_that_take_turns_at_a_file_hand_it_over_in_a_few_round_trips() {
    const TURNS: u32 = 40;
    for access in [Access::Write, Access::ReadWrite] {
        let (world, ws) = cluster(10, 5);
        let ino = ws[0].save(ROOT, "table", vec![0; 3].into());
        let programs = Vec::from_iter(ws.iter().map(|it| {
            it.kernel.forgetting_time.set(Duration::ZERO);
            let fs = it.node.fs();
            it.computer.spawn(async move {
                for _ in 0..TURNS {
                    let handle = fs.open(ino, access).await.unwrap();
                    fs.put(handle, Place::At(0), "new".into()).await.and(fs.fsync(handle).await).unwrap();
                    fs.release(handle);
                }
            })
        }));
        let limit = Duration::from_millis(15) * TURNS * ws.len() as u32;
        assert!(world.run_until(limit, || programs.iter().all(|it| it.is_ready())), "{access:?}");
    }
}

/// Each machine starts a job that appends to one log, while all the others are doing so.
#[test]
fn many_writers_that_open_one_file_at_once_wait_little_even_if_one_has_died() {
    for (has_one_died, time_max) in [(false, Duration::from_millis(200)), (true, Duration::from_secs(3))] {
        let (world, ws) = cluster(18, 24);
        let ino = ws[0].save(ROOT, "log", "saved".into());
        let (_, mut others) = manager_and_others(&ws, ino);
        ws.iter().for_each(|it| it.write(it.open(ino, Access::Write), Place::End, "line").unwrap());
        others.pop_if(|_| has_one_died).inspect(|it| it.computer.lose_power());
        let jobs = Vec::from_iter(others.iter().map(|it| {
            let fs = it.node.fs();
            it.computer.spawn(async move {
                fs.put(fs.open(ino, Access::Write).await?, Place::End, "line".into()).await
            })
        }));
        assert!(world.run_until(time_max, || jobs.iter().all(|it| it.is_ready())));
        assert!(jobs.iter().all(|it| it.take() == Some(Ok(()))));
    }
}

#[test]
fn a_truncation_does_not_stand_in_the_way_of_the_writes_that_it_waits_for() {
    let (world, ws) = cluster(14, 5);
    let ino = ws[0].save(ROOT, "frame", "saved".into());
    let handle = ws[4].open(ino, Access::Write);
    ws[4].write(handle, Place::End, "line").unwrap();
    let empty = SetAttr { size: Some(0), ..SetAttr::default() };
    assert!(
        time_of(&world, || _ = ws[1].run(async move |fs| fs.setattr(ino, empty).await).unwrap()) < NO_WAIT
    );
    assert_eq!((ws[4].fsync(handle), ws[2].contents(ino)), (Ok(()), Bytes::new()));
}

/// Every disk takes one unit of time for a sync, and nothing else takes long.
#[test]
fn each_way_of_saving_waits_for_few_commits() {
    const SYNC: Duration = Duration::from_millis(100);
    let (world, ws) = cluster(11, 5);
    ws[4].save(ROOT, "scene", "old".into());
    ws.iter().for_each(|it| it.computer.set_disk_latency(SYNC));
    ws.iter().for_each(|it| it.computer.steady_disk());
    ws[4].kernel.forgetting_time.set(Duration::ZERO);
    let commits = |calls: &dyn Fn()| {
        world.run_for(Duration::from_secs(2));
        time_of(&world, calls).div_duration_f64(SYNC).round() as u32
    };
    for (access, syncs_max) in [(Access::Write, 21), (Access::ReadWrite, 11)] {
        let create = || {
            ws[4]
                .run(async move |fs| {
                    fs.create(ROOT, b"new", crate::cluster::new(larkfs_fs::Kind::File), access).await
                })
                .unwrap()
        };
        let by_rename = commits(&|| {
            let (_, handle) = create();
            ws[4].write(handle, Place::At(0), "new").and(ws[4].close(handle)).unwrap();
            ws[4].rename("new", "scene").unwrap();
        });
        let (_, handle) = create();
        let synced = commits(&|| {
            (0..10).for_each(|_| ws[4].write(handle, Place::End, "row").and(ws[4].fsync(handle)).unwrap())
        });
        ws[4].close(handle).and(ws[4].rename("new", "scene")).unwrap();
        assert!(by_rename == 3 && synced <= syncs_max, "{access:?}: {by_rename} and {synced}");
    }
}

#[test]
fn no_call_that_comes_between_the_pieces_of_an_append_has_the_first_saved_alone() {
    for way in 0..4 {
        let (world, ws) = cluster(12, 5);
        let ino = ws[0].save(ROOT, "log", "old".into());
        let caller = &ws[if way == 0 { 1 } else { 4 }];
        let (handle, other, fs) =
            (ws[4].open(ino, Access::Write), caller.open(ino, Access::Write), caller.node.fs());
        ws[4].kernel.writing_until.set(ws[4].computer.host().now() + LEASE_ENDS);
        ws[4]
            .run(async move |fs| {
                fs.write(handle, Place::End, " half".into(), Revocation::Nothing, Saving::WithNext).await
            })
            .unwrap();
        let call = caller.computer.spawn(async move {
            match way {
                0 => fs.fsync(other).await,
                1 => fs.flush(other, None).await,
                2 => fs.seek(other, 0, Seek::Hole).await.map(drop),
                _ => Ok(()),
            }
        });
        world.run_for(Duration::from_millis(if way == 3 { 1500 } else { 500 }));
        assert_eq!(ws[2].contents(ino), "old", "way {way}");
        ws[4].write(handle, Place::End, " and half").unwrap();
        world.run_for(Duration::from_millis(1100));
        assert_eq!((call.take(), ws[2].contents(ino)), (Some(Ok(())), "old half and half".into()));
    }
}
