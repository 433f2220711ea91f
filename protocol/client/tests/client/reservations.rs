//! Writes that were answered on the strength of a reservation, before the client saw them.

use larkfs_base::{Bytes, Ino, KIB, MIB, Timestamp};
use larkfs_client::{Access, Error, Lock, LockFamily, LockOwner, Revocation};

use crate::cluster::{LEASE_ENDS, cluster, noise};

const RESERVED_BYTES: usize = 256 * KIB;
const MTIME: Timestamp = Timestamp { seconds: 7, nanos: 8 };

#[test]
fn reserved_writes_are_saved_with_their_own_time() {
    let (_world, ws) = cluster(1, 5);
    let (ino, contents) = (ws[0].save(Ino::ROOT, "scene", Bytes::new()), noise(1, 9 * MIB));
    let (handle, written) = (ws[1].open(ino, Access::Write), contents.clone());
    ws[1].run(async move |fs| {
        let mut reservation = fs.reserve(handle, 0, RESERVED_BYTES).unwrap();
        for at in (0..written.len()).step_by(RESERVED_BYTES) {
            let data = written.slice(at..at + RESERVED_BYTES);
            assert!(fs.write_reserved(&mut reservation, at as u64, data, Revocation::Nothing, MTIME));
        }
        fs.fsync(handle).await.unwrap();
    });
    assert_eq!(ws[2].read_all(ws[2].open(ino, Access::Read)), contents);
    assert_eq!(ws[2].run(async move |fs| fs.getattr(ino).await).unwrap().attr.mtime, MTIME);
}

#[test]
fn a_reservation_takes_one_last_write_when_the_buffer_has_no_other_room() {
    let (_world, ws) = cluster(2, 5);
    let ino = ws[0].save(Ino::ROOT, "scene", Bytes::new());
    let handle = ws[1].open(ino, Access::Write);
    ws[1].run(async move |fs| {
        let mut all: Vec<_> = std::iter::from_fn(|| fs.reserve(handle, 0, RESERVED_BYTES)).collect();
        assert!(!fs.write_reserved(&mut all[0], 0, "last".into(), Revocation::Nothing, MTIME));
        fs.fsync(handle).await.unwrap();
    });
    assert_eq!(ws[2].read_all(ws[2].open(ino, Access::Read)), "last");
}

#[test]
fn a_reserved_write_that_may_rely_on_a_lost_lock_is_not_made_and_fails_its_handle() {
    let (world, ws) = cluster(3, 5);
    let ino = ws[0].save(Ino::ROOT, "db", "saved".into());
    let (writer, locker) = (ws[4].open(ino, Access::Write), ws[4].open(ino, Access::Read));
    let owner = LockOwner { family: LockFamily::Flock, id: 1 };
    let mut reservation = ws[4].run(async move |fs| {
        let reservation = fs.reserve(writer, 0, RESERVED_BYTES).unwrap();
        fs.lock(locker, Lock { owner, range: 0..u64::MAX, exclusive: true, pid: 1 }, true).await.unwrap();
        assert!(fs.reserve(writer, 0, RESERVED_BYTES).is_none());
        reservation
    });
    world.isolate(&ws[4].computer);
    world.run_for(LEASE_ENDS);
    ws[1].contest_lock(ino, LockFamily::Flock);
    world.heal();
    world.run_for(LEASE_ENDS);
    ws[4].run(async move |fs| {
        assert!(!fs.write_reserved(&mut reservation, 0, "stale".into(), Revocation::Nothing, MTIME));
        assert_eq!(fs.flush(writer, None).await, Err(Error::LockLost));
    });
    assert_eq!(ws[2].read_all(ws[2].open(ino, Access::Read)), "saved");
}

#[test]
fn every_write_that_is_answered_during_a_clean_stop_is_saved() {
    let (_world, ws) = cluster(9, 5);
    let ino = ws[0].save(Ino::ROOT, "log", Bytes::new());
    let handle = ws[1].open(ino, Access::Write);
    ws[1].run(async move |fs| {
        let mut reservation = fs.reserve(handle, 0, RESERVED_BYTES).unwrap();
        let mut flush = std::pin::pin!(fs.flush_all());
        assert!(futures::poll!(&mut flush).is_pending());
        assert!(!fs.write_reserved(&mut reservation, 0, "queued".into(), Revocation::Nothing, MTIME));
        drop(reservation);
        flush.await.unwrap();
    });
    assert_eq!(ws[2].read_all(ws[2].open(ino, Access::Read)), "queued");
    ws[1].run(async move |fs| fs.write(handle, larkfs_client::Place::End, ", late".into()).await).unwrap();
    assert_eq!(ws[2].read_all(ws[2].open(ino, Access::Read)), "queued, late");
}
