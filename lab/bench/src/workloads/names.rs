//! Millions of empty files: does creating them slow down, and what does a cold lookup cost after?

use std::fmt;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use serde::Serialize;

use crate::Result;
use crate::client::Client;
use crate::crew::Crew;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;

const FILES_PER_DIRECTORY: u64 = 1000;
const LOOKUPS: usize = 5000;
const STAGES: usize = 10;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Of a thousand files each
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    pub directories: u64,
    /// For each mount
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: u16,
    /// Leave the files in place, to try restarts and failovers on
    #[arg(long)]
    pub keep: bool,
}

#[derive(Serialize)]
struct Figures {
    files: u64,
    creates_per_s: f64,
    /// For each tenth of the files, in order.
    stages_per_s: Vec<f64>,
    longest_call_s: f64,
    cold_lookup: Latency,
}

fn name(directory: u64, file: u64) -> String {
    format!("{directory}/shot_{file:04}.beauty.exr")
}

fn fill(client: &Client, directory: u64) -> Result<()> {
    client.make_dir(&directory.to_string())?;
    (0..FILES_PER_DIRECTORY).try_for_each(|file| {
        let path = client.dir.join(name(directory, file));
        client.call("create", &path, || File::create_new(&path).map(drop))
    })
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let (scratch, directories) = (Scratch::create(mounts, 0)?, options.directories);
    let (mut writers, next) = (Crew::default(), Arc::new(AtomicU64::new(0)));
    // When each directory was finished, and its writer's longest call until then.
    let finished = Arc::new(Mutex::new(Vec::new()));
    for mount in (0..mounts.len()).flat_map(|mount| (0..options.threads).map(move |_| mount)) {
        let (next, finished) = (next.clone(), finished.clone());
        writers.spawn(scratch.dir(mount), move |client| {
            while let Some(directory) =
                Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&n| n < directories)
                && client.task("fill", || fill(client, directory))
            {
                let mut finished = finished.lock().unwrap_or_else(PoisonError::into_inner);
                finished.push((client.now_s(), client.log().longest_call.took_s));
            }
        });
    }
    writers.succeed()?;
    let finished = finished.lock().unwrap_or_else(PoisonError::into_inner);
    let mut since_s = 0.0;
    let rate = |stage: &[(f64, f64)]| {
        let until_s = stage[stage.len() - 1].0;
        (stage.len() as u64 * FILES_PER_DIRECTORY) as f64
            / (until_s - std::mem::replace(&mut since_s, until_s))
    };
    let stages_per_s = finished.chunks(finished.len().div_ceil(STAGES)).map(rate).collect();

    let mut reader = Crew::default();
    reader.spawn(scratch.dir(0), move |client| {
        for _ in 0..LOOKUPS {
            let path =
                client.dir.join(name(fastrand::u64(..directories), fastrand::u64(..FILES_PER_DIRECTORY)));
            client.task("lookup", || client.call("stat", &path, || fs::metadata(&path).map(drop)));
        }
    });
    let files = directories * FILES_PER_DIRECTORY;
    let figures = Figures {
        files,
        creates_per_s: files as f64 / since_s,
        stages_per_s,
        longest_call_s: finished.iter().map(|&(_, longest_s)| longest_s).fold(0.0, f64::max),
        cold_lookup: Latency::of(reader.succeed()?),
    };
    if options.keep {
        std::mem::forget(scratch);
    }
    Ok(Report::new("names", &figures, &[]))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "{} files at {:.0} a second; longest call {:.3} s",
            self.files, self.creates_per_s, self.longest_call_s
        )?;
        writeln!(f, "by tenths: {:.0?}", self.stages_per_s)?;
        writeln!(f, "           {}\ncold lookup{}", Latency::HEADING, self.cold_lookup)
    }
}
