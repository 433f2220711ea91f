//! The sizes and times that each directory has had lately, and which nodes may still show them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rustix::fs::FileType;

use crate::answer::{Ino, Time};
use crate::error::Result;
use crate::oracle::{Inode, Oracle};
use crate::step::Node;

/// How long after a change has returned another node may show what it replaced.
const LAG: Duration = Duration::from_secs(1);

/// The recent past of the oracle's directories.
#[derive(Default)]
pub struct Directories(BTreeMap<Ino, History>);

/// A directory between two changes.
#[derive(PartialEq)]
pub struct Version {
    pub names: BTreeMap<String, Ino>,
    pub modified: Time,
    pub changed: Time,
}

struct History {
    directory: Inode,
    current: Version,
    /// The oldest is first.
    former: Vec<Former>,
}

struct Former {
    version: Version,
    replaced_at: Instant,
    /// The nodes that have made a later change, or have seen a name that is newer.
    outgrown_by: BTreeSet<Node>,
}

impl Directories {
    /// Notes what a call on `node` has changed. The mount must have answered it.
    pub fn note_changes(&mut self, oracle: &Oracle, node: Node) -> Result<()> {
        let named = oracle.names.iter().filter(|name| name.kind == FileType::Directory);
        for (path, ino) in named.map(|name| (name.path.as_str(), name.ino)).chain([("/", oracle.root.ino)]) {
            if let Entry::Vacant(entry) = self.0.entry(ino) {
                let directory = Inode::open(oracle.path().join(&path[1..]))?;
                let current = Version::of(oracle, &directory);
                entry.insert(History { directory, current, former: Vec::new() });
            }
        }
        self.0.retain(|_, History { directory, current, former }| {
            former.retain(|it| it.replaced_at.elapsed() < LAG);
            let new = Version::of(oracle, directory);
            if new != *current {
                let version = std::mem::replace(current, new);
                former.push(Former { version, replaced_at: Instant::now(), outgrown_by: BTreeSet::new() });
                outgrow(former, node);
            }
            !former.is_empty() || !directory.is_removed()
        });
        Ok(())
    }

    /// Notes that `node` has seen those of a directory's present names that `is_seen` picks.
    pub fn note_seen(&mut self, node: Node, directory: Ino, is_seen: impl Fn(&str) -> bool) {
        let Some(History { current, former, .. }) = self.0.get_mut(&directory) else { return };
        let lacks_one = |it: &Former| {
            current.names.iter().any(|(name, ino)| is_seen(name) && it.version.names.get(name) != Some(ino))
        };
        if let Some(last) = former.iter().rposition(lacks_one) {
            outgrow(&mut former[..=last], node);
        }
    }

    /// The former versions that `node` may show to a call which began at `asked_at`.
    pub fn lagging(&self, node: Node, directory: Ino, asked_at: Instant) -> impl Iterator<Item = &Version> {
        let former = self.0.get(&directory).into_iter().flat_map(|history| &history.former);
        former
            .filter(move |it| asked_at < it.replaced_at + LAG && !it.outgrown_by.contains(&node))
            .map(|it| &it.version)
    }
}

impl Version {
    fn of(oracle: &Oracle, directory: &Inode) -> Version {
        let path = oracle.path_of(directory.ino);
        let names = oracle.names.iter().filter_map(|it| {
            let (parent, name) = it.path.rsplit_once('/')?;
            (Some(parent) == path).then(|| (name.to_owned(), it.ino))
        });
        let (modified, changed) = directory.times();
        Version { names: names.collect(), modified, changed }
    }
}

fn outgrow(former: &mut [Former], node: Node) {
    former.iter_mut().for_each(|it| it.outgrown_by.extend([node]));
}
