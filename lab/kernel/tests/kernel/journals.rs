//! A locked file is saved after its writers' other files, and that makes no circle of waits.

use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::LockFamily;
use larkfs_kernel::{File, Settings};
use larkfs_vfs::AccessMode;
use larkfs_world::Computer;

use crate::cluster::{Workstation, cluster_on, flags, for_each_seed_with};
use crate::steps::{PAGE, start};

const MOMENT: Duration = Duration::from_secs(2);

fn open(station: &Workstation, path: &'static str) -> Rc<File> {
    Rc::new(station.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap()))
}

fn lock(station: &Workstation, file: &Rc<File>) {
    station.on(file, async |it| it.lock(LockFamily::Flock, 0..u64::MAX, true, true).await.unwrap())
}

/// N633. SQLite writes the last byte of each page of its index, which looks like the first piece of a longer write.
#[test]
fn writes_that_end_with_a_page_of_two_locked_files_do_not_wait_for_each_other() {
    let (world, [there, .., here]) = &cluster_on(Settings::default(), Computer::system);
    let files = ["one", "two"].map(|path| {
        there.save(path, [0; 3 * PAGE]);
        open(here, path)
    });
    files.iter().for_each(|it| lock(here, it));
    for end in [PAGE, 2 * PAGE, 3 * PAGE] {
        let write =
            |file: Rc<File>| start(here, async move { file.write(end as u64 - 1, vec![1]).await.unwrap() });
        let writes = files.clone().map(write);
        assert!(world.run_until(MOMENT, || writes.iter().all(|it| it.0.borrow().is_some())), "they wait");
    }
}

/// N602. Each machine's journal is the other's locked file.
#[test]
fn two_machines_that_store_to_each_others_locked_files_can_unlock() {
    for_each_seed_with(Duration::from_millis(5), |world, stations, _| {
        let paths = ["one", "two"];
        paths.iter().for_each(|path| stations[4].save(path, [0; PAGE]));
        let files = [0, 1].map(|me| paths.map(|path| open(&stations[me], path)));
        for turn in 1..30 {
            for me in [0, 1] {
                lock(&stations[me], &files[me][me]);
                files[me].iter().for_each(|it| stations[me].on(it, async |it| drop(it.load(0, 1).await)));
            }
            for (me, file) in [0, 1].into_iter().flat_map(|me| files[me].iter().map(move |it| (me, it))) {
                stations[me].on(file, async move |it| it.store(me as u64, &[turn]).await.unwrap());
            }
            let unlocks = [0, 1].map(|me| {
                let file = files[me][me].clone();
                start(
                    &stations[me],
                    async move { file.unlock(LockFamily::Flock, 0..u64::MAX).await.unwrap() },
                )
            });
            assert!(
                world.run_until(MOMENT, || unlocks.iter().all(|it| it.0.borrow().is_some())),
                "they wait"
            );
            for path in paths {
                let saved = stations[4].on(&stations[4].open(path), async |it| it.read(0, 2).await.unwrap());
                assert_eq!(saved, [turn; 2]);
            }
        }
    });
}
