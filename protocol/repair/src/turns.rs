//! Sharing with users the room that the cleaner makes.
//!
//! Repair may fill a disk further than users may, and would then lock them out of it until it was done. So on a
//! disk that is full for users it takes only a share of what they do, and otherwise waits for the cleaner.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_store::{garbage_covers_debts, room_for_users};
use larkfs_stripe::Fragment;

use crate::Repair;

const SAVED_PER_RESTORED_BYTE: u64 = 4;
/// The cleaner may be unable to collect the garbage that it reports.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Turns {
    /// What users had saved here when repair last had a turn.
    saved_bytes: Cell<u64>,
    waiting_since: Cell<Option<Instant>>,
}

impl Repair {
    pub(crate) async fn take_turn_with_users(&self, fragment: Fragment) {
        let (view, store, turns) = (&self.0.view, &self.0.store, &self.0.turns);
        let (host, bytes) = (view.host(), fragment.bytes() as u64);
        let leaves_room_for_a_save = || {
            room_for_users(view, store.space().with_nothing_withheld(), 0.0)
                >= self.0.restoring.in_use() as u64 + bytes
        };
        while garbage_covers_debts(view)
            && !leaves_room_for_a_save()
            && store.saved_bytes() - turns.saved_bytes.get() < bytes * SAVED_PER_RESTORED_BYTE
        {
            let since = turns.waiting_since.get().unwrap_or(host.now());
            if host.now() - since > PATIENCE {
                return;
            }
            turns.waiting_since.set(Some(since));
            host.sleep(POLL).await;
        }
        turns.saved_bytes.set(store.saved_bytes());
        turns.waiting_since.set(None);
    }
}
