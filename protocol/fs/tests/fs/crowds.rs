//! N690. Many machines on one file, whose queue is longer than a client waits for an answer.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Client, Place};

use crate::cluster::{Shorthand, cluster_with_stores};

const STORES: usize = 6;
const MACHINES: usize = 60;
const CALLS_EACH: usize = 2;
const LINE: &[u8] = b"a line\n";
/// Each turn at the file takes a round of the log, so all of them together take several times a client's wait.
const DISK_LATENCY: Duration = Duration::from_millis(150);

/// Returns the file's contents, once every machine has made its calls.
fn crowd(call: impl AsyncFn(&Client, Ino, usize) + Copy + 'static) -> Bytes {
    let (world, ws) = cluster_with_stores(90, STORES + MACHINES, STORES, 1 << 30, MIB);
    let ino = ws[0].save(Ino::ROOT, "shared", Bytes::new());
    ws.iter().for_each(|it| it.computer.set_disk_latency(DISK_LATENCY));
    let jobs = Vec::from_iter(ws[STORES..].iter().enumerate().map(|(machine, it)| {
        let fs = it.node.fs();
        it.computer.spawn(async move {
            for _ in 0..CALLS_EACH {
                call(&fs, ino, machine).await;
            }
        })
    }));
    let _or_it_stands_still =
        world.run_until(Duration::from_secs(300), || jobs.iter().all(|it| it.is_ready()));
    let finished = jobs.iter().filter(|it| it.is_ready()).count();
    assert_eq!(finished, MACHINES, "the crowd stood still");
    ws[0].contents(ino)
}

async fn write_line(fs: &Client, ino: Ino, place: Place) {
    let file = fs.open(ino, Access::Write).await.unwrap();
    fs.put(file, place, Bytes::from_static(LINE)).await.unwrap();
    fs.flush(file, None).await.unwrap();
    fs.release(file);
}

#[test]
fn a_long_queue_of_appenders_is_answered() {
    let log = crowd(async |fs, ino, _| write_line(fs, ino, Place::End).await);
    assert_eq!(log, LINE.repeat(MACHINES * CALLS_EACH));
}

#[test]
fn a_long_queue_of_writers_and_readers_is_answered() {
    let table = crowd(async |fs, ino, machine| {
        let offset = (machine * LINE.len()) as u64;
        write_line(fs, ino, Place::At(offset)).await;
        let file = fs.open(ino, Access::Read).await.unwrap();
        assert_eq!(fs.fill_pages(file, offset, LINE.len()).await.unwrap().to_bytes(), LINE);
        fs.release(file);
    });
    assert_eq!(table, LINE.repeat(MACHINES));
}
