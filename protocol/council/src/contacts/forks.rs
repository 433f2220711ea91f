//! Keeping apart two histories of one cluster.
//!
//! Old disks that hold most of the seats of their time start by themselves, if nobody who knows better is up. Their
//! council has forgotten all that came later, and would tell the sound nodes that they are no members. So every hello
//! carries the caller's [lineage](larkfs_map::Lineage). Where two have forked, neither believes the other, and the side
//! that was rolled back stops. Until it has, neither hears the other: every message names the reign in which its sender got its lease.
//!
//! A cluster that was restored as a whole takes no notice of a later backup or drained disk, though. Once it works, it
//! *overrules* that disk, which is left behind as it is.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{Instant, NodeId};
use larkfs_host::rpc::Peer;
use larkfs_map::{ClusterMap, Kinship, Mark, Reign, View};

use super::{Contacts, HELLO_TIME_MAX};
use crate::calls::{Greeting, Hello};
use crate::impasse::Plight;
use crate::placement::without_duties;

const TOLD_AT_ONCE_MAX: usize = 64;
/// A node that must stop first answers the caller, who then tells the rest of its side.
const ANSWER_TIME: Duration = Duration::from_millis(100);
const ROLLED_BACK: &str = "its council was started from old disks, and a node with a later disk has come up";

impl Contacts {
    /// As it is on this node's disk.
    pub fn saved_map(&self) -> Rc<ClusterMap> {
        self.saved_map.borrow().clone()
    }

    pub fn set_saved_map(&self, map: Rc<ClusterMap>) {
        self.saved_map.replace(map);
    }

    /// The latest that this node has ever had.
    pub fn latest_map(&self) -> Rc<ClusterMap> {
        let saved = self.saved_map();
        self.view.get().map(View::map).filter(|map| map.version >= saved.version).unwrap_or(saved)
    }

    pub fn mark(&self) -> Mark {
        let map = self.latest_map();
        map.lineage.mark(map.version)
    }

    /// Has this node's messages name the reign of its latest lease. Later ones would not do: another history could not tell
    /// a reign that begins beyond its own last version from one that it has yet to hear of.
    pub fn declare_reign(&self) {
        self.rpc.set_reign(self.reign_of_lease(self.me.get()).map(Reign::id));
    }

    fn reign_of_lease(&self, node: NodeId) -> Option<Reign> {
        let map = self.latest_map();
        map.lineage.reign_at(map.members.get(&node)?.lease_epoch)
    }

    /// The sender is also sent a hello, so that whichever of the two was rolled back stops.
    pub(super) fn shut_out_forks(self: &Rc<Self>) {
        let (contacts, next_hello) = (Rc::downgrade(self), Cell::new(Instant::default()));
        self.rpc.shut_out_forks(move |from, reign| {
            let Some(contacts) = contacts.upgrade() else { return false };
            let (map, now) = (contacts.latest_map(), contacts.rpc.host().now());
            let is_fork = map.lineage.excludes(map.version, reign);
            if is_fork && now >= next_hello.get() {
                next_hello.set(now + ANSWER_TIME);
                contacts.rpc.cast_past_fence(Peer::Address(from), &contacts.hello());
            }
            is_fork
        });
    }

    /// Forgets the map and the council of a fork, so that any other is news.
    pub fn disown_past(&self) {
        self.saved_map.take();
        self.book.borrow_mut().council.version = 0;
    }

    /// For a node on a backup or a drained disk. It must call [`Contacts::settle_offer`] before it starts its replicas.
    pub fn offer_to_yield(&self) {
        self.may_yield.set(true);
    }

    pub fn may_yield(&self) -> bool {
        self.may_yield.get()
    }

    pub fn is_left_behind(&self) -> bool {
        self.left_behind.get().is_some()
    }

    /// For a node that is starting, and must wait for its operator instead.
    pub fn leave_behind(&self, plight: Plight) {
        self.left_behind.set(Some(plight));
    }

    /// Withdraws the offer. Returns why the node has been left behind, if it has.
    pub async fn settle_offer(&self) -> Option<Plight> {
        // The seats may have come within reach only since the last survey, in time to be asked for their stamps.
        if self.may_yield.get() && !self.is_left_behind() {
            self.survey().await;
        }
        self.may_yield.set(false);
        self.left_behind.take()
    }

    /// Whether this node's history has left another, which reached `last_reign`, and every member with duties has joined it since.
    /// A council that has started from a few old disks by accident lacks the machines that have the later ones.
    fn is_restored_whole(&self, own_kinship: Kinship, last_reign: Option<Reign>) -> bool {
        let map = self.latest_map();
        let restored_at = match own_kinship {
            Kinship::RolledBack { at } => Some(at),
            // Eras share no versions, so only clocks can tell. A wrong one leaves the backup waiting, as it is.
            Kinship::Superseded => last_reign
                .and_then(|last| map.lineage.reigns.iter().find(|own| own.began > last.began))
                .map(|own| own.from),
            _ => None,
        };
        restored_at.is_some_and(|at| {
            let absent = map.members.iter().filter(|(_, member)| member.lease_epoch < at);
            let absent: BTreeSet<_> = absent.map(|(&node, _)| node).collect();
            without_duties(&map, absent.clone()) == absent
        })
    }

    /// Whether a greeting is from a backup or a drained disk of a history that the whole cluster has left.
    pub(super) fn is_from_left_history(&self, greeting: &Greeting) -> bool {
        greeting.may_yield && self.is_restored_whole(greeting.kinship, greeting.last_reign)
    }

    /// Whether `node` answers, and has not run under a council that was rolled back to before this node's map. Nor is a
    /// copy believed against an original until it has started, since it may be of a history that has been left.
    pub async fn is_witness(&self, node: NodeId) -> bool {
        self.rpc.call(node, &self.hello(), HELLO_TIME_MAX).await.is_ok_and(|greeting| {
            !matches!(greeting.kinship, Kinship::OtherRolledBack { .. })
                && (!greeting.may_yield || self.may_yield.get())
        })
    }

    pub(super) fn hello(&self) -> Hello {
        let map = self.latest_map();
        Hello {
            council: self.council().version,
            map_version: map.version,
            lineage: map.lineage.clone(),
            may_yield: self.may_yield.get(),
        }
    }

    /// How the caller's map stands to this node's, and whether this node overrules it.
    pub(super) fn judge_caller(&self, from: SocketAddr, hello: &Hello) -> (Kinship, bool) {
        let map = self.latest_map();
        let version = if larkfs_base::planted("forks-are-believed") {
            hello.map_version.min(1)
        } else {
            hello.map_version
        };
        let kinship = hello.lineage.kinship(version, &map.lineage, map.version);
        let own_kinship = || map.lineage.kinship(map.version, &hello.lineage, hello.map_version);
        let is_left =
            hello.may_yield && self.is_restored_whole(own_kinship(), hello.lineage.reigns.last().copied());
        match kinship {
            _ if is_left || self.view.get().is_none() => {}
            Kinship::OtherRolledBack { .. } => {
                let host = self.rpc.host().clone();
                self.rpc.host().spawn(async move {
                    host.sleep(ANSWER_TIME).await;
                    host.machine().restart(ROLLED_BACK);
                });
            }
            // If it has started, it may shut the greeting out.
            Kinship::RolledBack { .. } => self.rpc.cast_past_fence(Peer::Address(from), &self.hello()),
            _ => {}
        }
        (kinship, is_left && self.has_lease())
    }

    /// A hello by datagram has no lineage. If it names a later council, this node's own may be a fork, which has no other
    /// reason to ask around while it works.
    pub(super) fn look_into(self: &Rc<Self>, hello: &Hello) {
        if hello.map_version == 0 && self.has_lease() && hello.council > self.council().version {
            let contacts = self.clone();
            self.rpc.host().spawn(async move { drop(contacts.survey().await) });
        }
    }

    /// A real chair can overwrite this node's replica of a forked council before any hello has passed. Its `map` would then
    /// hide the fork, and lead this node's old shards to the real replicas. Returns whether the node has stopped instead.
    pub fn stop_if_forked_from(&self, map: &ClusterMap) -> bool {
        let own = self.latest_map();
        let kinship = own.lineage.kinship(own.version, &map.lineage, map.version);
        let is_rolled_back = matches!(kinship, Kinship::RolledBack { .. });
        if is_rolled_back {
            self.stop_as_rolled_back();
        }
        is_rolled_back
    }

    pub fn stop_as_rolled_back(&self) {
        self.rpc.host().machine().restart(ROLLED_BACK);
    }

    /// Stops whichever side was rolled back. If that is this node's, and it has not started, returns where it forked.
    pub(super) async fn heed_forks(&self, greetings: impl Iterator<Item = &Greeting>) -> Option<u64> {
        let (mut rolled_back_at, mut is_other_running) = (None, false);
        let (mut is_overruled, mut is_own_side_at_work) = (false, false);
        for greeting in greetings {
            match greeting.kinship {
                _ if greeting.overrules => is_overruled = true,
                Kinship::RolledBack { at } => rolled_back_at = Some(at),
                Kinship::OtherRolledBack { .. } => is_other_running |= greeting.map_version > 0,
                Kinship::SameLine => is_own_side_at_work |= greeting.has_lease,
                Kinship::Superseded | Kinship::Estranged | Kinship::Rival { .. } => {}
            }
        }
        // If both sides work, the restored one is a trial of the backups.
        if is_overruled && self.may_yield.get() && !is_own_side_at_work {
            self.leave_behind(Plight::LaterDisk);
            return None;
        }
        if rolled_back_at.is_some() && self.view.get().is_some() {
            self.stop_as_rolled_back();
        }
        if is_other_running {
            tracing::warn!(
                "some nodes have started from old disks, as a cluster of their own; stopping them"
            );
            self.tell_everybody().await;
        }
        rolled_back_at
    }

    /// Their replicas would otherwise mix with this node's, once those have started.
    async fn tell_everybody(&self) {
        let (hello, addresses) = (&self.hello(), self.book().addresses.into_values());
        let tell = async |address| drop(self.rpc.call(Peer::Address(address), hello, HELLO_TIME_MAX).await);
        stream::iter(addresses).for_each_concurrent(TOLD_AT_ONCE_MAX, tell).await;
        self.rpc.host().sleep(ANSWER_TIME * 2).await;
    }
}
