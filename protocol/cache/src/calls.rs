//! What caches ask of one another. Every answer is a hint or is checked, so none needs a lease.

use std::time::Duration;

use larkfs_base::{NodeId, SegmentId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::chunk::Chunk;

/// To the node that stores the chunk.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub chunk: Chunk,
    pub terms: Terms,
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
    /// How long it expects to keep the chunk.
    pub stay: Duration,
    /// Other nodes, with the loads that it last found them under.
    pub busy_peers: Vec<(NodeId, u32)>,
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
    pub flight: u64,
}

impl Referral {
    /// In place of a flight, for a peer that keeps what the holder spilled.
    pub const KEPT: u64 = u64::MAX;
}

impl Request for Fetch {
    const METHOD: Method = Method(Service::Cache, 0);
    type Reply = Answer;
}

/// To a peer that a holder has named. It answers from memory, or when its own flight lands, and never
/// asks further. The peer reached that holder before the caller did, so waits form no circle.
#[derive(Debug, Serialize, Deserialize)]
pub struct Share {
    pub chunk: Chunk,
    /// The only flight to wait for, or `None` from a follower, for whom any will do.
    pub flight: Option<u64>,
}

impl Request for Share {
    const METHOD: Method = Method(Service::Cache, 1);
    /// The peer's load, if the body is the chunk.
    type Reply = Option<u32>;
}

/// To the first of a segment's holders that is up, from a node that is about to read much of it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Join {
    pub segment: SegmentId,
    /// What a chunk and the whole segment take on the reader's link.
    pub chunk_time: Duration,
    pub segment_time: Duration,
    pub may_lead: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub leader: NodeId,
    /// Until the leader should have its first chunk.
    pub wait: Duration,
}

impl Request for Join {
    const METHOD: Method = Method(Service::Cache, 2);
    /// `None` for the first in a line.
    type Reply = Option<Place>;
}

/// From a holder, to a peer that may have idle memory. With no body, it only asks.
#[derive(Debug, Serialize, Deserialize)]
pub struct Keep(pub Chunk);

impl Request for Keep {
    const METHOD: Method = Method(Service::Cache, 3);
    /// Whether it has room.
    type Reply = bool;
}
