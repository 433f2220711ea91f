//! The verbs that act on a whole cluster.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use larkfs_bench::units;
use larkfs_cluster::{Cluster, Error, Link, Options};

#[derive(clap::Args)]
pub struct Dir {
    /// The cluster's directory
    #[arg(long)]
    dir: PathBuf,
}

impl Dir {
    pub fn open(&self) -> Result<Cluster> {
        Ok(Cluster::open(&self.dir)?)
    }
}

#[derive(clap::Args)]
pub struct Up {
    #[arg(long)]
    nodes: usize,
    /// A new or empty directory for the disks, logs and mounts
    #[arg(long)]
    dir: PathBuf,
    // It allows cuts and capped links, a gain that was not measured. It is off because it needs root, and
    // took 16.2 s to set up for 1,000 nodes. Turn it on for faults of links, and for benchmarks. See
    // journal/lab.md.
    /// Give each node a network namespace and a link of this rate: 200mbit, 1gbit, uncapped... (needs root)
    #[arg(long, value_parser = parse_link)]
    link: Option<Link>,
    /// Each node's disk space, such as 2GiB; or sizes to take in turn, such as 1GiB,2GiB
    #[arg(long)]
    capacity: Option<String>,
    /// Each node's memory cache [default: what fits the host, up to 256MiB]
    #[arg(long)]
    cache: Option<String>,
    /// More options for each `larkfs node`
    #[arg(last = true)]
    node_args: Vec<String>,
}

pub fn parse_link(text: &str) -> Result<Link, String> {
    if text == "uncapped" {
        Ok(Link::Uncapped)
    } else {
        units::bits_per_second(text).map(Link::BitsPerSecond)
    }
}

impl Up {
    pub fn run(self) -> Result<()> {
        let Up { nodes, dir, link, capacity, cache, node_args } = self;
        let began = Instant::now();
        eprintln!("starting {nodes} nodes in {}", dir.display());
        let options = Options { nodes, link, capacity, cache, node_args, ..Options::default() };
        let cluster = Cluster::up(&dir, &options).inspect_err(|error| {
            if !matches!(error, Error::Usage(_)) && Cluster::open(&dir).is_ok() {
                eprintln!(
                    "left as it is, with its logs; clear it with `larkfs-lab down --dir {}`",
                    dir.display()
                );
            }
        })?;
        cluster.mounts().iter().for_each(|mount| println!("{}", mount.display()));
        eprintln!("ready in {:.1} s", began.elapsed().as_secs_f64());
        Ok(())
    }
}

pub fn down(dir: &Dir) -> Result<()> {
    Ok(dir.open()?.down()?)
}

pub fn nodes(dir: &Dir) -> Result<()> {
    for node in dir.open()?.nodes() {
        let pid = node.pid().map_or("down".into(), |pid| pid.to_string());
        println!("{}\t{pid}\t{}\t{}", node.index(), node.address(), node.mount().display());
    }
    Ok(())
}

pub fn traffic(dir: &Dir) -> Result<()> {
    println!("{}", serde_json::to_string(&dir.open()?.traffic()?)?);
    Ok(())
}
