//! Costly calls: each gets its answer, and no node holds its lock for long meanwhile.

use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{Bytes, Ino, MIB};
use larkfs_client::{Access, Client, Handle, Kind, Lookup, Place, SetAttr, XattrMode};
use larkfs_world::{TURN_MAX, World};

use crate::cluster::{LEASE_ENDS, Workstation, cluster, new};

const ROOT: Ino = Ino::ROOT;

fn total(ws: &[Workstation], meter: &str) -> u64 {
    ws.iter().filter(|it| it.computer.is_running()).map(|it| it.count(meter)).sum()
}

#[track_caller]
fn assert_no_long_turn(ws: &[Workstation]) {
    let longest = ws.iter().map(|it| it.computer.longest_turn()).max().unwrap();
    assert!(longest < TURN_MAX, "a node held its lock for {longest:?}");
}

/// The index of the node that manages the root directory's shard.
fn root_manager(ws: &[Workstation]) -> usize {
    let before: Vec<u64> = ws.iter().map(|it| it.count("manager_changes")).collect();
    let set = SetAttr { mode: Some(0o1777), ..SetAttr::default() };
    ws[0].run(async move |fs| fs.setattr(ROOT, set).await).unwrap();
    ws.iter().zip(before).position(|(it, before)| it.count("manager_changes") > before).unwrap()
}

/// Writes every other byte of `2 * pieces`, so that each becomes an extent.
async fn scatter(fs: &Client, file: Handle, pieces: u64, byte: &'static [u8]) {
    for piece in 0..pieces {
        fs.write(file, Place::At(piece * 2), Bytes::from_static(byte)).await.unwrap();
    }
}

fn scattered_file(writer: &Workstation, pieces: u64) -> (Ino, Handle) {
    let ino = writer.save(ROOT, "image", Bytes::new());
    let file = writer.open(ino, Access::Write);
    writer.run(async move |fs| {
        scatter(&fs, file, pieces, b"a").await;
        fs.fsync(file).await.unwrap();
    });
    (ino, file)
}

fn stored_bytes(station: &Workstation, ino: Ino) -> u64 {
    station.run(async move |fs| fs.getattr(ino).await).unwrap().attr.stored_bytes
}

fn overwrite_scattered_file(pieces: u64) {
    let (_world, ws) = cluster(1, 5);
    let (ino, file) = scattered_file(&ws[0], pieces);
    let terms = total(&ws, "manager_terms");
    assert!(
        ws[1].read_all(ws[1].open(ino, Access::Read))
            == b"a\0".repeat(pieces as usize)[..pieces as usize * 2 - 1]
    );
    let mut expected = vec![b'b'; pieces as usize * 2];
    let bytes = Bytes::from(expected.clone());
    ws[0].run(async move |fs| {
        for (offset, piece) in (0..).step_by(MIB).zip(bytes.chunks(MIB)) {
            fs.write(file, Place::At(offset), bytes.slice_ref(piece)).await.unwrap();
        }
        for patch in (0..20_000).rev() {
            fs.write(file, Place::At(patch * 3), Bytes::from_static(b"c")).await.unwrap();
        }
        fs.flush(file, None).await.unwrap();
    });
    expected.iter_mut().step_by(3).take(20_000).for_each(|byte| *byte = b'c');
    assert!(ws[2].read_all(ws[2].open(ino, Access::Read)) == expected);
    assert_eq!((stored_bytes(&ws[2], ino), total(&ws, "manager_terms")), (pieces * 2, terms));
    assert_no_long_turn(&ws);
}

#[test]
fn a_file_of_many_pieces_is_read_overwritten_and_patched() {
    overwrite_scattered_file(60_000);
}

#[test]
#[ignore = "takes a minute or two"]
fn so_is_a_file_of_a_million_pieces() {
    overwrite_scattered_file(1_000_000);
}

/// Starts one write over a scattered file, and returns once its manager is in the middle of merging it.
fn begin_overwrite(world: &World, ws: &[Workstation], writer: usize, pieces: u64) -> Ino {
    let ((ino, file), fs) = (scattered_file(&ws[writer], pieces), ws[writer].node.client());
    ws[writer].computer.spawn(async move {
        fs.write(file, Place::At(1), vec![b'b'; pieces as usize * 2 - 3].into()).await.unwrap();
        fs.fsync(file).await.unwrap();
    });
    assert!(world.run_until(LEASE_ENDS, || total(ws, "manager_merge_steps") >= 3));
    ino
}

#[test]
fn an_overwrite_shows_whole_at_once_and_outlives_both_its_writer_and_its_manager() {
    const PIECES: u64 = 20_000;
    let (world, ws) = cluster(2, 5);
    let manager = root_manager(&ws);
    let (writer, reader) = ((manager + 1) % 5, &ws[(manager + 2) % 5]);
    let ino = begin_overwrite(&world, &ws, writer, PIECES);
    let expected = [&b"a"[..], &[b'b'; PIECES as usize * 2 - 3], b"a"].concat();
    let file = reader.open(ino, Access::Read);
    assert!(reader.read_all(file) == expected);
    assert!(stored_bytes(reader, ino) > PIECES * 2, "the merge should still be under way");
    [manager, writer].iter().for_each(|&index| ws[index].computer.kill());
    world.run_for(LEASE_ENDS * 2);
    assert!(reader.read_all(file) == expected);
    assert_eq!(stored_bytes(reader, ino), PIECES * 2 - 1);
}

#[test]
fn a_write_from_another_node_during_a_merge_lands_on_top() {
    const PIECES: u64 = 20_000;
    let (world, ws) = cluster(3, 5);
    let ino = begin_overwrite(&world, &ws, 0, PIECES);
    let file = ws[1].open(ino, Access::Write);
    ws[1].run(async move |fs| {
        fs.write(file, Place::At(PIECES), Bytes::from_static(b"later")).await.unwrap();
        fs.fsync(file).await.unwrap();
    });
    let read = ws[2].read_all(ws[2].open(ino, Access::Read));
    assert_eq!(&read[PIECES as usize - 1..][..7], b"blaterb");
}

/// Each of the new writes looks for old extents where there are only deletions that no checkpoint has saved yet.
#[test]
fn scattered_writes_after_a_truncation_do_not_step_over_what_it_deleted() {
    let (_world, ws) = cluster(4, 5);
    let (ino, file) = scattered_file(&ws[0], 40_000);
    ws[0].run(async move |fs| {
        for size in [0, 80_000] {
            fs.setattr_through(file, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
        }
        scatter(&fs, file, 4000, b"b").await;
        fs.fsync(file).await.unwrap();
    });
    assert_eq!(stored_bytes(&ws[1], ino), 4000);
    assert_no_long_turn(&ws);
}

#[test]
fn a_read_of_very_many_unsaved_writes_is_bounded_too() {
    const PIECES: u64 = 200_000;
    let (_world, ws) = cluster(5, 5);
    let file = ws[0].open(ws[0].save(ROOT, "image", Bytes::new()), Access::Write);
    let read = ws[0].run(async move |fs| {
        scatter(&fs, file, PIECES, b"a").await;
        fs.read(file, 0, MIB).await.unwrap().to_bytes()
    });
    assert!(read == b"a\0".repeat(PIECES as usize)[..PIECES as usize * 2 - 1]);
    assert_no_long_turn(&ws);
}

async fn list(fs: &Client, dir: Ino) -> Vec<Bytes> {
    let (handle, mut offset, mut names) = (fs.opendir(dir).await.unwrap(), 0, Vec::new());
    while let page @ [.., last] = &fs.readdir(handle, offset, usize::MAX).await.unwrap()[..] {
        offset = last.next;
        names.extend(page.iter().map(|entry| entry.name.clone()));
    }
    names.split_off(2)
}

#[test]
fn a_directory_whose_files_have_long_lists_of_attributes_is_listed_in_few_small_answers() {
    for (attributes, digits) in [(500, 245), (1500, 4)] {
        let (_world, ws) = cluster(6, 5);
        let dir = ws[0].mkdir(ROOT, "tagged");
        let ino = ws[0].save(dir, "file", Bytes::new());
        ws[0].run(async move |fs| {
            for link in 0..1023 {
                fs.link(ino, dir, format!("{link}").as_bytes()).await.unwrap();
            }
            for number in 0..attributes {
                let name = format!("user.{number:0digits$}");
                fs.setxattr(ino, name.as_bytes(), &[], XattrMode::Create).await.unwrap();
            }
        });
        let (calls, bytes) = (ws[1].calls(), ws[1].computer.rpc().received_bytes());
        assert_eq!(ws[1].run(async move |fs| list(&fs, dir).await).len(), 1024);
        assert!(ws[1].calls() - calls < 5 && ws[1].computer.rpc().received_bytes() - bytes < MIB as u64);
        assert_eq!(ws[1].run(async move |fs| fs.listxattr(ino).await).unwrap().len(), attributes);
        assert_no_long_turn(&ws);
    }
}

fn make_files(station: &Workstation, count: usize) {
    station.run(async move |fs| {
        let make = async |number| {
            fs.make(ROOT, format!("{number}").as_bytes(), new(Kind::File)).await.unwrap();
        };
        stream::iter(0..count).for_each_concurrent(256, make).await
    });
}

#[test]
fn a_node_drops_very_many_tokens_in_steps() {
    let (world, ws) = cluster(7, 5);
    let manager = root_manager(&ws);
    let holder = &ws[(manager + 1) % 5];
    let look_for_names = || {
        holder.run(async move |fs| {
            let look = async |number| fs.lookup(ROOT, format!("{number}").as_bytes()).await.unwrap();
            stream::iter(0..70_000).map(look).buffer_unordered(64).count().await
        })
    };
    make_files(&ws[manager], 70_000);
    look_for_names();
    // They go idle, then their lease ends, and then their term.
    world.run_for(Duration::from_secs(400));
    look_for_names();
    world.isolate(&holder.computer);
    world.run_for(LEASE_ENDS);
    world.heal();
    look_for_names();
    ws[manager].computer.kill();
    ws[(manager + 2) % 5].run(async move |fs| fs.unlink(ROOT, b"69999").await).unwrap();
    assert!(matches!(holder.run(async move |fs| fs.lookup(ROOT, b"69999").await), Ok(Lookup::Absent)));
    assert_no_long_turn(&ws);
}

/// All that has piled up behind a slow sync commits at once.
#[test]
fn many_large_commits_on_slow_disks_are_not_applied_in_one_turn() {
    let (world, ws) = cluster(8, 7);
    let open = |number: usize| {
        let station = &ws[number % ws.len()];
        (station, station.open(station.save(ROOT, &format!("{number}"), Bytes::new()), Access::Write))
    };
    let files: Vec<_> = (0..42).map(open).collect();
    ws.iter().for_each(|it| it.computer.set_disk_latency(Duration::from_millis(400)));
    let save = |(station, file): (&Workstation, Handle)| {
        let fs = station.node.client();
        station.computer.spawn(async move {
            for piece in 0..2000 {
                fs.write(file, Place::At(MIB as u64 + piece * 9), Bytes::from_static(b"more")).await.unwrap();
            }
            fs.fsync(file).await.unwrap();
        })
    };
    let saves: Vec<_> = files.into_iter().map(save).collect();
    assert!(world.run_until(Duration::from_secs(60), || saves.iter().all(|it| it.is_ready())));
    assert_no_long_turn(&ws);
}

#[test]
fn a_full_token_table_is_cut_down_in_steps() {
    let (_world, ws) = cluster(9, 5);
    let dir = ws[0].mkdir(ROOT, "searched");
    // The directory is too large to be listed unasked, so that each miss takes a token of its own.
    ws[0].run(async move |fs| {
        let make =
            async |number| fs.make(dir, format!("{number:0250}").as_bytes(), new(Kind::Fifo)).await.unwrap();
        stream::iter(0..3000).map(make).buffer_unordered(256).count().await
    });
    ws[1].run(async move |fs| {
        let look = async |number| fs.lookup(dir, format!("missing {number}").as_bytes()).await.unwrap();
        stream::iter(0..200_000).map(look).buffer_unordered(64).count().await
    });
    assert!(ws[1].calls() >= 200_000 && ws.iter().all(|it| it.computer.longest_turn() < TURN_MAX / 2));
}
