//! A whole check on one host: a cluster, a recorder on each mount, and the drills in turn.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use larkfs_check::{Event, Fills, History, PosixMount, Recording};
use larkfs_cluster::{Cluster, Link, Options, Scope};

use super::drill::{Drill, Stage, Struck};
use super::steps::{Load, on_these_mounts, read_records};
use super::verdict::Verdict;
use super::{bystanders, operator};

/// After this, a recorder is taken to be stuck for good.
const FINISH_LIMIT: Duration = Duration::from_secs(180);
const DYING_LIMIT: Duration = Duration::from_secs(30);
const BETWEEN_DRILLS: Duration = Duration::from_secs(2);
const LOST_AFTER_SECONDS: u32 = 15;
const SCRUB_PERIOD_SECONDS: u32 = 30;
/// Sparse, so it takes only what is written.
const VOLUME_BYTES: u64 = 4 << 30;
/// Longer than the last fragment of the last save takes to be stored.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const RECORD: &str = "record --locks=false";
const RECORD_LOCKS: &str = "record --locks=true";

#[derive(clap::Args)]
pub struct Local {
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..))]
    nodes: u16,
    // It checks the loss of a zone, a gain that was not measured. It is off because that takes a large
    // cluster, such as 18 nodes in 6 zones. Turn it on after a change to placement. See journal/checking.md.
    /// Put the nodes in this many zones. At the end, a whole zone then goes down instead of two nodes
    #[arg(long, default_value_t = 0)]
    zones: usize,
    /// A new directory, kept with its records, logs and verdict if the check fails [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The faults, in turn [default: all but the upgrades; those of links and disks need root]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Drill>,
    /// Chooses the same victims, spans and steps as the run that printed this seed. The timing still varies [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// How many times to go through them
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// How long each lasts in the first round, and at most in later ones. Past 15, the others give up on the node
    #[arg(long, default_value_t = 5)]
    fault_seconds: u64,
    /// Each node's disk space
    #[arg(long, default_value = "512MiB")]
    capacity: String,
    // It lets the drills run on disks that fill, a gain that was not measured. It is off because it excuses
    // any `ENOSPC` of a write (journal/bugs/T1-the-simulators-excuses.md). Turn it on with a small
    // `--capacity`.
    /// Accept "no space" as an answer, for disks that are meant to fill
    #[arg(long)]
    may_fill: bool,
    // This switch and the next two check the promised waits, and have caught a read of 6.46 s. The limits are
    // off because a busy host breaks them by itself, and `at_leader` because it spares every other node.
    // `make test-stalls` turns them on: run it on a quiet host after a change to failover. See
    // journal/quiet-host-stalls.md.
    /// Fail if a fault of one node holds a call on another for longer. Only for a host with cores to spare
    #[arg(long)]
    stall_seconds: Option<f64>,
    /// Fail if a fault adds more than this to a call that needs nothing of its victim, beyond the longest such call
    /// in the drill `calm`, which should come first. Each fault then waits for the cluster to be healthy
    #[arg(long)]
    bystander_seconds: Option<f64>,
    /// Strike the council's leader each time, instead of any node
    #[arg(long)]
    at_leader: bool,
    #[command(flatten)]
    load: Load,
}

/// A process and its node. Killed if it is dropped unfinished.
struct Recorder(Child, usize);

impl Recorder {
    fn kill(&mut self) -> Result<()> {
        let deadline = Instant::now() + DYING_LIMIT;
        self.0.kill()?;
        while self.0.try_wait()?.is_none() {
            ensure!(Instant::now() < deadline, "a program on node {} could not be killed", self.1);
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        drop(self.0.kill());
    }
}

impl Local {
    pub fn run(mut self) -> Result<()> {
        if self.faults.is_empty() {
            self.faults = Drill::value_variants().to_vec();
            self.faults.retain(|drill| {
                self.nodes >= 5 || !matches!(drill, Drill::GoneForGood | Drill::Retire | Drill::Forget)
            });
            self.faults.retain(|&drill| self.zones > 0 || drill != Drill::ZoneLoss);
            self.faults.retain(|&drill| !matches!(drill, Drill::Upgrade | Drill::UpgradeByStops));
        }
        let temporary = || env::temp_dir().join(format!("larkfs-check-{:08x}", fastrand::u32(..)));
        let dir = self.dir.clone().unwrap_or_else(temporary);
        fs::create_dir(&dir).with_context(|| format!("making {}", dir.display()))?;
        let options = Options {
            nodes: self.nodes.into(),
            link: self.faults.iter().any(|drill| drill.needs_links()).then_some(Link::Uncapped),
            capacity: Some(self.capacity.clone()),
            cache: Some("16MiB".into()),
            volume_bytes: self.faults.iter().any(|drill| drill.needs_volumes()).then_some(VOLUME_BYTES),
            zones: self.zones,
            node_args: vec![
                format!("--lost-after={LOST_AFTER_SECONDS}"),
                format!("--scrub-period={SCRUB_PERIOD_SECONDS}"),
            ],
            binary: None,
        };
        let (mut struck, seed) = (Vec::new(), self.seed.unwrap_or_else(|| fastrand::u64(..)));
        eprintln!("to replay these drills, add --seed={seed}");
        let drilled = Cluster::up(&dir.join("cluster"), &options)
            .map_err(anyhow::Error::from)
            .and_then(|cluster| self.drill(&cluster, &dir, seed, &mut struck));
        let taken_down = Cluster::open(&dir.join("cluster")).map_or(Ok(()), |cluster| {
            for node in cluster.nodes() {
                drop(fs::copy(node.log_file(), dir.join(format!("log{}", node.index()))));
            }
            Ok(cluster.down()?)
        });
        let mut verdict = Verdict::new();
        verdict.note(format!("--seed={seed}"));
        for run in &struck {
            verdict.note(format!("{:?} struck {:?} during {:?} ns", run.drill, run.victims, run.during));
        }
        let judged = self.judge(&dir, &struck, &mut verdict);
        verdict.keep_if_failed(&dir, [drilled, judged, taken_down])?;
        Ok(fs::remove_dir_all(&dir)?)
    }

    fn judge(&self, dir: &Path, struck: &[Struck], verdict: &mut Verdict) -> Result<()> {
        let mut records: Vec<PathBuf> = fs::read_dir(dir)?.flatten().map(|entry| entry.path()).collect();
        records.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
        let lines = read_records(&records)?;
        let fills = Fills::of(&lines);
        let history = History { may_fill: self.may_fill, ..on_these_mounts(History::merge(lines, 0)) };
        let timely = self.judge_stalls(&history, struck).and(self.judge_bystanders(struck));
        if let Err(stall) = &timely {
            verdict.note(stall.to_string());
        }
        verdict.judge(&history, &fills).and(timely)
    }

    fn judge_stalls(&self, history: &History, struck: &[Struck]) -> Result<()> {
        println!("The longest call on a node that was spared:");
        let mut too_slow = Vec::new();
        for &drill in &self.faults {
            let is_spared = |event: &Event| {
                let mut runs = struck.iter().filter(|run| run.drill == drill);
                runs.any(|run| run.during.contains(&event.began) && !run.victims.contains(&event.node))
            };
            let Some(call) = history.longest_call(is_spared) else { continue };
            let seconds = |call: &Event| (call.ended - call.began) as f64 / 1e9;
            println!("  {:17} {:>8.2} s  {:.100}", format!("{drill:?}"), seconds(call), call.to_string());
            let judged = history.longest_call(|call| is_spared(call) && !call.found_no_room());
            let is_late = judged.zip(self.stall_seconds).is_some_and(|(call, max)| seconds(call) > max);
            if is_late && struck.iter().any(|run| run.drill == drill && run.victims.len() == 1) {
                too_slow.push(drill);
            }
        }
        ensure!(too_slow.is_empty(), "these faults stalled other nodes for too long: {too_slow:?}");
        Ok(())
    }

    fn judge_bystanders(&self, struck: &[Struck]) -> Result<()> {
        let Some(seconds) = self.bystander_seconds else { return Ok(()) };
        let calm = struck.iter().filter(|run| run.drill == Drill::Calm).map(|run| run.bystander_wait).max();
        let limit = calm.unwrap_or_default() + Duration::from_secs_f64(seconds);
        println!("The longest call that needed nothing of the victim:");
        for run in struck {
            println!("  {:17} {:>8.2} s", format!("{:?}", run.drill), run.bystander_wait.as_secs_f64());
        }
        let late = struck.iter().filter(|run| run.victims.len() == 1 && run.bystander_wait > limit);
        let late: Vec<Drill> = late.map(|run| run.drill).collect();
        ensure!(late.is_empty(), "these faults held up calls that needed nothing of their victims: {late:?}");
        Ok(())
    }

    fn drill(&self, cluster: &Cluster, dir: &Path, seed: u64, struck: &mut Vec<Struck>) -> Result<()> {
        let (mounts, mut random) = (cluster.mounts(), Rng::with_seed(seed));
        let seeds_of_recorders = RefCell::new(random.fork());
        let start = |step: &str, node: usize| {
            let mut command = Command::new("/proc/self/exe");
            command.arg("check").args(step.split(' '));
            command.args([&format!("--node={node}"), &format!("--nodes={}", self.nodes)]);
            command.arg(format!("--seed={}", seeds_of_recorders.borrow_mut().u64(..)));
            command.arg(&mounts[node]).arg("--out").arg(dir.join(format!("node{node}.jsonl")));
            Ok(Recorder(command.args(self.load.arguments()).stdin(Stdio::piped()).spawn()?, node))
        };
        let on_all = |step| (0..mounts.len()).map(|node| start(step, node)).collect::<Result<Vec<_>>>();
        finish(vec![start("prepare", 0)?])?;
        let (mut recorders, mut lockers) = (on_all(RECORD)?, on_all(RECORD_LOCKS)?);
        let faults = Recording::append_to(&dir.join("faults.jsonl"))?;
        let wait_healthy = || match self.may_fill {
            true => operator::wait_healthy(cluster, |node| finish(vec![start("thin-out", node)?])),
            false => Ok(cluster.wait_healthy()?),
        };
        let stage = Stage { cluster, recording: &faults, wait_healthy: &wait_healthy };
        let mut drills = self.faults.clone();
        let bystanders =
            self.bystander_seconds.map(|_| bystanders::prepare(cluster)).transpose()?.unwrap_or_default();
        for round in 0..self.rounds {
            // Later, a fault may end before or just as the others give up, or strike before they have recovered.
            let mut spans = random.fork();
            let mut vary = |span: Duration| if round == 0 { span } else { span.mul_f64(spans.f64()) };
            for drill in &drills {
                sleep(vary(BETWEEN_DRILLS));
                let span = vary(Duration::from_secs(self.fault_seconds));
                if !bystanders.is_empty() {
                    wait_healthy()?;
                }
                let seed = random.u64(..);
                let strike = || {
                    drill.run(&stage, (span, seed), self.at_leader, struck, |node| {
                        recorders[node].kill().and(lockers[node].kill())
                    })
                };
                let (run, bystander_wait) = bystanders::time_during(&bystanders, strike)?;
                if run.drill == Drill::KillCallers {
                    // What the dead had asked for may still take effect, and a cell must have one writer.
                    sleep(BETWEEN_DRILLS);
                    recorders[run.victims[0]] = start(RECORD, run.victims[0])?;
                    lockers[run.victims[0]] = start(RECORD_LOCKS, run.victims[0])?;
                }
                struck.push(Struck { bystander_wait, ..run });
            }
            random.shuffle(&mut drills);
        }
        sleep(BETWEEN_DRILLS);
        recorders.append(&mut lockers);
        finish(recorders)?;
        finish(on_all("audit")?)?;
        if self.may_fill {
            print_cleaning(cluster)?;
            finish(vec![start("make-room", 0)?]).context("writing did not resume after space was freed")?;
        }
        wait_for_scrubs(struck);
        cluster.wait_ready().context("after healing, the cluster never became healthy")?;

        // "Ok" means that any two nodes may go, or one of three or four, or a zone.
        let mut nodes = cluster.nodes();
        random.shuffle(&mut nodes);
        sleep(SETTLING_TIME);
        let fsck = nodes[0].ask("fsck")?;
        ensure!(fsck["unreadable"] == 0, "fsck says {fsck}");
        let (reader, spare) = (nodes.remove(0), cluster.spare_nodes());
        match reader.zone() {
            Some(zone) => nodes.retain(|node| node.zone() == Some((zone + 1) % self.zones)),
            None => nodes.truncate(spare),
        }
        nodes.iter().try_for_each(|node| node.kill(Scope::WithGuard))?;
        finish(vec![start("read-back", reader.index())?]).context("with nodes down")
    }
}

/// Damage that nobody has met yet is one more lost node. As in the simulator, a scrub has two periods
/// to find it; a fault at the damaged node starts them again.
fn wait_for_scrubs(struck: &[Struck]) {
    let damaged: Vec<_> =
        struck.iter().filter(|run| run.drill == Drill::BitFlips).map(|run| run.victims[0]).collect();
    if let Some(last) = struck.iter().rfind(|run| run.victims.iter().any(|node| damaged.contains(node))) {
        let since = Duration::from_nanos(PosixMount::wall_clock().saturating_sub(last.during.end));
        sleep(Duration::from_secs((2 * SCRUB_PERIOD_SECONDS).into()).saturating_sub(since));
    }
}

/// Shows whether small disks did make the cleaner work.
fn print_cleaning(cluster: &Cluster) -> Result<()> {
    let (status, mut compacted) = (cluster.node(0)?.status()?, 0);
    for node in cluster.nodes() {
        compacted += node.ask("meters")?["counters"]["cleaner_segments_compacted"].as_u64().unwrap_or(0);
    }
    let [used, capacity] = ["used_bytes", "capacity_bytes"].map(|key| status[key].as_f64().unwrap_or(0.0));
    println!("The disks are {:.0}% full; {compacted} segments were compacted.", 100.0 * used / capacity);
    Ok(())
}

fn finish(mut recorders: Vec<Recorder>) -> Result<()> {
    recorders.iter_mut().for_each(|recorder| drop(recorder.0.stdin.take()));
    let deadline = Instant::now() + FINISH_LIMIT;
    for Recorder(process, node) in &mut recorders {
        loop {
            match process.try_wait()? {
                Some(status) => break ensure!(status.success(), "the recorder on node {node} failed"),
                None if Instant::now() > deadline => bail!("a call on node {node} never returned"),
                None => sleep(Duration::from_millis(20)),
            }
        }
    }
    Ok(())
}
