//! Turns at moving directories, which keep two kernels from waiting for each other.
//!
//! A turn is advice. No change needs one, and a manager keeps them only in memory.

use larkfs_base::codec::Since;
use larkfs_base::{Ino, NodeId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::Redirect;

/// One node's turn at moving directories into, out of or within `dir`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MoveTurnId {
    pub dir: Ino,
    pub node: NodeId,
    pub number: u64,
    #[serde(default, with = "Since::<8>")]
    pub reach: TurnReach,
}

/// Besides each directory's line, the root's manager keeps one for the whole tree.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TurnReach {
    #[default]
    Directory,
    /// Any number of movers can have this at once.
    PartOfTree,
    WholeTree,
}

/// It is answered when the turn has come. Its holder repeats it to keep the turn.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TakeMoveTurn {
    pub turn: MoveTurnId,
    pub complaint: bool,
}

impl Request for TakeMoveTurn {
    const METHOD: Method = Method(Service::Manager, 23);
    type Reply = Result<(), Redirect>;
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EndMoveTurn {
    pub turn: MoveTurnId,
    pub complaint: bool,
}

impl Request for EndMoveTurn {
    const METHOD: Method = Method(Service::Manager, 24);
    type Reply = Result<(), Redirect>;
}
