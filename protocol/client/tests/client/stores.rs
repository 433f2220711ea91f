//! Stores to a shared mapping change only the bytes that were stored to.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_client::{Access, Client, Handle, Place, SetAttr};

use crate::cluster::{LEASE_ENDS, cluster, noise};

const PAGE: usize = 4 * KIB;

/// Changes every `step`th byte from `first` on.
fn stored_to(old: &[u8], first: usize, step: usize) -> Bytes {
    let mut new = old.to_vec();
    new.iter_mut().skip(first).step_by(step).for_each(|byte| *byte = !*byte);
    new.into()
}

/// As the kernel would write the pages back.
async fn write_back(fs: &Client, handle: Handle, old: &Bytes, new: &Bytes) {
    for (offset, (was, is)) in (0..).step_by(MIB).zip(old.chunks(MIB).zip(new.chunks(MIB))) {
        fs.write_stores(handle, offset, Some(old.slice_ref(was)), new.slice_ref(is)).await.unwrap();
    }
}

#[test]
fn buffered_stores_do_not_undo_a_save_to_other_bytes_of_their_pages() {
    let (_world, ws) = cluster(1, 5);
    for (len, step) in [(100, 50), (PAGE, 2), (PAGE + 7, 1000), (3 * MIB + 5, 4), (12 * MIB, 2 * PAGE)] {
        let old = noise(0, len);
        let ino = ws[0].save(Ino::ROOT, &format!("{len}"), old.clone());
        let (mapped, other) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Write));
        let mut expected = stored_to(&old, 0, step).to_vec();
        ws[0].run(async move |fs| write_back(&fs, mapped, &old, &stored_to(&old, 0, step)).await);

        expected[len / 4 * 4 - 1] ^= 1;
        let (at, byte) = (len as u64 / 4 * 4 - 1, Bytes::copy_from_slice(&[expected[len / 4 * 4 - 1]]));
        ws[1]
            .run(async move |fs| fs.write(other, Place::At(at), byte).await.and(fs.fsync(other).await))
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
    let (mapped, other) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Write));
    let (fs, is_over) = (ws[1].node.client(), Rc::new(Cell::new(false)));
    let (has_ended, undone) = (is_over.clone(), Rc::new(Cell::new(0)));
    let lost = undone.clone();
    ws[1].computer.host().spawn(async move {
        for turn in (0..).take_while(|_| !has_ended.get()) {
            let (at, bytes) = (MIB as u64 + 1, noise(turn, 3));
            fs.write(other, Place::At(at), bytes.clone()).await.and(fs.fsync(other).await).unwrap();
            if fs.read(other, at, 3).await.unwrap().to_bytes() != bytes {
                lost.update(|count| count + 1);
            }
        }
    });
    let (commits, new) = (ws[0].count("client_commits"), stored_to(&old, 0, 4));
    let written = new.clone();
    ws[0].run(async move |fs| {
        write_back(&fs, mapped, &old, &written).await;
        fs.fsync(mapped).await.unwrap();
    });
    is_over.set(true);
    let found = ws[2].read_all(ws[2].open(ino, Access::Read));
    assert!(found[..=MIB] == new[..=MIB] && found[MIB + 4..] == new[MIB + 4..]);
    assert_eq!(undone.get(), 0);
    assert!(ws[0].count("client_merges_refused") > 0);
    // As runs, it would take five hundred.
    assert!(ws[0].count("client_commits") - commits <= 4);
}

#[test]
fn nodes_that_store_to_alternate_bytes_all_keep_theirs() {
    for seed in 0..4 {
        let (world, ws) = cluster(seed, 5);
        let mut contents = noise(0, 5 * PAGE - 100);
        let ino = ws[0].save(Ino::ROOT, "shared", contents.clone());
        let handles = [0, 1, 2].map(|node| ws[node].open(ino, Access::Write));
        for _ in 0..5 {
            let saved = Rc::new(Cell::new(0));
            for (node, handle) in handles.into_iter().enumerate() {
                let (fs, old, saved) = (ws[node].node.client(), contents.clone(), saved.clone());
                ws[node].computer.host().spawn(async move {
                    write_back(&fs, handle, &old, &stored_to(&old, node, 3)).await;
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
    let mapped = ws[0].open(ino, Access::Write);
    let mut expected = stored_to(&old, 0, 2).to_vec();
    expected[100..200].fill(b'w');
    let (first, second) = (Bytes::from(expected.clone()), stored_to(&expected, 1, 10));
    let expected = second.clone();
    ws[0].run(async move |fs| {
        write_back(&fs, mapped, &old, &stored_to(&old, 0, 2)).await;
        fs.write(mapped, Place::At(100), first.slice(100..200)).await.unwrap();
        write_back(&fs, mapped, &first, &second).await;
        fs.write_stores(mapped, 4 * PAGE as u64, Some(noise(1, PAGE)), noise(2, PAGE)).await.unwrap();
    });
    assert!(ws[0].read_all(mapped) == expected);
    ws[0].run(async move |fs| fs.fsync(mapped).await).unwrap();
    assert!(ws[1].read_all(ws[1].open(ino, Access::Read)) == expected);
}

#[test]
fn a_page_whose_earlier_contents_are_unknown_is_never_written() {
    let (_world, ws) = cluster(4, 5);
    let ino = ws[0].save(Ino::ROOT, "file", noise(0, PAGE));
    let mapped = ws[0].open(ino, Access::Write);
    ws[0].run(async move |fs| {
        assert!(fs.write_stores(mapped, 0, None, noise(1, PAGE)).await.is_err());
        assert!(fs.fsync(mapped).await.is_err());
    });
    assert!(ws[1].read_all(ws[1].open(ino, Access::Read)) == noise(0, PAGE));
}

#[test]
fn a_store_that_changes_no_byte_gives_new_times_at_once_and_not_at_some_later_call() {
    let (world, ws) = cluster(3, 3);
    let old = noise(0, PAGE);
    let ino = ws[0].save(Ino::ROOT, "file", old.clone());
    let mapped = ws[0].open(ino, Access::Write);
    let mtime = || ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().attr.mtime;
    let before = mtime();
    ws[0].run(async move |fs| write_back(&fs, mapped, &old, &old).await);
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
        let mapped = ws[4].open(ino, Access::Write);
        let mtime = || ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().attr.mtime;
        let before = mtime();
        world.isolate(&ws[4].computer);
        ws[4].run(async move |fs| write_back(&fs, mapped, &old, &old).await);
        world.run_for(LEASE_ENDS);
        if is_changed {
            let set = SetAttr { mtime: Some(before), ..SetAttr::default() };
            ws[1].run(async move |fs| fs.setattr(ino, set).await).unwrap();
        }
        world.heal();
        world.run_for(4 * LEASE_ENDS);
        assert_eq!(mtime() == before, is_changed);
    }
}
