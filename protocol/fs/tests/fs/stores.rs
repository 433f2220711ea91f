//! Stores to a shared mapping change only the bytes that were stored to.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{Access, Allocate, Place, Revocation, SetAttr};
use larkfs_meta::{Recall, Serial, Token};

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, manager_and_others, noise};

const PAGE: usize = 4 * KIB;

/// Changes every `step`th byte from `first` on.
fn flip(first: usize, step: usize) -> impl Fn(&mut [u8]) {
    move |bytes| bytes.iter_mut().skip(first).step_by(step).for_each(|byte| *byte = !*byte)
}

fn stored_to(old: &[u8], first: usize, step: usize) -> Bytes {
    let mut new = old.to_vec();
    flip(first, step)(&mut new);
    new.into()
}

fn write_back(ws: &Workstation) {
    let kernel = ws.kernel.clone();
    ws.run(async move |_| kernel.write_back_all().await)
}

#[test]
fn buffered_stores_do_not_undo_a_save_to_other_bytes_of_their_pages() {
    let (_world, ws) = cluster(1, 5);
    for (len, step) in [(100, 50), (PAGE, 2), (PAGE + 7, 1000), (3 * MIB + 5, 4), (12 * MIB, 2 * PAGE)] {
        let old = noise(0, len);
        let ino = ws[0].save(Ino::ROOT, &format!("{len}"), old.clone());
        let (mapped, other) = (ws[0].map(ino), ws[1].open(ino, Access::Write));
        let mut expected = stored_to(&old, 0, step).to_vec();
        ws[0].kernel.store(ino, flip(0, step));
        write_back(&ws[0]);

        expected[len / 4 * 4 - 1] ^= 1;
        let (at, byte) = (len as u64 / 4 * 4 - 1, Bytes::copy_from_slice(&[expected[len / 4 * 4 - 1]]));
        ws[1]
            .run(async move |fs| fs.put(other, Place::At(at), byte).await.and(fs.fsync(other).await))
            .unwrap();
        assert!(ws[0].read_all(mapped) == expected, "before the stores to {len} bytes are saved");
        ws[0].run(async move |fs| fs.fsync(mapped).await).unwrap();
        assert!(ws[2].read_all(ws[2].open(ino, Access::Read)) == expected, "in {len} bytes");
    }
}

#[test]
fn an_array_of_integers_is_saved_in_few_commits_while_another_node_keeps_writing_the_file() {
    let (_world, ws) = cluster(2, 5);
    let old = noise(0, 4 * MIB);
    let ino = ws[0].save(Ino::ROOT, "array", old.clone());
    let (mapped, other) = (ws[0].map(ino), ws[1].open(ino, Access::Write));
    let (fs, is_over) = (ws[1].node.fs(), Rc::new(Cell::new(false)));
    let (has_ended, undone) = (is_over.clone(), Rc::new(Cell::new(0)));
    let lost = undone.clone();
    ws[1].computer.host().spawn(async move {
        for turn in (0..).take_while(|_| !has_ended.get()) {
            let (at, bytes) = (MIB as u64 + 1, noise(turn, 3));
            fs.put(other, Place::At(at), bytes.clone()).await.and(fs.fsync(other).await).unwrap();
            if fs.read(other, at, 3).await.unwrap().to_bytes() != bytes {
                lost.update(|count| count + 1);
            }
        }
    });
    let (commits, new) = (ws[0].count("client_commits"), stored_to(&old, 0, 4));
    ws[0].kernel.store(ino, flip(0, 4));
    ws[0].fsync(mapped).unwrap();
    is_over.set(true);
    let found = ws[2].read_all(ws[2].open(ino, Access::Read));
    assert!(found[..=MIB] == new[..=MIB] && found[MIB + 4..] == new[MIB + 4..]);
    assert_eq!(undone.get(), 0);
    // As runs, it would take five hundred.
    assert!(ws[0].count("client_commits") - commits <= 4);
}

#[test]
fn nodes_that_store_to_alternate_bytes_all_keep_theirs() {
    for seed in 0..4 {
        let (world, ws) = cluster(seed, 5);
        let mut contents = noise(0, 5 * PAGE - 100);
        let ino = ws[0].save(Ino::ROOT, "shared", contents.clone());
        let handles = [0, 1, 2].map(|node| ws[node].map(ino));
        for _ in 0..5 {
            let saved = Rc::new(Cell::new(0));
            (0..3).for_each(|node| _ = ws[node].fill(ino, handles[node]).unwrap());
            for (node, handle) in handles.into_iter().enumerate() {
                let (fs, kernel, saved) = (ws[node].node.fs(), ws[node].kernel.clone(), saved.clone());
                ws[node].computer.host().spawn(async move {
                    kernel.fill(ino, handle).await.unwrap();
                    kernel.store(ino, flip(node, 3));
                    kernel.write_back_all().await;
                    fs.fsync(handle).await.unwrap();
                    saved.update(|count| count + 1);
                });
            }
            world.run_for(Duration::from_secs(3));
            contents = stored_to(&contents, 0, 1);
            assert_eq!(saved.get(), 3);
            assert!(ws[3].read_all(ws[3].open(ino, Access::Read)) == contents, "with seed {seed}");
        }
    }
}

#[test]
fn stores_and_writes_keep_their_order_and_stores_never_lengthen_a_file() {
    let (_world, ws) = cluster(3, 5);
    let old = noise(0, 3 * PAGE);
    let ino = ws[0].save(Ino::ROOT, "file", old.clone());
    let mapped = ws[0].map(ino);
    let mut expected = stored_to(&old, 0, 2).to_vec();
    expected[100..200].fill(b'w');
    let (first, second) = (Bytes::from(expected.clone()), stored_to(&expected, 1, 10));
    let expected = second.clone();
    ws[0].run(async move |fs| {
        fs.write_stores(ino, 0, old.clone(), stored_to(&old, 0, 2)).await.unwrap();
        fs.put(mapped, Place::At(100), first.slice(100..200)).await.unwrap();
        fs.write_stores(ino, 0, first, second).await.unwrap();
        fs.write_stores(ino, 4 * PAGE as u64, noise(1, PAGE), noise(2, PAGE)).await.unwrap();
    });
    assert!(ws[0].read_all(mapped) == expected);
    ws[0].run(async move |fs| fs.fsync(mapped).await).unwrap();
    assert!(ws[1].read_all(ws[1].open(ino, Access::Read)) == expected);
}

#[test]
fn a_store_that_changes_no_byte_gives_new_times_at_once_and_not_at_some_later_call() {
    let (world, ws) = cluster(3, 3);
    let old = noise(0, PAGE);
    let ino = ws[0].save(Ino::ROOT, "file", old.clone());
    let mapped = ws[0].map(ino);
    let mtime = || ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().mtime;
    let before = mtime();
    ws[0].kernel.store(ino, |_| ());
    write_back(&ws[0]);
    world.run_for(Duration::from_secs(5));
    assert!(mtime() > before);

    let set = SetAttr { mtime: Some(before), ..SetAttr::default() };
    ws[1].run(async move |fs| fs.setattr(ino, set).await).unwrap();
    ws[0].run(async move |fs| fs.fsync(mapped).await).unwrap();
    assert_eq!(mtime(), before);
}

#[test]
fn after_a_lapse_it_does_so_only_if_nobody_has_changed_the_file_since() {
    for is_changed in [false, true] {
        let (world, ws) = cluster(4, 5);
        let old = noise(0, PAGE);
        let ino = ws[0].save(Ino::ROOT, "file", old.clone());
        ws[4].map(ino);
        let mtime = || ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().mtime;
        let before = mtime();
        world.isolate(&ws[4].computer);
        ws[4].kernel.store(ino, |_| ());
        write_back(&ws[4]);
        world.run_for(LEASE_ENDS);
        if is_changed {
            let set = SetAttr { size: Some(9), mtime: Some(before), ..SetAttr::default() };
            ws[1].run(async move |fs| fs.setattr(ino, set).await).unwrap();
        }
        world.heal();
        world.run_for(4 * LEASE_ENDS);
        assert_eq!(mtime() == before, is_changed);
    }
}

#[test]
fn no_page_is_filled_amid_a_recall_that_has_come_while_an_ended_leases_pages_were_going() {
    const SLOW_DROP: Duration = Duration::from_secs(1);
    let (world, ws) = cluster(9, 9);
    let ino = ws[0].save(Ino::ROOT, "file", "old".into());
    let [back, writer, ..] = manager_and_others(&ws, ino).1[..] else { unreachable!() };
    let (mapped, written) = (back.map(ino), writer.open(ino, Access::Write));
    world.isolate(&back.computer);
    world.run_for(LEASE_ENDS);
    back.kernel.forgetting_time.set(SLOW_DROP);
    world.heal();
    back.run(async move |fs| fs.getattr(ino).await).unwrap();

    back.kernel.writing_until.set(back.computer.host().now() + SLOW_DROP * 3 / 2);
    let kernel = back.kernel.clone();
    let _filling = back.computer.spawn(async move {
        kernel.kept.borrow_mut().pages.clear();
        kernel.fill(ino, mapped).await
    });
    writer.write(written, Place::At(0), "new").and(writer.fsync(written)).unwrap();
    assert_eq!(back.fill(ino, mapped), Ok("new".into()));
}

#[test]
fn a_late_recall_of_an_ended_leases_pages_leaves_none_without_a_token() {
    const SLOW_DROP: Duration = Duration::from_millis(500);
    let (world, ws) = cluster(9, 9);
    let ino = ws[0].save(Ino::ROOT, "file", "old".into());
    let [back, writer, ..] = manager_and_others(&ws, ino).1[..] else { unreachable!() };
    let (read, written) = (back.open(ino, Access::Read), writer.open(ino, Access::Write));
    back.open(ino, Access::Write);
    world.isolate(&back.computer);
    world.run_for(LEASE_ENDS);
    back.kernel.forgetting_time.set(SLOW_DROP);
    world.heal();
    back.run(async move |fs| fs.getattr(ino).await).unwrap();

    back.kernel.writing_until.set(back.computer.host().now() + 2 * SLOW_DROP);
    let (shard, serial, tokens) = (ino.shard(), Serial::default(), vec![Token::Inode(ino), Token::Map(ino)]);
    let recall = Recall { shard, serial, tokens, size: 0, is_truncation: false, moved_to: None, saved: None };
    let (rpc, holder) = (writer.node.view().rpc().clone(), back.node.view().me());
    let obeyed =
        writer.computer.spawn(async move { rpc.call_urgently(holder, &recall, LEASE_ENDS).await.unwrap() });
    world.run_for(SLOW_DROP * 3 / 2);
    assert_eq!(back.fill(ino, read), Ok("old".into()));
    assert!(world.run_until(LEASE_ENDS, || obeyed.is_ready()));

    writer.write(written, Place::At(0), "new").and(writer.fsync(written)).unwrap();
    assert_eq!(back.fill(ino, read), Ok("new".into()));
}

#[test]
fn an_fsync_ends_although_a_first_fill_keeps_its_files_mark() {
    let (_world, ws) = cluster(9, 5);
    let handle = ws[1].open(ws[0].save(Ino::ROOT, "file", "old".into()), Access::ReadWrite);
    let fs = ws[1].node.fs();
    let synced = ws[1].computer.run_within(LEASE_ENDS, async move {
        fs.fallocate(handle, 0..9, Allocate { zero: false, grow: true, revoke: Revocation::Nothing }).await?;
        futures::try_join!(fs.fsync(handle), fs.note_pages(handle))
    });
    assert_eq!(synced, Some(Ok(((), ()))));
}
