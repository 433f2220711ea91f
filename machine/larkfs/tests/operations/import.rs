//! `larkfs import`. The source is the model, and other programs compare it with what another machine sees.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use larkfs_cluster::Scope;
use serde_json::json;

use crate::history::{SHOW, listing, shell};
use crate::*;

fn with_source(nodes: usize, test: impl FnOnce(&TestCluster, &Path)) {
    if larkfs_cluster::has_root() {
        with_cluster(nodes, &[], |cluster| test(cluster, tempfile::tempdir().unwrap().path()));
    }
}

fn start(source: &Path, dest: &Path, options: &[&str]) -> Child {
    let mut command = Command::new(LARKFS);
    command
        .args(["import", "--json"])
        .args(options)
        .args([source, dest])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap()
}

fn finish(import: Child) -> (Option<i32>, Value) {
    let output = import.wait_with_output().unwrap();
    (output.status.code(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

#[track_caller]
fn import(source: &Path, dest: &Path, options: &[&str], status: i32) -> Value {
    let (code, summary) = finish(start(source, dest, options));
    assert_eq!(code, Some(status), "{summary}");
    summary
}

fn failed_paths(summary: &Value) -> Vec<&str> {
    summary["failures"].as_object().unwrap().keys().map(String::as_str).collect()
}

fn all_below(top: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> {
    let entries = walkdir::WalkDir::new(top).min_depth(1).sort_by_file_name().into_iter().map(Result::unwrap);
    entries.map(move |it| (it.path().strip_prefix(top).unwrap().into(), it.metadata().unwrap()))
}

#[track_caller]
fn assert_equal(source: &Path, dest: &Path) {
    let names_of_each_file = |top| {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        all_below(top).for_each(|(path, it)| files.entry(it.ino()).or_default().push((path, it.rdev())));
        BTreeSet::from_iter(files.into_values())
    };
    let lines = |top| BTreeSet::from_iter(listing(top).lines().map(String::from));
    assert_eq!(Vec::from_iter(lines(source).symmetric_difference(&lines(dest))), [""; 0]);
    assert_eq!(listing(source), listing(dest));
    assert_eq!(names_of_each_file(source), names_of_each_file(dest));
}

/// A lease on a file of the source, which keeps whoever opens it waiting until this is dropped.
struct Gate(File);

impl Gate {
    fn shut(path: &Path) -> Gate {
        const F_SETSIG: i32 = 10;
        let gate = Gate(File::options().read(true).write(true).open(path).unwrap());
        assert_eq!(
            [gate.control(F_SETSIG, libc::SIGURG), gate.control(libc::F_SETLEASE, libc::F_WRLCK)],
            [0; 2]
        );
        gate
    }

    fn await_reader(&self) {
        eventually("the import open a file", || self.control(libc::F_GETLEASE, 0) != libc::F_WRLCK);
    }

    #[expect(unsafe_code, reason = "neither nix nor rustix has leases")]
    fn control(&self, command: i32, argument: i32) -> i32 {
        // SAFETY: these commands take a number.
        unsafe { libc::fcntl(self.0.as_raw_fd(), command, argument) }
    }
}

#[test]
fn an_import_equals_its_source_and_a_further_one_copies_only_what_has_changed() {
    with_source(3, |cluster, source| {
        let [here, there] = [0, 1].map(|it| cluster.mounts()[it].join("in"));
        let more = "cd show; mknod null c 1 3; : > nothing; head -c 300000 /dev/urandom > tool
            head -c 3000000 /dev/urandom > shot2/plate; chown 7:8 tool shot2/plate; chmod 6755 tool shot2/plate
            setfattr -hn trusted.origin -v old shot2/symlink tool shot2/plate; chmod 500 empty
            echo a > gap; truncate -s 900000 gap; echo b >> gap";
        shell(source, &format!("{SHOW}{more}"));
        import(source, &here, &["--verify"], 0);
        assert_equal(source, &there);
        let blocks = |name| there.join("show").join(name).metadata().unwrap().blocks();
        assert!(blocks("sparse") + blocks("gap") < 100);
        let counts = |it: Value| {
            ["names_copied", "attributes_set", "removed", "extra_names"].map(|key| it[key].clone())
        };
        assert_eq!(counts(import(source, &here, &[], 0)), [0, 0, 0, 0]);

        let changes = "cd show; cp -p shot1/cache/2 was; echo X > shot1/cache/2; touch -r was shot1/cache/2; rm was
            echo more >> shot2/published; chmod 600 shot1/cache/3; chown 9 shot1; rm -r shot1/cache/1?? empty";
        shell(source, changes);
        assert_eq!(counts(import(source, &here, &[], 1)), [3, 2, 0, 52]);
        assert_eq!(counts(import(source, &here, &["--delete"], 0)), [0, 0, 52, 0]);
        assert_equal(source, &there);
        assert_eq!(larkfs(&["fsck"], &there).0, 0);
    });
}

#[test]
fn a_further_run_opens_no_file_that_is_unchanged() {
    with_source(3, |cluster, source| {
        let dest = cluster.mounts()[0].join("in");
        shell(
            source,
            "echo a > inline; head -c 70000 /dev/urandom > batched; head -c 2M /dev/urandom > large",
        );
        import(source, &dest, &[], 0);
        let gates = ["inline", "batched", "large"].map(|it| Gate::shut(&source.join(it)));
        for _ in 0..2 {
            assert_eq!(import(source, &dest, &[], 0)["unchanged"], 3);
            assert!(gates.iter().all(|it| it.control(libc::F_GETLEASE, 0) == libc::F_WRLCK));
        }
    });
}

#[test]
fn reading_back_finds_a_change_that_has_left_size_and_time_alone() {
    with_source(3, |cluster, source| {
        let dest = cluster.mounts()[0].join("in");
        shell(source, "echo right | tee file > gate; ln gate twin");
        // Files with several names come last, so the other is then in place.
        let gate = Gate::shut(&source.join("gate"));
        let running = start(source, &dest, &["--verify"]);
        gate.await_reader();
        shell(&dest, &format!("echo wrong > file; touch -r {}/file file", source.display()));
        drop(gate);
        let (status, summary) = finish(running);
        assert_eq!((status, failed_paths(&summary)), (Some(2), vec!["./file"]));
        assert_equal(source, &dest);
    });
}

#[test]
fn what_changes_or_cannot_be_imported_is_named_and_stops_no_other() {
    with_source(3, |cluster, source| {
        let dest = cluster.mounts()[0].join("in");
        shell(
            source,
            "mkdir closed; echo old | tee small early secret closed/kept > fine; head -c 2000000 /dev/zero > large",
        );
        import(source, &dest, &[], 0);
        shell(
            source,
            "mkdir .snapshot; echo new | tee small early secret fine >> large; chown 7 secret closed; chmod 700 secret closed",
        );
        let gates = ["small", "large"].map(|it| Gate::shut(&source.join(it)));
        let mut command = Command::new("setpriv");
        command.args([
            "--bounding-set=-dac_override,-dac_read_search",
            LARKFS,
            "import",
            "--json",
            "--delete",
        ]);
        let running = command.args([source, &dest]).stdout(Stdio::piped()).spawn().unwrap();
        for gate in gates {
            gate.await_reader();
            fs::write(source.join("early"), "newer").unwrap();
            gate.0.write_all_at(b"torn and longer", gate.0.metadata().unwrap().len() - 1).unwrap();
        }
        let (status, summary) = finish(running);
        assert_eq!(status, Some(2));
        assert_eq!(
            failed_paths(&summary),
            ["./.snapshot", "./closed", "./early", "./large", "./secret", "./small"]
        );
        assert_eq!(
            shell(&dest, "cat fine small secret closed/kept; stat -c %s large"),
            "new\nold\nold\nold\n2000000\n"
        );
        fs::remove_dir(source.join(".snapshot")).unwrap();
        import(source, &dest, &[], 0);
        assert_equal(source, &dest);
    });
}

#[test]
fn an_import_keeps_to_quotas_and_to_its_destination() {
    with_source(3, |cluster, source| {
        let (mount, outside) = (&cluster.mounts()[0], tempfile::tempdir().unwrap());
        let dest = mount.join("in");
        shell(source, "mkdir shot; head -c 1000000 /dev/urandom | tee shot/first > second");
        shell(mount, &format!("mkdir in; ln -s {} in/shot", outside.path().display()));
        import(source, &dest, &[], 0);
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
        assert_eq!(report(&["du"], &dest)["bytes"], json!(2_000_000));
        shell(mount, "larkfs quota set in 1MiB");
        eventually("the quota to be exceeded", || {
            File::options().write(true).open(dest.join("shot/first")).is_err()
        });
        shell(source, "echo > shot/small; head -c 2000000 /dev/zero > shot/large");
        assert_eq!(failed_paths(&import(source, &dest, &[], 2)), ["./shot/large", "./shot/small"]);

        import(source, &outside.path().join("new"), &[], 3);
        import(&dest, &dest.join("shot"), &[], 3);
        import(&source.join("shot/small"), &dest, &[], 3);
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 0);
    });
}

/// Makes, replaces, links, moves and removes at random. Few names are used, so that kinds take each other's places.
fn churn(source: &Path, random: &mut fastrand::Rng, steps: usize) {
    for _ in 0..steps {
        let mut path = || {
            let dirs = PathBuf::from_iter((0..random.usize(..3)).map(|_| format!("n{}", random.u8(..3))));
            source.join(dirs).join(format!("n{}", random.u8(..12)))
        };
        let (path, other) = (path(), path());
        let remove = || fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        let size = [0, 100, 4096, 4097, 70_000, 70_000, 1_100_000][random.usize(..7)];
        let _or_it_made_no_sense = match random.u8(..12) {
            0 => remove(),
            1 => remove().and_then(|()| fs::create_dir(&path)),
            2 | 3 => fs::hard_link(&other, &path),
            4 => fs::rename(&other, &path),
            5 => std::os::unix::fs::symlink("nowhere/at/all", &path),
            6 => std::os::unix::fs::lchown(&path, Some(random.u32(..5)), None),
            _ => fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(&path, noise(random.u64(..), size))),
        };
    }
}

#[test]
fn two_machines_mirror_a_changing_tree_through_kills_and_never_show_part_of_a_file() {
    with_source(5, |cluster, source| {
        let dests = Vec::from_iter(cluster.mounts().iter().map(|it| it.join("in")));
        let files = |top: &Path| {
            let paths = all_below(top).filter(|(_, it)| it.is_file()).map(|(path, _)| path);
            BTreeSet::from_iter(paths.map(|path| (fs::read(top.join(&path)).unwrap(), path)))
        };
        let start_both = || {
            [(0, "1/2"), (1, "2/2")]
                .map(|(at, part)| start(source, &dests[at], &["--delete", "--part", part]))
        };
        let (mut random, mut versions) = (fastrand::Rng::with_seed(59), BTreeSet::new());
        fs::create_dir(&dests[0]).unwrap();
        // None, the importing node, and another.
        for victim in [None, Some(0), Some(3)] {
            churn(source, &mut random, 400);
            fs::write(source.join("gate"), noise(random.u64(..), 2_000_000)).unwrap();
            versions.extend(files(source));
            let (gate, mut running) = (Gate::shut(&source.join("gate")), start_both());
            while gate.control(libc::F_GETLEASE, 0) == libc::F_WRLCK {
                assert!(running.iter_mut().any(|it| it.try_wait().unwrap().is_none()));
                std::thread::yield_now();
            }
            let node = victim.map(|it| cluster.node(it).unwrap());
            match &node {
                None => running.iter_mut().for_each(|it| it.kill().unwrap()),
                Some(node) => node.kill(Scope::NodeOnly).unwrap(),
            }
            drop(gate);
            node.filter(|it| it.index() == 0).inspect(|it| it.restart().unwrap());
            let statuses = running.map(|it| finish(it).0);
            assert!(
                files(&dests[2]).iter().all(|it| versions.contains(it)),
                "a file is in no version of the source"
            );
            match victim {
                Some(3) => assert_eq!(statuses, [Some(0); 2]),
                _ => assert_eq!(start_both().map(|it| finish(it).0), [Some(0); 2]),
            }
            assert_equal(source, &dests[2]);
        }
    });
}

#[test]
#[ignore = "waits for a verdict of loss"]
fn an_import_replaces_the_files_that_have_lost_data() {
    with_source(8, |cluster, source| {
        let dest = cluster.mounts()[0].join("in");
        shell(source, "for n in $(seq 24); do mkdir $n; head -c ${n}00000 /dev/urandom > $n/scene; done");
        import(source, &dest, &[], 0);
        let council = report(&["status"], &dest)["council"].as_array().unwrap().clone();
        let mut others = Vec::from_iter(1..8);
        others.sort_by_key(|&index| council.iter().any(|id| format!("n{id}") == id_of(cluster, index)));
        let reimaged = Vec::from_iter(others[..3].iter().map(|&index| cluster.node(index).unwrap()));
        reimaged.iter().for_each(|node| node.stop().unwrap());
        reimaged.iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
        eventually("the verdict", || report(&["status"], &dest)["health"] == "lost");
        assert!(report(&["accept-loss", "--yes"], &dest)["files"][0].is_object());
        cluster.wait_ready().unwrap();
        import(source, &dest, &[], 0);
        assert_equal(source, &reimaged[0].mount().join("in"));
    });
}

#[test]
#[ignore = "fills the disks"]
fn a_full_cluster_gets_only_whole_files_and_the_import_goes_on_once_there_is_room() {
    if !larkfs_cluster::has_root() {
        return;
    }
    in_turn(|| {
        let (cluster, source) = (TestCluster::with_capacity(5, "128MiB", &[]), tempfile::tempdir().unwrap());
        let (source, [here, there]) = (source.path(), [0, 1].map(|it| cluster.mounts()[it].join("in")));
        shell(source, "mkdir small large; head -c 300M /dev/urandom | split -b 300K - small/");
        shell(source, "head -c 200M /dev/urandom | split -b 10M - large/");
        assert!(import(source, &here, &[], 2)["names_copied"].as_u64() > Some(0));
        for (path, _) in all_below(&there).filter(|(_, it)| it.is_file()) {
            assert!(fs::read(there.join(&path)).unwrap() == fs::read(source.join(path)).unwrap());
        }
        shell(source, "rm small/[a-x]* large/a[b-z]");
        eventually("room", || finish(start(source, &here, &["--delete"])).0 == Some(0));
        assert_equal(source, &there);
    });
}
