//! The roll, which lets reads do without a quorum.
//!
//! A manager may have been deposed without knowing it, and go on answering. But it can answer only
//! leases that were committed on the roll, so its successor knows them all, and changes nothing
//! until each has promised to ignore the old term or has ended.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larkfs_base::{Instant, LeaseId, lease_times};
use larkfs_meta::{Redirect, WhichOpen};
use larkfs_shard::Presence;

use crate::Manager;

/// Changes that have waited for a lease to end go into the log first, and so do not wait for one more sync.
const STRIKE_DELAY: Duration = Duration::from_millis(1);
/// A dead node's lease has ended by then.
const REHEARSAL_TIME_MAX: Duration = lease_times::ENDED_AFTER_DEATH;
const REHEARSAL_PAUSE: Duration = Duration::from_millis(50);
/// Long enough for a successor to be found ready once more.
const CONSENT_TIME: Duration = Duration::from_millis(500);

impl Manager {
    pub(crate) async fn call_roll(self: Rc<Self>, roll: Vec<LeaseId>) {
        tracing::debug!(group = %self.leader.group(), leases = roll.len(), "calling the roll");
        self.recall(roll.into_iter().map(|lease| (lease, Vec::new())).collect()).await;
        tracing::debug!(group = %self.leader.group(), "called the roll");
        self.roll_called.set(true);
        self.unblocked.notify();
    }

    /// A shard that moved just after a death would wait for the dead node's lease, for nothing. So it moves only
    /// once its whole roll has answered.
    pub(crate) async fn rehearse_before_moving(self: Rc<Self>) {
        let (view, mut deadline) = (&self.view, Instant::default());
        loop {
            self.leader.consent_until(deadline).await;
            let answers = self.applied(|state| state.roll()).map(async |lease| {
                while !view.map().has_ended(lease)
                    && view.rpc().hail(lease.node, &WhichOpen(Vec::new())).await.is_none()
                {
                    self.host().sleep(REHEARSAL_PAUSE).await;
                }
            });
            let all = answers.collect::<FuturesUnordered<_>>().count();
            let _or_move_anyway = self.host().timeout(REHEARSAL_TIME_MAX, all).await;
            deadline = self.host().now() + CONSENT_TIME;
        }
    }

    /// A lease counts from when its joining is applied, until its leaving is proposed.
    pub(crate) fn may_answer(&self, lease: LeaseId) -> bool {
        self.applied(|state| state.is_on_roll(lease)) && self.tip(|state| state.is_on_roll(lease))
    }

    pub(crate) async fn enrol(&self, lease: LeaseId) -> Result<(), Redirect> {
        while !self.may_answer(lease) {
            if self.view.map().has_ended(lease) || self.tip(|state| state.has_ended(lease)) {
                return Err(Redirect::LeaseEnded);
            }
            if lease.epoch > self.view.map().version {
                self.view.map_wanted().notify();
            }
            let earlier = self.tip(|state| state.enrolment(lease.node)).filter(|known| known.lease < lease);
            self.record(|draft| draft.set_presence(lease, Presence::OnRoll)).await?;
            if let Some(earlier) = earlier {
                self.forget_lease(earlier.lease);
            }
        }
        Ok(())
    }

    pub(crate) async fn strike_ended_leases(self: Rc<Self>) -> Result<(), Redirect> {
        loop {
            let map_changed = self.view.map_changed().notified();
            let ended: Vec<LeaseId> =
                self.tip(|state| state.roll()).filter(|&lease| self.view.map().has_ended(lease)).collect();
            if !ended.is_empty() {
                let struck_off = Presence::StruckOff { next_ino: self.tip(|state| state.next_ino()) };
                self.record(|draft| ended.iter().for_each(|&lease| draft.set_presence(lease, struck_off)))
                    .await?;
                ended.into_iter().for_each(|lease| self.forget_lease(lease));
            }
            map_changed.await;
            self.host().sleep(STRIKE_DELAY).await;
        }
    }

    pub(crate) fn forget_lease(&self, lease: LeaseId) {
        self.tokens.borrow_mut().release_all(lease);
        self.unlocked.notify();
    }
}
