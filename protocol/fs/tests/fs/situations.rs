//! One situation a test.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{Access, Client, Error, Kind, Lock, LockFamily, LockOwner, Place, Refusal, Seek, SetAttr};

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, cluster_with_disks, new, noise, save};

const ROOT: Ino = Ino::ROOT;
const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: 1 };

/// Reads every file below `dir`, tries a name that is not there, and counts the files.
async fn walk(fs: &Client, dir: Ino) -> usize {
    let handle = fs.opendir(dir).await.unwrap();
    let entries = fs.readdir(handle, 0, usize::MAX).await.unwrap().split_off(2);
    fs.releasedir(handle);
    assert!(matches!(fs.lookup(dir, b"missing").await, Ok(None)));
    let mut files = 0;
    for entry in entries {
        let Ok(Some(attr)) = fs.lookup(dir, &entry.name).await else { panic!("{entry:?} is gone") };
        let ino = attr.ino;
        if entry.entry.kind == Kind::Directory {
            files += Box::pin(walk(fs, ino)).await;
        } else {
            let file = fs.open(ino, Access::Read).await.unwrap();
            assert_eq!(fs.read(file, 0, MIB).await.unwrap().to_bytes(), entry.name);
            fs.flush(file, Some(OWNER)).await.unwrap();
            fs.release(file);
            files += 1;
        }
    }
    files
}

#[test]
fn a_cluster_of_two_shows_an_empty_root_and_says_why_it_takes_no_files() {
    let (_world, ws) = cluster(1, 2);
    assert_eq!(ws[1].run(async |fs| walk(&fs, ROOT).await), 0);
    assert_eq!(ws[1].run(async |fs| fs.make(ROOT, b"a", new(Kind::File)).await), Err(Error::TooFewNodes));
}

#[test]
fn a_cold_walk_takes_about_a_call_a_directory_and_a_second_walk_takes_none() {
    let (_world, ws) = cluster(2, 5);
    let assets = ws[0].mkdir(ROOT, "assets");
    for dir in 0..8 {
        let dir = ws[0].mkdir(assets, &format!("dir{dir}"));
        for name in (0..20).map(|file| format!("layer{file}")) {
            ws[0].save(dir, &name, name.clone().into());
        }
    }
    assert_eq!(ws[1].run(async |fs| walk(&fs, ROOT).await), 160);
    let calls = ws[1].calls();
    assert!(calls <= 12, "{calls} calls for 10 directories");
    assert_eq!(ws[1].run(async |fs| walk(&fs, ROOT).await), 160);
    assert_eq!(ws[1].calls(), calls);
}

#[test]
fn files_read_in_their_order_are_prefetched_and_files_read_at_random_are_not() {
    let (_world, ws) = cluster(17, 5);
    let name = |file: u64| format!("frame{file}");
    for file in 0..24 {
        ws[0].save(ROOT, &name(file), noise(file, 100 * KIB));
    }
    for (reader, stride, prefetched) in [(&ws[1], 1, 22), (&ws[2], 5, 0)] {
        for file in (0..24).map(|turn| turn * stride % 24) {
            let found = reader.run(async move |fs| fs.lookup(ROOT, name(file).as_bytes()).await);
            let Ok(Some(attr)) = found else { panic!("{found:?}") };
            assert!(reader.read_all(reader.open(attr.ino, Access::Read)) == noise(file, 100 * KIB));
        }
        assert_eq!(reader.count("client_files_prefetched"), prefetched);
    }
}

#[test]
fn misses_on_a_search_path_soon_stop_costing_calls_and_a_new_file_is_still_seen() {
    let (_world, ws) = cluster(3, 5);
    let dir = ws[0].mkdir(ROOT, "path");
    for name in (0..100).map(|miss| format!("layer{miss}")) {
        assert!(matches!(ws[1].run(async move |fs| fs.lookup(dir, name.as_bytes()).await), Ok(None)));
    }
    assert!(ws[1].calls() <= 3);
    ws[0].save(dir, "layer50", Bytes::new());
    assert!(matches!(ws[1].run(async move |fs| fs.lookup(dir, b"layer50").await), Ok(Some(_))));
}

#[test]
fn a_save_by_rename_recalls_nothing_from_its_own_node() {
    let (_world, ws) = cluster(4, 5);
    let dir = ws[0].mkdir(ROOT, "shot");
    let save_scene = || {
        ws[0].save(dir, "scene@", noise(1, MIB));
        ws[0].run(async move |fs| fs.lookup(dir, b"scene").await).unwrap();
        ws[0].run(async move |fs| fs.mv(dir, b"scene@", dir, b"scene", true).await).unwrap();
    };
    save_scene();
    let before = (ws[0].calls(), ws[0].count("client_recalls"));
    save_scene();
    // Create, commit and rename.
    assert_eq!((ws[0].calls(), ws[0].count("client_recalls")), (before.0 + 3, before.1));
}

#[test]
fn a_directorys_only_writer_keeps_its_listing_and_looks_nothing_up() {
    let (_world, ws) = cluster(19, 5);
    let dir = ws[0].mkdir(ROOT, "build");
    let make = |files: std::ops::Range<u32>| {
        files.for_each(|file| _ = ws[0].save(dir, &format!("{file}"), format!("{file}").into()))
    };
    make(0..20);
    let asks = ws[0].count("client_asks");
    make(20..40);
    assert_eq!(ws[0].run(async move |fs| walk(&fs, dir).await), 40);
    assert_eq!(ws[0].count("client_asks"), asks);
    ws[1].save(dir, "40", "40".into());
    assert_eq!(ws[0].run(async move |fs| walk(&fs, dir).await), 41);
}

#[test]
fn a_file_larger_than_the_bound_on_dirty_bytes_streams_through() {
    let (_world, ws) = cluster(5, 5);
    ws[0].computer.set_link_rate(Some(1_000_000_000));
    let bytes = noise(5, 150 * MIB + 77);
    let ino = ws[0].save(ROOT, "cache", bytes.clone());
    let handle = ws[1].open(ino, Access::Read);
    for offset in [0, 8 * MIB - 1, 127 * MIB, 149 * MIB] {
        let read = ws[1].run(async move |fs| fs.read(handle, offset as u64, 2 * MIB).await).unwrap();
        assert!(read.to_bytes() == bytes[offset..bytes.len().min(offset + 2 * MIB)]);
    }
}

#[test]
fn a_read_spans_more_extents_than_one_answer_holds() {
    let (_world, ws) = cluster(6, 5);
    let ino = ws[0].save(ROOT, "sparse", Bytes::new());
    let handle = ws[0].open(ino, Access::Write);
    ws[0].run(async move |fs| {
        for offset in 0..5000 {
            fs.put(handle, Place::At(offset * 2), Bytes::from_static(b"x")).await.unwrap();
        }
        fs.fsync(handle).await.unwrap();
    });
    assert_eq!(ws[1].read_all(ws[1].open(ino, Access::Read)), b"x\0".repeat(5000)[..9999]);

    // More extents go than one change removes, and none of them comes back with the size.
    let resize = |size| {
        ws[0].run(async move |fs| fs.setattr(ino, SetAttr { size: Some(size), ..SetAttr::default() }).await)
    };
    assert_eq!(resize(3).unwrap().stored_bytes, 2);
    resize(9999).unwrap();
    assert_eq!(ws[1].read_all(ws[1].open(ino, Access::Read)), [&b"x\0x"[..], &[0; 9996]].concat());
}

#[test]
fn a_file_of_very_many_extents_is_truncated_in_small_entries() {
    const EXTENTS: u64 = 30_000;
    let (_world, ws) = cluster(26, 5);
    let ino = ws[0].save(ROOT, "image", Bytes::new());
    let handle = ws[0].open(ino, Access::Write);
    ws[0].run(async move |fs| {
        for offset in 0..EXTENTS {
            fs.put(handle, Place::At(offset * 2), Bytes::from_static(b"x")).await.unwrap();
        }
        fs.fsync(handle).await.unwrap();
    });
    let version = || ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().version;
    let (before, set) = (version(), SetAttr { size: Some(5), ..SetAttr::default() });
    ws[0].run(async move |fs| fs.setattr_through(handle, set).await).unwrap();
    assert!(EXTENTS / (version() - before) <= 4096);
    assert_eq!(ws[1].read_all(ws[1].open(ino, Access::Read)), "x\0x\0x");
}

#[test]
fn writes_are_committed_without_a_flush() {
    let (world, ws) = cluster(7, 5);
    let ino = ws[0].save(ROOT, "log", Bytes::new());
    let (writer, reader) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Read));
    ws[0].run(async move |fs| fs.put(writer, Place::End, noise(7, 100 * KIB)).await).unwrap();
    world.run_for(Duration::from_millis(1500));
    assert!(ws[1].read_all(reader) == noise(7, 100 * KIB));
}

#[test]
fn appends_from_many_nodes_stay_whole_and_in_each_nodes_order() {
    const RECORD: usize = 3000;
    let (world, ws) = cluster(8, 5);
    let ino = ws[0].save(ROOT, "log", Bytes::new());
    let append = |(node, fs): (u8, Client)| async move {
        let handle = fs.open(ino, Access::Write).await.unwrap();
        for record in 0..20 {
            fs.put(handle, Place::End, vec![node * 20 + record; RECORD].into()).await.unwrap();
            if record % (node + 1) == 0 {
                fs.fsync(handle).await.unwrap();
            }
        }
        fs.flush(handle, None).await.unwrap();
    };
    let writers: Vec<_> =
        (0..).zip(&ws).map(|(node, ws)| ws.computer.spawn(append((node, ws.node.fs())))).collect();
    assert!(world.run_until(Duration::from_secs(60), || writers.iter().all(|writer| writer.is_ready())));
    let log = ws[1].read_all(ws[1].open(ino, Access::Read));
    assert!(log.chunks(RECORD).all(|record| record == [record[0]; RECORD]));
    let mut records: Vec<u8> = log.chunks(RECORD).map(|record| record[0]).collect();
    records.sort_by_key(|record| record / 20);
    assert_eq!(records, Vec::from_iter(0..100));
}

#[test]
fn an_append_made_during_a_read_is_not_shown_where_it_will_not_land() {
    let (_world, ws) = cluster(18, 5);
    let ino = ws[0].save(ROOT, "log", Bytes::new());
    let (here, there) = (ws[1].open(ino, Access::Write), ws[2].open(ino, Access::Write));
    let append = async |fs: &Client, handle, record: &'static str| {
        fs.put(handle, Place::End, record.into()).await.unwrap()
    };
    let during = ws[1].run(async move |fs| {
        append(&fs, here, "a").await;
        futures::join!(fs.read(here, 0, 9), append(&fs, here, "b")).0.unwrap().to_bytes()
    });
    ws[2].write(there, Place::End, "c").and(ws[2].fsync(there)).unwrap();
    let after = ws[1].read_all(here);
    assert!(
        matches!((&during[..], &after[..]), (b"a", b"acb" | b"abc") | (b"ab", b"abc")),
        "{during:?}, then {after:?}"
    );
}

#[test]
fn attributes_asked_for_before_a_file_was_opened_count_a_write_made_meanwhile() {
    let (_world, ws) = cluster(20, 5);
    let ino = ws[0].save(ROOT, "scene", Bytes::new());
    let stat = ws[1].run(async move |fs| {
        let mut asking = Box::pin(fs.getattr(ino));
        assert!(futures::poll!(&mut asking).is_pending());
        let handle = fs.open(ino, Access::Write).await.unwrap();
        fs.put(handle, Place::At(0), "new".into()).await.unwrap();
        asking.await.unwrap()
    });
    assert_eq!(stat.size, 3);
}

#[test]
fn a_file_unlinked_elsewhere_stays_readable_until_it_is_closed() {
    let (world, ws) = cluster(9, 5);
    let ino = ws[0].save(ROOT, "texture", noise(9, MIB));
    let handle = ws[1].open(ino, Access::Read);
    ws[0].run(async |fs| fs.rm(ROOT, b"texture").await).unwrap();
    world.run_for(Duration::from_secs(30));
    assert!(ws[1].read_all(handle) == noise(9, MIB));
    ws[1].node.fs().release(handle);
    world.run_for(Duration::from_secs(30));
    assert_eq!(ws[1].run(async move |fs| fs.open(ino, Access::Read).await), Err(Refusal::Stale.into()));
}

#[test]
fn a_listing_skips_and_repeats_nothing_while_the_directory_changes() {
    let (_world, ws) = cluster(10, 5);
    let name = |number: usize| format!("{number:05}");
    ws[0].run(async move |fs| {
        join_all((0..2500).map(async |file| save(&fs, ROOT, &name(file), Bytes::new()).await)).await
    });
    let handle = ws[1].run(async |fs| fs.opendir(ROOT).await).unwrap();
    let read = |offset| ws[1].run(async move |fs| fs.readdir(handle, offset, 100).await).unwrap();
    let mut listed = read(2);
    while let last = listed.last().unwrap().clone()
        && let more = read(last.next)
        && !more.is_empty()
    {
        ws[0].run(async move |fs| fs.rm(ROOT, &last.name).await).unwrap();
        listed.extend(more);
    }
    assert!(listed.iter().map(|entry| entry.name.clone()).eq((0..2500).map(name)));
    assert_eq!(read(listed[99].next)[..50], listed[100..150], "an old offset, whose own name has gone");
}

#[test]
fn a_waiter_gets_the_lock_at_its_holders_close_and_reads_what_was_written_under_it() {
    let (world, ws) = cluster(11, 5);
    let ino = ws[0].save(ROOT, "db", "old".into());
    let (first, second) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Write));
    assert_eq!(ws[1].read_all(second), "old");
    ws[0].run(async move |fs| fs.lock(first, WHOLE, false).await).unwrap();
    assert_eq!(ws[1].run(async move |fs| fs.lock(second, WHOLE, false).await), Err(Refusal::Locked.into()));
    let fs = ws[1].node.fs();
    let waiter = ws[1].computer.spawn(async move {
        fs.lock(second, WHOLE, true).await.unwrap();
        fs.read(second, 0, 9).await.unwrap().to_bytes()
    });
    world.run_for(Duration::from_secs(5));
    ws[0]
        .run(async move |fs| fs.put(first, Place::At(0), "new".into()).await.map(|()| fs.release(first)))
        .unwrap();
    assert!(world.run_until(Duration::from_millis(100), || waiter.is_ready()));
    assert_eq!(waiter.take().unwrap(), "new");
}

#[test]
fn an_interrupted_lock_call_leaves_no_lock() {
    let (world, ws) = cluster(12, 5);
    let ino = ws[0].save(ROOT, "db", Bytes::new());
    let (first, second) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Write));
    assert_eq!(ws[0].run(async move |fs| fs.lock(first, WHOLE, true).now_or_never()), None);
    world.run_for(Duration::from_secs(1));
    assert_eq!(ws[1].run(async move |fs| fs.lock(second, WHOLE, false).await), Ok(()));
}

#[test]
fn after_its_lease_ends_a_node_saves_plain_writes_but_fails_those_under_a_lock() {
    let (world, ws) = cluster(13, 5);
    let [plain, locked] = ["plain", "locked"].map(|name| ws[0].save(ROOT, name, Bytes::new()));
    let [of_plain, of_locked] = [plain, locked].map(|ino| ws[4].open(ino, Access::Write));
    ws[4].run(async move |fs| {
        fs.lock(of_locked, WHOLE, false).await.unwrap();
        fs.put(of_plain, Place::At(0), noise(1, MIB)).await.unwrap();
        fs.put(of_locked, Place::At(0), "stale".into()).await.unwrap();
    });
    world.isolate(&ws[4].computer);
    let successor = ws[1].open(locked, Access::Write);
    ws[1].run(async move |fs| {
        fs.lock(successor, WHOLE, true).await.unwrap();
        fs.put(successor, Place::At(0), "fresh".into()).await.unwrap();
        fs.flush(successor, Some(OWNER)).await.unwrap();
    });
    world.heal();
    assert_eq!(ws[4].run(async move |fs| fs.fsync(of_plain).await), Ok(()));
    assert_eq!(ws[4].run(async move |fs| fs.fsync(of_locked).await), Err(Error::LockLost));
    assert_eq!(
        ws[4].run(async move |fs| fs.put(of_locked, Place::End, "x".into()).await),
        Err(Error::LockLost)
    );
    assert!(ws[1].read_all(ws[1].open(plain, Access::Read)) == noise(1, MIB));
    assert_eq!(ws[1].read_all(successor), "fresh");

    ws[4].run(async move |fs| fs.unlock(of_locked, OWNER, 0..u64::MAX).await).unwrap();
    ws[4].run(async move |fs| fs.lock(of_locked, WHOLE, false).await).unwrap();
    assert_eq!(ws[4].read_all(of_locked), "fresh");
}

#[test]
fn a_child_closing_its_copy_of_a_descriptor_does_not_hide_a_lost_lock_from_its_parent() {
    let (world, ws) = cluster(21, 5);
    let ino = ws[0].save(ROOT, "db", Bytes::new());
    let handle = ws[4].open(ino, Access::Write);
    ws[4].run(async move |fs| fs.lock(handle, WHOLE, false).await).unwrap();
    world.isolate(&ws[4].computer);
    world.run_for(LEASE_ENDS);
    ws[1].contest_lock(ino, OWNER.family);
    world.heal();
    world.run_for(LEASE_ENDS);
    let child = LockOwner { id: 2, ..OWNER };
    assert_eq!(ws[4].run(async move |fs| fs.flush(handle, Some(child)).await), Err(Error::LockLost));
    assert_eq!(ws[4].run(async move |fs| fs.put(handle, Place::End, "x".into()).await), Err(Error::LockLost));
}

#[test]
fn a_node_that_is_cut_off_serves_no_cached_read_and_fills_no_page() {
    let (world, ws) = cluster(14, 5);
    let ino = ws[0].save(ROOT, "texture", "old".into());
    let (handle, kept) = (ws[4].open(ino, Access::Read), ws[4].kernel.kept.clone());
    let page = ws[4].run(async move |fs| fs.fill_pages(handle, 0, 3).await).unwrap();
    kept.borrow_mut().pages.insert((ino, 0), page.to_bytes());
    world.isolate(&ws[4].computer);
    let view = ws[4].node.view();
    assert!(world.run_until(LEASE_ENDS, || view.valid_lease().is_none()));
    assert!(ws[4].run(async move |fs| fs.read(handle, 0, 3).now_or_never()).is_none());
    assert!(ws[4].run(async move |fs| fs.fill_pages(handle, 0, 3).now_or_never()).is_none());

    // At the lapse, pages are the mount's to drop. The end of the lease drops them whatever it did.
    world.run_for(LEASE_ENDS);
    world.heal();
    assert!(world.run_until(LEASE_ENDS, || kept.borrow().pages.is_empty()));
}

#[test]
fn an_unlink_whose_caller_was_killed_does_not_take_a_file_that_is_made_an_hour_later() {
    let (world, ws) = cluster(21, 5);
    ws[4].save(ROOT, "frame", "first try".into());
    world.isolate(&ws[4].computer);
    let host = ws[4].computer.host();
    let patience = Duration::from_secs(1);
    assert!(ws[4].run(async move |fs| host.timeout(patience, fs.rm(ROOT, b"frame")).await).is_err());

    world.run_for(Duration::from_secs(3600));
    ws[1].run(async |fs| fs.rm(ROOT, b"frame").await).unwrap();
    let saved = ws[1].save(ROOT, "frame", "second try".into());
    world.heal();
    world.run_for(Duration::from_secs(30));
    assert_eq!(ws[2].run(async |fs| fs.lookup(ROOT, b"frame").await).unwrap().map(|it| it.ino), Some(saved));
}

#[test]
fn a_full_cluster_fails_the_writer_and_keeps_what_was_saved() {
    let (_world, ws) = cluster_with_disks(15, 5, 24 * MIB as u64);
    let ino = ws[0].save(ROOT, "frames", Bytes::new());
    let handle = ws[0].open(ino, Access::Write);
    let (saved, error) = ws[0].run(async move |fs| {
        for piece in 0.. {
            let written = fs.put(handle, Place::End, noise(piece, MIB)).await;
            if let Err(error) = written.and(fs.fsync(handle).await) {
                return (piece, error);
            }
        }
        unreachable!()
    });
    assert_eq!(error, Error::NoSpace);
    let bytes = ws[1].read_all(ws[1].open(ino, Access::Read));
    assert!(saved > 20 && bytes.len() >= saved as usize * MIB);
    assert!((0..).zip(bytes.chunks(MIB)).all(|(piece, bytes)| bytes == noise(piece, MIB)));
    ws[0].open_emptied(ino);
    assert_eq!(ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().size, 0);
}

/// Found by the simulator. `cp` and `tar` seek so.
#[test]
fn seeking_data_works_on_a_full_cluster_behind_unsaved_writes() {
    let (world, ws) = cluster_with_disks(15, 5, 8 * MIB as u64);
    let file = ws[0].open(ws[0].save(ROOT, "frames", Bytes::new()), Access::Write);
    let end = ws[0].write_beyond_room(&world, file, |count| Place::At(count * MIB as u64)) * MIB as u64;
    ws[0].run(async move |fs| {
        assert_eq!(fs.seek(file, end - 1, Seek::Data).await, Ok(end - 1));
        assert_eq!(fs.seek(file, 0, Seek::Hole).await, Ok(end));
        assert_eq!(fs.seek(file, end, Seek::Data).await, Err(Error::PastEnd));
    });
}

#[test]
fn what_one_seek_has_called_data_the_next_does_not_call_a_hole() {
    let (world, ws) = cluster_with_disks(15, 5, 24 * MIB as u64);
    let [sparse, frames] = ["sparse", "frames"].map(|name| ws[0].save(ROOT, name, Bytes::new()));
    let (file, filler) = (ws[0].open(sparse, Access::ReadWrite), ws[0].open(frames, Access::Write));
    ws[0].run(async move |fs| {
        fs.put(file, Place::At(86), "start".into()).await.and(fs.fsync(file).await).unwrap();
        fs.fallocate(
            file,
            0..2 * MIB as u64,
            larkfs_fs::Allocate { zero: false, grow: true, revoke: Default::default() },
        )
        .await
        .unwrap();
        while fs.put(filler, Place::End, noise(1, MIB)).await.and(fs.fsync(filler).await).is_ok() {}
        fs.write_stores(sparse, 4096, None, noise(2, MIB)).await.unwrap();
        assert_eq!(fs.seek(file, 0, Seek::Data).await, Ok(0));
    });
    ws[0].open_emptied(frames);
    world.run_for(Duration::from_secs(30));
    ws[0].run(async move |fs| {
        fs.fsync(file).await.unwrap();
        assert!(fs.seek(file, 0, Seek::Hole).await.unwrap() > 0);
        assert_eq!(fs.seek(file, 0, Seek::Data).await, Ok(86));
        assert_eq!(fs.seek(file, 0, Seek::Hole).await, Ok(0));
    });
}

#[test]
fn a_store_to_a_mapping_on_a_full_cluster_is_saved_or_else_fails_its_close() {
    let (world, ws) = cluster_with_disks(15, 5, 24 * MIB as u64);
    let [canvas, frames] = ["canvas", "frames"].map(|name| ws[0].save(ROOT, name, noise(0, MIB)));
    let (mapped, filler) = (ws[0].map(canvas), ws[0].open(frames, Access::Write));
    let (stored, closed) = ws[0].run(async move |fs| {
        while fs.put(filler, Place::End, noise(1, MIB)).await.and(fs.fsync(filler).await).is_ok() {}
        // The kernel may report the first result to anybody.
        (fs.write_stores(canvas, 0, None, noise(2, MIB)).await, fs.flush(mapped, None).await)
    });
    assert_eq!((stored, closed), (Ok(()), Err(Error::NoSpace)));

    ws[0].open_emptied(frames);
    world.run_for(Duration::from_secs(30));
    assert_eq!(ws[0].run(async move |fs| fs.flush(mapped, None).await), Ok(()));
    assert!(ws[1].read_all(ws[1].open(canvas, Access::Read)) == noise(2, MIB));

    let refused = ws[0].run(async move |fs| {
        (fs.write_stores(canvas, u64::MAX, None, "x".into()).await, fs.flush(mapped, None).await)
    });
    assert!(refused.0.is_err() && refused.1 == refused.0);
}

#[test]
fn a_node_manages_the_path_that_it_makes_but_not_a_burst_of_directories() {
    let (world, ws) = cluster(17, 9);
    world.run_for(Duration::from_secs(10));
    let shot = ["film", "scene", "shot"].into_iter().fold(ROOT, |dir, name| ws[3].mkdir(dir, name));
    let managed = ws[3].count("manager_changes");
    ws[3].save(shot, "scene", "bytes".into());
    assert!(ws[3].count("manager_changes") > managed);

    let dirs: Vec<_> = (0..30).map(|number| ws[4].mkdir(ROOT, &format!("shot-{number}"))).collect();
    let managed = ws[4].count("manager_changes");
    dirs.into_iter().for_each(|dir| _ = ws[4].mkdir(dir, "x"));
    assert!(ws[4].count("manager_changes") < managed + 15);
}

#[test]
fn an_idle_node_gives_back_its_tokens_and_a_change_no_longer_waits_for_it() {
    let (world, ws) = cluster(16, 5);
    let ino = ws[0].save(ROOT, "texture", "old".into());
    ws[4].run(async move |fs| fs.getattr(ino).await).unwrap();
    world.run_for(Duration::from_secs(480));
    let (calls, recalls) = (ws[4].calls(), ws[4].count("client_recalls"));
    ws[0].open_emptied(ino);
    world.run_for(Duration::from_secs(120));
    assert_eq!((ws[4].calls(), ws[4].count("client_recalls")), (calls, recalls));
    assert_eq!(ws[4].run(async move |fs| fs.getattr(ino).await).unwrap().size, 0);
}

/// The dead node has never had anything to do with the root directory, and does not manage it.
#[test]
fn a_rename_that_waits_for_a_dead_node_holds_up_no_look_at_its_target() {
    let (world, ws) = cluster(3, 9);
    world.run_for(Duration::from_secs(10));
    let shots = ws[0].mkdir(ROOT, "shots");
    let map = ws[0].node.view().map();
    let manages =
        |ws: &Workstation, dir: Ino| map.shard(dir.shard()).unwrap().replicas[0] == ws.node.view().replica();
    let has_seat = |ws: &Workstation| map.council.seats.contains(&ws.node.view().replica());
    let victim =
        ws[3..].iter().find(|ws| !manages(ws, ROOT) && !manages(ws, shots) && !has_seat(ws)).unwrap();
    let scratch = victim.mkdir(shots, "scratch");
    victim.save(scratch, "frame", "x".into());
    ws[1].run(async move |fs| fs.mv(scratch, b"frame", shots, b"frame", true).await).unwrap();

    victim.computer.kill();
    let fs = ws[1].node.fs();
    let _renamed = ws[1].computer.spawn(async move { fs.mv(shots, b"frame", ROOT, b"frame", true).await });
    world.run_for(Duration::from_millis(50));
    let began = world.now();
    ws[2].run(async |fs| fs.getattr(ROOT).await).unwrap();
    let taken = world.now() - began;
    assert!(taken < Duration::from_millis(500), "a stat of the root took {taken:?}");
}

#[test]
fn every_write_that_is_answered_during_a_clean_stop_is_saved() {
    let (_world, ws) = cluster(9, 5);
    let ino = ws[0].save(ROOT, "log", Bytes::new());
    let handle = ws[1].open(ino, Access::Write);
    ws[1].write(handle, Place::End, "queued").unwrap();
    ws[1]
        .run(async move |fs| {
            futures::try_join!(fs.flush_all(), fs.put(handle, Place::End, ", during".into()))
        })
        .unwrap();
    assert_eq!(ws[2].contents(ino), "queued, during");
    ws[1].write(handle, Place::End, ", late").unwrap();
    assert_eq!(ws[2].contents(ino), "queued, during, late");
}
