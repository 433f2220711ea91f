//! The faults of a check on a local cluster. Each is struck, held for a while, and undone.

use std::fs;
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use larkfs_check::{Call, Line, Nanos, Outage, OutageKind, PosixMount, Recording, Reply};
use larkfs_cluster::{Cluster, Cut, Direction, Link, Node, Packets, Scope};
use larkfs_sim::SIGNS_OF_FORGETTING;

use super::upgrade;

/// Long enough for every node to have saved something.
const A_WHILE: Duration = Duration::from_millis(2500);
const GUARD_TIME: Duration = Duration::from_millis(500);
const SLOW_LINK: Link = Link::BitsPerSecond(2_000_000);
const NAMING_POLL: Duration = Duration::from_millis(500);
const NAMING_LIMIT: Duration = Duration::from_secs(180);
/// On which systemd does not start the node again.
const CLONE_EXIT_CODE: i32 = 78;
const BITS_FLIPPED: usize = 300;
const FLICKERS: usize = 3;
const POWER_ON_GAP_MAX: Duration = Duration::from_millis(700);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Drill {
    /// No fault: only load
    Calm,
    Kill,
    /// Kills the council's leader, which is a writer, a manager and a store as well
    KillLeader,
    CleanStop,
    /// Two nodes, or one among fewer than five, are stopped as soon as `larkfs may-stop` allows
    RebootWave,
    Pause,
    /// Pauses the guard of the mount too, as when the whole machine is suspended
    Suspend,
    TwoDown,
    ThreeDown,
    KillAll,
    Cut,
    /// A node is cut off, and its programs are killed in the calls where they wait
    KillCallers,
    OneWayCut,
    PartialCut,
    /// Two nodes see only each other
    Partition,
    SlowLink,
    /// One node loses all that it has not synced
    PowerLoss,
    /// All do. They return in any order, and one or two of them late
    Blackout,
    /// A blackout, and then more while they are starting again
    Flicker,
    /// Every read, write and sync fails under a running node
    DiskErrors,
    StalledDisk,
    /// Something else fills a node's disk
    FullDisk,
    BitFlips,
    /// Its files are put back from a backup
    OldDisk,
    /// Its whole device is, from a snapshot of a moment ago
    OldImage,
    Wipe,
    /// The others must return to "ok" without it. A new node then takes its place
    GoneForGood,
    /// A node is drained, and its disk is then emptied
    Retire,
    /// A node is killed, and an operator gives it up at once
    Forget,
    /// The key is changed in its three steps, node by node, and one node is killed during each
    KeyChange,
    /// A whole zone is killed. The others must go on, and return to "ok" without it
    ZoneLoss,
    /// A link drops all packets of over 1,000 bytes. This and the next four last until status names the node as sick
    LostLargePackets,
    /// A link drops 30% of its packets
    LostPackets,
    /// A firewall lets only datagrams through
    NoTcp,
    /// A disk finishes no write
    HungDisk,
    /// A node is killed soon after each of its starts
    CrashLoop,
    /// A node restarts with most of its metadata's database cut off
    TruncatedDatabase,
    /// A copy of a node's disk is started again and again. It must be refused, and the node must keep its lease
    Clone,
    /// All nodes but one get the program $LARKFS_NEXT, one at a time, and then the old one again. Then all get the new one
    Upgrade,
    /// `larkfs restart`, for which a node is excused nothing
    Restart,
    /// Like `upgrade`, but by a stop and a start, as from the former default mount
    UpgradeByStops,
}

impl Drill {
    pub fn needs_links(self) -> bool {
        use Drill::*;
        matches!(self, Cut | KillCallers | OneWayCut | PartialCut | Partition | SlowLink)
            || matches!(self, LostLargePackets | LostPackets | NoTcp)
    }

    pub fn needs_volumes(self) -> bool {
        use Drill::*;
        matches!(
            self,
            PowerLoss | Blackout | Flicker | DiskErrors | StalledDisk | HungDisk | FullDisk | OldImage
        )
    }

    /// Whether it can destroy what a node has synced.
    fn destroys(self) -> bool {
        use Drill::*;
        matches!(self, BitFlips | OldDisk | OldImage | Wipe | GoneForGood | Retire | Forget | ZoneLoss)
            || self == TruncatedDatabase
    }

    /// Whether the cluster must find out that the victim is sick.
    fn sickens(self) -> bool {
        use Drill::*;
        matches!(self, LostLargePackets | LostPackets | NoTcp | HungDisk | CrashLoop)
    }

    fn victims(self, cluster: &[Node]) -> usize {
        let nodes = cluster.len();
        match self {
            Drill::ZoneLoss => cluster.iter().filter(|node| node.zone() == cluster[0].zone()).count(),
            Drill::RebootWave if nodes >= 5 => 2,
            Drill::TwoDown | Drill::Partition => 2,
            Drill::ThreeDown | Drill::PartialCut => 3,
            Drill::KillAll | Drill::Blackout | Drill::Flicker | Drill::Upgrade | Drill::UpgradeByStops => {
                nodes
            }
            _ => 1,
        }
    }

    /// What its victims are excused.
    fn outages(self) -> &'static [OutageKind] {
        use Drill::*;
        use OutageKind::*;
        match self {
            Calm | FullDisk | BitFlips | Clone | Upgrade | UpgradeByStops | Restart => &[],
            LostLargePackets | LostPackets | NoTcp => &[Absence],
            StalledDisk | HungDisk => &[SickDisk],
            Pause | Cut | OneWayCut | PartialCut | Partition | SlowLink => &[Absence],
            KillCallers => &[Absence, Crash],
            Suspend => &[Absence, GuardFrozen],
            CleanStop | RebootWave | Retire => &[Crash, Unmount],
            Kill | KillLeader | DiskErrors | OldDisk | OldImage | Wipe | GoneForGood => &[Crash],
            Forget | KeyChange | CrashLoop | TruncatedDatabase => &[Crash],
            TwoDown | ThreeDown | KillAll | PowerLoss | Blackout | Flicker | ZoneLoss => {
                &[Crash, GuardKilled]
            }
        }
    }

    pub fn run(
        self,
        &Stage { cluster, recording, wait_healthy }: &Stage,
        (span, seed): (Duration, u64),
        at_leader: bool,
        earlier: &[Struck],
        kill_callers: impl FnOnce(usize) -> Result<()>,
    ) -> Result<Struck> {
        // A save survives the loss of one disk, so the last loss must have been made good.
        // And of too many nodes that are sick at once, none is quarantined.
        if self.destroys() || self.sickens() {
            wait_healthy()?;
        }
        // For every choice from here to the healing, also those of the cluster's own faults.
        fastrand::seed(seed);
        let mut nodes = cluster.nodes();
        fastrand::shuffle(&mut nodes);
        if at_leader || self == Drill::KillLeader {
            nodes
                .sort_by_cached_key(|node| !node.status().is_ok_and(|it| it["node"] == it["council_leader"]));
        }
        if self == Drill::ZoneLoss {
            let zone = nodes[0].zone().context("this fault needs --zones")?;
            nodes.sort_by_key(|node| node.zone() != Some(zone));
        }
        let (victims, others) = nodes.split_at(self.victims(&nodes));
        if self == Drill::RebootWave {
            others[0].await_turns(victims)?;
        }
        // A start is promised with two nodes missing, and a disk that has not been made good yet is one.
        let is_one_missing = self == Drill::Blackout
            && earlier.iter().any(|run| run.drill.destroys())
            && victims[0].status()?["health"] != "ok";
        let late = fastrand::usize(1..=cluster.spare_nodes())
            .min(cluster.spare_nodes() - usize::from(is_one_missing));
        let (from, indexes) = (PosixMount::wall_clock(), indexes(victims));
        eprintln!("{:9.3} {self:?} {indexes:?} for {span:.1?}", (from / 1_000_000 % 3_600_000) as f64 / 1e3);

        let outcome = self.strike(victims, others).map_err(anyhow::Error::from).and_then(|()| {
            if self == Drill::CleanStop {
                let id = fastrand::u64(..);
                recording.note(Line::Began { id, node: indexes[0], at: from, call: Call::Stop });
                recording.note(Line::Ended { id, at: PosixMount::wall_clock(), reply: Reply::Done });
            }
            match self {
                Drill::KeyChange => change_key(cluster, victims[0], others, span)?,
                Drill::Upgrade => upgrade::run(cluster, recording, upgrade::Way::InPlace)?,
                Drill::UpgradeByStops => upgrade::run(cluster, recording, upgrade::Way::StopAndStart)?,
                Drill::Clone => start_clones(victims[0], span)?,
                _ if self.sickens() => self.hold_until_named(victims[0], others[0], span)?,
                _ => sleep(span),
            }
            if self == Drill::KillCallers {
                kill_callers(indexes[0])?;
            }
            self.undo(victims, late, wait_healthy)
        });
        let until = PosixMount::wall_clock();
        for (&node, &kind) in
            indexes.iter().flat_map(|node| self.outages().iter().map(move |kind| (node, kind)))
        {
            recording.note(Line::Outage(Outage { node, kind, from, until }));
        }
        outcome?;
        let struck =
            Struck { drill: self, victims: indexes, during: from..until, bystander_wait: Duration::ZERO };
        for node in &nodes {
            ensure!(node.pid().is_some(), "node {} ended by itself", node.index());
            let (index, counters) = (node.index(), &node.ask("meters")?["counters"]);
            let lost = &counters["replica_lost_entries"];
            ensure!(lost.is_null(), "node {index} took part without entries that it had acknowledged");
            let is_sound = !(earlier.iter().chain([&struck])).any(|run| {
                matches!(run.drill, Drill::OldDisk | Drill::OldImage | Drill::TruncatedDatabase)
                    && run.victims == [index]
            });
            let forgot = SIGNS_OF_FORGETTING.iter().find(|&&sign| is_sound && !counters[sign].is_null());
            ensure!(forgot.is_none(), "the sound disk of node {index} forgot a promise: {forgot:?}");
        }
        Ok(struck)
    }

    fn strike(self, victims: &[Node], others: &[Node]) -> larkfs_cluster::Result<()> {
        let node = victims[0];
        let from = |peers| Cut { peers: indexes(peers), ..Cut::default() };
        let drop_only = |packets| node.cut(&Cut { packets, ..Cut::default() });
        match self {
            Drill::Kill | Drill::KillLeader | Drill::GoneForGood => node.kill(Scope::NodeOnly),
            Drill::Calm | Drill::KeyChange | Drill::CrashLoop | Drill::Upgrade | Drill::UpgradeByStops => {
                Ok(())
            }
            Drill::LostLargePackets => drop_only(Packets::LongerThan(1000)),
            Drill::LostPackets => drop_only(Packets::Percent(30)),
            Drill::NoTcp => drop_only(Packets::Tcp),
            Drill::TruncatedDatabase => node.kill(Scope::NodeOnly).and_then(|()| node.truncate_database()),
            Drill::Clone => node.copy_disk(),
            Drill::Forget => {
                let id = node.status()?["node"].as_u64().unwrap_or_default();
                node.kill(Scope::NodeOnly).and_then(|()| others[0].forget(id))
            }
            Drill::CleanStop => node.stop(),
            Drill::Restart => node.restart_in_place(),
            Drill::RebootWave => victims.iter().try_for_each(Node::stop),
            Drill::Pause => node.pause(Scope::NodeOnly),
            Drill::Suspend => node.pause(Scope::WithGuard),
            Drill::TwoDown
            | Drill::ThreeDown
            | Drill::KillAll
            | Drill::PowerLoss
            | Drill::Blackout
            | Drill::ZoneLoss => {
                // Frozen first, so that none outlives the others by enough to react.
                Node::pause_together(victims, Scope::WithGuard)?;
                if self.needs_volumes() {
                    victims.iter().try_for_each(|node| node.volume()?.cut_power())?;
                }
                victims.iter().try_for_each(|node| node.kill(Scope::WithGuard))
            }
            Drill::Flicker => {
                for _ in 0..FLICKERS {
                    Drill::Blackout.strike(victims, others)?;
                    victims.iter().try_for_each(|node| node.volume()?.restore_power())?;
                    victims.iter().try_for_each(Node::start)?;
                    // Mostly early, while they read their logs and hold elections.
                    sleep(A_WHILE.mul_f64(fastrand::f64().powi(2)));
                }
                Drill::Blackout.strike(victims, others)
            }
            Drill::Retire => node.drain().and_then(|()| node.stop()).and_then(|()| node.wipe()),
            Drill::Cut | Drill::KillCallers => node.cut(&Cut::default()),
            Drill::OneWayCut => {
                let direction = if fastrand::bool() { Direction::Outgoing } else { Direction::Incoming };
                node.cut(&Cut { direction, ..Cut::default() })
            }
            Drill::PartialCut => node.cut(&from(&victims[1..])),
            Drill::Partition => victims.iter().try_for_each(|node| node.cut(&from(others))),
            Drill::SlowLink => node.throttle(Some(SLOW_LINK)),
            Drill::DiskErrors => node.volume()?.cut_power(),
            Drill::StalledDisk | Drill::HungDisk => node.volume()?.stall(),
            Drill::FullDisk => node.volume()?.fill(),
            Drill::BitFlips => node.flip_bits(BITS_FLIPPED),
            Drill::OldDisk => {
                node.pause(Scope::NodeOnly).and_then(|()| node.copy_disk()).and_then(|()| node.resume())?;
                sleep(A_WHILE);
                node.kill(Scope::NodeOnly).and_then(|()| node.restore_disk())
            }
            Drill::OldImage => {
                node.volume()?.take_snapshot()?;
                sleep(A_WHILE.mul_f64(fastrand::f64().powi(4)));
                node.kill(Scope::NodeOnly).and_then(|()| node.volume()?.roll_back())
            }
            Drill::Wipe => node.kill(Scope::NodeOnly).and_then(|()| node.wipe()),
        }
    }

    /// Lets the fault last for `span`, and until `observer` reports the victim as sick.
    fn hold_until_named(self, victim: Node, observer: Node, span: Duration) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < span || !observer.reports_sick(&victim)? {
            ensure!(
                began.elapsed() < span + NAMING_LIMIT,
                "status never named node {} as sick",
                victim.index()
            );
            if self == Drill::CrashLoop {
                crash_and_restart(victim)?;
            }
            sleep(NAMING_POLL);
        }
        Ok(())
    }

    /// After a blackout, the others must start without the `late` ones.
    fn undo(self, victims: &[Node], late: usize, wait_healthy: &dyn Fn() -> Result<()>) -> Result<()> {
        let node = victims[0];
        match self {
            Drill::Pause | Drill::Suspend => return Ok(node.resume()?),
            Drill::SlowLink => return Ok(node.throttle(None)?),
            _ if self.needs_links() => return Ok(victims.iter().try_for_each(Node::heal)?),
            Drill::StalledDisk | Drill::HungDisk => return Ok(node.volume()?.unstall()?),
            Drill::FullDisk => return Ok(node.volume()?.unfill()?),
            Drill::Calm | Drill::BitFlips | Drill::Upgrade | Drill::UpgradeByStops | Drill::Restart => {
                return Ok(());
            }
            Drill::PowerLoss | Drill::DiskErrors => {
                node.kill(Scope::NodeOnly)?;
                node.volume()?.restore_power()?;
            }
            Drill::Flicker => victims.iter().try_for_each(|node| node.volume()?.restore_power())?,
            Drill::Blackout => {
                victims.iter().try_for_each(|node| node.volume()?.restore_power())?;
                let early = &victims[late..];
                for node in early {
                    node.start()?;
                    sleep(POWER_ON_GAP_MAX.mul_f64(fastrand::f64()));
                }
                early.iter().try_for_each(Node::wait_mounted)?;
                sleep(A_WHILE);
            }
            Drill::GoneForGood | Drill::Forget => wait_healthy().and_then(|()| Ok(node.wipe()?))?,
            Drill::ZoneLoss => wait_healthy()?,
            _ => {}
        }
        let stopped: Vec<_> = victims.iter().filter(|node| node.pid().is_none()).collect();
        stopped.iter().try_for_each(|node| node.start())?;
        Ok(stopped.iter().try_for_each(|node| node.wait_mounted())?)
    }
}

/// As docs/security.md says. The victim makes new connections while the others are half way through each step.
fn change_key(cluster: &Cluster, victim: Node, others: &[Node], span: Duration) -> Result<()> {
    let (old, new) = (fs::read_to_string(cluster.key_file())?, cluster.fresh_key()?);
    let (early, late) = others.split_at(others.len() / 2);
    for keys in [old.clone() + &new, new.clone() + &old, new.clone()] {
        fs::write(cluster.key_file(), keys)?;
        early.iter().try_for_each(Node::reload)?;
        crash_and_restart(victim)?;
        sleep(span / 2);
        late.iter().try_for_each(Node::reload)?;
    }
    Ok(())
}

fn crash_and_restart(node: Node) -> Result<()> {
    node.kill(Scope::NodeOnly)?;
    // A start clears away the guard, which must have done its work by then.
    sleep(GUARD_TIME);
    Ok(node.start().and_then(|()| node.wait_mounted())?)
}

fn start_clones(node: Node, span: Duration) -> Result<()> {
    let leases_lost = || node.ask("meters").map(|meters| meters["counters"]["council_leases_lost"].as_u64());
    let (began, lost_before) = (Instant::now(), leases_lost()?);
    loop {
        let code = node.run_clone()?;
        ensure!(code == Some(CLONE_EXIT_CODE), "a clone of node {} ended with {code:?}", node.index());
        sleep(GUARD_TIME);
        if began.elapsed() >= span {
            ensure!(leases_lost()? == lost_before, "a clone ended the lease of node {}", node.index());
            return Ok(());
        }
    }
}

/// What every drill of a check runs on.
pub struct Stage<'a> {
    pub cluster: &'a Cluster,
    /// Takes the outages.
    pub recording: &'a Recording,
    /// Returns once every running node says "ok".
    pub wait_healthy: &'a dyn Fn() -> Result<()>,
}

/// A drill that has been run.
pub struct Struck {
    pub drill: Drill,
    pub victims: Vec<usize>,
    pub during: Range<Nanos>,
    /// The longest call that needed nothing of the victims, if such calls were timed.
    pub bystander_wait: Duration,
}

fn indexes(nodes: &[Node]) -> Vec<usize> {
    nodes.iter().map(Node::index).collect()
}
