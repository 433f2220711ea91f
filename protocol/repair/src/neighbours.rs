//! Noticing a last fragment that never came, even if its writer has died.
//!
//! A little after a node stores a fragment, or as soon as its writer's lease ends, it asks the owners of the
//! stripe's next two whether they have theirs. Two, because one of those who would ask may have been the
//! writer. This costs nothing while nothing is written, however much is stored.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::NodeId;
use larkfs_host::Signal;
use larkfs_store::{Lacking, slot_of};
use larkfs_stripe::Fragment;

use crate::{Repair, Stage};

/// Long enough for a last fragment to arrive by itself, as nearly all do.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const UNCHECKED_MAX: usize = 65_536;

impl Repair {
    pub(crate) async fn check_on_neighbours(self) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let arrived: Rc<(RefCell<BTreeSet<Fragment>>, Signal)> = Rc::default();
        let arrivals = arrived.clone();
        self.0.store.on_stored(move |fragment| {
            if arrivals.0.borrow().len() < UNCHECKED_MAX {
                arrivals.0.borrow_mut().insert(fragment);
                arrivals.1.notify();
            }
        });
        let (newer, grew) = &*arrived;
        loop {
            grew.wait_until(|| !newer.borrow().is_empty()).await;
            let (mut older, due) = (newer.take(), host.now() + SETTLING_TIME);
            let has_writer = |&ours: &Fragment| {
                let has_died = view.map().has_ended(ours.segment.id.writer);
                if has_died {
                    self.beside(ours).for_each(|theirs| self.0.reminders.add(theirs));
                }
                !has_died
            };
            while host.until(due, view.map_changed().notified()).await.is_ok() {
                older.retain(has_writer);
                newer.borrow_mut().retain(has_writer);
            }
            host.spawn(self.clone().check_beside(older));
        }
    }

    fn beside(&self, ours: Fragment) -> impl Iterator<Item = Fragment> {
        self.0.store.has(ours).then(|| next_two(ours)).into_iter().flatten()
    }

    /// They are almost surely there, so nothing counts as missing until that has been confirmed.
    async fn check_beside(self, ours: BTreeSet<Fragment>) {
        let view = &self.0.view;
        let mut by_owner: BTreeMap<NodeId, Vec<Fragment>> = BTreeMap::new();
        for theirs in BTreeSet::from_iter(ours.into_iter().flat_map(|it| self.beside(it))) {
            if let Some(slot) = slot_of(&view.map(), theirs).filter(|it| view.map().is_up(it.node)) {
                by_owner.entry(slot.node).or_default().push(theirs);
            }
        }
        let check = async |(owner, fragments): (NodeId, Vec<Fragment>)| {
            let ask = Lacking { map_version: view.map().version, fragments, mend: false };
            let missing = match view.rpc().call(owner, &ask, ANSWER_TIME_MAX).await {
                Ok(Ok(lacking)) => {
                    self.0.absences.confirm(lacking.into_iter().collect(), Stage::Uncommitted).await
                }
                _ => ask.fragments.into_iter().collect(),
            };
            missing.into_iter().for_each(|theirs| self.0.reminders.add(theirs));
        };
        join_all(by_owner.into_iter().map(check)).await;
    }
}

pub fn next_two(ours: Fragment) -> impl Iterator<Item = Fragment> {
    let count = ours.segment.layout.fragments() as u8;
    [1, 2].into_iter().map(move |step| Fragment { index: (ours.index + step) % count, ..ours })
}
