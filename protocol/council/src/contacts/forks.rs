//! Keeping apart two histories of one cluster.
//!
//! Old disks that hold most of the seats of their time start by themselves, if nobody who knows better is up. Their
//! council has forgotten all that came later, and would tell the sound nodes that they are no members. So every hello
//! carries the caller's [lineage](larkfs_map::Lineage). Where two have forked, neither believes the other, and the side
//! that was rolled back stops.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_host::rpc::Peer;
use larkfs_map::{ClusterMap, Kinship, Mark, View};

use super::{Contacts, HELLO_TIME_MAX};
use crate::calls::{Greeting, Hello};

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

    /// Forgets the map and the council of a fork, so that any other is news.
    pub fn disown_past(&self) {
        self.saved_map.take();
        self.book.borrow_mut().council.version = 0;
    }

    pub(super) fn hello(&self) -> Hello {
        let map = self.latest_map();
        Hello { council: self.council().version, map_version: map.version, lineage: map.lineage.clone() }
    }

    /// How the caller's map stands to this node's.
    pub(super) fn judge_caller(&self, hello: &Hello) -> Kinship {
        let map = self.latest_map();
        let kinship = hello.lineage.kinship(hello.map_version, &map.lineage, map.version);
        if matches!(kinship, Kinship::OtherRolledBack { .. }) && self.view.get().is_some() {
            let host = self.rpc.host().clone();
            self.rpc.host().spawn(async move {
                host.sleep(ANSWER_TIME).await;
                host.machine().halt(ROLLED_BACK);
            });
        }
        kinship
    }

    /// Stops whichever side was rolled back. If that is this node's, and it has not started, returns where it forked.
    pub(super) async fn heed_forks(&self, greetings: impl Iterator<Item = &Greeting>) -> Option<u64> {
        let (mut rolled_back_at, mut is_other_running) = (None, false);
        for greeting in greetings {
            match greeting.kinship {
                Kinship::RolledBack { at } => rolled_back_at = Some(at),
                Kinship::OtherRolledBack { .. } => is_other_running |= greeting.map_version > 0,
                Kinship::SameLine | Kinship::Superseded | Kinship::Estranged | Kinship::Rival { .. } => {}
            }
        }
        if rolled_back_at.is_some() && self.view.get().is_some() {
            self.rpc.host().machine().halt(ROLLED_BACK);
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
