//! What comes before every request and reply.

use std::net::SocketAddr;

use larkfs_base::{ClusterId, Epoch, Instant, NodeId};
use serde::{Deserialize, Serialize};

use super::{Life, ReignId};
use crate::Class;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    Rpc,
    Replica,
    Council,
    Manager,
    Client,
    Store,
    Log,
    Cache,
    Cleaner,
    Node,
    Operator,
}

/// A kind of request. Each service numbers its own, and never reuses a number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Method(pub Service, pub u8);

/// Why a request gets no reply. Except after `TooLong` and `Crashed`, the peer did not act on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the peer belongs to another cluster")]
    OtherCluster,
    #[error("another node listens at that address now")]
    OtherNode,
    #[error("the peer does not serve that request, or not yet")]
    NotServing,
    #[error("the peer has too many requests of that kind in hand")]
    Overloaded,
    #[error("the message is malformed")]
    Malformed,
    /// Sending the request again would not help.
    #[error("the request or its reply is too long to send")]
    TooLong,
    #[error("the cluster has gone on without the peer's metadata, or without this node's")]
    OtherLife,
    #[error("the peer has crashed while it worked on the request")]
    Crashed,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Envelope {
    /// These three are zero where not yet known.
    pub cluster: ClusterId,
    pub from: NodeId,
    pub to: NodeId,
    pub life: Option<Life>,
    pub reign: Option<ReignId>,
    /// See [`Rpc::epoch`](super::Rpc::epoch).
    pub epoch: Epoch,
    pub kind: Kind,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Kind {
    Call {
        call: u64,
        method: Method,
        class: Class,
    },
    Reply {
        call: u64,
    },
    Refused {
        call: u64,
        refusal: Refusal,
    },
    Cast {
        method: Method,
    },
    Probe {
        sent: Instant,
    },
    Echo {
        sent: Instant,
    },
    /// A call whose reply is to be a datagram too.
    Hail {
        call: u64,
        method: Method,
    },
    /// A datagram: the sender has lost a connection with the receiver, and perhaps some replies with it.
    ConnectionLost,
    /// A datagram in answer to any message from a life that the sender has shut out.
    LifeIsOver(Life),
    /// Wraps a whole message, which the receiver is to pass on.
    PassOn {
        to: SocketAddr,
        class: Class,
    },
    /// Wraps a whole message, which the sender passes on.
    PassedOn {
        from: SocketAddr,
    },
    /// A datagram: the sender may have lost messages that it was to pass on.
    NotPassedOn {
        to: SocketAddr,
    },
    /// A datagram: the sender's connections with the receiver stall, so the receiver's may do so too.
    PathInDoubt,
}

impl Envelope {
    pub(super) fn check_addressee(&self, (cluster, node): (ClusterId, NodeId)) -> Result<(), Refusal> {
        let unknown = ClusterId::default();
        if self.cluster != cluster && self.cluster != unknown && cluster != unknown {
            Err(Refusal::OtherCluster)
        } else if self.to != node && self.to != NodeId::default() {
            Err(Refusal::OtherNode)
        } else {
            Ok(())
        }
    }
}
