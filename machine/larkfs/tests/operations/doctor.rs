//! `larkfs doctor`, on a machine that has one thing wrong at a time.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use larkfs_cluster::{Cluster, Cut, Direction, Link, Node, Options, Packets};

use crate::*;

/// The exit code, and all that was printed. `changes` replace the node's own options.
fn examine(cluster: &Cluster, node: Node, changes: &[(&str, &str)]) -> (i32, String) {
    let mut doctor = node.command(LARKFS);
    doctor.arg("doctor").env("LARKFS_CAPACITY", "64MiB").env("LARKFS_ROLE", "cache");
    doctor.env("LARKFS_DATA", node.data_dir()).env("LARKFS_MOUNT", node.mount());
    doctor.env("LARKFS_KEY_FILE", cluster.key_file()).env("LARKFS_LISTEN", node.address().to_string());
    doctor.env("LARKFS_JOIN", cluster.node(0).unwrap().address().to_string());
    let output = doctor.envs(changes.iter().copied()).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn assert_fails(examined: (i32, String), words: &str) {
    let is_told = examined.1.lines().any(|line| line.starts_with("FAIL") && line.contains(words));
    assert!(examined.0 == 2 && is_told, "no failure says `{words}`: {}", examined.1);
}

#[test]
fn the_doctor_finds_each_mistake_in_the_options() {
    with_cluster(3, &[], |cluster| {
        let node = cluster.node(2).unwrap();
        let passes = |(_, printed): (i32, String)| printed.matches("pass both ways").count();
        assert_eq!(passes(examine(cluster, node, &[])), 2, "while its node runs");
        let is_virtual = fs::read_to_string("/proc/cpuinfo").unwrap().contains(" hypervisor");
        assert!(
            !is_virtual || examine(cluster, node, &[]).1.contains("note  machine  this is a virtual machine")
        );
        node.stop().unwrap();
        assert_eq!(passes(examine(cluster, node, &[])), 2, "in place of its node");

        let other_key = cluster.key_file().with_extension("other");
        let with_other_key = [("LARKFS_KEY_FILE", other_key.to_str().unwrap())];
        assert_fails(examine(cluster, node, &with_other_key), "cannot use the key file");
        larkfs(&["keygen"], &other_key);
        assert_fails(examine(cluster, node, &with_other_key), "a different cluster key");
        fs::set_permissions(&other_key, fs::Permissions::from_mode(0o644)).unwrap();
        assert_fails(examine(cluster, node, &with_other_key), "chmod 600");

        let taken = cluster.node(1).unwrap().address().to_string();
        assert_fails(examine(cluster, node, &[("LARKFS_LISTEN", &taken)]), "is in use");
        let too_large = [("LARKFS_CAPACITY", "900TB"), ("LARKFS_ROLE", "store")];
        assert!(examine(cluster, node, &too_large).1.contains("lower --capacity"));
        node.restart().unwrap();
    });
}

#[test]
fn the_doctor_names_what_the_network_drops() {
    if !Command::new("unshare").args(["--net", "true"]).status().is_ok_and(|it| it.success()) {
        return larkfs_cluster::skip("network namespaces, and so root");
    }
    let (dir, link) = (tempfile::tempdir().unwrap(), Some(Link::Uncapped));
    let options = Options {
        nodes: 3,
        link,
        capacity: Some("64MiB".into()),
        binary: Some(LARKFS.into()),
        ..Options::default()
    };
    let cluster = scopeguard::guard(Cluster::up(dir.path(), &options).unwrap(), |it| it.down().unwrap());
    let node = cluster.node(2).unwrap();
    node.stop().unwrap();
    for (direction, packets, words) in [
        (Direction::Both, Packets::Udp, "TCP passes, but UDP does not"),
        (Direction::Both, Packets::Tcp, "UDP passes, but TCP does not"),
        (Direction::Incoming, Packets::LongerThan(1000), "large packets are lost on the way back"),
        (Direction::Both, Packets::All, "no answer"),
    ] {
        node.cut(&Cut { direction, packets, ..Cut::default() }).unwrap();
        assert_fails(examine(&cluster, node, &[]), words);
        node.heal().unwrap();
    }
}
