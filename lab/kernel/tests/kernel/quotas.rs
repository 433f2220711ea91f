//! A directory that goes over its quota.

use std::rc::Rc;
use std::time::Duration;

use larkfs_map::{Order, Quotas};
use larkfs_vfs::{AccessMode, Error, OpenFlags};

use crate::cluster::{cluster, flags};

const LIMIT_BYTES: u64 = 100_000;
const FRAME_BYTES: u64 = 60_000;
const NOTICE_TIME_MAX: Duration = Duration::from_secs(3);

#[test]
fn a_runaway_job_is_stopped_within_seconds_and_nothing_is_emptied_or_dropped() {
    let (world, [farm, artist, reader, ..]) = cluster();
    let job = farm.run(async |it| it.mkdir("job").await.and(it.stat("job").await)).unwrap().ino;
    let history = farm.node.history().clone();
    farm.computer.run(async move { history.order(Order::Quota(job, Some(LIMIT_BYTES))).await }).unwrap();
    artist.save("job/scene", "good");
    let runaway = farm.run(async |it| it.create("job/frames", flags(AccessMode::WriteOnly)).await);
    let (runaway, mut accepted_bytes) = (Rc::new(runaway.unwrap()), 0);
    let mut write_for = |span: Duration| {
        for _ in 0..span.as_secs() * 4 {
            farm.on(&runaway, async move |it| it.write(accepted_bytes, vec![7; FRAME_BYTES as usize]).await)?;
            accepted_bytes += FRAME_BYTES;
            world.run_for(Duration::from_millis(250));
        }
        Ok(())
    };

    assert_eq!(write_for(NOTICE_TIME_MAX), Ok(()));
    let emptying = OpenFlags { truncate: true, ..flags(AccessMode::WriteOnly) };
    for path in ["job/scene", "job/new"] {
        assert_eq!(artist.run(async move |it| it.create(path, emptying).await.err()), Some(Error::OverQuota));
    }
    assert_eq!(reader.on(&reader.open("job/scene"), async |it| it.read(0, 9).await).unwrap(), b"good");
    artist.save("elsewhere", "fine");

    assert_eq!(write_for(Quotas::OPEN_FILE_GRACE), Err(Error::OverQuota));
    farm.on(&runaway, async |it| it.fsync().await).unwrap();
    assert_eq!(reader.run(async |it| it.stat("job/frames").await).unwrap().size, accepted_bytes);

    artist.run(async |it| it.unlink("job/frames").await).unwrap();
    world.run_for(NOTICE_TIME_MAX);
    artist.save("job/scene", "better");
}
