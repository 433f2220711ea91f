//! Letting the writes of killed programs land before a job that is run again begins on their file.
//!
//! A killed program ends only once its writes are saved. But its parent may have been killed too, and have ended at once,
//! and a scheduler waits only for that. So the file's other writers are asked before it is truncated,
//! is opened for writing, or gets a new writer.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, select};
use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_host::Budget;
use larkfs_meta::{Redirect, SaveAbandoned};

use crate::Manager;
use crate::recall::SICK_HOLDER_TIME_MAX;

/// A writer answers within seconds unless its saves are making progress. A call to a dead one fails much sooner.
const SAVE_TIME_MAX: Duration = Duration::from_secs(60);
/// By then a silent writer's lease has ended, even if its link had first to be found sick. If not, no route leads there.
const SILENCE_TIME_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A file with more is a shared log. Each of hundreds of appenders must not have all of the others asked for itself.
const FEW_WRITERS_MAX: usize = 4;

/// The files whose many writers are being asked.
#[derive(Default)]
pub(crate) struct Inquiries(RefCell<BTreeMap<Ino, Rc<Rounds>>>);

/// A file's writers are asked in one round at a time. Each round serves all who came before it began.
struct Rounds {
    turn: Budget,
    last_begun: Cell<u64>,
    last_ended: Cell<u64>,
}

impl Manager {
    pub(crate) async fn await_killed_before_truncation(&self, ino: Ino, truncater: NodeId) {
        self.await_killed_writers(ino, self.live_writers(ino, Some(truncater)).await).await
    }

    /// A node is listed anew for each write that follows a save, so the appenders of a shared log ask nobody.
    pub(crate) async fn await_killed_before_listing(&self, ino: Ino, newcomer: NodeId) {
        let others = self.live_writers(ino, Some(newcomer)).await;
        if others.len() <= FEW_WRITERS_MAX {
            self.await_killed_writers(ino, others).await
        }
    }

    pub(crate) async fn await_killed_before_opening(&self, ino: Ino, opener: NodeId) -> Result<(), Redirect> {
        let others = self.live_writers(ino, Some(opener)).await;
        match others.len() <= FEW_WRITERS_MAX {
            true => self.await_killed_writers(ino, others).await,
            false => self.await_next_round(ino).await,
        }
        // The opening mends only the losses that the shard knows of, and a writer's lease may have ended this instant.
        let just_ended = self.tip(|state| {
            let leases = state.writers(ino).listed.into_iter().map(|it| it.lease);
            Vec::from_iter(leases.filter(|&it| self.view.map().has_ended(it) && !state.has_ended(it)))
        });
        self.strike_off(just_ended.await).await
    }

    /// A round that is under way will not do, since a writer may have answered it before the kill.
    async fn await_next_round(&self, ino: Ino) {
        let new =
            || Rc::new(Rounds { turn: Budget::new(1), last_begun: Cell::new(0), last_ended: Cell::new(0) });
        let rounds = self.inquiries.0.borrow_mut().entry(ino).or_insert_with(new).clone();
        // The other reference is the table's own.
        scopeguard::defer!(if Rc::strong_count(&rounds) == 2 {
            self.inquiries.0.borrow_mut().remove(&ino);
        });
        let too_early = rounds.last_begun.get();
        let _turn = rounds.turn.take(1).await;
        if rounds.last_ended.get() <= too_early {
            rounds.last_begun.update(|round| round + 1);
            self.await_killed_writers(ino, self.live_writers(ino, None).await).await;
            rounds.last_ended.set(rounds.last_begun.get());
        }
    }

    async fn live_writers(&self, ino: Ino, except: Option<NodeId>) -> Vec<LeaseId> {
        let leases = self.tip(|state| state.writers(ino)).await.listed.into_iter().map(|it| it.lease);
        leases.filter(|&it| Some(it.node) != except && !self.view.has_expired(it)).collect()
    }

    async fn await_killed_writers(&self, ino: Ino, leases: Vec<LeaseId>) {
        join_all(leases.into_iter().map(|lease| self.await_killed_writer(ino, lease))).await;
    }

    /// A writer with a sick link may answer probes and nothing else. It then loses its lease, as it would for a recall.
    async fn await_killed_writer(&self, ino: Ino, lease: LeaseId) {
        let evicted = async {
            self.host().sleep(SICK_HOLDER_TIME_MAX).await;
            let ended = self.view.map_changed().wait_until(|| self.view.map().has_ended(lease));
            select(pin!(ended), pin!(self.evict_when_link_is_sick(lease))).await;
        };
        select(pin!(self.ask_until_silent(ino, lease)), pin!(evicted)).await;
    }

    async fn ask_until_silent(&self, ino: Ino, lease: LeaseId) {
        let limit = self.host().now() + SILENCE_TIME_MAX;
        while self.reach_within(SAVE_TIME_MAX, lease.node, &SaveAbandoned(ino)).await.is_none()
            && !self.view.has_expired(lease)
            && self.host().now() < limit
        {
            self.host().sleep(RETRY_PAUSE).await;
        }
    }
}
