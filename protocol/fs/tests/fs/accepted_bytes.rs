//! Bytes that `write` has accepted have room, whoever else is filling the cluster.

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{Access, Error, Place, Revocation, Saving};

use crate::cluster::{Shorthand, cluster_with_disks, cluster_with_stores, noise};
use crate::lost_writes::fill;

/// Thirteen nodes are stores. Every node writes until it is refused, and then saves. Returns the nodes whose saves failed.
fn failed_saves(seed: u64, nodes: usize, disk_mib: usize, pieces: &'static [Saving]) -> Vec<usize> {
    let (world, ws) = cluster_with_stores(seed, nodes, 13, (disk_mib * MIB) as u64, MIB);
    let handles = Vec::from_iter(ws.iter().enumerate().map(|(index, ws)| {
        ws.open(ws.save(Ino::ROOT, &format!("frames{index}"), Bytes::new()), Access::Write)
    }));
    let jobs = ws.iter().zip(handles).enumerate().map(|(index, (ws, handle))| {
        let (fs, data) = (ws.node.fs(), noise(seed, 256 * KIB));
        let pieces = if index == 0 { &[Saving::Now] } else { pieces };
        ws.computer.spawn(async move {
            for &saving in pieces.iter().cycle() {
                if fs.write(handle, Place::End, data.clone(), Revocation::Nothing, saving).await.is_err() {
                    break;
                }
            }
            fs.fsync(handle).await
        })
    });
    let jobs = Vec::from_iter(jobs);
    world.run_for(std::time::Duration::from_secs(20));
    let usage = ws[0].run(async |fs| fs.statfs());
    assert!(usage.free_bytes < usage.total_bytes / 10, "seed {seed} has not filled the disks: {usage:?}");
    Vec::from_iter((0..nodes).filter(|&index| jobs[index].take().expect("it has ended").is_err()))
}

#[test]
fn twelve_nodes_that_buffer_at_once_beside_a_filler_can_all_save() {
    for seed in 0..3 {
        assert_eq!(failed_saves(seed, 13, 32, &[Saving::Later]), [0; 0], "seed {seed}");
    }
}

#[test]
fn so_can_150() {
    assert_eq!(failed_saves(0, 151, 96, &[Saving::Later]), [0; 0]);
}

/// Their pieces are saved together, and so never before they return.
#[test]
fn so_can_those_whose_appends_the_kernel_splits() {
    assert_eq!(failed_saves(0, 13, 32, &[Saving::WithNext, Saving::Later]), [0; 0]);
}

#[test]
fn so_can_a_node_that_was_cut_off_while_the_cluster_filled() {
    let (world, ws) = cluster_with_disks(1, 6, 64 * MIB as u64);
    let handle = ws[5].open_with_token(ws[5].save(Ino::ROOT, "scene", Bytes::new()));
    world.isolate(&ws[5].computer);
    ws[5].run(async move |fs| fs.put(handle, Place::At(0), noise(0, 7 * MIB)).await).unwrap();
    fill(&world, &ws);
    world.heal();
    world.run_for(crate::cluster::LEASE_ENDS);
    assert_eq!(ws[5].fsync(handle), Ok::<_, Error>(()));
}
