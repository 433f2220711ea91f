//! A file's *writers*: the nodes that may have accepted writes to it which they have not saved.
//!
//! A node is listed before it accepts a write, and until it has saved them all. So one that is listed and has gone may have
//! taken writes with it, and nobody should vouch for the file.

use std::ops::Range;

use larkfs_base::codec::Since;
use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

/// One process of a node, through all of its leases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterId {
    pub node: NodeId,
    /// See [`ChangeId::run`](crate::ChangeId::run).
    pub run: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Writers {
    /// At most two for each node, of which one stands for its earlier processes.
    pub listed: Vec<ListedWriter>,
    /// Stands for the writers that have dropped writes.
    pub loss: Option<LossMark>,
    /// Whether one has said [`WriterNote::Mapping`] since the list was last empty.
    #[serde(with = "Since::<7>")]
    pub has_unheard_mapper: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ListedWriter {
    /// The latest lease under which it has asked to be listed.
    pub lease: LeaseId,
    pub run: u64,
    /// What has happened since that lease ended.
    pub mark: LossMark,
}

impl ListedWriter {
    pub fn id(&self) -> WriterId {
        WriterId { node: self.lease.node, run: self.run }
    }
}

/// What has happened since a file lost writes. After either, the next write to be saved takes the mark away.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LossMark {
    /// An `fsync` has failed because of it.
    pub is_reported: bool,
    /// A program has opened the file for writing, as a job does that is run again or resumed.
    pub is_reopened: bool,
}

/// What a node tells a file's manager about its writers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterNote {
    /// A program is opening the file for writing. That lists nobody.
    Opening,
    /// List this node, or keep it listed under a new lease.
    Writing,
    /// It has no unsaved writes, and will accept none until it is listed again.
    Saved,
    /// It has dropped writes. This is ignored unless it is still listed, since the file has otherwise been made anew.
    Lost {
        /// A lease that was valid when the last of them had been accepted, if the node knows of one.
        accepted_under: Option<LeaseId>,
    },
    /// An `fsync` has failed because the file has lost writes.
    Reported,
    /// It is listed, and its kernel lets a program exit before the stores to its mapping have been handed over. So whoever
    /// opens the file must have it save first. It needs level 7.
    Mapping,
}

/// Has a listed writer save its writes to a file. The reply says whether it has none left, and its losses are marked.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SaveWrites {
    pub ino: Ino,
    pub run: u64,
}

impl Request for SaveWrites {
    const METHOD: Method = Method(Service::Client, 4);
    type Reply = bool;
}

/// Has a listed writer save what killed programs have left of a file. After the reply, the rest can land on no other change.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SaveAbandoned(pub Ino);

impl Request for SaveAbandoned {
    const METHOD: Method = Method(Service::Client, 6);
    type Reply = ();
}

/// Asks whether the node has made, cut or overwritten the file, and a program there can still write it. An `fsync`, or the
/// `close` of a child's copy of the descriptor, takes a node off the list, but need not end the save. It needs level 9.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct HasOpenSave(pub Ino);

impl Request for HasOpenSave {
    const METHOD: Method = Method(Service::Client, 24);
    type Reply = bool;
}

/// What a listed writer may do to its file before it next asks the others. The later, the more care they must take.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriterRole {
    /// It buffers nothing but appends.
    Appender,
    /// It buffers other writes too.
    Rival,
    /// It has pages that can be stored to at any moment, and a store asks nobody.
    Mapper,
}

/// Has a listed writer save the `write` calls that have returned, and the stores that have been made. The rest can then undo
/// no later save. It needs level 7. The reply is its role, as far as that matters for those bytes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SaveEarlier {
    pub ino: Ino,
    /// Only the writes to these bytes need be saved. With `None` all must be, and appends too.
    pub bytes: Option<Range<u64>>,
    /// The role of the node for which this is asked.
    pub asker: WriterRole,
    pub patience: Patience,
}

/// How long a [`SaveEarlier`] waits for `write` calls. It always waits for stores.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Patience {
    Full,
    /// Brief. The rest stay as they are, since the opener will ask again before each change.
    OfOpener,
    /// The writer is in quarantine for its link.
    None,
}

impl Request for SaveEarlier {
    const METHOD: Method = Method(Service::Client, 7);
    type Reply = WriterRole;
}
