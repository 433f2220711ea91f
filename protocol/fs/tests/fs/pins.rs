//! A version that a node has pinned stays readable, whatever becomes of the file.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, MIB};
use larkfs_fs::{Access, Place};

use crate::cluster::{Workstation, cluster, manager_and_others, noise};

/// Far longer than a dead segment lasts.
const WHILE: Duration = Duration::from_secs(10);

fn deleted(ws: &[&Workstation]) -> u64 {
    ws.iter().map(|it| it.count("cleaner_segments_deleted")).sum()
}

#[test]
fn pinned_pages_outlast_an_overwrite_and_their_manager() {
    for (seed, loses_manager) in [(0, false), (1, true)] {
        let (world, ws) = cluster(seed, 7);
        let (manager, others) = manager_and_others(&ws, Ino::ROOT);
        let (writer, pinner) = (others[0], others[1]);
        let ino = writer.save(Ino::ROOT, "file", noise(0, MIB));
        let pinned = Rc::new(pinner.run(async move |fs| fs.pin_pages(ino, 0..u64::MAX).await.unwrap()));
        if loses_manager {
            manager.computer.kill();
        }
        let handle = writer.open(ino, Access::Write);
        writer.write(handle, Place::At(0), noise(1, MIB)).and(writer.close(handle)).unwrap();
        world.run_for(WHILE);
        let kept = pinned.clone();
        assert_eq!(
            pinner.run(async move |_| kept.read(0, MIB).await.map(|it| it.to_bytes() == noise(0, MIB))),
            Ok(true)
        );

        let alive = Vec::from_iter(ws.iter().filter(|it| it.computer.is_running()));
        let before = deleted(&alive);
        pinned.let_go();
        world.run_for(WHILE);
        assert_eq!(deleted(&alive), before + 1, "the segment stays for ever");
    }
}
