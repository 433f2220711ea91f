//! One node of a cluster: starting it, waiting for it, and doing it harm.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::{Signal, geteuid};
use rustix::thread::{CapabilitySet, capability_is_in_bounding_set};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::command::{Poll, run, run_with, wait};
use crate::error::{At, Error, Result};
use crate::network::{Cut, Link};
use crate::process::Process;
use crate::volume::Volume;

const READY_LIMIT: Duration = Duration::from_secs(180);
const EXIT_LIMIT: Duration = Duration::from_secs(60);
const PROBE_LIMIT: Duration = Duration::from_secs(20);
const PROGRAM_LINK: &str = "larkfs";
const MAX_SEEDS: usize = 8;
const FLIP_TRIES: usize = 100;
const LOG_LINES_SHOWN: usize = 15;
const RELOADED: &str = "read the key file again";
const PROBE: &str = r#"echo ok | dd of="$0" conv=fsync status=none && grep -q ok "$0" && rm "$0""#;

/// Which of a node's processes a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    NodeOnly,
    /// Also its children, such as the one that guards its mount.
    WithGuard,
    /// Also the mount's keeper, which is no child of the node. That leaves nothing to empty the kernel's caches.
    WithKeeper,
}

/// Guards are recorded because, once their node is dead, nothing else says whose they are.
#[derive(Default, Serialize, Deserialize)]
struct Processes {
    node: Option<Process>,
    guards: Vec<Process>,
}

#[derive(Clone, Copy, Debug)]
pub struct Node<'a> {
    pub(crate) cluster: &'a Cluster,
    pub(crate) index: usize,
}

/// Where it is.
impl Node<'_> {
    pub fn index(&self) -> usize {
        self.index
    }

    pub fn mount(&self) -> PathBuf {
        self.cluster.dir.join(format!("mnt/{}", self.index))
    }

    pub fn data_dir(&self) -> PathBuf {
        self.volume().map_or_else(|_| self.dir(), |volume| volume.root).join("data")
    }

    pub fn volume(&self) -> Result<Volume> {
        let volume = self.cluster.plan.has_volumes.then(|| Volume { root: self.dir().join("volume") });
        volume.ok_or_else(|| Error::Usage("this cluster's nodes have no disks of their own".into()))
    }

    pub fn zone(&self) -> Option<usize> {
        self.index.checked_rem(self.cluster.plan.zones)
    }

    pub fn log_file(&self) -> PathBuf {
        self.dir().join("log")
    }

    pub fn address(&self) -> SocketAddr {
        self.cluster.plan.network.address(self.index)
    }

    /// The node's process, if it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        self.recorded().node.filter(|process| process.is_alive()).map(|process| process.pid)
    }

    /// A command that runs in the node's network namespace, if it has one.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = self.cluster.plan.network.command(self.index, program);
        // These clusters are for trials, which must work for an ordinary user and in a container.
        let has = |capability| capability_is_in_bounding_set(capability) == Ok(true);
        if !(geteuid().is_root() && has(CapabilitySet::DAC_READ_SEARCH) && has(CapabilitySet::SYS_PTRACE)) {
            command.env("LARKFS_RISK_WRONG_ANSWERS", "true");
        }
        command
    }

    /// What `larkfs status --json` says here, healthy or not.
    pub fn status(&self) -> Result<serde_json::Value> {
        self.ask("status")
    }

    /// What an operator's command prints here with `--json`.
    pub fn ask(&self, verb: &str) -> Result<serde_json::Value> {
        self.ask_about(verb, &self.mount())
    }

    /// Likewise, for a command that takes a path on this node's mount.
    pub fn ask_about(&self, verb: &str, path: &Path) -> Result<serde_json::Value> {
        let mut command = self.command(self.cluster.binary());
        match run_with(command.args([verb, "--json"]).arg(path), "", PROBE_LIMIT) {
            Ok(report) => serde_json::from_str(&report).at(&self.mount()),
            // An unhealthy verdict comes with a failing exit code.
            Err(Error::Command { command, output }) => {
                serde_json::from_str(&output).map_err(|_| Error::Command { command, output })
            }
            Err(error) => Err(error),
        }
    }

    fn dir(&self) -> PathBuf {
        self.cluster.dir.join(format!("node/{}", self.index))
    }

    fn recorded(&self) -> Processes {
        let record = fs::read(self.dir().join("processes.json")).unwrap_or_default();
        serde_json::from_slice(&record).unwrap_or_default()
    }

    fn record(&self, processes: &Processes) -> Result<()> {
        let draft = self.dir().join(format!("processes.{}", fastrand::u32(..)));
        fs::write(&draft, serde_json::to_vec(processes).at(&draft)?).at(&draft)?;
        fs::rename(&draft, self.dir().join("processes.json")).at(&draft)
    }

    /// The file that names it can be old, and its number somebody else's by now.
    fn keeper(&self) -> Option<Process> {
        let note = fs::read_to_string(self.data_dir().join("keeper")).ok()?;
        let keeper = Process::find(note.split_whitespace().next()?.parse().ok()?)?;
        (keeper.program()? == self.cluster.binary()).then_some(keeper)
    }

    fn processes(&self, scope: Scope) -> Result<Vec<Process>> {
        let mut known = self.recorded();
        let mut guards = known.node.map(Process::children).unwrap_or_default();
        guards.retain(|guard| !known.guards.contains(guard));
        if !guards.is_empty() {
            known.guards.retain(|guard| guard.is_alive());
            known.guards.extend(guards);
            self.record(&known)?;
        }
        Ok(known
            .node
            .into_iter()
            .chain(known.guards.into_iter().filter(|_| scope != Scope::NodeOnly))
            .chain(self.keeper().filter(|_| scope == Scope::WithKeeper))
            .collect())
    }
}

/// Starting.
impl Node<'_> {
    /// Kills the node if need be, starts it, and waits until its mount takes a write.
    pub fn restart(&self) -> Result<()> {
        self.start()?;
        self.wait_mounted()?;
        if self.cluster.is_writable() { self.wait_usable() } else { Ok(()) }
    }

    /// Like `restart`, but does not wait, for when the cluster has no quorum yet.
    pub fn start(&self) -> Result<()> {
        self.start_with(&[])
    }

    /// The node runs this program from its next start on, in place of the cluster's.
    pub fn install(&self, program: &Path) -> Result<()> {
        let link = self.dir().join(PROGRAM_LINK);
        let _there_may_be_none = fs::remove_file(&link);
        std::os::unix::fs::symlink(program, &link).at(&link)
    }

    /// Runs `larkfs restart`. That takes up a newly installed program only if the node was started after an `install`.
    pub fn restart_in_place(&self) -> Result<()> {
        let (limit, mut command) = (READY_LIMIT.as_secs().to_string(), self.command(self.cluster.binary()));
        run_with(command.args(["restart", "--wait", &limit]).arg(self.mount()), "", 2 * READY_LIMIT)?;
        self.processes(Scope::WithGuard).map(drop)
    }

    /// Like `start`, with further options for this one run.
    pub fn start_with(&self, options: &[&str]) -> Result<()> {
        self.clear()?;
        let others = || self.cluster.nodes().into_iter().filter(|node| node.index != self.index);
        let running = others().filter(|node| node.pid().is_some());
        let seeds = running.chain(others().filter(|node| node.pid().is_none()));
        self.spawn(&seeds.take(MAX_SEEDS).collect::<Vec<_>>(), options)
    }

    /// The mount stays, with its keeper, for the next node to take over.
    pub(crate) fn clear(&self) -> Result<()> {
        self.kill(Scope::NodeOnly)
    }

    /// With no seeds, founds the cluster.
    pub(crate) fn spawn(&self, seeds: &[Node], options: &[&str]) -> Result<()> {
        // A mount whose node has crashed would keep even this call waiting.
        for dir in [self.data_dir()].into_iter().chain((!self.is_mounted()).then(|| self.mount())) {
            fs::create_dir_all(&dir).at(&dir)?;
        }
        let log = File::options().create(true).append(true).open(self.log_file()).at(&self.dir())?;
        let link = self.dir().join(PROGRAM_LINK);
        let mut command = self.command(if link.is_symlink() { &link } else { self.cluster.binary() });
        command
            .arg("node")
            .arg("--data")
            .arg(self.data_dir())
            .arg("--listen")
            .arg(self.address().to_string());
        command.arg("--key-file").arg(self.cluster.key_file()).arg("--mount").arg(self.mount());
        let seeds: Vec<_> = seeds.iter().map(|seed| seed.address().to_string()).collect();
        if seeds.is_empty() {
            command.arg("--new");
        } else {
            command.args(["--join", &seeds.join(",")]);
        }
        if let Some(capacity) = self.cluster.plan.capacities.iter().cycle().nth(self.index) {
            command.args(["--capacity", capacity]);
        }
        command.args(self.zone().map(|zone| format!("--zone=zone-{zone}")));
        command.env("LARKFS_NAME", format!("node-{}", self.index));
        command.args(&self.cluster.plan.node_args).args(options).current_dir(self.dir()).process_group(0);
        command.stdin(Stdio::null()).stdout(log.try_clone().at(&self.dir())?).stderr(log);
        let mut child = command.spawn().at(self.cluster.binary())?;
        let node = Process::find(child.id());
        // A caller that lives long, such as a test, must not collect zombies.
        thread::spawn(move || child.wait());
        self.record(&Processes { node, ..self.recorded() })
    }

    pub fn wait_mounted(&self) -> Result<()> {
        self.wait_for("mount", || Ok(Poll::when(self.has_mount("fuse.larkfs "), "it is not mounted")))?;
        // It is mounted while its node is down too. The kernel never answers `statfs` by itself.
        self.wait_for("answer", || {
            run_with(Command::new("stat").arg("-f").arg(self.mount()), "", PROBE_LIMIT).map(|_| Poll::Ready)
        })?;
        self.processes(Scope::WithGuard).map(drop)
    }

    pub(crate) fn wait_healthy(&self, nodes_up: usize) -> Result<()> {
        self.wait_for("be healthy", || {
            let status = self.status()?;
            let healthy = status["health"] == "ok" || !self.cluster.is_writable();
            Ok(Poll::when(healthy && status["nodes_up"] == nodes_up, &status.to_string()))
        })
    }

    pub fn wait_usable(&self) -> Result<()> {
        let file = self.mount().join(format!(".probe{}", self.index));
        self.wait_for("take a write", || {
            run_with(Command::new("sh").args(["-c", PROBE]).arg(&file), "", PROBE_LIMIT).map(|_| Poll::Ready)
        })
    }

    fn wait_for(&self, what: &str, poll: impl Fn() -> Result<Poll>) -> Result<()> {
        let what = format!("node {} to {what} (see {})", self.index, self.log_file().display());
        wait(&what, READY_LIMIT, || {
            if self.pid().is_some() {
                return poll();
            }
            let log = fs::read_to_string(self.log_file()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let log = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
            Err(Error::Exited { node: self.index, log })
        })
    }

    /// A stopped node's cover counts.
    fn is_mounted(&self) -> bool {
        self.has_mount("")
    }

    /// Asks the kernel's table, never the mount, which may be stalled.
    fn has_mount(&self, kind: &str) -> bool {
        let entry = format!(
            " {} {kind}",
            self.mount().to_string_lossy().replace('\\', "\\134").replace(' ', "\\040")
        );
        String::from_utf8_lossy(&fs::read("/proc/self/mounts").unwrap_or_default()).contains(&entry)
    }

    /// For root, this also fails every request that the mount has not answered.
    pub fn unmount(&self) -> Result<()> {
        let words: &[&str] = if rustix::process::geteuid().is_root() {
            &["umount", "--force", "--lazy", "--no-canonicalize", "--internal-only"]
        } else {
            &["fusermount3", "-u", "-z"]
        };
        // It lives on while the kernel frees the mount's inodes, which takes seconds for each million.
        let mut attempt: Option<thread::JoinHandle<Result<String>>> = None;
        wait(&format!("{} to unmount", self.mount().display()), EXIT_LIMIT, || {
            if let Some(ended) = attempt.take_if(|attempt| attempt.is_finished()) {
                ended.join().expect("running a command does not panic")?;
            }
            if attempt.is_none() && self.is_mounted() {
                let mount = self.mount();
                attempt =
                    Some(thread::spawn(move || run(Command::new(words[0]).args(&words[1..]).arg(mount))));
            }
            Ok(Poll::when(!self.is_mounted(), "it is still mounted"))
        })
    }

    pub(crate) fn remove(&self) -> Result<()> {
        self.unmount()?;
        remove_tree(&self.mount())?;
        self.volume().iter().try_for_each(Volume::unmount)?;
        remove_tree(&self.dir())
    }
}

/// Faults.
impl Node<'_> {
    /// A crash of the process, not a power cut: what it wrote but did not sync survives.
    /// The dead mount stays, so that nothing is written to the directory beneath by mistake.
    pub fn kill(&self, scope: Scope) -> Result<()> {
        self.end(scope, Signal::KILL)
    }

    /// Asks the node to stop cleanly, and waits until it has.
    pub fn stop(&self) -> Result<()> {
        self.end(Scope::NodeOnly, Signal::TERM)
    }

    /// Returns once the node holds nothing.
    pub fn drain(&self) -> Result<()> {
        let (id, mut command) = (format!("n{}", self.status()?["node"]), self.command(self.cluster.binary()));
        run_with(command.args(["drain", &id]).arg(self.mount()), "", READY_LIMIT).map(drop)
    }

    /// Returns once the council lets all of `nodes` stop.
    pub fn await_turns(&self, nodes: &[Node]) -> Result<()> {
        let ids = nodes
            .iter()
            .map(|node| Ok(format!("n{}", node.status()?["node"])))
            .collect::<Result<Vec<_>>>()?;
        let (limit, mut command) = (READY_LIMIT.as_secs().to_string(), self.command(self.cluster.binary()));
        command.args(["may-stop", &ids.join(","), "--wait", &limit]).arg(self.mount());
        run_with(&mut command, "", 2 * READY_LIMIT).map(drop)
    }

    /// Has it read the key file again.
    pub fn reload(&self) -> Result<()> {
        let readings = || fs::read_to_string(self.log_file()).unwrap_or_default().matches(RELOADED).count();
        let before = readings();
        self.signal_running(Scope::NodeOnly, Signal::HUP)?;
        self.wait_for("read the key file", || Ok(Poll::when(readings() > before, "its log does not say so")))
    }

    /// Asks that the dead node `id` be given up at once. That is refused until its lease has ended.
    pub fn forget(&self, id: u64) -> Result<()> {
        self.wait_for(&format!("forget n{id}"), || {
            let mut command = self.command(self.cluster.binary());
            run_with(command.args(["forget", &format!("n{id}")]).arg(self.mount()), "", READY_LIMIT)
                .map(|_| Poll::Ready)
        })
    }

    fn end(&self, scope: Scope, signal: Signal) -> Result<()> {
        self.processes(scope)?.iter().for_each(|process| process.signal(signal));
        // A child may be behind a program's call, which waits for the next node.
        let processes = self.processes(Scope::NodeOnly)?;
        wait(&format!("node {} to exit", self.index), EXIT_LIMIT, || {
            Ok(Poll::when(!processes.iter().any(|process| process.is_alive()), "it is still there"))
        })
    }

    pub fn pause(&self, scope: Scope) -> Result<()> {
        Node::pause_together(std::slice::from_ref(self), scope)
    }

    /// Signals them all before it waits for any, so that none has time to notice the others' silence.
    pub fn pause_together(nodes: &[Node], scope: Scope) -> Result<()> {
        nodes.iter().try_for_each(|node| node.signal_running(scope, Signal::STOP))?;
        for node in nodes {
            node.processes(scope)?.into_iter().for_each(Process::await_stop);
        }
        Ok(())
    }

    pub fn resume(&self) -> Result<()> {
        self.signal_running(Scope::WithGuard, Signal::CONT)
    }

    fn signal_running(&self, scope: Scope, signal: Signal) -> Result<()> {
        if self.pid().is_none() {
            return Err(Error::Usage(format!("node {} is not running", self.index)));
        }
        self.processes(scope)?.iter().for_each(|process| process.signal(signal));
        Ok(())
    }

    /// Replaces any earlier cut made at this node. Needs links.
    pub fn cut(&self, cut: &Cut) -> Result<()> {
        cut.peers.iter().try_for_each(|&peer| self.cluster.node(peer).map(drop))?;
        self.cluster.plan.network.router()?.set_cut(self.index, Some(cut))
    }

    /// Ends the cut made at this node. Cuts made at its peers stay.
    pub fn heal(&self) -> Result<()> {
        self.cluster.plan.network.router()?.set_cut(self.index, None)
    }

    /// Sets the speed of this node's link; `None` puts back the cluster's own.
    pub fn throttle(&self, link: Option<Link>) -> Result<()> {
        self.cluster.plan.network.router()?.throttle(self.index, link)
    }

    /// Empties the disk of a node that is not running.
    pub fn wipe(&self) -> Result<()> {
        if self.pid().is_some() {
            return Err(Error::Usage(format!("node {} is running: kill or stop it first", self.index)));
        }
        remove_tree(&self.data_dir())?;
        fs::create_dir(self.data_dir()).at(&self.dir())
    }

    /// Flips up to `count` bits among the stored fragments, behind the node's back.
    pub fn flip_bits(&self, count: usize) -> Result<()> {
        let path = self.data_dir().join("fragments");
        let file = File::options().read(true).write(true).open(&path).at(&path)?;
        let (size, mut byte, mut flipped) = (file.metadata().at(&path)?.len(), [0], 0);
        for at in (0..count * FLIP_TRIES).map(|_| fastrand::u64(..size.max(1))) {
            // Zeros are mostly unused space.
            if flipped < count && file.read_at(&mut byte, at).at(&path)? == 1 && byte != [0] {
                file.write_all_at(&[byte[0] ^ 1 << fastrand::u8(..8)], at).at(&path)?;
                flipped += 1;
            }
        }
        Ok(())
    }

    /// Keeps a copy of the disk, in place of any earlier one. Unless the node is down or paused,
    /// the copy is as torn as a careless backup.
    pub fn copy_disk(&self) -> Result<()> {
        remove_tree(&self.disk_copy())?;
        copy_tree(&self.data_dir(), &self.disk_copy())
    }

    /// Gives a node that is not running the disk that `copy_disk` kept.
    pub fn restore_disk(&self) -> Result<()> {
        if !self.disk_copy().exists() {
            return Err(Error::Usage(format!("node {}'s disk has not been copied", self.index)));
        }
        self.wipe()?;
        copy_tree(&self.disk_copy(), &self.data_dir())
    }

    /// Cuts the end off the metadata's database, in the disk of a node that is not running.
    pub fn truncate_database(&self) -> Result<()> {
        let path = self.data_dir().join("raft.db");
        let file = File::options().write(true).open(&path).at(&path)?;
        file.set_len(fastrand::u64(..=file.metadata().at(&path)?.len() / 2)).at(&path)
    }

    /// Starts a second node, at another port, on the disk that `copy_disk` kept. Returns its exit status.
    pub fn run_clone(&self) -> Result<Option<i32>> {
        let (mount, mut address) = (self.dir().join("clone-mount"), self.address());
        fs::create_dir_all(&mount).at(&mount)?;
        address.set_port(address.port() + 1);
        // Without the note of where it is at home, only the cluster can tell.
        let _may_be_gone = fs::remove_file(self.disk_copy().join("machine"));
        let mut command = self.command("timeout");
        command.arg(EXIT_LIMIT.as_secs().to_string()).arg(self.cluster.binary()).arg("node");
        command.args([format!("--listen={address}"), format!("--join={}", self.address())]);
        command.arg("--data").arg(self.disk_copy()).arg("--mount").arg(mount);
        command.arg("--key-file").arg(self.cluster.key_file());
        Ok(command.output().at(self.cluster.binary())?.status.code())
    }

    /// Whether this node's status names `other` as sick.
    pub fn reports_sick(&self, other: &Node) -> Result<bool> {
        let (status, name) = (self.status()?, format!("node-{} ", other.index));
        let mut concerns = status["concerns"].as_array().into_iter().flatten().filter_map(|it| it.as_str());
        Ok(concerns.any(|concern| concern.starts_with(&name) && concern.contains("is sick")))
    }

    fn disk_copy(&self) -> PathBuf {
        self.dir().join("data.copy")
    }
}

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").args(["--archive", "--no-target-directory"]).args([from, to])).map(drop)
}

fn remove_tree(dir: &Path) -> Result<()> {
    if dir.exists() { fs::remove_dir_all(dir).at(dir) } else { Ok(()) }
}
