//! Repair on a disk that is full.
//!
//! Repair dips into the reserve only if it can then finish, since a cleaner with no room to copy into can never
//! make any. It leaves half even so, for as long as the cleaner's work lets it get on. While it waits, the
//! node's report says that it lacks room, and the cleaner and the council both try to make some.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::{Signal, Task};
use larkfs_store::Purpose;
use larkfs_stripe::Fragment;

use crate::Repair;

const CLEANERS_TURN: Duration = Duration::from_secs(15);
/// Longer than any pause between retries.
const SHORTAGE_MEMORY: Duration = Duration::from_secs(5);
const WAITING_MAX: usize = 256;

#[derive(Default)]
pub struct Shortage {
    since: Cell<Option<Instant>>,
    waiting: RefCell<BTreeSet<Fragment>>,
    grew: Signal,
    /// Ends the shortage, unless it is replaced first.
    expiry: Cell<Option<Task>>,
}

impl Repair {
    /// Waits for a fragment that could not be restored because this node's disk is too full.
    pub async fn next_without_room(&self) -> Fragment {
        let shortage = &self.0.shortage;
        shortage.grew.wait_for(|| shortage.waiting.borrow_mut().pop_first()).await
    }

    pub(crate) fn has_room_for(&self, fragment: Fragment) -> bool {
        let (store, now) = (&self.0.store, self.0.view.host().now());
        let is_overdue = self.0.shortage.since.get().is_some_and(|since| now - since > CLEANERS_TURN);
        if store.has_room(fragment, Purpose::User) {
            self.0.shortage.since.set(None);
            return true;
        }
        let space = store.space();
        let purpose = if is_overdue { Purpose::Upkeep } else { Purpose::Relief };
        let can_finish = space.used_bytes <= purpose.limit_bytes(space);
        // A damaged copy gives its room back.
        (can_finish || store.has(fragment)) && store.has_room(fragment, Purpose::Upkeep)
    }

    pub(crate) fn note_lack_of_room(&self, fragment: Fragment) {
        let (view, shortage) = (&self.0.view, &self.0.shortage);
        tracing::debug!(segment = %fragment.segment.id, space = ?self.0.store.space(), "no room to restore");
        if shortage.waiting.borrow().len() < WAITING_MAX {
            shortage.waiting.borrow_mut().insert(fragment);
            shortage.grew.notify();
        }
        shortage.since.update(|since| since.or(Some(view.host().now())));
        view.update_report(|report| report.repair_lacks_room = true);
        let repair = self.clone();
        shortage.expiry.set(Some(view.host().spawn_scoped(async move {
            repair.0.view.host().sleep(SHORTAGE_MEMORY).await;
            repair.0.shortage.since.set(None);
            repair.0.view.update_report(|report| report.repair_lacks_room = false);
        })));
    }
}
