//! Large reads of files that are in many pieces, and that other nodes change without a pause.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_client::{Access, Allocate, Client, Handle, Place, SetAttr};

use crate::cluster::{Workstation, cluster, noise};

const PIECE_BYTES: usize = 60;
const PIECES: usize = 12_000;
const FILE_BYTES: usize = PIECES * PIECE_BYTES;

/// Chooses the next edit, given the file's size.
type Change = fn(&mut fastrand::Rng, usize) -> Edit;

enum Edit {
    Append,
    Overwrite(usize),
    Punch(usize),
    Resize(usize),
}

/// Makes one edit, to the file and to a copy of its contents.
async fn apply(fs: &Client, handle: Handle, edit: Edit, piece: Bytes, contents: &mut Vec<u8>) {
    match edit {
        Edit::Append => {
            contents.extend(&piece);
            fs.write(handle, Place::End, piece).await.unwrap();
        }
        Edit::Overwrite(at) => {
            contents[at..at + PIECE_BYTES].copy_from_slice(&piece);
            fs.write(handle, Place::At(at as u64), piece).await.unwrap();
        }
        Edit::Punch(at) => {
            contents[at..at + PIECE_BYTES].fill(0);
            let hole = at as u64..(at + PIECE_BYTES) as u64;
            fs.fallocate(handle, hole, Allocate { zero: true, grow: false, revoke: Default::default() })
                .await
                .unwrap();
        }
        Edit::Resize(size) => {
            contents.resize(size, 0);
            fs.setattr_through(handle, SetAttr { size: Some(size as u64), ..SetAttr::default() })
                .await
                .unwrap();
        }
    }
    fs.fsync(handle).await.unwrap();
}

/// Each read must end, and return a version that the file had while the read lasted.
fn read_while(seed: u64, change: Change) {
    let (world, ws) = cluster(seed, 7);
    let ino = ws[0].save(Ino::ROOT, "log", Bytes::new());
    let (writing, first) = (ws[1].open(ino, Access::Write), noise(seed, FILE_BYTES));
    let versions = Rc::new(RefCell::new(vec![first.to_vec()]));
    ws[1].run(async move |fs| {
        // Backwards, so that no two pieces become one extent.
        for at in (0..FILE_BYTES).step_by(PIECE_BYTES).rev() {
            fs.write(writing, Place::At(at as u64), first.slice(at..at + PIECE_BYTES)).await.unwrap();
        }
        fs.fsync(writing).await.unwrap();
    });
    let (fs, written) = (ws[1].node.client(), versions.clone());
    let _writer = ws[1].computer.spawn(async move {
        let (mut contents, mut random) = (written.borrow()[0].clone(), fastrand::Rng::with_seed(seed));
        for turn in 1000.. {
            let edit = change(&mut random, contents.len());
            apply(&fs, writing, edit, noise(turn, PIECE_BYTES), &mut contents).await;
            written.borrow_mut().push(contents.clone());
        }
    });
    // The reader is further from the manager than the writer is, so the file changes during each of its calls.
    let manager = ws[0].node.view().map().shard(ino.shard()).unwrap().replicas[0];
    let reader = ws.iter().rfind(|ws| ws.node.view().replica() != manager).unwrap();
    reader.computer.set_link_delay(Duration::from_millis(3));
    let reading = reader.open(ino, Access::Read);
    for _ in 0..20 {
        let confirmed = versions.borrow().len() - 1;
        versions.borrow_mut().drain(..confirmed);
        let fs = reader.node.client();
        let read =
            reader.computer.spawn(async move { fs.read(reading, 0, 1 << 20).await.unwrap().to_bytes() });
        assert!(world.run_until(Duration::from_secs(1), || read.is_ready()), "the read has not ended");
        // The read may have seen a change that its writer has not yet heard of.
        let (read, noted) = (read.take().unwrap(), versions.borrow().len());
        assert!(world.run_until(Duration::from_secs(1), || versions.borrow().len() > noted));
        assert!(versions.borrow().iter().any(|version| *version == read), "the file never looked like that");
    }
    assert!(reader.count("client_scans") > 0);
}

#[test]
fn a_read_of_a_log_ends_while_it_is_appended_to() {
    read_while(1, |_, _| Edit::Append);
}

#[test]
fn a_read_sees_one_version_while_its_range_is_overwritten_punched_and_resized() {
    for seed in 2..5 {
        read_while(seed, |random, size| match random.u8(..8) {
            0 => Edit::Append,
            1 => Edit::Punch(random.usize(..size - PIECE_BYTES)),
            2 => Edit::Resize(random.usize(size - 2000..size + 2000)),
            _ => Edit::Overwrite(random.usize(..size - PIECE_BYTES)),
        });
    }
}

/// Each workstation updates records of the table, and saves after every 2,000. Returns the longest that a save has taken.
fn keep_rewriting(writers: &[Workstation], ino: Ino) -> Rc<RefCell<Duration>> {
    let longest_save = Rc::new(RefCell::new(Duration::ZERO));
    for (node, ws) in (1..).zip(writers) {
        let writing = ws.run(async move |fs| fs.open(ino, Access::Write).await).unwrap();
        let (fs, host) = (ws.node.client(), ws.computer.host());
        let (mut random, longest_save) = (fastrand::Rng::with_seed(node), longest_save.clone());
        ws.computer.host().spawn(async move {
            loop {
                for _ in 0..2000 {
                    let at = Place::At(random.u64(..FILE_BYTES as u64 / 8) * 8);
                    fs.write(writing, at, Bytes::from_static(b"12345678")).await.unwrap();
                }
                let began = host.now();
                fs.fsync(writing).await.unwrap();
                longest_save.replace_with(|longest| (*longest).max(host.now() - began));
            }
        });
    }
    longest_save
}

/// Each save brings more corrections than fit in an answer. Neither the readers nor the writers may starve.
#[test]
fn reads_and_saves_both_end_while_a_table_is_rewritten_in_thousands_of_places() {
    let (world, ws) = cluster(6, 7);
    let ino = ws[0].save(Ino::ROOT, "table", vec![0; FILE_BYTES].into());
    let longest_save = keep_rewriting(&ws[1..4], ino);
    world.run_for(Duration::from_millis(500));
    let read = |node: usize| {
        let (reading, fs) = (ws[node].open(ino, Access::Read), ws[node].node.client());
        ws[node].computer.set_link_delay(Duration::from_millis(3));
        ws[node].computer.spawn(async move { fs.read(reading, 0, 1 << 20).await.unwrap().len() })
    };
    let reads = [4, 5].map(read);
    assert!(
        world.run_until(Duration::from_secs(5), || reads.iter().all(|read| read.is_ready())),
        "a read has not ended"
    );

    let _abandoned = read(6);
    world.run_for(Duration::from_millis(1200));
    ws[6].computer.kill();
    world.run_for(Duration::from_secs(4));
    assert!(*longest_save.borrow() < Duration::from_secs(3), "a save took {longest_save:?}");
}

/// A user kills each of his reads soon after it has begun. They must not pass for one slow reader, whose turns grow.
#[test]
fn reads_that_are_given_up_hold_saves_back_no_longer_than_others_do() {
    let (world, ws) = cluster(6, 7);
    let ino = ws[0].save(Ino::ROOT, "table", vec![0; FILE_BYTES].into());
    let longest_save = keep_rewriting(&ws[1..2], ino);
    let (reading, fs, host) = (ws[4].open(ino, Access::Read), ws[4].node.client(), ws[4].computer.host());
    ws[4].computer.set_link_delay(Duration::from_millis(3));
    let _reader = ws[4].computer.spawn(async move {
        loop {
            let _killed = host.timeout(Duration::from_millis(60), fs.read(reading, 0, 1 << 20)).await;
            host.sleep(Duration::from_millis(300)).await;
        }
    });
    world.run_for(Duration::from_secs(16));
    assert!(ws[4].count("client_scans") > 0);
    assert!(*longest_save.borrow() < Duration::from_secs(3), "a save took {longest_save:?}");
}

/// The table's older segments are mostly dead, so the cleaner deletes some of them while a slow reader scans it.
#[test]
fn a_read_ends_while_the_cleaner_keeps_moving_a_table_that_is_rewritten() {
    let (world, ws) = cluster(7, 7);
    let ino = ws[0].save(Ino::ROOT, "table", vec![0; FILE_BYTES].into());
    let (writing, fs, host) = (ws[1].open(ino, Access::Write), ws[1].node.client(), ws[1].computer.host());
    let _writer = ws[1].computer.spawn(async move {
        let mut random = fastrand::Rng::with_seed(1);
        loop {
            for _ in 0..500 {
                let at = Place::At(random.u64(..FILE_BYTES as u64 / 8) * 8);
                fs.write(writing, at, Bytes::from_static(b"12345678")).await.unwrap();
            }
            fs.fsync(writing).await.unwrap();
            host.sleep(Duration::from_millis(100)).await;
        }
    });
    let moves = || ws.iter().map(|it| it.count("cleaner_segments_compacted")).sum::<u64>();
    assert!(world.run_until(Duration::from_secs(120), || moves() > 20), "the cleaner has not begun");
    let (reading, fs) = (ws[5].open(ino, Access::Read), ws[5].node.client());
    ws[5].computer.set_link_delay(Duration::from_millis(20));
    let read = ws[5].computer.spawn(async move { fs.read(reading, 0, 1 << 20).await.unwrap().to_bytes() });
    assert!(world.run_until(Duration::from_secs(60), || read.is_ready()), "the read has not ended");
    // Whoever needs a third can be overtaken any number of times, if the writers are busier.
    assert!(ws[5].count("client_scans") <= 2, "the cleaner has spoilt the second scan too");
    let table = read.take().unwrap();
    assert_eq!(table.len(), FILE_BYTES);
    assert!(table.chunks(8).all(|record| record == b"12345678" || record == [0; 8]));
}

/// Whoever manages the file stalls every few seconds, as on a starved host, and the scan needs longer than that.
#[larkfs_bugs::race(H9, "the read has not ended")]
#[test]
fn a_slow_read_of_a_busy_file_ends_although_its_manager_keeps_changing() {
    let (world, ws) = cluster(8, 7);
    let ino = ws[0].save(Ino::ROOT, "table", vec![0; FILE_BYTES].into());
    let replicas = ws[0].node.view().map().shard(ino.shard()).unwrap().replicas.clone();
    let others = Vec::from_iter(ws.iter().filter(|it| !replicas.contains(&it.node.view().replica())));
    let (writer, reader) = (others[0], others[1]);
    let (writing, record) = (writer.open(ino, Access::Write), Bytes::from_static(b"12345678"));
    let first = record.clone();
    writer.run(async move |fs| {
        for at in (0..FILE_BYTES as u64).step_by(24) {
            fs.write(writing, Place::At(at), first.clone()).await.unwrap();
        }
        fs.fsync(writing).await.unwrap();
    });
    let (fs, host) = (writer.node.client(), writer.computer.host());
    let _writer = writer.computer.spawn(async move {
        loop {
            fs.write(writing, Place::At(0), record.clone()).await.unwrap();
            fs.fsync(writing).await.unwrap();
            host.sleep(Duration::from_millis(20)).await;
        }
    });
    let (reading, fs) = (reader.open(ino, Access::Read), reader.node.client());
    reader.computer.set_link_delay(Duration::from_millis(150));
    let read = reader.computer.spawn(async move { fs.read(reading, 0, 1 << 20).await.unwrap().len() });
    let queries = || Vec::from_iter(ws.iter().map(|it| it.count("manager_queries")));
    let has_ended = (0..20).any(|_| {
        let before = queries();
        world.run_for(Duration::from_secs(4));
        let after = queries();
        let manager = &ws[(0..ws.len()).max_by_key(|&it| after[it] - before[it]).unwrap()].computer;
        manager.pause();
        world.run_for(Duration::from_secs(3));
        manager.resume();
        read.is_ready()
    });
    assert!(has_ended, "the read has not ended");
}
