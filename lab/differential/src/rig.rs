//! A cluster on which runs take turns. Each run that goes on at the same time needs its own, since it pauses nodes.

use std::fs;
use std::path::Path;

use larkfs_cluster::{Cluster, Options};

use crate::error::{Error, Result};
use crate::generator::{Generator, Workload};
use crate::session::{Outcome, Session};
use crate::step::Step;
use crate::tmpfs::Tmpfs;

/// Far more than a run keeps, so that `ENOSPC` is a wrong answer.
const CAPACITY: &str = "1GiB";
/// Less than a run keeps, so that some reads go to the stores.
const CACHE: &str = "16MiB";

/// How to build a [`Rig`].
#[derive(Clone)]
pub struct RigOptions {
    /// At least three.
    pub nodes: usize,
    /// The arguments that make the running program call [`crate::serve`].
    pub worker_arguments: Vec<String>,
}

/// A running cluster, which is taken down when this is dropped.
pub struct Rig {
    /// Holds the cluster's directory. No node is killed, so waiting for a real disk would test nothing.
    pub(crate) tmpfs: Tmpfs,
    pub(crate) cluster: Cluster,
    pub(crate) worker_arguments: Vec<String>,
    runs: u64,
}

impl Rig {
    pub fn up(dir: &Path, options: &RigOptions) -> Result<Rig> {
        if !rustix::process::geteuid().is_root() {
            return Err(Error::NotRoot);
        }
        let tmpfs = Tmpfs::mount(dir)?;
        let (capacity, cache) = (Some(CAPACITY.into()), Some(CACHE.into()));
        let cluster =
            Cluster::up(dir, &Options { nodes: options.nodes, capacity, cache, ..Options::default() })
                .inspect_err(|_| take_down(dir))?;
        Ok(Rig { tmpfs, cluster, worker_arguments: options.worker_arguments.clone(), runs: 0 })
    }

    /// Runs the steps that a seed generates, until they end or an answer is wrong.
    pub fn run(&mut self, workload: Workload) -> Result<Outcome> {
        let mut generator = Generator::new(workload);
        self.runs += 1;
        Session::new(self, self.runs)?.run(|state, calls| generator.next(state, calls))
    }

    pub fn replay(&mut self, steps: &[Step]) -> Result<Outcome> {
        let mut steps = steps.iter().cloned();
        self.runs += 1;
        Session::new(self, self.runs)?.run(|_, _| steps.next())
    }

    pub fn copy_logs(&self, dir: &Path) -> Result<()> {
        for node in self.cluster.nodes() {
            fs::copy(node.log_file(), dir.join(format!("node{}.log", node.index())))?;
        }
        Ok(())
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        take_down(self.tmpfs.path());
    }
}

fn take_down(dir: &Path) {
    if let Err(error) = Cluster::open(dir).and_then(Cluster::down) {
        eprintln!("the cluster in {} could not be taken down: {error}", dir.display());
    }
}
