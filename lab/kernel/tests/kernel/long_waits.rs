//! No wait about a name or a right ends before its work is done.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{ACCESS_ACL, Refusal, SetAttr, XattrMode};
use larkfs_vfs::RenameMode;

use crate::cluster::{LEASE_ENDS, cluster};
use crate::steps::{Scene, at_each_step, start_as};

#[test]
fn an_errand_that_is_stalled_with_a_loan_keeps_no_old_name_alive() {
    let (world, [there, .., here]) = cluster();
    there.save("draft", "frame");
    let stop = here.linux.stop_borrowers();
    (0..3).for_each(|_| _ = here.run(async |it| it.stat("draft").await.unwrap()));
    assert!(world.run_until(LEASE_ENDS, || stop.is_reached()));
    there.run(async |it| it.rename("draft", "final", RenameMode::Replace).await.unwrap());
    world.run_for(LEASE_ENDS);
    let program = here.linux.program(0);
    let _opens_the_gate = here.computer.spawn(async move { program.stat("").await });
    world.run_for(Duration::from_millis(10));
    drop(stop);
    let looks = [(); 100].map(|()| {
        world.run_for(Duration::from_micros(2));
        let program = here.linux.program(0);
        here.computer.spawn(async move { program.stat("draft").await.err() })
    });
    world.run_for(LEASE_ENDS);
    assert_eq!(looks.map(|it| it.take()), [Some(Some(Refusal::NotFound.into())); 100]);
}

/// N870. A name that the kernel has forgotten and found again is in line for two errands.
#[test]
fn nor_does_one_that_a_second_errand_for_that_name_has_passed() {
    let (world, [there, .., here]) = cluster();
    there.save("draft", "frame");
    let stop = here.linux.stop_borrowers();
    for _ in 0..2 {
        here.linux.reclaim();
        (0..2).for_each(|_| _ = here.run(async |it| it.stat("draft").await.unwrap()));
    }
    assert!(world.run_until(LEASE_ENDS, || stop.is_reached()));
    there.run(async |it| it.rename("draft", "final", RenameMode::Replace).await.unwrap());
    world.run_for(LEASE_ENDS);
    drop(stop);
    world.run_for(Duration::from_millis(10));
    assert_eq!(here.run(async |it| it.stat("draft").await.err()), Some(Refusal::NotFound.into()));
}

#[test]
fn a_mover_waits_for_its_turn_however_long_that_takes() {
    let (world, [there, .., here]) = cluster();
    there.run(async |it| it.mkdir("shot").await.unwrap());
    let fs = there.node.fs();
    let turn = there.computer.run(async move {
        let turn = fs.take_move_turn([Ino::ROOT]);
        turn.come().await;
        turn
    });
    let program = here.linux.program(0);
    let moved =
        here.computer.spawn(async move { program.rename("shot", "final", RenameMode::Replace).await });
    assert!(!world.run_until(Duration::from_secs(120), || moved.is_ready()), "it has gone ahead");
    drop(turn);
    world.run_for(LEASE_ENDS);
    assert_eq!(moved.take(), Some(Ok(())));
}

/// N24. The file gets another group, and only then an ACL that lets its group write.
#[test]
fn a_new_acl_is_applied_to_no_former_group() {
    let entries = [(0x01u16, 6u16, !0u32), (0x02, 4, 7), (0x04, 6, !0), (0x10, 6, !0), (0x20, 0, !0)];
    let entries = entries
        .map(|(tag, bits, id)| [&tag.to_le_bytes()[..], &bits.to_le_bytes(), &id.to_le_bytes()].concat());
    let acl = Bytes::from([2u32.to_le_bytes().to_vec(), entries.concat()].concat());
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, "secret");
        let ino = there.run(async move |it| it.stat(path).await.unwrap().ino);
        let (stop, checked) = scene.stop(async move |it| it.acl_and_group(path).await);
        world.isolate(&here.computer);
        let (fs, new) = (there.node.fs(), acl.clone());
        scene.finish(start_as(there, 0, async move |_| {
            fs.setattr(ino, SetAttr { gid: Some(500), ..SetAttr::default() }).await.unwrap();
            fs.setxattr(ino, ACCESS_ACL, &new, XattrMode::Either).await.unwrap();
        }));
        drop(stop);
        world.heal();
        assert_ne!(scene.finish(checked), Ok((acl.clone(), 0)));
        world.run_for(LEASE_ENDS);
    });
}
