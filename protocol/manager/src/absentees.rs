//! What must come between the end of a holder's lease and the next write to its file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId, NodeId};
use larkfs_meta::Redirect;

use crate::Manager;

/// No node can make a file's writers wait for longer than this after a lease has ended.
const SWEEP_TIME_MAX: Duration = Duration::from_secs(600);

/// The holders whose leases have ended.
pub(crate) struct Absentees {
    /// Those that a recall has stopped waiting for, and that may still be on the roll.
    unstruck: RefCell<BTreeMap<NodeId, LeaseId>>,
    /// No lease on the roll has ended later, in this term or an earlier one.
    last_left: Cell<Instant>,
}

impl Absentees {
    pub fn new(now: Instant) -> Absentees {
        Absentees { unstruck: RefCell::default(), last_left: Cell::new(now) }
    }

    pub fn note_expired(&self, lease: LeaseId, now: Instant) {
        self.unstruck.borrow_mut().entry(lease.node).and_modify(|it| *it = lease.max(*it)).or_insert(lease);
        self.last_left.set(now);
    }

    pub fn note_struck_off(&self, lease: LeaseId, now: Instant) {
        self.unstruck.borrow_mut().extract_if(lease.node..=lease.node, |_, it| *it <= lease).for_each(drop);
        self.last_left.set(now);
    }
}

impl Manager {
    /// Afterwards no manager accepts a change that an absentee has on its way, and its marks count as losses.
    pub(crate) async fn strike_off_absentees(&self) -> Result<(), Redirect> {
        let unstruck = self.absentees.unstruck.borrow().values().copied().collect();
        self.strike_off(unstruck).await
    }

    /// Who had the pages of a slow file is not durable, so this allows for whichever lease has ended last.
    pub(crate) async fn end_of_sweeps(&self, ino: Ino) -> Option<Instant> {
        let sweep_time = self.tip(|state| state.sweep_time(ino)).await;
        Some(self.absentees.last_left.get() + sweep_time).filter(|&end| end > self.host().now())
    }

    pub(crate) async fn await_sweeps(&self, ino: Ino) {
        if let Some(end) = self.end_of_sweeps(ino).await {
            self.host().meters().add("manager_sweeps_awaited", 1);
            self.host().sleep_until(end).await;
        }
    }

    /// The time is rounded up, so that hundreds of readers of one file cost only a few entries in the log.
    pub(crate) async fn note_slow(&self, ino: Ino, time: Duration) -> Result<(), Redirect> {
        let millis = time.min(SWEEP_TIME_MAX).as_micros().div_ceil(1000) as u64;
        let time = Duration::from_millis(millis.next_power_of_two()).min(SWEEP_TIME_MAX);
        if self.applied(|state| state.sweep_time(ino)).await >= time {
            return Ok(());
        }
        self.record(|draft| draft.raise_sweep_time(ino, time)).await
    }
}
