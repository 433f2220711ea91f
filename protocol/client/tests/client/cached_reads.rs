//! Changes to a file that another node's kernel is reading from its page cache.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_client::{Access, Place};

use crate::cluster::{LEASE_ENDS, cluster};

const READ_TIME: Duration = Duration::from_millis(500);

fn overwrite_during_a_read(changes_manager: bool) {
    let (world, ws) = cluster(43, 5);
    let ino = ws[0].save(Ino::ROOT, "f", "old".into());
    let manager = ws[0].node.view().map().shards[0].replicas[0].node;
    let (managers, others): (Vec<_>, Vec<_>) = ws.iter().partition(|it| it.node.view().me() == manager);
    let (reader, writer) = (others[0], others[1]);
    let (reading, writing) = (reader.open(ino, Access::Read), writer.open(ino, Access::Write));
    reader.kernel.read_time.set(READ_TIME);
    reader.run(async move |fs| fs.hold_contents(ino).await).unwrap();
    if changes_manager {
        world.isolate(&managers[0].computer);
        world.run_for(LEASE_ENDS);
        writer.save(Ino::ROOT, "other", "x".into());
        assert!(!reader.run(async move |fs| fs.holds_contents(ino)), "the token has gone with its term");
    }

    let fs = writer.node.client();
    let saved = writer.computer.spawn(async move {
        fs.write(writing, Place::At(0), "new".into()).await?;
        fs.fsync(writing).await
    });
    world.run_for(READ_TIME / 2);
    assert_eq!(reader.run(async move |fs| fs.fill_pages(reading, 0, 3).await).unwrap().to_bytes(), "old");
    assert_eq!(saved.take(), None);
    world.run_for(READ_TIME);
    assert_eq!(saved.take(), Some(Ok(())));
}

#[test]
fn a_change_waits_for_cached_reads_which_get_the_old_bytes_meanwhile() {
    overwrite_during_a_read(false);
}

#[test]
fn a_new_manager_waits_for_reads_that_began_under_the_old_one() {
    overwrite_during_a_read(true);
}

#[test]
fn neither_cached_readers_nor_writers_that_never_pause_starve_the_other() {
    let (world, ws) = cluster(44, 5);
    let ino = ws[0].save(Ino::ROOT, "f", "old".into());
    let turns: Vec<Rc<Cell<u32>>> = ws.iter().map(|_| Rc::default()).collect();
    for (index, (station, turns)) in ws.iter().zip(turns.clone()).enumerate() {
        let (fs, handle) = (station.node.client(), station.open(ino, Access::Write));
        let host = station.node.view().host().clone();
        station.computer.spawn(async move {
            loop {
                if index < 3 {
                    fs.write(handle, Place::At(0), "new".into()).await.unwrap();
                    fs.fsync(handle).await.unwrap();
                } else {
                    fs.hold_contents(ino).await.unwrap();
                    host.sleep(Duration::from_millis(1)).await;
                }
                turns.update(|turns| turns + 1);
            }
        });
    }
    world.run_for(Duration::from_secs(3));
    assert!(turns.iter().all(|turns| turns.get() > 50), "{turns:?}");
}
