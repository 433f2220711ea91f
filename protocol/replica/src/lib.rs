//! Replicated key-value groups: many Raft groups over one log and one store.
#![allow(unused_variables, dead_code)]

mod batch;

use larkfs_base::{Bytes, NodeId, ReplicaId, ShardId};
use larkfs_host::Host;
use larkfs_host::rpc::{CallError, Peer, Rpc};
use serde::{Deserialize, Serialize};

pub use batch::{Batch, Read};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RaftGroup {
    Council,
    Shard(ShardId),
}

#[derive(Debug, Clone, Copy)]
pub enum Applied<'a> {
    Batch(&'a Batch),
    /// The whole state was replaced.
    Snapshot,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("no longer the leader")]
pub struct Deposed;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the metadata on this disk is damaged: {0}")]
    Damaged(String),
    #[error("the metadata on this disk has format {0}, which needs a newer larkfs")]
    NewerFormat(u32),
    #[error("the metadata on this disk cannot be read: {0}")]
    Io(#[from] std::io::Error),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

#[derive(Clone)]
pub struct Stamps(std::rc::Rc<()>);

impl Stamps {
    /// This disk's stamp, which is durable.
    pub fn own(&self) -> Stamp {
        unimplemented!()
    }
    pub fn observe(&self, of: ReplicaId, stamp: Stamp) {
        unimplemented!()
    }
    /// Answers [`Stamps::ask`] from now on.
    pub fn serve(&self, rpc: &Rpc) {
        unimplemented!()
    }
    /// The highest stamp of `me` that `peer` has seen: zero if none.
    pub async fn ask(rpc: &Rpc, peer: impl Into<Peer>, me: ReplicaId) -> Result<Stamp, CallError> {
        unimplemented!()
    }
}

pub struct Storage(std::rc::Rc<()>);

impl Storage {
    pub async fn open(host: &Host) -> Result<Storage, OpenError> {
        unimplemented!()
    }
    /// Drop the `Storage` first.
    pub async fn erase(host: &Host) -> std::io::Result<()> {
        unimplemented!()
    }
    pub fn stamps(&self) -> Stamps {
        unimplemented!()
    }
    /// The groups on this disk, each with its members as last known.
    pub fn groups(&self) -> Vec<(RaftGroup, Vec<ReplicaId>)> {
        unimplemented!()
    }
}

#[derive(Clone)]
pub struct Replicas(std::rc::Rc<()>);

pub struct State(std::rc::Rc<()>);

impl Read for State {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        unimplemented!()
    }
    fn scan(&self, from: &[u8], below: &[u8], limit: usize) -> Vec<(Bytes, Bytes)> {
        unimplemented!()
    }
}

impl Replicas {
    pub fn start(rpc: &Rpc, storage: Storage, me: ReplicaId) -> Replicas {
        unimplemented!()
    }
    pub fn stamps(&self) -> Stamps {
        unimplemented!()
    }
    pub fn found(&self, group: RaftGroup, founders: &[ReplicaId], initial: Batch) {
        unimplemented!()
    }
    pub fn steer(&self, group: RaftGroup, wanted: &[ReplicaId]) {
        unimplemented!()
    }
    pub fn set_liveness(&self, is_live: impl Fn(ReplicaId) -> bool + 'static) {
        unimplemented!()
    }
    pub fn liveness_changed(&self) {
        unimplemented!()
    }
    pub fn complain(&self, group: RaftGroup) {
        unimplemented!()
    }
    pub fn held(&self) -> Vec<RaftGroup> {
        unimplemented!()
    }
    pub fn voters(&self, group: RaftGroup) -> Vec<ReplicaId> {
        unimplemented!()
    }
    pub fn leader_hint(&self, group: RaftGroup) -> Option<NodeId> {
        unimplemented!()
    }
    pub fn on_leadership(&self, subscriber: impl Fn(Leader) + 'static) {
        unimplemented!()
    }
    pub fn read(&self, group: RaftGroup) -> Option<State> {
        unimplemented!()
    }
    pub fn on_apply(&self, group: RaftGroup, subscriber: impl Fn(Applied) + 'static) {
        unimplemented!()
    }
    pub async fn hand_over(&self) {
        unimplemented!()
    }
}

#[derive(Clone)]
pub struct Leader(std::rc::Rc<()>);

impl Leader {
    pub fn group(&self) -> RaftGroup {
        unimplemented!()
    }
    pub fn term(&self) -> u64 {
        unimplemented!()
    }
    pub fn applied(&self) -> impl Read + '_ {
        State(self.0.clone())
    }
    pub fn tip(&self) -> impl Read + '_ {
        State(self.0.clone())
    }
    pub fn propose(&self, batch: Batch) -> impl Future<Output = Result<(), Deposed>> + use<> {
        std::future::pending()
    }
    pub fn is_deposed(&self) -> bool {
        unimplemented!()
    }
    pub async fn deposed(&self) {
        unimplemented!()
    }
    pub fn abdicate(&self) {
        unimplemented!()
    }
    pub fn is_settled(&self) -> bool {
        unimplemented!()
    }
    pub fn voters(&self) -> Vec<ReplicaId> {
        unimplemented!()
    }
}
