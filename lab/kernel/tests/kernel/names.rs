//! Names that other machines change.

use std::time::Duration;

use larkfs_fs::Refusal;
use larkfs_vfs::RenameMode;

use crate::cluster::{LEASE_ENDS, cluster};

#[test]
fn a_working_directory_follows_a_move_and_a_removal() {
    let (_world, [mover, worker, ..]) = cluster();
    for dir in ["wip", "wip/shot", "done"] {
        mover.run(async move |it| it.mkdir(dir).await.unwrap());
    }
    let program = worker.run(async |it| it.chdir("wip/shot").await.unwrap());
    mover.run(async |it| it.rename("wip/shot", "done/final", RenameMode::Replace).await.unwrap());
    assert_eq!(program.getcwd().as_deref(), Ok("/done/final"));
    mover.run(async |it| it.rmdir("done/final").await.unwrap());
    assert_eq!(program.getcwd(), Err(Refusal::NotFound.into()));
}

#[test]
fn and_a_move_that_its_node_has_missed() {
    let (world, [mover, .., worker]) = cluster();
    mover.run(async |it| it.mkdir("shot").await.unwrap());
    let program = worker.run(async |it| it.chdir("shot").await.unwrap());
    world.isolate(&worker.computer);
    mover.run(async |it| it.rename("shot", "final", RenameMode::Replace).await.unwrap());
    world.heal();
    world.run_for(LEASE_ENDS + Duration::from_secs(1));
    assert_eq!(program.getcwd().as_deref(), Ok("/final"));
}
