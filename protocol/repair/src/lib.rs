//! Keeping a node's slots whole.
//!
//! Each node answers for its own slots, so repair needs no coordinator and spreads over all the nodes that
//! take a lost one's places. It keeps nothing on disk, and can always start over. It never decides that a
//! segment is dead: the only fragments that it deletes are those that their new owner has.

mod audit;
mod fetch;
mod keep;
mod mend;
mod neighbours;
mod scrub;
mod strays;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::{Budget, Signal, Task};
use larkfs_map::View;
use larkfs_store::{Reminders, Store};
use larkfs_stripe::Fragment;

pub use crate::fetch::{FetchError, fetch};

/// The time that the scrub takes to read a large store once, unless it is told otherwise.
pub const SCRUB_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
const CALL_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Repair(Rc<Shared>);

struct Shared {
    view: View,
    store: Store,
    /// Bytes of fragments that are being restored.
    restoring: Budget,
    /// Held while one is restored at a busy node, and through the rest that follows.
    gentle_turn: Budget,
    audits: Budget,
    reminders: Reminders,
    without_room: RefCell<BTreeSet<Fragment>>,
    room_lacked: Signal,
    /// Takes the lack of room out of the node's report, unless it is replaced first.
    lack_of_room: Cell<Option<Task>>,
}

impl Repair {
    pub fn start(view: &View, store: &Store, scrub_period: Duration) -> Repair {
        let repair = Repair(Rc::new(Shared {
            view: view.clone(),
            store: store.clone(),
            restoring: Budget::new(mend::RESTORING_BYTES_MAX),
            gentle_turn: Budget::new(1),
            audits: Budget::new(keep::AUDITS_AT_ONCE),
            reminders: Reminders::start(view),
            without_room: RefCell::default(),
            room_lacked: Signal::default(),
            lack_of_room: Cell::new(None),
        }));
        let host = view.host();
        host.spawn(repair.clone().keep_slots());
        host.spawn(repair.clone().mend_suspects());
        host.spawn(repair.clone().check_on_neighbours());
        host.spawn(repair.clone().shed_strays());
        host.spawn(repair.clone().scrub(scrub_period));
        repair
    }

    /// Waits for a fragment that could not be restored because this node's disk is too full.
    pub async fn next_without_room(&self) -> Fragment {
        self.0.room_lacked.wait_for(|| self.0.without_room.borrow_mut().pop_first()).await
    }
}
