//! A leader's reads through its cache of rows.

use std::pin::pin;

use larkfs_base::{Bytes, KIB, MIB};
use larkfs_host::Work;
use larkfs_replica::{Batch, Read};

use crate::cluster::{Cluster, SHARD, ms};

const KEYS: u16 = 6000;

/// A get and a scan.
fn look(state: &dyn Read, from: u16, limit: usize) -> (Option<Bytes>, Vec<(Bytes, Bytes)>) {
    (state.get(&from.to_be_bytes()), state.scan(&from.to_be_bytes(), &(from + 500).to_be_bytes(), limit))
}

/// The table is larger than the cache, and changes and checkpoints go on while its rows are being fetched.
#[test]
fn cached_reads_agree_with_the_database_and_take_bounded_memory() {
    let cluster = Cluster::with_shard(1, 1);
    let (computer, (_, leader)) = (&cluster.computers[0], cluster.leader(SHARD).unwrap());
    computer.set_metadata_read_latency(ms(5));
    let (writer, mut random) = (leader.clone(), cluster.world.random());
    let written = computer.spawn(async move {
        for round in 0..1500u16 {
            let (mut batch, first) = (Batch::default(), random.u16(..KEYS));
            match random.u8(..40) {
                0 => (first..first + 200).for_each(|key| batch.delete(key.to_be_bytes())),
                _ => (0..8).for_each(|_| {
                    batch.put(random.u16(..KEYS).to_be_bytes(), round.to_be_bytes().repeat(6 * KIB))
                }),
            }
            writer.propose(batch).await.unwrap();
        }
    });
    let readers = (0..3).map(|_| {
        let (leader, mut random) = (leader.clone(), cluster.world.random());
        computer.spawn(async move {
            for _ in 0..600 {
                let (from, limit) = (random.u16(..KEYS), random.usize(1..40));
                let cached =
                    leader.read(|applied, tip| [look(applied, from, limit), look(tip, from, limit)]).await;
                assert!(cached == [look(&leader.applied(), from, limit), look(&leader.tip(), from, limit)]);
                leader.propose(Batch::default()).await.unwrap();
            }
        })
    });
    let readers: Vec<_> = readers.collect();
    assert!(
        cluster.world.run_until(ms(600_000), || readers.iter().chain([&written]).all(|it| it.is_ready()))
    );
    let readings = computer.host().meters().read();
    assert!(
        readings.gauges["replica_table_bytes"] > 24 * MIB as u64
            && readings.counters["replica_fetches"] > 300
    );
    assert!(readings.gauges["replica_row_cache_bytes"] < 20 * MIB as u64);
}

/// Found by the simulator: the cleaner began a read in one future, and then waited for another read without polling it.
#[test]
fn a_read_that_is_no_longer_polled_holds_up_no_other() {
    for work in [Work::Operations(0), Work::Operations(1000)] {
        let cluster = Cluster::with_shard(1, 1);
        let (host, (_, leader)) = (cluster.computers[0].host(), cluster.leader(SHARD).unwrap());
        let found = cluster.computers[0].run(async move {
            host.charge(work);
            let mut neglected = pin!(leader.read(|applied, _| applied.get(b"first")));
            assert!(futures::poll!(&mut neglected).is_pending());
            leader.read(|applied, _| applied.get(b"first")).await
        });
        assert_eq!(found, Some("1".into()));
    }
}
