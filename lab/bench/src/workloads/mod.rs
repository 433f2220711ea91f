//! The workloads. To add one, write its file and give it a line in each list here.

pub mod fresh;
pub mod hot;
pub mod peak;
pub mod stream;

use std::path::PathBuf;

use crate::Result;
use crate::report::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Workload {
    /// The studio's peak: readers load shared packs while writers save scenes
    Peak(On<peak::Options>),
    /// Overwrite and fsync on one mount, and read at once through an open descriptor on another
    Fresh(On<fresh::Options>),
    /// Many cold readers of one pack, against one reader alone
    Hot(On<hot::Options>),
    /// One client's rate of writing with fsync, and another's of reading cold
    Stream(On<stream::Options>),
}

impl Workload {
    pub fn run(&self) -> Result<Report> {
        match self {
            Workload::Peak(on) => peak::run(&on.options, &on.mounts),
            Workload::Fresh(on) => fresh::run(&on.options, &on.mounts),
            Workload::Hot(on) => hot::run(&on.options, &on.mounts),
            Workload::Stream(on) => stream::run(&on.options, &on.mounts),
        }
    }
}

/// A workload's options, and the mounts to run it on.
#[derive(Debug, clap::Args)]
pub struct On<T: clap::Args> {
    #[command(flatten)]
    pub options: T,
    /// Mounts of one file system, one for each node
    #[arg(value_name = "MOUNT", required = true)]
    pub mounts: Vec<PathBuf>,
}
