//! Finding a shard's manager.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_base::{Backoff, NodeId, ShardId, lease_times};
use larkfs_host::rpc::{self, CallError, Request};
use larkfs_map::View;

use crate::poison::{Advice, Evidence};
use crate::{Complaint, Ping, Redirect};

const ANSWER_TIME_MAX: Duration = lease_times::MANAGER_ANSWER_MAX;
/// A replica may name a quarantined manager for a moment more, and a call to that might wait out its whole limit. But
/// after these attempts, which take about two seconds, it leads because no other replica can.
const SICK_HINTS_IGNORED: u32 = 24;
const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(150);
/// An attempt that takes this long to fail starts the pauses over.
const SLOW_FAILURE: Duration = Duration::from_millis(50);
const NOBODY: Redirect = Redirect::NotManager { hint: None };

/// Remembers who managed each shard last, which is only a hint.
pub struct Router {
    view: View,
    managers: RefCell<BTreeMap<ShardId, NodeId>>,
}

/// One call's search for a manager.
pub struct Search<'a> {
    router: &'a Router,
    shard: ShardId,
    attempts: u32,
    backoff: Backoff,
    /// The last replica that answered, and whom it took for the manager.
    referral: Option<(NodeId, NodeId)>,
    complaint: bool,
    evidence: Evidence,
}

impl Router {
    pub fn new(view: &View) -> Router {
        Router { view: view.clone(), managers: RefCell::default() }
    }

    pub fn search(&self, shard: ShardId) -> Search<'_> {
        Search {
            router: self,
            shard,
            attempts: 0,
            backoff: Backoff::new(PAUSE_MIN, PAUSE_MAX),
            referral: None,
            complaint: false,
            evidence: Evidence::default(),
        }
    }

    /// Sends a request that is safe to repeat until the manager answers. It waits for as long as
    /// that takes, and fails only with [`Redirect::LeaseEnded`] or [`Redirect::Unanswerable`].
    pub async fn call<R, T>(&self, shard: ShardId, request: impl Fn(bool) -> R) -> Result<T, Redirect>
    where
        R: Request<Reply = Result<T, Redirect>>,
    {
        let mut search = self.search(shard);
        loop {
            match search.attempt(&request).await {
                Err(Redirect::NotManager { .. }) => {}
                settled => return settled,
            }
        }
    }
}

impl Search<'_> {
    /// Sends `request(complaint)` once, to the likeliest node that has not just failed, after a pause
    /// if several have.
    pub async fn attempt<R, T>(&mut self, request: impl Fn(bool) -> R) -> Result<T, Redirect>
    where
        R: Request<Reply = Result<T, Redirect>>,
    {
        let view = &self.router.view;
        if self.attempts >= 2 {
            view.host().sleep(view.host().jitter(self.backoff.next_pause())).await;
        }
        let referral = self.referral.take();
        let target = referral.map(|(_, manager)| manager).or_else(|| self.guess());
        self.attempts += 1;
        let target = target.ok_or(NOBODY)?;

        if self.evidence.needs_ping() {
            let reply =
                self.send(target, referral, &Ping { shard: self.shard, complaint: self.complaint }).await;
            let term = self.take_reply(target, reply)?;
            match self.evidence.note_ping(term) {
                Advice::Send => {}
                Advice::Pause(pause) => {
                    view.host().sleep(pause).await;
                    return Err(NOBODY);
                }
                Advice::GiveUp => return Err(self.give_up::<R>("each manager that got it has gone down")),
            }
        }
        let began = view.host().now();
        let reply = self.send(target, referral, &request(self.complaint)).await;
        self.evidence.note_attempt(target, view.host().now() - began, reply.as_ref().err().copied());
        // Waiting for a silent manager has been pause enough, and its successor may be ready at any moment.
        if reply.is_err() && view.host().now() - began >= SLOW_FAILURE {
            self.backoff.reset();
        }
        match reply {
            Err(CallError::Refused(rpc::Refusal::TooLong)) => {
                Err(self.give_up::<R>("it or its reply is too long"))
            }
            Err(_) if self.evidence.is_conclusive() => {
                self.distrust();
                Err(self.give_up::<R>("it has crashed two managers"))
            }
            reply => self.take_reply(target, reply),
        }
    }

    fn give_up<R: Request>(&self, why: &str) -> Redirect {
        tracing::error!(shard = %self.shard, method = ?R::METHOD, "giving up a request, because {why}");
        self.router.view.host().meters().add("router_requests_given_up", 1);
        Redirect::Unanswerable
    }

    async fn send<R: Request>(
        &self,
        target: NodeId,
        referral: Option<(NodeId, NodeId)>,
        request: &R,
    ) -> Result<R::Reply, CallError> {
        let view = &self.router.view;
        let call = pin!(async {
            match referral {
                // A manager that its replicas can reach and we cannot is called through one of them.
                Some((replica, manager)) if view.rpc().is_silent(manager) => {
                    view.rpc().call_via(replica, manager, request, ANSWER_TIME_MAX).await
                }
                _ => view.rpc().call(target, request, ANSWER_TIME_MAX).await,
            }
        });
        match select(call, pin!(view.rpc().until_probe_missed(target))).await {
            Either::Left((reply, _)) => reply,
            Either::Right(((), call)) => {
                self.complain_of(target);
                call.await
            }
        }
    }

    /// Learns from a reply where the next attempt should go.
    fn take_reply<T>(
        &mut self,
        target: NodeId,
        reply: Result<Result<T, Redirect>, CallError>,
    ) -> Result<T, Redirect> {
        match reply {
            Ok(Err(Redirect::NotManager { hint })) => {
                let is_stale = |hint| {
                    self.router.view.map().ailment_of(hint).is_some() && self.attempts < SICK_HINTS_IGNORED
                };
                self.referral =
                    hint.filter(|&hint| hint != target && !is_stale(hint)).map(|hint| (target, hint))
            }
            Ok(settled) => {
                self.router.managers.borrow_mut().insert(self.shard, target);
                return settled;
            }
            Err(_) => self.complaint = true,
        }
        self.router.managers.borrow_mut().remove(&self.shard);
        Err(NOBODY)
    }

    /// The last answer came from a manager that has been deposed, and may not know it.
    pub fn distrust(&mut self) {
        self.router.managers.borrow_mut().remove(&self.shard);
    }

    /// The replicas take as long to find a manager silent as we do, so they should not start only when we have.
    fn complain_of(&self, manager: NodeId) {
        let (view, map) = (&self.router.view, self.router.view.map());
        let mut replicas = map.shard(self.shard).into_iter().flat_map(|shard| &shard.replicas);
        if let Some(replica) = replicas.find(|it| it.node != manager && view.is_responsive(it.node)) {
            view.rpc().cast_datagram(replica.node, &Complaint(self.shard));
        }
    }

    fn guess(&mut self) -> Option<NodeId> {
        let view = &self.router.view;
        let known = self.router.managers.borrow().get(&self.shard).copied();
        if let Some(manager) = known.filter(|&manager| view.is_responsive(manager)) {
            return Some(manager);
        }
        let map = view.map();
        let Some(shard) = map.shard(self.shard) else {
            view.map_wanted().notify();
            return None;
        };
        // While a young shard moves, only its founders may know who manages it.
        let founders = if self.attempts as usize >= shard.replicas.len() { &shard.founders[..] } else { &[] };
        let all = shard.replicas.iter().chain(founders).map(|replica| replica.node);
        let mut candidates: Vec<NodeId> = all.clone().filter(|&node| view.is_responsive(node)).collect();
        if candidates.is_empty() {
            candidates.extend(all);
        }
        self.complaint |= self.attempts >= 2;
        candidates.get(self.attempts as usize % candidates.len().max(1)).copied()
    }
}
