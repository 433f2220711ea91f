//! A program that follows a log on its writer's machine must not make each append wait out the grace for padding.

use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::Settings;
use larkfs_vfs::{AccessMode, OpenFlags};
use larkfs_world::Computer;

use crate::cluster::{cluster_on, flags};
use crate::steps::start;

/// It looks twice between two appends, and once more at each instant of the next. Another machine appends too.
#[test]
fn a_follower_delays_no_append() {
    let (world, stations) = cluster_on(Settings { is_recent: true, ..Settings::default() }, Computer::system);
    let (here, there) = (&stations[0], &stations[1]);
    there.save("log", [1; 10]);
    let log = OpenFlags { append: true, ..flags(AccessMode::WriteOnly) };
    let [own, other] =
        [here, there].map(|it| Rc::new(it.run(async move |it| it.open("log", log).await.unwrap())));
    let follower = here.open("log");
    for lag in (0..40).map(|step| Duration::from_micros(100 * step)) {
        there.on(&other, async |it| it.write(0, vec![2; 10]).await.and(it.fsync().await).unwrap());
        let (own, late) = (own.clone(), follower.clone());
        let appended = start(here, async move { own.write(0, vec![3; 10]).await.and(own.fsync().await) });
        world.run_for(lag);
        let followed = start(here, async move { late.send(0, 4096).await.map(drop) });
        for _ in 0..2 {
            world.run_for(Duration::from_millis(50));
            here.on(&follower, async |it| it.read(0, 4096).await.unwrap());
        }
        world.run_for(Duration::from_millis(50));
        assert_eq!([appended.0.take(), followed.0.take()], [Some(Ok(())); 2]);
    }
    assert_eq!(here.computer.host().meters().count("mount_growths_delayed"), 0);
}
