//! Does it matter that every render node writes its frames into the same directory?

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

use super::creates::save_side_by_side;
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// For each client, back to back
    #[arg(long, default_value_t = 20)]
    pub frames: u32,
    #[arg(long, default_value = "1MB", value_parser = units::bytes)]
    pub size: u64,
}

#[derive(Serialize)]
struct Figures {
    clients: usize,
    separate: Latency,
    shared: Latency,
    p99_shared_to_separate: f64,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let render = |dir_of: &dyn Fn(usize) -> Result<String>| {
        let frames = |client| {
            let dir = dir_of(client)?;
            Ok((0..options.frames)
                .map(|frame| (format!("{dir}/{frame}-{client}"), Content::fresh(options.size)))
                .collect())
        };
        let lists = (0..mounts.len()).map(frames).collect::<Result<Vec<_>>>()?;
        save_side_by_side(&scratch, mounts.len(), &lists).map(|(_, waits)| waits)
    };
    let separate = render(&|client| scratch.make_dir(client, format!("own-{client}")))?;
    let shared_dir = scratch.make_dir(0, "shared".into())?;
    let shared = render(&|_| Ok(shared_dir.clone()))?;
    let figures = Figures {
        clients: mounts.len(),
        separate,
        shared,
        p99_shared_to_separate: shared.p99_s / separate.p99_s,
    };
    Ok(Report::new("frames", &figures, &[]))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "        {}\nseparate{}\nshared  {}", Latency::HEADING, self.separate, self.shared)?;
        writeln!(
            f,
            "with {} clients in one directory, p99 is {:.2} times as long",
            self.clients, self.p99_shared_to_separate
        )
    }
}
