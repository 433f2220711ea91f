//! The verbs that harm and mend nodes.

use anyhow::Result;
use larkfs_cluster::{Cluster, Cut, Direction, Link, Node, Scope};

use crate::cluster::{Dir, parse_link};

#[derive(clap::Subcommand)]
pub enum Fault {
    /// Crash nodes (SIGKILL)
    Kill(Processes),
    /// Stop nodes cleanly (SIGTERM), and wait until they have gone
    Stop(Targets),
    /// Freeze nodes (SIGSTOP)
    Pause(Processes),
    /// Wake paused nodes
    Resume(Targets),
    /// Start nodes again, killing them first if need be, and wait until their mounts are usable
    Restart(Targets),
    /// Drop nodes' packets silently, in place of any earlier cut of theirs (needs --link)
    Cut {
        #[command(flatten)]
        targets: Targets,
        /// Only those to and from these nodes
        #[arg(long, value_delimiter = ',')]
        from: Vec<usize>,
        /// Only what they send
        #[arg(long, conflicts_with = "incoming")]
        outgoing: bool,
        /// Only what is sent to them
        #[arg(long)]
        incoming: bool,
    },
    /// End the cuts made at these nodes
    Heal(Targets),
    /// Change the rate of nodes' links
    Throttle {
        #[command(flatten)]
        targets: Targets,
        /// The new rate [default: the cluster's own]
        #[arg(long, value_parser = parse_link)]
        link: Option<Link>,
    },
    /// Empty the disks of nodes that are down
    Wipe(Targets),
    /// Keep a copy of nodes' disks
    CopyDisk(Targets),
    /// Put the copies back, on nodes that are down
    RestoreDisk(Targets),
}

#[derive(clap::Args)]
pub struct Targets {
    /// Node numbers
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<usize>,
    #[command(flatten)]
    dir: Dir,
}

impl Targets {
    fn each(&self, action: impl Fn(&Node) -> larkfs_cluster::Result<()>) -> Result<()> {
        self.together(|_, nodes| nodes.iter().try_for_each(action))
    }

    fn together(&self, action: impl FnOnce(&Cluster, &[Node]) -> larkfs_cluster::Result<()>) -> Result<()> {
        let cluster = self.dir.open()?;
        let nodes = self.nodes.iter().map(|&index| cluster.node(index)).collect::<Result<Vec<_>, _>>()?;
        Ok(action(&cluster, &nodes)?)
    }
}

#[derive(clap::Args)]
pub struct Processes {
    #[command(flatten)]
    targets: Targets,
    // It tests the reserve guard, a gain that was not measured. It is off because a node's crash usually
    // spares its guard. Turn it on after a change to either guard. See
    // journal/bugs/W4-pages-with-no-guard.md.
    /// Also the process that guards each node's mount
    #[arg(long)]
    with_guard: bool,
}

impl Processes {
    fn scope(&self) -> Scope {
        if self.with_guard { Scope::WithGuard } else { Scope::NodeOnly }
    }
}

impl Fault {
    pub fn run(self) -> Result<()> {
        match self {
            Fault::Kill(which) => which.targets.each(|node| node.kill(which.scope())),
            Fault::Stop(targets) => targets.each(|node| node.stop()),
            Fault::Pause(which) => which.targets.each(|node| node.pause(which.scope())),
            Fault::Resume(targets) => targets.each(|node| node.resume()),
            Fault::Restart(targets) => targets.together(Cluster::restart),
            Fault::Cut { targets, from, outgoing, incoming } => {
                let direction = match (outgoing, incoming) {
                    (true, _) => Direction::Outgoing,
                    (_, true) => Direction::Incoming,
                    _ => Direction::Both,
                };
                let cut = Cut { direction, peers: from, ..Cut::default() };
                targets.each(|node| node.cut(&cut))
            }
            Fault::Heal(targets) => targets.each(|node| node.heal()),
            Fault::Throttle { targets, link } => targets.each(|node| node.throttle(link)),
            Fault::Wipe(targets) => targets.each(|node| node.wipe()),
            Fault::CopyDisk(targets) => targets.each(|node| node.copy_disk()),
            Fault::RestoreDisk(targets) => targets.each(|node| node.restore_disk()),
        }
    }
}
