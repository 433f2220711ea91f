//! A recall that is answered slowly is sent again and again. That must not make the holder slower still (H23).

use std::time::Duration;

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_fs::{Access, Place};

use crate::cluster::{Shorthand, cluster};

const FILES: u32 = 100;
const ROUNDS: u32 = 4;
const NOTICE_TIME: Duration = Duration::from_millis(50);

#[test]
fn a_holder_that_is_behind_with_its_notices_keeps_its_lease() {
    let (_world, ws) = cluster(1, 5);
    let (writer, reader) = (&ws[3], &ws[4]);
    let handles = Vec::from_iter((0..FILES).map(|number| {
        let ino = writer.save(Ino::ROOT, &number.to_string(), "old".into());
        reader.open(ino, Access::Read);
        writer.open(ino, Access::Write)
    }));
    let lease = || reader.node.view().lease().map(|it| it.id);
    let (first_lease, began) = (lease(), writer.computer.host().now());

    reader.kernel.growing_time.set(Some(NOTICE_TIME));
    writer.run(async move |fs| {
        let append = async |handle| {
            for _ in 0..ROUNDS {
                fs.put(handle, Place::End, "new".into()).await.unwrap();
                fs.fsync(handle).await.unwrap();
            }
        };
        join_all(handles.into_iter().map(append)).await;
    });
    let (took, work) = (writer.computer.host().now() - began, NOTICE_TIME * FILES * ROUNDS);
    assert_eq!(lease(), first_lease);
    assert!((work..work * 3 / 2).contains(&took), "notices that need {work:?} took {took:?}");
}
