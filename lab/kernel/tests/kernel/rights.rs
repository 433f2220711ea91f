//! A call is judged by the latest rights, whichever answer brings them to the kernel.

use std::time::Duration;

use larkfs_vfs::{AttrChange, Time};

use crate::cluster::{ARTIST, mode};
use crate::steps::{Scene, at_each_step, start};

/// N183. The answer to the `utime` has the new mode, and a later version than the check has found.
#[test]
fn a_check_waits_for_rights_that_a_later_answer_brings() {
    let touch = AttrChange { atime: Some(Time::Now), mtime: Some(Time::Now), ..AttrChange::default() };
    for (old, new) in [(0o755, 0o700), (0o700, 0o755)] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            scene.make_directories(&[]);
            let [toucher, lister] = [scene.program.clone(), here.linux.program(ARTIST)]
                .map(|it| scene.finish(start(here, async move { it.chdir(path).await.unwrap() })));
            there.run(async move |it| it.set_attr(path, mode(old)).await.unwrap());
            here.run(async move |it| it.stat(path).await.unwrap());
            there.run(async move |it| it.set_attr(path, mode(new)).await.unwrap());
            let errand = here.linux.stop_refreshers();
            let listed = start(here, async move { lister.list("").await.is_ok() });
            assert!(world.run_until(Duration::from_millis(100), || errand.is_reached()));
            let (stop, touched) = scene.stop(async move |_| toucher.set_attr("", touch).await.unwrap());
            drop(errand);
            scene.returns(&listed);
            drop(stop);
            scene.finish(touched);
            assert_eq!(scene.finish(listed), new == 0o755, "by mode {new:o}");
        });
    }
}
