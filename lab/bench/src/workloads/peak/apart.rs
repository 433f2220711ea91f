//! The peak on separate machines: the same command on each, with `--part` and that machine's mount.
//!
//! The parts agree on everything through notes in the file system itself, and start together by their
//! wall clocks. Part 0 plans the run and prints the figures. A part that never reports must be one
//! that `--victim-part` names. Its confirmed saves are checked afterwards, from its `--ledger`.

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, fs};

use serde::{Deserialize, Serialize};

use super::artist::save_first_versions;
use super::figures::Figures;
use super::scenes::{self, Contents, Scenes, directory_name, read_ledger};
use super::{Options, Shape, browser, crowds, failures_of_reading_back, fresh_packs, render};
use crate::crew::{Crew, Outcome, alone};
use crate::pack::{Pack, make_dirs, publish_share};
use crate::report::Report;
use crate::{Error, Result};

const NOTE_POLL: Duration = Duration::from_millis(500);
const NOTE_WAIT_MAX: Duration = Duration::from_secs(400);
/// For every part to have read when the run starts.
const START_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, clap::Args)]
#[group(id = "apart")]
pub struct Apart {
    /// On separate machines: this machine's number, from 0. Give only its own mount
    #[arg(long, requires_all = ["parts", "run_name"])]
    pub part: Option<usize>,
    /// How many machines take part
    #[arg(long, default_value_t = 0)]
    parts: usize,
    /// A new directory for the run, the same on every machine. It is left behind
    #[arg(long, default_value = "")]
    run_name: String,
    /// A part that may die during the run. The first of them makes the directory of the pack that everybody loads
    #[arg(long)]
    victim_part: Vec<usize>,
    // With `check_ledger`, it checks the saves of a machine that lost power, a gain that was not measured. It
    // is off because only a victim needs it, so turn it on there. See journal/studio.md.
    /// A file on a local disk, in which this part records each save that is confirmed
    #[arg(long, requires = "part")]
    ledger: Option<PathBuf>,
    /// Instead of taking part, read back the saves that the ledger records
    #[arg(long, requires = "ledger")]
    check_ledger: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "'de: 'static"))]
struct Done {
    outcomes: Vec<Outcome>,
    scenes: Contents,
}

/// The figures of `--check-ledger`.
#[derive(Serialize)]
struct Checked {
    scenes_checked: usize,
}

impl fmt::Display for Checked {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{} scenes were read back", self.scenes_checked)
    }
}

pub fn run(options: &Options, part: usize, mounts: &[PathBuf]) -> Result<Report> {
    let Apart { parts, run_name, victim_part, ledger, check_ledger, .. } = &options.apart;
    let ([mount], true) = (mounts, part < *parts && *parts >= 2 && !victim_part.contains(&0)) else {
        return Err(Error::Usage("give one mount, a --part below --parts, and no victim in part 0".into()));
    };
    let (shape, dir) = (Shape::new(options, *parts), mount.join(run_name));
    if let (true, Some(ledger)) = (check_ledger, ledger) {
        let contents = read_ledger(ledger)?;
        let summary = Checked { scenes_checked: contents.iter().flatten().count() };
        return Ok(Report::new("peak", &summary, &read_back(&dir, [(part, contents)])));
    }
    let packs = prepare(options, &shape, part, &dir)?;
    let start: SystemTime = read_note(&dir, "start")?;
    sleep(start.duration_since(SystemTime::now()).map_err(|_| Error::Failed("missed the start".into()))?);

    let (mut crew, scenes) = (Crew::default(), Scenes::with_ledger(ledger.clone()));
    let (its_shape, habits) = (shape.clone(), options.habits);
    if shape.crowds {
        crowds::start(&mut crew, dir.clone(), part, &shape);
    }
    if shape.readers.contains(&part) {
        crew.spawn(dir.clone(), move |client| render::work(client, &packs, &its_shape, habits));
    } else if shape.writers.contains(&part) {
        let scenes = scenes.clone();
        crew.spawn(dir.clone(), move |client| habits.work(client, part, &scenes, &its_shape));
        if !shape.plain {
            let shape = shape.clone();
            crew.spawn(dir.clone(), move |client| browser::work(client, &shape));
        }
    } else {
        sleep(Duration::from_secs(shape.seconds.into()));
    }
    let done = Done { outcomes: crew.finish(|_| false), scenes: scenes.contents() };
    write_note(&dir, &format!("done-{part}"), &done)?;
    // Reading back would take links and processors from those that are still at work.
    if part == 0 {
        survivors(options)
            .iter()
            .try_for_each(|part| read_note::<Done>(&dir, &format!("done-{part}")).map(drop))?;
        write_note(&dir, "all-done", &())?;
    }
    read_note::<()>(&dir, "all-done")?;
    write_note(&dir, &format!("checked-{part}"), &check_share(options, &shape, part, &dir)?)?;
    if part > 0 {
        return Ok(Report { table: format!("part {part} is done"), json: serde_json::Value::Null, ok: true });
    }
    gather(options, shape, &dir)
}

fn prepare(options: &Options, shape: &Shape, part: usize, dir: &Path) -> Result<Vec<Pack>> {
    if part == 0 {
        let packs = fresh_packs(options, shape);
        let make =
            |path: PathBuf| fs::create_dir(&path).map_err(|error| Error::Call { call: "mkdir", path, error });
        make(dir.into())?;
        shape.writers.clone().try_for_each(|writer| make(dir.join(directory_name(writer))))?;
        make_dirs(&packs[1..], dir)?;
        if shape.crowds {
            crowds::prepare(dir)?;
        }
        write_note(dir, "packs", &packs)?;
    }
    let packs: Vec<Pack> = read_note(dir, "packs")?;
    // In larkfs, a directory that is made by hand starts with its maker as its manager.
    if part == options.apart.victim_part.first().copied().unwrap_or(0) {
        make_dirs(&packs[..1], dir)?;
        write_note(dir, "first-pack", &())?;
    }
    read_note::<()>(dir, "first-pack")?;
    let publishers: Vec<_> = (0..shape.mounts).filter(|part| !shape.readers.contains(part)).collect();
    if let Some(turn) = publishers.iter().position(|&publisher| publisher == part) {
        let mut crew = Crew::default();
        publish_share(&mut crew, &packs, dir, turn, publishers.len());
        crew.succeed()?;
    }
    if shape.writers.contains(&part) && !shape.plain {
        let size = shape.save_bytes;
        alone(dir.into(), move |client| save_first_versions(client, part, size))?;
    }
    write_note(dir, &format!("ready-{part}"), &())?;
    if part == 0 {
        (0..shape.mounts).try_for_each(|part| read_note::<()>(dir, &format!("ready-{part}")))?;
        write_note(dir, "start", &(SystemTime::now() + START_DELAY))?;
        eprintln!("starting in {} s", START_DELAY.as_secs());
    }
    Ok(packs)
}

fn survivors(options: &Options) -> Vec<usize> {
    (0..options.apart.parts).filter(|part| !options.apart.victim_part.contains(part)).collect()
}

/// Each writer's saves are read back by the surviving part that is halfway round the list from it. Returns the failures.
fn check_share(options: &Options, shape: &Shape, part: usize, dir: &Path) -> Result<Vec<String>> {
    let survivors = survivors(options);
    let checkers = survivors.iter().cycle().skip(survivors.len() / 2);
    let mut share = Vec::new();
    for (&writer, &checker) in survivors.iter().zip(checkers) {
        if checker == part && shape.writers.contains(&writer) {
            share.push((writer, read_note::<Done>(dir, &format!("done-{writer}"))?.scenes));
        }
    }
    Ok(read_back(dir, share))
}

fn read_back(dir: &Path, writers: impl IntoIterator<Item = (usize, Contents)>) -> Vec<String> {
    let mut crew = Crew::default();
    for (writer, contents) in writers {
        crew.spawn(dir.into(), move |client| scenes::check(client, writer, contents));
    }
    failures_of_reading_back(crew)
}

fn gather(options: &Options, shape: Shape, dir: &Path) -> Result<Report> {
    let (mut outcomes, mut failures) = (Vec::new(), Vec::new());
    for part in survivors(options) {
        let Done { outcomes: its, .. } = read_note(dir, &format!("done-{part}"))?;
        failures.extend(its.iter().flat_map(Outcome::failures).map(|why| format!("part {part}, {why}")));
        outcomes.extend(its);
        failures.extend(read_note::<Vec<String>>(dir, &format!("checked-{part}"))?);
    }
    let fault_at_s = options.fault.fault_at.map(|at| at.as_secs_f64());
    Ok(Report::new("peak", &Figures::new(shape, &outcomes, &[], fault_at_s), &failures))
}

fn write_note(dir: &Path, name: &str, note: &impl Serialize) -> Result<()> {
    let (name, draft, text) = (name.to_owned(), format!("{name}.tmp"), serde_json::json!(note).to_string());
    alone(dir.into(), move |client| {
        client.save(&draft, text.as_bytes()).and_then(|()| client.rename(&draft, &name))
    })
    .map(drop)
}

/// The text is kept for good, because the names of calls in a log borrow from it.
fn read_note<T: Deserialize<'static>>(dir: &Path, name: &str) -> Result<T> {
    let (path, began) = (dir.join(name), Instant::now());
    loop {
        match fs::read_to_string(&path) {
            Ok(text) => {
                return serde_json::from_str(text.leak())
                    .map_err(|error| Error::Failed(format!("{name}: {error}")));
            }
            Err(error) if began.elapsed() > NOTE_WAIT_MAX => {
                return Err(Error::Call { call: "read", path, error });
            }
            Err(_) => sleep(NOTE_POLL),
        }
    }
}
