//! A real cluster on loopback that is taken down however the test ends.

use std::ops::Deref;

use larkfs_cluster::{Cluster, Options};
use tempfile::TempDir;

pub const LARKFS: &str = env!("CARGO_BIN_EXE_larkfs");

pub struct TestCluster {
    cluster: Cluster,
    _dir: Site,
}

struct Site(TempDir);

impl TestCluster {
    pub fn up(nodes: usize, node_args: &[&str]) -> TestCluster {
        TestCluster::with_capacity(nodes, "1GiB", node_args)
    }

    pub fn with_capacity(nodes: usize, capacity: &str, node_args: &[&str]) -> TestCluster {
        let node_args = node_args.iter().map(ToString::to_string).collect();
        let dir = Site(TempDir::new().unwrap());
        let (capacity, cache) = (Some(capacity.into()), Some("16MiB".into()));
        let binary = Some(LARKFS.into());
        let options = Options { nodes, capacity, cache, node_args, binary, ..Options::default() };
        TestCluster { cluster: Cluster::up(dir.0.path(), &options).unwrap(), _dir: dir }
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let Ok(cluster) = Cluster::open(self.0.path()) else { return };
        if std::thread::panicking() {
            for node in cluster.nodes() {
                let log = std::fs::read_to_string(node.log_file()).unwrap_or_default();
                eprintln!("--- node {}\n{log}", node.index());
            }
        }
        self.0.disable_cleanup(cluster.down().is_err());
    }
}
