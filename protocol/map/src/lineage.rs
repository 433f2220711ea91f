//! Telling whether two maps come from one history.
//!
//! A version number alone cannot. Seats that are all put back from old disks form a council, and number their maps as
//! the real council once did. So each chair marks the versions that it writes as its *reign*. Two maps that give one
//! version to different reigns have forked.
//!
//! Operators can fork it too, if each has one side of a dead switch go on without the other. So each such *parting* is
//! remembered. Two maps whose latest partings are unknown to each other are *rivals*.

use larkfs_base::Timestamp;
use larkfs_host::rpc::ReignId;
use serde::{Deserialize, Serialize};

/// The past of a map, as far back as it is remembered.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The version at which each era began. An operator begins one by founding the council anew.
    pub eras: Vec<u64>,
    /// The latest of the present era, in order.
    pub reigns: Vec<Reign>,
    /// The latest of all eras, in order.
    pub partings: Vec<Parting>,
}

/// An operator has founded the council anew, or written nodes off. Between rivals, the greater parting wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Parting {
    pub nodes_kept: usize,
    /// The version of the map that made it.
    pub tag: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reign {
    /// The first version that this chair wrote.
    pub from: u64,
    /// It decides only which side of a fork gives way, where nothing else does.
    pub began: Timestamp,
    /// Drawn at random.
    pub tag: u32,
}

impl Reign {
    pub fn id(self) -> ReignId {
        ReignId { from: self.from, tag: self.tag }
    }
}

/// Names one map among all that any council of a cluster has written. The default stands for no map.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    era: u64,
    version: u64,
    reign: Option<Reign>,
}

/// How one map stands to another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kinship {
    /// As far as they show, one is a past state of the other.
    SameLine,
    /// The other is of a later era.
    Superseded,
    /// The other is of an earlier era.
    Estranged,
    /// Operators have had each go on without the other. The one that `yields` has kept fewer nodes, or no more.
    Rival { yields: bool },
    /// From version `at` on, this one was written by a council that had forgotten what the other holds.
    RolledBack { at: u64 },
    /// The same is true of the other.
    OtherRolledBack { at: u64 },
}

impl Lineage {
    pub const REIGNS_MAX: usize = 256;

    /// Zero until the council has been founded anew.
    pub fn era(&self) -> u64 {
        self.eras.last().copied().unwrap_or(0)
    }

    pub fn earlier_eras(&self) -> impl Iterator<Item = u64> {
        [0].into_iter().chain(self.eras.iter().copied()).take(self.eras.len())
    }

    pub(crate) fn add(&mut self, reign: Reign) {
        self.reigns.push(reign);
        self.reigns.drain(..self.reigns.len().saturating_sub(Lineage::REIGNS_MAX));
    }

    /// `None` if that is no longer remembered.
    pub fn reign_at(&self, version: u64) -> Option<Reign> {
        self.reigns[..self.reigns.partition_point(|reign| reign.from <= version)].last().copied()
    }

    /// Whether the map that has this lineage and `version` shows that `reign` belongs to another history.
    pub fn excludes(&self, version: u64, reign: ReignId) -> bool {
        reign.from <= version && self.reign_at(reign.from).is_some_and(|own| own.id() != reign)
    }

    /// Of the map that has this lineage and `version`.
    pub fn mark(&self, version: u64) -> Mark {
        Mark { era: self.era(), version, reign: self.reign_at(version) }
    }

    /// Whether the map that has this lineage and `version` has come from the one that `mark` names.
    pub fn includes(&self, version: u64, mark: Mark) -> bool {
        if mark.era != self.era() {
            return self.earlier_eras().any(|era| era == mark.era);
        }
        mark.version <= version && self.reign_at(mark.version).is_none_or(|reign| Some(reign) == mark.reign)
    }

    /// Version zero stands for no map, which every history includes.
    pub fn kinship(&self, version: u64, other: &Lineage, other_version: u64) -> Kinship {
        let common = version.min(other_version);
        if common > 0 && self.eras != other.eras {
            if let (Some(ours), Some(theirs)) = (self.partings.last(), other.partings.last())
                && !other.partings.contains(ours)
                && !self.partings.contains(theirs)
            {
                return Kinship::Rival { yields: ours < theirs && !larkfs_base::planted("rivals-go-on") };
            }
            return if other.eras.starts_with(&self.eras) { Kinship::Superseded } else { Kinship::Estranged };
        }
        let starts = self.reigns.iter().chain(&other.reigns).map(|reign| reign.from);
        let forks = starts.filter(|&at| at <= common).filter_map(|at| {
            Some((at, self.reign_at(at)?, other.reign_at(at)?)).filter(|(_, ours, theirs)| ours != theirs)
        });
        // A reign that begins at a version which an earlier one has written has forgotten that version.
        match forks.min() {
            None => Kinship::SameLine,
            Some((at, ours, theirs)) if ours > theirs => Kinship::RolledBack { at },
            Some((at, ..)) => Kinship::OtherRolledBack { at },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(eras: &[u64], reigns: &[(u64, i64)]) -> Lineage {
        let reign = |&(from, seconds)| Reign { from, began: Timestamp { seconds, nanos: 0 }, tag: 0 };
        Lineage { eras: eras.into(), reigns: reigns.iter().map(reign).collect(), partings: Vec::new() }
    }

    #[test]
    fn a_fork_is_seen_from_both_sides_once_both_have_written_the_same_version() {
        let (real, restored) = (lineage(&[], &[(2, 0), (30, 5)]), lineage(&[], &[(2, 0), (11, 9)]));
        assert_eq!(real.kinship(10, &restored, 50), Kinship::SameLine);
        assert_eq!(real.kinship(40, &restored, 50), Kinship::OtherRolledBack { at: 11 });
        assert_eq!(restored.kinship(11, &real, 40), Kinship::RolledBack { at: 11 });
        assert!(restored.includes(50, real.mark(10)) && restored.includes(50, Mark::default()));
        assert!(!restored.includes(50, real.mark(11)) && !real.includes(9, real.mark(10)));
    }

    #[test]
    fn an_era_supersedes_only_those_that_it_came_from() {
        let [first, second, rival] = [&[][..], &[100], &[200]].map(|eras| lineage(eras, &[]));
        assert_eq!(first.kinship(7, &second, 100), Kinship::Superseded);
        assert_eq!(second.kinship(100, &first, 7), Kinship::Estranged);
        assert_eq!(second.kinship(100, &rival, 200), Kinship::Estranged);
        assert!(second.includes(100, first.mark(7)) && !rival.includes(200, second.mark(100)));
    }
}
