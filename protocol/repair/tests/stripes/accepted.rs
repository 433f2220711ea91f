//! How much a node may accept from its programs before it has saved it.

use std::time::Duration;

use larkfs_base::{KIB, MIB, ShardId};
use larkfs_log::Seniority;
use larkfs_map::Garbage;

use crate::rig::{Rig, contents, seconds};

/// N371. Other saves borrow all that they may while garbage is reported, which then turns out not to be there.
#[test]
fn what_all_nodes_may_accept_has_room_although_the_reported_garbage_never_comes_free() {
    let rig = Rig::new(5, 0, |_| 32 * MIB);
    let (writer, log) = (&rig.nodes[0], rig.nodes[0].log.clone());
    writer.view.set_cluster_garbage(Garbage { bytes: 80 * MIB as u64, ..Garbage::default() });
    while rig.try_save(256 * KIB).is_ok() {}
    // A save that succeeds ends the verdict that the cluster is full.
    let save = move |log: larkfs_log::Log, len| {
        writer.computer.run(async move {
            log.save_accepted(ShardId(0), contents(len).into(), &Seniority::default()).await.map(drop)
        })
    };
    save(log.clone(), 1).unwrap();
    assert!(log.expects_room_for(0));
    let share =
        (1..=2048).map(|blocks| blocks * 4 * KIB).take_while(|&bytes| log.expects_room_for(bytes)).last();
    writer.view.set_cluster_garbage(Garbage::default());
    for _ in &rig.nodes {
        assert_eq!(save(log.clone(), share.unwrap_or(1)), Ok(()), "of {share:?} bytes");
    }
}

/// N320. The first piece of an append waits for room, and may see some only just before it would be refused.
#[test]
fn bytes_that_were_accepted_after_a_long_wait_still_get_the_room_that_is_kept_for_them() {
    let mut rig = Rig::new(5, 0, |_| 32 * MIB);
    while rig.try_save(256 * KIB).is_ok() {}
    rig.run_for(seconds(3));
    let (log, host) = (rig.nodes[0].log.clone(), rig.nodes[0].computer.host());
    let outcome = rig.nodes[0].computer.run(async move {
        let of_file = Seniority::default();
        let waiting = host.timeout(Duration::from_millis(2150), log.await_room(MIB, &of_file)).await;
        assert!(waiting.is_err(), "it has not waited: {waiting:?}");
        host.sleep(Duration::from_millis(100)).await;
        log.save_accepted(ShardId(0), contents(MIB).into(), &of_file).await.map(drop)
    });
    assert_eq!(outcome, Ok(()));
}
