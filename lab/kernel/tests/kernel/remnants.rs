//! A program is killed in a cached write whose request the node never gets.

use std::cell::Cell;
use std::rc::Rc;

use larkfs_kernel::{File, Settings};
use larkfs_vfs::{AccessMode, Error, Kernel, Vnode};

use crate::cluster::{Workstation, cluster_with, flags};
use crate::steps::{CALL_TIME_MAX, HERE, PAGE, WHILE};

const KILLED_AT: u64 = 2000;

fn open(station: &Workstation, path: &'static str) -> Rc<File> {
    Rc::new(station.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap()))
}

/// `calls` get a descriptor whose first page is mapped. Returns that page as a mapping and as another machine then have it.
fn with_unwritten_page(is_recent: bool, calls: impl AsyncFnOnce(&File) + 'static) -> [Vec<u8>; 2] {
    let (world, stations) = cluster_with(Settings { is_recent, ..Settings::default() });
    let (here, there) = (&stations[HERE], &stations[0]);
    there.save("file", [9; 2 * PAGE]);
    let file = open(here, "file");
    here.on(&file, async |it| {
        it.load(0, 1).await.unwrap();
        calls(it).await;
        it.fsync().await.unwrap()
    });
    world.run_for(WHILE);
    let mapped = here.on(&file, async |it| it.load(0, PAGE).await.unwrap());
    [mapped, there.on(&there.open("file"), async |it| it.read(0, PAGE).await.unwrap())]
}

/// The same, for a file that has had a write.
fn with_mapped_page(is_recent: bool, calls: impl AsyncFnOnce(&File) + 'static) -> [Vec<u8>; 2] {
    with_unwritten_page(is_recent, async |it| {
        it.write(PAGE as u64, vec![9]).await.unwrap();
        it.load(0, 1).await.unwrap();
        calls(it).await
    })
}

#[larkfs_bugs::open(N811, "its bytes have stayed")]
#[test]
fn the_bytes_of_a_first_write_do_not_stay_although_its_thread_closes_nothing() {
    let pages = with_unwritten_page(true, async |it| it.write_and_be_killed(KILLED_AT, vec![7]).await);
    assert!(pages == [[9; PAGE]; 2], "its bytes have stayed");
}

#[test]
fn nor_if_its_program_exits() {
    for is_recent in [false, true] {
        let pages = with_unwritten_page(is_recent, async |it| {
            it.write_and_be_killed(KILLED_AT, vec![7]).await;
            it.close_in_other_thread().await.unwrap()
        });
        assert!(pages == [[9; PAGE]; 2]);
    }
}

#[test]
fn a_read_just_after_a_first_write_wipes_out_no_store() {
    let [mapped, saved] = with_unwritten_page(false, async |it| {
        it.store(0, &[1]).await.unwrap();
        it.write_and_be_killed(KILLED_AT, vec![7]).await;
        let read = it.read(0, 1).await;
        assert!(read == Ok(vec![1]) || read == Err(Error::Interrupted));
    });
    assert!(saved[0] == 1 && mapped == saved);
}

#[test]
fn its_bytes_do_not_stay_in_a_mapping() {
    for is_recent in [false, true] {
        let pages = with_mapped_page(is_recent, async |it| it.write_and_be_killed(KILLED_AT, vec![7]).await);
        assert!(pages == [[9; PAGE]; 2]);
    }
}

#[test]
fn a_read_wipes_out_no_store_from_before_or_after_it() {
    for (is_recent, stores_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let [mapped, saved] = with_mapped_page(is_recent, async move |it| {
            if stores_first {
                it.store(0, &[1]).await.unwrap();
            }
            it.write_and_be_killed(KILLED_AT, vec![7]).await;
            if !stores_first {
                it.store(0, &[1]).await.unwrap();
            }
            assert_eq!(it.read(0, 1).await, Ok(vec![1]));
        });
        assert!(saved[0] == 1 && mapped == saved);
    }
}

/// `sendfile` passes no gate, so its fill is the first that the node hears.
fn copy_dirty_page(check: fn(Result<Vec<u8>, Error>)) {
    for is_recent in [false, true] {
        let [mapped, saved] = with_mapped_page(is_recent, async move |it| {
            it.store(0, &[1]).await.unwrap();
            it.write_and_be_killed(KILLED_AT, vec![7]).await;
            check(it.send(0, 1).await);
        });
        assert!(saved[0] == 1 && mapped == saved);
    }
}

#[test]
fn nor_does_a_copy() {
    copy_dirty_page(|copied| assert!(copied == Ok(vec![1]) || copied == Err(Error::Interrupted)))
}

#[larkfs_bugs::open(N751, "a copy is refused")]
#[test]
fn and_that_copy_succeeds() {
    copy_dirty_page(|copied| assert!(copied.is_ok(), "a copy is refused"))
}

#[larkfs_bugs::open(N1070, "a part of it is saved")]
#[test]
fn a_write_to_a_dirty_page_and_a_clean_one_takes_effect_in_both_or_neither() {
    let seen = Rc::new(Cell::new([0; 2]));
    let bytes = seen.clone();
    with_mapped_page(true, async move |it| {
        it.store(0, &[1]).await.unwrap();
        it.write_and_be_killed(PAGE as u64 - 1, vec![7; 2]).await;
        bytes.set(it.read(PAGE as u64 - 1, 2).await.unwrap().try_into().unwrap())
    });
    assert!(matches!(seen.get(), [7, 7] | [9, 9]), "a part of it is saved");
}

#[test]
fn a_copy_of_a_clean_page_is_not_refused() {
    for is_recent in [false, true] {
        with_mapped_page(is_recent, async |it| {
            it.store(PAGE as u64, &[1]).await.unwrap();
            it.write_and_be_killed(KILLED_AT, vec![7]).await;
            assert_eq!(it.send(KILLED_AT, 1).await, Ok(vec![9]));
        });
    }
}

/// A write to a part of an unfilled page keeps it locked, so the purge goes round it.
#[test]
fn a_second_write_to_the_page_does_not_keep_it_unfilled() {
    for is_recent in [false, true] {
        let [mapped, saved] = with_mapped_page(is_recent, async |it| {
            it.write_and_be_killed(KILLED_AT, vec![7]).await;
            it.write(100, vec![2]).await.unwrap();
        });
        assert!(saved[100] == 2 && mapped == saved);
    }
}

/// The second write waits with that page until its node is back.
#[test]
fn a_dirty_page_that_it_keeps_locked_undoes_no_later_save() {
    for is_recent in [false, true] {
        let (world, stations) = cluster_with(Settings { is_recent, ..Settings::default() });
        let (here, there) = (&stations[HERE], &stations[0]);
        there.save("file", [9; PAGE]);
        let file = open(here, "file");
        here.on(&file, async |it| it.write(0, vec![9]).await.and(it.fsync().await).unwrap());
        here.on(&file, async |it| it.store(1, &[1]).await.unwrap());
        world.isolate(&here.computer);
        let writer = file.clone();
        let written = here.computer.spawn(async move {
            writer.write_and_be_killed(KILLED_AT, vec![7]).await;
            let _may_be_fenced = (writer.write(100, vec![2]).await, writer.fsync().await);
        });
        there.overwrite("file", [3]);
        world.heal();
        assert!(world.run_until(CALL_TIME_MAX, || written.is_ready()), "a call hangs");
        world.run_for(WHILE);
        assert_eq!(there.on(&there.open("file"), async |it| it.read(0, 1).await), Ok(vec![3]));
    }
}

#[test]
fn a_file_that_has_had_no_cached_write_keeps_its_pages() {
    let (world, stations) = cluster_with(Settings::default());
    let here = &stations[HERE];
    ["written", "read", "mapped", "log"].into_iter().for_each(|path| stations[0].save(path, [9; PAGE]));
    let (written, read) = (open(here, "written"), here.open("read"));
    let _log = here.run(async |it| it.open("log", flags(AccessMode::WriteOnly)).await.unwrap());
    here.on(&read, async |it| drop(it.load(0, 1).await.unwrap()));
    let mapped = open(here, "mapped");
    here.on(&mapped, async |it| it.store(0, &[1]).await.unwrap());
    here.on(&written, async |it| {
        it.write(0, vec![9]).await.unwrap();
        it.write_and_be_killed(KILLED_AT, vec![7]).await;
        it.fsync().await.unwrap()
    });
    world.run_for(WHILE);
    assert_eq!(here.computer.host().meters().count("mount_purges"), 1);
}

/// The kill is in the file's second page, and the first is pinned meanwhile.
#[test]
fn direct_input_into_a_mapping_outlasts_a_purge() {
    for (is_recent, is_cleaned) in [(false, false), (false, true), (true, false), (true, true)] {
        let [mapped, saved] = with_mapped_page(is_recent, async move |it| {
            let input = async |land: &dyn Fn(&[u8])| {
                if is_cleaned {
                    it.fsync().await.unwrap();
                }
                land(&[1; PAGE / 2]);
                it.write_and_be_killed(PAGE as u64 + KILLED_AT, vec![7]).await;
                assert_eq!(it.read(PAGE as u64 + KILLED_AT, 1).await, Ok(vec![9]));
                land(&[1; PAGE])
            };
            it.take_direct_input(0, input).await
        });
        assert!(mapped == [1; PAGE] && saved == mapped);
    }
}

/// N1023. A page that has been stored to could be pinned, so the write takes effect there.
#[test]
fn its_bytes_do_not_stay_unsaved_in_a_page_that_a_pipe_holds() {
    for (stored_at, expected) in [(PAGE as u64, 9), (0, 7)] {
        let (world, stations) = cluster_with(Settings { is_recent: true, ..Settings::default() });
        let (here, there) = (&stations[HERE], &stations[0]);
        there.save("file", [9; 2 * PAGE]);
        let (file, linux) = (open(here, "file"), here.linux.clone());
        let _pipe = here.on(&file, async move |it| {
            it.store(stored_at, &[1]).await.unwrap();
            it.write(100, vec![9]).await.and(it.fsync().await).unwrap();
            it.load(0, 1).await.unwrap();
            let pipe = linux.keep_pages(Vnode::new(it.stat().await.unwrap().ino, 0), vec![0]).await;
            it.write_and_be_killed_in_filled_page(KILLED_AT, vec![7]).await;
            it.close_copy().await.map(|()| pipe).unwrap()
        });
        world.run_for(WHILE);
        let mapped = here.on(&file, async |it| it.load(KILLED_AT, 1).await.unwrap());
        let saved = there.on(&there.open("file"), async |it| it.read(KILLED_AT, 1).await.unwrap());
        assert_eq!([mapped, saved], [[expected]; 2]);
    }
}
