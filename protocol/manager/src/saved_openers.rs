//! Open lists that must outlive their manager.
//!
//! A new manager rebuilds the open lists by asking the nodes. There are two kinds of node that it could not ask: one
//! that is down already, and the old manager's own, if that has died. On crowded disks, the lists of those nodes are
//! saved in the shard's records. No other open costs a replicated write. Nor does one on the manager's own node, as
//! long as the shard is so small that all of it could be kept. A larger shard that is handed to another manager takes
//! every list with it, because any node may die before the new manager has asked it.
//!
//! **A saved list is never shorter than the truth.** Before a node hears that it may open a file which its saved list
//! lacks, the file is added to that list, or the whole list is deleted.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use larkfs_base::{Ino, Instant, NodeId};
use larkfs_meta::Redirect;
use larkfs_shard::Draft;

use crate::Manager;

/// A longer list is not saved, since one entry of the log must be able to write or delete all of it.
const SAVED_FILES_MAX: usize = 16_384;

/// The saved lists of one shard, as they will be once all that is proposed has been applied.
#[derive(Default)]
pub(crate) struct SavedOpeners {
    lists: RefCell<BTreeMap<NodeId, BTreeSet<Ino>>>,
    /// For each node, the changes to its saved list that are not yet applied.
    writes_in_flight: RefCell<BTreeMap<NodeId, usize>>,
    /// What the shard's files take of the cluster's disks, as of the cleaner's last survey.
    segment_bytes: Cell<u64>,
    /// Until then, the shard may be handed over at any moment.
    moving_until: Cell<Instant>,
}

impl SavedOpeners {
    pub fn recover(&self, lists: BTreeMap<NodeId, BTreeSet<Ino>>) {
        self.lists.replace(lists);
    }

    pub fn has_list(&self, node: NodeId) -> bool {
        self.lists.borrow().contains_key(&node)
    }

    /// Whether the node could be given the right to open the file with no write.
    pub fn permits(&self, node: NodeId, ino: Ino) -> bool {
        self.lists.borrow().get(&node).is_none_or(|files| files.contains(&ino))
    }

    /// Lets the entry that makes a file also put the file on its creator's saved list.
    pub fn draft_creation(&self, draft: &mut Draft<'_>, creator: NodeId) -> Option<Ino> {
        let has_room = |files: &BTreeSet<Ino>| files.len() < SAVED_FILES_MAX;
        let ino = draft.effects().born.filter(|_| self.lists.borrow().get(&creator).is_some_and(has_room))?;
        draft.change_open_list(creator, None, Some(&BTreeSet::from([ino])));
        Some(ino)
    }

    /// At the instant at which that entry is proposed.
    pub fn note_creation(&self, creator: NodeId, ino: Option<Ino>) {
        self.lists.borrow_mut().get_mut(&creator).into_iter().for_each(|files| files.extend(ino));
    }
}

impl Manager {
    /// Tells the manager what the live bytes of its shard's segments take of the cluster's disks.
    pub fn note_segment_bytes(&self, bytes: u64) {
        self.saved_openers.segment_bytes.set(bytes);
    }

    /// Returns once the node may hear that `files` are on its open list.
    pub(crate) async fn keep_saved_list_true(&self, node: NodeId, files: &[Ino]) -> Result<(), Redirect> {
        let saved = &self.saved_openers;
        let is_true = files.iter().all(|&ino| saved.permits(node, ino));
        if files.is_empty() || is_true && !saved.writes_in_flight.borrow().contains_key(&node) {
            return Ok(());
        }
        self.host().meters().add("manager_open_list_waits", 1);
        self.save_list(node).await
    }

    /// Starts to save the lists that should be saved and are not.
    pub(crate) fn save_lists_at_risk(self: &Rc<Self>) {
        for node in self.unsaved_lists_at_risk() {
            let manager = self.clone();
            self.spawn(async move { manager.save_list(node).await });
        }
    }

    /// The same before the shard is handed to another manager, but it waits for them. They are kept for `span` more.
    pub(crate) async fn save_lists_before_moving(&self, span: Duration) -> Result<(), Redirect> {
        self.saved_openers.moving_until.set(Instant(u64::MAX));
        try_join_all(self.unsaved_lists_at_risk().into_iter().map(|node| self.save_list(node))).await?;
        self.saved_openers.moving_until.set(self.host().now() + span);
        Ok(())
    }

    /// After the list in memory has been refreshed.
    pub(crate) fn shorten_saved_list(self: &Rc<Self>, node: NodeId) {
        let lists = self.saved_openers.lists.borrow();
        if lists.get(&node).is_some_and(|saved| Some(saved) != self.list_to_save(node).as_ref()) {
            let manager = self.clone();
            self.spawn(async move { manager.save_list(node).await });
        }
    }

    fn unsaved_lists_at_risk(&self) -> Vec<NodeId> {
        let mut nodes = self.openers.nodes();
        nodes.retain(|&node| !self.saved_openers.has_list(node) && self.list_to_save(node).is_some());
        nodes
    }

    /// What the node's saved list should be, if it should have one.
    fn list_to_save(&self, node: NodeId) -> Option<BTreeSet<Ino>> {
        let budget_bytes = self.dead_node_budget_bytes()?;
        let is_large = self.disk_bytes() > budget_bytes / u64::from(self.view.report().shards_managed.max(1));
        let is_moving = self.host().now() < self.saved_openers.moving_until.get();
        let is_at_risk = match node == self.view.me() {
            true => is_large,
            false => !self.view.map().holds_lease(node) || is_large && is_moving,
        };
        is_at_risk.then(|| self.openers.complete_list(node))?.filter(|files| files.len() <= SAVED_FILES_MAX)
    }

    /// Roughly what the shard's files take of the cluster's disks.
    fn disk_bytes(&self) -> u64 {
        self.saved_openers.segment_bytes.get()
            + self.leader.stored_bytes() * self.leader.voters().len() as u64
    }

    /// Makes the node's saved list what it should be, or deletes it.
    async fn save_list(&self, node: NodeId) -> Result<(), Redirect> {
        let saved = &self.saved_openers;
        *saved.writes_in_flight.borrow_mut().entry(node).or_default() += 1;
        let plan = |draft: &mut Draft<'_>| {
            let new = self.list_to_save(node);
            draft.change_open_list(node, saved.lists.borrow().get(&node), new.as_ref());
            new
        };
        let proposed = |new: &Option<BTreeSet<Ino>>| match new {
            Some(files) => drop(saved.lists.borrow_mut().insert(node, files.clone())),
            None => drop(saved.lists.borrow_mut().remove(&node)),
        };
        self.record_then(plan, proposed).await?;
        saved.writes_in_flight.borrow_mut().retain(|&other, writes| {
            *writes -= usize::from(other == node);
            *writes > 0
        });
        Ok(())
    }
}
