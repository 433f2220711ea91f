//! The times that a save bears must mislead neither `make` nor Git.

use std::time::Duration;

use larkfs_base::{Ino, MIB, Timestamp};
use larkfs_fs::{Access, Place};

use crate::cluster::{LEASE_ENDS, Workstation, cluster, noise};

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
