//! Which saves wait for the kernel of a machine that has their file open.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_fs::{Access, Place};

use crate::cluster::cluster;

const NOTICE_TIME: Duration = Duration::from_millis(500);

/// Bytes that are read without a token may be lent to the kernel, and only a notice waits until they have gone.
#[test]
fn an_overwrite_waits_only_for_a_machine_that_has_read_since_the_last() {
    let (world, ws) = cluster(1, 5);
    let (writer, reader) = (&ws[3], &ws[4]);
    let ino = writer.save(Ino::ROOT, "table", "old".into());
    let (read, written) = (reader.open(ino, Access::Read), writer.open(ino, Access::Write));
    reader.kernel.growing_time.set(Some(NOTICE_TIME));
    let waits = || {
        let began = world.now();
        writer.write(written, Place::At(0), "new").and(writer.fsync(written)).unwrap();
        world.now() - began >= NOTICE_TIME
    };
    assert_eq!([waits(), waits()], [true, false]);
    assert_eq!(reader.run(async move |fs| fs.read_pages(read, 0, 3).await).unwrap().to_bytes(), "new");
    assert_eq!([waits(), waits()], [true, false]);
}
