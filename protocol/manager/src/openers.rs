//! Who could have a young file open.
//!
//! Opens and closes cost the manager nothing, so any node that it has told of a file could. It remembers those for
//! the inodes born in its term. If one of them falls silent, the file must be kept for it, even once deleted.
//!
//! Where there would be no room to keep them all, it cuts down the list for large files in two ways. A listing does
//! not let a node open them without asking. And a node that was told of one is soon asked whether it has it open;
//! by saying no, it promises to ask first from then on.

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
    /// To be asked in the next round.
    lately_told: RefCell<BTreeSet<(NodeId, Ino)>>,
    told_more: Signal,
    /// Being asked in this one, and not told again since it began.
    questioned: RefCell<BTreeSet<(NodeId, Ino)>>,
}

impl Openers {
    pub fn note_birth(&self, ino: Ino) {
        let mut told = self.told.borrow_mut();
        told.entry(ino).or_default();
        if told.len() > YOUNG_INODES_MAX {
            told.pop_first();
        }
    }

    pub fn note_death(&self, ino: Ino) {
        self.told.borrow_mut().remove(&ino);
    }

    pub fn may_include(&self, ino: Ino, node: NodeId) -> bool {
        self.lists(ino, node) != Some(false)
    }

    /// `None` if the file is old, or known too widely.
    fn lists(&self, ino: Ino, node: NodeId) -> Option<bool> {
        self.told.borrow().get(&ino).map(|nodes| nodes.contains(&node))
    }

    fn add(&self, ino: Ino, node: NodeId) {
        self.questioned.borrow_mut().remove(&(node, ino));
        let mut told = self.told.borrow_mut();
        match told.get_mut(&ino) {
            Some(nodes) if nodes.contains(&node) => {}
            Some(nodes) if nodes.len() < TOLD_NODES_MAX => nodes.push(node),
            Some(_) => drop(told.remove(&ino)),
            None => {}
        }
    }

    fn ask_soon(&self, ino: Ino, node: NodeId) {
        if self.lists(ino, node) == Some(true) {
            self.lately_told.borrow_mut().insert((node, ino));
            self.told_more.notify();
        }
    }
}

impl Manager {
    pub(crate) fn note_told(&self, attr: &Attr, node: NodeId) {
        self.openers.add(attr.ino, node);
        if self.takes_scarce_room(attr) {
            self.openers.ask_soon(attr.ino, node);
        }
    }

    /// Whether a node that only sees the file in a listing should have to ask before it opens it.
    pub(crate) fn must_ask_to_open(&self, attr: &Attr, node: NodeId) -> bool {
        // An empty one is most likely being written.
        let is_costly = self.takes_scarce_room(attr)
            || attr.kind == Kind::File && attr.size == 0 && self.is_room_scarce();
        is_costly && !self.openers.may_include(attr.ino, node)
    }

    fn takes_scarce_room(&self, attr: &Attr) -> bool {
        attr.stored_bytes >= LARGE_BYTES_MIN && self.is_room_scarce()
    }

    fn is_room_scarce(&self) -> bool {
        let space = self.view.cluster_space();
        space.used_bytes > space.usable_bytes / 2
    }

    pub(crate) async fn question_openers(self: Rc<Self>) {
        let Openers { lately_told, told_more, questioned, .. } = &self.openers;
        loop {
            told_more.wait_until(|| !lately_told.borrow().is_empty()).await;
            questioned.replace(lately_told.take());
            self.host().sleep(USE_TIME).await;
            let mut by_node: BTreeMap<NodeId, Vec<Ino>> = BTreeMap::new();
            for &(node, ino) in questioned.borrow().iter().filter(|it| self.view.map().is_up(it.0)) {
                by_node.entry(node).or_default().push(ino);
            }
            join_all(by_node.into_iter().map(|(node, inos)| self.question(node, WhichOpen(inos)))).await;
        }
    }

    async fn question(&self, node: NodeId, question: WhichOpen) {
        let openers = &self.openers;
        let open = self.reach(node, &question).await.map(BTreeSet::from_iter);
        for ino in question.0 {
            if open.as_ref().is_none_or(|open| open.contains(&ino)) {
                openers.ask_soon(ino, node);
            } else if openers.questioned.borrow().contains(&(node, ino))
                && let Some(nodes) = openers.told.borrow_mut().get_mut(&ino)
            {
                nodes.retain(|&other| other != node);
            }
        }
    }
}
