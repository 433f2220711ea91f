//! What caches ask of one another. Every answer is a hint or is checked, so none needs a lease.

use std::time::Duration;

use larkfs_base::{NodeId, SegmentId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::chunk::Chunk;
use crate::rosters::SHARES;

/// To the node that stores the chunk, or to its deputy.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub chunk: Chunk,
    pub terms: Terms,
    pub role: Role,
}

/// In which role a node is asked for a chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Holder,
    Deputy,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Terms {
    /// The reader will follow a referral, and will pass the chunk on in its turn.
    Open {
        offer: Offer,
        /// It wants the rest of the row anyway, so parity would do as well.
        may_be_declined: bool,
    },
    /// The peer that the reader was referred to has failed it, so the holder must send the bytes.
    Insist { failed: NodeId },
}

/// How good a source a reader expects to be.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Offer {
    /// The serial of the flight that brings it the chunk.
    pub flight: u64,
    /// The reader waits for this and little else, so a round trip costs it more than the bytes.
    pub is_small: bool,
    /// What this chunk takes on its link.
    pub chunk_time: Duration,
    /// How long its link is already spoken for, in such times.
    pub load: u32,
    pub stay: Stay,
    /// Other nodes, with the loads that it last found them under.
    pub busy_peers: Vec<(NodeId, u32)>,
}

/// How long others may count on a reader for what it is about to get.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stay(pub Duration);

impl Stay {
    pub const MAX: Stay = Stay(Duration::from_secs(10));

    /// Whatever a peer claims.
    pub fn bounded(self) -> Duration {
        self.0.min(Stay::MAX.0)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The body is for [`Blocks::from_body`](larkfs_stripe::Blocks::from_body).
    Bytes,
    Refer(Referral),
    Declined,
    Absent {
        map_version: u64,
    },
    Damaged,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referral {
    pub peer: NodeId,
    pub claim: Claim,
}

/// Why a peer is thought to have a chunk, and so what it may wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Its flight of this serial reached the holder before the caller's did.
    Flight(u64),
    /// It signed the segment's roster before the caller did.
    Roster,
    /// The holder spilled the chunk to it.
    Spill,
}

impl Request for Fetch {
    const METHOD: Method = Method(Service::Cache, 0);
    type Reply = Answer;
}

/// To a peer that a holder has named. It answers from memory, or when its own flight lands, and never
/// asks further. The peer was there before the caller, so waits form no circle.
#[derive(Debug, Serialize, Deserialize)]
pub struct Share {
    pub chunk: Chunk,
    pub claim: Claim,
}

impl Request for Share {
    const METHOD: Method = Method(Service::Cache, 1);
    /// The peer's load, if the body is the chunk.
    type Reply = Option<u32>;
}

/// To the holder of a segment's first fragment, from a reader that is about to load the segment. It goes
/// by datagram, since every segment has another such holder, and so it may arrive twice.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sign {
    pub segment: SegmentId,
    /// What the segment takes on the reader's link.
    pub segment_time: Duration,
    pub stay: Stay,
    /// Those that it was given for the segment before.
    pub last_sources: [Option<NodeId>; SHARES],
}

impl Request for Sign {
    const METHOD: Method = Method(Service::Cache, 3);
    /// Earlier readers to take it from.
    type Reply = Vec<NodeId>;
}

/// From a holder, to a peer that may have idle memory. With no body, it only asks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Keep(pub Chunk);

impl Request for Keep {
    const METHOD: Method = Method(Service::Cache, 2);
    /// Whether it has room.
    type Reply = bool;
}
