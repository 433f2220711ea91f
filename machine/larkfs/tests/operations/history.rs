//! Snapshots, changes, versions and restoring.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;

use serde_json::json;

use crate::dashboard::{ANY_PORT, metric};
use crate::*;

const ARTIST: u32 = 4001;

/// Every kind of thing that a tree may hold.
pub const SHOW: &str = r#"
    mkdir -p show/shot1/cache show/shot2 show/empty
    head -c 5000000 /dev/urandom > show/shot1/scene
    for n in $(seq 150); do echo $n > show/shot1/cache/$n; done
    echo odd > "show/$(printf 'a \377\nb')"
    ln show/shot1/scene show/shot2/published
    ln -s ../shot1/scene show/shot2/symlink
    mkfifo show/pipe
    truncate -s 50G show/sparse && echo end >> show/sparse
    echo notes > notes && mv notes show/shot2 && setfattr -n user.take -v 7 show/shot2/notes
    setfacl -m u:4002:r show/shot2/notes && setfacl -d -m g:4003:rwx show/shot2 && chmod g+s show/shot2
    [ $(id -u) != 0 ] || chown -hR 4001:4001 show/shot2
    touch -d 2001-02-03 show/shot1/cache/1 show/shot1
"#;

pub fn shell(dir: &Path, script: &str) -> String {
    shell_as(rustix::process::geteuid().as_raw(), dir, script)
}

/// The user may have no right to the program's directory, so `larkfs` runs it by a descriptor.
fn shell_as(user: u32, dir: &Path, script: &str) -> String {
    let mut command = Command::new("bash");
    command.arg("-euc").arg(format!("larkfs() {{ /proc/self/fd/0 \"$@\"; }}; {script}"));
    if user != rustix::process::geteuid().as_raw() {
        command.uid(user).gid(user);
    }
    let output = command.current_dir(dir).stdin(fs::File::open(LARKFS).unwrap()).output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{script}\n{printed}");
    printed
}

/// All that a copy must preserve, as other programs see it.
pub fn listing(dir: &Path) -> String {
    let script = r"
        find . -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %T@ %s %l\n' | sort
        find . -type f -size -100M -print0 | sort -z | xargs -0 md5sum
        find . -print0 | sort -z | xargs -0 getfattr -hdm-";
    shell(dir, script)
}

#[test]
fn a_deleted_tree_comes_back_whole_and_without_copying() {
    with_cluster(3, &[], |cluster| {
        let [here, there, _] = &cluster.mounts()[..] else { unreachable!() };
        shell(here, SHOW);
        let before = listing(&there.join("show"));
        assert_eq!(report(&["snapshot", "take", "monday"], here)["kept"], "pinned");
        let reaped = || -> u64 {
            let count = |node: &larkfs_cluster::Node| {
                node.ask("meters").unwrap()["counters"]["manager_orphans_reaped"].as_u64()
            };
            cluster.nodes().iter().filter_map(count).sum()
        };
        // The files are gone the first time, and are still orphans the second.
        for _ in 0..2 {
            shell(here, "rm -r show");
            eventually("the files reaped", || reaped() > 150);
            let restored = report(&["restore", "--from", "monday"], here.join("show"));
            assert_eq!(
                [&restored["revived"], &restored["copied"], &restored["failures"]],
                [&json!(162), &json!(0), &json!([])]
            );
            assert_eq!([listing(&here.join("show")), listing(&there.join("show"))], [&before[..]; 2]);
            assert_eq!(there.join("show/shot2/published").metadata().unwrap().nlink(), 2);
        }
        shell(there, "rm -r show; larkfs restore --from monday show/shot1/cache/7");
        assert_eq!(shell(here, "find show -type f | xargs cat"), "7\n");

        // A file that lives on elsewhere is copied, once for all its names.
        shell(
            here,
            "larkfs restore --from monday show; mv show/shot1/scene .; echo more >> scene; rm -r show",
        );
        assert_eq!(report(&["restore", "--from", "monday"], here.join("show"))["copied"], 2);
        assert_eq!(listing(&there.join("show")), before);
        assert_eq!(there.join("show/shot2/published").metadata().unwrap().nlink(), 2);
    });
}

#[test]
fn a_deleted_name_comes_back_as_a_link_to_its_changed_file() {
    with_cluster(3, &[], |cluster| {
        for (number, change) in ["chmod 600", "touch -d 2001-02-03", "truncate -s 1"].iter().enumerate() {
            let script = format!(
                "mkdir {number}; cd {number}; echo scene > a; chmod 644 a; ln a b; ln a c; larkfs snapshot take s{number} . > ../log
                rm b; {change} a; larkfs restore --from s{number} . > ../log; stat -c '%h %a %s' a b c"
            );
            assert_eq!(shell(&cluster.mounts()[0], &script), "3 644 6\n".repeat(3), "{change}");
        }
    });
}

#[test]
fn a_scene_that_was_saved_over_has_versions_and_a_restore_can_be_undone() {
    with_cluster(3, &[], |cluster| {
        let [here, there, _] = &cluster.mounts()[..] else { unreachable!() };
        let script = "
            larkfs snapshot schedule off .; mkdir shot; echo one > shot/scene; echo x > shot/old; larkfs snapshot take a .
            echo two > shot/scene; larkfs snapshot take b .; larkfs snapshot take c .
            echo three > shot/new; mv shot/new shot/scene; chmod 600 shot/old; mv shot final; larkfs snapshot take d .";
        shell(here, script);
        let versions = report(&["versions"], there.join("final/scene"));
        let brief = versions.as_array().unwrap().iter().map(|it| json!([it["snapshot"], it["is_current"]]));
        assert_eq!(Value::from_iter(brief), json!([["a", false], ["c", false], ["d", true]]));
        assert_eq!(shell(there, "larkfs changes a b .; larkfs changes b c ."), "modified    shot/scene\n");
        let changes = "moved       shot/ -> final/\nattributes  final/old\ncreated     final/scene\ndeleted     shot/scene\n";
        assert_eq!(shell(there, "larkfs changes a d ."), changes);

        for (from, contents) in [("", "two\n"), ("--from a", "one\n"), ("", "two\n"), ("--from d", "three\n")]
        {
            shell(there, &format!("larkfs restore {from} final/scene"));
            assert_eq!(fs::read_to_string(here.join("final/scene")).unwrap(), contents);
        }
    });
}

#[test]
fn scheduled_history_counts_as_free_and_makes_way_for_saves() {
    const SCENE_BYTES: u64 = 8_000_000;
    in_turn(|| {
        let cluster = &TestCluster::with_capacity(3, "96MiB", &ANY_PORT);
        let here = &cluster.mounts()[0];
        let used_bytes = || report(&["status"], here)["used_bytes"].as_u64().unwrap();
        let free_bytes = || rustix::fs::statvfs(here).map(|it| it.f_bavail * it.f_frsize).unwrap();
        let (empty_bytes, room_bytes) = (used_bytes(), free_bytes());
        report(&["snapshot", "schedule", "400x1s"], here);
        for version in 0..=room_bytes * 3 / 2 / SCENE_BYTES {
            let mut scene = fs::File::create(here.join("scene")).unwrap();
            scene.write_all(&noise(version, SCENE_BYTES as usize)).and_then(|()| scene.sync_all()).unwrap();
            std::thread::sleep(Duration::from_millis(1300));
            if version == 3 {
                let kept = || report(&["status"], here)["history"]["scheduled_bytes"].as_u64();
                eventually("two old versions kept", || kept() > Some(2 * SCENE_BYTES));
                eventually("them counted as free", || free_bytes() > room_bytes - 2 * SCENE_BYTES);
            }
        }
        assert!(larkfs(&["status"], here).1.contains("shorter than planned"));
        eventually("the warning as a metric", || {
            metric(cluster, "larkfs_cluster_history_shortened") == Some(1.0)
        });
        shell(
            here,
            "larkfs snapshot schedule off .; larkfs snapshot take .; rm scene; larkfs snapshot drop --all .",
        );
        eventually("all the room returned", || used_bytes() < empty_bytes + SCENE_BYTES / 2);
    });
}

#[test]
fn bad_requests_about_history_get_clear_errors() {
    with_cluster(3, &[], |cluster| {
        let here = &cluster.mounts()[0];
        shell(
            here,
            "mkdir -p full/x frames; larkfs scratch frames; echo 1 > frames/1; larkfs snapshot take a .; larkfs snapshot take b .",
        );
        for (command, error) in [
            ("larkfs snapshot take a .", "there is a snapshot named a already"),
            ("larkfs snapshot take x/y .", "must not begin with a dot or a dash, or have a slash"),
            ("larkfs snapshot drop a nope .", "there is no snapshot named \"nope\""),
            ("larkfs snapshot drop .", "name a snapshot"),
            ("larkfs snapshot schedule hourly .", "expected some such as 60x1m"),
            ("larkfs snapshot schedule 9999x1m .", "at most 500"),
            ("larkfs snapshot reserve 51% .", "expected 0% to 50%"),
            ("larkfs changes b a .", "name the earlier one first"),
            ("larkfs restore never", "no snapshot has"),
            ("larkfs restore --from a frames/1", "snapshot a does not have"),
            ("larkfs restore ../../cluster.json", "is not on a larkfs mount"),
            ("larkfs scratch full", "is not empty"),
            ("larkfs backup copy .", "must be outside"),
            ("larkfs backup ../.. .", "neither empty nor a larkfs backup"),
            ("ln frames/1 kept", "cross-device"),
        ] {
            let printed = shell(here, &format!("! {command}"));
            assert!(printed.contains(error), "{command}: {printed}");
        }
        assert_eq!(shell(here, "larkfs snapshot schedule 3x2h,10x90s ."), "10x90s 3x2h\n");
        assert_eq!(shell(here, "larkfs snapshot reserve .; larkfs snapshot reserve 12 ."), "5%\n12%\n");
    });
}

#[test]
fn a_user_restores_only_what_they_could_have_read_and_written() {
    if !larkfs_cluster::has_root() {
        return;
    }
    with_cluster(3, &[], |cluster| {
        let here = &cluster.mounts()[0];
        let script = "
            chmod a+x ../.. ..; mkdir -m 777 shot; mkdir -m 700 private; echo x > private/open; chmod 666 private/open
            echo secret > shot/secret; chmod 600 shot/secret; echo own > shot/own; chown 4001 shot/own
            echo secret > shot/reused; chmod 600 shot/reused; larkfs snapshot take a .
            echo public > shot/reused; chmod 666 shot/reused; rm shot/own shot/secret private/open";
        shell(here, script);
        let printed = shell_as(ARTIST, here, "! larkfs restore --from a shot");
        assert!(printed.contains("shot/secret") && printed.contains("shot/reused"), "{printed}");
        assert_eq!(shell(here, "cat shot/*"), "own\npublic\n");
        for command in [
            "versions private/open",
            "restore private/open",
            "snapshot drop a .",
            "snapshot take .",
            "changes a a .",
        ] {
            let printed = shell_as(ARTIST, here, &format!("! larkfs {command}"));
            assert!(
                printed.contains("only root") || printed.contains("does not allow"),
                "{command}: {printed}"
            );
        }
    });
}

#[test]
fn every_directory_has_an_unlisted_and_read_only_snapshot_directory() {
    with_cluster(3, &[], |cluster| {
        let [here, there, _] = &cluster.mounts()[..] else { unreachable!() };
        shell(
            here,
            &format!("{SHOW} mkdir many; (cd many; seq 1500 | xargs touch); larkfs snapshot schedule off ."),
        );
        let before = listing(&here.join("show"));
        shell(
            here,
            "larkfs snapshot drop --all .; larkfs snapshot take monday .; rm -r show/* many; mkdir show/shot2 new",
        );
        assert_eq!(listing(&there.join("show/.snapshot/monday")), before);
        let script = "
            ls -A show; ls show/shot2/.snapshot; ls new/.snapshot; ls .snapshot/monday/many | wc -l
            cd show; cp shot2/.snapshot/monday/notes .snapshot/monday/sparse .; cat notes; tail -c4 sparse
            ! touch .snapshot/monday/x; ! rm .snapshot/monday/sparse; ! tee .snapshot/monday/shot2/notes < notes > notes2";
        let printed = shell(there, script);
        assert!(
            printed.starts_with("shot2\nmonday\n1500\nnotes\nend\n")
                && printed.matches("Read-only").count() == 3,
            "{printed}"
        );
        shell(there, "larkfs snapshot drop monday .; ! test -e show/.snapshot/monday/sparse");
    });
}

#[test]
fn a_tree_is_counted_exactly_and_refuses_more_while_it_is_over_its_quota() {
    with_cluster(3, &[], |cluster| {
        let [here, there, _] = &cluster.mounts()[..] else { unreachable!() };
        shell(
            here,
            "mkdir -p job/a/b other; cd job; echo scene > a/b/scene; ln a/b/scene link; larkfs quota set . 2MB",
        );
        let usage = || report(&["du"], there.join("job"));
        assert_eq!(usage(), json!({ "bytes": 6, "files": 1, "directories": 3 }));
        shell(here, "cd job/a; seq 1100 | xargs touch");
        assert_eq!(usage()["files"], 1101);

        let mut runaway = fs::File::create(here.join("job/a/1100")).unwrap();
        let mut accepted = 0;
        eventually("the runaway job stopped", || match runaway.write(&[7; 1_000_000]) {
            Ok(bytes) => runaway.sync_all().map(|()| accepted += bytes).map(|()| false).unwrap(),
            Err(error) => error.kind() == std::io::ErrorKind::QuotaExceeded,
        });
        runaway.sync_all().unwrap();
        drop(runaway);
        assert_eq!(usage()["bytes"], accepted + 6);
        let printed = shell(
            there,
            "echo fine > other/x; cd job/a/b; ! (echo lost > scene); ! touch new; ! mkdir dir; cat scene",
        );
        assert!(
            printed.starts_with("scene\n") && printed.matches("quota exceeded").count() == 3,
            "{printed}"
        );
        assert_eq!(
            report(&["quota", "list"], there),
            json!([{ "path": "/job", "limit_bytes": 2_000_000, "used_bytes": accepted + 6 }])
        );

        shell(there, "rm job/a/1100");
        eventually("room below the quota", || fs::write(there.join("job/new"), "x").is_ok());
        shell(there, "larkfs quota clear job; ! larkfs quota clear job");
    });
}
