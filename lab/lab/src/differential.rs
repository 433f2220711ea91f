//! `larkfs-lab differential`: makes the same random calls on real mounts and on a local directory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use larkfs_differential::{Failure, Rig, RigOptions, Tally, Workload, read_trace, shrink};

/// The options of the command.
#[derive(clap::Args)]
pub struct Differential {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run, each on a new cluster
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// How many calls each seed makes
    #[arg(long, default_value_t = 50_000)]
    calls: u64,
    /// Leave out idle gaps of more seconds than this
    #[arg(long, default_value_t = 400)]
    longest_idle: u64,
    /// Make idle gaps this many times as frequent
    #[arg(long, default_value_t = 1.0)]
    gap_rate: f64,
    /// Make pauses of nodes this many times as frequent
    #[arg(long, default_value_t = 1.0)]
    pause_rate: f64,
    /// How many clusters run side by side. They wait much of the time, so use about four for each core
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// The size of each cluster. The first three nodes' mounts are used
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    nodes: u16,
    /// Where the clusters live, and failures are kept [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run the steps of a trace that a failure kept, instead of a seed's
    #[arg(long, value_name = "TRACE", conflicts_with_all = ["seed", "runs", "calls", "longest_idle", "gap_rate", "pause_rate"])]
    replay: Option<PathBuf>,
    // It shortens a failing trace, by an amount that was not measured. It is off because it runs the trace
    // again and again. Turn it on to trace a failure. journal/differential.md mentions it.
    /// Then spend up to this long on removing the steps that the failure does not need
    #[arg(long, value_name = "SECONDS", requires = "replay")]
    shrink: Option<u64>,
    /// Be one of the processes that make the calls
    #[arg(long, hide = true, exclusive = true)]
    worker: bool,
}

/// What the seeds have found so far.
#[derive(Default)]
struct Findings {
    tally: Tally,
    seeds_by_symptom: BTreeMap<String, Vec<u64>>,
}

impl Differential {
    pub fn run(self) -> Result<()> {
        if self.worker {
            return Ok(larkfs_differential::serve()?);
        }
        let temporary = || env::temp_dir().join(format!("larkfs-differential-{:08x}", fastrand::u32(..)));
        let dir = self.dir.clone().unwrap_or_else(temporary);
        let result = match &self.replay {
            Some(trace) => self.replay(trace, &dir),
            None => self.sweep(&dir),
        };
        // The directory stays if a failure is kept in it.
        drop(fs::remove_dir(&dir));
        result
    }

    fn sweep(&self, dir: &Path) -> Result<()> {
        let (next, findings) = (AtomicU64::new(0), Mutex::new(Findings::default()));
        self.on_each_job(|_| {
            while let run = next.fetch_add(1, Ordering::Relaxed)
                && run < self.runs
            {
                let seed = self.seed.wrapping_add(run);
                let (tally, symptom) = self.run_seed(seed, dir).unwrap_or_else(|error| {
                    println!("seed {seed}: {error:#}");
                    (Tally::default(), Some("the test could not run".into()))
                });
                let mut findings = findings.lock().expect("no job panics");
                findings.tally.add(&tally);
                symptom
                    .into_iter()
                    .for_each(|it| findings.seeds_by_symptom.entry(it).or_default().push(seed));
            }
        });
        let Findings { tally, seeds_by_symptom } = findings.into_inner()?;
        println!("In all: {tally:#}");
        seeds_by_symptom.iter().for_each(|(symptom, seeds)| println!("{symptom}: seeds {seeds:?}"));
        let failed: usize = seeds_by_symptom.values().map(Vec::len).sum();
        ensure!(failed == 0, "{failed} of {} seeds failed", self.runs);
        println!("Every answer matched.");
        Ok(())
    }

    fn run_seed(&self, seed: u64, dir: &Path) -> Result<(Tally, Option<String>)> {
        let (mut rig, began) = (self.rig(dir, &format!("cluster{seed}"))?, Instant::now());
        let outcome = rig.run(Workload {
            seed,
            calls: self.calls,
            longest_idle: Duration::from_secs(self.longest_idle),
            gap_rate: self.gap_rate,
            pause_rate: self.pause_rate,
        })?;
        let summary = format!("{} in {} s", outcome.tally, began.elapsed().as_secs());
        let Some(failure) = outcome.failure else {
            println!("seed {seed}: ok: {summary}");
            return Ok((outcome.tally, None));
        };
        let kept = dir.join(format!("seed{seed}"));
        let trace = failure.keep(&kept, "trace")?;
        rig.copy_logs(&kept)?;
        println!(
            "seed {seed}: FAILED after {summary}\n{failure}\nAll calls and the nodes' logs are in {}. To reduce them:\n  \
             larkfs-lab differential --replay {} --nodes {} --shrink 300 --jobs 4",
            kept.display(),
            trace.display(),
            self.nodes,
        );
        Ok((outcome.tally, Some(failure.symptom())))
    }

    fn replay(&self, trace: &Path, dir: &Path) -> Result<()> {
        let steps = read_trace(trace).with_context(|| format!("reading {}", trace.display()))?;
        let rigs = self.on_each_job(|job| self.rig(dir, &format!("cluster{job}")));
        let mut rigs = rigs.into_iter().collect::<Result<Vec<_>>>()?;
        let outcome = rigs[0].replay(&steps)?;
        let Some(mut failure) = outcome.failure else {
            println!("Every answer matched: {:#}", outcome.tally);
            return Ok(());
        };
        if let Some(seconds) = self.shrink {
            let beside = trace.parent().unwrap_or(Path::new("."));
            let keep = |smaller: &Failure| smaller.keep(beside, "shrunk");
            let deadline = Instant::now() + Duration::from_secs(seconds);
            failure = shrink(&mut rigs, failure, deadline, |smaller| keep(smaller).map(drop))?;
            println!("The smallest trace that fails is {}", keep(&failure)?.display());
        }
        println!("{failure}");
        bail!("the trace fails")
    }

    fn rig(&self, dir: &Path, name: &str) -> Result<Rig> {
        let worker_arguments = vec!["differential".into(), "--worker".into()];
        Ok(Rig::up(&dir.join(name), &RigOptions { nodes: self.nodes.into(), worker_arguments })?)
    }

    fn on_each_job<T: Send>(&self, work: impl Fn(u16) -> T + Sync) -> Vec<T> {
        thread::scope(|scope| {
            let work = &work;
            let jobs: Vec<_> = (0..self.jobs).map(|job| scope.spawn(move || work(job))).collect();
            jobs.into_iter().map(|job| job.join().expect("no job panics")).collect()
        })
    }
}
