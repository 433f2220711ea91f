//! Letting the writes of killed programs land before a job that is run again begins on their file.
//!
//! A killed program ends only once its writes are saved. But its parent may have been killed too, and have ended at once,
//! and a scheduler waits only for that. So the file's other writers are asked before it is truncated,
//! is opened for writing, or gets a new writer.
//!
//! In the first two cases they then save live programs' writes too. A new writer may be filling a page, which that would wait for.
//! So it is each `write` that has them save what they have written to its own bytes.
//!
//! No writer is passed over: it has answered, or its lease has ended. Either way it knows that its writes may be overtaken.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_host::Budget;
use larkfs_host::rpc::Request;
use larkfs_map::Ailment;
use larkfs_meta::{ChangeId, Patience, Redirect, SaveAbandoned, SaveEarlier, WriterRole};
use larkfs_shard::State;

use crate::Manager;
use crate::recall::SICK_HOLDER_TIME_MAX;

/// A writer answers within seconds unless its saves are making progress. A call to a dead one fails much sooner.
pub(crate) const SAVE_TIME_MAX: Duration = Duration::from_secs(60);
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
    /// One that an earlier copy of its request has made asks nobody.
    pub(crate) async fn await_killed_before_truncation(
        &self,
        ino: Ino,
        truncater: NodeId,
        id: Option<ChangeId>,
    ) {
        let others = self.tip(|state| match id.and_then(|id| state.receipt(truncater, id)) {
            Some(_) => Vec::new(),
            None => self.live_writers_in(state, ino, Some(truncater)),
        });
        self.await_all_writes(ino, others.await, Patience::Full).await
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
            true => self.await_all_writes(ino, others, Patience::OfOpener).await,
            // An append beside so many asks nobody.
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
            self.await_all_writes(ino, self.live_writers(ino, None).await, Patience::Full).await;
            rounds.last_ended.set(rounds.last_begun.get());
        }
    }

    pub(crate) async fn live_writers(&self, ino: Ino, except: Option<NodeId>) -> Vec<LeaseId> {
        self.tip(|state| self.live_writers_in(state, ino, except)).await
    }

    pub(crate) fn live_writers_in(&self, state: State<'_>, ino: Ino, except: Option<NodeId>) -> Vec<LeaseId> {
        state.marks(ino).filter(|&it| Some(it.node) != except && !self.view.has_expired(it)).collect()
    }

    async fn await_killed_writers(&self, ino: Ino, leases: Vec<LeaseId>) {
        join_all(leases.into_iter().map(|lease| self.await_killed_writer(ino, lease))).await;
    }

    async fn await_all_writes(&self, ino: Ino, leases: Vec<LeaseId>, patience: Patience) {
        let request = SaveEarlier { ino, bytes: None, asker: WriterRole::Appender, patience };
        let await_writer = async |lease: LeaseId| {
            self.await_killed_writer(ino, lease).await;
            self.await_earlier_writes(lease, &request).await;
        };
        join_all(leases.into_iter().map(await_writer)).await;
    }

    /// See [`Query::MakeWay`](larkfs_meta::Query::MakeWay). Returns the highest role that any of the others may have.
    pub(crate) async fn make_way_for_write(
        &self,
        ino: Ino,
        writer: NodeId,
        bytes: Option<Range<u64>>,
        asker: WriterRole,
    ) -> WriterRole {
        let others = self.live_writers(ino, Some(writer)).await;
        let bytes = match bytes {
            Some(bytes) => bytes,
            None if others.len() > FEW_WRITERS_MAX => return WriterRole::Appender,
            None => self.tip(|state| state.attr(ino)).await.map_or(0, |attr| attr.size)..u64::MAX,
        };
        let request = SaveEarlier { ino, bytes: Some(bytes), asker, patience: Patience::Full };
        let replies = join_all(others.into_iter().map(|lease| self.await_earlier_writes(lease, &request)));
        replies
            .await
            .into_iter()
            .map(|role| role.unwrap_or(WriterRole::Rival))
            .fold(WriterRole::Appender, Ord::max)
    }

    /// A live program's writes that cannot be saved now are refused later, if they would undo a save.
    async fn await_earlier_writes(&self, lease: LeaseId, request: &SaveEarlier) -> Option<WriterRole> {
        if self.view.has_expired(lease) {
            return None;
        }
        scopeguard::defer!(_ = self.unreachable.borrow_mut().remove(&lease.node));
        loop {
            let reply = self.ask_for_earlier_writes(lease, request).await;
            // Only a manager that is still in touch with its shard may accuse anyone, or answer the asker.
            if reply.is_some() || self.view.has_expired(lease) || self.barrier().await.is_err() {
                return reply;
            }
            self.accuse(lease).await;
        }
    }

    /// One in quarantine need only hear of the asker, and a datagram may be all that reaches it.
    async fn ask_for_earlier_writes(&self, lease: LeaseId, request: &SaveEarlier) -> Option<WriterRole> {
        let is_sick = || self.view.map().ailment_of(lease.node).is_some_and(Ailment::is_of_link);
        let sick = self.view.map_changed().wait_until(is_sick);
        if let Either::Right((reply, _)) = select(pin!(sick), pin!(self.ask_writer(lease, request))).await {
            return reply;
        }
        let request = SaveEarlier { patience: Patience::None, ..request.clone() };
        let hail = pin!(self.view.rpc().hail(lease.node, &request));
        match select(hail, pin!(self.ask_writer(lease, &request))).await {
            Either::Left((None, asking)) => asking.await,
            Either::Left((reply, _)) | Either::Right((reply, _)) => reply,
        }
    }

    async fn await_killed_writer(&self, ino: Ino, lease: LeaseId) {
        self.ask_writer(lease, &SaveAbandoned(ino)).await;
    }

    /// A writer with a sick link may answer probes and nothing else. It then loses its lease, as it would for a recall.
    async fn ask_writer<R: Request>(&self, lease: LeaseId, request: &R) -> Option<R::Reply> {
        let evicted = async {
            self.host().sleep(SICK_HOLDER_TIME_MAX).await;
            self.evict_when_link_is_sick(lease).await
        };
        let ended = self.view.map_changed().wait_until(|| self.view.map().has_ended(lease));
        match select(pin!(self.ask_until_silent(lease, request)), select(pin!(ended), pin!(evicted))).await {
            Either::Left((reply, _)) => reply,
            Either::Right(_) => None,
        }
    }

    async fn ask_until_silent<R: Request>(&self, lease: LeaseId, request: &R) -> Option<R::Reply> {
        let limit = self.host().now() + SILENCE_TIME_MAX;
        loop {
            let reply = self.reach_within(SAVE_TIME_MAX, lease.node, request).await;
            if reply.is_some() || self.view.has_expired(lease) || self.host().now() >= limit {
                return reply;
            }
            self.host().sleep(RETRY_PAUSE).await;
        }
    }
}
