//! Machines save stores to one file while each still has dirty pages of it.

use std::rc::Rc;

use larkfs_kernel::Settings;
use larkfs_vfs::AccessMode;

use crate::cluster::{cluster_with, flags};
use crate::steps::{CALL_TIME_MAX, PAGE, start, start_as};

/// One machine's save replaces a whole segment, long before the other's pages from that segment are written back.
#[test]
fn stores_outlast_the_segment_that_their_pages_came_from() {
    // More than a node keeps in memory.
    const PAGES: usize = 8192;
    const TAIL: usize = PAGES - 32;
    for is_recent in [false, true] {
        let (world, stations) = cluster_with(Settings { is_recent, ..Settings::default() });
        stations[4].save("file", vec![9; TAIL * PAGE]);
        stations[4].append("file", vec![9; (PAGES - TAIL) * PAGE]);
        let mappings = [0, 1].map(|machine| {
            let station = &stations[machine];
            let file = station.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap());
            let file = Rc::new(file);
            station.on(&file, async |it| {
                it.load((TAIL * PAGE) as u64, (PAGES - TAIL) * PAGE).await.unwrap();
                it.load(0, TAIL * PAGE).await.unwrap();
                it.close_copy().await.unwrap()
            });
            file
        });
        for (machine, first) in [(0, TAIL), (1, 0)] {
            stations[machine].on(&mappings[machine], async move |it| {
                for page in first..PAGES {
                    it.store((page * PAGE + machine) as u64, &[machine as u8]).await.unwrap();
                }
            });
        }
        let saved = start_as(&stations[2], 0, async |it| {
            let file = it.open("file", flags(AccessMode::WriteOnly)).await?;
            file.write(2, vec![2]).await.and(file.close().await)
        });
        assert!(world.run_until(CALL_TIME_MAX, || saved.0.borrow().is_some()));
        assert_eq!(saved.0.take(), Some(Ok(())));
        assert!(
            stations[1].computer.host().meters().count("mount_pages_pinned") > 0,
            "the case is not set up"
        );
        assert_eq!(stations[1].on(&mappings[1], async |it| it.fsync().await), Ok(()), "stores are lost");
        let found =
            stations[3].on(&stations[3].open("file"), async |it| it.read(0, PAGES * PAGE).await.unwrap());
        let expected = |page| [if page < TAIL { 9 } else { 0 }, 1];
        assert!((0..PAGES).all(|page| found[page * PAGE..][..2] == expected(page)), "stores are lost");
    }
}

/// Two machines unmap a file at once, each with `count` dirty pages. Returns whether, as the first call returns, the other machine
/// shows its store to the last page.
fn is_an_unmapping_seen(count: usize, by_sendfile: bool) -> bool {
    let (world, stations) = cluster_with(Settings { is_recent: true, ..Settings::default() });
    stations[4].save("file", vec![9; count * PAGE]);
    let mappings = [0, 1].map(|machine| {
        let station = &stations[machine];
        let file = station.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap());
        let file = Rc::new(file);
        station.on(&file, async |it| it.load(0, 1).await.map(|_| it.close_copy()).unwrap().await.unwrap());
        file
    });
    let readers = [0, 1].map(|machine| stations[machine].open("file"));
    (0..2)
        .for_each(|it| stations[it].on(&mappings[it], async move |it| drop(it.load(0, count * PAGE).await)));
    let unmapped = [0, 1].map(|machine| {
        let file = mappings[machine].clone();
        start(&stations[machine], async move {
            for page in 0..count {
                file.store((page * PAGE + machine) as u64, &[1]).await.unwrap();
            }
            file.unmap().await
        })
    });
    let first = || unmapped.iter().position(|it| it.0.borrow().is_some());
    assert!(world.run_until(CALL_TIME_MAX, || first().is_some()));
    let (at, other) = first().map(|it| (((count - 1) * PAGE + it) as u64, 1 - it)).unwrap();
    stations[other].on(&readers[other], async move |it| match by_sendfile {
        true => it.send(at, 1).await.unwrap() == [1],
        false => it.load(at, 1).await.unwrap() == [1],
    })
}

#[test]
fn a_mapping_shows_the_first_of_two_unmappings_at_once() {
    assert!(is_an_unmapping_seen(32, false), "old bytes");
}

#[larkfs_bugs::open(W2, "old bytes")]
#[test]
fn so_it_does_beside_many_dirty_pages() {
    assert!(is_an_unmapping_seen(100, false), "old bytes");
}

#[larkfs_bugs::open(W2, "old bytes")]
#[test]
fn so_does_sendfile() {
    assert!(is_an_unmapping_seen(1, true), "old bytes");
}
