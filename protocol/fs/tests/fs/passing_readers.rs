//! Readers pass a writer whose recall is slow. They must not be what keeps it from ending.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, KIB, MIB};
use larkfs_fs::{Access, Place};

use crate::cluster::{Shorthand, cluster, noise};

/// Each try to commit the slow node's stores has the quick node save its own, which outdates the next try. And each request for
/// the token has the quick node save, for which the writer must drop its own pages just as its token comes.
#[test]
fn a_reader_that_keeps_storing_starves_no_writer() {
    const SIZE: usize = 12 * MIB;
    for seed in 0..3 {
        let (world, ws) = cluster(seed, 5);
        let (slow, quick, writer) = (&ws[0], &ws[1], &ws[2]);
        let old = noise(0, SIZE);
        let ino = writer.save(Ino::ROOT, "file", old.clone());
        let (_mapped, mapped, written) = (slow.map(ino), quick.map(ino), writer.open(ino, Access::Write));
        slow.kernel.store(ino, |bytes| bytes.iter_mut().step_by(4 * KIB).for_each(|it| *it = !*it));
        slow.kernel.forgetting_time.set(Duration::from_secs(1));
        quick.kernel.forgetting_time.set(Duration::ZERO);

        let (kernel, host) = (quick.kernel.clone(), quick.computer.host());
        quick.computer.host().spawn(async move {
            loop {
                if !kernel.kept.borrow().pages.contains_key(&(ino, 0)) {
                    kernel.fill(ino, mapped).await.unwrap();
                    kernel.store(ino, |bytes| bytes[1] = !bytes[1]);
                }
                host.sleep(Duration::from_micros(200)).await;
            }
        });
        let (fs, is_saved) = (writer.node.fs(), Rc::new(Cell::new(false)));
        let saved = is_saved.clone();
        writer.computer.host().spawn(async move {
            fs.put(written, Place::At(2), noise(1, 1)).await.and(fs.fsync(written).await).unwrap();
            saved.set(true);
        });
        assert!(world.run_until(Duration::from_secs(5), || is_saved.get()), "it starves with seed {seed}");
        let found = ws[3].read_all(ws[3].open(ino, Access::Read));
        assert!((0..SIZE).step_by(4 * KIB).all(|at| found[at] == !old[at]), "stores are lost");
    }
}
