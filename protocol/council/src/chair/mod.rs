//! The council's leader, for one Raft term.
//!
//! Everything that it decides goes into one draft, and one task commits the draft whenever the last commit
//! is through. So a thousand nodes that join together share a few commits.

mod admission;
mod endings;
mod forgetting;
mod holds;
mod laggards;
mod leavers;
mod losses;
mod petitions;
mod planning;
mod quarantine;
mod retreat;
mod roles;
mod schedule;
mod snapshots;
mod stand_ins;
mod turns;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{Instant, NodeId};
use larkfs_host::Signal;
use larkfs_host::rpc::{Caller, Request};
use larkfs_map::{Edit, Reign, Ruling};
use larkfs_replica::{Batch, Leader, RaftGroup};
use rand::Rng;

use self::forgetting::Inquiry;
pub use self::losses::reported_verification;
use self::planning::Plans;
pub use self::quarantine::History;
pub use self::roles::LongAbsences;
use self::turns::Turns;
use crate::Health;
use crate::calls::{Admission, AreShardsSafe, AskHealth, Enrol, GiveBack};
use crate::ledger::Draft;
use crate::membership::Local;

pub struct Chair {
    local: Rc<Local>,
    leader: Leader,
    draft: RefCell<Draft>,
    commits_wanted: Cell<u64>,
    commits_begun: Cell<u64>,
    commits_done: Cell<u64>,
    commit_wanted: Signal,
    commit_done: Signal,
    /// A lease has expired or ended, or a node is quarantined, which every node should hear of now.
    news: Signal,
    /// The epochs of leases whose nodes have asked for another from a new address.
    contested: RefCell<BTreeMap<NodeId, u64>>,
    /// When each node last asked for its lease to be confirmed. What was said against the node before then is void.
    confirmed_at: RefCell<BTreeMap<NodeId, Instant>>,
    plans: RefCell<Plans>,
    holds: RefCell<holds::Holds>,
    turns: RefCell<Turns>,
    inquiry: RefCell<Inquiry>,
    health: RefCell<Option<(Instant, u64, Health)>>,
}

impl Chair {
    /// Takes the chair whenever this node leads the council, and answers for it.
    pub fn stand_by(local: &Rc<Local>) {
        let weak = Rc::downgrade(local);
        local.replicas.on_leadership(move |leader| {
            if let Some(local) = weak.upgrade().filter(|_| leader.group() == RaftGroup::Council) {
                local.host().spawn(Chair::preside(local.clone(), leader));
            }
        });
        serve(local, || Admission::NotChair, |chair, caller, request: Enrol| chair.admit(caller, request));
        serve(local, || None, |chair, _, order| chair.fulfil(order));
        snapshots::answer_announcements(&local.view);
        serve(local, || None, |chair, _, GiveBack(lease)| chair.take_back(lease));
        serve(local, || Ruling::NotLeader, |chair, caller, petition| chair.rule_on(caller.node, petition));
        serve(local, || Ruling::NotLeader, |chair, _, dated| chair.rule_on_dated(dated));
        serve(
            local,
            || None,
            |chair, _, AreShardsSafe { since }| std::future::ready(Some(Some(chair.are_shards_safe(since)))),
        );
        let local_too = local.clone();
        local
            .view
            .rpc()
            .serve(move |_, AskHealth| std::future::ready(local_too.chair().map(|chair| chair.health())));
    }

    async fn preside(local: Rc<Local>, leader: Leader) {
        let host = local.host();
        let loaded = leader.read(|applied, _| Draft::load(applied)).await;
        if leader.is_deposed() {
            return;
        }
        let mut draft = match loaded {
            Ok(draft) => draft,
            Err(error) => return host.machine().halt(&format!("the council's state is unreadable: {error}")),
        };
        // Either this node has been deposed already, or its council is of old disks. Only in the second case can it commit.
        if local.atlas.version() > draft.map().version {
            if leader.propose(Batch::default()).await.is_ok() {
                local.contacts.stop_as_rolled_back();
            }
            return;
        }
        local.atlas.adopt(draft.map().clone());
        let (from, tag) = (draft.next_version(), host.random(|random| random.random()));
        draft.edit(Edit::Reign(Reign { from, began: host.wall_clock(), tag }));
        // The council has been down. Nothing tells a power cut from snapshots of different ages that were put back.
        if local.restarted_at.is_some() && local.view.lease().is_none() {
            losses::doubt_everything(&mut draft);
        }
        let chair = Rc::new(Chair {
            local: local.clone(),
            leader: leader.clone(),
            plans: Plans::new(draft.map(), host.now()).into(),
            holds: holds::Holds::inherit(&draft.map().catalog.head, host.now()).into(),
            draft: draft.into(),
            commits_wanted: Cell::new(0),
            commits_begun: Cell::new(0),
            commits_done: Cell::new(0),
            commit_wanted: Signal::default(),
            commit_done: Signal::default(),
            news: Signal::default(),
            contested: RefCell::default(),
            confirmed_at: RefCell::default(),
            turns: RefCell::default(),
            inquiry: RefCell::default(),
            health: RefCell::default(),
        });
        local.chair.replace(Rc::downgrade(&chair));
        local.contacts.set_chair(local.view.me());
        host.meters().add("council_chairs_taken", 1);
        tracing::debug!(term = leader.term(), "took the council's chair");
        let _duties = [
            host.spawn_scoped(chair.clone().commit_drafts()),
            host.spawn_scoped(chair.clone().watch_leases()),
            host.spawn_scoped(chair.clone().spread_news()),
            host.spawn_scoped(chair.clone().complete_successions()),
            host.spawn_scoped(chair.clone().plan()),
            host.spawn_scoped(chair.clone().follow_schedule()),
            host.spawn_scoped(chair.clone().make_room()),
            host.spawn_scoped(local.contacts.clone().seek_rivals()),
            host.spawn_scoped(chair.clone().review_quarantines()),
        ];
        leader.deposed().await;
        chair.commit_done.notify();
    }

    pub fn is_deposed(&self) -> bool {
        self.leader.is_deposed()
    }

    /// Returns once all that is in the draft now is committed, which also proves that this node was the
    /// chair after the call. `None` leaves both in doubt.
    async fn commit(&self) -> Option<()> {
        let mine = self.commits_begun.get() + 1;
        self.commits_wanted.set(mine);
        self.commit_wanted.notify();
        self.commit_done.wait_until(|| self.commits_done.get() >= mine || self.is_deposed()).await;
        (self.commits_done.get() >= mine).then_some(())
    }

    async fn commit_drafts(self: Rc<Self>) {
        loop {
            self.commit_wanted.wait_until(|| self.commits_wanted.get() > self.commits_begun.get()).await;
            self.commits_begun.update(|begun| begun + 1);
            let batch = self.draft.borrow_mut().take_batch();
            if self.leader.propose(batch).await.is_err() {
                return;
            }
            self.local.host().meters().add("council_commits", 1);
            self.commits_done.set(self.commits_begun.get());
            self.commit_done.notify();
        }
    }
}

/// Serves a call that only the chair can answer. `otherwise` is the reply of any other node.
fn serve<R: Request, F: Future<Output = Option<R::Reply>> + 'static>(
    local: &Rc<Local>,
    otherwise: fn() -> R::Reply,
    handler: impl Fn(Rc<Chair>, Caller, R) -> F + 'static,
) {
    let server = local.clone();
    local.view.rpc().serve(move |caller, request| {
        let handling = server.chair().map(|chair| handler(chair, caller, request));
        async move {
            match handling {
                Some(handling) => handling.await.unwrap_or_else(otherwise),
                None => otherwise(),
            }
        }
    });
}
