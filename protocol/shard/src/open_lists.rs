//! Saved open lists: for a few nodes, all the files that the node may have open.
//!
//! Each file on a list is one record. One more record, with the inode number zero, says that the list exists.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_base::{Ino, NodeId};

use crate::{Draft, State, keys};

const LIST_EXISTS: Ino = Ino(0);

impl State<'_> {
    pub fn open_lists(self) -> BTreeMap<NodeId, BTreeSet<Ino>> {
        let mut lists: BTreeMap<NodeId, BTreeSet<Ino>> = BTreeMap::new();
        for (node, ino) in self.scan_while(keys::open_file(NodeId::default(), LIST_EXISTS), |_| true) {
            lists.entry(node).or_default().extend(Some(ino).filter(|&ino| ino != LIST_EXISTS));
        }
        lists
    }
}

impl Draft<'_> {
    /// Writes the difference between two states of a node's list. `None` stands for no list.
    pub fn change_open_list(
        &mut self,
        node: NodeId,
        old: Option<&BTreeSet<Ino>>,
        new: Option<&BTreeSet<Ino>>,
    ) {
        let [old, new]: [BTreeSet<Ino>; 2] = [old, new].map(|list| {
            list.into_iter().flat_map(|files| files.iter().copied().chain([LIST_EXISTS])).collect()
        });
        old.difference(&new).for_each(|&ino| self.delete(keys::open_file(node, ino)));
        new.difference(&old).for_each(|&ino| self.put(keys::open_file(node, ino), &(node, ino)));
    }
}
