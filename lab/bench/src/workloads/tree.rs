//! A scene of many tiny layers. One mount walks and reads the tree; another opens the layers by name,
//! in no order, behind search paths that miss. Each does so cold, and then again. Last comes a storm,
//! in which all further mounts open the layers at once, as renders do.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs, io, thread};

use serde::Serialize;

use crate::client::Client;
use crate::crew::{Crew, alone};
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Error, Result};

const MEDIAN_BYTES: f64 = 213.0;
/// Sizes are log-normal. With this spread, 3% of the files are over 4 KiB and 1 in 10,000 over 80 KB.
const SIZE_SIGMA: f64 = 1.6;
const DIRS_PER_DIR: usize = 6;
const SEARCH_PATHS: [&str; 2] = ["shot", "sequence"];
const BUILDERS: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 5000)]
    pub files: usize,
    #[arg(long, default_value = "20")]
    pub files_per_dir: NonZeroUsize,
    // It counts what a pass sends, and gains nothing itself. It is off because the command depends on the
    // file system. Give it to see whether a repeated walk asks anybody, as journal/small-files.md did.
    /// A shell command that prints a running count, such as of packets sent, for the mount in $1.
    /// Its rise is reported for each pass, and for an idle time as long as the last
    #[arg(long, value_name = "COMMAND")]
    pub counter: Option<String>,
}

#[derive(Serialize)]
struct Figures {
    files: usize,
    directories: usize,
    cold_walk_s: f64,
    second_walk_s: f64,
    cold_search_s: f64,
    second_search_s: f64,
    storm: Latency,
    /// For each walk and search, and then idle.
    counted: Vec<u64>,
}

pub(super) type Layers = BTreeMap<String, Content>;

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    if mounts.len() < 3 {
        return Err(Error::Usage("give three mounts: one builds the tree, and two read it".into()));
    }
    let scratch = Scratch::create(mounts, 0)?;
    let layers = plant(&scratch, "", options.files, options.files_per_dir)?;

    let mut counted = Vec::new();
    let mut time = |mount: usize, pass: fn(&Client, &Layers) -> Result<()>| {
        let layers = layers.clone();
        count_during(options.counter.as_deref(), &mounts[mount], &mut counted, || {
            alone(scratch.dir(mount), move |client| pass(client, &layers))
        })
    };
    let (cold_walk_s, second_walk_s) = (time(1, walk)?, time(1, walk)?);
    let (cold_search_s, second_search_s) = (time(2, search)?, time(2, search)?);
    if options.counter.is_some() {
        count_during(options.counter.as_deref(), &mounts[2], &mut counted, || {
            thread::sleep(Duration::from_secs_f64(second_search_s));
            Ok(())
        })?;
    }
    let mut renders = Crew::default();
    for mount in 3..mounts.len() {
        let layers = layers.clone();
        renders.spawn(scratch.dir(mount), move |client| _ = client.task("open", || search(client, &layers)));
    }
    let storm = Latency::of(renders.succeed()?);
    let (files, directories) = (options.files, options.files.div_ceil(options.files_per_dir.get()).max(1));
    let figures = Figures {
        files,
        directories,
        cold_walk_s,
        second_walk_s,
        cold_search_s,
        second_search_s,
        storm,
        counted,
    };
    Ok(Report::new("tree", &figures, &[]))
}

/// Makes the search paths and the tree. Their names begin with `prefix`.
pub(super) fn plant(
    scratch: &Scratch,
    prefix: &str,
    files: usize,
    files_per_dir: NonZeroUsize,
) -> Result<Arc<Layers>> {
    let mut dirs = vec![scratch.make_dir(0, format!("{prefix}assets"))?];
    for dir in 1..files.div_ceil(files_per_dir.get()) {
        dirs.push(scratch.make_dir(0, format!("{}/d{dir}", dirs[(dir - 1) / DIRS_PER_DIR]))?);
    }
    for path in SEARCH_PATHS {
        scratch.make_dir(0, format!("{prefix}{path}"))?;
    }
    let layer = |file| {
        (format!("{}/layer{file}.usda", dirs[fastrand::usize(..dirs.len())]), Content::fresh(layer_size()))
    };
    let layers: Arc<Layers> = Arc::new((0..files).map(layer).collect());
    build(scratch, &layers).map(|()| layers)
}

pub(super) fn count_during<T>(
    counter: Option<&str>,
    mount: &Path,
    counted: &mut Vec<u64>,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some(command) = counter else { return work() };
    let count = || {
        let output = Command::new("sh").args(["-c", command, "counter"]).arg(mount).output().ok();
        let count =
            output.and_then(|output| String::from_utf8_lossy(&output.stdout).trim().parse::<u64>().ok());
        count.ok_or(Error::Failed("the counter printed no number".into()))
    };
    let (before, outcome) = (count()?, work()?);
    counted.push(count()?.saturating_sub(before));
    Ok(outcome)
}

fn layer_size() -> u64 {
    let normal = (0..12).map(|_| fastrand::f64()).sum::<f64>() - 6.0;
    (MEDIAN_BYTES * (SIZE_SIGMA * normal).exp()) as u64
}

pub(super) fn build(scratch: &Scratch, layers: &Arc<Layers>) -> Result<()> {
    let mut crew = Crew::default();
    for builder in 0..BUILDERS {
        let layers = layers.clone();
        crew.spawn(scratch.dir(0), move |client| {
            let (mut bytes, share) = (Vec::new(), layers.len().div_ceil(BUILDERS));
            for (name, content) in layers.iter().skip(builder * share).take(share) {
                content.fill(&mut bytes);
                client.task("save", || client.save(name, &bytes));
            }
        });
    }
    crew.succeed().map(drop)
}

fn walk(client: &Client, layers: &Layers) -> Result<()> {
    let (mut dirs, mut found) = (vec![String::from("assets")], 0);
    while let Some(dir) = dirs.pop() {
        let path = client.dir.join(&dir);
        for entry in client.call("readdir", &path, || fs::read_dir(&path)?.collect::<io::Result<Vec<_>>>())? {
            let name = format!("{dir}/{}", entry.file_name().display());
            if client.call("stat", &entry.path(), || entry.metadata())?.is_dir() {
                dirs.push(name);
            } else {
                client.load(
                    &name,
                    *layers.get(&name).ok_or(Error::Failed(format!("{name} was never made")))?,
                )?;
                found += 1;
            }
        }
    }
    if found == layers.len() {
        Ok(())
    } else {
        Err(Error::Failed(format!("found {found} of {} files", layers.len())))
    }
}

fn search(client: &Client, layers: &Layers) -> Result<()> {
    search_with(client, "", layers, |path| expect_absent(client, path))
}

/// Loads the layers in no order. `miss` is first given each one's place in each search path.
pub(super) fn search_with(
    client: &Client,
    prefix: &str,
    layers: &Layers,
    miss: impl Fn(&Path) -> Result<()>,
) -> Result<()> {
    let mut order: Vec<_> = layers.iter().collect();
    fastrand::shuffle(&mut order);
    for (name, content) in order {
        for dir in SEARCH_PATHS {
            miss(&client.dir.join(format!("{prefix}{dir}")).join(name.rsplit('/').next().unwrap_or(name)))?;
        }
        client.load(name, *content)?;
    }
    Ok(())
}

pub(super) fn expect_absent(client: &Client, path: &Path) -> Result<()> {
    match client.call("stat", path, || path.try_exists())? {
        true => Err(Error::Failed(format!("{} was never made", path.display()))),
        false => Ok(()),
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{} files in {} directories\n          cold s   again s", self.files, self.directories)?;
        writeln!(f, "walk  {:10.3}{:10.3}", self.cold_walk_s, self.second_walk_s)?;
        writeln!(f, "search{:10.3}{:10.3}", self.cold_search_s, self.second_search_s)?;
        if self.storm.count > 0 {
            writeln!(f, "storm {:10.3}, for the slowest of {}", self.storm.max_s, self.storm.count)?;
        }
        match self.counted.as_slice() {
            [passes @ .., idle] => writeln!(f, "counted: {passes:?}, and {idle} while idle"),
            [] => Ok(()),
        }
    }
}
