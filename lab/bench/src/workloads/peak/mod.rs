//! The studio's peak: of every 12 nodes, 8 load packs that are new to them, 3 save scenes and 1 is idle.
//!
//! Artists save and renders read with the calls that real programs make: see [`crate::saving`] and [`crate::reading`].
//! Renders also read fresh scenes, and each artist has a file [`browser`] open. With a victim, there are [`encounters`].
//! With `--crowds`, there are [`crowds`].
//!
//! Everyone works back to back until time is up; what is in flight then finishes, and is timed.
//! Afterwards each writer's last saves are read back through another mount.

mod apart;
mod artist;
mod browser;
mod crowds;
mod encounters;
mod figures;
mod render;
mod scenes;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use serde::Serialize;

use self::artist::save_first_versions;
use self::encounters::Encounters;
use self::scenes::{Scenes, directory_name};
use crate::crew::{Crew, Outcome, alone};
use crate::fault::{self, Armed};
use crate::pack::{Pack, publish};
use crate::report::Report;
use crate::scratch::Scratch;
use crate::{Error, Result, units};

const STUDIO_SAVE_BYTES: f64 = 50e6;
const STUDIO_PACK_BYTES: f64 = 2e9;
const MAX_PACKS: u64 = 2000;
const REST_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// How long after the end a victim has to finish its work.
const VICTIM_GRACE_S: f64 = 2.0;
/// Without `--link`, nothing says how many packs are enough.
const PACK_BUDGET_BYTES: u64 = 4_000_000_000;
const LOAD: &str = "load";
const RELOAD: &str = "reload";
const LOAD_SCENE: &str = "load a scene";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    // It gives figures that compare with earlier ones, so turn it on for that. It is off because it flatters:
    // with `--shared-setup`, the p99 of saves was 1.7 to 1.9 times wire time, against 5.4 to 6.3 by default
    // (journal/realistic-peak.md).
    /// The peak of larkfs 0.1: all calls are of 1 MiB, saves end with fsync, writers make their own directories, nobody
    /// browses or reads a scene, and a reader stops when it has loaded every pack
    #[arg(long)]
    pub plain: bool,
    // It measures harder traffic, and gains nothing itself. It is off so that the figures compare with earlier ones.
    // Turn it on to see what readers cost a save in place (journal/where-the-time-goes.md).
    /// Renders also read scenes that are saved in place, a few far more than the rest, and publish frames, which artists
    /// browse
    #[arg(long, conflicts_with_all = ["plain", "write_size", "section_size", "in_place", "no_fsync"])]
    pub crowds: bool,
    /// How long clients go on starting new work
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Sizes as a share of the studio's 50 MB saves and 2 GB packs
    #[arg(long, default_value_t = 0.1, value_parser = units::positive)]
    pub scale: f64,
    /// The size of a save, whatever the scale
    #[arg(long, value_parser = units::bytes)]
    pub save_size: Option<u64>,
    /// The size of a pack, whatever the scale
    #[arg(long, value_parser = units::bytes)]
    pub pack_size: Option<u64>,
    // This switch and the next measure harder cases, and gain nothing themselves. They are off to keep the
    // workload's shape. Turn them on to see what a remote manager costs (journal/first-writer.md), or a
    // writer's own reads (journal/saves.md).
    /// With --plain too, the first mount makes the writers' directories, as a pipeline would, and not each its own
    #[arg(long)]
    pub shared_setup: bool,
    /// Writers load packs too, while they save
    #[arg(long, conflicts_with = "part")]
    pub writers_read: bool,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    pub files_per_pack: u32,
    /// The most to publish beforehand, in all packs together [default: enough for --link, or else 4GB]
    #[arg(long, value_parser = units::bytes)]
    pub pack_budget: Option<u64>,
    /// The nodes' link rate, such as 200mbit: gives ratios to wire time, and spares needless packs
    #[arg(long, value_parser = units::bits_per_second)]
    pub link: Option<u64>,
    #[command(flatten)]
    pub habits: artist::Habits,
    #[command(flatten)]
    pub fault: fault::Options,
    #[command(flatten)]
    pub apart: apart::Apart,
}

/// The run's shape. Roles go by a mount's place in the list: one idle, readers, writers, the other idle ones.
#[derive(Clone, Debug, Serialize)]
struct Shape {
    plain: bool,
    crowds: bool,
    mounts: usize,
    readers: Range<usize>,
    writers: Range<usize>,
    seconds: u32,
    save_bytes: u64,
    pack_bytes: u64,
    packs: u64,
    link_bits_per_second: Option<u64>,
}

impl Shape {
    fn new(options: &Options, mounts: usize) -> Shape {
        let (idle, writers) = (mounts / 12, ((mounts + 2) / 4).max(1));
        let first_reader = idle.min(1);
        let first_writer = first_reader + mounts.saturating_sub(idle + writers);
        let scaled = |bytes: f64| ((bytes * options.scale).round() as u64).max(1);
        let pack_bytes = options.pack_size.unwrap_or(scaled(STUDIO_PACK_BYTES));
        // Half as many again as a link can carry, so that some packs stay less popular than others.
        let enough =
            |link| (1.5 * f64::from(options.seconds) / units::wire_time(pack_bytes, link)) as u64 + 2;
        let is_unbounded = options.link.is_some() && !options.plain;
        let budget = options.pack_budget.unwrap_or(if is_unbounded { u64::MAX } else { PACK_BUDGET_BYTES });
        let packs = (budget / pack_bytes).min(options.link.map_or(u64::MAX, enough));
        Shape {
            plain: options.plain,
            crowds: options.crowds,
            mounts,
            readers: first_reader..first_writer,
            writers: first_writer..first_writer + writers,
            seconds: options.seconds,
            save_bytes: options.save_size.unwrap_or(scaled(STUDIO_SAVE_BYTES)),
            pack_bytes,
            packs: packs.clamp(1, MAX_PACKS),
            link_bits_per_second: options.link,
        }
    }
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    if let Some(part) = options.apart.part {
        return apart::run(options, part, mounts);
    }
    let shape = Shape::new(options, mounts.len());
    let (victims, fault_at) = (&options.fault.victim, options.fault.fault_at);
    if let Some(stranger) = victims.iter().find(|victim| !mounts.contains(victim)) {
        return Err(Error::Usage(format!("--victim {} is not one of the mounts", stranger.display())));
    }
    if fault_at.is_some_and(|at| at.as_secs() >= u64::from(shape.seconds)) {
        return Err(Error::Usage("--fault-at must be less than --seconds".into()));
    }
    let survivors: Vec<_> = (0..mounts.len()).filter(|&mount| !victims.contains(&mounts[mount])).collect();
    let healthy = *survivors.first().ok_or(Error::Usage("give a mount that is not a victim".into()))?;
    let scratch = Scratch::create(mounts, healthy)?;
    let artists: Vec<_> = shape.writers.clone().filter(|writer| survivors.contains(writer)).collect();
    let victim = (0..mounts.len()).find(|mount| !survivors.contains(mount));
    let mut makers = Crew::default();
    let encounters = victim
        .filter(|_| !shape.plain && fault_at.is_some())
        .map(|victim| Encounters::prepare(&mut makers, &scratch, victim, &artists));
    let packs = prepare(options, &shape, &scratch)?;
    makers.succeed()?;
    let armed = options.fault.fault_command.as_deref().map(Armed::new).transpose()?;

    eprintln!(
        "running for {} s: {} readers, {} writers",
        shape.seconds,
        shape.readers.len(),
        shape.writers.len()
    );
    let (mut crew, end_s, habits) = (Crew::default(), f64::from(shape.seconds), options.habits);
    for mount in shape.readers.clone().chain(shape.writers.clone().filter(|_| options.writers_read)) {
        let (packs, shape) = (packs.clone(), shape.clone());
        crew.spawn(scratch.dir(mount), move |client| render::work(client, &packs, &shape, habits));
    }
    let scenes: Vec<_> = shape.writers.clone().map(|writer| (writer, Scenes::default())).collect();
    for (writer, scenes) in scenes.clone() {
        let shape = shape.clone();
        crew.spawn(scratch.dir(writer), move |client| habits.work(client, writer, &scenes, &shape));
    }
    for writer in shape.writers.clone().filter(|_| !shape.plain) {
        let shape = shape.clone();
        crew.spawn(scratch.dir(writer), move |client| browser::work(client, &shape));
    }
    for mount in (0..shape.mounts).filter(|_| shape.crowds) {
        crowds::start(&mut crew, scratch.dir(mount), mount, &shape);
    }
    let (began, is_struck) = (crew.began, Arc::new(OnceLock::new()));
    if let Some((encounters, at)) = encounters.as_ref().zip(fault_at) {
        encounters.start(&mut crew, &scratch, at, &is_struck);
    }
    let fault = armed.zip(fault_at).map(|(armed, at)| {
        thread::spawn(move || {
            thread::sleep(at.saturating_sub(began.elapsed()));
            eprintln!("running the fault command");
            let outcome = armed.fire();
            is_struck.get_or_init(|| ());
            outcome
        })
    });
    for second in (5..shape.seconds).step_by(5) {
        thread::sleep(Duration::from_secs(second.into()).saturating_sub(began.elapsed()));
        eprintln!("  {second} of {} s", shape.seconds);
    }
    let is_victim = |dir: &PathBuf| victims.iter().any(|victim| dir.parent() == Some(victim));
    let outcomes = crew.finish(|client| is_victim(&client.dir) && client.now_s() > end_s + VICTIM_GRACE_S);
    let (struck, spared): (Vec<_>, Vec<_>) =
        outcomes.into_iter().partition(|outcome| is_victim(&outcome.dir));

    // A victim may fail or hang once it is struck, but may never give wrong bytes.
    let fault_at_s = fault_at.map(|at| at.as_secs_f64());
    let mut failures: Vec<_> = spared.iter().flat_map(Outcome::failures).collect();
    let inexcusable = struck.iter().flat_map(|outcome| &outcome.log.failures);
    let inexcusable =
        inexcusable.filter(|failure| failure.wrong_data || failure.at_s < fault_at_s.unwrap_or(0.0));
    failures.extend(inexcusable.map(|failure| failure.message.clone()));
    failures.extend(fault.and_then(|fault| fault.join().ok()?.err()).map(|error| error.to_string()));
    failures.extend(read_back(&scratch, &scenes, &survivors));
    if let Some(encounters) = encounters {
        failures.extend(failures_of_reading_back(encounters.read_back(scratch.dir(healthy))));
    }
    Ok(Report::new("peak", &figures::Figures::new(shape, &spared, &struck, fault_at_s), &failures))
}

/// Publishes through the mounts that will not read, so that every pack is new to every reader.
fn prepare(options: &Options, shape: &Shape, scratch: &Scratch) -> Result<Arc<[Pack]>> {
    let packs: Arc<[Pack]> = fresh_packs(options, shape).into();
    let publishers = (0..shape.mounts).filter(|mount| !shape.readers.contains(mount));
    publish(&packs, &Vec::from_iter(publishers.map(|mount| scratch.dir(mount))))?;
    for writer in shape.writers.clone() {
        let maker = if options.plain && !options.shared_setup { writer } else { 0 };
        alone(scratch.dir(maker), move |client| client.make_dir(&directory_name(writer)))?;
    }
    if shape.crowds {
        crowds::prepare(&scratch.dir(0))?;
    }
    let (mut crew, size) = (Crew::default(), shape.save_bytes);
    for writer in shape.writers.clone().filter(|_| !shape.plain) {
        crew.spawn(scratch.dir(writer), move |client| {
            _ = client.task("publish", || save_first_versions(client, writer, size))
        });
    }
    crew.succeed()?;
    Ok(packs)
}

fn fresh_packs(options: &Options, shape: &Shape) -> Vec<Pack> {
    eprintln!("publishing {} packs of {} MB", shape.packs, units::megabytes(shape.pack_bytes));
    let fresh = if shape.plain { Pack::fresh } else { Pack::fresh_and_uneven };
    let pack = |number| fresh(format!("pack-{number}"), shape.pack_bytes, options.files_per_pack);
    (0..shape.packs).map(pack).collect()
}

/// Every confirmed save that is still current, a victim's too, must be there for another node.
fn read_back(scratch: &Scratch, writers: &[(usize, Scenes)], survivors: &[usize]) -> Vec<String> {
    eprintln!("reading the last saves back");
    let mut crew = Crew::default();
    for (turn, (writer, scenes)) in writers.iter().cloned().enumerate() {
        let others: Vec<_> = survivors.iter().copied().filter(|&mount| mount != writer).collect();
        let checker = if others.is_empty() { writer } else { others[turn % others.len()] };
        let saved = scenes.contents();
        crew.spawn(scratch.dir(checker), move |client| scenes::check(client, writer, saved));
    }
    failures_of_reading_back(crew)
}

fn failures_of_reading_back(crew: Crew) -> Vec<String> {
    crew.finish(|_| false)
        .iter()
        .flat_map(Outcome::failures)
        .map(|why| format!("reading back, {why}"))
        .collect()
}
