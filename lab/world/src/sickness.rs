//! Links and disks that go on working in part.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::{Job, Lane, PacketSize};

use crate::Computer;
use crate::computer::Hardware;
use crate::process::Input;
use crate::world::Core;

/// What is left of a packet of 1,000 bytes, after its headers.
const SMALL_PAYLOAD_BYTES_MAX: usize = 900;
const PACKET_PAYLOAD_BYTES: usize = 1400;
/// A lost packet is sent again after this long, and then after twice as long each time.
const RETRANSMIT_TIME_MIN: Duration = Duration::from_millis(50);
const RETRANSMIT_TIME_MAX: Duration = Duration::from_secs(1);

/// What is wrong with one direction of a link.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum LinkFault {
    /// Packets of over 1,000 bytes vanish. A connection works until its first large message.
    DropsLargePackets,
    /// Each packet vanishes with this chance.
    Loses(f64),
    /// Only datagrams pass.
    BlocksConnections,
}

/// Which of a disk's jobs never finish.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskHang {
    /// As on a frozen file system.
    Writes,
    Everything,
}

/// The sickness of one computer.
#[derive(Default)]
pub(crate) struct Sickness {
    outgoing: Option<LinkFault>,
    incoming: Option<LinkFault>,
    /// On the paths to single computers.
    towards: BTreeMap<usize, LinkFault>,
    hang: Option<DiskHang>,
    /// Each with the boot of the process that began it.
    hung_jobs: Vec<(u64, Job)>,
}

fn faults_between(from: &Hardware, to: &Hardware) -> impl Iterator<Item = LinkFault> {
    let on_path = from.sickness.borrow().towards.get(&to.index).copied();
    [from.sickness.borrow().outgoing, on_path, to.sickness.borrow().incoming].into_iter().flatten()
}

impl Core {
    pub(crate) fn loses_datagram(&self, from: &Hardware, to: &Hardware, bytes: usize) -> bool {
        faults_between(from, to).any(|fault| match fault {
            LinkFault::DropsLargePackets => bytes > SMALL_PAYLOAD_BYTES_MAX,
            LinkFault::Loses(chance) => self.chance(chance),
            LinkFault::BlocksConnections => false,
        })
    }

    /// Whether a message can never arrive, and so stalls its connection.
    pub(crate) fn stalls(&self, from: &Hardware, to: &Hardware, bytes: usize, size: PacketSize) -> bool {
        // A connection needs packets in both directions.
        faults_between(from, to).chain(faults_between(to, from)).any(|it| it == LinkFault::BlocksConnections)
            || bytes > SMALL_PAYLOAD_BYTES_MAX
                && size == PacketSize::Full
                && faults_between(from, to).any(|it| it == LinkFault::DropsLargePackets)
    }

    /// How long a connection spends sending the lost packets of a message again.
    pub(crate) fn retransmission_time(&self, from: &Hardware, to: &Hardware, bytes: usize) -> Duration {
        let mut total = Duration::ZERO;
        for fault in faults_between(from, to) {
            let LinkFault::Loses(chance) = fault else { continue };
            for _packet in 0..=bytes / PACKET_PAYLOAD_BYTES {
                let mut wait = RETRANSMIT_TIME_MIN;
                while self.chance(chance) {
                    total += wait;
                    wait = (wait * 2).min(RETRANSMIT_TIME_MAX);
                }
            }
        }
        total
    }
}

impl Hardware {
    /// Runs a job whose time has come, unless the disk hangs.
    pub(crate) fn finish_job(&self, core: &Rc<Core>, boot: u64, lane: Lane, job: Job) {
        let hang = self.sickness.borrow().hang;
        match (hang, lane) {
            (None, _)
            | (_, Lane::Parity | Lane::Compute)
            | (Some(DiskHang::Writes), Lane::FragmentRead | Lane::MetadataRead) => {
                self.input(core, boot, Input::Job(job))
            }
            _ => self.sickness.borrow_mut().hung_jobs.push((boot, job)),
        }
    }
}

impl Computer {
    pub fn sicken_link(&self, outgoing: Option<LinkFault>, incoming: Option<LinkFault>) {
        let sickness = &mut *self.hardware.sickness.borrow_mut();
        (sickness.outgoing, sickness.incoming) = (outgoing, incoming);
    }

    /// The connections that were stalled or far behind are lost.
    pub fn heal_link(&self) {
        self.sicken_link(None, None);
        self.core.hang_up(self.index());
    }

    /// Only the packets from this computer to `peer` are affected.
    pub fn sicken_path_to(&self, peer: &Computer, fault: LinkFault) {
        self.hardware.sickness.borrow_mut().towards.insert(peer.index(), fault);
    }

    /// Heals both directions. The connections between the two are lost.
    pub fn heal_path_with(&self, peer: &Computer) {
        self.hardware.sickness.borrow_mut().towards.remove(&peer.index());
        peer.hardware.sickness.borrow_mut().towards.remove(&self.index());
        self.core.break_connection((self.index(), peer.index()));
    }

    pub fn hang_disk(&self, hang: DiskHang) {
        self.hardware.sickness.borrow_mut().hang = Some(hang);
    }

    /// The jobs that were hung finish, in order.
    pub fn heal_disk(&self) {
        let sickness = &mut *self.hardware.sickness.borrow_mut();
        sickness.hang = None;
        for (boot, job) in sickness.hung_jobs.drain(..) {
            let hardware = self.hardware.clone();
            self.core.after(Duration::ZERO, move |core| hardware.input(core, boot, Input::Job(job)));
        }
    }
}
