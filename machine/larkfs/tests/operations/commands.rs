//! Each of the operator's commands, and the package.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use larkfs_cluster::Scope;
use serde_json::json;

use crate::*;

#[test]
fn where_and_warm_agree_on_who_has_a_file_in_memory() {
    with_cluster(5, &[], |cluster| {
        let mounts = cluster.mounts();
        fs::create_dir(mounts[0].join("pack")).unwrap();
        fs::write(mounts[0].join("pack/bark"), noise(1, 3_000_000)).unwrap();
        let holders = || {
            let location = report(&["where"], mounts[1].join("pack/bark"));
            let stripes = location["stripes"].as_array().unwrap();
            assert_eq!(
                stripes.iter().map(|stripe| stripe["bytes"].as_u64().unwrap()).sum::<u64>(),
                3_000_000
            );
            location["cached"]
                .as_array()
                .unwrap()
                .iter()
                .filter(|cached| cached["bytes"] == 3_000_000)
                .count()
        };
        assert_eq!(holders(), 0);
        assert_eq!(
            report(&["warm"], mounts[2].join("pack")),
            json!({ "files": 1, "bytes": 3_000_000, "nodes": 1 })
        );
        assert_eq!(holders(), 1);
        assert_eq!(report(&["warm", "--all"], mounts[2].join("pack"))["nodes"], 5);
        assert_eq!(holders(), 5);
        assert!(larkfs(&["where"], "/etc").1.contains("is not a larkfs mount"));
    });
}

/// JavaScript holds them in floats, so `npm pack` took different files for links to one.
#[test]
fn inode_numbers_fit_a_float_and_are_the_same_everywhere() {
    with_cluster(3, &[], |cluster| {
        let (mounts, mut numbers, mut highest_shard) = (cluster.mounts(), BTreeSet::new(), 0);
        for name in 0..30 {
            fs::create_dir(mounts[name % 3].join(name.to_string())).unwrap();
        }
        for entry in fs::read_dir(&mounts[0]).unwrap().map(Result::unwrap) {
            let (number, elsewhere) = (entry.ino(), mounts[1].join(entry.file_name()));
            assert!(number < 1 << 53 && numbers.insert(number), "{number:#x}");
            assert_eq!(elsewhere.metadata().unwrap().ino(), number);
            let location = report(&["where"], elsewhere);
            assert_eq!(location["ino"], number);
            highest_shard = highest_shard.max(location["shard"].as_u64().unwrap());
        }
        assert!(highest_shard >= 32, "the lower shards' numbers have always fitted");
    });
}

#[test]
fn top_names_the_busy_node_and_file() {
    with_cluster(3, &[], |cluster| {
        let (mounts, busy) = (cluster.mounts(), cluster.node(1).unwrap().status().unwrap()["node"].clone());
        under_load(
            |round| fs::write(mounts[1].join("scene.blend"), noise(round, 100_000)).unwrap(),
            || {
                eventually("the writer on top", || {
                    let top = report(&["top", "--count", "1"], &mounts[2]);
                    top["busiest_nodes"][0]["id"] == busy
                        && top["busiest_files"][0]["path"] == "scene.blend"
                        && top["save_p99_seconds"].is_f64()
                })
            },
        );
    });
}

#[test]
fn top_names_the_machine_the_user_and_the_directory_of_a_storm_of_creates() {
    with_cluster(3, &[], |cluster| {
        let (mounts, uid) = (cluster.mounts(), rustix::process::geteuid().as_raw());
        fs::create_dir_all(mounts[0].join("show/frames")).unwrap();
        under_load(
            |round| fs::write(mounts[1].join(format!("show/frames/{round}")), "").unwrap(),
            || {
                eventually("the storm on top", || {
                    let top = report(&["top", "--count", "1"], &mounts[2]);
                    let [user, directory] =
                        ["busiest_users", "busiest_directories"].map(|table| &top[table][0]);
                    top["calls_per_second"].as_f64() > Some(1.0)
                        && top["busiest_nodes"][0]["name"] == "node-1"
                        && (user["uid"] == uid && user["busiest_node"] == "node-1")
                        && (directory["path"] == "/show/frames" && directory["written_bytes"] == 0)
                })
            },
        );
    });
}

#[test]
fn fsck_finds_nothing_in_a_tree_that_is_changing() {
    with_cluster(5, &[], |cluster| {
        let mounts = cluster.mounts();
        fs::create_dir(mounts[0].join("many")).unwrap();
        (0..600).for_each(|name| fs::write(mounts[0].join(format!("many/{name}")), "x").unwrap());
        assert_eq!(report(&["fsck"], &mounts[2])["names"], 601);
        let churn = |round| {
            fs::create_dir(mounts[1].join("dir")).unwrap();
            fs::write(mounts[1].join("dir/draft"), noise(round, 300_000)).unwrap();
            fs::rename(mounts[1].join("dir/draft"), mounts[1].join("scene")).unwrap();
            fs::remove_dir(mounts[1].join("dir")).unwrap();
        };
        under_load(churn, || {
            (0..10).for_each(|_| assert_eq!(report(&["fsck"], &mounts[2])["unreadable"], 0))
        });
    });
}

#[test]
fn fsck_counts_a_file_with_reduced_redundancy_that_keeps_being_moved() {
    with_cluster(3, &[], |cluster| {
        let mount = &cluster.mounts()[0];
        fs::write(mount.join("0"), noise(1, 100_000)).unwrap();
        cluster.node(2).unwrap().stop().unwrap();
        let rename = |round: u64| {
            fs::rename(mount.join(round.to_string()), mount.join((round + 1).to_string())).unwrap()
        };
        under_load(rename, || assert_eq!(report(&["fsck"], mount)["reduced_redundancy"], 1));
    });
}

#[test]
fn a_stop_of_all_nodes_saves_what_each_has_buffered() {
    with_cluster(6, &[], |cluster| {
        let mounts = cluster.mounts();
        // A child of this process would flush the files that it inherits.
        let script = r#"import sys, os
files = [os.open(f"{mount}/{index}", os.O_CREAT | os.O_WRONLY) for index, mount in enumerate(sys.argv[2:])]
start, started = os.pipe()
if not os.fork():
    list(map(os.close, files))
    os.read(start, 1)
    os.execv(sys.argv[1], ["larkfs", "stop", "--all", "--json", sys.argv[3]])
for file in files:
    os.write(file, b"unsaved" * 100_000)
os.write(started, b"!")
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))"#;
        let output = Command::new("python3").args(["-c", script, LARKFS]).args(&mounts).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let stopped: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(stopped, json!({ "nodes_stopped": 6, "gave_up_writes": [], "unreached": [] }));
        eventually("all nodes gone", || cluster.nodes().iter().all(|node| node.pid().is_none()));
        cluster.nodes().iter().for_each(|node| node.start().unwrap());
        eventually("the cluster back", || larkfs(&["status"], &mounts[0]).0 == 0);
        for index in 0..6 {
            assert!(fs::read(mounts[0].join(index.to_string())).unwrap() == b"unsaved".repeat(100_000));
        }
    });
}

#[test]
fn fsck_names_a_file_whose_holders_are_down_and_forget_refuses_to_lose_it() {
    with_cluster(12, &[], |cluster| {
        let (mounts, ids) =
            (cluster.mounts(), (0..12).map(|index| id_of(cluster, index)).collect::<Vec<_>>());
        fs::write(mounts[0].join("bark"), noise(1, 4_000_000)).unwrap();
        eventually("the last fragment", || larkfs(&["fsck"], &mounts[0]).0 == 0);

        // Three of its holders, but no majority of the council or of the shard that names it.
        let location = report(&["where"], mounts[0].join("bark"));
        let council: Vec<_> = report(&["status"], &mounts[0])["council"]
            .as_array()
            .unwrap()
            .iter()
            .map(|id| format!("n{id}"))
            .collect();
        let holders: Vec<_> = (1..12)
            .filter(|&index| location["stripes"][0]["nodes"].as_array().unwrap().contains(&json!(ids[index])))
            .collect();
        let is_replica =
            |index: usize| location["replicas"].to_string().contains(&format!("({})", ids[index]));
        let spares_both = |three: &Vec<usize>| {
            !three.iter().all(|&it| is_replica(it)) && !three.iter().all(|&it| council.contains(&ids[it]))
        };
        let holders = holders.into_iter().combinations(3).find(spares_both).unwrap();
        let victims: Vec<_> = holders.iter().map(|&index| cluster.node(index).unwrap()).collect();

        victims[0].kill(Scope::WithGuard).unwrap();
        assert_eq!(
            report(&["fsck"], &mounts[0])["findings"],
            json!([{ "path": "/bark", "condition": "reduced_redundancy" }])
        );
        victims[1..].iter().for_each(|victim| victim.kill(Scope::WithGuard).unwrap());
        eventually("their leases end", || report(&["status"], &mounts[0])["nodes_up"] == 9);
        let (code, printed) = larkfs(&["fsck"], &mounts[0]);
        assert!(code == 2 && printed.starts_with("unavailable") && printed.contains("/bark"), "{printed}");
        let (code, printed) = larkfs(&["status"], &mounts[0]);
        assert!(code == 2 && printed.contains(&format!("({},", ids[holders[0]])), "{printed}");
        let (code, printed) = larkfs(&["forget", &ids[holders[0]]], &mounts[0]);
        assert!(code != 0, "{printed}");

        victims.iter().for_each(|victim| victim.start().unwrap());
        eventually("all safe again", || larkfs(&["fsck"], &mounts[0]).0 == 0);
        assert!(fs::read(mounts[0].join("bark")).unwrap() == noise(1, 4_000_000));
    });
}

#[test]
fn a_node_that_is_cut_off_from_the_council_names_it_and_vouches_for_nothing() {
    with_cluster(3, &[], |cluster| {
        let mount = &cluster.mounts()[2];
        cluster.nodes()[..2].iter().for_each(|node| node.kill(Scope::WithGuard).unwrap());
        eventually("fsck give up", || larkfs(&["fsck"], mount).1.contains("cannot reach the council"));
        let (code, printed) = larkfs(&["status"], mount);
        assert!(code == 2 && printed.contains("must be up") && printed.contains("node-1"), "{printed}");
        eventually("two unreachable", || larkfs(&["nodes"], mount).1.matches("up, council").count() == 1);
    });
}

#[test]
fn a_drained_node_can_be_stopped_and_forgotten_at_no_cost_in_redundancy() {
    with_cluster(7, &[], |cluster| {
        let (mounts, retired) = (cluster.mounts(), id_of(cluster, 0));
        (0..10)
            .for_each(|seed| fs::write(mounts[0].join(format!("{seed}")), noise(seed, 1_000_000)).unwrap());
        assert_ne!(larkfs(&["forget", &retired], &mounts[1]).0, 0, "it is up, and has duties");
        assert!(larkfs(&["drain", "nobody"], &mounts[1]).1.contains("no node is called nobody"));

        assert_eq!(report(&["drain", &retired], &mounts[1])["slots"], 0);
        cluster.node(0).unwrap().stop().unwrap();
        assert_eq!(larkfs(&["fsck"], &mounts[1]).0, 0);
        let (code, printed) = larkfs(&["forget", &retired], &mounts[1]);
        assert_eq!(code, 0, "{printed}");
        eventually("six healthy nodes", || {
            report(&["nodes"], &mounts[1]).as_array().unwrap().len() == 6
                && report(&["status"], &mounts[1])["health"] == "ok"
        });
        (0..10).for_each(|seed| {
            assert!(fs::read(mounts[2].join(format!("{seed}"))).unwrap() == noise(seed, 1_000_000))
        });
    });
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let dir = tempfile::TempDir::new().unwrap();
    let config = dir.path().join("larkfs.conf");
    let complaint = |text: &str, environment: &[(&str, &str)], flags: &[&str]| {
        fs::write(
            &config,
            format!("# A comment\ndata = /d\nmount = /m\nlisten = 127.0.0.1:1\nnew = true\n{text}"),
        )
        .unwrap();
        let mut node = Command::new(LARKFS);
        node.args(["node", "--config"]).arg(&config).args(flags).envs(environment.iter().copied());
        String::from_utf8(node.output().unwrap().stderr).unwrap()
    };
    let (file, environment) = ("key-file = /by-file", [("LARKFS_KEY_FILE", "/by-environment")]);
    assert!(complaint(file, &[], &[]).contains("/by-file"));
    assert!(complaint(file, &[], &["--join", "127.0.0.1:2"]).contains("/by-file"));
    assert!(complaint(file, &environment, &[]).contains("/by-environment"));
    assert!(complaint(file, &environment, &["--key-file", "/by-flag"]).contains("/by-flag"));
    assert!(complaint("colour = red", &[], &[]).contains("line 6: there is no option `colour`"));
}

#[test]
fn every_command_has_help_and_the_package_has_all_its_parts() {
    for command in ["keygen", "node", "status", "nodes", "top", "where", "warm", "drain", "forget", "fsck"] {
        let (code, printed) = larkfs(&[command], "--help");
        assert!(code == 0 && printed.contains("Usage:"), "{printed}");
    }
    let dir = tempfile::TempDir::new().unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb");
    let package =
        String::from_utf8(Command::new(script).arg(LARKFS).arg(dir.path()).output().unwrap().stdout).unwrap();
    let listing = String::from_utf8(
        Command::new("dpkg-deb").args(["--contents", package.trim()]).output().unwrap().stdout,
    )
    .unwrap();
    for part in ["bin/larkfs", "larkfs.service", "larkfs.conf", "man1/larkfs-node.1.gz", "completions/larkfs"]
    {
        assert!(listing.contains(part), "{part} is not in {listing}");
    }
}

/// Repeats `work` on a thread of its own, for as long as `test` runs.
pub fn under_load(work: impl Fn(u64) + Sync, test: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0..).take_while(|_| !stopped.load(Ordering::Relaxed)) {
                work(round);
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        let _stop = Stop(&stopped);
        test();
    });
}
