//! What the size and kind of a program's calls cost, with nothing else going on.
//!
//! The first mount saves a scene in each way. The second checks those saves, reads a new file in each way, and then
//! reads it again.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{fmt, fs};

use serde::Serialize;

use crate::crew::alone;
use crate::data::Content;
use crate::reading::Reading;
use crate::report::Report;
use crate::saving::Saving;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value = "50MB", value_parser = units::bytes)]
    pub save_size: u64,
    #[arg(long, default_value = "200MB", value_parser = units::bytes)]
    pub read_size: u64,
    /// How often each way is timed. The ways take turns, so that a busy moment does not fall on one of them
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    pub rounds: u32,
}

#[derive(Serialize)]
struct Figures {
    save: BTreeMap<&'static str, Latency>,
    /// Medians of the rounds.
    cold_mb_s: BTreeMap<&'static str, f64>,
    warm_mb_s: BTreeMap<&'static str, f64>,
}

/// Seconds, by way.
type Times = BTreeMap<&'static str, Vec<f64>>;

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, mounts.len() - 1)?;
    let save = |way: Saving, name: &str, content: Content| {
        let (name, mut bytes) = (name.to_owned(), Vec::new());
        content.fill(&mut bytes);
        alone(scratch.dir(0), move |client| way.save(client, &name, &bytes))
    };
    let load = |way: Reading, name: &str, content| {
        let name = name.to_owned();
        alone(scratch.dir(1), move |client| way.load(client, &name, content))
    };
    let remove = |name: &str| {
        let path = scratch.dir(0).join(name);
        alone(scratch.dir(0), move |client| client.call("remove", &path, || fs::remove_file(&path)))
    };
    let (mut saves, mut cold, mut warm) = (Times::new(), Times::new(), Times::new());
    for round in 1..=options.rounds {
        eprintln!("round {round} of {}", options.rounds);
        for way in Saving::MIX {
            let (name, content) = (format!("{} {round}", way.task), Content::fresh(options.save_size));
            saves.entry(way.task).or_default().push(save(way, &name, content)?);
            load(Reading::LargeCalls, &name, content)?;
            remove(&name)?;
        }
        for way in Reading::MIX {
            let (name, content) = (format!("{} {round}", way.name()), Content::fresh(options.read_size));
            save(Saving::PLAIN, &name, content)?;
            for times in [&mut cold, &mut warm] {
                times.entry(way.name()).or_default().push(load(way, &name, content)?);
            }
            remove(&name)?;
        }
    }
    let latencies = |times: Times| times.into_iter().map(|(way, seconds)| (way, Latency::of(seconds)));
    let megabytes = units::megabytes(options.read_size);
    let rates = |times| latencies(times).map(|(way, latency)| (way, megabytes / latency.p50_s)).collect();
    let figures =
        Figures { save: latencies(saves).collect(), cold_mb_s: rates(cold), warm_mb_s: rates(warm) };
    Ok(Report::new("calls", &figures, &[]))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:24}{}", "", Latency::HEADING)?;
        self.save.iter().try_for_each(|(way, latency)| writeln!(f, "{way:24}{latency}"))?;
        writeln!(f, "{:24}{:>10}{:>10}", "read, MB/s", "cold", "warm")?;
        self.cold_mb_s
            .iter()
            .try_for_each(|(way, cold)| writeln!(f, "{way:24}{cold:10.0}{:10.0}", self.warm_mb_s[way]))
    }
}
