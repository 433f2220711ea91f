//! Noticing a last fragment that never came, even if its writer has died.
//!
//! A little after a node stores a fragment, or as soon as its writer's lease ends, it asks the owners of the
//! stripe's next two whether they have theirs. Two, because one of those who would ask may have been the
//! writer. This costs nothing while nothing is written, however much is stored.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::Signal;
use larkfs_store::Doubt;
use larkfs_stripe::Fragment;

use crate::Repair;

/// Long enough for a last fragment to arrive by itself, as nearly all do.
const SETTLING_TIME: Duration = Duration::from_secs(5);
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
                    self.check_beside(ours, Doubt::Real);
                }
                !has_died
            };
            while host.until(due, view.map_changed().notified()).await.is_ok() {
                older.retain(has_writer);
                newer.borrow_mut().retain(has_writer);
            }
            older.into_iter().for_each(|ours| self.check_beside(ours, Doubt::Routine));
        }
    }

    fn check_beside(&self, ours: Fragment, doubt: Doubt) {
        if self.0.store.has(ours) {
            next_two(ours).for_each(|theirs| self.0.reminders.add(theirs, doubt));
        }
    }
}

pub fn next_two(ours: Fragment) -> impl Iterator<Item = Fragment> {
    let count = ours.segment.layout.fragments() as u8;
    [1, 2].into_iter().map(move |step| Fragment { index: (ours.index + step) % count, ..ours })
}
