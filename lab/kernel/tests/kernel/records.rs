//! A reader of a shared log never stops within a record.

use std::rc::Rc;
use std::time::Duration;

use larkfs_vfs::{AccessMode, OpenFlags};

use crate::cluster::{flags, for_each_seed_with};
use crate::steps::{PAGE, start_as};

/// K9. Linux ends an append here by setting the size at which it had aimed, which can lie within another machine's record.
#[test]
fn a_read_beside_racing_appends_ends_with_a_record() {
    const LENGTHS: [usize; 3] = [30, 70, 110];
    for_each_seed_with(Duration::from_millis(5), |world, stations, random| {
        stations[0].save("log", []);
        let is_running = Rc::new(());
        let mut programs = Vec::new();
        for (index, len) in LENGTHS.into_iter().enumerate() {
            let (station, mut random, running) = (&stations[index], random.fork(), is_running.clone());
            let (host, mut reading, writers) =
                (station.computer.host(), random.fork(), Rc::downgrade(&running));
            let reader_host = host.clone();
            programs.push(start_as(station, 0, async move |it| {
                let log =
                    it.open("log", OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }).await.unwrap();
                for _ in 0..40 {
                    log.write(0, vec![len as u8; len]).await.unwrap();
                    if random.bool() {
                        log.fsync().await.unwrap();
                    }
                    host.sleep(Duration::from_micros(random.u64(..3000))).await;
                }
                log.close().await.unwrap();
                drop(running);
                Vec::new()
            }));
            programs.push(start_as(station, 0, async move |it| {
                let (log, mut torn) = (it.open("log", OpenFlags::default()).await.unwrap(), Vec::new());
                while writers.strong_count() > 0 {
                    let bytes = log.read(0, 3 * PAGE).await.unwrap();
                    let is_torn = |run: &[u8]| !run.len().is_multiple_of(run[0].into());
                    torn.extend(bytes.chunk_by(u8::eq).any(is_torn).then_some(bytes.len()));
                    reader_host.sleep(Duration::from_micros(reading.u64(..1000))).await;
                }
                torn
            }));
        }
        drop(is_running);
        assert!(
            world.run_until(Duration::from_secs(120), || programs.iter().all(|it| it.0.borrow().is_some()))
        );
        assert_eq!(
            Vec::from_iter(programs.iter().flat_map(|it| it.0.take().unwrap())),
            [],
            "reads of these lengths"
        );
    });
}
