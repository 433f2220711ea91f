//! The steps of a check, each a process of its own, so that they can run on separate machines.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use larkfs_check::{Fills, History, Line, Nanos, Outage, OutageKind, Part, Plan, Recording};

use super::verdict::Verdict;

/// The workload's directory, at the top of the mount.
const DIRECTORY: &str = "check";

#[derive(clap::Subcommand)]
pub enum Step {
    /// Make the workload's files: once, on any one mount
    Prepare(Recorder),
    /// Run one node's clients, and note their calls
    Record {
        #[command(flatten)]
        recorder: Recorder,
        /// For how long [default: until standard input is closed]
        #[arg(long)]
        seconds: Option<u64>,
        /// Take only the steps that use locks (true), or only the others (false). A lost lock fails its whole process
        #[arg(long)]
        locks: Option<bool>,
    },
    /// Read everything back and save once more, after all recorders have ended and all faults have healed
    Audit(Recorder),
    /// Only read everything back
    ReadBack(Recorder),
    /// Delete the files that were kept, and wait until saving works
    MakeRoom(Recorder),
    /// Delete a fifth of the files that were kept. Recorders may be running
    ThinOut(Recorder),
    /// Be the program that times calls in one node's own directory
    #[command(hide = true)]
    Bystand { dir: PathBuf },
    /// Check merged records against the promises. A failing verdict is also written beside the first record
    Judge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// How far apart the machines' clocks may be. Anything stale for less than this goes unseen
        #[arg(long, default_value_t = 0)]
        skew_ms: u64,
        /// Nodes that were killed or lost power, and whose own callers may therefore fail
        #[arg(long, value_delimiter = ',')]
        crashed: Vec<usize>,
        /// Nodes that were paused or cut off, and may therefore have lost locks
        #[arg(long, value_delimiter = ',')]
        absent: Vec<usize>,
        // The same switch as in local.rs, which says why it is off and when to turn it on.
        /// Accept "no space" as an answer
        #[arg(long)]
        may_fill: bool,
    },
}

#[derive(clap::Args)]
pub struct Recorder {
    mount: PathBuf,
    /// This mount's number, from 0. No two recorders may use one at the same time
    #[arg(long, default_value_t = 0)]
    node: usize,
    /// How many mounts take part
    #[arg(long)]
    nodes: usize,
    /// The file to add the record to, which should not be on the mount
    #[arg(long)]
    out: PathBuf,
    /// Chooses the clients' steps. No two recorders may have the same [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    load: Load,
}

#[derive(clap::Args, Clone)]
pub struct Load {
    /// Clients on each mount
    #[arg(long, default_value_t = 3)]
    pub workers: usize,
    /// A client's mean pause between steps
    #[arg(long, default_value_t = 10)]
    pub pause_ms: u64,
    /// The largest file
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u64).range(8..24_000))]
    pub file_kib: u64,
    /// How many files are kept to the end
    #[arg(long, default_value_t = 60)]
    pub keep: usize,
    /// The shares of ledger writes, ledger reads, appends, log reads, scene changes, scene reads,
    /// counters, keepsakes, directories, labels, held scenes, range locks, sheets, stencils, symbolic links and loans.
    /// Those left out are 0
    #[arg(long, value_delimiter = ',', default_values_t = Plan::EVEN_MIX)]
    pub mix: Vec<u32>,
}

impl Load {
    pub fn arguments(&self) -> Vec<String> {
        let Load { workers, pause_ms, file_kib, keep, mix } = self;
        [
            format!("--workers={workers}"),
            format!("--pause-ms={pause_ms}"),
            format!("--file-kib={file_kib}"),
            format!("--keep={keep}"),
        ]
        .into_iter()
        .chain(mix.iter().map(|share| format!("--mix={share}")))
        .collect()
    }
}

impl Recorder {
    fn open(&self) -> Result<(Recording, PathBuf, Plan)> {
        self.seed.into_iter().for_each(fastrand::seed);
        let plan = Plan {
            nodes: self.nodes,
            workers_per_node: self.load.workers,
            pause: Duration::from_millis(self.load.pause_ms),
            file_bytes_max: self.load.file_kib << 10,
            keepsakes: self.load.keep,
            mix: std::array::from_fn(|kind| self.load.mix.get(kind).copied().unwrap_or(0)),
        };
        anyhow::ensure!(self.node < self.nodes, "--node must be below --nodes");
        let recording = Recording::append_to(&self.out).with_context(|| self.out.display().to_string())?;
        Ok((recording, self.mount.join(DIRECTORY), plan))
    }
}

pub fn read_records(records: &[PathBuf]) -> Result<Vec<Line>> {
    let read = |path: &PathBuf| Recording::read(path).with_context(|| path.display().to_string());
    Ok(records.iter().map(read).collect::<Result<Vec<_>>>()?.concat())
}

/// Has a history judged as one of real mounts.
pub fn on_these_mounts(history: History) -> History {
    History { buffered_reads: true, ..history }
}

impl Step {
    pub fn run(self) -> Result<()> {
        match self {
            Step::Prepare(recorder) => {
                let (recording, dir, plan) = recorder.open()?;
                fs::create_dir(&dir).with_context(|| dir.display().to_string())?;
                recording.prepare(&dir, plan)?;
            }
            Step::Record { recorder, seconds, locks } => {
                let (recording, dir, plan) = recorder.open()?;
                let (began, is_dismissed) = (Instant::now(), Arc::new(AtomicBool::new(false)));
                if seconds.is_none() {
                    let is_dismissed = is_dismissed.clone();
                    thread::spawn(move || {
                        drop(io::copy(&mut io::stdin(), &mut io::sink()));
                        is_dismissed.store(true, Ordering::Relaxed);
                    });
                }
                let is_over = || match seconds {
                    Some(seconds) => began.elapsed().as_secs() >= seconds,
                    None => is_dismissed.load(Ordering::Relaxed),
                };
                let part = locks.map_or(Part::All, |only| if only { Part::Locks } else { Part::AllButLocks });
                part.become_its_user()?;
                thread::scope(|scope| {
                    if part != Part::Locks {
                        scope.spawn(|| recording.watch(&dir, plan, recorder.node, is_over));
                    }
                    recording.noting_fills(&dir, plan, || {
                        recording.work(&dir, plan, recorder.node, part, is_over)
                    });
                });
            }
            Step::Audit(recorder) => {
                let (recording, dir, plan) = recorder.open()?;
                recording.audit(&dir, plan, recorder.node);
                recording.save_once_more(&dir, plan, recorder.node);
            }
            Step::ReadBack(recorder) => {
                let (recording, dir, plan) = recorder.open()?;
                recording.audit(&dir, plan, recorder.node);
            }
            Step::MakeRoom(recorder) => {
                let (recording, dir, plan) = recorder.open()?;
                recording.make_room(&dir, plan, recorder.node)?;
            }
            Step::ThinOut(recorder) => {
                let (recording, dir, plan) = recorder.open()?;
                recording.thin_out(&dir, plan, recorder.node)?;
            }
            Step::Bystand { dir } => super::bystanders::work(&dir)?,
            Step::Judge { records, skew_ms, crashed, absent, may_fill } => {
                let lines = read_records(&records)?;
                let fills = Fills::of(&lines);
                let mut history = History::merge(lines, skew_ms * 1_000_000);
                for (nodes, kind) in [(crashed, OutageKind::Crash), (absent, OutageKind::Absence)] {
                    let outages =
                        nodes.into_iter().map(|node| Outage { node, kind, from: 0, until: Nanos::MAX });
                    history.outages.extend(outages);
                }
                let mut verdict = Verdict::new();
                let judged = verdict.judge(&History { may_fill, ..on_these_mounts(history) }, &fills);
                let first = std::path::absolute(&records[0])?;
                verdict.keep_if_failed(first.parent().unwrap_or(Path::new("/")), [judged])?;
            }
        }
        Ok(())
    }
}
