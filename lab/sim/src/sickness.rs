//! The faults of a machine that is sick: it keeps running, or keeps coming back, but cannot do its work.

use std::time::Duration;

use larkfs_check::OutageKind;
use larkfs_node::{Entry, JoinError, Node, StartError};
use larkfs_world::{DiskFaults, DiskHang, LinkFault, Outcome};

use crate::Harm;
use crate::nemesis::{FRAGMENT_FILES, Nemesis};
use crate::scenario::one_of;
use crate::studio::{RESTART_PAUSE, State, Studio};

const PACKET_LOSS: f64 = 0.3;
/// How long a node that keeps crashing stays up each time.
const LIVES_MILLIS: [u64; 4] = [0, 300, 1500, 3000];
const FILES: [&str; 4] = ["fragments", "raft.db", "raft.log.0", "raft.log.1"];
/// Where a file has its headers and tables.
const SPOILED_OFFSET_MAX: u64 = 16 << 10;

impl Nemesis {
    pub(crate) fn sicken(&mut self, studio: &mut Studio, harm: Harm, index: usize, span: Duration) {
        let (computer, now) = (studio.stations[index].computer.clone(), studio.world.now());
        let disk = computer.disk().clone();
        studio.stations[index].has_bad_disk |= harm.destroys();
        self.has_damaged |= harm.destroys();
        match harm {
            Harm::LostLargePackets => self.sicken_link(studio, index, LinkFault::DropsLargePackets, span),
            Harm::LostPackets => self.sicken_link(studio, index, LinkFault::Loses(PACKET_LOSS), span),
            Harm::NoTcp => self.sicken_link(studio, index, LinkFault::BlocksConnections, span),
            Harm::HungDisk => {
                computer.hang_disk(if studio.random.bool() {
                    DiskHang::Writes
                } else {
                    DiskHang::Everything
                });
                studio.note_outage(index, OutageKind::SickDisk, now, now + span);
                self.later(studio, span, move |_| computer.heal_disk());
            }
            Harm::FailingDisk => {
                let faults = DiskFaults { prefix: FRAGMENT_FILES, ..DiskFaults::default() };
                disk.set_faults(match studio.random.bool() {
                    true => DiskFaults { read_errors: 1.0, ..faults },
                    false => DiskFaults { write_errors: 1.0, ..faults },
                });
                studio.note_outage(index, OutageKind::SickDisk, now, now + span);
                self.later(studio, span, move |_| disk.set_faults(DiskFaults::default()));
            }
            Harm::BadSector => {
                studio.take_down(index, RESTART_PAUSE);
                let name = FILES[studio.random.usize(..FILES.len())];
                disk.spoil_sector(name, studio.random.u64(..=disk.size_of(name).min(SPOILED_OFFSET_MAX)));
            }
            Harm::TruncatedDatabase => {
                studio.take_down(index, RESTART_PAUSE);
                disk.truncate("raft.db", studio.random.u64(..=disk.size_of("raft.db")));
            }
            Harm::CrashLoop => {
                let life = Duration::from_millis(LIVES_MILLIS[studio.random.usize(..LIVES_MILLIS.len())]);
                self.relapses.push((now + span, Box::new(crash_loop(index, life))));
            }
            _ => self.start_clone(studio, index, span),
        }
    }

    /// In one direction, in the other, or in both.
    fn sicken_link(&mut self, studio: &mut Studio, index: usize, fault: LinkFault, span: Duration) {
        let (computer, now) = (studio.stations[index].computer.clone(), studio.world.now());
        let direction = studio.random.u8(..4);
        computer.sicken_link((direction != 0).then_some(fault), (direction != 1).then_some(fault));
        studio.note_outage(index, OutageKind::Absence, now, now + span);
        self.later(studio, span, move |_| computer.heal_link());
    }

    /// The paths between the first of `order` and fewer than half of the others, each in one direction or in both.
    pub(crate) fn sicken_paths(&mut self, studio: &mut Studio, order: &[usize], span: Duration) {
        let (near, now) = (studio.stations[order[0]].computer.clone(), studio.world.now());
        let fault = one_of(&mut studio.random, &[LinkFault::DropsLargePackets, LinkFault::BlocksConnections]);
        studio.note_outage(order[0], OutageKind::Absence, now, now + span);
        for &index in order[1..].iter().take(studio.random.usize(1..=(order.len() / 2).max(1))) {
            let (near, far) = (near.clone(), studio.stations[index].computer.clone());
            let direction = studio.random.u8(..4);
            if direction != 0 {
                near.sicken_path_to(&far, fault);
            }
            if direction != 1 {
                far.sicken_path_to(&near, fault);
            }
            self.later(studio, span, move |_| near.heal_path_with(&far));
        }
    }

    /// The real machine is excused nothing, and must keep its lease.
    fn start_clone(&mut self, studio: &mut Studio, index: usize, span: Duration) {
        let (clone, now) = (studio.world.add_computer(), studio.world.now());
        studio.note_outage(clone.index(), OutageKind::Crash, now, now + span);
        let image = studio.stations[index].computer.disk().copy();
        let (machine, mut started) = (clone.clone(), None::<Outcome<Result<Node, StartError>>>);
        let keep_starting = move |studio: &mut Studio| {
            match started.as_ref().map(Outcome::take) {
                Some(None) => return true,
                None | Some(Some(Err(StartError::Join(JoinError::IdentityInUse)))) => {}
                Some(Some(outcome)) => {
                    studio.complaints.push(format!("a clone was not refused as one: {:?}", outcome.err()));
                    return false;
                }
            }
            machine.disk().restore(&image);
            machine.restart();
            let seeds = studio.stations.iter().map(|station| station.computer.address()).collect();
            let (rpc, config) = (machine.rpc(), studio.config(index, Entry::Join(seeds)));
            started = Some(machine.spawn(crate::studio::start_node(rpc, config)));
            true
        };
        self.relapses.push((now + span, Box::new(keep_starting)));
        self.later(studio, span, move |studio| {
            clone.kill();
            if studio.meter(index, "council_leases_lost") > 0 {
                studio.complaints.push(format!("a clone ended the lease of node {index}"));
            }
        });
    }
}

/// Kills the node now, and again whenever it has been up for `life`.
fn crash_loop(index: usize, life: Duration) -> impl FnMut(&mut Studio) -> bool {
    let mut dies_at = Some(Duration::ZERO);
    move |studio| {
        let now = studio.world.now();
        if matches!(studio.stations[index].state, State::Up { .. })
            && now >= *dies_at.get_or_insert(now + life)
        {
            studio.take_down(index, RESTART_PAUSE);
            dies_at = None;
        }
        true
    }
}
