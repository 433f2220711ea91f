//! Which files each node may have open.
//!
//! A deleted file must be kept for a node that has it open, and a node that has died cannot be asked. So the manager
//! keeps an *open list* for each node, which is never shorter than the truth. A file goes on the list when the node
//! is told of it, because the node can then open the file without a call.
//!
//! All that is on a dead node's list keeps its space. On crowded disks each list therefore has a small share of the
//! free space as its budget. Beyond the budget, a node is told of a file without the file going on its list, and
//! must ask before it opens that file. A list that such opens have taken over the budget is refreshed: the node says
//! what it really has open, and gives up its right to open anything else without asking.
//!
//! The lists are in memory, because a new manager can ask the nodes again. `saved_openers` covers the nodes that
//! it could not ask.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use larkfs_base::{Ino, Instant, KIB, NodeId};
use larkfs_host::Signal;
use larkfs_meta::{Attr, Kind, ListOpen};
use larkfs_shard::{Enrolment, Presence};

use crate::Manager;

/// The lists of a shard share this many entries, within the two bounds below.
const LISTED_FILES_MAX: usize = 131_072;
const FILES_PER_LIST_MIN: usize = 256;
const FILES_PER_LIST_MAX: usize = 4096;
/// What a file's inode and name take on all replicas.
const FILE_OVERHEAD_BYTES: u64 = KIB as u64;
/// Stands for the size of a file that has not been looked up. It is over any budget.
const UNKNOWN_BYTES: u64 = 1 << 40;
/// One node's lists in all shards together may hold this fraction of the free space. Mirroring can triple it.
const FREE_SPACE_DIVISOR: u64 = 16;
/// Below this share of live data, all of it can be kept beside its replacement, even with one node in five dead.
const CROWDED_FROM_PERCENT: u64 = 40;
const ATTRS_PER_READ_MAX: usize = 512;
/// The least time between two refreshes of a list.
const REFRESH_GAP: Duration = Duration::from_millis(100);
/// How often a list that stays over its budget is refreshed, if nothing is added to it.
const REFRESH_PERIOD: Duration = Duration::from_secs(1);

/// The open lists of one shard.
#[derive(Default)]
pub(crate) struct Openers {
    /// A node that has no list has nothing open.
    lists: RefCell<BTreeMap<NodeId, OpenList>>,
    last_mark: Cell<Mark>,
    over_budget: Signal,
}

/// Orders additions to the lists and questions to the nodes. An answer says nothing of a later addition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

/// The files that one node may have open.
#[derive(Default)]
struct OpenList {
    files: BTreeMap<Ino, Listed>,
    /// Of all `files`.
    bytes: u64,
    /// The node may also have any file open whose number is below this.
    unlisted_below: Ino,
    is_refreshing: bool,
    next_refresh: Instant,
}

/// One file on a list.
#[derive(Clone, Copy)]
struct Listed {
    bytes: u64,
    added: Mark,
}

/// How much one list may hold.
#[derive(Clone, Copy)]
struct Allowance {
    files: usize,
    /// `None` while the disks have room for all that a list could hold.
    bytes: Option<u64>,
}

fn weigh(attr: &Attr) -> u64 {
    attr.stored_bytes.saturating_add(FILE_OVERHEAD_BYTES).min(UNKNOWN_BYTES - 1)
}

impl OpenList {
    fn insert(&mut self, ino: Ino, listed: Listed) {
        self.remove(ino);
        self.bytes = self.bytes.saturating_add(listed.bytes);
        self.files.insert(ino, listed);
    }

    fn remove(&mut self, ino: Ino) {
        self.bytes = self.bytes.saturating_sub(self.files.remove(&ino).map_or(0, |listed| listed.bytes));
    }

    fn is_complete(&self) -> bool {
        self.unlisted_below == Ino::default()
    }

    fn is_over(&self, allowance: Allowance) -> bool {
        allowance.bytes.is_some_and(|bytes_max| {
            !self.is_complete() || self.bytes > bytes_max || self.files.len() > allowance.files
        })
    }

    /// Frees the memory of the entries, at the price of counting every older file as open.
    fn summarise(&mut self) {
        if let Some((last, _)) = std::mem::take(&mut self.files).pop_last() {
            (self.unlisted_below, self.bytes) = (self.unlisted_below.max(Ino(last.0 + 1)), 0);
        }
    }
}

impl Openers {
    /// At the start of a term, a node may have any file open, unless its list was saved.
    pub fn recover(&self, enrolments: &[Enrolment], next_ino: Ino, saved: &BTreeMap<NodeId, BTreeSet<Ino>>) {
        let mut lists = self.lists.borrow_mut();
        for enrolment in enrolments.iter().filter(|it| it.presence != Presence::Left) {
            lists.insert(enrolment.lease.node, OpenList { unlisted_below: next_ino, ..OpenList::default() });
        }
        for (&node, files) in saved {
            let mut list = OpenList::default();
            files.iter().for_each(|&ino| list.insert(ino, Listed { bytes: UNKNOWN_BYTES, added: Mark(0) }));
            lists.insert(node, list);
        }
    }

    /// An empty list is worth saving too, or the next manager would take the node to have every file open.
    pub fn note_enrolled(&self, node: NodeId) {
        self.lists.borrow_mut().entry(node).or_default();
    }

    pub fn next_mark(&self) -> Mark {
        self.last_mark.update(|Mark(count)| Mark(count + 1));
        self.last_mark.get()
    }

    /// A file counts for its present size on every list that has it.
    pub fn note_size(&self, attr: &Attr) {
        for list in self.lists.borrow_mut().values_mut() {
            if let Some(&listed) = list.files.get(&attr.ino) {
                list.insert(attr.ino, Listed { bytes: weigh(attr), ..listed });
            }
        }
    }

    /// The node has said that it does not have these files open, and it must ask before it opens them.
    pub fn note_closed(&self, node: NodeId, closed: impl Iterator<Item = Ino>, asked: Mark) {
        if let Some(list) = self.lists.borrow_mut().get_mut(&node) {
            for ino in closed {
                if list.files.get(&ino).is_some_and(|listed| listed.added < asked) {
                    list.remove(ino);
                }
            }
        }
    }

    /// Those of `files` that the node may have open.
    pub fn among(&self, node: NodeId, files: &BTreeSet<Ino>) -> BTreeSet<Ino> {
        let lists = self.lists.borrow();
        let Some(list) = lists.get(&node) else { return BTreeSet::new() };
        let listed = list.files.keys().filter(|ino| files.contains(ino));
        files.range(..list.unlisted_below).chain(listed).copied().collect()
    }

    /// All that the node may have open, if that is known file by file.
    pub fn complete_list(&self, node: NodeId) -> Option<BTreeSet<Ino>> {
        let lists = self.lists.borrow();
        let Some(list) = lists.get(&node) else { return Some(BTreeSet::new()) };
        list.is_complete().then(|| list.files.keys().copied().collect())
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.lists.borrow().keys().copied().collect()
    }

    fn has_size_of(&self, node: NodeId, ino: Ino) -> bool {
        let lists = self.lists.borrow();
        lists.get(&node).and_then(|list| list.files.get(&ino)).is_some_and(|it| it.bytes < UNKNOWN_BYTES)
    }
}

impl Manager {
    /// Puts a file on the list of a node that is opening it. Before the node hears of that, call
    /// [`Manager::keep_saved_list_true`].
    pub(crate) fn list_as_open(&self, node: NodeId, attr: &Attr) {
        if attr.nlink > 0 {
            self.orphans.note_open(attr.ino);
        }
        let (allowance, added) = (self.allowance(), self.openers.next_mark());
        let mut lists = self.openers.lists.borrow_mut();
        let list = lists.entry(node).or_default();
        list.insert(attr.ino, Listed { bytes: weigh(attr), added });
        list.next_refresh = Instant::default();
        if list.is_over(allowance) {
            self.openers.over_budget.notify();
        } else if list.files.len() > allowance.files && !list.is_refreshing {
            list.summarise();
        }
    }

    /// Whether a node that is only looking at a file may as well have the right to open it.
    pub(crate) fn has_room_on_list(&self, node: NodeId, attr: &Attr) -> bool {
        let (allowance, lists) = (self.allowance(), self.openers.lists.borrow());
        let Some(bytes_max) = allowance.bytes else { return true };
        let (files, bytes) = lists.get(&node).map_or((0, 0), |list| (list.files.len(), list.bytes));
        files < allowance.files && bytes.saturating_add(weigh(attr)) <= bytes_max
    }

    /// The disk space that may be kept for one dead node, or `None` while there is room for all of it.
    pub(crate) fn dead_node_budget_bytes(&self) -> Option<u64> {
        let (usable_bytes, live_bytes) =
            (self.view.cluster_space().fillable_bytes(), self.view.cluster_live_bytes());
        (live_bytes > usable_bytes / 100 * CROWDED_FROM_PERCENT)
            .then(|| usable_bytes.saturating_sub(live_bytes) / FREE_SPACE_DIVISOR)
    }

    fn allowance(&self) -> Allowance {
        let share = LISTED_FILES_MAX / self.openers.lists.borrow().len().max(1);
        Allowance {
            files: share.clamp(FILES_PER_LIST_MIN.min(FILES_PER_LIST_MAX), FILES_PER_LIST_MAX),
            bytes: self.dead_node_budget_bytes().map(|all| all / self.view.map().shards.len().max(1) as u64),
        }
    }

    /// Refreshes the lists that are over their budgets, for as long as the term lasts.
    pub(crate) async fn keep_lists_short(self: Rc<Self>) {
        // Until then, a node might still take the right to open a file from an earlier manager.
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        loop {
            // News of the cluster's free space comes with each renewal of this node's lease.
            let news = select(self.openers.over_budget.notified(), self.view.lease_changed().notified());
            if self.dead_node_budget_bytes().is_some() {
                for node in self.begin_due_refreshes() {
                    self.spawn(self.clone().refresh_list(node));
                }
                self.save_lists_at_risk();
                self.host().sleep(REFRESH_GAP).await;
            }
            news.await;
        }
    }

    fn begin_due_refreshes(&self) -> Vec<NodeId> {
        let (allowance, now, map) = (self.allowance(), self.host().now(), self.view.map());
        let mut lists = self.openers.lists.borrow_mut();
        let due = lists.iter_mut().filter(|(node, list)| {
            list.is_over(allowance)
                && !list.is_refreshing
                && now >= list.next_refresh
                && map.holds_lease(**node)
        });
        let begin = |(&node, list): (&NodeId, &mut OpenList)| {
            (list.is_refreshing, list.next_refresh) = (true, now + REFRESH_PERIOD);
            node
        };
        due.map(begin).collect()
    }

    async fn refresh_list(self: Rc<Self>, node: NodeId) {
        let asked = self.openers.next_mark();
        if let Some(open) = self.reach(node, &ListOpen(self.shard)).await.flatten() {
            self.host().meters().add("manager_open_lists_refreshed", 1);
            self.replace_list(node, open.into_iter().collect(), asked).await;
            self.shorten_saved_list(node);
        }
        self.openers.lists.borrow_mut().entry(node).or_default().is_refreshing = false;
    }

    /// Of those inodes that exist. They are read a few at a time.
    pub(crate) async fn read_attrs(&self, inos: &[Ino]) -> Vec<Attr> {
        let mut attrs = Vec::new();
        for some in inos.chunks(ATTRS_PER_READ_MAX) {
            attrs
                .extend(self.tip(|state| Vec::from_iter(some.iter().flat_map(|&ino| state.attr(ino)))).await);
        }
        attrs
    }

    async fn replace_list(&self, node: NodeId, open: BTreeSet<Ino>, asked: Mark) {
        let unweighed: Vec<Ino> =
            open.iter().copied().filter(|&ino| !self.openers.has_size_of(node, ino)).collect();
        let attrs = self.read_attrs(&unweighed).await;
        let added = self.openers.next_mark();
        let mut lists = self.openers.lists.borrow_mut();
        let list = lists.entry(node).or_default();
        for attr in attrs.iter().filter(|attr| attr.kind == Kind::File) {
            list.insert(attr.ino, Listed { bytes: weigh(attr), added });
        }
        list.unlisted_below = Ino::default();
        let closed: Vec<Ino> = list
            .files
            .keys()
            .copied()
            .filter(|ino| !open.contains(ino) || larkfs_base::planted("openers-are-not-believed"))
            .collect();
        drop(lists);
        self.openers.note_closed(node, closed.into_iter(), asked);
    }
}
