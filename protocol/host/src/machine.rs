//! The whole of the outside world, as protocol logic sees it.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use larkfs_base::{Bytes, Instant, Rope, Timestamp};
use serde::{Deserialize, Serialize};

use crate::disk::Disk;

/// Who gets the link first. Later classes are slowed by earlier ones, but never starved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// Metadata, Raft, and every message that has no body. It never queues behind bulk bytes.
    Control,
    Save,
    /// The one fragment that a save need not wait for. It follows saves, and is then as urgent as they.
    Spare,
    Read,
    Prefetch,
    Background,
}

impl Class {
    pub const ALL: [Class; 6] =
        [Class::Control, Class::Save, Class::Spare, Class::Read, Class::Prefetch, Class::Background];
}

/// An encoded head, with bulk bytes beside it.
#[derive(Debug, Clone, Default)]
pub struct Message {
    pub head: Bytes,
    pub body: Rope,
}

impl Message {
    pub const HEAD_BYTES_MAX: usize = 64 * larkfs_base::MIB;
    pub const BODY_BYTES_MAX: usize = 16 * larkfs_base::MIB;

    /// Whether a machine would have to drop it.
    pub fn is_too_long(&self) -> bool {
        self.head.len() > Message::HEAD_BYTES_MAX || self.body.len() > Message::BODY_BYTES_MAX
    }
}

/// A message on its way out.
#[derive(Debug)]
pub struct Parcel {
    pub to: SocketAddr,
    pub class: Class,
    pub message: Message,
    /// Dead once the sender has stopped waiting for an answer.
    pub interest: Option<Weak<()>>,
}

impl Parcel {
    /// False once sending (the rest of) it would be a waste.
    pub fn is_wanted(&self) -> bool {
        self.interest.as_ref().is_none_or(|interest| interest.strong_count() > 0)
    }
}

/// Kinds of blocking work, which never wait for one another. Jobs in one lane may run at once and
/// finish in any order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The Raft write-ahead log, and other small writes that somebody waits for.
    WriteAhead,
    /// Reading metadata that is not in memory, for a request that waits.
    MetadataRead,
    /// Checkpoints and other slow upkeep.
    Upkeep,
    FragmentWrite,
    FragmentRead,
    /// The parity and checksums of a segment that is being saved.
    Parity,
    /// Other work on bulk bytes, such as rebuilding them, or copying them to a program.
    Compute,
    /// Keeping the bytes of waiting writes on a local disk.
    Spill,
}

pub type Job = Box<dyn FnOnce() + Send>;

/// How large the packets of a connection may be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PacketSize {
    /// As large as the machine's own link allows.
    Full,
    /// The 576 bytes that every network carries.
    Small,
}

/// A TCP connection that sends some meaningless bytes, to test a path. Dropping it closes it.
pub trait TestConnection {
    /// Moves the test on, without blocking. Returns whether the peer's kernel has acknowledged all the bytes.
    fn is_acknowledged(&mut self) -> bool;
}

impl dyn TestConnection {
    /// More than a jumbo frame holds, so that the test needs packets of the full size on any link.
    pub const BYTES: usize = 10 * larkfs_base::KIB;
}

/// No method blocks, and none calls back into the node.
///
/// In the other direction, a machine hands what arrives to [`Rpc::deliver`](crate::rpc::Rpc::deliver),
/// and runs the executor after that, after each job, and at the executor's next deadline.
pub trait Machine {
    fn now(&self) -> Instant;

    fn wall_clock(&self) -> Timestamp;

    /// Sends a message at most once, authenticated and encrypted. Messages of one class to one peer
    /// keep their order, except across a broken connection, which may lose some.
    fn send(&self, parcel: Parcel);

    /// Drops the connections that carry messages to `peer`, with whatever is queued on them, and reports no loss. Later
    /// ones use packets of this size.
    fn hang_up(&self, peer: SocketAddr, size: PacketSize);

    /// Sends a message of at most 1,200 bytes on a socket of its own, where nothing queues. It may
    /// be lost, repeated or overtaken.
    fn send_datagram(&self, to: SocketAddr, head: Bytes);

    /// How many datagrams have reached this machine and been dropped, because this process read them too slowly.
    fn datagrams_dropped(&self) -> u64;

    /// Opens a connection that succeeds or fails by the network alone, however busy the peer's threads are.
    fn test_connection(&self, to: SocketAddr, size: PacketSize) -> Box<dyn TestConnection>;

    /// Bytes of this class that were given to `send` and have not yet left.
    fn backlog_bytes(&self, class: Class) -> usize;

    /// Runs `job` away from the logic. Only jobs should touch the disk.
    fn run_blocking(&self, lane: Lane, job: Job);

    /// Runs a computation of well under a millisecond, if it can without keeping other threads from the logic.
    fn run_aside(&self, job: Job) {
        job();
    }

    /// The node's data directory.
    fn disk(&self) -> Arc<dyn Disk>;

    /// The node can no longer keep its promises (an fsync failed, say) and must stop as in a crash:
    /// nothing that it sends from now on leaves the machine.
    fn halt(&self, reason: &str);

    /// The node must end its process as in a crash, and has nothing against being started again at once.
    fn restart(&self, reason: &str) {
        self.halt(reason);
    }
}
