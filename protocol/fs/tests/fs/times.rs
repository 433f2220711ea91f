//! The times that a save bears must mislead neither `make` nor Git.

use std::time::Duration;

use larkfs_base::{Ino, MIB, Timestamp};
use larkfs_fs::{Access, Handle, Place, SetAttr};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Workstation, cluster, noise};

const MOMENT: Duration = Duration::from_millis(10);

fn times(ws: &Workstation, ino: Ino) -> (Timestamp, Timestamp) {
    ws.run(async move |fs| fs.getattr(ino).await).map(|attr| (attr.mtime, attr.ctime)).unwrap()
}

/// W30. Whatever was made from the old bytes must look older than the new ones.
#[test]
fn a_save_is_dated_after_the_last_moment_at_which_its_old_bytes_were_read() {
    for (is_looked_at, is_cut_off) in [(false, false), (true, false), (false, true), (true, true)] {
        let (world, ws) = cluster(1, 5);
        let ino = ws[0].save(Ino::ROOT, "source", "old".into());
        let handle = ws[4].open(ino, Access::Write);
        ws[4].write(handle, Place::At(0), "new").unwrap();
        if is_looked_at {
            times(&ws[4], ino);
        }
        if is_cut_off {
            world.isolate(&ws[4].computer);
        }
        let mut made_from_old_bytes = None;
        for _ in 0..LEASE_ENDS.as_millis() / 50 {
            world.run_for(Duration::from_millis(50));
            let began = ws[4].computer.host().wall_clock();
            // No clock can tell what happens during the commit itself.
            world.run_for(Duration::from_millis(10));
            if ws[1].contents(ino) == "old" {
                made_from_old_bytes = Some(began);
            }
        }
        world.heal();
        ws[4].close(handle).unwrap();
        assert!(made_from_old_bytes < Some(times(&ws[1], ino).0), "{is_looked_at}, {is_cut_off}");
    }
}

/// W33.
#[test]
fn an_fstat_before_a_close_gives_the_times_that_the_file_has_afterwards() {
    let (world, ws) = cluster(2, 5);
    for (len, pause) in [(3, 0), (3, 5), (3, 5000), (MIB, 0), (8 * MIB, 5), (8 * MIB, 5000)] {
        let ino = ws[4].save(Ino::ROOT, &format!("{len} {pause}"), "old".into());
        let handle = ws[4].open(ino, Access::Write);
        (0..3).for_each(|_| ws[4].write(handle, Place::End, noise(1, len)).unwrap());
        let before = times(&ws[4], ino);
        world.run_for(Duration::from_millis(pause));
        ws[4].close(handle).unwrap();
        assert_eq!([times(&ws[4], ino), times(&ws[1], ino)], [before; 2], "{len} bytes, {pause} ms");
    }
}

#[test]
fn a_writer_that_looks_at_its_file_between_writes_makes_no_more_commits() {
    let (world, ws) = cluster(3, 5);
    let ino = ws[4].save(Ino::ROOT, "scene", "old".into());
    let (handle, commits) = (ws[4].open(ino, Access::Write), ws[4].count("client_commits"));
    for _ in 0..100 {
        ws[4].write(handle, Place::End, "more").unwrap();
        times(&ws[4], ino);
        world.run_for(Duration::from_millis(5));
    }
    ws[4].close(handle).unwrap();
    assert_eq!(ws[4].count("client_commits"), commits + 1);
}

fn write(world: &World, ws: &Workstation, ino: Ino) -> Handle {
    world.run_for(MOMENT);
    let handle = ws.open(ino, Access::Write);
    ws.write(handle, Place::At(0), "new").unwrap();
    world.run_for(MOMENT);
    handle
}

/// Copies the file from a mapping, and returns the copy's modification time.
fn build(ws: &Workstation, ino: Ino) -> Timestamp {
    times(ws, ino);
    let handle = ws.open(ino, Access::Read);
    let bytes = ws.fill(ino, handle).unwrap();
    ws.release(handle);
    times(ws, ws.save(Ino::ROOT, "frame", bytes)).0
}

/// W30. An output must not look newer than an edit that came after its last write.
#[test]
fn a_save_bears_the_time_of_its_last_write_if_others_have_read_only_before_that_or_have_waited_for_it() {
    for is_read_again in [false, true] {
        let (world, ws) = cluster(4, 5);
        let ino = ws[0].save(Ino::ROOT, "scene", "old".into());
        ws[1].fill(ino, ws[1].open(ino, Access::Read)).unwrap();
        let handle = write(&world, &ws[2], ino);
        let edited_at = ws[2].computer.host().wall_clock();
        world.run_for(MOMENT);
        if is_read_again {
            build(&ws[3], ino);
        }
        ws[2].close(handle).unwrap();
        assert!(times(&ws[1], ino).0 < edited_at, "{is_read_again}");
    }
}

#[test]
fn a_look_at_the_old_version_moves_only_the_change_time() {
    let (world, ws) = cluster(5, 5);
    let ino = ws[0].save(Ino::ROOT, "scene", "old".into());
    let handle = write(&world, &ws[2], ino);
    let (written, backup_began) = (times(&ws[2], ino).0, ws[0].computer.host().wall_clock());
    times(&ws[0], ino);
    ws[2].fsync(handle).unwrap();
    let (mtime, ctime) = times(&ws[0], ino);
    assert!(mtime == written && ctime > backup_began);
}

/// W30 and W33. One of the writers is the file's manager. In the longer absence the reader gives back its idle tokens.
#[test]
fn an_absentees_save_is_dated_later_only_if_its_file_was_read_meanwhile() {
    for (writer, absence) in (0..3).flat_map(|it| [(it, LEASE_ENDS), (it, Duration::from_secs(900))]) {
        let (world, ws) = cluster(6, 3);
        let (reader, writer) = (&ws[(writer + 1) % 3], &ws[writer]);
        let [read, listed] = ["read", "listed"].map(|name| reader.save(Ino::ROOT, name, "old".into()));
        let handles = [read, listed].map(|ino| write(&world, writer, ino));
        let (written, _) = times(writer, listed);
        world.isolate(&writer.computer);
        world.run_for(LEASE_ENDS);
        let (built, _) = (build(reader, read), times(reader, listed));
        world.run_for(absence);
        world.heal();
        handles.into_iter().for_each(|handle| writer.fsync(handle).unwrap());
        assert!(times(reader, read).0 > built);
        assert_eq!(times(reader, listed).0, written);
    }
}

#[test]
fn even_if_the_reader_is_away_by_then() {
    let (world, ws) = cluster(7, 5);
    let ino = ws[0].save(Ino::ROOT, "scene", "old".into());
    let handle = write(&world, &ws[4], ino);
    world.isolate(&ws[4].computer);
    world.run_for(LEASE_ENDS);
    let built = build(&ws[3], ino);
    world.heal();
    world.isolate(&ws[3].computer);
    ws[4].fsync(handle).unwrap();
    assert!(times(&ws[4], ino).0 > built, "the save is dated before the build");
}

/// W30. Each machine is the reader in turn, so one is the file's manager, and no memory of the read is left.
#[test]
fn or_has_taken_the_files_manager_with_it() {
    for (reader, is_writer_away) in (0..4).flat_map(|it| [(it, false), (it, true)]) {
        let (world, ws) = cluster(9, 5);
        let [read, listed] = ["read", "listed"].map(|name| ws[0].save(Ino::ROOT, name, "old".into()));
        let handles = [read, listed].map(|ino| write(&world, &ws[4], ino));
        let (written, _) = times(&ws[4], listed);
        if is_writer_away {
            world.isolate(&ws[4].computer);
            world.run_for(LEASE_ENDS);
        }
        times(&ws[reader], listed);
        let began = ws[reader].computer.host().wall_clock();
        assert_eq!(ws[reader].contents(read), "old");
        world.heal();
        world.isolate(&ws[reader].computer);
        handles.into_iter().for_each(|handle| ws[4].fsync(handle).unwrap());
        assert!(times(&ws[4], read).0 > began, "{reader}, {is_writer_away}");
        assert_eq!(times(&ws[4], listed).0, written);
    }
}

#[test]
fn a_dead_writers_file_is_cached_again_once_it_has_been_read() {
    let (world, ws) = cluster(10, 5);
    let ino = ws[0].save(Ino::ROOT, "pack", "old".into());
    write(&world, &ws[4], ino);
    world.isolate(&ws[4].computer);
    world.run_for(LEASE_ENDS);
    ws[2].contents(ino);
    times(&ws[3], ino);
    let asks = ws[3].count("client_asks");
    times(&ws[3], ino);
    assert_eq!(ws[3].count("client_asks"), asks);
}

/// N146.
#[test]
fn an_earlier_write_undoes_no_time_that_another_node_has_set() {
    for (place, writes_too) in [(Place::At(0), false), (Place::End, false), (Place::End, true)] {
        let (_world, ws) = cluster(8, 5);
        let (ino, mtime) = (ws[0].save(Ino::ROOT, "scene", "old".into()), Timestamp { seconds: 7, nanos: 0 });
        let handle = ws[4].open(ino, Access::Write);
        ws[4].write(handle, place, "new").unwrap();
        if writes_too {
            ws[1].write(ws[1].open(ino, Access::Write), Place::End, "own").unwrap();
        }
        ws[1]
            .run(async move |fs| fs.setattr(ino, SetAttr { mtime: Some(mtime), ..SetAttr::default() }).await)
            .unwrap();
        ws[4].close(handle).unwrap();
        assert_eq!(times(&ws[2], ino).0, mtime);
    }
}
