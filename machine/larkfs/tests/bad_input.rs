//! Each mistake that an operator can make ends the node with a message that says what to do, and
//! leaves its data as it was.

mod common;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, Permissions};
use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use common::{LARKFS, TestCluster};
use tempfile::TempDir;

/// A command line that would work, for a test to spoil.
struct Attempt {
    dir: TempDir,
    data: PathBuf,
    key: PathBuf,
    mount: PathBuf,
    listen: String,
    entry: String,
}

impl Attempt {
    fn new() -> Attempt {
        let dir = TempDir::new().unwrap();
        let [data, key, mount] = ["data", "key", "mount"].map(|name| dir.path().join(name));
        fs::create_dir(&mount).unwrap();
        assert!(Command::new(LARKFS).arg("keygen").arg(&key).status().unwrap().success());
        Attempt { dir, data, key, mount, listen: unused_address(), entry: "--new".into() }
    }

    fn joining(cluster: &TestCluster) -> Attempt {
        let entry = format!("--join={}", cluster.nodes()[0].address());
        Attempt { key: cluster.key_file(), entry, ..Attempt::new() }
    }

    fn add_arguments<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.args(["node", "--listen", &self.listen, &self.entry]).arg("--data").arg(&self.data);
        command.arg("--key-file").arg(&self.key).arg("--mount").arg(&self.mount)
    }

    fn fails_saying(&self, words: &str) {
        assert_fails_saying(self.add_arguments(&mut Command::new(LARKFS)), words);
    }

    fn has_left_a_mount(&self) -> bool {
        fs::read_to_string("/proc/self/mounts").unwrap().contains(self.mount.to_str().unwrap())
    }

    fn fails_harmlessly_saying(&self, words: &str) {
        let before = files(&self.data);
        self.fails_saying(words);
        assert!(files(&self.data) == before, "the data directory was changed");
    }
}

fn unused_address() -> String {
    format!("127.{}.{}.1:{}", fastrand::u8(128..), fastrand::u8(..), fastrand::u16(10_000..30_000))
}

fn assert_fails_saying(command: &mut Command, words: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1..=3)) && said.contains(words), "{}: {said}", output.status);
}

fn files(dir: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().filter(|entry| entry.path().is_file());
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

#[test]
fn keygen_never_overwrites_a_key() {
    let attempt = Attempt::new();
    let key = fs::read(&attempt.key).unwrap();
    assert_fails_saying(Command::new(LARKFS).arg("keygen").arg(&attempt.key), "exists");
    assert_eq!(fs::read(&attempt.key).unwrap(), key);
}

#[test]
fn the_option_for_cached_reads_is_refused() {
    assert_fails_saying(Command::new(LARKFS).args(["node", "--cached-reads"]), "'--cached-reads'");
}

#[test]
fn a_key_file_that_is_exposed_damaged_or_missing() {
    let attempt = Attempt::new();
    fs::set_permissions(&attempt.key, Permissions::from_mode(0o644)).unwrap();
    attempt.fails_harmlessly_saying("chmod 600");
    fs::set_permissions(&attempt.key, Permissions::from_mode(0o600)).unwrap();
    fs::write(&attempt.key, b"\xff hunter2").unwrap();
    attempt.fails_harmlessly_saying("not a larkfs key");
    fs::remove_file(&attempt.key).unwrap();
    attempt.fails_harmlessly_saying("larkfs keygen");
}

#[test]
fn a_data_directory_that_other_users_can_write() {
    let attempt = Attempt::new();
    fs::create_dir(&attempt.data).unwrap();
    fs::set_permissions(&attempt.data, Permissions::from_mode(0o777)).unwrap();
    attempt.fails_harmlessly_saying("chmod 700");
}

#[test]
fn a_port_that_is_busy_or_an_address_that_is_not_ours() {
    let mut attempt = Attempt::new();
    let _busy = TcpListener::bind(&attempt.listen).unwrap();
    attempt.fails_harmlessly_saying("is in use");
    attempt.listen = "192.0.2.1:7400".into();
    attempt.fails_harmlessly_saying("not an address of this machine");
}

#[test]
fn a_mount_point_that_is_missing_or_would_hide_the_data() {
    let mut attempt = Attempt::new();
    attempt.mount = attempt.dir.path().join("missing");
    attempt.fails_harmlessly_saying("--mount must name a directory");
    attempt.mount = attempt.dir.path().into();
    attempt.fails_harmlessly_saying("would hide the data directory");
}

#[test]
fn a_machine_without_dev_fuse() {
    let (attempt, mut command) = (Attempt::new(), Command::new("unshare"));
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.args(["--mount", "sh", "-c", r#"mount -t tmpfs none /dev && exec "$@""#, "sh", LARKFS]);
    assert_fails_saying(attempt.add_arguments(&mut command), "modprobe fuse");
    assert!(files(&attempt.data).is_empty());
}

#[test]
fn a_machine_on_which_the_mount_could_not_keep_its_promises() {
    if !larkfs_cluster::has_root() {
        return;
    }
    let cases: [(&[&str], _); 4] = [
        (&["setpriv", "--bounding-set=-dac_read_search"], "run it as root. To mount all the same"),
        (&["setpriv", "--bounding-set=-sys_ptrace"], "--risk-wrong-answers"),
        (&["unshare", "--map-root-user", "--mount"], "outside any user namespace"),
        (&["unshare", "--pid", "--kill-child"], "own process namespace"),
    ];
    for (words, complaint) in cases {
        let (attempt, mut command) = (Attempt::new(), Command::new("timeout"));
        command.arg("60").args(words).arg(LARKFS).env_remove("LARKFS_RISK_WRONG_ANSWERS");
        assert_fails_saying(attempt.add_arguments(&mut command), complaint);
        assert!(files(&attempt.data).is_empty());
    }
}

#[test]
fn a_program_outside_the_nodes_process_namespace() {
    if !larkfs_cluster::has_root() {
        return;
    }
    for takes_risk in [false, true] {
        let (attempt, mut command) = (Attempt::new(), Command::new("unshare"));
        command.args(["--pid", "--kill-child", "--mount-proc", LARKFS]);
        attempt.add_arguments(&mut command).env("LARKFS_RISK_WRONG_ANSWERS", takes_risk.to_string());
        let mut node = command.spawn().unwrap();
        let (process, began) = (format!("/proc/{}", node.id()), Instant::now());
        let mount = attempt.mount.to_str().unwrap();
        while !fs::read_to_string(format!("{process}/mounts")).unwrap_or_default().contains(mount)
            && began.elapsed() < Duration::from_secs(120)
        {
            std::thread::sleep(Duration::from_millis(100));
        }
        let status = Command::new(LARKFS).args(["status", "--json"]).arg(&attempt.data).output().unwrap();
        let opened = fs::File::open(format!("{process}/root{mount}")).map(drop).map_err(|error| error.kind());
        node.kill().and_then(|()| node.wait()).unwrap();
        assert!(String::from_utf8_lossy(&status.stdout).contains("health"), "{status:?}");
        assert_eq!(opened, if takes_risk { Ok(()) } else { Err(ErrorKind::PermissionDenied) });
    }
}

#[test]
fn a_seed_that_does_not_answer() {
    Attempt { entry: format!("--join={}", unused_address()), ..Attempt::new() }
        .fails_saying("check the --join address");
}

#[test]
fn a_wrong_key_is_named_on_both_sides() {
    let cluster = TestCluster::up(1, &[]);
    let entry = Attempt::joining(&cluster).entry;
    Attempt { entry, ..Attempt::new() }.fails_harmlessly_saying("different cluster key");
    // The node has logged it by the time that it answers anything later.
    let node = cluster.nodes()[0];
    let key = fs::read_to_string(cluster.key_file()).unwrap();
    include!(concat!(env!("OUT_DIR"), "/build.rs")).declare();
    larkfs_net::greet(node.address(), &key.parse().unwrap(), std::time::Duration::from_secs(60)).unwrap();
    let log = fs::read_to_string(node.log_file()).unwrap();
    assert!(log.contains("different cluster key") && !log.contains(key.trim()), "{log}");
}

#[test]
fn a_data_directory_or_mount_that_is_in_use() {
    let cluster = TestCluster::up(1, &[]);
    let node = cluster.nodes()[0];
    Attempt { data: node.data_dir(), ..Attempt::joining(&cluster) }
        .fails_saying("another larkfs node is using it");
    Attempt { mount: node.mount(), ..Attempt::joining(&cluster) }.fails_harmlessly_saying("already mounted");
    assert_eq!(node.status().unwrap()["nodes_up"], 1);
}

#[test]
fn a_data_directory_of_another_cluster() {
    let (cluster, other) = (TestCluster::up(1, &[]), TestCluster::up(1, &[]));
    other.nodes()[0].stop().unwrap();
    Attempt { data: other.nodes()[0].data_dir(), ..Attempt::joining(&cluster) }
        .fails_harmlessly_saying("another cluster");
}

#[test]
fn a_data_directory_of_an_unreleased_build() {
    let disks: Vec<BTreeMap<String, larkfs_base::Bytes>> =
        larkfs_base::codec::decode(&larkfs_formats::recording("unreleased-eb110ed5")).unwrap();
    let attempt = Attempt::new();
    fs::create_dir(&attempt.data).unwrap();
    disks[0].iter().for_each(|(name, contents)| fs::write(attempt.data.join(name), contents).unwrap());
    attempt.fails_harmlessly_saying("needs the build of larkfs that wrote it");
    assert_eq!(fs::read_dir(&attempt.data).unwrap().count(), disks[0].len());
}

/// A command that runs the node in a mount namespace of its own, once `script` has run there.
fn after_mounts(script: &str, attempt: &Attempt) -> Command {
    let mut command = Command::new("timeout");
    command.args([
        "60",
        "unshare",
        "--mount",
        "sh",
        "-c",
        &format!(r#"{script} && exec "$@""#),
        "sh",
        LARKFS,
    ]);
    attempt.add_arguments(&mut command).current_dir(&attempt.dir);
    command
}

#[test]
fn a_directory_with_files_below_a_disk_that_is_not_mounted() {
    if !larkfs_cluster::has_root() {
        return;
    }
    let cluster = TestCluster::up(1, &[]);
    let node = cluster.nodes()[0];
    node.stop().unwrap();
    let attempt = Attempt { data: node.data_dir(), ..Attempt::new() };
    let fstab = format!("/dev/sdz1 {} ext4 nofail 0 2\n", attempt.data.display());
    fs::write(attempt.dir.path().join("fstab"), fstab).unwrap();
    let script = "mount -t tmpfs none /etc && cp fstab /etc";
    assert_fails_saying(&mut after_mounts(script, &attempt), "that is not mounted");
}

#[test]
fn a_disk_that_is_not_in_fstab_is_missed_once_the_node_has_run_on_it() {
    if !larkfs_cluster::has_root() {
        return;
    }
    let attempt = Attempt::new();
    fs::create_dir(&attempt.data).unwrap();
    fs::write(attempt.dir.path().join("node.conf"), "").unwrap();
    let run_on_a_disk = r#"mount -t tmpfs -o mode=700 none data && { "$@" & } &&
        while kill -0 $! && [ ! -e data/identity ]; do sleep 0.1; done && kill $! && { wait $!; umount -l data; }"#;
    let mut command = after_mounts(run_on_a_disk, &attempt);
    assert_fails_saying(command.arg("--config=node.conf"), "that is not mounted");
    assert!(files(&attempt.data).is_empty());
}

#[test]
fn a_copy_on_the_same_machine_is_refused_while_the_real_node_is_off() {
    let cluster = TestCluster::up(3, &[]);
    let (real, attempt) = (cluster.nodes()[1], Attempt::joining(&cluster));
    real.stop().unwrap();
    fs::create_dir(&attempt.data).unwrap();
    let copied = files(&real.data_dir());
    copied.iter().for_each(|(name, contents)| fs::write(attempt.data.join(name), contents).unwrap());

    let output = attempt.add_arguments(Command::new("timeout").args(["60", LARKFS])).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("which still has a copy"));
    assert_eq!(output.status.code(), Some(78));
    assert!(files(&attempt.data) == copied, "the data directory was changed");
    assert!(!attempt.has_left_a_mount());
    real.restart().unwrap();
}

#[test]
fn a_clone_on_another_machine_is_refused_while_the_real_node_is_off() {
    if !larkfs_cluster::has_root() {
        return;
    }
    let cluster = TestCluster::up(3, &[]);
    let (real, attempt) = (cluster.nodes()[1], Attempt::joining(&cluster));
    real.stop().unwrap();
    let mut copied = files(&real.data_dir());
    // Whichever id this host has, the note is made to name the one that the clone's machine will have instead.
    let noted = copied.insert("machine".into(), "/etc/machine-id 1111\n".into());
    assert!(noted.is_some() || !fs::read("/etc/machine-id").is_ok_and(|id| id.len() > 1));
    fs::create_dir(&attempt.data).unwrap();
    copied.iter().for_each(|(name, contents)| fs::write(attempt.data.join(name), contents).unwrap());

    let script = "mount -t tmpfs none /etc && mount -t tmpfs none /sys/class && echo 2222 > /etc/machine-id";
    let output = after_mounts(script, &attempt).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("last used on another machine"));
    assert_eq!(output.status.code(), Some(78));
    assert!(files(&attempt.data) == copied, "the data directory was changed");
    assert!(!attempt.has_left_a_mount());
    real.restart().unwrap();
}

#[test]
fn garbage_on_the_port_is_logged_once_and_harms_nothing() {
    let cluster = TestCluster::up(3, &[]);
    let node = cluster.nodes()[0];
    for _ in 0..200 {
        let mut garbage = [0; 300];
        fastrand::fill(&mut garbage);
        let _ = TcpStream::connect(node.address()).unwrap().write_all(&garbage);
    }
    cluster.wait_ready().unwrap();
    assert!(
        (1..5).contains(&fs::read_to_string(node.log_file()).unwrap().matches("not a larkfs node").count())
    );
}

#[test]
fn status_of_something_that_is_no_mount() {
    assert_fails_saying(
        Command::new(LARKFS).arg("status").arg(Attempt::new().dir.path()),
        "not a larkfs mount",
    );
}

#[test]
fn an_ordinary_user_cannot_run_operator_commands() {
    const NOBODY: u32 = 65534;
    if !larkfs_cluster::has_root() {
        return;
    }
    let (cluster, dir) = (TestCluster::up(1, &[]), TempDir::new().unwrap());
    let node = cluster.nodes()[0];
    // With file permissions out of the way, the node itself must refuse.
    let program = dir.path().join("larkfs");
    assert!(Command::new("cp").arg(LARKFS).arg(&program).status().unwrap().success());
    for path in node.data_dir().join("control").ancestors().take(5).chain([dir.path()]) {
        fs::set_permissions(path, Permissions::from_mode(0o777)).unwrap();
    }
    assert_fails_saying(
        Command::new(program).uid(NOBODY).arg("status").arg(node.mount()),
        "user and root may do that",
    );
}

#[test]
fn a_seed_of_another_version() {
    let seed = TcpListener::bind("127.0.0.1:0").unwrap();
    let attempt = Attempt { entry: format!("--join={}", seed.local_addr().unwrap()), ..Attempt::new() };
    let answering = std::thread::spawn(move || {
        let (mut stream, _) = seed.accept().unwrap();
        stream.write_all(&[&b"larkfs\x63\x00"[..], &[0; 100]].concat()).unwrap();
        stream
    });
    attempt.fails_harmlessly_saying("speaks protocol version 99");
    answering.join().unwrap();
}

#[test]
fn a_machine_whose_address_changes_under_the_node() {
    const MOVE: &str = r#"
        set -e
        give() { ip address add "$1" dev lo && ip route replace default dev lo src "$1"; }
        ip link set lo up && give 10.9.0.1
        "$@" &
        until "$1" status "$MOUNT" | grep -q forming; do sleep 0.2; done
        ip address delete 10.9.0.1/32 dev lo && give 10.9.0.2
        wait $!"#;
    if !larkfs_cluster::has_root() {
        return;
    }
    let (attempt, mut command) =
        (Attempt { listen: "0.0.0.0:7400".into(), ..Attempt::new() }, Command::new("timeout"));
    command
        .args(["180", "unshare", "--net", "--mount", "sh", "-c", MOVE, "sh", LARKFS])
        .env("MOUNT", &attempt.mount);
    assert_fails_saying(attempt.add_arguments(&mut command), "changed from 10.9.0.1 to 10.9.0.2");
}

#[test]
fn a_copy_of_a_running_nodes_data_directory_is_refused_for_good() {
    let cluster = TestCluster::up(3, &[]);
    let (real, attempt) = (cluster.nodes()[1], Attempt::joining(&cluster));
    fs::create_dir(&attempt.data).unwrap();
    let mut copied = files(&real.data_dir());
    // Without the note of where it is at home, only the cluster can tell.
    copied.retain(|name, _| name != "machine");
    copied.iter().for_each(|(name, contents)| fs::write(attempt.data.join(name), contents).unwrap());

    let output = attempt.add_arguments(&mut Command::new(LARKFS)).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has a copy of this data directory"));
    assert_eq!(output.status.code(), Some(78));
    assert!(files(&attempt.data) == copied, "the data directory was changed");
    assert!(!attempt.has_left_a_mount());
    let unit = include_str!("../../../packaging/larkfs.service");
    assert!(unit.lines().any(|line| line.starts_with("RestartPreventExitStatus=") && line.contains("78")));
    assert!(real.ask("meters").unwrap()["counters"]["council_leases_lost"].is_null());
}

#[test]
fn a_second_data_directory_is_refused_however_it_is_given() {
    let mut attempt = Attempt::new();
    let (second, file) = (attempt.dir.path().join("second"), attempt.dir.path().join("larkfs.conf"));
    assert_fails_saying(attempt.add_arguments(&mut Command::new(LARKFS)).arg("--data").arg(&second), "LVM");
    fs::write(&file, format!("data = {}\ndata = {}\n", attempt.data.display(), second.display())).unwrap();
    assert_fails_saying(Command::new(LARKFS).args(["node", "--config"]).arg(file), "LVM");
    attempt.data = format!("{},{}", attempt.data.display(), second.display()).into();
    attempt.fails_saying("LVM");
}
