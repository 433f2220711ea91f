//! The faults of a check on a local cluster. Each is struck, held for a while, and undone.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use larkfs_check::{Line, Outage, OutageKind, PosixMount, Recording};
use larkfs_cluster::{Cluster, Cut, Direction, Link, Node, Scope};

/// Long enough for a lease to be ended and its node's duties to move.
const LONG: Duration = Duration::from_secs(5);
const SLOW_LINK: Link = Link::BitsPerSecond(2_000_000);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Drill {
    Kill,
    CleanStop,
    Pause,
    /// Pauses the guard of the mount too, as when the whole machine is suspended
    Suspend,
    Cut,
    OneWayCut,
    PartialCut,
    SlowLink,
    TwoDown,
    KillAll,
    OldDisk,
    Wipe,
}

impl Drill {
    pub fn needs_links(self) -> bool {
        matches!(self, Drill::Cut | Drill::OneWayCut | Drill::PartialCut | Drill::SlowLink)
    }

    /// In later rounds, a fault may also end before, or just as, the others give up on the node.
    pub fn run(self, cluster: &Cluster, recording: &Recording, is_first_round: bool) -> Result<()> {
        let mut nodes = cluster.nodes();
        fastrand::shuffle(&mut nodes);
        let (node, span) = (nodes[0], if is_first_round { LONG } else { LONG.mul_f64(fastrand::f64()) });
        let (struck, kind) = match self {
            Drill::Kill | Drill::CleanStop | Drill::OldDisk | Drill::Wipe => (1, OutageKind::Crash),
            Drill::TwoDown => (2, OutageKind::Crash),
            Drill::KillAll => (nodes.len(), OutageKind::Crash),
            Drill::PartialCut => (3, OutageKind::Absence),
            _ => (1, OutageKind::Absence),
        };
        let struck = &nodes[..struck];
        let from = PosixMount::wall_clock();
        let indexes: Vec<usize> = struck.iter().map(Node::index).collect();
        eprintln!("{:9.3} {self:?} {indexes:?} for {span:.1?}", (from / 1_000_000 % 3_600_000) as f64 / 1e3);

        self.strike(cluster, struck)?;
        sleep(span);
        match self {
            Drill::Pause | Drill::Suspend => node.resume()?,
            Drill::SlowLink => node.throttle(None)?,
            _ if self.needs_links() => node.heal()?,
            _ => cluster.start_all()?,
        }
        let until = PosixMount::wall_clock();
        indexes.into_iter().for_each(|node| recording.note(Line::Outage(Outage { node, kind, from, until })));
        Ok(())
    }

    fn strike(self, cluster: &Cluster, struck: &[Node]) -> larkfs_cluster::Result<()> {
        let node = struck[0];
        match self {
            Drill::Kill => node.kill(Scope::NodeOnly),
            Drill::CleanStop => node.stop(),
            Drill::Pause => node.pause(Scope::NodeOnly),
            Drill::Suspend => node.pause(Scope::WithGuard),
            Drill::Cut => node.cut(&Cut::default()),
            Drill::OneWayCut => {
                let direction = if fastrand::bool() { Direction::Outgoing } else { Direction::Incoming };
                node.cut(&Cut { direction, peers: Vec::new() })
            }
            Drill::PartialCut => node.cut(&Cut {
                direction: Direction::Both,
                peers: struck[1..].iter().map(Node::index).collect(),
            }),
            Drill::SlowLink => node.throttle(Some(SLOW_LINK)),
            Drill::TwoDown | Drill::KillAll => {
                // Frozen first, so that none outlives the others by enough to react.
                struck.iter().try_for_each(|node| node.pause(Scope::WithGuard))?;
                struck.iter().try_for_each(|node| node.kill(Scope::WithGuard))
            }
            // A save survives the loss of one disk, so the last loss must have been made good.
            Drill::OldDisk => {
                cluster.wait_ready()?;
                node.pause(Scope::NodeOnly).and_then(|()| node.copy_disk()).and_then(|()| node.resume())?;
                sleep(LONG / 2);
                node.kill(Scope::WithGuard).and_then(|()| node.restore_disk())
            }
            Drill::Wipe => {
                cluster.wait_ready()?;
                node.kill(Scope::WithGuard).and_then(|()| node.wipe())
            }
        }
    }
}
