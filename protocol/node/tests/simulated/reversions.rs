//! A restore in place takes many steps, and a save or the death of its manager comes between two.

use larkfs_base::{Epoch, Ino, MIB};
use larkfs_fs::{Access, Error, Handle, Place};
use larkfs_history::History;
use larkfs_map::Order;
use larkfs_meta::{Name, Refusal};

use crate::cleaning::on;
use crate::history::take;
use crate::shorthand::Shorthand;
use crate::studio::{Studio, contents, empty_file, seconds};

const OLD_BYTES: u64 = 200_000;

struct Scene {
    studio: Studio,
    /// It also asks for the restore.
    manager: usize,
    survivor: usize,
    ino: Ino,
    snapshot: Epoch,
}

async fn revert(history: History, snapshot: Epoch, ino: Ino) -> larkfs_history::Result<()> {
    history.revert(snapshot, &history.version(Epoch::END, ino).await?.unwrap().attr).await
}

impl Scene {
    fn spoilt() -> Scene {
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
        Scene { studio, manager, survivor, ino, snapshot }
    }

    fn midway() -> Scene {
        let scene @ Scene { manager, ino, snapshot, .. } = Scene::spoilt();
        let history = scene.studio.node(manager).history().clone();
        let _never_awaited = scene.studio.computers[manager].spawn(revert(history, snapshot, ino));
        while scene.stored_bytes() == MIB as u64 {}
        assert_ne!(scene.stored_bytes(), OLD_BYTES, "it is over already");
        scene
    }

    fn interrupted() -> Scene {
        let scene = Scene::midway();
        scene.studio.lose_power(scene.manager);
        scene
    }

    fn assert_that_a_save_follows_it(&self) {
        let ino = self.ino;
        on(&self.studio, self.survivor, async move |client| {
            let file = client.open(ino, Access::Write).await.unwrap();
            client.put_now(file, Place::At(0), "saved".into()).await.unwrap();
            client.release(file);
        });
        self.studio.run_for(seconds(20.0));
        let expected = [b"saved", &self.read(self.snapshot)[5..]].concat();
        assert!(self.read(Epoch::END) == expected, "it is a mix");
        assert_eq!(self.publish(), Ok(()));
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

    fn saver(&self) -> usize {
        (self.survivor + 1) % 6
    }

    fn save_half(&self) -> Handle {
        let ino = self.ino;
        on(&self.studio, self.saver(), async move |client| {
            let file = client.open_emptied(ino).await.unwrap();
            client.put(file, Place::At(0), "half".into()).await.unwrap();
            client.fsync(file).await.unwrap();
            file
        })
    }

    fn save(&self, file: Handle, place: Place) -> Result<(), Error> {
        on(&self.studio, self.saver(), async move |client| {
            client.put(file, place, "rest".into()).await?;
            client.fsync(file).await
        })
    }

    fn restore(&self) -> larkfs_history::Result<()> {
        let snapshot = self.snapshot;
        self.ask(async move |history, ino| revert(history, snapshot, ino).await)
    }

    fn while_saver_is_away(&self, action: impl FnOnce()) {
        self.studio.computers[self.saver()].pause();
        self.studio.run_for(seconds(5.0));
        action();
        self.studio.computers[self.saver()].resume();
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
    let scene = Scene::interrupted();
    scene.studio.run_for(seconds(20.0));
    assert!(scene.read(Epoch::END) == scene.read(scene.snapshot), "it is restored only in part");
    assert_eq!(scene.publish(), Ok(()));
}

#[test]
fn the_file_replaces_no_other_if_its_snapshot_has_gone_by_then() {
    let scene = Scene::interrupted();
    let order = Order::Drop(vec![scene.snapshot]);
    scene.ask(async move |history, _| history.order(order).await).unwrap();
    scene.studio.run_for(seconds(20.0));
    assert_ne!(scene.stored_bytes(), OLD_BYTES, "it was finished first");
    assert_eq!(scene.publish(), Err(Error::WritesLost));
}

/// J6.
#[test]
fn a_save_waits_for_its_end() {
    Scene::midway().assert_that_a_save_follows_it();
}

#[test]
fn a_save_waits_for_the_next_manager_to_finish_it() {
    Scene::interrupted().assert_that_a_save_follows_it();
}

/// N739.
#[test]
fn it_does_not_begin_amid_a_save() {
    let scene @ Scene { survivor, ino, snapshot, .. } = Scene::spoilt();
    let file = on(&scene.studio, survivor, async move |client| {
        let file = client.open_emptied(ino).await.unwrap();
        client.put(file, Place::At(0), "half".into()).await.unwrap();
        file
    });
    scene.studio.run_for(seconds(5.0));
    let restore = || scene.ask(async move |history, ino| revert(history, snapshot, ino).await);
    assert_eq!(restore(), Err(Refusal::HasWriters.into()));
    assert_eq!(scene.read(Epoch::END), b"half");
    on(&scene.studio, survivor, async move |client| client.fsync(file).await.unwrap());
    assert_eq!(restore(), Err(Refusal::HasWriters.into()));
    on(&scene.studio, survivor, async move |client| client.release(file));
    assert_eq!(restore(), Ok(()));
}

/// N843.
#[test]
fn a_save_that_it_has_passed_over_cannot_go_on() {
    let scene = Scene::spoilt();
    let file = scene.save_half();
    scene.while_saver_is_away(|| scene.restore().unwrap());
    assert_eq!(scene.save(file, Place::At(4)), Err(Error::WritesLost));
    assert!(scene.read(Epoch::END) == scene.read(scene.snapshot), "it is a mix");
    assert_eq!(scene.publish(), Ok(()));
}

#[test]
fn nor_can_one_whose_file_has_lost_its_name_to_a_restore() {
    let scene = Scene::spoilt();
    let file = scene.save_half();
    let spare = on(&scene.studio, scene.survivor, async |client| {
        let (made, file) = client.create(Ino::ROOT, b"spare", empty_file(), Access::Write).await.unwrap();
        client.release(file);
        made.ino
    });
    scene.while_saver_is_away(|| {
        let names = [(Name::new(b"spare").unwrap(), spare), (Name::new(b"scene").unwrap(), scene.ino)];
        scene.ask(async move |history, _| history.exchange(Ino::ROOT, names).await).unwrap()
    });
    assert_eq!(scene.save(file, Place::At(4)), Err(Error::WritesLost));
}

#[test]
fn a_new_save_works_beside_the_descriptor_that_it_has_passed_over() {
    let scene = Scene::spoilt();
    let old = scene.save_half();
    scene.while_saver_is_away(|| scene.restore().unwrap());
    let new = scene.save_half();
    scene.while_saver_is_away(|| {});
    assert_eq!(scene.save(old, Place::At(0)), Err(Error::WritesLost));
    assert_eq!(scene.save(new, Place::At(4)), Ok(()));
    assert_eq!(scene.read(Epoch::END), b"halfrest");
}

#[test]
fn an_absent_appender_goes_on_after_it() {
    let scene @ Scene { ino, .. } = Scene::spoilt();
    let log =
        on(&scene.studio, scene.saver(), async move |client| client.open(ino, Access::Write).await.unwrap());
    scene.save(log, Place::End).unwrap();
    scene.while_saver_is_away(|| scene.restore().unwrap());
    assert_eq!(scene.save(log, Place::End), Ok(()));
}

/// The restore waits for another absent node, and has not asked the saver's, which returns meanwhile.
#[test]
fn it_gives_way_to_a_saver_that_returns_before_its_first_step() {
    let scene @ Scene { survivor, ino, snapshot, .. } = Scene::spoilt();
    let (studio, file, onlooker) = (&scene.studio, scene.save_half(), (scene.saver() + 1) % 6);
    studio.computers[scene.saver()].pause();
    studio.run_for(seconds(5.0));
    on(studio, onlooker, async move |client| client.getattr(ino).await.unwrap());
    studio.computers[onlooker].pause();
    let history = studio.node(survivor).history().clone();
    let restore = studio.computers[survivor].spawn(revert(history, snapshot, ino));
    studio.run_for(seconds(0.1));
    studio.computers[scene.saver()].resume();
    on(studio, scene.saver(), async move |client| {
        client.release(client.open(ino, Access::Write).await.unwrap())
    });
    assert_eq!(studio.finish(restore), Err(Refusal::HasWriters.into()));
    assert_eq!(scene.save(file, Place::At(4)), Ok(()));
}
