//! The simulated workstations, and the service manager that restarts their nodes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_check::{Fills, Line, Mount, Nanos, Outage, OutageKind, Part, Worker, snapshots};
use larkfs_fs::NoKernel;
use larkfs_host::rpc::Rpc;
use larkfs_host::{Host, Task};
use larkfs_kernel::Linux;
use larkfs_map::Petition;
use larkfs_node::{Config, Entry, JoinError, Node, Role, Settings, StartError, Status};
use larkfs_world::{Computer, DiskImage, Outcome, World};

use crate::Scenario;
use crate::archive::Archive;
use crate::kernel::KernelMount;
use crate::mount::{SimulatedMount, WORKERS_UID};
use crate::room::fill_percent;

/// A node recovers from these by itself, which would hide a missing sync from the clients.
pub const SIGNS_OF_FORGETTING: [&str; 2] = ["council_disks_erased", "replica_forgot_entries"];
/// A founder with its first disk can only catch up by starting again.
const FIRST_DISK_HALT: &str = "start it again and it will catch up";
/// A crash may have happened this long before it is noticed.
const NOTICE_TIME_MAX: Duration = Duration::from_millis(400);
pub(crate) const SCRUB_PERIOD: Duration = Duration::from_secs(20);
const FILES_TRIED_MAX: usize = 32;
const LOOKUP_TIME_MAX: Duration = Duration::from_secs(10);
/// The longest that a thread in the model of Linux waits for a core.
const STALL_MAX: Duration = Duration::from_millis(30);
const TICK: Duration = Duration::from_millis(50);
pub(crate) const RESTART_PAUSE: Duration = Duration::from_millis(500);

pub(crate) type Client = Worker<SimulatedMount, Box<dyn Fn(Line)>>;

type Mounted = (Node, Option<Rc<Linux>>);

pub(crate) struct Studio {
    pub scenario: Scenario,
    pub stations: Vec<Station>,
    pub random: fastrand::Rng,
    pub lines: Rc<RefCell<Vec<Line>>>,
    /// Set once a disaster strikes, after which those are no longer judged, and nodes may stop to start afresh.
    pub lines_judged: Option<usize>,
    /// Only in a run that has a disaster.
    pub archive: Option<Rc<Archive>>,
    pub counts: BTreeMap<String, u64>,
    /// Things that went wrong and that no client saw.
    pub complaints: Vec<String>,
    /// When the last node was switched on again, if the run ended with a blackout.
    pub power_back_at: Option<Duration>,
    /// When the last stage took down a zone that reads may wait for.
    pub needed_zone_down_at: Option<Duration>,
    /// Copies of the disks from while the cluster was forming.
    pub first_backups: Vec<DiskImage>,
    pub is_working: Rc<Cell<bool>>,
    pub fills: Fills,
    pub snapshots: Rc<snapshots::Record>,
    pub world: World,
}

pub(crate) struct Station {
    pub computer: Computer,
    pub state: State,
    /// Whether a fault has touched its disk, so that the node may halt or refuse it.
    pub has_bad_disk: bool,
    /// Whether its disk was put back from a copy.
    pub has_old_disk: bool,
    /// When its node will have noticed that something else no longer fills its disk.
    pub filled_until: Option<Duration>,
    /// The process's host, for reading its meters after it has gone.
    host: Host,
    down_since: Option<Duration>,
    boots: u64,
}

pub(crate) enum State {
    Down { until: Duration },
    Starting(Outcome<Result<Mounted, StartError>>),
    Up { node: Node, mount: SimulatedMount, linux: Option<Rc<Linux>>, workers: Vec<(Task, Rc<Cell<bool>>)> },
    Stopping { stopped: Outcome<()>, pause: Duration },
}

impl Studio {
    pub fn new(scenario: &Scenario) -> Studio {
        let world = World::new(scenario.seed);
        world.set_weather(scenario.weather);
        let mut random = world.random();
        let station = |computer: Computer| {
            let drift = scenario.drift_parts_per_million;
            computer.set_clock_drift(random.i32(-drift..=drift));
            computer.set_link_rate(scenario.link_bits_per_second);
            let is_late = computer.index() + scenario.latecomers >= scenario.plan.nodes;
            let state = State::Down { until: if is_late { Duration::MAX } else { Duration::ZERO } };
            Station {
                host: computer.host(),
                computer,
                state,
                has_bad_disk: false,
                has_old_disk: false,
                filled_until: None,
                down_since: None,
                boots: 0,
            }
        };
        let mut studio = Studio {
            scenario: scenario.clone(),
            stations: world.add_computers(scenario.plan.nodes).into_iter().map(station).collect(),
            random,
            lines: Rc::default(),
            lines_judged: None,
            archive: scenario.disaster.map(|_| Rc::default()),
            counts: BTreeMap::new(),
            complaints: Vec::new(),
            power_back_at: None,
            needed_zone_down_at: None,
            first_backups: Vec::new(),
            is_working: Rc::default(),
            fills: Fills::default(),
            snapshots: Rc::default(),
            world,
        };
        studio.boot(0, Entry::New);
        studio
    }

    pub fn count(&mut self, what: &str, amount: u64) {
        *self.counts.entry(what.to_owned()).or_default() += amount;
    }

    pub fn note_outage(&self, node: usize, kind: OutageKind, from: Duration, until: Duration) {
        let [from, until] = [from, until].map(|time| Nanos::try_from(time.as_nanos()).unwrap_or(Nanos::MAX));
        self.lines.borrow_mut().push(Line::Outage(Outage { node, kind, from, until }));
    }

    pub fn collect_meters(&mut self, index: usize) {
        let Station { has_bad_disk, has_old_disk, .. } = self.stations[index];
        for (name, amount) in self.stations[index].host.meters().read().counters {
            if SIGNS_OF_FORGETTING.contains(&name) && !has_bad_disk && !has_old_disk {
                self.complaints.push(format!("the sound disk of node {index} forgot a promise: {name}"));
            }
            self.count(name, amount);
        }
    }

    /// Of the station's present process, or its last.
    pub fn meter(&self, index: usize, name: &str) -> u64 {
        self.stations[index].host.meters().count(name)
    }

    pub fn is_chair(&self, index: usize) -> bool {
        matches!(&self.stations[index].state, State::Up { node, .. } if node.is_council_leader())
    }

    pub fn config(&self, index: usize, entry: Entry) -> Config {
        let scenario = &self.scenario;
        let mut settings = Settings::new(entry, format!("c{index}"), scenario.capacity_bytes);
        (settings.data_fragments_max, settings.lost_after) =
            (scenario.data_fragments_max, scenario.lost_after);
        settings.zone = index.checked_rem(scenario.zones).map(|zone| format!("z{zone}"));
        if index + scenario.caches >= scenario.plan.nodes {
            settings.role = Role::Cache;
        }
        Config { scrub_period: SCRUB_PERIOD, ..Config::new(settings, scenario.cache_bytes) }
    }

    fn boot(&mut self, index: usize, entry: Entry) {
        self.collect_meters(index);
        let (config, station) = (self.config(index, entry), &mut self.stations[index]);
        station.computer.restart();
        station.boots += 1;
        station.host = station.computer.host();
        let rpc = station.computer.rpc();
        let Scenario { seed, kernel, .. } = self.scenario;
        let seed = seed.wrapping_add(index as u64);
        let started = station.computer.spawn(async move {
            if !kernel {
                return Ok((start_node(rpc, config).await?, None));
            }
            let settings =
                larkfs_kernel::Settings { seed, is_recent: seed.is_multiple_of(2), stall_max: STALL_MAX };
            Linux::start(&rpc, config, settings).await.map(|(node, linux)| (node, Some(linux)))
        });
        station.state = State::Starting(started);
        if let Some(since) = station.down_since.take() {
            self.note_outage(index, OutageKind::Crash, since, self.world.now());
        }
    }

    /// Ends a station's process if it still runs, and keeps it down for `pause`.
    pub fn take_down(&mut self, index: usize, pause: Duration) {
        let (now, station) = (self.world.now(), &mut self.stations[index]);
        if station.computer.is_running() {
            station.computer.kill();
        }
        station.state = State::Down { until: now.saturating_add(pause) };
        station.down_since.get_or_insert(now.saturating_sub(NOTICE_TIME_MAX));
    }

    pub fn close_outages(&mut self) {
        for index in 0..self.stations.len() {
            if let Some(since) = self.stations[index].down_since.take() {
                self.note_outage(index, OutageKind::Crash, since, Duration::MAX);
            }
        }
    }

    pub fn stop_cleanly(&mut self, index: usize, pause: Duration) {
        let station = &mut self.stations[index];
        let State::Up { node, .. } = &station.state else { return };
        // It may have lost power since the last tick.
        if !station.computer.is_running() {
            return;
        }
        let node = node.clone();
        station.down_since = Some(self.world.now());
        station.state =
            State::Stopping { stopped: station.computer.spawn(async move { node.stop().await }), pause };
    }

    /// Switches the latecomers on, each at its own time within `span`.
    pub fn invite_latecomers(&mut self, span: Duration) {
        for station in self.stations.iter_mut().rev().take(self.scenario.latecomers) {
            station.state = State::Down { until: self.world.now() + span.mul_f64(self.random.f64()) };
        }
    }

    pub fn client(&mut self, index: usize) -> Option<Client> {
        let State::Up { mount, .. } = &self.stations[index].state else { return None };
        Some(self.worker(index, mount.clone()))
    }

    fn worker<M: Mount>(&mut self, index: usize, mount: M) -> Worker<M, Box<dyn Fn(Line)>> {
        let lines = self.lines.clone();
        let note = Box::new(move |line: Line| {
            tracing::trace!(target: "history", "{line:?}");
            lines.borrow_mut().push(line);
        });
        Worker::new(mount, note, self.scenario.plan, index, self.random.u64(..))
    }

    fn start_worker(
        &mut self,
        index: usize,
        rank: usize,
        part: Part,
        mount: impl Mount + 'static,
    ) -> (Task, Rc<Cell<bool>>) {
        let mut worker = self.worker(index, mount);
        worker.part = part;
        let (is_working, is_done) = (self.is_working.clone(), Rc::new(Cell::new(false)));
        let done = is_done.clone();
        let task = self.stations[index].host.spawn_scoped(async move {
            worker.work(rank, || !is_working.get()).await;
            done.set(true);
        });
        (task, is_done)
    }

    /// Cancels any that are there.
    pub fn start_workers(&mut self, index: usize) {
        let State::Up { mount, linux, .. } = &self.stations[index].state else { return };
        let (mount, linux, mut started) = (mount.clone(), linux.clone(), Vec::new());
        for rank in 0..self.scenario.plan.workers_per_node {
            let Some(linux) = &linux else {
                started.push(self.start_worker(index, rank, Part::All, mount.clone()));
                continue;
            };
            // A lost lock fails all of its user's changes.
            for (part, uid) in
                [(Part::AllButLocks, WORKERS_UID), (Part::Locks, WORKERS_UID + 1 + rank as u32)]
            {
                let SimulatedMount { host, stopwatch, .. } = mount.clone();
                let mount = KernelMount { host, stopwatch, program: Rc::new(linux.program(uid)) };
                started.push(self.start_worker(index, rank, part, mount));
            }
        }
        if let State::Up { workers, node, mount, .. } = &mut self.stations[index].state {
            if let Some(archive) = self.archive.clone() {
                let work = archive.work(node.clone(), self.random.u64(..), mount.stopwatch.clone());
                started.push((mount.host.spawn_scoped(work), Rc::new(Cell::new(true))));
            }
            if self.scenario.snapshots {
                let (record, is_working) = (self.snapshots.clone(), self.is_working.clone());
                started.push(crate::snapshots::start(record, node, mount, self.random.u64(..), is_working));
            }
            *workers = started;
        }
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.stations.len())
            .filter(|&index| matches!(self.stations[index].state, State::Up { .. }))
            .collect()
    }

    /// Whether every node that is expected back is up, with its workers finished.
    pub fn is_at_rest(&self) -> bool {
        self.stations.iter().all(|station| match &station.state {
            State::Up { workers, .. } => workers.iter().all(|(_, is_done)| is_done.get()),
            State::Down { until } => *until == Duration::MAX,
            _ => false,
        })
    }

    /// Of the disks of the nodes that are up.
    pub fn fullness(&self) -> f64 {
        let used = self.stations.iter().map(|station| match &station.state {
            State::Up { node, .. } => node.view().report().space.used_bytes,
            _ => 0,
        });
        used.sum::<u64>() as f64 / (self.scenario.capacity_bytes * self.up().len() as u64) as f64
    }

    /// Whether the station's node is up, and knows itself to have a seat on the council.
    pub fn has_seat(&self, index: usize) -> bool {
        let State::Up { node, .. } = &self.stations[index].state else { return false };
        node.view().map().council.seats.contains(&node.view().replica())
    }

    /// The stations that store one stripe of a file that the audit reads. Empty if no such file is found.
    pub fn holders_of_a_kept_file(&mut self) -> Vec<usize> {
        let node_at = |index: usize| match &self.stations[index].state {
            State::Up { node, .. } => Some(node.clone()),
            _ => None,
        };
        let nodes: Vec<(usize, Node)> =
            self.up().into_iter().filter_map(|it| Some((it, node_at(it)?))).collect();
        let Some((index, asker)) = nodes.first().cloned() else { return Vec::new() };
        let stripe = self.stations[index].computer.spawn(async move {
            let client = asker.fs();
            let kept = client.lookup(Ino::ROOT, b"kept").await.ok()??;
            let dir = client.opendir(kept.ino).await.ok()?;
            let files = client.readdir(dir, 0, FILES_TRIED_MAX).await;
            client.releasedir(dir);
            for file in files.ok()? {
                if let Some(stripe) = asker.operator().locate(file.entry.ino).await.ok()?.stripes.pop() {
                    return Some(stripe.nodes);
                }
            }
            None
        });
        self.tick_until(LOOKUP_TIME_MAX, |_| stripe.is_ready());
        let holders = stripe.take().flatten().unwrap_or_default();
        nodes
            .into_iter()
            .filter(|(_, node)| holders.contains(&node.view().me().to_string()))
            .map(|it| it.0)
            .collect()
    }

    pub fn ask_status(&mut self) -> Option<Outcome<Status>> {
        let station = &self.stations[self.random.choice(self.up())?];
        let State::Up { node, .. } = &station.state else { return None };
        let node = node.clone();
        station.computer.is_running().then(|| station.computer.spawn(async move { node.status().await }))
    }

    /// Has some node that is up ask the council, once. The outcome is whether it was granted.
    pub fn petition(&mut self, petition: Petition) -> Option<Outcome<bool>> {
        let station = &self.stations[self.random.choice(self.up())?];
        let State::Up { node, .. } = &station.state else { return None };
        let view = node.view().clone();
        let ask = async move { view.petition(&petition).await.is_ok() };
        station.computer.is_running().then(|| station.computer.spawn(ask))
    }

    pub fn tick(&mut self) {
        self.world.run_for(TICK);
        (0..self.stations.len()).for_each(|index| self.supervise(index));
        self.note_leases();
        let percent = fill_percent(self);
        self.fills.note(self.world.now(), percent);
    }

    fn note_leases(&self) {
        for (index, station) in self.stations.iter().enumerate() {
            if let (Some(archive), State::Up { node, .. }) = (&self.archive, &station.state)
                && let Some(lease) = node.view().lease()
            {
                archive.note_lease(lease.id, node.view().map().lineage.era(), (index, station.boots));
            }
        }
    }

    /// False if `limit` passed first.
    pub fn tick_until(&mut self, limit: Duration, mut holds: impl FnMut(&mut Studio) -> bool) -> bool {
        let end = self.world.now() + limit;
        while !holds(self) {
            if self.world.now() >= end {
                return false;
            }
            self.tick();
        }
        true
    }

    fn supervise(&mut self, index: usize) {
        let station = &self.stations[index];
        match &station.state {
            State::Down { until } if *until <= self.world.now() => {
                let others = self.stations.iter().filter(|other| other.computer.index() != index);
                self.boot(index, Entry::Join(others.map(|other| other.computer.address()).collect()));
            }
            State::Down { .. } => {}
            _ if !station.computer.is_running() => {
                if let Some(reason) = station.computer.halted() {
                    let has_found_out = station.has_old_disk && reason.contains(FIRST_DISK_HALT);
                    if !station.has_bad_disk && !has_found_out && self.lines_judged.is_none() {
                        self.complaints.push(format!("node {index} halted on a sound disk: {reason}"));
                    }
                    self.count("halts", 1);
                }
                self.take_down(index, RESTART_PAUSE);
            }
            State::Starting(started) => match started.take() {
                Some(Ok(mounted)) => self.mount(index, mounted),
                Some(Err(error)) => self.failed_to_start(index, &error),
                None => {}
            },
            &State::Stopping { ref stopped, pause } if stopped.is_ready() => self.take_down(index, pause),
            State::Stopping { .. } | State::Up { .. } => {}
        }
    }

    fn mount(&mut self, index: usize, (node, linux): Mounted) {
        let (host, stopwatch) = (self.stations[index].host.clone(), Rc::new(self.world.stopwatch()));
        let mount = SimulatedMount { host, client: node.fs(), stopwatch };
        tracing::info!(index, node = %node.view().replica(), "up");
        self.stations[index].state = State::Up { node, mount, linux, workers: Vec::new() };
        self.start_workers(index);
    }

    /// Does what the error tells an operator to do.
    fn failed_to_start(&mut self, index: usize, error: &StartError) {
        tracing::info!(index, %error, "failed to start");
        self.take_down(index, RESTART_PAUSE);
        let station = &self.stations[index];
        match error {
            StartError::Join(JoinError::Unreachable(_)) => {}
            StartError::Join(JoinError::IdentityLost) if station.has_bad_disk => {
                station.computer.disk().wipe()
            }
            _ if station.has_bad_disk => {}
            error => self.complaints.push(format!("node {index} did not start on a sound disk: {error}")),
        }
    }
}

/// With no model of Linux above its client.
pub(crate) async fn start_node(rpc: Rpc, config: Config) -> Result<Node, StartError> {
    Node::start_fs(&rpc, config, |view, log, cache| {
        larkfs_fs::Client::start(view, log, cache, Rc::new(NoKernel))
    })
    .await
}
