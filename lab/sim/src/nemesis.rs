//! Strikes a studio with its scenario's faults, which may overlap, and later undoes each.

use std::time::Duration;

use larkfs_base::NodeId;
use larkfs_check::{Call, Line, OutageKind};
use larkfs_map::Petition;
use larkfs_world::{Computer, DiskFaults, DiskImage};

use crate::Harm;
use crate::retirement::Retirement;
use crate::studio::{State, Studio};

/// On both sides of a lease's term, and of the time that it takes to end one.
const SPANS_MILLIS: [u64; 6] = [100, 700, 1500, 2500, 4000, 7000];
const UNDRAIN_TIME_MAX: Duration = Duration::from_secs(8);
const AIM_TIME_MAX: Duration = Duration::from_millis(300);
/// About how long a save takes when all is well.
const CHANGE_TIME: Duration = Duration::from_millis(6);
/// A node measures its disk only every few seconds.
const FREE_ROOM_NEWS_TIME: Duration = Duration::from_secs(5);
const UNDRAIN_TRIES: usize = 10;

type Undo = Box<dyn FnOnce(&mut Studio)>;
/// A fault that strikes again and again. It is called at each tick, for as long as it returns true.
type Relapse = Box<dyn FnMut(&mut Studio) -> bool>;

#[derive(Default)]
pub(crate) struct Nemesis {
    undos: Vec<(Duration, Undo)>,
    /// Each with the time at which it ends.
    pub relapses: Vec<(Duration, Relapse)>,
    /// The one station whose stored data may be destroyed in this run.
    pub victim: Option<usize>,
    /// Copies of the disks from a while ago.
    backups: Vec<DiskImage>,
    pub drained: Option<NodeId>,
    pub retirement: Option<Retirement>,
    /// The node of that retirement, also once it is over.
    pub retiree: Option<NodeId>,
    /// The fragments and replicas that were wiped with the retired node's disk.
    pub leftovers: u64,
    /// Whether a disk may hold damage that its node has not met yet.
    pub has_damaged: bool,
}

impl Nemesis {
    pub fn undo_due(&mut self, studio: &mut Studio) {
        let now = studio.world.now();
        self.undos.extract_if(.., |(at, _)| *at <= now).for_each(|(_, undo)| undo(studio));
        self.relapses.retain_mut(|(until, relapse)| now < *until && relapse(studio));
    }

    pub fn undo_all(&mut self, studio: &mut Studio) {
        self.undos.drain(..).for_each(|(_, undo)| undo(studio));
        studio.world.heal();
    }

    pub fn back_up(&mut self, studio: &Studio) {
        if studio.scenario.harms.contains(&Harm::OldDisk) {
            self.backups = studio.stations.iter().map(|station| station.computer.disk().copy()).collect();
        }
    }

    pub fn drain_a_node(&mut self, studio: &mut Studio) {
        let chosen = studio.random.choice(studio.up()).map(|index| &studio.stations[index].state);
        if let Some(State::Up { node, .. }) = chosen {
            let node = *self.drained.get_or_insert(node.view().me());
            tracing::info!(%node, "DRAIN");
            studio.petition(Petition::Drain { node, draining: true });
            studio.count("drains", 1);
        }
    }

    pub fn end_drain(&mut self, studio: &mut Studio) {
        self.drained.take().into_iter().for_each(|node| cancel_drain(studio, node));
    }

    pub fn strike(&mut self, studio: &mut Studio) {
        let harm = studio.scenario.harms[studio.random.usize(..studio.scenario.harms.len())];
        let mut order: Vec<usize> = (0..studio.stations.len()).collect();
        order.retain(|&index| !matches!(studio.stations[index].state, State::Down { until: Duration::MAX }));
        studio.random.shuffle(&mut order);
        if let Some(caller) = studio.scenario.aimed.then(|| await_change(studio)).flatten()
            && let Some(place) = order.iter().position(|&index| index == caller)
            && studio.random.bool()
        {
            order.swap(0, place);
        }
        // The founder's first disk is the only one that needs nobody else's.
        if harm == Harm::OldDisk && !studio.first_backups.is_empty() && studio.random.bool() {
            order.sort_unstable();
        }
        if Harm::SICKNESSES.contains(&harm) && studio.random.u8(..3) == 0 {
            order.sort_by_key(|&index| !studio.is_chair(index));
        }
        let index = if harm.destroys() { *self.victim.get_or_insert(order[0]) } else { order[0] };
        if !order.contains(&index) {
            return;
        }
        let span = Duration::from_millis(SPANS_MILLIS[studio.random.usize(..SPANS_MILLIS.len())]);
        let span = if studio.scenario.lone_fault {
            studio.scenario.lone_fault_span
        } else {
            span.mul_f64(0.75 + studio.random.f64() / 2.0) * studio.scenario.stretch
        };
        tracing::info!(?harm, index, ?span, ?order, "FAULT");
        studio.count(&format!("fault_{harm:?}"), 1);
        let computer = studio.stations[index].computer.clone();
        match harm {
            Harm::Kill => studio.take_down(index, span),
            Harm::PowerLoss => lose_power(studio, index, span),
            Harm::TornPowerLoss => computer.disk().lose_power_after(studio.random.u32(..12)),
            Harm::CleanStop => studio.stop_cleanly(index, span),
            Harm::Interrupt => {
                studio.note_outage(index, OutageKind::Crash, studio.world.now(), studio.world.now());
                studio.start_workers(index);
            }
            Harm::WallClockJump => computer.jump_wall_clock(studio.random.i64(-100_000..100_000)),
            Harm::TwoDown | Harm::MostDown | Harm::Blackout => {
                let count = match harm {
                    Harm::TwoDown => 2,
                    Harm::MostDown => studio.random.usize(3..order.len()),
                    _ => order.len(),
                };
                for &index in &order[..count] {
                    let pause = span.mul_f64(0.5 + studio.random.f64());
                    lose_power(studio, index, pause);
                }
            }
            Harm::FullDisk | Harm::DiskErrors | Harm::BitFlips | Harm::EmptyDisk | Harm::OldDisk => {
                self.harm_disk(studio, harm, computer, span);
            }
            Harm::GoneForGood => lose_power(studio, index, Duration::MAX),
            Harm::BadPaths => self.sicken_paths(studio, &order, span),
            _ if Harm::SICKNESSES.contains(&harm) => self.sicken(studio, harm, index, span),
            _ => self.hinder(studio, harm, &order, span),
        }
        if harm == Harm::TornPowerLoss {
            let disk = studio.stations[index].computer.disk().clone();
            self.later(studio, span, move |_| disk.lose_power_after(u32::MAX));
        }
    }

    pub fn wipe(&mut self, studio: &mut Studio, index: usize) {
        studio.stations[index].computer.disk().wipe();
        // The old identity must not come back beside the new.
        self.backups.clear();
        studio.first_backups.clear();
    }

    pub fn later(&mut self, studio: &Studio, span: Duration, undo: impl FnOnce(&mut Studio) + 'static) {
        self.undos.push((studio.world.now() + span, Box::new(undo)));
    }

    /// Faults that leave every process alive.
    fn hinder(&mut self, studio: &mut Studio, harm: Harm, order: &[usize], span: Duration) {
        let computers: Vec<Computer> = order.iter().map(|&at| studio.stations[at].computer.clone()).collect();
        let (world, computer) = (&studio.world, computers[0].clone());
        let peers = &computers[1..];
        let some = &peers[..studio.random.usize(1..peers.len())];
        let mut touched = 1;
        match harm {
            Harm::Pause => computer.pause(),
            Harm::Isolation => world.isolate(&computer),
            Harm::OneWayCut if studio.random.bool() => {
                peers.iter().for_each(|peer| world.cut_one_way(&computer, peer))
            }
            Harm::OneWayCut => peers.iter().for_each(|peer| world.cut_one_way(peer, &computer)),
            Harm::PartialCut => {
                some.iter().for_each(|peer| world.cut(&computer, peer));
                touched += some.len();
            }
            Harm::Partition => {
                touched = computers.len();
                world.partition(&computers[..2]);
            }
            Harm::ConnectionResets => some.iter().for_each(|peer| world.reset_connection(&computer, peer)),
            Harm::SlowLink => computer.set_link_delay(Duration::from_millis(studio.random.u64(20..700))),
            _ => computer.set_disk_latency(Duration::from_millis(studio.random.u64(20..1500))),
        }
        let now = world.now();
        let kind = if harm == Harm::SlowDisk { OutageKind::SickDisk } else { OutageKind::Absence };
        order[..touched].iter().for_each(|&at| studio.note_outage(at, kind, now, now + span));
        self.later(studio, span, move |studio| match harm {
            Harm::Pause => computer.resume(),
            Harm::SlowLink => computer.set_link_delay(Duration::ZERO),
            Harm::SlowDisk => computer.set_disk_latency(Duration::from_millis(1)),
            Harm::Partition => computers[..2].iter().for_each(|computer| studio.world.reconnect(computer)),
            _ => studio.world.reconnect(&computer),
        });
    }

    fn harm_disk(&mut self, studio: &mut Studio, harm: Harm, computer: Computer, span: Duration) {
        let (index, disk) = (computer.index(), computer.disk().clone());
        studio.stations[index].has_bad_disk |= !matches!(harm, Harm::EmptyDisk | Harm::OldDisk);
        studio.stations[index].has_old_disk |= harm == Harm::OldDisk;
        match harm {
            Harm::FullDisk => {
                disk.set_capacity(disk.used_bytes());
                let filled_until = &mut studio.stations[index].filled_until;
                *filled_until = (*filled_until).max(Some(studio.world.now() + span + FREE_ROOM_NEWS_TIME));
                self.later(studio, span, move |_| disk.set_capacity(1 << 40));
            }
            Harm::DiskErrors => {
                let [read_errors, write_errors, sync_errors] =
                    [(); 3].map(|()| [0.0, 0.02, 0.5][studio.random.usize(..3)]);
                let prefix = if studio.random.bool() { "" } else { FRAGMENT_FILES };
                self.has_damaged = true;
                disk.set_faults(DiskFaults { read_errors, write_errors, sync_errors, prefix });
                self.later(studio, span, move |_| disk.set_faults(DiskFaults::default()));
            }
            Harm::BitFlips => {
                let prefix = if studio.random.u8(..4) == 0 { "" } else { FRAGMENT_FILES };
                self.has_damaged = true;
                for _ in 0..studio.random.usize(1..30) {
                    let file = disk.flip_bit(|name| name.starts_with(prefix));
                    tracing::debug!(file, "flipped a bit");
                }
            }
            Harm::EmptyDisk => {
                studio.take_down(index, span);
                self.wipe(studio, index);
            }
            _ if index < studio.first_backups.len() => {
                studio.take_down(index, span);
                disk.restore(&std::mem::take(&mut studio.first_backups)[index]);
                // It may be from before the node had an identity.
                self.backups.clear();
            }
            _ => {
                if let Some(backup) = self.backups.get(index) {
                    studio.take_down(index, span);
                    match studio.scenario.seed % 3 {
                        0 => disk.restore(&backup.file_by_file()),
                        _ => disk.restore(backup),
                    }
                }
            }
        }
    }
}

/// What the names of the store's files start with.
pub(crate) const FRAGMENT_FILES: &str = "frag";

/// Runs until some node is a little way into a save or a change of names, and returns that node.
fn await_change(studio: &mut Studio) -> Option<usize> {
    let (lines, mut caller) = (studio.lines.clone(), None);
    let mut seen = lines.borrow().len();
    let is_change = |call: &Call| {
        use Call::*;
        matches!(call, Save { .. } | Keep { .. } | Swap { .. } | Publish { .. } | Move { .. } | Remove { .. })
    };
    let _or_strike_anyway = studio.world.run_until(AIM_TIME_MAX, || {
        let lines = lines.borrow();
        caller = lines[std::mem::replace(&mut seen, lines.len())..].iter().find_map(|line| match line {
            Line::Began { node, call, .. } if is_change(call) => Some(*node),
            _ => None,
        });
        caller.is_some()
    });
    studio.world.run_for(CHANGE_TIME.mul_f64(studio.random.f64()));
    caller
}

pub(crate) fn cancel_drain(studio: &mut Studio, node: NodeId) {
    for _ in 0..UNDRAIN_TRIES {
        let Some(ruling) = studio.petition(Petition::Drain { node, draining: false }) else { continue };
        studio.tick_until(UNDRAIN_TIME_MAX, |_| ruling.is_ready());
        if ruling.take() == Some(true) {
            return;
        }
    }
}

pub(crate) fn lose_power(studio: &mut Studio, index: usize, pause: Duration) {
    studio.stations[index].computer.lose_power();
    studio.take_down(index, pause);
}
