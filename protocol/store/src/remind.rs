//! Making sure that a slot's owner knows of a fragment that it may lack.
//!
//! The owner is asked until it answers, or is down: a node audits its slots when it returns. Until the
//! owner's own report can have reached the council, the fragment counts as missing in ours.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{NodeId, lease_times};
use larkfs_host::Signal;
use larkfs_map::{Missing, View};
use larkfs_stripe::Fragment;

use crate::{Lacking, slot_of};

/// So long after a save, its late fragment has reached its store, or its writer or its keeper has failed to bring it there.
pub const DELIVERY_TIME_MAX: Duration = Duration::from_secs(25);
const PENDING_MAX: usize = 65_536;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Two lease renewals, which carry the reports.
const HANDOVER_TIME: Duration = lease_times::NEWS_TIME;

#[derive(Clone)]
pub struct Reminders(Rc<Shared>);

struct Shared {
    view: View,
    pending: RefCell<BTreeSet<Fragment>>,
    grew: Signal,
    missing: Missing,
}

impl Reminders {
    pub fn start(view: &View) -> Reminders {
        let (pending, grew, missing) = (RefCell::default(), Signal::default(), Missing::new(view, 0));
        let reminders = Reminders(Rc::new(Shared { view: view.clone(), pending, grew, missing }));
        view.host().spawn(reminders.clone().remind_for_ever());
        reminders
    }

    pub fn add(&self, fragment: Fragment) {
        let mut pending = self.0.pending.borrow_mut();
        if pending.len() < PENDING_MAX && pending.insert(fragment) {
            self.0.missing.set(pending.len() as u64);
            self.0.grew.notify();
        }
    }

    async fn remind_for_ever(self) {
        let Shared { view, pending, grew, missing } = &*self.0;
        loop {
            grew.wait_until(|| !pending.borrow().is_empty()).await;
            let _this_round = Missing::new(view, missing.get());
            missing.set(0);
            let mut by_owner: BTreeMap<NodeId, Vec<Fragment>> = BTreeMap::new();
            for fragment in pending.take() {
                if let Some(slot) = slot_of(&view.map(), fragment).filter(|it| view.map().is_up(it.node)) {
                    by_owner.entry(slot.node).or_default().push(fragment);
                }
            }
            let answers =
                join_all(by_owner.into_iter().map(|(owner, fragments)| self.remind(owner, fragments)));
            if answers.await.contains(&false) {
                view.host().sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn remind(&self, owner: NodeId, fragments: Vec<Fragment>) -> bool {
        let (view, host) = (&self.0.view, self.0.view.host());
        let ask = Lacking { map_version: view.map().version, fragments, mend: true };
        let Ok(Ok(lacking)) = view.rpc().call(owner, &ask, ANSWER_TIME_MAX).await else {
            ask.fragments.into_iter().for_each(|fragment| self.add(fragment));
            return false;
        };
        if !lacking.is_empty() {
            let (handed_over, later) = (Missing::new(view, lacking.len() as u64), host.sleep(HANDOVER_TIME));
            host.spawn(async move {
                later.await;
                drop(handed_over);
            });
        }
        true
    }
}
