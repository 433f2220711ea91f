//! How many small files can one client create, durably, and how many can all, each in its own directory?

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Barrier};

use serde::Serialize;

use crate::crew::Crew;
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// For each client
    #[arg(long, default_value_t = 500)]
    pub files: u32,
    #[arg(long, default_value = "4KiB", value_parser = units::bytes)]
    pub size: u64,
}

#[derive(Serialize)]
struct Round {
    clients: usize,
    creates_per_s: f64,
    create: Latency,
}

#[derive(Serialize)]
struct Figures {
    rounds: Vec<Round>,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let mut crowds: Vec<usize> =
        [1, 4, 16, 64].into_iter().filter(|&clients| clients < mounts.len()).collect();
    crowds.push(mounts.len());
    let round = |clients: usize| {
        let files = |client| {
            let dir = scratch.make_dir(client, format!("{client}-of-{clients}"))?;
            Ok((0..options.files)
                .map(|file| (format!("{dir}/{file}"), Content::fresh(options.size)))
                .collect())
        };
        let lists = (0..clients).map(files).collect::<Result<Vec<_>>>()?;
        let (took_s, create) = save_side_by_side(&scratch, mounts.len(), &lists)?;
        Ok(Round { clients, creates_per_s: create.count as f64 / took_s, create })
    };
    let rounds = crowds.into_iter().map(round).collect::<Result<_>>()?;
    Ok(Report::new("creates", &Figures { rounds }, &[]))
}

/// Each list is saved through its own mount, all at once, and then checked through the next mount.
/// Returns the seconds that the saving took, and the wait for each file.
pub(super) fn save_side_by_side(
    scratch: &Scratch,
    mounts: usize,
    lists: &[Vec<(String, Content)>],
) -> Result<(f64, Latency)> {
    let (mut writers, start) = (Crew::default(), Arc::new(Barrier::new(lists.len())));
    for (mount, list) in lists.iter().cloned().enumerate() {
        let start = start.clone();
        writers.spawn(scratch.dir(mount), move |client| {
            let mut bytes = Vec::new();
            start.wait();
            for (name, content) in list {
                content.fill(&mut bytes);
                client.task("save", || client.save(&name, &bytes));
            }
        });
    }
    let began = writers.began;
    let waits = Latency::of(writers.succeed()?);
    let took_s = began.elapsed().as_secs_f64();
    let mut readers = Crew::default();
    for (mount, list) in lists.iter().cloned().enumerate() {
        readers.spawn(scratch.dir((mount + 1) % mounts), move |client| {
            client.task("check", || list.iter().try_for_each(|(name, content)| client.load(name, *content)));
        });
    }
    readers.succeed()?;
    Ok((took_s, waits))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "clients  creates/s{}", Latency::HEADING)?;
        self.rounds.iter().try_for_each(|round| {
            writeln!(f, "{:7}{:11.0}{}", round.clients, round.creates_per_s, round.create)
        })
    }
}
