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
    /// Of the whole host, with this program and any other work on it.
    write_cpu_s_per_gb: f64,
    cold_read_cpu_s_per_gb: f64,
}

/// For how long all the processors of this host have been busy.
fn host_cpu_seconds() -> f64 {
    const TICKS_PER_SECOND: f64 = 100.0;
    const IDLE_AND_WAITING: [usize; 2] = [3, 4];
    let table = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = table.split_whitespace().skip(1).take(7).enumerate();
    let busy = ticks.filter(|(column, _)| !IDLE_AND_WAITING.contains(column));
    busy.filter_map(|(_, ticks)| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS_PER_SECOND
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let (content, mut bytes) = (Content::fresh(options.size), Vec::new());
    content.fill(&mut bytes);
    // Shared, so that freeing it is not timed.
    let bytes = std::sync::Arc::new(bytes);
    let measure = |work: &dyn Fn() -> Result<f64>| {
        let (megabytes, cpu_s_before) = (units::megabytes(content.size), host_cpu_seconds());
        work().map(|seconds| (megabytes / seconds, (host_cpu_seconds() - cpu_s_before) * 1e3 / megabytes))
    };
    let write = || {
        let shared = bytes.clone();
        alone(scratch.dir(0), move |client| client.save("file", &shared))
    };
    let read = || alone(scratch.dir(1), move |client| client.load("file", content));
    let (write_mb_s, write_cpu_s_per_gb) = measure(&write)?;
    let (cold_read_mb_s, cold_read_cpu_s_per_gb) = measure(&read)?;
    let (reread_mb_s, _) = measure(&read)?;
    let figures = Figures {
        bytes: content.size,
        write_mb_s,
        cold_read_mb_s,
        reread_mb_s,
        write_cpu_s_per_gb,
        cold_read_cpu_s_per_gb,
    };
    Ok(Report::new("stream", &figures, &[]))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "one file of {} MB", units::megabytes(self.bytes))?;
        writeln!(f, "write and fsync {:9.1} MB/s {:6.2} CPU s/GB", self.write_mb_s, self.write_cpu_s_per_gb)?;
        writeln!(
            f,
            "cold read       {:9.1} MB/s {:6.2} CPU s/GB",
            self.cold_read_mb_s, self.cold_read_cpu_s_per_gb
        )?;
        writeln!(f, "read again      {:9.1} MB/s", self.reread_mb_s)
    }
}
