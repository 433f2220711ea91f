//! Which saves wait for the kernel of a machine that has their file open.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_fs::{Access, Place, SetAttr};
use larkfs_meta::{Recall, SavedFile, Serial, Token};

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

#[test]
fn a_notice_brings_the_size_with_this_machines_own_appends() {
    let (_world, ws) = cluster(1, 5);
    let ino = ws[0].save(Ino::ROOT, "log", "".into());
    let [here, there] = [3, 4].map(|it| (&ws[it], ws[it].open(ino, Access::Write)));
    here.0.write(here.1, Place::End, "unsaved").unwrap();
    for size in [12, 17] {
        there.0.write(there.1, Place::End, "saved").and(there.0.fsync(there.1)).unwrap();
        assert_eq!(here.0.kernel.known_by_notice.take().map(|it| it.size), Some(size));
    }
}

/// Nothing would lower the kernel's size again.
#[test]
fn a_notice_that_a_truncation_has_overtaken_is_not_believed() {
    let (_world, ws) = cluster(1, 5);
    let (writer, reader) = (&ws[3], &ws[4]);
    let ino = writer.save(Ino::ROOT, "log", "".into());
    let (_read, written) = (reader.open(ino, Access::Read), writer.open(ino, Access::Write));
    writer.write(written, Place::End, "line").and(writer.fsync(written)).unwrap();
    let attr = reader.kernel.known_by_notice.take().unwrap();
    writer
        .run(async move |fs| fs.setattr(ino, SetAttr { size: Some(0), ..SetAttr::default() }).await)
        .unwrap();

    let late = Recall {
        shard: ino.shard(),
        serial: Serial::default(),
        tokens: vec![Token::Size(ino)],
        size: attr.size,
        is_truncation: false,
        moved_to: None,
        saved: Some(SavedFile { attr, own_changes: Vec::new() }),
    };
    let (rpc, holder) = (writer.node.view().rpc().clone(), reader.node.view().me());
    writer.computer.run(async move { rpc.call_urgently(holder, &late, NOTICE_TIME).await.unwrap() });
    assert_eq!(reader.kernel.known_by_notice.take(), None);
}
