//! What a seed decides before its run begins. Each seed takes only a few kinds of fault and a
//! lopsided load, because a little of everything never gets deep into anything.

use std::time::Duration;

use larkfs_base::{KIB, MIB};
use larkfs_check::Plan;
use larkfs_world::Weather;

use crate::{Disaster, Routine};

/// Of a plan's mix. The shares after these are drawn last, so that older seeds keep their other choices.
const FIRST_SHARES: usize = 9;
const CRAMPED_KEEPSAKES_PER_NODE: usize = 30;
const LONE_HARMS: [Harm; 4] = [Harm::Kill, Harm::PowerLoss, Harm::Isolation, Harm::Pause];
const LONE_FAULT_SPAN: Duration = Duration::from_secs(8);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    Kill,
    PowerLoss,
    /// In the middle of a write or sync.
    TornPowerLoss,
    CleanStop,
    Pause,
    Isolation,
    OneWayCut,
    /// From some peers only.
    PartialCut,
    Partition,
    ConnectionResets,
    SlowLink,
    SlowDisk,
    WallClockJump,
    /// A node's programs are killed in the middle of their calls.
    Interrupt,
    TwoDown,
    /// More nodes down than parity or quorums can bear.
    MostDown,
    /// Every node loses power at once, and they return in any order.
    Blackout,
    /// Something else fills a node's disk.
    FullDisk,
    DiskErrors,
    BitFlips,
    EmptyDisk,
    OldDisk,
    GoneForGood,
    LostLargePackets,
    /// 30% of them.
    LostPackets,
    /// Only datagrams pass.
    NoTcp,
    HungDisk,
    /// Every read or every write of fragments fails.
    FailingDisk,
    /// In any file, found at a restart.
    BadSector,
    TruncatedDatabase,
    CrashLoop,
    /// Another machine keeps starting with a copy of the disk.
    Clone,
    /// Large packets or all of TCP are lost between one machine and some others. No seed draws this by itself.
    BadPaths,
}

impl Harm {
    #[rustfmt::skip]
    pub const ALL: [Harm; 23] = {
        use Harm::*;
        [Kill, PowerLoss, TornPowerLoss, CleanStop, Pause, Isolation, OneWayCut, PartialCut, Partition,
         ConnectionResets, SlowLink, SlowDisk, WallClockJump, Interrupt, TwoDown, MostDown, Blackout, FullDisk,
         DiskErrors, BitFlips, EmptyDisk, OldDisk, GoneForGood]
    };

    /// The faults of a machine that is sick, and not dead. No seed draws them by itself.
    #[rustfmt::skip]
    pub const SICKNESSES: [Harm; 9] = {
        use Harm::*;
        [LostLargePackets, LostPackets, NoTcp, HungDisk, FailingDisk, BadSector, TruncatedDatabase, CrashLoop, Clone]
    };

    /// Whether it can destroy what a node has synced. A save is promised to survive one such loss.
    pub(crate) fn destroys(self) -> bool {
        matches!(
            self,
            Harm::DiskErrors | Harm::BitFlips | Harm::EmptyDisk | Harm::OldDisk | Harm::GoneForGood
        ) || matches!(self, Harm::FailingDisk | Harm::BadSector | Harm::TruncatedDatabase)
    }
}

#[derive(Debug, Clone)]
pub struct Scenario {
    pub seed: u64,
    pub plan: Plan,
    pub harms: Vec<Harm>,
    /// Set if there is only one fault, on a sound network: then no other node may wait for long.
    pub lone_fault: bool,
    pub lone_fault_span: Duration,
    /// How much longer the load runs before the first fault.
    pub calm: Duration,
    /// The mean time between faults.
    pub gap: Duration,
    pub duration: Duration,
    pub weather: Weather,
    pub link_bits_per_second: Option<u64>,
    pub drift_parts_per_million: i32,
    pub capacity_bytes: u64,
    /// Set if the load comes near to filling the disks.
    pub cramped: bool,
    pub cache_bytes: usize,
    pub data_fragments_max: u8,
    pub lost_after: Duration,
    /// How many of the nodes join only under load, amid the faults.
    pub latecomers: usize,
    /// Whether an operator drains nodes amid the faults, and then thinks better of it.
    pub drains: bool,
    /// Set to drain a node to the end amid the faults, and wipe its disk.
    pub retires: bool,
    /// Whether each fault waits for a change to be under way, instead of striking at any time.
    pub aimed: bool,
    /// Multiplies how long faults last, so that some outlast the cleaner's patience.
    pub stretch: u32,
    /// Nodes take turns at this many zones, or name none. With zones, a whole one goes down at the end.
    pub zones: usize,
    /// Set to mangle messages. Then nothing is promised, except that no node panics.
    pub fuzzed: bool,
    /// Set to add a user whose calls are very costly for a manager.
    pub heavy: bool,
    /// Set to put the model of Linux, with its caches, between the workers and their nodes.
    pub kernel: bool,
    /// Set to take, read and drop snapshots amid the faults.
    pub snapshots: bool,
    /// Set to follow the faults with more than the cluster can mend by itself.
    pub disaster: Option<Disaster>,
    /// Set to switch machines off as a studio does, in place of the faults.
    pub routine: Option<Routine>,
    /// How many of the nodes, the last ones, are caches.
    pub caches: usize,
}

pub(crate) fn one_of<T: Copy>(random: &mut fastrand::Rng, options: &[T]) -> T {
    options[random.usize(..options.len())]
}

impl Scenario {
    pub fn with_harms(self, harms: &[Harm]) -> Scenario {
        Scenario { harms: harms.to_vec(), lone_fault: false, ..self }
    }

    pub fn with_retirement(self) -> Scenario {
        Scenario { retires: true, drains: false, lone_fault: false, ..self }
    }

    pub fn with_disaster(self) -> Scenario {
        let disaster = Some(Disaster::ALL[self.seed as usize % Disaster::ALL.len()]);
        Scenario { disaster, lone_fault: false, cramped: false, capacity_bytes: 1024 * MIB as u64, ..self }
    }

    /// Later than any timer expects.
    pub fn with_stragglers(self, straggler_delay: Duration) -> Scenario {
        let weather =
            Weather { stragglers: 0.002, straggler_delay, datagram_duplication: 0.1, ..self.weather };
        Scenario { weather, lone_fault: false, ..self }
    }

    /// Fewer than five cannot make up for a node that is gone, and two down is most of them.
    pub fn with_nodes(self, nodes: usize) -> Scenario {
        let fit = |harm| match harm {
            Harm::MostDown | Harm::GoneForGood if nodes < 5 => Harm::TwoDown,
            harm => harm,
        };
        let keepsakes = if self.cramped { CRAMPED_KEEPSAKES_PER_NODE * nodes } else { self.plan.keepsakes };
        Scenario {
            harms: self.harms.iter().copied().map(fit).collect(),
            plan: Plan { nodes: nodes + self.latecomers, keepsakes, ..self.plan },
            ..self
        }
    }

    /// One fault, which strikes when the load would have ended, and so when cramped disks have filled.
    pub fn with_lone_fault(self, span: Duration) -> Scenario {
        let drawn = LONE_HARMS[self.seed as usize % LONE_HARMS.len()];
        // From comfortable to overfull.
        let keepsakes = self.plan.keepsakes * (3 + self.seed as usize % 7) / 10;
        let mut mix = self.plan.mix;
        mix[Plan::STENCILS..].fill(0);
        Scenario {
            harms: vec![drawn],
            lone_fault: true,
            lone_fault_span: span,
            calm: self.duration,
            duration: self.duration + span + LONE_FAULT_SPAN,
            weather: Weather::default(),
            drains: false,
            plan: Plan { nodes: self.plan.nodes - self.latecomers, keepsakes, mix, ..self.plan },
            latecomers: 0,
            ..self
        }
    }

    /// Like [`with_lone_fault`](Self::with_lone_fault), but the fault is a sickness.
    pub fn with_lone_sickness(self, span: Duration) -> Scenario {
        let sickness = Harm::SICKNESSES[self.seed as usize % Harm::SICKNESSES.len()];
        Scenario { harms: vec![sickness], ..self.with_lone_fault(span) }
    }

    /// Adds a sickness to the seed's own faults. Not a clone, which would rightly take the place of a dead machine.
    pub fn with_added_sickness(self) -> Scenario {
        let sickness = Harm::SICKNESSES[self.seed as usize % (Harm::SICKNESSES.len() - 1)];
        let harms = [&self.harms[..], &[sickness]].concat();
        self.with_harms(&harms)
    }

    /// For one seed in four, the first old disk is from this soon after the founding.
    pub(crate) fn first_backup_age(&self) -> Option<Duration> {
        let age = Duration::from_millis(50 << (self.seed / 4 % 6));
        (self.seed % 4 == 1 && self.harms.contains(&Harm::OldDisk)).then_some(age)
    }

    pub fn draw(seed: u64) -> Scenario {
        let random = &mut fastrand::Rng::with_seed(seed ^ 0x5ce0_a210);
        let (millis, lone_fault) = (Duration::from_millis, random.u8(..8) == 0);
        let cramped = !lone_fault && random.u8(..6) == 0;
        let nodes = one_of(random, &[5, 5, 5, 6, 6, 7, 9]);
        let mut plan = Plan {
            nodes,
            workers_per_node: one_of(random, &[1, 2, 2]),
            pause: millis(one_of(random, &[40, 100, 100, 250])),
            file_bytes_max: one_of(random, &[16, 64, 64, 400]) * KIB as u64,
            keepsakes: 20,
            mix: [0; _],
        };
        for (share, even) in plan.mix.iter_mut().zip(Plan::EVEN_MIX).take(FIRST_SHARES) {
            *share = even * one_of(random, &[0, 1, 1, 1, 4]);
        }
        plan.mix[1] += 1;
        if cramped {
            (plan.file_bytes_max, plan.keepsakes) = (MIB as u64, CRAMPED_KEEPSAKES_PER_NODE * nodes);
            plan.mix[7] = plan.mix.iter().sum();
        }
        let harms = match lone_fault {
            true => vec![one_of(random, &LONE_HARMS)],
            false => (0..random.usize(1..=5)).map(|_| one_of(random, &Harm::ALL)).collect(),
        };
        let rough = Weather {
            jitter: millis(one_of(random, &[1, 5])),
            datagram_loss: 0.03,
            datagram_duplication: 0.03,
            stragglers: 0.01,
            ..Weather::default()
        };
        let mut scenario = Scenario {
            seed,
            plan,
            harms,
            lone_fault,
            lone_fault_span: LONE_FAULT_SPAN,
            calm: Duration::ZERO,
            gap: millis(one_of(random, &[500, 1500, 3000])),
            duration: millis(random.u64(8_000..16_000)),
            weather: if lone_fault || random.bool() { Weather::default() } else { rough },
            link_bits_per_second: one_of(random, &[None, Some(200_000_000), Some(1_000_000_000)]),
            drift_parts_per_million: one_of(random, &[0, 200, 5000]),
            capacity_bytes: if cramped { 8 } else { 1024 } * MIB as u64,
            cramped,
            cache_bytes: one_of(random, &[1, 16]) * MIB,
            data_fragments_max: one_of(random, &[2, 8, 8]),
            fuzzed: false,
            heavy: false,
            kernel: false,
            snapshots: false,
            disaster: None,
            routine: None,
            caches: 0,
            lost_after: millis(one_of(random, &[3_000, 20_000])),
            latecomers: 0,
            drains: false,
            retires: false,
            aimed: false,
            stretch: 1,
            zones: 0,
        };
        if !lone_fault && !cramped {
            scenario.latecomers = one_of(random, &[0, 0, 0, 0, 0, 0, 1, 3]);
            scenario.plan.nodes += scenario.latecomers;
            scenario.drains = random.u8(..8) == 0;
        }
        scenario.aimed = random.bool();
        if !lone_fault && random.u8(..8) == 0 {
            scenario.stretch = 4;
            scenario.gap *= 2;
            scenario.duration *= 2;
        }
        scenario.plan.mix[FIRST_SHARES..].fill_with(|| one_of(random, &[0, 0, 1, 4]));
        // Half of the seeds keep the load that they had before the last three kinds of step were written.
        if random.bool() {
            scenario.plan.mix[Plan::STENCILS..].fill(0);
        } else {
            scenario.plan.mix[Plan::STENCILS] = one_of(random, &[2, 8, 24]);
            scenario.plan.mix[Plan::LOANS] += if cramped { 8 } else { 0 };
        }
        scenario
    }
}
