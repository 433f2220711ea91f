//! What other nodes may ask of a store. All calls are safe to repeat.

use std::ops::Range;

use larkfs_base::{GroupId, NodeId, Segment, SegmentId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_map::Space;
use larkfs_stripe::Fragment;
use serde::{Deserialize, Serialize};

pub const LIST_PAGE_FRAGMENTS: usize = 2048;

/// Stores a fragment durably. The body is all of its [`Blocks`](larkfs_stripe::Blocks).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Put {
    pub fragment: Fragment,
    pub group_version: u64,
    /// Where the writer sends each of the stripe's fragments. Empty if it sends only this one.
    pub holders: Vec<NodeId>,
    pub purpose: Purpose,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    User,
    /// A copy of what is live in these segments. It may use the reserve.
    Replacing(Vec<Segment>),
    /// The same, or a restored fragment, for a repair that has found no other room. It may also take the margin of metadata.
    Repairing(Vec<Segment>),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PutReply {
    pub outcome: Result<(), PutError>,
    pub space: Space,
    /// Its node is loading files, so that fragments and reads hold each other up on its link.
    pub is_loading: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PutError {
    #[error(transparent)]
    Stale(#[from] StaleGroup),
    #[error("the store is full")]
    Full,
    #[error("the disk has failed, or is far behind")]
    Disk,
    #[error("the fragment is malformed, or belongs to another node")]
    Invalid,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the caller and the store know different versions of the group")]
pub struct StaleGroup;

impl Request for Put {
    const METHOD: Method = Method(Service::Store, 0);
    type Reply = PutReply;
}

/// Reads from disk, past any cache. The reply's body is for [`Blocks::from_body`](larkfs_stripe::Blocks::from_body).
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub fragment: Fragment,
    pub blocks: Range<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadError {
    #[error("the fragment is not on this node")]
    Absent,
    #[error("the fragment is unreadable or fails its checksums")]
    Damaged,
}

impl Request for Read {
    const METHOD: Method = Method(Service::Store, 1);
    type Reply = Result<(), ReadError>;
}

/// Gives a page as [`Store::list`](crate::Store::list) does. The store will accept no put under a version
/// older than `group_version`, and the listing has all that it did accept.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct List {
    pub group: GroupId,
    pub group_version: u64,
    pub after: Option<SegmentId>,
}

impl Request for List {
    const METHOD: Method = Method(Service::Store, 2);
    type Reply = Result<Vec<Fragment>, StaleGroup>;
}

/// Sent only on a manager's committed word that nothing points to these segments, or ever will; or by a
/// writer that has given up a segment before telling anybody of it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Delete(pub Vec<Fragment>);

impl Request for Delete {
    const METHOD: Method = Method(Service::Store, 3);
    type Reply = ();
}

/// A hint to a slot's owner that this fragment is damaged or missing there, and should be mended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Suspect(pub Fragment);

impl Request for Suspect {
    const METHOD: Method = Method(Service::Store, 4);
    type Reply = ();
}

/// The reply is those of `fragments` that the store does not keep as their slot's owner, by a map that is
/// at least as new as `map_version`, or that it knows to be damaged.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Lacking {
    pub map_version: u64,
    pub fragments: Vec<Fragment>,
    /// Has the store take them for [`Suspect`] too.
    pub mend: bool,
}

impl Request for Lacking {
    const METHOD: Method = Method(Service::Store, 5);
    type Reply = Result<Vec<Fragment>, StaleGroup>;
}

/// Asks how full the store is, which the reply to a put tells too.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Measure;

impl Request for Measure {
    const METHOD: Method = Method(Service::Store, 6);
    type Reply = Space;
}

/// Asks which of these the store has, whether their slots are its own or not.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    pub fragments: Vec<Fragment>,
    pub depth: Depth,
}

/// How closely a store looks at a fragment before it says that it has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Depth {
    /// It reads only the fragments in which it has met damage since it started.
    Index,
    /// It reads them all.
    Contents,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    /// Each with the numbers of its blocks that are unreadable or fail their checksums.
    pub fragments: Vec<(Fragment, Vec<u32>)>,
    /// By another map than the caller's, fragments may be moving elsewhere.
    pub map_version: u64,
}

impl Request for Holds {
    const METHOD: Method = Method(Service::Store, 7);
    type Reply = Holdings;
}
