//! Runs a file of `scenarios/` on a cluster of its own.
//!
//! The scenarios are other processes, so that they can block on a stalled mount or be killed there.
//! They ask for faults on their standard output, and wait for a line in answer.

mod evidence;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{env, fs, process, thread};

use larkfs_cluster::{Cluster, Cut, Link, Options, Result, Scope};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

const NODES: usize = 5;
/// Longer than a lease.
const DOWN_TIME: Duration = Duration::from_secs(3);
/// These only turn a hang into a failure. A file of scenarios prints a line for each, and for each fault.
const SILENCE_MAX: Duration = Duration::from_secs(480);
const LONG_SILENCE_MAX: Duration = Duration::from_secs(3600);

/// Runs the scenarios in `scenarios/<file>.py` whose names contain `$SCENARIO`, or one of its parts between commas.
/// Panics if any fails.
pub fn run(file: &str) {
    run_within(file, SILENCE_MAX);
}

/// As [`run`], for scenarios that take many minutes each.
pub fn run_long(file: &str) {
    run_within(file, LONG_SILENCE_MAX);
}

/// As [`run`], where a scenario has hung if it prints nothing for `silence_max`.
pub fn run_within(file: &str, silence_max: Duration) {
    on_cluster(file, &roomy(NODES), |cluster| drive(cluster, file, silence_max));
}

/// As [`run`], on nodes that can be cut off, with disks of `capacity`. It needs network namespaces, and so root.
pub fn run_with_links(file: &str, capacity: &str) {
    if !Command::new("unshare").args(["--net", "true"]).output().is_ok_and(|it| it.status.success()) {
        return larkfs_cluster::skip("network namespaces, and so root");
    }
    let options = Options { link: Some(Link::Uncapped), capacity: Some(capacity.into()), ..roomy(NODES) };
    on_cluster(file, &options, |cluster| drive(cluster, file, SILENCE_MAX));
}

/// As [`run`], on the least cluster that can save, which is all that an emulated machine can carry.
pub fn run_on_three_nodes(file: &str) {
    on_cluster(file, &roomy(3), |cluster| drive(cluster, file, SILENCE_MAX));
}

/// Runs the calling test again on one of Debian's kernels, where it runs the `chosen` scenarios of `handovers.py`.
pub fn hand_over_on(kernel: &str, chosen: &str) {
    run_on_kernel(kernel, "handovers", chosen)
}

/// The same for any `file`.
pub fn run_on_kernel(kernel: &str, file: &str, chosen: &str) {
    const IN_GUEST: &str = "LARKFS_IN_GUEST";
    if env::var_os(IN_GUEST).is_some() {
        return run_on_three_nodes(file);
    }
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    if !root.join(format!("target/tools/linux-{kernel}")).exists() {
        return larkfs_cluster::skip(
            "that kernel, which `scripts/setup tests` fetches on Debian 12 for x86-64",
        );
    }
    let test = thread::current().name().expect("a test's thread has its name").to_owned();
    let mut guest = Command::new(root.join("scripts/on-kernel"));
    guest
        .arg(kernel)
        .arg(env::current_exe().unwrap())
        .args(["--nocapture", "--include-ignored", "--exact", &test])
        .env(IN_GUEST, "1");
    let output = guest.envs((!chosen.is_empty()).then_some(("SCENARIO", chosen))).output().unwrap();
    let [console, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success() && console.contains(" 1 passed"), "{console}{errors}");
}

/// As [`run`] for each file in turn, on nodes that cannot open an inode by its number, as in a container.
pub fn run_unprivileged(files: &[&str]) {
    // The limit belongs to one thread, and to the threads and programs that it starts.
    thread::scope(|scope| {
        scope.spawn(|| {
            let _only_root_has_it = remove_capability_from_bounding_set(CapabilitySet::DAC_READ_SEARCH);
            on_cluster("unprivileged", &roomy(NODES), |cluster| {
                files.iter().all(|file| drive(cluster, file, SILENCE_MAX))
            });
        });
    });
}

/// As [`run`], while two more nodes, whose mounts are not used, are killed or paused in turn. The
/// scenarios must ask for no faults of their own.
pub fn run_through_failovers(file: &str) {
    on_cluster(file, &roomy(NODES + 2), |cluster| {
        thread::scope(|scope| {
            let scenarios = scope.spawn(|| drive(cluster, file, LONG_SILENCE_MAX));
            for turn in (0..).take_while(|_| !scenarios.is_finished()) {
                let (strike, mend) = [("kill-with-guard", "restart"), ("pause", "resume")][turn / 2 % 2];
                for fault in [strike, mend, "await-health"] {
                    serve(cluster, &format!("fault {fault} {}", NODES + turn % 2))
                        .expect("the cluster recovers");
                    thread::sleep(if fault == strike { DOWN_TIME } else { Duration::ZERO });
                }
                println!("failover {turn}: {strike}");
                thread::sleep(DOWN_TIME);
            }
            scenarios.join().unwrap_or(false)
        })
    });
}

fn roomy(nodes: usize) -> Options {
    Options { nodes, capacity: Some("2GiB".into()), cache: Some("32MiB".into()), ..Options::default() }
}

fn on_cluster(file: &str, options: &Options, passes: impl FnOnce(&Cluster) -> bool) {
    static CLUSTERS: AtomicUsize = AtomicUsize::new(0);
    let name = format!("lark{}.{}", process::id(), CLUSTERS.fetch_add(1, Ordering::Relaxed));
    let dir = env::temp_dir().join(name);
    let outcome = Cluster::up(&dir, options).map(|cluster| passes(&cluster));
    let cluster = Cluster::open(&dir).expect("the cluster was planned");
    if !matches!(outcome, Ok(true)) {
        for node in cluster.nodes() {
            eprintln!(
                "--- node {} ---\n{}",
                node.index(),
                fs::read_to_string(node.log_file()).unwrap_or_default()
            );
        }
    }
    cluster.down().expect("the cluster comes down");
    assert!(outcome.expect("the cluster comes up"), "a scenario in {file}.py failed");
}

fn drive(cluster: &Cluster, file: &str, silence_max: Duration) -> bool {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let tools = root.join("../../target/tools/bin");
    let mut script = Command::new("python3")
        .args(["-B".as_ref(), root.join(format!("scenarios/{file}.py")).as_os_str()])
        .args(cluster.mounts().into_iter().take(NODES))
        .env("PATH", format!("{}:{}", tools.display(), env::var("PATH").unwrap_or_default()))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()
        .expect("python3 is installed");
    let (mut answers, output) = (script.stdin.take().unwrap(), script.stdout.take().unwrap());
    let (sender, lines) = mpsc::channel();
    thread::spawn(move || {
        BufReader::new(output).lines().map_while(|line| line.ok()).try_for_each(|line| sender.send(line))
    });
    loop {
        let served = match lines.recv_timeout(silence_max) {
            Err(RecvTimeoutError::Disconnected) => return script.wait().is_ok_and(|status| status.success()),
            Err(RecvTimeoutError::Timeout) => {
                Err(format!("{file}.py has hung: it has printed nothing for {silence_max:?}"))
            }
            Ok(line) => serve(cluster, &line).map_err(|error| format!("{line}: {error}")),
        };
        match served {
            Ok(Some(answer)) => drop(writeln!(answers, "{answer}")),
            Ok(None) => {}
            Err(error) => {
                eprintln!("{error}");
                abandon(cluster, script.id());
                thread::spawn(move || script.wait());
                return false;
            }
        }
    }
}

/// Shows what the script and the nodes are waiting for, and ends the script with all that it has started.
fn abandon(cluster: &Cluster, script: u32) {
    let programs = evidence::family(script);
    evidence::show("the scenario", &programs);
    for node in cluster.nodes() {
        let with_guards = node.pid().map(evidence::family).unwrap_or_default();
        evidence::show(&format!("node {}", node.index()), &with_guards);
    }
    let _may_be_gone = Pid::from_raw(script.cast_signed()).map(|it| kill_process_group(it, Signal::KILL));
    for program in programs.into_iter().filter_map(|it| Pid::from_raw(it.cast_signed())) {
        let _may_be_gone = kill_process(program, Signal::KILL);
    }
    // A program or a guard that waits for a page cannot die until the mount's requests have been failed.
    for node in cluster.nodes() {
        let _or_it_is_tried_again = node.unmount();
    }
}

/// Answers with the node's process id from before the fault. A line that asks for none is shown.
fn serve(cluster: &Cluster, line: &str) -> Result<Option<u32>> {
    let request = line.strip_prefix("fault ").and_then(|request| request.split_once(' '));
    let Some((fault, index)) = request else {
        println!("{line}");
        return Ok(None);
    };
    let node = cluster.node(index.parse().unwrap_or(usize::MAX))?;
    let pid = node.pid().unwrap_or(0);
    match fault {
        "kill" => node.kill(Scope::NodeOnly)?,
        "kill-with-guard" => node.kill(Scope::WithGuard)?,
        "kill-with-keeper" => node.kill(Scope::WithKeeper)?,
        "stop" => node.stop()?,
        "pause" => node.pause(Scope::NodeOnly)?,
        "resume" => node.resume()?,
        "cut" => node.cut(&Cut::default())?,
        "heal" => node.heal()?,
        "start" => node.start()?,
        // A trial write would fail for as long as a lock is lost there.
        "restart" => node.start().and_then(|()| node.wait_mounted())?,
        "await-health" => cluster.wait_healthy()?,
        "restart-in-place" => node.restart_in_place()?,
        "none" => {}
        _ => panic!("no such fault: {fault}"),
    }
    Ok(Some(pid))
}
