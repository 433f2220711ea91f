//! Finding a shard's manager.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, OptionFuture, select};
use larkfs_base::{Backoff, Instant, Level, NodeId, ShardId, lease_times};
use larkfs_host::rpc::{self, CallError, Claim, Place, Request, Waits, Window};
use larkfs_map::View;
use rand::seq::IteratorRandom;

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
/// All the calls that wait long for one shard's manager share one check that it still is that.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Some changes of names wait for each other at their managers until one of them is sent anew. So no wait for a call in hand is
/// endless. Each is this much longer than the last, so that a crowd sends few copies.
const PATIENCE_GROWTH: u32 = 4;
const NOBODY: Redirect = Redirect::NotManager { hint: None };

/// Remembers who managed each shard last, which is only a hint.
pub struct Router {
    view: View,
    managers: Rc<RefCell<BTreeMap<ShardId, NodeId>>>,
    next_checks: RefCell<BTreeMap<ShardId, Instant>>,
    windows: RefCell<BTreeMap<ShardId, Rc<Window>>>,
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
    claim: Option<Claim>,
    standing: Standing,
    /// For the next request that stays in hand.
    patience: Duration,
}

/// An attempt's part in the shard's window. One that the manager holds waits for a third party, and says nothing of its load.
#[derive(Default)]
struct Standing {
    place: Cell<Option<Place>>,
    is_held: Cell<bool>,
}

/// A request that has been sent to a shard's manager, which may take long.
struct Sent<'a, F> {
    router: &'a Router,
    shard: ShardId,
    target: NodeId,
    standing: &'a Standing,
    is_current: F,
    given_up_at: Instant,
}

impl Router {
    pub fn new(view: &View) -> Router {
        let (managers, next_checks, windows) = Default::default();
        Router { view: view.clone(), managers, next_checks, windows }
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
            claim: None,
            standing: Standing::default(),
            patience: ANSWER_TIME_MAX,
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
            match search.attempt(&request, || true).await {
                Err(Redirect::NotManager { .. }) => {}
                settled => return settled,
            }
        }
    }
}

impl Search<'_> {
    /// For a request of which programs can make any number. Each attempt then waits for a place in the shard's [`Window`].
    pub fn set_claim(&mut self, claim: Option<Claim>) {
        let has_window =
            self.router.view.map().allows(Level(9)) && !larkfs_base::planted("windows-stay-open");
        self.claim = claim.filter(|_| has_window);
    }

    /// Sends `request(complaint)` once, to the likeliest node that has not just failed, after a pause
    /// if several have. It waits while the manager has the request in hand and that `is_current`, longer with each attempt.
    pub async fn attempt<R, T>(
        &mut self,
        request: impl Fn(bool) -> R,
        is_current: impl Fn() -> bool,
    ) -> Result<T, Redirect>
    where
        R: Request<Reply = Result<T, Redirect>>,
    {
        let view = &self.router.view;
        let new = || Rc::new(Window::new(view.host()));
        let window = self.router.windows.borrow_mut().entry(self.shard).or_insert_with(new).clone();
        let claim = self.claim.filter(|_| !self.standing.is_held.take());
        self.standing.place.take();
        self.standing.place.set(OptionFuture::from(claim.map(|claim| window.enter(R::METHOD, claim))).await);
        if self.attempts >= 2 {
            view.host().sleep(view.host().jitter(self.backoff.next_pause())).await;
        }
        let referral = self.referral.take();
        let target = referral.map(|(_, manager)| manager).or_else(|| self.guess());
        self.attempts += 1;
        let target = target.ok_or(NOBODY)?;

        if self.evidence.needs_ping() {
            let ping = Ping { shard: self.shard, complaint: self.complaint };
            let reply = self.send(target, referral, &ping, &is_current).await;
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
        let reply = self.send(target, referral, &request(self.complaint), &is_current).await;
        self.evidence.note_attempt(target, view.host().now() - began, reply.as_ref().err().copied());
        if view.host().now() - began >= self.patience {
            self.patience *= PATIENCE_GROWTH;
        }
        let has_place = self.standing.place.take().is_some();
        match reply {
            Ok(Err(Redirect::NotManager { .. })) => {}
            Ok(_) if has_place => window.note_answer(view.host().now() - began),
            Ok(_) => {}
            Err(_) if self.standing.is_held.get() => {}
            Err(_) => window.note_failure(),
        }
        // Waiting for a silent manager has been pause enough, and its successor may be ready at any moment.
        if reply.is_err() && view.host().now() - began >= SLOW_FAILURE {
            self.backoff.reset();
        }
        match reply {
            Err(CallError::Refused(rpc::Refusal::TooLong)) => {
                Err(self.give_up::<R>("it or its reply is too long"))
            }
            Err(CallError::Refused(rpc::Refusal::Overloaded)) => {
                self.router.managers.borrow_mut().insert(self.shard, target);
                Err(NOBODY)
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
        is_current: impl Fn() -> bool,
    ) -> Result<R::Reply, CallError> {
        let view = &self.router.view;
        let given_up_at = view.host().now() + self.patience;
        let call = pin!(async {
            match referral {
                // A manager that its replicas can reach and we cannot is called through one of them.
                Some((replica, manager)) if view.rpc().is_silent(manager) => {
                    view.rpc().call_via(replica, manager, request, ANSWER_TIME_MAX).await
                }
                _ if view.map().allows(Level(9)) && !larkfs_base::planted("late-calls-are-repeated") => {
                    let Search { router, shard, ref standing, .. } = *self;
                    let sent = Sent { router, shard, target, standing, is_current, given_up_at };
                    view.rpc().call_while_in_hand(target, request, ANSWER_TIME_MAX, &sent).await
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

impl<F: Fn() -> bool> Waits for Sent<'_, F> {
    /// A manager that has lost its replicas may not know it, and would keep the request for ever. So it is made to check, and
    /// another replica is asked who manages the shard.
    fn look_around(&self) {
        let Sent { router, shard, target, .. } = *self;
        let (view, managers, now) = (router.view.clone(), router.managers.clone(), router.view.host().now());
        if router.next_checks.borrow().get(&shard).is_some_and(|&next| now < next) {
            return;
        }
        router.next_checks.borrow_mut().insert(shard, now + CHECK_INTERVAL);
        view.rpc().cast_datagram(target, &Complaint(shard));
        let map = view.map();
        let replicas = map.shard(shard).into_iter().flat_map(|shard| &shard.replicas).map(|it| it.node);
        let others = replicas.filter(|&it| it != target && view.is_responsive(it));
        let Some(other) = view.host().random(|random| others.choose(random)) else { return };
        router.view.host().spawn(async move {
            let manager =
                match view.rpc().call(other, &Ping { shard, complaint: true }, ANSWER_TIME_MAX).await {
                    Ok(Ok(_)) => Some(other),
                    Ok(Err(Redirect::NotManager { hint })) => hint,
                    _ => None,
                };
            managers.borrow_mut().extend(manager.map(|it| (shard, it)));
        });
    }

    fn note_held(&self) {
        self.standing.place.take();
        self.standing.is_held.set(true);
    }

    fn goes_on(&self) -> bool {
        let known = self.router.managers.borrow().get(&self.shard).copied();
        known.is_none_or(|it| it == self.target)
            && self.router.view.is_responsive(self.target)
            && self.router.view.host().now() < self.given_up_at
            && (self.is_current)()
    }
}
