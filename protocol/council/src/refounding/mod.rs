//! Founding the council anew on an operator's word, from whatever disks are left.
//!
//! This is for a cluster that can no longer start or grant leases: most of its seats are gone, or have come back from
//! backups. No vote can be taken then, so one node does it all, in three steps.
//! 1. It asks every node that it can find what it holds (`holdings`). It goes on only if nobody hears a council, and
//!    every member that has duties has answered, is up with an empty disk and a name of its own, or was named as gone.
//! 2. It asks again, and each node first stops its replicas, so that the answers stay true.
//! 3. It works out the first map of a new *era* (`plan`), and hands it out as a `charter`. Each node writes that down,
//!    and starts afresh under it.
//!
//! Nothing is deleted on the way, so after a failure at any point the operator simply asks again. A node that was left out
//! is of an earlier era: nobody hears it, and when it starts again it sets its metadata aside as any old disk does.

pub(crate) mod charter;
mod choice;
pub(crate) mod holdings;
pub(crate) mod placeholders;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::codec::Since;
use larkfs_host::rpc::{Peer, Rpc};
use larkfs_map::ClusterMap;
use rand::Rng;
use serde::{Deserialize, Serialize};

use self::charter::Charter;
use self::choice::Choice;
use self::holdings::{AskHoldings, AskLatestMap, Attempt, Held, Holdings, StayFrozen};
use self::plan::Census;
use crate::impasse::Plight;

const ASKED_AT_ONCE_MAX: usize = 64;
/// A node reads through all the metadata that it has set aside before it answers.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);
const REMINDER_PAUSE: Duration = Duration::from_secs(1);
/// Runs that meet may spoil each other, so each tries again after a pause that it draws at random.
const ATTEMPTS_MAX: usize = 5;
const RETRY_PAUSE: Duration = Duration::from_secs(3);
/// The operator has just been told to start every machine, and nothing tells one that is starting from one that is off.
const STARTING_TIME_MAX: Duration = Duration::from_secs(45);
const CENSUS_PAUSE: Duration = Duration::from_secs(1);

/// What founding the council anew does, or would do. The fields' names are what `--json` prints.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Refounding {
    /// How many nodes bring their disks.
    pub nodes_kept: usize,
    /// Their machines are up with empty disks, or were named as gone.
    pub nodes_given_up: Vec<String>,
    /// They have duties, do not answer, and were not named. Nothing is done while there are any.
    pub nodes_awaited: Vec<String>,
    /// They have another history than the one that goes on. What was saved only there is given up.
    pub nodes_forked: Vec<String>,
    /// They wait with a later history, and are left out, since no operator has chosen one.
    #[serde(default, with = "Since::<8>")]
    pub nodes_left_behind: Vec<String>,
    pub shards: usize,
    /// They go on from a copy that may lack their last changes.
    pub shards_in_doubt: usize,
    /// No disk that answers has a copy of them, so they begin again empty.
    pub shards_missing: usize,
    /// One of those has the root directory. What the others had is then under no name that could be listed.
    pub root_missing: bool,
}

#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum RefoundError {
    #[error("this node has no metadata of its own, or is still opening it: ask one that has kept its disk")]
    NoHoldings,
    #[error("no node that answers has a map of the cluster")]
    NoMap,
    #[error("no node is called {0}")]
    Unknown(String),
    #[error("no node called {0} answers, so its history cannot be kept: start it")]
    NotKeepable(String),
    #[error("{0} and {1} have different histories: give --keep the id or address of one")]
    TwoHistories(String, String),
    #[error("{0}")]
    Unchosen(Plight),
    #[error("{0} is up, so it is not gone")]
    NotGone(String),
    #[error("{0} is the id of one node and the name of another: give its address instead")]
    Ambiguous(String),
    #[error("these nodes do not answer: {}. Start them, or name them with --gone", .0.join(", "))]
    Awaited(Vec<String>),
    #[error(
        "{0} has stopped answering, cannot write to its disk, or is busy with another run of this command. \
         Nothing was deleted: run the command again"
    )]
    Interrupted(String),
}

/// `gone` are names, ids or addresses. Unless `is_confirmed`, nothing is changed. Otherwise every node that answers
/// restarts, this one too, and nodes that may still be starting are first given some time to answer.
///
/// Returns `None`, and does nothing, while any node hears a council that can do the job: that is, unless backups have left
/// some shard without a copy that it can go on from, or nodes have come back with what the cluster had given up.
pub async fn refound(
    rpc: &Rpc,
    gone: &[String],
    is_confirmed: bool,
) -> Result<Option<Refounding>, RefoundError> {
    refound_keeping(rpc, gone, &[], is_confirmed).await
}

/// The same, but where there are two histories it goes on in that of the nodes named by `keep`, even if a council is heard.
pub async fn refound_keeping(
    rpc: &Rpc,
    gone: &[String],
    keep: &[String],
    is_confirmed: bool,
) -> Result<Option<Refounding>, RefoundError> {
    let mut outcome = try_refounding(rpc, gone, keep, is_confirmed, STARTING_TIME_MAX).await;
    for _ in 1..if larkfs_base::planted("spoilt-foundings-are-left") { 1 } else { ATTEMPTS_MAX } {
        if !matches!(outcome, Err(RefoundError::Interrupted(_))) {
            break;
        }
        tracing::warn!(?outcome, "founding the council anew was interrupted, and is tried again");
        rpc.host().sleep(rpc.host().jitter(RETRY_PAUSE)).await;
        outcome = match try_refounding(rpc, gone, keep, is_confirmed, Duration::ZERO).await {
            // They have answered before, so they are most likely restarting.
            Err(RefoundError::Awaited(nodes)) => Err(RefoundError::Interrupted(nodes.join(", "))),
            outcome => outcome,
        };
    }
    outcome
}

async fn try_refounding(
    rpc: &Rpc,
    gone: &[String],
    keep: &[String],
    is_confirmed: bool,
    patience: Duration,
) -> Result<Option<Refounding>, RefoundError> {
    let began = rpc.host().now();
    let census = loop {
        let census = take_census(rpc, gone, keep, None).await?;
        if !census.needs_refounding() {
            return Ok(None);
        }
        let outlook = census.outlook()?;
        if !is_confirmed {
            return Ok(Some(outlook));
        }
        let is_overdue = rpc.host().now() - began >= patience;
        if outlook.nodes_awaited.is_empty() && (is_overdue || !census.has_unready_node) {
            break census;
        } else if is_overdue {
            return Err(RefoundError::Awaited(outlook.nodes_awaited));
        }
        rpc.host().sleep(CENSUS_PAUSE).await;
    };

    let attempt =
        Attempt { began: rpc.host().wall_clock(), tag: rpc.host().random(|random| random.random()) };
    let _reminders = rpc.host().spawn_scoped(keep_frozen(rpc.clone(), attempt, census.addresses().collect()));
    let census = take_census(rpc, gone, keep, Some(attempt)).await?;
    let outlook = census.outlook()?;
    if let Some(silent) = outlook.nodes_awaited.first() {
        return Err(RefoundError::Interrupted(silent.clone()));
    }
    let charter = rpc.host().random(|random| census.charter(attempt, rpc.address(), random))?;
    tracing::warn!(?outlook, "an operator is founding the council anew");
    // This node has the only seat, and goes last: it could not hand out the charter after its restart.
    let others = census.addresses().filter(|&address| address != rpc.address());
    hand_out(rpc, &charter, others).await?;
    hand_out(rpc, &charter, [rpc.address()].into_iter()).await?;
    Ok(Some(outlook))
}

async fn keep_frozen(rpc: Rpc, attempt: Attempt, addresses: Vec<SocketAddr>) {
    loop {
        rpc.host().sleep(REMINDER_PAUSE).await;
        addresses.iter().for_each(|&address| rpc.cast(Peer::Address(address), &StayFrozen(attempt)));
    }
}

/// Asks this node, and then every address that any answer names.
async fn take_census(
    rpc: &Rpc,
    gone: &[String],
    keep: &[String],
    freezes: Option<Attempt>,
) -> Result<Census, RefoundError> {
    let (mut asked, mut next) = (BTreeSet::new(), BTreeSet::from([rpc.address()]));
    let (mut held, mut emptied) = (BTreeMap::<SocketAddr, Held>::new(), Vec::new());
    let mut has_unready_node = false;
    while !next.is_empty() {
        asked.extend(&next);
        let ask = async |address| {
            (address, rpc.call(Peer::Address(address), &AskHoldings { freezes }, ANSWER_TIME_MAX).await)
        };
        let mut answers =
            stream::iter(std::mem::take(&mut next)).map(ask).buffer_unordered(ASKED_AT_ONCE_MAX);
        while let Some((address, answer)) = answers.next().await {
            match answer {
                Ok(Holdings::Held(mut it)) => {
                    next.extend(std::mem::take(&mut it.acquaintances).difference(&asked));
                    held.insert(address, *it);
                }
                Ok(Holdings::Empty { name }) => emptied.push((address, name)),
                Ok(Holdings::Unknown) => has_unready_node = true,
                Err(_) => {}
            }
        }
    }
    let own = held.get(&rpc.address()).ok_or_else(|| match freezes {
        Some(_) => RefoundError::Interrupted(rpc.address().to_string()),
        None => RefoundError::NoHoldings,
    })?;
    if let Some(plight) = own.plight.filter(|_| own.is_left_behind() && keep.is_empty()) {
        return Err(RefoundError::Unchosen(plight));
    }
    let choice = Choice::make(&mut held, keep)?;
    let (address, latest) = choice.latest(&held, rpc.address());
    let map: ClusterMap = (rpc.call(Peer::Address(address), &AskLatestMap, ANSWER_TIME_MAX).await)
        .map_err(|_| RefoundError::Interrupted(latest.name.clone()))?;
    if map.version == 0 {
        return Err(RefoundError::NoMap);
    }
    Ok(Census::new(map, held, choice, emptied, gone.into(), has_unready_node))
}

async fn hand_out(
    rpc: &Rpc,
    charter: &Charter,
    addresses: impl Iterator<Item = SocketAddr>,
) -> Result<(), RefoundError> {
    let hand = async |address| {
        let is_taken = rpc.call(Peer::Address(address), charter, ANSWER_TIME_MAX).await == Ok(true);
        (!is_taken).then_some(address)
    };
    let missed: Vec<_> =
        stream::iter(addresses).map(hand).buffer_unordered(ASKED_AT_ONCE_MAX).collect().await;
    missed.into_iter().flatten().next().map_or(Ok(()), |it| Err(RefoundError::Interrupted(it.to_string())))
}
