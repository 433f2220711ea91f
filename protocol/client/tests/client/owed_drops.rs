//! A lock is not given up while another node's mapping still shows what its holder has stored over (L39).

use std::future::ready;
use std::time::Duration;

use futures::join;
use larkfs_base::{Ino, Instant};
use larkfs_client::{Access, Client, Handle, Lock, LockFamily, LockOwner};

use crate::cluster::{Workstation, cluster};

const OWNER: LockOwner = LockOwner { family: LockFamily::Flock, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: 1 };
const HOLDER: u32 = 100;
/// Longer than a write-back is held for other nodes' pages, and than the background waits before it asks for them.
const SLOW_DROP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Ending {
    Unlock,
    Downgrade,
    UnmapAndUnlock,
    Exit,
}

/// As the mount writes back a page of a mapping whose descriptor has been closed, while a drop waits for that page.
async fn store(fs: &Client, ino: Ino, mapped: Handle, now: Instant) {
    fs.expect_unattended_stores(ino);
    fs.write_stores(mapped, 0, Some("0".into()), "1".into()).await.unwrap();
    fs.save_stores(ino, ready(now)).await;
}

fn map(node: &Workstation, ino: Ino) -> Handle {
    let mapped = node.run(async move |fs| fs.by(HOLDER).open(ino, Access::Write).await).unwrap();
    let page = node.run(async move |fs| fs.fill_pages(mapped, 0, 4096).await).unwrap();
    node.kernel.kept.borrow_mut().pages.insert((ino, 0), page.to_bytes());
    mapped
}

#[test]
fn the_next_holder_has_no_old_page_however_slow_it_is_to_drop() {
    for ending in [Ending::Unlock, Ending::Downgrade, Ending::UnmapAndUnlock, Ending::Exit] {
        let (world, ws) = cluster(1, 5);
        let [lock_file, ino] = ["lock", "count"].map(|name| ws[0].save(Ino::ROOT, name, "0".into()));
        let [(locked, mapped), (wanted, _)] =
            [&ws[3], &ws[4]].map(|node| (node.open(lock_file, Access::Write), map(node, ino)));
        ws[3].run(async move |fs| fs.by(HOLDER).lock(locked, WHOLE, false).await).unwrap();

        ws[4].kernel.forgetting_time.set(SLOW_DROP);
        let (fs, kept) = (ws[4].node.client(), ws[4].kernel.kept.clone());
        let old_pages = ws[4].computer.spawn(async move {
            fs.lock(wanted, Lock { exclusive: false, ..WHOLE }, true).await.unwrap();
            kept.borrow().pages.len()
        });
        let host = ws[3].computer.host();
        ws[3].run(async move |fs| {
            let fs = fs.by(HOLDER);
            store(&fs, ino, mapped, host.now()).await;
            if matches!(ending, Ending::UnmapAndUnlock | Ending::Exit) {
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
        node.run(async move |fs| fs.by(HOLDER).lock(locked, WHOLE, false).await).unwrap();
        (node, locked, wanted, map(node, ino))
    });
    let outcomes = holders.map(|(node, locked, wanted, mapped)| {
        node.kernel.forgetting_time.set(SLOW_DROP);
        let (fs, host) = (node.node.client().by(HOLDER), node.computer.host());
        node.computer.spawn(async move {
            store(&fs, ino, mapped, host.now()).await;
            join!(fs.unlock(locked, OWNER, WHOLE.range), fs.lock(wanted, WHOLE, true))
        })
    });
    world.run_for(SLOW_DROP * 5);
    assert_eq!(outcomes.map(|it| it.take()), [Some((Ok(()), Ok(()))); 2]);
}

#[test]
fn a_debt_that_no_program_waits_for_is_settled_in_the_background() {
    let (world, ws) = cluster(3, 5);
    let [lock_file, ino] = ["lock", "count"].map(|name| ws[0].save(Ino::ROOT, name, "0".into()));
    let (locked, mapped) = (ws[4].open(lock_file, Access::Write), map(&ws[4], ino));
    ws[4].run(async move |fs| {
        fs.by(HOLDER).lock(locked, WHOLE, false).await.unwrap();
        fs.expect_unattended_stores(ino);
        fs.write_stores(mapped, 0, Some("0".into()), "1".into()).await.unwrap();
        fs.release(mapped);
    });
    world.run_for(Duration::from_secs(5));
    let before = ws[4].count("client_submits");
    ws[4].run(async move |fs| fs.by(HOLDER).unlock(locked, OWNER, WHOLE.range).await).unwrap();
    assert_eq!(ws[4].count("client_submits") - before, 1);
}
