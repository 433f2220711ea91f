//! A synchronous write waits until other machines' kernels have its size, and so may theirs.

use std::time::Duration;

use larkfs_kernel::Settings;
use larkfs_vfs::{AccessMode, OpenFlags};
use larkfs_world::Computer;

use crate::cluster::{cluster_on, flags};
use crate::steps::{WHILE, start};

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
