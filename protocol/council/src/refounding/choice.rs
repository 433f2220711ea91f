//! Which of two histories a founding goes on in, if an operator has named a node that has it.
//!
//! A history has the nodes whose maps are of one line with that node's, and that have met the same: they all wait with later
//! disks, or have all set a later history aside, or neither.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkfs_map::Kinship;

use super::RefoundError;
use super::holdings::Held;
use crate::impasse::Plight;

type Answers = BTreeMap<SocketAddr, Held>;

#[derive(Default)]
pub struct Choice {
    given_up: BTreeSet<SocketAddr>,
    keeps_aside: bool,
    /// The nodes that wait with later disks, if nothing was chosen.
    pub left_out: Vec<String>,
}

impl Choice {
    /// `keep` are names, ids or addresses. With none, the nodes that are left behind are taken out of `answers`.
    pub fn make(answers: &mut Answers, keep: &[String]) -> Result<Choice, RefoundError> {
        let label = |it: &Held| format!("{} ({})", it.name, it.replica.node);
        let mut named = Vec::new();
        for wanted in keep {
            let is_meant = |&(address, it): &(&SocketAddr, &Held)| {
                [it.replica.node.to_string(), it.name.clone(), address.to_string(), address.ip().to_string()]
                    .contains(wanted)
            };
            let meant = Vec::from_iter(answers.iter().filter(is_meant).map(|(_, it)| it));
            if meant.is_empty() {
                return Err(RefoundError::NotKeepable(wanted.clone()));
            }
            named.extend(meant);
        }
        let Some(&first) = named.first() else {
            let left_out = answers.extract_if(.., |_, it| it.is_left_behind()).map(|(_, it)| label(&it));
            return Ok(Choice { left_out: left_out.collect(), ..Choice::default() });
        };
        let is_kept = |it: &Held| {
            it.plight == first.plight && it.kinship(&first.lineage, first.map_version) == Kinship::SameLine
        };
        if let Some(other) = named.iter().find(|it| !is_kept(it)) {
            return Err(RefoundError::TwoHistories(label(first), label(other)));
        }
        Ok(Choice {
            given_up: answers.iter().filter(|(_, it)| !is_kept(it)).map(|(&address, _)| address).collect(),
            keeps_aside: first.plight == Some(Plight::KeptAside),
            left_out: Vec::new(),
        })
    }

    pub fn is_between_two(&self) -> bool {
        !self.given_up.is_empty() || self.keeps_aside
    }

    pub fn gives_up(&self, address: SocketAddr) -> bool {
        self.given_up.contains(&address)
    }

    /// Whether the history is in metadata that was set aside, and not in what those nodes use.
    pub fn keeps_aside(&self) -> bool {
        self.keeps_aside
    }

    /// The node with the latest map of the history that goes on. Where the maps cannot say which that is, it is `own`'s.
    pub fn latest<'a>(&self, answers: &'a Answers, own: SocketAddr) -> (SocketAddr, &'a Held) {
        let kept =
            answers.get_key_value(&own).into_iter().chain(answers).filter(|(at, _)| !self.gives_up(**at));
        let latest = kept.reduce(|best, it| if it.1.is_later_than(best.1) { it } else { best });
        latest.map(|(&address, it)| (address, it)).expect("this node or a named one has answered")
    }
}
