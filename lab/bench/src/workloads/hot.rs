//! What does a crowd cost? The first mount publishes; all the others load one pack at once, in one order.

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Barrier};

use serde::Serialize;

use crate::crew::{Crew, alone};
use crate::pack::{Pack, publish};
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value = "64MB", value_parser = units::bytes)]
    pub pack_size: u64,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    pub files_per_pack: u32,
    // Off for the same reason as the fault in fault.rs, and to be used in the same way.
    /// A shell command to run between publishing and loading, such as one that kills a node not listed
    #[arg(long, value_name = "COMMAND")]
    pub fault_command: Option<String>,
}

#[derive(Serialize)]
struct Figures {
    pack_bytes: u64,
    alone_s: f64,
    crowd: Latency,
    slowest_to_alone: f64,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let packs =
        ["alone", "crowd"].map(|name| Pack::fresh(name.into(), options.pack_size, options.files_per_pack));
    publish(&packs, &[scratch.dir(0)])?;
    let [lonely, crowded] = packs;
    let alone_s = alone(scratch.dir(1), move |client| lonely.load(client))?;
    if let Some(command) = &options.fault_command {
        crate::fault::Armed::new(command)?.fire()?;
    }
    let (mut crew, start) = (Crew::default(), Arc::new(Barrier::new(mounts.len() - 1)));
    for mount in 1..mounts.len() {
        let (pack, start) = (crowded.clone(), start.clone());
        crew.spawn(scratch.dir(mount), move |client| {
            start.wait();
            client.task("load", || pack.load(client));
        });
    }
    let crowd = Latency::of(crew.succeed()?);
    let figures =
        Figures { pack_bytes: options.pack_size, alone_s, crowd, slowest_to_alone: crowd.max_s / alone_s };
    Ok(Report::new("hot", &figures, &[]))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "one reader loads {} MB in {:.4} s", units::megabytes(self.pack_bytes), self.alone_s)?;
        writeln!(f, "      {}\ncrowd {}", Latency::HEADING, self.crowd)?;
        writeln!(f, "the slowest takes {:.2} times as long as one alone", self.slowest_to_alone)
    }
}
