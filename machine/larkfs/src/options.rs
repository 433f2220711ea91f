//! What an operator can say about a node, and the defaults for what is left unsaid.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{ArgGroup, Args};
use larkfs_host::disk::Disk;
use larkfs_node::{Config, Entry, Role, Settings};
use larkfs_runtime::DataDirectory;

use crate::node::Predecessor;
use crate::{address, units};

const DEFAULT_CACHE_BYTES_MIN: u64 = 64 << 20;
const DEFAULT_CACHE_BYTES_MAX: u64 = 1 << 30;
pub const ONE_DISK: &str = "a node has one data directory: to use several disks, join them with LVM or RAID";

#[derive(Args)]
#[command(group = ArgGroup::new("entry").required(true).multiple(true))]
pub struct NodeOptions {
    /// Read options from FILE, as `name = value` lines. Flags and the environment override it.
    #[arg(long, env = "LARKFS_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Where this node keeps its share of the cluster's data.
    #[arg(long, env = "LARKFS_DATA", value_name = "DIR", value_parser = PathBufValueParser::new().try_map(refuse_list))]
    pub data: PathBuf,
    /// The address at which other nodes reach this one, by TCP and UDP.
    #[arg(long, env = "LARKFS_LISTEN", value_name = "IP:PORT", value_parser = address::parse_own)]
    pub listen: SocketAddr,
    /// The cluster's key, as made by `larkfs keygen`.
    #[arg(long, env = "LARKFS_KEY_FILE", value_name = "FILE")]
    pub key_file: PathBuf,
    /// Where the file system appears.
    #[arg(long, env = "LARKFS_MOUNT", value_name = "DIR")]
    pub mount: PathBuf,
    // It founds the cluster, so there is no gain to measure. It is off because a machine whose disk had been
    // replaced would found a second, empty cluster. Turn it on once, on the very first machine. See
    // journal/bugs/S3-a-seed-keeps-members-down.md.
    /// Found a cluster, unless the data directory already belongs to one, or one is calling at this address. With --join
    /// too, only once all those nodes have said that they have none.
    #[arg(long, env = "LARKFS_NEW", group = "entry")]
    pub new: bool,
    /// Join the cluster of these nodes. One that answers is enough.
    #[arg(long, env = "LARKFS_JOIN", group = "entry", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',', value_parser = address::parse_seed)]
    pub join: Vec<String>,
    /// A store keeps its share of the data, and should stay on. A cache only mounts and lends its memory, and may be
    /// off at any time. Changing a role moves the node's data
    #[arg(long, env = "LARKFS_ROLE", value_name = "store|cache", default_value = "store", value_parser = parse_role)]
    pub role: Role,
    /// The most disk space to use for data, such as 2GiB [default: half of the disk]
    #[arg(long, env = "LARKFS_CAPACITY", value_name = "SIZE", value_parser = units::parse_size)]
    pub capacity: Option<u64>,
    /// The most memory to use for cached data, such as 256MiB [default: 1/32 of memory, up to 1GiB]
    #[arg(long, env = "LARKFS_CACHE", value_name = "SIZE", value_parser = units::parse_size)]
    pub cache: Option<u64>,
    // With six or more zones of similar size, a whole zone can go down and all data stays readable, as it did
    // with 18 nodes in 6 zones (journal/checking.md). The gain in availability was not measured otherwise. It
    // is off because only the operator knows which machines fail together. Set it where they share a switch
    // or a circuit. See journal/placement.md.
    /// Nodes that may fail together, such as those on one switch, share a zone.
    #[arg(long, env = "LARKFS_ZONE", value_name = "NAME")]
    pub zone: Option<String>,
    // It gives a dashboard, and metrics to alert on. That gain was not measured. It is off because it has no
    // login and no encryption, and shows machines' names, sizes and traffic (docs/security.md). Turn it on
    // for monitoring, on 127.0.0.1 or behind a proxy. journal/operations.md says how the dashboard gets its
    // figures; no entry covers the default.
    /// Serve a read-only dashboard at / and Prometheus metrics at /metrics, to anybody.
    #[arg(long, env = "LARKFS_HTTP", value_name = "IP:PORT", value_parser = address::parse_own)]
    pub http: Option<SocketAddr>,
    // The dashboard then says in which directories the load is. It is off because anybody who can reach the port would see
    // those paths, whatever their permissions. Turn it on if only administrators can. See journal/who-is-busy.md.
    /// Show the paths of the busiest directories on the dashboard, and not only their inode numbers.
    #[arg(long, env = "LARKFS_HTTP_PATHS")]
    pub http_paths: bool,
    /// What people call this node [default: the host's name]
    #[arg(long, env = "LARKFS_NAME")]
    pub name: Option<String>,
    /// How long a node may be away before its data is rebuilt elsewhere. Give all nodes the same [default: 300]
    #[arg(long, env = "LARKFS_LOST_AFTER", value_name = "SECONDS", value_parser = units::parse_seconds)]
    pub lost_after: Option<Duration>,
    // It caps background traffic: with 10MB, a rebuilding node received 10.1 and 10.8 MB/s
    // (journal/operations.md). What users gain by that was not measured. It is off because that work yields
    // to users anyway, and a cap can only prolong a repair. Set it if the network must be kept free for other
    // traffic.
    /// The most that this node fetches in a second for repair, scrubbing and cleaning, such as 20MiB
    /// [default: no cap; it yields to users]
    #[arg(long, env = "LARKFS_BACKGROUND_RATE", value_name = "SIZE", value_parser = units::parse_rate)]
    pub background_rate: Option<u64>,
    /// How much running time the scrub takes to read all that this node stores. It resumes after a restart
    /// [default: a week]
    #[arg(long, env = "LARKFS_SCRUB_PERIOD", value_name = "SECONDS", value_parser = units::parse_seconds)]
    pub scrub_period: Option<Duration>,
    /// Under systemd, how long the boot waits for the mount. After that the boot goes on, and the node mounts
    /// as soon as it reaches its cluster
    #[arg(long, env = "LARKFS_BOOT_WAIT", value_name = "SECONDS", value_parser = units::parse_seconds)]
    #[arg(default_value = "30")]
    pub boot_wait: Duration,
    // With it, stores that are all told to stop at once go in turn, and no call waits for them. It is off without systemd,
    // because other supervisors kill a node whose stop takes long. Turn it on where yours allows. See journal/turns.md.
    /// How long a store that is told to stop waits until the others can do without it, as by `larkfs may-stop`.
    /// After that it stops anyway [default: 120 under systemd, and otherwise 0]
    #[arg(long, env = "LARKFS_STOP_WAIT", value_name = "SECONDS", value_parser = units::parse_seconds_or_zero)]
    pub stop_wait: Option<Duration>,
    // It lets a node mount where it would otherwise refuse to. No gain in speed was measured. It is off
    // because such a node gives wrong answers and can lose writes: before nodes refused, 63 of 300 raced
    // renames had two winners. Turn it on only for trials, and for tests without root. See
    // journal/bugs/W11-mounts-that-cannot-keep-the-promises.md, and L24 and L27 beside it.
    /// Mount without root, and serve programs outside the node's process namespace. Some calls may
    /// then give wrong answers, such as one `rename` that succeeds on two machines. It is for trials, not for real data
    #[arg(long, env = "LARKFS_RISK_WRONG_ANSWERS")]
    pub risk_wrong_answers: bool,
    /// Only say whether this program could take over from the running node that is described.
    #[arg(long, hide = true, value_parser = Predecessor::parse)]
    pub could_replace: Option<Predecessor>,
    /// Ignored. `larkfs restart` gives this program the arguments and the configuration of a node that needed the option.
    #[arg(long, hide = true)]
    new_mount: bool,
}

impl NodeOptions {
    pub fn capacity_on(&self, disk_bytes: u64) -> u64 {
        self.capacity.unwrap_or(disk_bytes / 2)
    }

    pub fn config(&self, disk: &DataDirectory, seeds: Vec<SocketAddr>) -> Result<Config> {
        let entry = if self.new { Entry::NewUnlessFound(seeds) } else { Entry::Join(seeds) };
        let host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let capacity_bytes =
            self.capacity_on(disk.space().context("cannot tell the size of the disk")?.total_bytes);
        let mut settings = Settings::new(entry, self.name.clone().unwrap_or_else(host_name), capacity_bytes);
        (settings.zone, settings.role) = (self.zone.clone(), self.role);
        settings.lost_after = self.lost_after.unwrap_or(settings.lost_after);
        let mut config = Config::new(settings, self.cache.unwrap_or_else(default_cache_bytes) as usize);
        config.scrub_period = self.scrub_period.unwrap_or(config.scrub_period);
        config.background_rate = self.background_rate.and_then(NonZeroU64::new);
        Ok(config)
    }
}

/// `/disk1,/disk2` would otherwise be made as one directory, on the system's disk.
fn refuse_list(path: PathBuf) -> Result<PathBuf, &'static str> {
    let is_list = [",/", ":/", " /"].iter().any(|joint| path.to_string_lossy().contains(joint));
    if is_list && !path.exists() { Err(ONE_DISK) } else { Ok(path) }
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    match &*text.to_lowercase() {
        "store" => Ok(Role::Store),
        "cache" => Ok(Role::Cache),
        _ => Err("expected store or cache"),
    }
}

fn default_cache_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let memory_bytes = system.totalram * u64::from(system.mem_unit);
    (memory_bytes / 32).clamp(DEFAULT_CACHE_BYTES_MIN, DEFAULT_CACHE_BYTES_MAX)
}
