//! A synchronous write waits until other machines' kernels have its size, and so may theirs.

use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::Settings;
use larkfs_vfs::{AccessMode, OpenFlags};
use larkfs_world::Computer;

use crate::cluster::{cluster_on, flags};
use crate::steps::{PAGE, WHILE, start};

/// Each machine's last page is dropped from under a reader, so its size is slow to rise. Both writes are saved before that.
#[test]
fn two_that_lengthen_one_file_do_not_wait_for_each_other() {
    let mut hung = Vec::new();
    for is_recent in [false, true] {
        for access in [AccessMode::WriteOnly, AccessMode::ReadWrite] {
            // At the end, across it, and past it.
            for offsets in [[100, 200], [50, 150], [5000, 9000]] {
                let (world, stations) =
                    cluster_on(Settings { is_recent, ..Settings::default() }, Computer::system);
                stations[4].save("file", [9; 100]);
                let files = [0, 1].map(|machine| {
                    let (station, flags) = (&stations[machine], OpenFlags { sync: true, ..flags(access) });
                    let reader = station.open("file");
                    station.on(&reader, async |it| it.load(0, 1).await.unwrap());
                    (machine, reader, station.run(async move |it| it.open("file", flags).await.unwrap()))
                });
                let writes = files.map(|(machine, reader, file)| {
                    let data = vec![machine as u8; 100];
                    let written =
                        start(&stations[machine], async move { file.write(offsets[machine], data).await });
                    world.run_for(Duration::from_millis(5));
                    (reader, written)
                });
                if !world.run_until(WHILE, || writes.iter().all(|it| it.1.0.borrow().is_some())) {
                    hung.push((is_recent, access, offsets));
                    continue;
                }
                for (reader, written) in writes {
                    assert_eq!(written.0.take(), Some(Ok(())));
                    drop(reader);
                }
                let found =
                    stations[0].on(&stations[0].open("file"), async move |it| it.load(offsets[1], 100).await);
                assert_eq!(found, Ok(vec![1; 100]));
            }
        }
    }
    assert_eq!(hung, [], "they wait for each other");
}

/// N314. Each of `writers` appends through the pages, up to the end of one, by a descriptor that another thread has closed. No
/// `close` will follow, so every machine's mappings must reach those bytes when the call returns.
fn append_with_no_descriptor(writers: usize, is_seen: bool) {
    for (is_recent, len) in [false, true].into_iter().flat_map(|it| [(it, PAGE - 100), (it, 3 * PAGE - 100)])
    {
        let (world, stations) = cluster_on(Settings { is_recent, ..Settings::default() }, Computer::system);
        stations[4].save("file", [9; 100]);
        let readers = Rc::new(stations.each_ref().map(|it| it.open("file")));
        let files = Vec::from_iter(stations.iter().zip(&*readers).take(writers).map(|(station, reader)| {
            station.on(reader, async |it| it.load(0, 1).await.unwrap());
            station.run(async |it| {
                let file = it.open("file", flags(AccessMode::ReadWrite)).await.unwrap();
                file.close_in_other_thread().await.map(|()| file).unwrap()
            })
        }));
        let kernels = stations.each_ref().map(|it| it.linux.clone());
        let appends =
            Vec::from_iter(stations.iter().zip(files).enumerate().map(|(index, (station, file))| {
                let mut others = Vec::from(kernels.clone());
                others.remove(index);
                start(station, async move {
                    match is_seen {
                        true => file.append(vec![1; len]).await.unwrap(),
                        false => file.append_unseen(vec![1; len]).await.unwrap(),
                    }
                    (others.iter().map(|it| it.total_size()).min().unwrap(), file)
                })
            }));
        assert!(world.run_until(WHILE, || appends.iter().all(|it| it.0.borrow().is_some())), "they hang");
        let mut least = Vec::from_iter(appends.iter().map(|it| it.0.borrow().as_ref().unwrap().0));
        least.sort();
        let is_reached = least.iter().zip(1..).all(|(&size, count)| size >= (100 + count * len) as u64);
        assert!(is_reached, "a size is short: {least:?} after appends of {len}");
        let saved = stations[4].on(&readers[4], async |it| it.read(100, 9 * PAGE).await);
        assert_eq!(saved, Ok(vec![1; writers * len]));
    }
}

#[test]
fn an_append_with_no_descriptor_reaches_every_machine() {
    [true, false].into_iter().for_each(|is_seen| append_with_no_descriptor(1, is_seen))
}

#[test]
fn so_do_two_at_once() {
    append_with_no_descriptor(2, true)
}

/// Neither kernel's size can rise before its own call has been answered, since a further piece may follow.
#[larkfs_bugs::open(N314, "a size is short")]
#[test]
fn so_do_two_whose_lengths_cannot_be_seen() {
    append_with_no_descriptor(2, false)
}
