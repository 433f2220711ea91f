//! Nothing of a killed program lands after it has ended, even if its node keeps its lease.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_client::{Access, Client, Handle, Place, Revocation};

use crate::cluster::{LEASE_ENDS, cluster, noise};

const JOB: u32 = 7;
/// In this case the program is killed in a write with `O_DSYNC`, whose commit has been sent.
const SYNCHRONOUS_SEED: u64 = 6;

/// What the mount does as a killed program closes a descriptor that its parent has too.
async fn close_as_killed(fs: Client, handle: Handle) {
    fs.abandon_writes(handle);
    let save = std::pin::pin!(fs.flush(handle, None));
    futures::future::select(save, std::pin::pin!(fs.await_standstill(handle))).await;
    fs.forsake_writes(handle);
}

#[test]
fn a_killed_program_ends_with_its_writes_saved_if_nothing_stands_in_their_way() {
    let (_world, ws) = cluster(1, 5);
    let (ino, bytes) = (ws[0].save(Ino::ROOT, "frame", Bytes::new()), noise(1, 4 * MIB));
    let (handle, written) = (ws[4].open(ino, Access::Write), bytes.clone());
    ws[4].run(async move |fs| {
        fs.by(JOB).write(handle, Place::At(0), written).await.unwrap();
        close_as_killed(fs.by(JOB), handle).await;
    });
    assert!(ws[1].read_all(ws[1].open(ino, Access::Read)) == bytes);
}

#[test]
fn otherwise_they_land_only_if_nobody_else_has_saved_first() {
    let cases = [(2, 5, true), (3, MIB, true), (4, 5, false), (5, MIB, false), (SYNCHRONOUS_SEED, 5, true)];
    for (seed, len, is_run_again) in cases {
        let (world, ws) = cluster(seed, 12);
        let ino = ws[0].save(Ino::ROOT, "frame", "saved".into());
        let map = ws[0].node.view().map();
        let is_replica =
            |node| map.shards[usize::from(ino.shard().0)].replicas.iter().any(|it| it.node == node);
        let has_seat = |node| map.council.seats.iter().any(|it| it.node == node);
        let (mut replicas, others): (Vec<_>, Vec<_>) =
            ws.iter().partition(|it| is_replica(it.node.view().me()));
        replicas.sort_by_key(|it| has_seat(it.node.view().me()));
        let (writer, bytes) = (others[0], noise(seed, len));
        let (handle, written) = (writer.open(ino, Access::Write), bytes.clone());
        let again = others[1].open(ino, Access::Write);
        if seed != SYNCHRONOUS_SEED {
            writer.run(async move |fs| fs.by(JOB).write(handle, Place::At(0), written).await).unwrap();
        }

        let (lease, began) = (writer.node.view().lease().map(|it| it.id), world.now());
        replicas[..3].iter().for_each(|it| world.isolate(&it.computer));
        world.run_for(Duration::from_millis(500));
        let host = writer.computer.host();
        writer.run(async move |fs| {
            let fs = fs.by(JOB);
            if seed == SYNCHRONOUS_SEED {
                let write = fs.write_and_save(handle, Place::At(0), "STALE".into(), Revocation::Nothing);
                assert!(host.timeout(Duration::from_secs(1), write).await.is_err());
            }
            close_as_killed(fs, handle).await
        });
        assert!(world.now() - began < Duration::from_secs(6), "it could not be killed");
        world.run_for(LEASE_ENDS);

        // The first node is a little slower to find the shard again.
        writer.computer.set_link_delay(Duration::from_millis(200));
        world.heal();
        if is_run_again {
            others[1].run(async move |fs| {
                fs.write(again, Place::At(0), "again".into()).await.unwrap();
                fs.flush(again, None).await.unwrap();
            });
        }
        world.run_for(LEASE_ENDS * 2);
        assert_eq!(writer.node.view().lease().map(|it| it.id), lease, "the case needs the lease to last");
        let found = others[2].read_all(others[2].open(ino, Access::Read));
        assert!(if is_run_again { found.starts_with(b"again") } else { found == bytes }, "seed {seed}");
    }
}
