//! The workloads. To add one, write its file and give it a line in each list here.

pub mod calls;
pub mod creates;
pub mod frames;
pub mod fresh;
pub mod hot;
pub mod names;
pub mod peak;
pub mod republish;
pub mod scene;
pub mod space;
pub mod stream;
pub mod tiles;
pub mod tree;

use std::path::PathBuf;

use crate::Result;
use crate::report::Report;

#[derive(Debug, clap::Subcommand)]
pub enum Workload {
    /// The studio's peak: readers load shared packs while writers save scenes
    Peak(Box<On<peak::Options>>),
    /// One save in each way that programs save, and one read in each way that they read, cold and warm
    Calls(On<calls::Options>),
    /// Overwrite and fsync on one mount, and read at once through an open descriptor on another
    Fresh(On<fresh::Options>),
    /// Many cold readers of one pack, against one reader alone
    Hot(On<hot::Options>),
    /// Small reads at random places in textures of uneven popularity
    Tiles(On<tiles::Options>),
    /// One client's rate of writing with fsync, and another's of reading cold
    Stream(On<stream::Options>),
    /// Frame caches and scenes, written and deleted on a nearly full larkfs cluster
    Churn(On<space::churn::Options>),
    /// Skewed random overwrites on a nearly full larkfs cluster
    Overwrite(On<space::Steady>),
    /// Fill a larkfs cluster until it is out of space, then delete everything
    Fill(On<space::fill::Options>),
    /// Durable creates of small files a second, by one client and by more
    Creates(On<creates::Options>),
    /// Millions of empty files, created from all mounts and looked up cold
    Names(On<names::Options>),
    /// A tree of tiny files, walked and searched, cold and again
    Tree(On<tree::Options>),
    /// Renders open new scenes at once: tiny layers behind search paths, then textures and their tiles
    Scene(On<scene::Options>),
    /// Every client writes frames into its own directory, and then all into one
    Frames(On<frames::Options>),
    /// Saving a texture that every other client holds open and cached, against one that none does
    Republish(On<republish::Options>),
}

impl Workload {
    pub fn run(&self) -> Result<Report> {
        match self {
            Workload::Peak(on) => peak::run(&on.options, &on.mounts),
            Workload::Calls(on) => calls::run(&on.options, &on.mounts),
            Workload::Fresh(on) => fresh::run(&on.options, &on.mounts),
            Workload::Tiles(on) => tiles::run(&on.options, &on.mounts),
            Workload::Hot(on) => hot::run(&on.options, &on.mounts),
            Workload::Churn(on) => space::churn::run(&on.options, &on.mounts),
            Workload::Overwrite(on) => space::overwrite::run(&on.options, &on.mounts),
            Workload::Fill(on) => space::fill::run(&on.options, &on.mounts),
            Workload::Stream(on) => stream::run(&on.options, &on.mounts),
            Workload::Creates(on) => creates::run(&on.options, &on.mounts),
            Workload::Names(on) => names::run(&on.options, &on.mounts),
            Workload::Tree(on) => tree::run(&on.options, &on.mounts),
            Workload::Scene(on) => scene::run(&on.options, &on.mounts),
            Workload::Frames(on) => frames::run(&on.options, &on.mounts),
            Workload::Republish(on) => republish::run(&on.options, &on.mounts),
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
