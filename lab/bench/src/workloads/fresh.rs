//! Is a save visible at once through a descriptor that was already open on another node?

use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde::Serialize;

use crate::client::Client;
use crate::crew::Crew;
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Error, Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1000)]
    pub rounds: u32,
    /// The size of the file that is overwritten
    #[arg(long, default_value = "4KiB", value_parser = units::bytes)]
    pub size: u64,
}

#[derive(Serialize)]
struct Figures {
    rounds: u32,
    /// Reads that gave anything but the latest save.
    stale_reads: usize,
    write: Latency,
    read: Latency,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let (mut crew, reader, settings) = (Crew::default(), scratch.dir(1), options.clone());
    crew.spawn(scratch.dir(0), move |client| _ = client.task("all", || rounds(client, reader, &settings)));
    let outcome = crew.finish(|_| false).remove(0);
    let waits =
        |what| Latency::of(outcome.log.tasks.iter().filter(|task| task.what == what).map(|task| task.took_s));
    let stale_reads = outcome.log.failures.iter().filter(|failure| failure.wrong_data).count();
    let figures = Figures { rounds: options.rounds, stale_reads, write: waits("write"), read: waits("read") };
    Ok(Report::new("fresh", &figures, &outcome.failures()))
}

fn rounds(client: &Client, reader_dir: PathBuf, options: &Options) -> Result<()> {
    let (here, there) = (client.dir.join("file"), reader_dir.join("file"));
    let (mut bytes, mut seen) = (Vec::new(), vec![0; options.size as usize]);
    client.save("file", &seen)?;
    let writer = client.call("open", &here, || File::options().write(true).open(&here))?;
    let reader = client.call("open", &there, || File::open(&there))?;
    client.call("read", &there, || reader.read_exact_at(&mut seen, 0))?;
    for _ in 0..options.rounds {
        Content::fresh(options.size).fill(&mut bytes);
        let saved = client.task("write", || {
            client.call("write", &here, || writer.write_all_at(&bytes, 0))?;
            client.call("fsync", &here, || writer.sync_all())
        });
        if !saved {
            break;
        }
        client.task("read", || {
            client.call("read", &there, || reader.read_exact_at(&mut seen, 0))?;
            let wrong = seen.iter().zip(&bytes).position(|(seen, saved)| seen != saved);
            wrong
                .map_or(Ok(()), |offset| Err(Error::WrongData { path: there.clone(), offset: offset as u64 }))
        });
    }
    Ok(())
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{} stale reads in {} rounds", self.stale_reads, self.rounds)?;
        writeln!(
            f,
            "{:16}{}\nwrite and fsync {}\n{:16}{}",
            "",
            Latency::HEADING,
            self.write,
            "read",
            self.read
        )
    }
}
