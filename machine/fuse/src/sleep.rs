//! Holding programs through the machine's sleep.
//!
//! When a machine wakes, its programs run as soon as the guard does, and would see pages that are hours old. So before
//! it sleeps, the guard holds every program that uses a file of the mount. Dropping the pages instead would not do: a
//! program that then waits for one keeps the machine from sleeping, and one that is given it has it again.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_host::Host;

use crate::guard::Guard;
use crate::lapses::Lapses;
use crate::pages::Pages;

/// If nobody says that the machine has woken, programs are let go once it has been awake for this many seconds.
const AWAKE_SECONDS_MAX: u32 = 120;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Sleep {
    host: Host,
    guard: Rc<Guard>,
    lapses: Rc<Lapses>,
    pages: Rc<Pages>,
    /// Counts the holds that have begun and those that have ended, so that an old task can tell that it is not needed.
    turn: Cell<u64>,
}

impl Sleep {
    pub fn new(host: &Host, guard: Rc<Guard>, lapses: Rc<Lapses>, pages: Rc<Pages>) -> Rc<Sleep> {
        Rc::new(Sleep { host: host.clone(), guard, lapses, pages, turn: Cell::new(0) })
    }

    /// Ends once the programs are held.
    pub async fn prepare(self: Rc<Self>) {
        self.turn.update(|turn| turn + 1);
        let (sleep, turn) = (self.clone(), self.turn.get());
        self.host.spawn(async move {
            // The clock runs during the sleep, so the whole of that counts as one of these.
            for _ in 0..AWAKE_SECONDS_MAX {
                sleep.host.sleep(Duration::from_secs(1)).await;
            }
            if sleep.turn.get() == turn {
                sleep.wake().await;
            }
        });
        self.guard.hold_all().await;
    }

    /// Lets the programs go once the guard has begun a lapse, which has a hold of its own. If the lease is renewed too
    /// soon for that, or has never lapsed, they go once every file's pages and size have been renewed.
    pub async fn wake(self: Rc<Self>) {
        let (sleep, turn, is_renewed) = (self.clone(), self.turn.get(), Rc::new(Cell::new(false)));
        let renewed = is_renewed.clone();
        self.host.spawn(async move {
            let renew = async |ino| {
                sleep.pages.drop_all(ino).await;
                sleep.lapses.await_true_size(ino).await;
            };
            join_all(sleep.guard.files_open_for_reading().into_iter().map(renew)).await;
            renewed.set(true);
        });
        while self.turn.get() == turn && !is_renewed.get() && !self.guard.has_lapsed().await {
            self.host.sleep(LOOK_INTERVAL).await;
        }
        self.guard.let_all_go(|| self.turn.get() == turn).await;
        self.turn.update(|now| now + u64::from(now == turn));
    }
}
