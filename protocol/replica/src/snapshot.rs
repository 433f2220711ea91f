//! Copying a group's whole state to a replica that is new or far behind.
//!
//! The leader streams a picture of its table, a chunk at a time. The receiver fills a table that
//! nothing refers to, has a checkpoint save it, and only then logs one record that switches to it.
//! A crash at any point leaves the old state or the new, and at worst a table to delete.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkfs_base::{Bytes, KIB, ReplicaId, Rope};
use larkfs_host::{Budget, Class, Lane, Task};
use rand::Rng;

use crate::batch::Packed;
use crate::driver::Node;
use crate::storage::{Ballot, Picture, Step};
use crate::wire::{Chunk, ChunkReply};
use crate::{RaftGroup, State};

const CHUNK_BYTES: usize = 256 * KIB;
const CHUNK_TIME_MAX: Duration = Duration::from_secs(30);
const SENDING_MAX: usize = 4;

pub struct Snapshots {
    sending: Budget,
    receiving: RefCell<BTreeMap<RaftGroup, Receiving>>,
}

impl Default for Snapshots {
    fn default() -> Snapshots {
        Snapshots { sending: Budget::new(SENDING_MAX), receiving: RefCell::default() }
    }
}

struct Receiving {
    transfer: u64,
    next_chunk: u64,
    table: State,
    _expiry: Task,
}

/// Returns the index of the snapshot, if it arrived.
pub async fn send(node: &Node, group: RaftGroup, term: u64, to: ReplicaId) -> Option<u64> {
    let _turn = node.snapshots.sending.take(1).await;
    let (picture, at, members) = {
        let log = node.store.log(group)?;
        let log = log.borrow();
        (Arc::new(log.state.as_ref()?.picture()), log.applied(), log.head.members.clone())
    };
    let transfer = node.host().random(|random| random.random());
    let mut chunk = Chunk { group, from: node.me, to, term, at, members, transfer, number: 0, last: false };
    let mut after = None;
    loop {
        let picture = picture.clone();
        let read = node.host().blocking(Lane::Upkeep, move || read_chunk(&picture, after)).await;
        let body;
        (body, after) =
            read.map_err(|error| node.store.tables.fail_database("reading metadata", &error)).ok()?;
        chunk.last = after.is_none();
        node.host().meters().add("replica_snapshot_sent_bytes", body.len() as u64);
        // A group is a replica short until this is done, and the first chunk is usually all of it.
        let class = if chunk.number == 0 { Class::Read } else { Class::Background };
        match node.rpc.call_with_body(to.node, class, &chunk, body.into(), CHUNK_TIME_MAX).await.ok()?.0 {
            ChunkReply::More if !chunk.last => chunk.number += 1,
            ChunkReply::Done => return Some(at.index),
            _ => return None,
        }
    }
}

/// Returns the encoded pairs, and their last key if more may follow.
fn read_chunk(picture: &Picture, after: Option<Bytes>) -> Result<(Bytes, Option<Bytes>), redb::Error> {
    picture.with_pairs_after(after.as_deref(), |pairs| {
        let mut packed = Vec::new();
        for (key, value) in pairs {
            Packed::push(&mut packed, (&key, Some(&value)));
            if packed.len() >= CHUNK_BYTES {
                return (packed.into(), Some(key));
            }
        }
        (packed.into(), None)
    })
}

pub fn serve(node: &Rc<Node>) {
    let receiver = node.clone();
    node.rpc.serve_with_body(move |_, chunk: Chunk, body| {
        let node = receiver.clone();
        async move {
            let (Ok(reply) | Err(reply)) = receive(&node, chunk, body).await;
            (reply, Rope::new())
        }
    });
}

async fn receive(node: &Rc<Node>, chunk: Chunk, body: Rope) -> Result<ChunkReply, ChunkReply> {
    admit(node, &chunk)?;
    let pairs = Packed::try_from(body.to_bytes()).map_err(|_| ChunkReply::Refused)?;
    let Chunk { group, transfer, number, .. } = chunk;
    let table = match node.snapshots.receiving.borrow().get(&group) {
        _ if number == 0 => node.store.tables.create(),
        Some(so_far) if (so_far.transfer, so_far.next_chunk) == (transfer, number) => so_far.table.clone(),
        _ => return Err(ChunkReply::Refused),
    };
    table.write(pairs.clone());

    if !chunk.last {
        let expiring = node.clone();
        let _expiry = node.host().spawn_scoped(async move {
            expiring.host().sleep(2 * CHUNK_TIME_MAX).await;
            expiring.snapshots.receiving.borrow_mut().remove(&group);
        });
        let receiving = Receiving { transfer, next_chunk: number + 1, table, _expiry };
        node.snapshots.receiving.borrow_mut().insert(group, receiving);
        node.store.wait_for_room_in_memory().await;
        return Ok(ChunkReply::More);
    }

    node.snapshots.receiving.borrow_mut().remove(&group);
    // A snapshot of one chunk fits in the record, and needs no checkpoint.
    let initial = if number == 0 { pairs } else { Packed::default() };
    if number > 0 {
        node.store.flush().await;
    }
    let ballot = admit(node, &chunk)?;
    node.install(
        group,
        Step::Install { ballot, at: chunk.at, members: chunk.members, table: table.id(), initial },
    );
    node.host().meters().add("replica_snapshots_installed", 1);
    Ok(ChunkReply::Done)
}

/// Whether the snapshot may replace what is here. If so, returns the ballot to go with it.
fn admit(node: &Node, chunk: &Chunk) -> Result<Ballot, ChunkReply> {
    let Chunk { at, term, ref members, .. } = *chunk;
    let is_sound = at.is_plausible() && (at.term..1 << 62).contains(&term) && members.is_valid();
    if !is_sound || chunk.to != node.me || !members.contains(node.me) {
        return Err(ChunkReply::Refused);
    }
    let fresh = Ballot { term, vote: raft::INVALID_ID };
    let Some(log) = node.store.log(chunk.group) else { return Ok(fresh) };
    let log = log.borrow();
    // A dropped replica may have a later term than the leader, which it can tell only once it is back.
    let is_outdated = match log.state {
        Some(_) => term < log.head.ballot.term,
        None => at.index <= log.head.base.index,
    };
    if is_outdated {
        Err(ChunkReply::Refused)
    } else if at.index <= log.head.commit || log.position(at.index) == Some(at) {
        // Entries beyond the snapshot may have been acknowledged, and must be kept.
        Err(ChunkReply::Done)
    } else {
        Ok(if term <= log.head.ballot.term { log.head.ballot } else { fresh })
    }
}
