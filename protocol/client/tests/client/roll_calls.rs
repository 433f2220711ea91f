//! A new manager's roll call waits for a reader's pages to be dropped, and the kernel drops none that is being filled.
//! So nothing that a fill waits for may wait for the roll call.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_client::{Access, Handle, Lock, LockFamily, LockOwner};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Workstation, cluster};

const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: 1 };
const SAVER: usize = 2;
const MANAGER: usize = 3;
const OTHER: usize = 4;
const READER: usize = 5;

/// `SAVER` manages the directory `elsewhere`. `MANAGER` manages `dir`, and `pack` in it.
struct Studio {
    world: World,
    ws: Vec<Workstation>,
    elsewhere: Ino,
    dir: Ino,
    pack: Ino,
}

impl Studio {
    fn new(seed: u64) -> Studio {
        let (world, ws) = cluster(seed, 7);
        let (elsewhere, dir) = (ws[SAVER].mkdir(Ino::ROOT, "a"), ws[MANAGER].mkdir(Ino::ROOT, "b"));
        let pack = ws[MANAGER].save(dir, "pack", "old".into());
        Studio { world, ws, elsewhere, dir, pack }
    }

    fn map_pack(&self) -> Handle {
        let mapped = self.ws[READER].open(self.pack, Access::Read);
        self.ws[READER].run(async move |fs| fs.fill_pages(mapped, 0, 3).await).unwrap();
        mapped
    }

    /// Answers the fill that the reader's kernel has begun, while another node saves in the same shard.
    #[track_caller]
    fn fill_beside_a_save(&self, mapped: Handle) {
        let (reader, saver, pack) = (&self.ws[READER], &self.ws[SAVER], self.pack);
        let lease = || reader.node.view().lease().map(|it| it.id);
        let (fs, fills, first_lease) = (reader.node.client(), reader.kernel.fills.clone(), lease());
        let fill = reader.computer.spawn(async move {
            let filled = fs.fill_pages(mapped, 0, 3).await;
            fills.end(pack);
            filled.unwrap().to_bytes()
        });
        let began = saver.computer.host().now();
        saver.save(self.dir, "scene", "new".into());
        let took = saver.computer.host().now() - began;
        assert!(took < LEASE_ENDS, "a save took {took:?}");
        self.world.run_for(LEASE_ENDS);
        assert_eq!((fill.take(), lease()), (Some("old".into()), first_lease));
    }
}

#[test]
fn a_fill_behind_a_strike_off_holds_up_no_roll_call() {
    for seed in 0..4 {
        let studio = Studio::new(seed);
        let Studio { world, ws, .. } = &studio;
        let lock_file = ws[SAVER].save(studio.elsewhere, "lock", Bytes::new());
        let [held, next] = [OTHER, READER].map(|index| ws[index].open(lock_file, Access::Write));
        ws[OTHER].run(async move |fs| fs.lock(held, WHOLE, false).await).unwrap();
        world.isolate(&ws[OTHER].computer);
        ws[SAVER].contest_lock(lock_file, OWNER.family);
        world.heal();
        world.run_for(LEASE_ENDS);
        let mapped = studio.map_pack();

        world.isolate(&ws[MANAGER].computer);
        ws[READER].kernel.fills.begin(studio.pack);
        ws[READER].run(async move |fs| fs.lock(next, WHOLE, true).await).unwrap();
        studio.fill_beside_a_save(mapped);
    }
}

#[test]
fn nor_does_a_fill_behind_an_intent_whose_answer_was_lost() {
    for seed in 0..4 {
        let studio = Studio::new(seed);
        let Studio { world, ws, elsewhere, pack, .. } = &studio;
        let (mapped, elsewhere, pack) = (studio.map_pack(), *elsewhere, *pack);
        // The coordinator then has a connection to the file's manager.
        ws[OTHER].run(async move |fs| fs.link(pack, elsewhere, b"first").await).unwrap();
        world.run_for(Duration::from_millis(100));

        world.cut_one_way(&ws[MANAGER].computer, &ws[SAVER].computer);
        let fs = ws[OTHER].node.client();
        let link = ws[OTHER].computer.spawn(async move { fs.link(pack, elsewhere, b"second").await });
        world.run_for(Duration::from_millis(100));
        world.isolate(&ws[MANAGER].computer);
        ws[READER].kernel.fills.begin(pack);
        studio.fill_beside_a_save(mapped);
        assert_eq!(link.take().unwrap().unwrap().stat.attr.nlink, 3);
    }
}
