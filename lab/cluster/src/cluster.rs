//! Bringing a whole cluster up and down, and finding it again from its directory.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use serde::{Deserialize, Serialize};

use crate::command::{each, run};
use crate::error::{At, Error, Result};
use crate::network::{Link, Network, Traffic};
use crate::node::{Node, Scope};
use crate::volume::Volume;

pub const MAX_NODES: usize = 1000;
const PLAN_FILE: &str = "cluster.json";
const MIB: u64 = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub nodes: usize,
    /// With a link, each node gets a network namespace, which needs root. Without, nodes use loopback.
    pub link: Option<Link>,
    /// Each node's `--capacity`, such as "2GiB". Nodes take turns at a list, such as "1GiB,2GiB".
    pub capacity: Option<String>,
    /// Each node's `--cache`. By default the caches share a quarter of the host's available memory.
    pub cache: Option<String>,
    /// Gives each node a [`Volume`] of this size. Otherwise they share the directory's disk.
    pub volume_bytes: Option<u64>,
    /// Nodes take turns at this many zones. With 0 they name none.
    pub zones: usize,
    pub node_args: Vec<String>,
    /// By default `$LARKFS`, or else the `larkfs` beside the running program.
    pub binary: Option<PathBuf>,
}

/// Written before anything else is made, so that `down` can clear up after an `up` that failed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub nodes: usize,
    pub network: Network,
    #[serde(default)]
    pub has_volumes: bool,
    pub binary: PathBuf,
    #[serde(default)]
    pub capacities: Vec<String>,
    #[serde(default)]
    pub zones: usize,
    pub node_args: Vec<String>,
}

/// A handle on a cluster. Dropping it leaves the cluster running.
#[derive(Debug)]
pub struct Cluster {
    pub(crate) dir: PathBuf,
    pub(crate) plan: Plan,
}

impl Cluster {
    /// Starts a cluster in a new or empty directory, and returns once every mount is usable and healthy.
    /// A failure leaves everything in place to be looked at: `open` it, and take it `down`.
    pub fn up(dir: &Path, options: &Options) -> Result<Cluster> {
        let cluster = Cluster::plan(dir, options)?;
        if let Network::Routed(router) = &cluster.plan.network {
            router.create(options.nodes)?;
        }
        run(Command::new(&cluster.plan.binary).arg("keygen").arg(cluster.key_file()))?;
        let nodes = cluster.nodes();
        if let Some(bytes) = options.volume_bytes {
            each(&nodes, |node| node.volume()?.create(bytes))?;
        }
        nodes[0].spawn(&[], &[])?;
        nodes[0].wait_mounted()?;
        each(&nodes[1..], |node| node.spawn(&nodes[..1], &[]))?;
        cluster.wait_ready()?;
        Ok(cluster)
    }

    fn plan(dir: &Path, options: &Options) -> Result<Cluster> {
        let nodes = options.nodes;
        if !(1..=MAX_NODES).contains(&nodes) {
            return Err(Error::Usage(format!("a cluster has 1 to {MAX_NODES} nodes")));
        }
        let mut node_args =
            vec!["--cache".into(), options.cache.clone().unwrap_or_else(|| fitting_cache(nodes))];
        let capacities =
            options.capacity.iter().flat_map(|sizes| sizes.split(',')).map(String::from).collect();
        node_args.extend(options.node_args.iter().cloned());
        let binary = find_binary(options)?;
        let (network, has_volumes) = (Network::plan(nodes, options.link)?, options.volume_bytes.is_some());
        let plan = Plan { nodes, network, has_volumes, binary, capacities, zones: options.zones, node_args };

        fs::create_dir_all(dir).at(dir)?;
        if fs::read_dir(dir).at(dir)?.next().is_some() {
            let dir = dir.display();
            return Err(Error::Usage(format!(
                "{dir} is not empty; choose another directory, or run `larkfs-lab down --dir {dir}`"
            )));
        }
        let file = dir.join(PLAN_FILE);
        fs::write(&file, serde_json::to_vec_pretty(&plan).at(&file)?).at(&file)?;
        Ok(Cluster { dir: dir.canonicalize().at(dir)?, plan })
    }

    pub fn open(dir: &Path) -> Result<Cluster> {
        let file = dir.join(PLAN_FILE);
        if !file.exists() {
            return Err(Error::Usage(format!("there is no cluster in {}", dir.display())));
        }
        let plan = serde_json::from_slice(&fs::read(&file).at(&file)?).at(&file)?;
        Ok(Cluster { dir: dir.canonicalize().at(dir)?, plan })
    }

    /// Removes the processes, mounts, namespaces and files that `up` made, and the directory if that empties it.
    pub fn down(self) -> Result<()> {
        let nodes = self.nodes();
        // A process that waits for a stalled disk cannot die.
        nodes
            .iter()
            .flat_map(Node::volume)
            .filter(Volume::is_mounted)
            .for_each(|volume| drop(volume.unstall()));
        each(&nodes, |node| node.kill(Scope::WithGuard))?;
        each(&nodes, Node::remove)?;
        if let Network::Routed(router) = &self.plan.network {
            router.destroy(nodes.len())?;
        }
        let _ = fs::remove_file(self.key_file());
        fs::remove_file(self.dir.join(PLAN_FILE)).at(&self.dir)?;
        for dir in [self.dir.join("mnt"), self.dir.join("node"), self.dir] {
            let _ = fs::remove_dir(dir);
        }
        Ok(())
    }

    /// Waits until the nodes that run say that all is well, having given up on any others.
    pub fn wait_healthy(&self) -> Result<()> {
        let running: Vec<_> = self.nodes().into_iter().filter(|node| node.pid().is_some()).collect();
        each(&running, |node| node.wait_healthy(running.len()))
    }

    /// Waits until every node says that all are up and healthy, and its mount takes a write.
    /// One or two nodes refuse writes by design, so for them it waits only until they have met.
    pub fn wait_ready(&self) -> Result<()> {
        let nodes = self.nodes();
        each(&nodes, Node::wait_mounted)?;
        each(&nodes, |node| node.wait_healthy(nodes.len()))?;
        if self.is_writable() { each(&nodes, Node::wait_usable) } else { Ok(()) }
    }

    /// Starts every node that is not running, all at once, as after a power cut. Returns when they are mounted.
    pub fn start_all(&self) -> Result<()> {
        let stopped: Vec<_> = self.nodes().into_iter().filter(|node| node.pid().is_none()).collect();
        each(&stopped, Node::start)?;
        each(&stopped, Node::wait_mounted)
    }

    /// Kills `nodes` if need be, starts them all at once, and waits until each mount takes a write.
    pub fn restart(&self, nodes: &[Node]) -> Result<()> {
        each(nodes, Node::clear)?;
        each(nodes, Node::start)?;
        each(nodes, Node::wait_mounted)?;
        each(nodes, Node::wait_usable)
    }

    pub fn node(&self, index: usize) -> Result<Node<'_>> {
        if index >= self.plan.nodes {
            return Err(Error::Usage(format!("no node {index}: they are 0 to {}", self.plan.nodes - 1)));
        }
        Ok(Node { cluster: self, index })
    }

    pub fn nodes(&self) -> Vec<Node<'_>> {
        (0..self.plan.nodes).map(|index| Node { cluster: self, index }).collect()
    }

    pub fn mounts(&self) -> Vec<PathBuf> {
        self.nodes().iter().map(Node::mount).collect()
    }

    /// Each node's counters, in order. Needs links.
    pub fn traffic(&self) -> Result<Vec<Traffic>> {
        self.plan.network.router()?.traffic(self.plan.nodes)
    }

    pub fn binary(&self) -> &Path {
        &self.plan.binary
    }

    pub fn key_file(&self) -> PathBuf {
        self.dir.join("key")
    }

    /// A key that no node has yet, as a line of a key file.
    pub fn fresh_key(&self) -> Result<String> {
        let file = self.key_file().with_extension("fresh");
        run(Command::new(&self.plan.binary).arg("keygen").arg(&file))?;
        let key = fs::read_to_string(&file).at(&file)?;
        fs::remove_file(&file).at(&file).map(|()| key)
    }

    /// How many may be down.
    pub fn spare_nodes(&self) -> usize {
        (self.plan.nodes.min(5) - 1) / 2
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.plan.nodes >= 3
    }
}

fn find_binary(options: &Options) -> Result<PathBuf> {
    if let Some(path) = options.binary.clone().or_else(|| env::var_os("LARKFS").map(PathBuf::from)) {
        return path.canonicalize().at(&path);
    }
    // Cargo keeps test programs one folder below the binaries.
    let program = env::current_exe().at(Path::new("the running program"))?;
    program.ancestors().skip(1).take(2).map(|dir| dir.join("larkfs")).find(|path| path.is_file()).ok_or_else(
        || Error::Usage("no `larkfs` beside this program: build the workspace, or name it in $LARKFS".into()),
    )
}

fn fitting_cache(nodes: usize) -> String {
    let memory = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kib = memory.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.split_whitespace().next());
    let available = kib.and_then(|kib| kib.parse::<u64>().ok()).unwrap_or(0) * 1024;
    format!("{}MiB", (available / 4 / nodes as u64 / MIB).clamp(8, 256))
}
