//! Which nodes must hear that an inode has a new owner, or that a directory has been moved or removed.
//!
//! A kernel goes by owners and by the names of directories long after their tokens have gone. But it can know only what
//! its node was shown. So each node and its manager both keep a filter of the inodes that the shard has ever shown it.
//!
//! A manager knows only what it has shown in its own term. Until it has fetched a node's filter, it tells that node
//! everything. It fetches the filter when it first has something to tell.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_meta::{InodeFilter, ListShown, Token};

use crate::Manager;
use crate::tokens::Holders;

/// What one shard has shown to each node.
#[derive(Default)]
pub(crate) struct Audiences(RefCell<BTreeMap<NodeId, Shown>>);

/// What has been shown to one node.
#[derive(Default)]
struct Shown {
    inodes: InodeFilter,
    earlier_terms: EarlierTerms,
}

/// Whether a filter includes what earlier managers have shown.
#[derive(Default, Clone, Copy, PartialEq)]
enum EarlierTerms {
    #[default]
    Unknown,
    BeingFetched,
    Included,
}

impl Audiences {
    /// Must be called before the node can get the answer.
    pub fn note_shown(&self, node: NodeId, add: impl FnOnce(&mut InodeFilter)) {
        if !larkfs_base::planted("audience-stays-old") {
            add(&mut self.0.borrow_mut().entry(node).or_default().inodes);
        }
    }
}

impl Manager {
    /// Those on the roll who are taken to hold a token that is never granted.
    pub(crate) async fn audience(self: &Rc<Self>, token: Token, except: LeaseId) -> Holders {
        let roll = self.applied(|state| state.roll()).await;
        let audience = roll.filter(|&lease| lease != except && self.may_have_shown(lease.node, token.ino()));
        audience.map(|lease| (lease, vec![token.clone()])).collect()
    }

    pub(crate) fn may_have_shown(self: &Rc<Self>, node: NodeId, ino: Ino) -> bool {
        let mut audiences = self.audiences.0.borrow_mut();
        let shown = audiences.entry(node).or_default();
        if shown.earlier_terms == EarlierTerms::Unknown && self.view.map().holds_lease(node) {
            shown.earlier_terms = EarlierTerms::BeingFetched;
            self.spawn(self.clone().fetch_shown(node));
        }
        shown.earlier_terms != EarlierTerms::Included || shown.inodes.may_contain(ino)
    }

    async fn fetch_shown(self: Rc<Self>, node: NodeId) {
        // Until then, the node might still take an answer from an earlier manager.
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        let fetched = self.reach(node, &ListShown(self.shard)).await;
        let mut audiences = self.audiences.0.borrow_mut();
        let shown = audiences.entry(node).or_default();
        shown.earlier_terms = if fetched.is_some() { EarlierTerms::Included } else { EarlierTerms::Unknown };
        shown.inodes.add_all(&fetched.unwrap_or_default());
    }
}
