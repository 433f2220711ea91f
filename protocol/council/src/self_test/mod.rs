//! A node's tests of its own link and disk.
//!
//! A machine can renew its lease and answer probes, and still be unable to do its work. Only the machine itself says
//! so, with each renewal, and the chair then quarantines it. No node can have another quarantined, so a sick node, to
//! which all others look sick, harms none of them.
//!
//! A node with a sick link steps back without waiting for the chair. The exception is a loss of packets that many nodes
//! report at once. That is a congested network, and moving duties about would only add to its load.

mod disk;
mod link;
mod paths;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use larkfs_host::Signal;
use larkfs_map::Ailment;
use larkfs_replica::RaftGroup;

use crate::membership::Local;

/// A new finding is sent this many times more than renewals alone would send it, because the link may be lossy.
const EXTRA_REPORTS: usize = 4;
const EXTRA_REPORT_GAP: Duration = Duration::from_millis(60);

/// What the tests last found.
#[derive(Default)]
pub struct SelfTest {
    link: Cell<Option<Ailment>>,
    disk: Cell<Option<Ailment>>,
    /// The chair's last word on whether too many nodes are sick to do without them all.
    is_sickness_widespread: Cell<bool>,
    changed: Signal,
}

impl SelfTest {
    /// A sick link comes first, because it also keeps others waiting for the node's tokens and locks.
    pub fn ailment(&self) -> Option<Ailment> {
        self.link.get().or(self.disk.get())
    }

    pub fn set_sickness_widespread(&self, is_widespread: bool) {
        if self.is_sickness_widespread.replace(is_widespread) != is_widespread {
            self.changed.notify();
        }
    }

    pub async fn until_link_is_usable(&self) {
        self.changed.wait_until(|| !self.must_step_back()).await;
    }

    fn is_loss_shared(&self) -> bool {
        self.link.get() == Some(Ailment::PacketLoss) && self.is_sickness_widespread.get()
    }

    /// Whether the node's link is worse than the others', so that the node should lead nothing and take no lease.
    fn must_step_back(&self) -> bool {
        self.link.get().is_some() && !self.is_loss_shared()
    }
}

impl Local {
    pub fn start_self_tests(self: &Rc<Self>) {
        self.host().spawn(self.clone().keep_testing_link());
        self.host().spawn(self.clone().keep_reporting_paths());
        self.host().spawn(self.clone().keep_testing_disk());
        self.host().spawn(self.clone().follow_quarantine());
    }

    async fn record_finding(&self, of_test: &Cell<Option<Ailment>>, finding: Option<Ailment>) {
        let earlier = of_test.replace(finding);
        if earlier != finding {
            self.self_test.changed.notify();
        }
        if earlier.is_some() == finding.is_some() {
            return;
        }
        let Some(ailment) = finding else {
            // Until the council has heard, it may end this node's lease for the sake of those who wait for it.
            self.renewal.prompt();
            return tracing::info!("this node has passed its self-test again");
        };
        tracing::error!("this node is sick: {ailment}");
        self.host().meters().add("council_self_tests_failed", 1);
        // With a sick link, the chair may be unable to commit its own quarantine.
        if ailment.is_of_link() && self.self_test.must_step_back() {
            self.replicas.resign(RaftGroup::Council);
        }
        for _ in 0..EXTRA_REPORTS {
            self.renewal.prompt();
            self.host().sleep(EXTRA_REPORT_GAP).await;
        }
    }

    /// Gives up the node's leaderships when it is quarantined, and takes none until it is released.
    async fn follow_quarantine(self: Rc<Self>) {
        let mut was_quarantined = false;
        loop {
            let changed = select(self.atlas.members_changed().notified(), self.self_test.changed.notified());
            let ailment = self.view.map().ailment_of(self.view.me());
            self.replicas.set_sick(ailment.is_some() || self.self_test.must_step_back());
            match (ailment, std::mem::replace(&mut was_quarantined, ailment.is_some())) {
                (Some(ailment), false) => {
                    tracing::warn!("this node is quarantined, and others take its duties: {ailment}");
                    self.host().meters().add("council_quarantines", 1);
                    self.replicas.held().into_iter().for_each(|group| self.replicas.resign(group));
                }
                (None, true) => tracing::info!("this node is out of quarantine"),
                _ => {}
            }
            changed.await;
        }
    }
}
