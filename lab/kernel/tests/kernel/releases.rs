//! A program closes a file whose read ahead is still on its way over a slow link.

use larkfs_fs::{LockFamily, Refusal};
use larkfs_kernel::{File, Program, Settings};
use larkfs_vfs::{AccessMode, Error, OpenFlags, Result};
use larkfs_world::Computer;

use crate::cluster::{cluster_on, flags};
use crate::guesses::finish;
use crate::steps::{PAGE, start_as};

const RUN: OpenFlags = OpenFlags {
    access: AccessMode::ReadOnly,
    append: false,
    truncate: false,
    exclusive: false,
    sync: false,
    no_atime: false,
    exec: true,
    uncached: false,
};

/// With the slower link, the read ahead takes seconds.
fn after_read_ahead(
    opened: OpenFlags,
    then: impl AsyncFn(File, Program) -> Result<()> + Copy + 'static,
) -> Vec<Result<()>> {
    Vec::from_iter([100_000_000, 2_000_000].map(|bits_per_second| {
        let (world, [writer, .., here]) = &cluster_on(Settings::default(), Computer::system);
        writer.save("tool", [1; 256 * PAGE]);
        writer.run(async |it| it.set_attr("tool", crate::cluster::mode(0o755)).await.unwrap());
        here.computer.set_link_rate(Some(bits_per_second));
        let outcome = start_as(here, 0, async move |it| {
            let file = it.open("tool", opened).await.unwrap();
            file.lock(LockFamily::Flock, 0..u64::MAX, true, false).await.unwrap();
            file.advise(0..256);
            then(file, it).await
        });
        finish(world, outcome)
    }))
}

async fn lock_at_once(program: &Program) -> Result<()> {
    program.open("tool", OpenFlags::default()).await?.lock(LockFamily::Flock, 0..u64::MAX, true, false).await
}

/// N627 and N678.
#[test]
fn its_lock_is_free_once_it_is_closed() {
    let outcomes = after_read_ahead(OpenFlags::default(), async |file, here| {
        file.close().await?;
        lock_at_once(&here).await
    });
    assert_eq!(outcomes, [Ok(()), Ok(())]);
}

/// N628. No `FLUSH` tells of a program's end.
#[test]
fn a_program_that_has_ended_can_be_overwritten() {
    let outcomes = after_read_ahead(RUN, async |file, here| {
        file.let_go();
        here.open("tool", flags(AccessMode::WriteOnly)).await.map(drop)
    });
    assert_eq!(outcomes, [Ok(()), Ok(())]);
}

/// N679.
#[test]
fn a_file_that_its_writer_has_closed_can_be_run() {
    let outcomes = after_read_ahead(flags(AccessMode::ReadWrite), async |file, here| {
        file.close().await?;
        here.open("tool", RUN).await.map(drop)
    });
    assert_eq!(outcomes, [Ok(()), Ok(())]);
}

#[test]
fn a_holder_that_has_closed_only_a_copy_keeps_its_lock_and_reads_on() {
    let outcomes = after_read_ahead(OpenFlags::default(), async |file, here| {
        file.close_copy().await?;
        let locked = lock_at_once(&here).await;
        assert_eq!(file.read(255 * PAGE as u64, PAGE).await?, [1; PAGE]);
        locked
    });
    assert_eq!(outcomes, [Err(Error::from(larkfs_fs::Error::from(Refusal::Locked))); 2]);
}
