//! Who could have a young file open.
//!
//! Opens and closes cost the manager nothing, so any node that it has told of a file could. It remembers those for
//! the inodes born in its term. If one of them falls silent, the file must be kept for it, even once deleted.
//!
//! Where there would be no room to keep them all, it cuts down the list for large files. A node may look at one
//! without going on the list, but must ask before it opens it. A node that is on it is asked every second whether it
//! has the file open; by saying no, it promises to ask first from then on.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, KIB, NodeId};
use larkfs_host::Signal;
use larkfs_meta::{Attr, Kind, WhichOpen};

use crate::Manager;

const YOUNG_INODES_MAX: usize = 8192;
const TOLD_NODES_MAX: usize = 32;
/// Beside reading so much, one more round trip costs little.
const LARGE_BYTES_MIN: u64 = 256 * KIB as u64;
/// The least time from telling a node of a file until asking it. No node is asked more often.
const USE_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Openers {
    told: RefCell<BTreeMap<Ino, Vec<NodeId>>>,
    /// Those of them that are large, and whose list may yet be cut down.
    large: RefCell<BTreeSet<Ino>>,
    told_of_large: Signal,
    /// Being asked in this round, and not told again since it began.
    questioned: RefCell<BTreeSet<(NodeId, Ino)>>,
}

impl Openers {
    pub fn note_birth(&self, ino: Ino) {
        let mut told = self.told.borrow_mut();
        told.entry(ino).or_default();
        if told.len() > YOUNG_INODES_MAX
            && let Some((oldest, _)) = told.pop_first()
        {
            self.large.borrow_mut().remove(&oldest);
        }
    }

    pub fn forget(&self, ino: Ino) {
        self.told.borrow_mut().remove(&ino);
        self.large.borrow_mut().remove(&ino);
    }

    pub fn note_told(&self, &Attr { ino, stored_bytes, .. }: &Attr, node: NodeId) {
        self.questioned.borrow_mut().remove(&(node, ino));
        let mut told = self.told.borrow_mut();
        let Some(nodes) = told.get_mut(&ino) else { return };
        if !nodes.contains(&node) {
            nodes.push(node);
        }
        if nodes.len() > TOLD_NODES_MAX {
            drop(told);
            self.forget(ino);
        } else if stored_bytes >= LARGE_BYTES_MIN {
            self.large.borrow_mut().insert(ino);
            self.told_of_large.notify();
        }
    }

    /// True of every node if the file is old, or known too widely.
    pub fn may_include(&self, ino: Ino, node: NodeId) -> bool {
        self.told.borrow().get(&ino).is_none_or(|nodes| nodes.contains(&node))
    }

    fn begin_round(&self, is_up: impl Fn(NodeId) -> bool) {
        let (told, mut questioned) = (self.told.borrow(), self.questioned.borrow_mut());
        self.large.borrow_mut().retain(|&ino| {
            let nodes = told.get(&ino).into_iter().flatten().filter(|&&node| is_up(node));
            questioned.extend(nodes.clone().map(|&node| (node, ino)));
            nodes.count() > 0
        });
    }

    fn note_closed(&self, ino: Ino, node: NodeId) {
        if self.questioned.borrow().contains(&(node, ino))
            && let Some(nodes) = self.told.borrow_mut().get_mut(&ino)
        {
            nodes.retain(|&other| other != node);
        }
    }
}

impl Manager {
    /// Whether a node that is told of the file should have to ask before it opens it.
    pub(crate) fn must_ask_to_open(&self, attr: &Attr) -> bool {
        // An empty one is most likely being written.
        let is_large = attr.stored_bytes >= LARGE_BYTES_MIN || attr.kind == Kind::File && attr.size == 0;
        is_large && self.is_room_scarce() && self.openers.told.borrow().contains_key(&attr.ino)
    }

    fn is_room_scarce(&self) -> bool {
        let space = self.view.cluster_space();
        space.used_bytes > space.usable_bytes / 2
    }

    pub(crate) async fn question_openers(self: Rc<Self>) {
        let openers = &self.openers;
        loop {
            let is_due = || !openers.large.borrow().is_empty() && self.is_room_scarce();
            openers.told_of_large.wait_until(is_due).await;
            openers.begin_round(|node| self.view.map().holds_lease(node));
            self.host().sleep(USE_TIME).await;
            let mut by_node: BTreeMap<NodeId, Vec<Ino>> = BTreeMap::new();
            for &(node, ino) in openers.questioned.borrow().iter() {
                by_node.entry(node).or_default().push(ino);
            }
            join_all(by_node.into_iter().map(|(node, inos)| self.question(node, WhichOpen(inos)))).await;
            openers.questioned.take();
        }
    }

    async fn question(&self, node: NodeId, question: WhichOpen) {
        let Some(open) = self.reach(node, &question).await.map(BTreeSet::from_iter) else { return };
        for ino in question.0.into_iter().filter(|ino| !open.contains(ino)) {
            self.openers.note_closed(ino, node);
        }
    }
}
