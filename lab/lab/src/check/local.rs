//! A whole check on one host: a cluster, a recorder on each mount, and the drills in turn.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use larkfs_check::{History, Recording};
use larkfs_cluster::{Cluster, Link, Options};

use super::drill::Drill;
use super::steps::{Load, read_records};

/// After this, a recorder is taken to be stuck for good.
const FINISH_LIMIT: Duration = Duration::from_secs(180);
const BETWEEN_DRILLS: Duration = Duration::from_secs(2);
/// Longer than any drill but a wipe keeps a node away.
const LOST_AFTER_SECONDS: u32 = 15;

#[derive(clap::Args)]
pub struct Local {
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(5..))]
    nodes: u16,
    /// A new directory, kept with its records and logs if the check fails [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The faults, in turn [default: all; those of the network need root]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Drill>,
    /// How many times to go through them
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Each node's disk space
    #[arg(long, default_value = "512MiB")]
    capacity: String,
    /// Accept "no space" as an answer, for disks that are meant to fill
    #[arg(long)]
    may_fill: bool,
    #[command(flatten)]
    load: Load,
}

/// Killed if it is dropped unfinished.
struct Recorder(Child);

impl Drop for Recorder {
    fn drop(&mut self) {
        drop(self.0.kill());
    }
}

impl Local {
    pub fn run(mut self) -> Result<()> {
        if self.faults.is_empty() {
            self.faults = Drill::value_variants().to_vec();
        }
        let temporary = || env::temp_dir().join(format!("larkfs-check-{:08x}", fastrand::u32(..)));
        let dir = self.dir.clone().unwrap_or_else(temporary);
        fs::create_dir(&dir).with_context(|| format!("making {}", dir.display()))?;
        let options = Options {
            nodes: self.nodes.into(),
            link: self.faults.iter().any(|drill| drill.needs_links()).then_some(Link::Uncapped),
            capacity: Some(self.capacity.clone()),
            cache: Some("16MiB".into()),
            node_args: vec![format!("--lost-after={LOST_AFTER_SECONDS}")],
            binary: None,
        };
        let drilled = Cluster::up(&dir.join("cluster"), &options)
            .map_err(anyhow::Error::from)
            .and_then(|cluster| self.drill(&cluster, &dir));
        if let Ok(cluster) = Cluster::open(&dir.join("cluster")) {
            for node in cluster.nodes() {
                drop(fs::copy(node.log_file(), dir.join(format!("log{}", node.index()))));
            }
            cluster.down()?;
        }
        let judged = self.judge(&dir);
        drilled.and(judged).with_context(|| format!("the records and logs are in {}", dir.display()))?;
        Ok(fs::remove_dir_all(&dir)?)
    }

    fn judge(&self, dir: &Path) -> Result<()> {
        let mut records: Vec<PathBuf> = fs::read_dir(dir)?.flatten().map(|entry| entry.path()).collect();
        records.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
        super::judge(&History { may_fill: self.may_fill, ..History::merge(read_records(&records)?, 0) })
    }

    fn drill(&self, cluster: &Cluster, dir: &Path) -> Result<()> {
        let mounts = cluster.mounts();
        let start = |step: &str, node: usize| {
            let mut command = Command::new("/proc/self/exe");
            command.args(["check", step, &format!("--node={node}"), &format!("--nodes={}", self.nodes)]);
            command.arg(&mounts[node]).arg("--out").arg(dir.join(format!("node{node}.jsonl")));
            Ok(Recorder(command.args(self.load.arguments()).stdin(Stdio::piped()).spawn()?))
        };
        let on_all = |step| (0..mounts.len()).map(|node| start(step, node)).collect::<Result<Vec<_>>>();
        finish(vec![start("prepare", 0)?])?;
        let (recorders, faults) = (on_all("record")?, Recording::append_to(&dir.join("faults.jsonl"))?);
        for round in 0..self.rounds {
            for drill in &self.faults {
                sleep(BETWEEN_DRILLS);
                drill.run(cluster, &faults, round == 0)?;
            }
        }
        sleep(BETWEEN_DRILLS);
        finish(recorders)?;
        finish(on_all("audit")?)?;
        cluster.wait_ready().context("after healing, the cluster never became healthy")
    }
}

fn finish(mut recorders: Vec<Recorder>) -> Result<()> {
    recorders.iter_mut().for_each(|recorder| drop(recorder.0.stdin.take()));
    let deadline = Instant::now() + FINISH_LIMIT;
    for (node, recorder) in recorders.iter_mut().enumerate() {
        loop {
            match recorder.0.try_wait()? {
                Some(status) => break ensure!(status.success(), "the recorder on node {node} failed"),
                None if Instant::now() > deadline => bail!("a call on node {node} never returned"),
                None => sleep(Duration::from_millis(20)),
            }
        }
    }
    Ok(())
}
