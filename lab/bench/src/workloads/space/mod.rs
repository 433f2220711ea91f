//! Workloads for a cluster that is nearly full. "Full" means live bytes with their parity over the sum of
//! the nodes' capacities. These read larkfs's own meters, so unlike the others they need larkfs mounts.

pub mod churn;
pub mod fill;
mod meters;
pub mod overwrite;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use serde::Serialize;

use self::meters::{Gauge, Meters};
use crate::client::Client;
use crate::crew::{Crew, Outcome};
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Error, Result, units};

const SAVE: &str = "save";
const POLL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
pub struct Steady {
    /// How full to keep the cluster, such as 0.87
    #[arg(long, default_value_t = 0.85, value_parser = units::positive)]
    pub fill: f64,
    /// How many times over to write the cluster's capacity, once it is that full
    #[arg(long, default_value_t = 3.0, value_parser = units::positive)]
    pub turnovers: f64,
    /// Stop after this long at that fill, however little has been written
    #[arg(long, value_parser = units::seconds)]
    pub seconds: Option<Duration>,
    /// How many of the mounts write, counted from the last. By default, half
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub writers: Option<u16>,
    // It gains nothing itself, and is off because the run would not end alone. `scripts/bench-space` turns it
    // on for the cases that need it. No journal entry names it.
    /// Afterwards go on at this many bytes a second in all, until standard input is closed. That keeps the
    /// cleaner at work behind another benchmark, or through a fault
    #[arg(long, value_parser = units::bytes)]
    pub linger: Option<u64>,
}

/// A writer that holds a share of the live data, and goes on replacing it.
trait Tenant: Send + 'static {
    fn move_in(&mut self, client: &Client) -> Result<()>;
    /// Makes one timed save, and returns its bytes.
    fn step(&mut self, client: &Client, witness: &Client) -> Result<u64>;
    /// Reads all its data back.
    fn check(&self, witness: &Client) -> Result<()>;
}

#[derive(Serialize)]
struct Figures {
    fill: f64,
    writers: usize,
    turnovers: f64,
    /// The run in thirds. The first still lives off the free space that it began with.
    thirds: Vec<Period>,
    write_mb_s: f64,
    bytes_written_per_new_byte: f64,
    saves: Latency,
}

#[derive(Serialize)]
struct Period {
    seconds: f64,
    write_mb_s: f64,
    bytes_written_per_new_byte: f64,
    disks_used: f64,
}

impl Period {
    fn between((began_s, before): (f64, Meters), (ended_s, after): (f64, Meters), new_bytes: u64) -> Period {
        let written = |meters: Meters| meters.saved_bytes + meters.copied_bytes;
        Period {
            seconds: ended_s - began_s,
            write_mb_s: units::megabytes(new_bytes) / (ended_s - began_s),
            bytes_written_per_new_byte: written(after).saturating_sub(written(before)) as f64
                / new_bytes as f64,
            disks_used: after.used_bytes as f64 / after.capacity_bytes as f64,
        }
    }
}

/// What the tenants and whoever times them share.
#[derive(Default)]
struct Progress {
    moved_in: AtomicU64,
    new_bytes: AtomicU64,
    /// How many more steps tenants may begin.
    steps_allowed: AtomicU64,
    /// Set when the run is over, and when any tenant fails.
    stopped: AtomicU64,
}

impl Progress {
    fn take_step(&self) -> bool {
        self.steps_allowed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1)).is_ok()
    }

    /// Lets tenants take one step at a time, whenever they are behind `bytes_per_second`.
    fn linger(&self, bytes_per_second: u64) {
        let input = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
        let (began, bytes_before) = (Instant::now(), self.new_bytes.load(Ordering::Relaxed));
        while !input.is_finished() && self.stopped.load(Ordering::Relaxed) == 0 {
            let due = began.elapsed().as_secs_f64() * bytes_per_second as f64;
            let is_behind = ((self.new_bytes.load(Ordering::Relaxed) - bytes_before) as f64) < due;
            self.steps_allowed.store(u64::from(is_behind), Ordering::Relaxed);
            thread::sleep(POLL * 4);
        }
    }
}

fn run_steady<T: Tenant>(
    name: &str,
    steady: &Steady,
    mounts: &[PathBuf],
    tenant: impl Fn(u64) -> T,
) -> Result<Report> {
    let scratch = Scratch::create(mounts, mounts.len().saturating_sub(1))?;
    let mut gauge = Gauge::start(mounts)?;
    let capacity = gauge.read()?.data_capacity_bytes();
    let writers = steady.writers.map_or(mounts.len() / 2, usize::from).min(mounts.len());
    let (mut crew, progress) = (Crew::default(), Arc::new(Progress::default()));
    for mount in mounts.len() - writers..mounts.len() {
        let own = format!("writer-{mount}");
        // Another writer's mount, so that a fault can be aimed at the nodes that are neither.
        let witness = if mount + 1 == mounts.len() { mounts.len() - writers.max(2) } else { mount + 1 };
        let witness = Client::new(scratch.dir(witness).join(&own), crew.began);
        let (mut tenant, progress) =
            (tenant((capacity * steady.fill) as u64 / writers as u64), progress.clone());
        crew.spawn(scratch.dir(mount).join(own), move |client| {
            let succeeded = client.task("run", || {
                client.make_dir("")?;
                tenant.move_in(client)?;
                progress.moved_in.fetch_add(1, Ordering::Relaxed);
                while progress.stopped.load(Ordering::Relaxed) == 0 {
                    if progress.take_step() {
                        progress.new_bytes.fetch_add(tenant.step(client, &witness)?, Ordering::Relaxed);
                    } else {
                        thread::sleep(POLL);
                    }
                }
                tenant.check(&witness)
            });
            progress.stopped.fetch_add(u64::from(!succeeded), Ordering::Relaxed);
        });
    }

    let now_s = || crew.began.elapsed().as_secs_f64();
    let wait_until = |holds: &dyn Fn() -> bool| {
        while !holds() && progress.stopped.load(Ordering::Relaxed) == 0 {
            thread::sleep(POLL);
        }
    };
    let new_bytes = || progress.new_bytes.load(Ordering::Relaxed);
    wait_until(&|| progress.moved_in.load(Ordering::Relaxed) == writers as u64);
    eprintln!("{:.0}% full after {:.0} s", steady.fill * 100.0, now_s());
    let mut marks = vec![((now_s(), gauge.read()?), 0)];
    let began_s = now_s();
    progress.steps_allowed.store(u64::MAX, Ordering::Relaxed);
    for share in [1.0 / 3.0, 2.0 / 3.0, 1.0] {
        let is_late = || steady.seconds.is_some_and(|limit| now_s() - began_s >= limit.as_secs_f64() * share);
        wait_until(&|| new_bytes() as f64 >= capacity * steady.turnovers * share || is_late());
        marks.push(((now_s(), gauge.read()?), new_bytes()));
        eprintln!("{:.0}% written after {:.0} s", share * 100.0, now_s());
    }
    if let Some(bytes_per_second) = steady.linger {
        eprintln!("lingering");
        progress.linger(bytes_per_second);
    }
    progress.stopped.fetch_add(1, Ordering::Relaxed);
    let outcomes = crew.finish(|_| false);

    let period =
        |from: usize, to: usize| Period::between(marks[from].0, marks[to].0, marks[to].1 - marks[from].1);
    let tasks = outcomes.iter().flat_map(|outcome| &outcome.log.tasks);
    let tasks = tasks.filter(|task| task.began_s < marks[3].0.0);
    let figures = Figures {
        fill: steady.fill,
        writers,
        turnovers: marks[3].1 as f64 / capacity,
        thirds: (0..3).map(|third| period(third, third + 1)).collect(),
        write_mb_s: period(0, 3).write_mb_s,
        bytes_written_per_new_byte: period(0, 3).bytes_written_per_new_byte,
        saves: Latency::of(tasks.filter(|task| task.what == SAVE).map(|task| task.took_s)),
    };
    let failures: Vec<String> = outcomes.iter().flat_map(Outcome::failures).collect();
    Ok(Report::new(name, &figures, &failures))
}

/// Times `work` as a save. The client has logged any failure, so only the fact is passed on.
fn timed_save(client: &Client, work: impl FnOnce() -> Result<()>) -> Result<()> {
    client.task(SAVE, work).then_some(()).ok_or(Error::Failed("stopped after a save failed".into()))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Figures { fill, writers, turnovers, .. } = self;
        writeln!(
            f,
            "{writers} writers at {:.0}% full wrote the capacity {turnovers:.1} times",
            fill * 100.0
        )?;
        writeln!(f, "third   seconds      MB/s   written per new byte   disks used")?;
        for (third, it) in (1..).zip(&self.thirds) {
            let (cost, used) = (it.bytes_written_per_new_byte, it.disks_used * 100.0);
            writeln!(f, "{third:5} {:9.1} {:9.1} {cost:22.2} {used:11.1}%", it.seconds, it.write_mb_s)?;
        }
        writeln!(f, "  all {:19.1} {:22.2}", self.write_mb_s, self.bytes_written_per_new_byte)?;
        writeln!(f, "     {}\nsaves{}", Latency::HEADING, self.saves)
    }
}
