//! A restore in place takes many steps, and the node that both asks for it and manages the file dies between two.

use larkfs_base::{Epoch, Ino, MIB};
use larkfs_fs::{Access, Error, Place};
use larkfs_history::History;
use larkfs_map::Order;

use crate::cleaning::on;
use crate::history::take;
use crate::shorthand::Shorthand;
use crate::studio::{Studio, contents, empty_file, seconds};

const OLD_BYTES: u64 = 200_000;

struct Interrupted {
    studio: Studio,
    survivor: usize,
    ino: Ino,
    snapshot: Epoch,
}

impl Interrupted {
    fn midway() -> Interrupted {
        let studio = Studio::up(4, 6);
        let manager = studio.index_of(studio.map(0).shard(Ino::ROOT.shard()).unwrap().replicas[0].node);
        let survivor = (manager + 1) % 6;
        let ino = on(&studio, survivor, async |client| {
            let (made, file) = client.create(Ino::ROOT, b"scene", empty_file(), Access::Write).await.unwrap();
            for part in 0..OLD_BYTES / 100 {
                client.put(file, Place::At(part * 1000), contents("scene", 100)).await.unwrap();
            }
            client.fsync(file).await.unwrap();
            client.release(file);
            made.ino
        });
        assert_eq!(ino.shard(), Ino::ROOT.shard());
        let snapshot = take(&studio, survivor);
        on(&studio, survivor, async move |client| {
            let file = client.open_emptied(ino).await.unwrap();
            client.put_now(file, Place::At(0), contents("spoilt", MIB)).await.unwrap();
            client.release(file);
        });
        let history = studio.node(manager).history().clone();
        let _never_ready = studio.computers[manager].spawn(async move {
            history.revert(snapshot, &history.version(Epoch::END, ino).await?.unwrap().attr).await
        });
        let scene = Interrupted { studio, survivor, ino, snapshot };
        while scene.stored_bytes() == MIB as u64 {}
        assert_ne!(scene.stored_bytes(), OLD_BYTES, "it is over already");
        scene.studio.lose_power(manager);
        scene
    }

    fn ask<T: 'static>(&self, question: impl AsyncFnOnce(History, Ino) -> T + 'static) -> T {
        let history = self.studio.node(self.survivor).history().clone();
        self.studio.finish(self.studio.computers[self.survivor].spawn(question(history, self.ino)))
    }

    fn stored_bytes(&self) -> u64 {
        self.ask(async |history, ino| {
            history.version(Epoch::END, ino).await.unwrap().unwrap().attr.stored_bytes
        })
    }

    fn read(&self, snapshot: Epoch) -> Vec<u8> {
        self.ask(async move |history, ino| {
            let size = history.version(snapshot, ino).await.unwrap().unwrap().attr.size;
            history.read(snapshot, ino, 0..size).await.unwrap()
        })
    }

    fn publish(&self) -> Result<(), Error> {
        self.studio.save(self.survivor, "published", 10);
        on(&self.studio, self.survivor, async |client| {
            client.mv(Ino::ROOT, b"scene", Ino::ROOT, b"published", true).await
        })
    }
}

#[test]
fn the_next_manager_finishes_it() {
    let scene = Interrupted::midway();
    scene.studio.run_for(seconds(20.0));
    assert!(scene.read(Epoch::END) == scene.read(scene.snapshot), "it is restored only in part");
    assert_eq!(scene.publish(), Ok(()));
}

#[test]
fn the_file_replaces_no_other_if_its_snapshot_has_gone_by_then() {
    let scene = Interrupted::midway();
    let order = Order::Drop(vec![scene.snapshot]);
    scene.ask(async move |history, _| history.order(order).await).unwrap();
    scene.studio.run_for(seconds(20.0));
    assert_ne!(scene.stored_bytes(), OLD_BYTES, "it was finished first");
    assert_eq!(scene.publish(), Err(Error::WritesLost));
}
