//! An append that lands behind another machine's is in reach of `sendfile` as soon as it has returned.

use larkfs_vfs::{AccessMode, OpenFlags};

use crate::cluster::flags;
use crate::steps::{PAGE, Scene, at_each_step, start_as};

const REQUEST: usize = 256 * PAGE;
const OLD_SIZE: usize = 100;

/// The other machine's append is unsaved as this one begins, which stands still at each step.
fn copy_after_an_append(access: AccessMode, len: usize, is_seen: bool) {
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        there.save(path, [1; OLD_SIZE]);
        let (reader, writer) = (here.open(path), scene.open(flags(access)));
        let _unsaved = scene.finish(start_as(there, 0, async move |it| {
            let log =
                it.open(path, OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }).await.unwrap();
            log.write(0, vec![2; 100]).await.map(|()| log).unwrap()
        }));
        let (stop, copied) = scene.stop(async move |_| {
            match is_seen {
                true => writer.append(vec![3; len]).await.unwrap(),
                false => writer.append_unseen(vec![3; len]).await.unwrap(),
            }
            reader.send((OLD_SIZE + 100 + len - 1) as u64, PAGE).await.unwrap()
        });
        drop(stop);
        assert_eq!(scene.finish(copied), [3], "an early end");
    });
}

#[test]
fn a_copy_reaches_a_long_direct_append() {
    [REQUEST, REQUEST + 100]
        .into_iter()
        .for_each(|len| copy_after_an_append(AccessMode::WriteOnly, len, true))
}

#[test]
fn a_copy_reaches_a_direct_append_whose_call_cannot_be_seen() {
    copy_after_an_append(AccessMode::WriteOnly, 300, false)
}

#[test]
fn a_copy_reaches_a_cached_append_that_ends_with_a_page() {
    [PAGE, 3 * PAGE]
        .into_iter()
        .for_each(|end| copy_after_an_append(AccessMode::ReadWrite, end - OLD_SIZE, true))
}

#[test]
fn a_copy_reaches_a_cached_append_that_cannot_be_seen_and_ends_within_a_page() {
    [300, 2 * PAGE].into_iter().for_each(|len| copy_after_an_append(AccessMode::ReadWrite, len, false))
}

/// Nothing says whether a further piece follows, which a higher size would show in the wrong place.
#[larkfs_bugs::open(W37, "an early end")]
#[test]
fn so_it_does_if_that_ends_with_a_page() {
    copy_after_an_append(AccessMode::ReadWrite, PAGE - OLD_SIZE, false)
}
