//! A program is killed in a cached write of three pages, while the node waits for a silent reader to give up its token.

use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Settings};
use larkfs_vfs::AccessMode;

use crate::cluster::{LEASE_ENDS, STORES, cluster_of, cluster_with, flags};
use crate::steps::{CALL_TIME_MAX, HERE, PAGE, WHILE, start};

const KILLED: std::ops::Range<usize> = 100..3 * PAGE - 100;
const KILLED_AFTER: Duration = Duration::from_millis(50);

/// `before` is done with the mapping first, and `after` as soon as the writer has ended. Both machines must then have `expected`.
fn kill_between(
    before: impl AsyncFn(&File) + Copy + 'static,
    after: impl AsyncFn(&File) + Copy + 'static,
    expected: &[u8],
) {
    let size = expected.len();
    for is_recent in [false, true] {
        let settings = Settings { is_recent, ..Settings::default() };
        let (world, stations) = cluster_of(STORES + 1, settings, larkfs_world::Computer::host);
        let (here, there, silent) = (&stations[HERE], &stations[0], &stations[STORES]);
        there.save("file", vec![9; size]);
        let open =
            || Rc::new(here.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap()));
        let (mapper, writer, reader) = (open(), open(), silent.open("file"));
        silent.on(&reader, async |it| it.load(0, 1).await.unwrap());
        here.on(&mapper, async move |it| {
            it.load(0, size).await.unwrap();
            before(it).await
        });
        silent.computer.pause();
        let (file, killed) = (mapper.clone(), writer.clone());
        let ended = start(here, async move {
            assert!(killed.write(KILLED.start as u64, vec![7; KILLED.len()]).await.is_err());
            after(&file).await;
            file.fsync().await.unwrap()
        });
        world.run_for(KILLED_AFTER);
        writer.kill_writer_in_hand();
        assert!(world.run_until(CALL_TIME_MAX, || ended.0.borrow().is_some()), "a call hangs");
        world.run_for(WHILE);
        let saved = there.on(&there.open("file"), async |it| it.read(0, 4 * PAGE).await.unwrap());
        let killed_bytes = saved.iter().filter(|&&it| it == 7).count();
        assert!(saved == expected, "the file has {killed_bytes} of the killed bytes");
        assert!(here.on(&mapper, async move |it| it.load(0, size).await.unwrap()) == expected);
    }
}

#[test]
fn a_later_store_saves_no_part_of_it() {
    let mut expected = [9; 4 * PAGE];
    expected[PAGE] = 1;
    kill_between(async |_| {}, async |it| it.store(PAGE as u64, &[1]).await.unwrap(), &expected)
}

/// The stored byte is gone, so the file must not get back what was there before it.
#[test]
fn it_takes_effect_whole_if_it_has_overwritten_a_store() {
    let mut expected = [9; 4 * PAGE];
    expected[KILLED].fill(7);
    expected[KILLED.start - 1] = 1;
    kill_between(
        async |it| it.store(KILLED.start as u64 - 1, &[1, 1]).await.unwrap(),
        async |_| {},
        &expected,
    )
}

/// N1130.
#[test]
fn it_does_so_up_to_the_end_of_a_file_that_it_would_lengthen() {
    let mut expected = [9; 2 * PAGE];
    expected[KILLED.start..].fill(7);
    kill_between(async |it| it.store(PAGE as u64, &[1]).await.unwrap(), async |_| {}, &expected)
}

#[test]
fn a_store_to_another_page_does_not_make_it_take_effect() {
    let mut expected = [9; 4 * PAGE];
    expected[3 * PAGE] = 1;
    kill_between(async |it| it.store(3 * PAGE as u64, &[1]).await.unwrap(), async |_| {}, &expected)
}

/// The node is away at the kill, so the write must not land.
#[test]
fn a_write_that_fails_loses_no_store_that_it_has_overwritten() {
    let (world, [there, .., here]) = cluster_with(Settings { is_recent: true, ..Settings::default() });
    there.save("file", [9; PAGE]);
    let file = Rc::new(here.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap()));
    here.on(&file, async |it| it.store(0, &[1]).await.unwrap());
    world.isolate(&here.computer);
    let writer = file.clone();
    let ended = start(&here, async move { writer.write(0, vec![7]).await });
    world.run_for(LEASE_ENDS);
    file.kill_writer_in_hand();
    assert!(world.run_until(WHILE, || ended.0.borrow().is_some()), "the killed program waits");
    world.heal();
    let is_saved = here.on(&file, async |it| it.fsync().await).is_ok();
    let saved = there.on(&there.open("file"), async |it| it.read(0, 1).await.unwrap());
    assert!(!is_saved || saved != [9], "the store is lost");
}
