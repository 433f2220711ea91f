//! What keeps a save off the local disk while no node is mounted. `packaging/test` tries it all under systemd.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::Duration;

use larkfs_cluster::{Scope, has_root};
use tempfile::TempDir;

use crate::upkeep::Running;
use crate::*;

/// A mount point that is protected until this is dropped, since a test's directory could not be removed otherwise.
struct Protected<'a>(&'a Path);

impl Protected<'_> {
    fn new(dir: &Path) -> Protected<'_> {
        let (code, printed) = larkfs(&["protect-mount-point", "--mount"], dir);
        assert_eq!(code, 0, "{printed}");
        Protected(dir)
    }

    fn assert_refuses_writes(&self) {
        assert!(fs::write(self.0.join("frame"), "lost").is_err());
        let frame = self.0.join("shots/frame");
        assert!(fs::create_dir_all(self.0.join("shots")).and_then(|()| fs::write(frame, "lost")).is_err());
    }
}

impl Drop for Protected<'_> {
    fn drop(&mut self) {
        larkfs(&["protect-mount-point", "--undo", "--mount"], self.0);
    }
}

#[test]
fn a_protected_mount_point_takes_saves_only_while_a_node_is_mounted_on_it() {
    if !has_root() {
        return;
    }
    with_cluster(3, &[], |cluster| {
        let (node, mount) = (cluster.node(2).unwrap(), &cluster.mounts()[2]);
        node.stop().unwrap();
        let protected = Protected::new(mount);
        protected.assert_refuses_writes();
        node.restart().unwrap();
        fs::write(mount.join("scene"), "saved").unwrap();
        node.kill(Scope::WithGuard).unwrap();
        protected.assert_refuses_writes();
        node.restart().unwrap();
        node.stop().unwrap();
        protected.assert_refuses_writes();
    });
}

#[test]
fn a_mount_point_is_protected_beneath_a_live_or_dead_mount() {
    if !has_root() {
        return;
    }
    with_cluster(3, &[], |cluster| {
        let (nodes, mounts) = (cluster.nodes(), cluster.mounts());
        let live = Protected::new(&mounts[1]);
        fs::write(mounts[1].join("scene"), "saved").unwrap();
        nodes[1..].iter().for_each(|node| node.kill(Scope::WithGuard).unwrap());
        let dead = Protected::new(&mounts[2]);
        nodes[1..].iter().for_each(|node| node.unmount().unwrap());
        live.assert_refuses_writes();
        dead.assert_refuses_writes();
    });
}

#[test]
fn a_protected_mount_point_does_not_pass_for_an_empty_directory() {
    if !has_root() {
        return;
    }
    let dir = TempDir::new().unwrap();
    let protected = Protected::new(dir.path());
    assert_eq!(fs::read_dir(dir.path()).unwrap_err().kind(), ErrorKind::NotConnected);
    drop(protected);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn local_files_under_a_mount_point_are_covered_and_kept() {
    if !has_root() {
        return;
    }
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("shots")).unwrap();
    fs::write(dir.path().join("shots/frame"), "stray").unwrap();
    Protected::new(dir.path()).assert_refuses_writes();
    assert_eq!(fs::read(dir.path().join("shots/frame")).unwrap(), b"stray");
}

/// Starts a stopped node as systemd would, and returns once the node has said that it is ready.
fn start_as_a_service(cluster: &TestCluster, index: usize, boot_wait: &str) -> Running {
    let (node, dir) = (cluster.node(index).unwrap(), TempDir::new().unwrap());
    let systemd = UnixDatagram::bind(dir.path().join("notify")).unwrap();
    let mut command = Command::new(LARKFS);
    command.args(["node", "--listen", &node.address().to_string(), "--join", "127.0.0.1:1"]);
    command.args(["--boot-wait", boot_wait]).env("NOTIFY_SOCKET", dir.path().join("notify"));
    command.arg("--data").arg(node.data_dir()).arg("--key-file").arg(cluster.key_file());
    let running =
        Running(command.arg("--mount").arg(node.mount()).env("LARKFS_LOG", "error").spawn().unwrap());
    // Only turns a hang into a failure.
    systemd.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let mut report = [0; 256];
    while !report.starts_with(b"READY=1") {
        systemd.recv(&mut report).unwrap();
    }
    running
}

#[test]
fn a_node_is_ready_once_it_has_mounted_or_has_waited_long_enough_for_its_cluster() {
    with_cluster(3, &[], |cluster| {
        let (nodes, scene) = (cluster.nodes(), cluster.mounts()[2].join("scene"));
        fs::write(&scene, "saved").unwrap();
        nodes[2].stop().unwrap();
        let service = start_as_a_service(cluster, 2, "100");
        assert_eq!(fs::read(&scene).unwrap(), b"saved");
        drop(service);

        nodes[..2].iter().for_each(|node| node.kill(Scope::WithGuard).unwrap());
        let _service = start_as_a_service(cluster, 2, "1");
        assert_eq!(fs::read(&scene).unwrap_err().kind(), ErrorKind::NotConnected);
        nodes[..2].iter().for_each(|node| node.start().unwrap());
        eventually("the mount", || scene.exists());
    });
}
