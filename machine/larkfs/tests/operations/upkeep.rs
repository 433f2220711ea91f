//! Upgrades and key changes: done one node at a time, while the others work.

use std::fs;
use std::net::TcpListener;
use std::process::Child;
use std::sync::RwLock;

use larkfs_cluster::Scope;
use rustix::process::{Pid, Signal, kill_process};

use crate::commands::under_load;
use crate::*;

/// Saves on each of `nodes` in turn, and reads the save back on the next.
fn save_and_read(cluster: &TestCluster, nodes: &[usize], round: u64) {
    let mount = |turn: u64| cluster.node(nodes[turn as usize % nodes.len()]).unwrap().mount();
    let (dir, scene) = (format!("shot{}", round % 7), noise(round, 300_000));
    fs::create_dir_all(mount(round).join(&dir)).unwrap();
    fs::write(mount(round).join(&dir).join("draft"), &scene).unwrap();
    fs::rename(mount(round).join(&dir).join("draft"), mount(round).join(&dir).join("scene")).unwrap();
    assert!(fs::read(mount(round + 1).join(&dir).join("scene")).unwrap() == scene);
}

#[test]
fn restarting_every_node_in_turn_under_load_gives_no_error_on_the_others() {
    with_cluster(5, &[], |cluster| {
        let working = RwLock::new(Vec::from_iter(0..5));
        under_load(
            |round| save_and_read(cluster, &working.read().unwrap(), round),
            || {
                for node in cluster.nodes() {
                    *working.write().unwrap() = (0..5).filter(|&other| other != node.index()).collect();
                    node.stop().unwrap();
                    node.restart().unwrap();
                    cluster.wait_ready().unwrap();
                }
            },
        );
    });
}

#[test]
fn the_key_is_changed_under_load_and_never_logged() {
    with_cluster(4, &[], |cluster| {
        let fresh = cluster.key_file().with_extension("new");
        assert_eq!(larkfs(&["keygen"], &fresh).0, 0);
        let [old, new] = [cluster.key_file(), fresh].map(|path| fs::read_to_string(path).unwrap());
        let log_of = |index| fs::read_to_string(cluster.node(index).unwrap().log_file()).unwrap();
        under_load(
            |round| save_and_read(cluster, &[0, 1, 2], round),
            || {
                for (step, keys) in (1..).zip([old.clone() + &new, new.clone() + &old, new.clone()]) {
                    fs::write(cluster.key_file(), keys).unwrap();
                    for node in cluster.nodes() {
                        kill_process(Pid::from_raw(node.pid().unwrap() as i32).unwrap(), Signal::HUP)
                            .unwrap();
                        eventually("the key read", || {
                            log_of(node.index()).matches("read the key file again").count() == step
                        });
                    }
                }
                // It has never seen the old key.
                cluster.node(3).unwrap().restart().unwrap();
            },
        );
        let digits = |key: &str| key.trim().rsplit(':').next().unwrap().to_owned();
        assert!((0..4).map(log_of).all(|log| !log.contains(&digits(&old)) && !log.contains(&digits(&new))));
    });
}

#[test]
fn the_logs_are_quiet_under_load_and_tell_of_a_death_and_a_return() {
    with_cluster(5, &[], |cluster| {
        let logs = || -> String {
            cluster.nodes().iter().map(|node| fs::read_to_string(node.log_file()).unwrap()).collect()
        };
        let lines_with = |words: &str| logs().lines().filter(|line| line.contains(words)).count();
        let before = lines_with("");
        (0..200).for_each(|round| save_and_read(cluster, &[0, 1, 2, 3, 4], round));
        // A host that is short of CPU may really lose a lease or two.
        assert!(lines_with("") < before + 20, "{}", logs());

        cluster.node(4).unwrap().kill(Scope::WithGuard).unwrap();
        eventually("the verdict", || lines_with("1 down, and being waited for: node-4") > 0);
        let recoveries = lines_with("the cluster is healthy");
        cluster.node(4).unwrap().restart().unwrap();
        eventually("the recovery", || lines_with("the cluster is healthy") > recoveries);
        assert!(lines_with("a node is down") > 0 && lines_with("a node is up") > 0, "{}", logs());
    });
}

#[test]
fn a_node_that_starts_at_another_address_and_without_its_seed_rejoins_as_itself() {
    with_cluster(4, &[], |cluster| {
        let (node, id, witness) = (cluster.node(3).unwrap(), id_of(cluster, 3), &cluster.mounts()[0]);
        fs::write(node.mount().join("scene"), noise(1, 1_000_000)).unwrap();
        node.stop().unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let mut moved = Command::new(LARKFS);
        moved.args(["node", "--listen", &address, "--join", "127.0.0.1:1", "--capacity", "1GiB"]);
        moved.arg("--data").arg(node.data_dir()).arg("--key-file").arg(cluster.key_file());
        let _moved =
            Running(moved.arg("--mount").arg(node.mount()).env("LARKFS_LOG", "warn").spawn().unwrap());
        eventually("its mount", || larkfs(&["status", "--json"], node.mount()).0 == 0);

        let nodes = report(&["nodes"], witness);
        let at_address = nodes.as_array().unwrap().iter().find(|node| node["address"] == *address).unwrap();
        assert_eq!((format!("n{}", at_address["id"]), nodes.as_array().unwrap().len()), (id, 4));
        assert!(fs::read(node.mount().join("scene")).unwrap() == noise(1, 1_000_000));
    });
}

/// A node that the lab does not know of, and so would not stop.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _may_be_gone = (kill_process(Pid::from_child(&self.0), Signal::TERM), self.0.wait());
    }
}
