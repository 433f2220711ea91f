//! N608. A file that was made with `O_TMPFILE` is an orphan at first, and must not pass for one once it has a name.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{Access, Kind, Place};

use crate::cluster::{Shorthand, Workstation, cluster, new};

const ROUNDS_OF_REAPING: Duration = Duration::from_secs(5);

fn save_unnamed_as_scene(ws: &Workstation, unnamed_for: Duration) -> Ino {
    let host = ws.computer.host();
    ws.run(async move |fs| {
        let (ino, handle) = fs.create_unnamed(Ino::ROOT, new(Kind::File), Access::Write).await.unwrap();
        fs.put(handle, Place::At(0), Bytes::from("scene")).await.unwrap();
        host.sleep(unnamed_for).await;
        fs.link(ino, Ino::ROOT, b"scene").await.unwrap();
        fs.flush(handle, None).await.unwrap();
        fs.release(handle);
        fs.getattr(ino).await.unwrap().ino
    })
}

#[test]
fn a_file_that_has_got_a_name_is_kept_for_whoever_opens_it() {
    for (unnamed_for, opened_after) in [(200, 100), (200, 900), (200, 3000), (1200, 100), (1200, 3000)] {
        for reader in [1, 3] {
            let (world, ws) = cluster(7, 5);
            let ino = save_unnamed_as_scene(&ws[1], Duration::from_millis(unnamed_for));
            ws[reader].run(async move |fs| fs.getattr(ino).await).unwrap();
            world.run_for(Duration::from_millis(opened_after));
            let handle = ws[reader].open(ino, Access::Read);
            ws[2].save(Ino::ROOT, "next", "next".into());
            ws[2].rename("next", "scene").unwrap();
            world.run_for(ROUNDS_OF_REAPING);
            let read = ws[reader]
                .run(async move |fs| Ok::<_, larkfs_fs::Error>(fs.read(handle, 0, 9).await?.to_bytes()));
            assert_eq!(read, Ok("scene".into()), "{unnamed_for} {opened_after} {reader}");

            ws[reader].release(handle);
            world.run_for(ROUNDS_OF_REAPING);
            assert!(ws[4].run(async move |fs| fs.getattr(ino).await).is_err(), "it was never deleted");
        }
    }
}
