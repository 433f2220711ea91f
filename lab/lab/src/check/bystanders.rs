//! Calls that need nothing of a fault's victim, timed.
//!
//! Each node has a program that saves and reads files in a directory of its own, so no other node holds a token on
//! them. Its calls count for a fault if the victim is neither its own node nor the manager of those files. The victim
//! may well store their fragments, replicate their shard or lead the council.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use larkfs_cluster::{Cluster, Node};

use super::drill::Struck;

const FILE_BYTES: usize = 1 << 20;
/// More than a node's cache holds, so that reads go to the stores.
const FILES: usize = 24;
const PAUSE: Duration = Duration::from_millis(100);

/// One node's directory.
pub struct Bystander<'a> {
    node: Node<'a>,
    dir: PathBuf,
}

/// Makes the files of each node's program.
pub fn prepare(cluster: &Cluster) -> Result<Vec<Bystander<'_>>> {
    let mut bystanders = Vec::new();
    for node in cluster.nodes() {
        let dir = node.mount().join(format!("bystander-{}", node.index()));
        fs::create_dir(&dir)?;
        (0..FILES).try_for_each(|file| fs::write(dir.join(file.to_string()), vec![1; FILE_BYTES]))?;
        bystanders.push(Bystander { node, dir });
    }
    Ok(bystanders)
}

/// Runs the programs during `drill`. Returns its outcome, and the longest of their calls that count for it.
pub fn time_during(
    bystanders: &[Bystander],
    drill: impl FnOnce() -> Result<Struck>,
) -> Result<(Struck, Duration)> {
    let managers = bystanders.iter().map(Bystander::manager).collect::<Result<Vec<_>>>()?;
    let mut programs = bystanders.iter().map(Bystander::start).collect::<io::Result<Vec<_>>>()?;
    let (struck, mut longest) = (drill()?, Duration::ZERO);
    programs.iter_mut().for_each(|program| drop(program.stdin.take()));
    for ((bystander, manager), program) in bystanders.iter().zip(managers).zip(programs) {
        let output = program.wait_with_output()?;
        let is_victim =
            |&index: &usize| index == bystander.node.index() || manager == format!("node-{index}");
        if !struck.victims.iter().any(is_victim) {
            let [printed, error] =
                [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
            ensure!(output.status.success(), "a call failed in {}: {error}", bystander.dir.display());
            longest = longest.max(Duration::from_micros(printed.trim().parse()?));
        }
    }
    Ok((struck, longest))
}

impl Bystander<'_> {
    /// The name of the node that manages its files, which all start in their directory's shard.
    fn manager(&self) -> Result<String> {
        let location = self.node.ask_about("where", &self.dir.join("0"))?;
        let manager = location["manager"].as_str().and_then(|it| it.split(' ').next());
        Ok(manager.context("`larkfs where` names no manager")?.into())
    }

    /// Not a thread: each command that this process starts would close the thread's files, and wait for the victim.
    fn start(&self) -> io::Result<Child> {
        let mut command = Command::new("/proc/self/exe");
        command.args(["check", "bystand"]).arg(&self.dir);
        let mut program =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        // Until it has opened its directory, it needs the root directory's shard.
        program.stdout.as_mut().map_or(Ok(()), |output| output.read_exact(&mut [0]))?;
        Ok(program)
    }
}

/// The program. Until its standard input is closed, it saves each file in turn and reads the one that was saved
/// longest ago. It prints an empty line when it begins, and the microseconds of its longest call when it ends.
pub fn work(dir: &Path) -> Result<()> {
    let dir = File::open(dir)?;
    println!();
    let path = |file: usize| format!("/proc/self/fd/{}/{}", dir.as_raw_fd(), file % FILES);
    let dismissal = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let (contents, mut longest) = (vec![2; FILE_BYTES], Duration::ZERO);
    for file in (0..).take_while(|_| !dismissal.is_finished()) {
        let began = Instant::now();
        File::create(path(file))
            .and_then(|mut saved| saved.write_all(&contents).and_then(|()| saved.sync_all()))?;
        let saved = Instant::now();
        fs::read(path(file + 1))?;
        longest = longest.max(saved - began).max(saved.elapsed());
        sleep(PAUSE);
    }
    println!("{}", longest.as_micros());
    Ok(())
}
