//! Real processes, sockets, disks and mounts, from end to end.

mod common;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use common::TestCluster;
use larkfs_cluster::Scope;

/// In the inode, mirrored, in one stripe, and in several.
const SIZES: [usize; 5] = [0, 300, 70_000, 3_000_000, 20_000_000];

/// Some tests keep files open on their mounts. A child that another test forked would inherit them,
/// and flush them when it starts.
static ONE_AT_A_TIME: std::sync::Mutex<()> = std::sync::Mutex::new(());

fn with_cluster(nodes: usize, test: impl FnOnce(&TestCluster)) {
    let _turn = ONE_AT_A_TIME.lock();
    test(&TestCluster::up(nodes, &[]));
}

fn contents(seed: usize, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed((seed << 32 | size) as u64).fill(&mut bytes);
    bytes
}

fn save_files(cluster: &TestCluster) {
    for (writer, mount) in cluster.mounts().iter().enumerate() {
        fs::create_dir(mount.join(format!("{writer}"))).unwrap();
        for size in SIZES {
            let (draft, name) = (mount.join("draft"), mount.join(format!("{writer}/{size}")));
            fs::write(&draft, contents(writer, size)).unwrap();
            fs::rename(draft, name).unwrap();
        }
    }
}

fn check_files(cluster: &TestCluster, mount: &Path) {
    for writer in 0..cluster.nodes().len() {
        for size in SIZES {
            let name = mount.join(format!("{writer}/{size}"));
            assert!(fs::read(&name).unwrap() == contents(writer, size), "{} is wrong", name.display());
        }
    }
}

#[test]
fn a_thousand_overwrites_are_each_seen_at_once_through_an_open_descriptor() {
    with_cluster(5, |cluster| {
        let mounts = cluster.mounts();
        let writer = File::create(mounts[1].join("file")).unwrap();
        let (reader, mut seen) = (File::open(mounts[2].join("file")).unwrap(), Vec::new());
        for round in 0..1000 {
            let saved = contents(round, if round < 500 { 2000 } else { 16_000 });
            writer.write_all_at(&saved, 0).unwrap();
            writer.sync_all().unwrap();
            seen.resize(saved.len(), 0);
            reader.read_exact_at(&mut seen, 0).unwrap();
            assert!(seen == saved, "round {round} was stale");
        }
    });
}

#[test]
fn every_saved_file_reads_back_with_any_one_node_killed() {
    with_cluster(5, |cluster| {
        save_files(cluster);
        let nodes = cluster.nodes();
        for (victim, reader) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
            victim.kill(Scope::WithGuard).unwrap();
            check_files(cluster, &reader.mount());
            victim.restart().unwrap();
        }
    });
}

#[test]
fn a_cluster_that_is_stopped_or_killed_and_started_again_has_all_its_files() {
    with_cluster(5, |cluster| {
        save_files(cluster);
        cluster.nodes().iter().for_each(|node| node.stop().unwrap());
        for mount in cluster.mounts() {
            assert_eq!(fs::read_dir(mount).unwrap_err().kind(), std::io::ErrorKind::NotConnected);
        }
        cluster.start_all().unwrap();
        check_files(cluster, &cluster.mounts()[3]);
        cluster.nodes().iter().for_each(|node| node.kill(Scope::WithGuard).unwrap());
        cluster.start_all().unwrap();
        check_files(cluster, &cluster.mounts()[0]);
    });
}

#[test]
fn status_answers_from_another_network_namespace_with_the_council_unreachable() {
    with_cluster(3, |cluster| {
        let nodes = cluster.nodes();
        nodes[..2].iter().for_each(|node| node.pause(Scope::WithGuard).unwrap());
        std::thread::sleep(std::time::Duration::from_secs(3));
        let mut command = Command::new("unshare");
        if !rustix::process::geteuid().is_root() {
            command.arg("--map-current-user");
        }
        let output = command
            .args(["--net", common::LARKFS, "status", "--json"])
            .arg(nodes[2].mount())
            .output()
            .unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!((status["health"].as_str(), output.status.code()), (Some("isolated"), Some(2)));
    });
}

#[test]
fn at_24_nodes_large_files_cost_little_extra_and_no_node_has_twice_its_share() {
    const NODES: u64 = 24;
    const FILE_BYTES: usize = 32 << 20;
    let on_disk = |cluster: &TestCluster| -> Vec<u64> {
        let blocks = |entry: fs::DirEntry| entry.metadata().map_or(0, |it| it.blocks());
        let bytes = |dir| fs::read_dir(dir).unwrap().flatten().map(blocks).sum::<u64>() * 512;
        cluster.nodes().iter().map(|node| bytes(node.data_dir())).collect()
    };
    with_cluster(NODES as usize, |cluster| {
        let before = on_disk(cluster);
        for (writer, mount) in cluster.mounts().iter().enumerate() {
            fs::write(mount.join(format!("{writer}")), contents(writer, FILE_BYTES)).unwrap();
        }
        let grown: Vec<_> =
            on_disk(cluster).iter().zip(before).map(|(now, then)| now.saturating_sub(then)).collect();
        let (total, saved) = (grown.iter().sum::<u64>(), NODES * FILE_BYTES as u64);
        assert!(total > saved && total * 100 <= saved * 135, "{total} bytes for {saved}");
        assert!(grown.iter().all(|&bytes| bytes * NODES <= 2 * total), "{grown:?}");
        for node in cluster.nodes() {
            let status = node.status().unwrap();
            let count = |field: &str| status[field].as_u64().unwrap();
            assert!(count("shards_managed") * NODES <= 2 * count("shards"), "{status}");
        }
    });
}

#[test]
fn a_hundred_nodes_serve_through_a_death_and_after_a_cold_start() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // A small host runs the same test on as many nodes as it has room for.
    let nodes = (cores * 6).clamp(12, 100);
    with_cluster(nodes, |cluster| {
        let mounts = cluster.mounts();
        let scene = |reader: usize, writer: usize| mounts[reader].join(format!("{writer}/scene"));
        let save = |writer| fs::write(scene(writer, writer), contents(writer, 400_000)).unwrap();
        let check =
            |reader, writer| assert!(fs::read(scene(reader, writer)).unwrap() == contents(writer, 400_000));
        for (writer, mount) in mounts.iter().enumerate() {
            fs::create_dir(mount.join(writer.to_string())).unwrap();
            save(writer);
        }
        (0..nodes).for_each(|reader| check(reader, 0));

        cluster.node(0).unwrap().kill(Scope::WithGuard).unwrap();
        (1..nodes).for_each(save);
        (1..nodes).for_each(|reader| check(reader, reader - 1));

        cluster.nodes().iter().for_each(|node| node.kill(Scope::WithGuard).unwrap());
        cluster.start_all().unwrap();
        cluster.wait_ready().unwrap();
        (0..nodes).for_each(|reader| check(reader, nodes - 1 - reader));
    });
}

/// The first machine boots last, so the others have by then looked its name up and got its old address.
#[test]
fn a_cluster_starts_when_every_machine_has_a_new_address_and_the_seed_is_known_by_name() {
    const RENUMBER: &str = r#"
        set -e
        larkfs=$1
        ip link set lo up && "$larkfs" keygen key && mkdir m1 m2 m3
        echo 127.0.1.1 first > hosts && mount --bind hosts /etc/hosts
        start() {
            entry=--join=first:7400 && [ "$1" != 1 ] || entry=--new
            "$larkfs" node $entry --listen "127.0.$2.$1:7400" --data "d$1" --mount "m$1" --key-file key --capacity 256MiB &
            nodes="$nodes $!"
        }
        await() { until "$larkfs" status --json "$1" 2> /dev/null | grep -q '"health": *"ok"'; do sleep 0.2; done; }
        start 1 1 && start 2 1 && start 3 1
        await m1 && await m3 && echo saved > m1/scene
        kill -9 $nodes && wait
        start 2 2 && start 3 2 && sleep 2
        echo 127.0.2.1 first > hosts && start 1 2
        await m3 && grep -qx saved m3/scene"#;
    if !larkfs_cluster::has_root() {
        return;
    }
    let _alone = ONE_AT_A_TIME.lock();
    let dir = tempfile::TempDir::new().unwrap();
    let mut command = Command::new("timeout");
    // Whatever the script has started or mounted ends with its namespaces.
    command.args(["-sKILL", "180", "unshare", "--net", "--pid", "--mount-proc", "--kill-child"]);
    let output =
        command.args(["sh", "-c", RENUMBER, "sh", common::LARKFS]).current_dir(&dir).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
