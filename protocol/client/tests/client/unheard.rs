//! A change whose caller is killed can still take effect. Its own machine's kernel must then hear of it (W34).

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_client::{Access, Allocate, Place, Revocation, SetAttr};

use crate::cluster::{cluster, noise};

const OLD: u64 = 100;
const NEW: u64 = 200;
/// Less than either kernel takes to drop its pages.
const KILLED_AFTER: Duration = Duration::from_millis(300);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Call {
    Truncate,
    Allocate,
    SynchronousWrite,
    Write,
    Chown,
}

/// The caller is killed while the kernel of machine `slow` drops the file's pages. The caller's own machine is number 4.
fn kill_in(call: Call, slow: usize) {
    let (world, ws) = cluster(1, 5);
    let ino = ws[0].save(Ino::ROOT, "frame", noise(1, OLD as usize));
    let (handle, host) = (ws[4].open(ino, Access::Write), ws[4].computer.host());
    for reader in [&ws[1], &ws[4]] {
        let handle = reader.open(ino, Access::Read);
        reader.run(async move |fs| fs.fill_pages(handle, 0, 4096).await).unwrap();
    }
    ws[slow].kernel.forgetting_time.set(KILLED_AFTER * 2);
    if call == Call::Chown {
        ws[4].computer.set_link_delay(KILLED_AFTER * 2 / 3);
    }
    ws[4].kernel.renewed.borrow_mut().clear();
    ws[4].run(async move |fs| {
        let (revoke, data) = (Revocation::Nothing, noise(2, NEW as usize));
        let change = async {
            match call {
                Call::Truncate => {
                    fs.setattr(ino, SetAttr { size: Some(NEW), ..SetAttr::default() }).await.map(drop)
                }
                Call::Chown => {
                    fs.setattr(ino, SetAttr { uid: Some(5), ..SetAttr::default() }).await.map(drop)
                }
                Call::Allocate => {
                    fs.fallocate(handle, 0..NEW, Allocate { zero: true, grow: true, revoke }).await
                }
                Call::SynchronousWrite => fs.write_and_save(handle, Place::At(0), data, revoke).await,
                Call::Write => fs.write(handle, Place::At(0), data).await,
            }
        };
        assert!(host.timeout(KILLED_AFTER, change).await.is_err(), "{call:?} has not waited");
    });
    world.run_for(Duration::from_secs(5));

    let attr = ws[2].run(async move |fs| fs.getattr(ino).await).unwrap().attr;
    assert!(attr.size == NEW || attr.uid == 5, "{call:?} has had no effect");
    assert!(ws[4].kernel.renewed.borrow().contains(&ino), "the kernel has not asked after {call:?}");
    // The size of a write that is still buffered comes with the answer to that question.
    if call != Call::Write {
        assert_eq!(ws[4].kernel.grown.borrow().get(&ino), Some(&attr.size), "after {call:?}");
    }
}

#[test]
fn a_kernel_hears_of_a_change_whose_caller_was_killed_before_the_answer() {
    for call in [Call::Truncate, Call::Allocate, Call::SynchronousWrite, Call::Chown] {
        kill_in(call, 1);
    }
}

#[test]
fn and_of_one_whose_caller_was_killed_while_its_own_machine_dropped_pages() {
    for call in [Call::Allocate, Call::SynchronousWrite, Call::Write] {
        kill_in(call, 4);
    }
}
