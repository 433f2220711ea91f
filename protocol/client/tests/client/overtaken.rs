//! Calls that something else overtakes: the end of a lease, or the removal of their file.

use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use larkfs_base::Ino;
use larkfs_client::{Access, Error, Kind, Lock, LockFamily, LockOwner, Place, SetAttr};

use crate::cluster::{LEASE_ENDS, cluster, new};

const ROOT: Ino = Ino::ROOT;
const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: 1 };

#[test]
fn a_truncation_under_a_lost_lock_does_not_cut_the_next_holders_writes() {
    let (world, ws) = cluster(22, 5);
    let ino = ws[0].save(ROOT, "db", "old".into());
    let (first, second) = (ws[4].open(ino, Access::Write), ws[1].open(ino, Access::Write));
    ws[4].run(async move |fs| fs.lock(first, WHOLE, false).await).unwrap();
    world.isolate(&ws[4].computer);
    let truncate = || {
        let (fs, set) = (ws[4].node.client(), SetAttr { size: Some(0), ..SetAttr::default() });
        ws[4].computer.spawn(async move { fs.setattr_through(first, set).await.map(drop) })
    };
    let in_flight = truncate();
    ws[1].run(async move |fs| {
        fs.lock(second, WHOLE, true).await.unwrap();
        fs.write(second, Place::At(0), "fresh".into()).await.unwrap();
        fs.flush(second, Some(OWNER)).await.unwrap();
    });
    world.heal();
    world.run_for(LEASE_ENDS);
    assert_eq!(ws[1].read_all(second), "fresh");
    let afterwards = truncate();
    world.run_for(Duration::from_secs(1));
    assert_eq!(ws[1].read_all(second), "fresh");
    assert_eq!([in_flight.take(), afterwards.take()], [Some(Err(Error::LockLost)); 2]);
}

#[test]
fn a_file_that_is_unlinked_before_its_creator_is_answered_stays_open_there() {
    let (world, ws) = cluster(24, 5);
    ws[1].save(ROOT, "first", "x".into());
    let (created, unlinked) = ws[1].run(async |fs| {
        join(fs.create(ROOT, b"scratch", new(Kind::File)), fs.unlink(ROOT, b"scratch")).await
    });
    let ((_, handle), ()) = (created.unwrap(), unlinked.unwrap());
    world.run_for(Duration::from_secs(5));
    ws[1].run(async move |fs| fs.write(handle, Place::At(0), "kept".into()).await).unwrap();
    assert_eq!(ws[1].run(async move |fs| fs.fsync(handle).await), Ok(()));
    assert_eq!(ws[1].read_all(handle), "kept");
}

/// Found by the simulator with tiny bounds: the call failed though it had made the file, and so was made again.
#[test]
fn a_file_made_in_a_huge_directory_is_kept_for_a_creator_that_is_paused() {
    let (world, ws) = cluster(27, 3);
    ws[0].run(async |fs| {
        let make =
            async |name: u32| fs.make(ROOT, name.to_string().as_bytes(), new(Kind::Fifo)).await.unwrap();
        stream::iter(0..100_000).map(make).buffer_unordered(500).count().await
    });
    // The root's manager may have handed it over under that load. The creator's one request must find it back in its place.
    world.run_for(Duration::from_secs(60));
    let creator = ws[1..].iter().find(|ws| ws.count("manager_changes") == 0).unwrap();
    let (fs, submits) = (creator.node.client(), creator.count("client_submits"));
    let created = creator.computer.spawn(async move {
        let (named, handle) = fs.create(ROOT, b"frame", new(Kind::File)).await?;
        assert_ne!(named.stat.attr.ino.shard(), ROOT.shard());
        fs.write(handle, Place::At(0), "kept".into()).await?;
        fs.fsync(handle).await
    });
    assert!(world.run_until(LEASE_ENDS, || creator.count("client_submits") > submits));
    creator.computer.pause();
    world.run_for(LEASE_ENDS);
    ws[0].run(async |fs| fs.unlink(ROOT, b"frame").await).unwrap();
    world.run_for(LEASE_ENDS);
    creator.computer.resume();
    world.run_for(LEASE_ENDS);
    assert_eq!(created.take(), Some(Ok(())));
}
