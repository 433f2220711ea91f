//! The operator's commands beside a manager that has been replaced, and has not heard of it.

use larkfs_base::Ino;
use larkfs_fs::{Kind, NewInode};
use larkfs_operator::{Operator, Place};

use crate::shorthand::Shorthand;
use crate::studio::{Studio, empty_file, seconds};

const NODES: usize = 10;

/// The old manager keeps its lease, but cannot reach its shard's other replicas. The operator's node reaches everybody,
/// and remembers the old manager.
struct Scene {
    studio: Studio,
    /// A directory in that shard. Under the new manager, one file was made in it and stayed, and one was moved to the root.
    dir: Ino,
    old: usize,
    asker: usize,
}

impl Scene {
    fn new() -> Scene {
        let studio = Studio::up(1, NODES);
        let (seats, map) = (studio.seats(0), studio.map(0));
        let replicas_of = |ino: Ino| -> Vec<usize> {
            map.shard(ino.shard()).unwrap().replicas.iter().map(|it| studio.index_of(it.node)).collect()
        };
        let make = |number: usize| {
            let client = studio.node(number % NODES).fs();
            studio.finish(studio.computers[number % NODES].spawn(async move {
                let directory = NewInode { kind: Kind::Directory, ..empty_file() };
                client.make(Ino::ROOT, number.to_string().as_bytes(), directory).await.unwrap().ino
            }))
        };
        let fits = |&dir: &Ino| {
            let replicas = replicas_of(dir);
            let seats_cut = replicas.iter().filter(|it| seats.contains(it)).count();
            replicas[0] != replicas_of(Ino::ROOT)[0] && !seats.contains(&replicas[0]) && seats_cut <= 2
        };
        let dir = (0..200).map(make).find(fits).expect("no shard has such replicas");
        let replicas = replicas_of(dir);
        let asker = (0..NODES).find(|it| !replicas.contains(it)).unwrap();
        let scene = Scene { studio, dir, old: replicas[0], asker };
        assert!(scene.old_manager_answers());

        let (studio, artist) = (&scene.studio, replicas[1]);
        studio.run_for(seconds(10.0));
        replicas[1..]
            .iter()
            .for_each(|&it| studio.world.cut(&studio.computers[scene.old], &studio.computers[it]));
        studio.run_for(seconds(1.0));
        let (client, managed) = (studio.node(artist).fs(), scene.shards_of_old_manager());
        studio.finish(studio.computers[artist].spawn(async move {
            for name in [b"stays", b"moves"] {
                client.make(dir, name, empty_file()).await.unwrap();
            }
            client.mv(dir, b"moves", Ino::ROOT, b"moved", false).await.unwrap();
        }));
        studio.run_for(seconds(3.0));
        assert_eq!(scene.shards_of_old_manager(), managed, "the old manager has heard of its successor");
        scene
    }

    fn ask<T: 'static>(&self, ask: impl AsyncFnOnce(Operator) -> T + 'static) -> T {
        let operator = self.studio.node(self.asker).operator().clone();
        self.studio.finish(self.studio.computers[self.asker].spawn(async move { ask(operator).await }))
    }

    fn old_manager_answers(&self) -> bool {
        let dir = self.dir;
        let manager = self.ask(async move |operator| operator.locate(dir).await).unwrap().manager;
        manager.starts_with(&format!("ws{} ", self.old))
    }

    fn shards_of_old_manager(&self) -> u32 {
        self.studio.node(self.old).view().report().shards_managed
    }
}

#[test]
fn no_name_of_a_file_that_is_newer_than_it_is_called_dangling_or_removed() {
    let scene = Scene::new();
    let root = Place { dir: Ino::ROOT, after: None };
    assert_eq!(scene.ask(async |operator| operator.remove_dangling(root).await).unwrap().findings, []);
    scene.studio.assert_holds(scene.asker, "moved", 0);
}

#[test]
fn fsck_sees_the_names_that_are_newer_than_it() {
    let scene = Scene::new();
    let place = Place { dir: scene.dir, after: None };
    assert_eq!(scene.ask(async |operator| operator.check(place).await).unwrap().names, 1);
}

#[test]
fn where_names_its_successor() {
    assert!(!Scene::new().old_manager_answers());
}

/// Only the successor would know of a newer loss. A manager that is made to find out that it has one steps down.
#[test]
fn its_word_is_not_taken_that_nothing_is_lost() {
    let commands: [fn(&Scene) -> u64; 2] = [
        |scene| {
            scene.ask(async |operator| {
                operator.harmed(Some(operator.harmed(None).await.next)).await.shards_silent
            })
        },
        |scene| scene.ask(async |operator| operator.accept_losses().await.shards_pending),
    ];
    for (number, command) in commands.into_iter().enumerate() {
        let scene = Scene::new();
        let managed = scene.shards_of_old_manager();
        assert_eq!(command(&scene), 0);
        scene.studio.run_for(seconds(1.0));
        assert!(scene.shards_of_old_manager() < managed, "command {number}");
    }
}

/// What it sends still arrives, so the requests of its transactions would hold up other shards for as long as the fault lasts.
#[test]
fn an_idle_manager_that_hears_nobody_ends_its_terms_soon_after_its_lease() {
    let studio = Studio::up(1, 6);
    studio.run_for(seconds(10.0));
    let deaf = (1..6).find(|index| !studio.seats(0).contains(index)).unwrap();
    let (computer, meters) = (&studio.computers[deaf], studio.computers[deaf].host());
    let step_downs = || meters.meters().read().counters.get("replica_step_downs").copied().unwrap_or(0);
    let (managed, before) = (studio.node(deaf).view().report().shards_managed, step_downs());
    assert!(managed > 0);
    (0..6).filter(|&it| it != deaf).for_each(|it| studio.world.cut_one_way(&studio.computers[it], computer));
    studio.run_for(seconds(4.5));
    assert_eq!(step_downs() - before, u64::from(managed));
}
