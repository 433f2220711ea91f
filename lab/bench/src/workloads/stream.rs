//! How fast is one client? The first mount writes a large file and syncs it; the second reads it cold.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

use crate::crew::alone;
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::{Result, units};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The file's size. It is made in memory beforehand
    #[arg(long, default_value = "1GB", value_parser = units::bytes)]
    pub size: u64,
}

#[derive(Serialize)]
struct Figures {
    bytes: u64,
    write_mb_s: f64,
    cold_read_mb_s: f64,
    reread_mb_s: f64,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let (content, mut bytes) = (Content::fresh(options.size), Vec::new());
    content.fill(&mut bytes);
    // Shared, so that freeing it is not timed.
    let bytes = std::sync::Arc::new(bytes);
    let shared = bytes.clone();
    let rate = |seconds: f64| units::megabytes(content.size) / seconds;
    let write_mb_s = rate(alone(scratch.dir(0), move |client| client.save("file", &shared))?);
    let read = || alone(scratch.dir(1), move |client| client.load("file", content)).map(rate);
    let figures = Figures { bytes: content.size, write_mb_s, cold_read_mb_s: read()?, reread_mb_s: read()? };
    Ok(Report::new("stream", &figures, &[]))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "one file of {} MB", units::megabytes(self.bytes))?;
        writeln!(f, "write and fsync {:9.1} MB/s", self.write_mb_s)?;
        writeln!(f, "cold read       {:9.1} MB/s", self.cold_read_mb_s)?;
        writeln!(f, "read again      {:9.1} MB/s", self.reread_mb_s)
    }
}
