//! A lock is not given up while another node's mapping still shows what its holder has stored over (L39).

use std::time::Duration;

use futures::join;
use larkfs_base::Ino;
use larkfs_fs::{Access, Handle, Lock, LockFamily, LockOwner};

use crate::cluster::{Workstation, cluster};

const OWNER: LockOwner = LockOwner { family: LockFamily::Flock, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: 1 };
const HOLDER: u32 = 100;
const SLOW_DROP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Ending {
    Unlock,
    Downgrade,
    UnmapAndUnlock,
    Exit,
}

fn map(node: &Workstation, ino: Ino) -> Handle {
    let mapped = node.run(async move |fs| fs.as_user(HOLDER).open(ino, Access::ReadWrite).await).unwrap();
    node.fill(ino, mapped).unwrap();
    mapped
}

#[test]
fn the_next_holder_has_no_old_page_however_slow_it_is_to_drop() {
    for ending in [Ending::Unlock, Ending::Downgrade, Ending::UnmapAndUnlock, Ending::Exit] {
        let (world, ws) = cluster(1, 5);
        let [lock_file, ino] = ["lock", "count"].map(|name| ws[0].save(Ino::ROOT, name, "0".into()));
        let [(locked, mapped), (wanted, _)] =
            [&ws[3], &ws[4]].map(|node| (node.open(lock_file, Access::Write), map(node, ino)));
        ws[3].run(async move |fs| fs.as_user(HOLDER).lock(locked, WHOLE, false).await).unwrap();

        ws[4].kernel.forgetting_time.set(SLOW_DROP);
        let (fs, kept) = (ws[4].node.fs(), ws[4].kernel.kept.clone());
        let old_pages = ws[4].computer.spawn(async move {
            fs.lock(wanted, Lock { exclusive: false, ..WHOLE }, true).await.unwrap();
            kept.borrow().pages.len()
        });
        ws[3].kernel.store(ino, |bytes| bytes[0] = b'1');
        let kernel = ws[3].kernel.clone();
        ws[3].run(async move |fs| {
            let fs = fs.as_user(HOLDER);
            if matches!(ending, Ending::UnmapAndUnlock | Ending::Exit) {
                kernel.write_back_all().await;
                fs.release(mapped);
            }
            match ending {
                Ending::Downgrade => {
                    fs.lock(locked, Lock { exclusive: false, ..WHOLE }, false).await.unwrap()
                }
                Ending::Exit => fs.release(locked),
                _ => fs.unlock(locked, OWNER, WHOLE.range).await.unwrap(),
            }
        });
        world.run_for(SLOW_DROP * 3);
        assert_eq!(old_pages.take(), Some(0), "{ending:?}");
    }
}

#[test]
fn two_holders_that_wait_for_each_others_drops_and_locks_both_go_on() {
    let (world, ws) = cluster(2, 5);
    let [one, other, ino] = ["one", "other", "count"].map(|name| ws[0].save(Ino::ROOT, name, "0".into()));
    let holders = [(&ws[3], one, other), (&ws[4], other, one)].map(|(node, own, next)| {
        let [locked, wanted] = [own, next].map(|file| node.open(file, Access::Write));
        node.run(async move |fs| fs.as_user(HOLDER).lock(locked, WHOLE, false).await).unwrap();
        (node, locked, wanted, map(node, ino))
    });
    let outcomes = holders.map(|(node, locked, wanted, _)| {
        node.kernel.forgetting_time.set(SLOW_DROP);
        node.kernel.store(ino, |bytes| bytes[0] = b'1');
        let fs = node.node.fs().as_user(HOLDER);
        node.computer
            .spawn(async move { join!(fs.unlock(locked, OWNER, WHOLE.range), fs.lock(wanted, WHOLE, true)) })
    });
    world.run_for(SLOW_DROP * 5);
    assert_eq!(outcomes.map(|it| it.take()), [Some((Ok(()), Ok(()))); 2]);
}
