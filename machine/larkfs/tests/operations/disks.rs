//! Data directories that change under their nodes.

use std::fs;
use std::path::{Path, PathBuf};

use larkfs_cluster::{Node, has_root};

use crate::*;

/// A disk that stays mounted until this is dropped.
struct Mounted(PathBuf);

impl Mounted {
    fn bind(disk: &Path, on: &Path) -> Mounted {
        rustix::mount::mount_bind(disk, on).unwrap();
        Mounted(on.into())
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(&self.0, rustix::mount::UnmountFlags::DETACH);
    }
}

fn await_stop(node: Node, reason: &str) {
    eventually("the node stop", || node.pid().is_none());
    assert!(fs::read_to_string(node.log_file()).unwrap().contains(reason));
}

#[test]
fn a_disk_that_is_mounted_under_a_running_node_keeps_its_identity_and_the_node_stops() {
    if !has_root() {
        return;
    }
    with_cluster(5, &[], |cluster| {
        let (node, id) = (cluster.node(4).unwrap(), id_of(cluster, 4));
        fs::write(node.mount().join("scene"), noise(1, 1_000_000)).unwrap();
        node.stop().unwrap();
        let disk = node.data_dir().with_file_name("disk");
        fs::rename(node.data_dir(), &disk).unwrap();
        let identity = fs::read(disk.join("identity")).unwrap();
        node.restart().unwrap();

        let _mounted = Mounted::bind(&disk, &node.data_dir());
        await_stop(node, "a disk has been mounted on it");
        assert!(fs::read(disk.join("identity")).unwrap() == identity);
        node.restart().unwrap();
        cluster.wait_ready().unwrap();
        assert_eq!(id_of(cluster, 4), id);
        assert!(fs::read(node.mount().join("scene")).unwrap() == noise(1, 1_000_000));
    });
}

#[test]
fn a_node_whose_files_are_deleted_stops_and_can_join_anew() {
    with_cluster(5, &[], |cluster| {
        let node = cluster.node(4).unwrap();
        fs::write(node.mount().join("scene"), noise(1, 1_000_000)).unwrap();
        fs::remove_file(node.data_dir().join("fragments")).unwrap();
        await_stop(node, "its file `fragments`");
        node.wipe().and_then(|()| node.restart()).and_then(|()| cluster.wait_ready()).unwrap();
        assert!(fs::read(node.mount().join("scene")).unwrap() == noise(1, 1_000_000));
    });
}
