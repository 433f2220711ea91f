//! What a manager has promised that its own node, the *resident*, does not rely on. Its successor need not wait for that node
//! before it changes those things.

use larkfs_base::{Ino, NodeId};
use larkfs_meta::{Name, Term, Token};
use serde::{Deserialize, Serialize};

use crate::{Draft, State, keys};

/// The resident has no token of this file, or none on this directory's names and times. It is told nothing about the inode
/// without a quorum.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Disclaimer {
    pub ino: Ino,
    pub term: Term,
    /// For a directory, the names whose tokens it may have all the same.
    pub kept_names: Option<Vec<Name>>,
}

impl Disclaimer {
    /// For a token of its inode. Every walk through a directory needs that one's [`Token::Inode`].
    pub fn covers(&self, token: &Token) -> bool {
        match (token, &self.kept_names) {
            (Token::Name(_, name), Some(kept)) => !kept.contains(name),
            (Token::Listing(_) | Token::Times(_), _) => true,
            (_, kept) => kept.is_none(),
        }
    }
}

impl State<'_> {
    /// The node whose disclaimers hold, if they are of this term.
    pub fn resident(self) -> Option<(NodeId, Term)> {
        self.get(keys::resident())
    }

    pub fn disclaimer(self, ino: Ino) -> Option<Disclaimer> {
        self.get(keys::disclaimer(ino))
    }

    pub fn disclaimers_from(self, ino: Ino, limit: usize) -> Vec<Disclaimer> {
        self.scan(keys::disclaimer(ino), limit)
    }
}

impl Draft<'_> {
    pub fn disclaim(&mut self, resident: NodeId, disclaimer: &Disclaimer) {
        if self.state().resident() != Some((resident, disclaimer.term)) {
            self.put(keys::resident(), &(resident, disclaimer.term));
        }
        self.put(keys::disclaimer(disclaimer.ino), disclaimer);
    }

    pub fn retract_disclaimer(&mut self, ino: Ino) {
        self.delete(keys::disclaimer(ino));
    }

    pub fn retract_disclaimers_of(&mut self, term: Term) {
        if self.state().resident().is_some_and(|(_, its)| its == term) {
            self.delete(keys::resident());
        }
    }
}
