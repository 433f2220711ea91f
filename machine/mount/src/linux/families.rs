//! The processes that descend from a thread's.
//!
//! Their `maps` would say more. But whoever reads that holds the process's memory, and so can let it exit before its stores to
//! a mapping are saved. The lists of children hold nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

/// For each list of threads, how many processes descend from theirs.
pub fn count_descendants(lists: Vec<Vec<u32>>) -> Vec<u32> {
    let mut children = BTreeMap::new();
    lists.into_iter().map(|threads| descendants(threads, &mut children).len() as u32).collect()
}

/// `children` has the lists that have been read already.
pub(super) fn descendants(mut unvisited: Vec<u32>, children: &mut BTreeMap<u32, Vec<u32>>) -> BTreeSet<u32> {
    let mut found = BTreeSet::new();
    while let Some(parent) = unvisited.pop() {
        let own = children.entry(parent).or_insert_with(|| children_of(parent));
        unvisited.extend(own.iter().filter(|&&child| found.insert(child)));
    }
    found
}

/// Linux lists them by thread.
fn children_of(thread: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{thread}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    lists.flat_map(|list| Vec::from_iter(list.split_whitespace().filter_map(|it| it.parse().ok()))).collect()
}
