//! Turning dead bytes back into free space.
//!
//! A segment belongs to one shard, whose manager knows exactly what is live in it. So each manager deletes
//! its own dead segments (`reap`), and chooses which of its partly dead ones to compact (`survey`,
//! `compact`) and how many (`pressure`, `quota`), while any node may do the copying (`copy`).
//! A repair that has no room or no disk, or a replica that has no room, has segments rewritten (`relieve`). Stores find what nobody
//! ever committed by asking the managers about what they hold (`sweep`, `fence`).
//!
//! Because a manager knows what is live, it is also the one that can tell a lost segment from a deleted one. It
//! verifies segments and records losses (`verify`) when repair gives up on one (`unrestorable`) or the council suspects
//! a group (`losses`). What a lost segment may be copied back from is kept (`origins`).
//!
//! A fragment is deleted only on a shard's committed word that nothing points to its segment and nothing
//! ever will. All else here is a hint, and any step may be repeated or abandoned.

mod compact;
mod copy;
mod fence;
mod losses;
mod origins;
mod pressure;
mod quota;
mod reap;
mod relieve;
mod survey;
mod sweep;
mod unrestorable;
mod verify;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::ShardId;
use larkfs_host::Budget;
use larkfs_log::Log;
use larkfs_manager::Managers;
use larkfs_map::{Garbage, Verification, View};
use larkfs_repair::Repair;
use larkfs_store::Store;

#[derive(Clone)]
pub struct Cleaner(Rc<Shared>);

struct Shared {
    view: View,
    store: Store,
    repair: Repair,
    log: Log,
    managers: Managers,
    /// Copy jobs that this node is doing.
    copying: Budget,
    garbage: RefCell<BTreeMap<ShardId, Garbage>>,
    verifications: RefCell<BTreeMap<ShardId, Verification>>,
    /// About how often each manager verifies all its segments, with no cause for doubt.
    scrub_period: Duration,
    /// Until it says so, this disk may have files that a restore has made their shards forget.
    is_history_proven: Box<dyn Fn() -> bool>,
}

impl Cleaner {
    pub fn start(
        view: &View,
        store: &Store,
        repair: &Repair,
        log: &Log,
        managers: &Managers,
        scrub_period: Duration,
        is_history_proven: impl Fn() -> bool + 'static,
    ) {
        let cleaner = Cleaner(Rc::new(Shared {
            view: view.clone(),
            store: store.clone(),
            repair: repair.clone(),
            log: log.clone(),
            managers: managers.clone(),
            copying: Budget::new(copy::JOBS_PER_NODE_MAX),
            garbage: RefCell::default(),
            verifications: RefCell::default(),
            scrub_period,
            is_history_proven: Box::new(is_history_proven),
        }));
        let weak = Rc::downgrade(&cleaner.0);
        repair.ask_shards_by(move |segments| match weak.upgrade() {
            Some(shared) => Box::pin(Cleaner(shared).stages(segments)),
            None => Box::pin(std::future::pending()),
        });
        cleaner.serve_copies();
        cleaner.serve_fates();
        cleaner.serve_live_spans();
        cleaner.serve_verifications();
        view.host().spawn(cleaner.clone().pass_on_unrestorable());
        view.host().spawn(cleaner.clone().relieve());
        view.host().spawn(cleaner.clone().make_way_for_metadata());
        view.host().spawn(cleaner.clone().sweep());
        view.host().spawn(cleaner.follow_managers());
    }

    async fn follow_managers(self) {
        let mut terms = BTreeMap::new();
        loop {
            let changed = self.0.managers.changed().notified();
            let known = std::mem::take(&mut terms);
            for manager in self.0.managers.all() {
                terms.insert(manager.shard(), manager.term());
                if known.get(&manager.shard()) != Some(&manager.term()) {
                    manager.spawn(self.clone().reap(manager.clone()));
                    manager.spawn(self.clone().compact(manager.clone()));
                    manager.spawn(self.clone().watch_for_losses(manager.clone()));
                }
            }
            self.report_garbage(|garbage| garbage.retain(|shard, _| terms.contains_key(shard)));
            self.report_verifications(|all| all.retain(|shard, _| terms.contains_key(shard)));
            changed.await;
        }
    }

    fn report_garbage(&self, update: impl FnOnce(&mut BTreeMap<ShardId, Garbage>)) {
        update(&mut self.0.garbage.borrow_mut());
        let garbage: Garbage = self.0.garbage.borrow().values().copied().sum();
        self.0.view.update_report(|report| report.garbage = garbage);
        self.0.view.host().meters().set("cleaner_garbage_bytes", garbage.bytes);
    }
}
