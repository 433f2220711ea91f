//! What the other parts may ask of the council.

use std::time::Duration;

use larkfs_base::{GroupId, LeaseId, NodeId, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{Allotment, HeldLease, View};

const RULING_TIME_MAX: Duration = Duration::from_secs(2);
const CONFIRMATION_RETRY_PAUSE: Duration = Duration::from_millis(100);
const PENDING_PAUSE: Duration = Duration::from_millis(200);
const PENDING_TIME_MAX: Duration = Duration::from_secs(50);
const ELECTION_TIME_MAX: Duration = Duration::from_secs(3);
const ELECTION_PAUSE: Duration = Duration::from_millis(20);

/// Each may be made twice without harm. Those that must not come late travel in a [`DatedPetition`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Petition {
    /// Its holder renews it, but answers no recall, not even by way of the council.
    EndLease(LeaseId),
    /// Its holder is quarantined for a sick link, and others wait for its tokens or locks. A quarantine outlasts its
    /// cause, so this is granted only while the holder still reports the symptom.
    EndLeaseIfStillSick(LeaseId),
    /// The slot's node has all that it should hold, as listed under `version` of the group.
    SlotFilled { group: GroupId, version: u64, slot: usize },
    /// Moves a node's duties to others, or stops doing so.
    Drain { node: NodeId, draining: bool },
    /// Gives up on a node that is down, once the managers have found that all saved data can be read without it.
    Forget(NodeId),
    /// Gives up on these nodes, and on all that are forgotten, even though data or metadata may be lost with them.
    WriteOff(Vec<NodeId>),
    /// Its holder has resumed it after a lapse. Once this is granted, the lease will not be ended for that lapse.
    ConfirmLease(LeaseId),
    /// Changes nothing, and is granted if the cluster has just so many shards.
    ConfirmShards { count: usize },
    /// All names and inodes have been found to agree, in a comparison that began after this version of the map.
    NamesAgree { doubted_at: u64 },
    /// Granted if these nodes can stop now, beside all that are down or have their turns. They then have theirs.
    TakeTurns(Vec<NodeId>),
    /// These nodes will not stop after all.
    GiveUpTurns(Vec<NodeId>),
    /// Sets or clears [`Member::is_restarting`](crate::Member::is_restarting) for the holder of this lease.
    Restarting(LeaseId, bool),
    /// [`Petition::TakeTurns`] for drained stores that have said that they hold nothing. Since level 7.
    TakeIdleTurns(Vec<NodeId>),
    /// Granted if the shard's allotment is still the `known` one. Since level 8.
    Allot { shard: ShardId, known: Option<Allotment>, wanted: Allotment },
}

impl Petition {
    /// Whether an operator may want the opposite later.
    fn is_perishable(&self) -> bool {
        use Petition::{Drain, Forget, GiveUpTurns, TakeIdleTurns, TakeTurns, WriteOff};
        matches!(
            self,
            Drain { .. } | Forget(_) | WriteOff(_) | TakeTurns(_) | TakeIdleTurns(_) | GiveUpTurns(_)
        )
    }
}

/// Its sender may be paused or cut off before it arrives. So it is denied once the lease under which it was made has ended.
#[derive(Serialize, Deserialize)]
pub struct DatedPetition {
    pub petition: Petition,
    pub lease: LeaseId,
}

impl Request for DatedPetition {
    const METHOD: Method = Method(Service::Council, 23);
    type Reply = Ruling;
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Ruling {
    Granted,
    /// With a reason for an operator to read.
    Denied(String),
    NotLeader,
    /// The council is finding out, and should be asked again. The reason is as for a denial.
    Pending(String),
}

impl Request for Petition {
    const METHOD: Method = Method(Service::Council, 0);
    type Reply = Ruling;
}

#[derive(Debug, Clone, PartialEq, thiserror::Error)]
pub enum PetitionError {
    #[error("{0}")]
    Denied(String),
    #[error("the council has no leader that this node can reach")]
    NoLeader,
}

impl View {
    /// Returns false once `lease` has ended, and true once it is sure to outlive every lapse that it has had.
    ///
    /// Seats resume a lapsed lease without asking the chair, which may already have heard them say that it had run out.
    /// The lease is then valid for a moment, and is ended all the same. This asks nobody unless there was a lapse.
    pub async fn confirm_lease(&self, lease: LeaseId) -> bool {
        while self.wait_for_lease().await.id == lease {
            let Some(resumed_at) = self.lease_resumed_at().get() else { return true };
            match self.petition(&Petition::ConfirmLease(lease)).await {
                Ok(()) => self.lease_resumed_at().update(|latest| latest.filter(|&at| at != resumed_at)),
                Err(_) => self.host().sleep(CONFIRMATION_RETRY_PAUSE).await,
            }
        }
        false
    }

    /// Tries each seat of the council once, and asks again for as long as the ruling is pending, up to a limit.
    pub async fn petition(&self, petition: &Petition) -> Result<(), PetitionError> {
        self.petition_under(self.valid_lease(), petition).await
    }

    async fn petition_under(
        &self,
        lease: Option<HeldLease>,
        petition: &Petition,
    ) -> Result<(), PetitionError> {
        let deadline = self.host().now() + PENDING_TIME_MAX;
        let lease = lease.filter(|_| petition.is_perishable());
        let dated = lease.map(|held| DatedPetition { petition: petition.clone(), lease: held.id });
        loop {
            let ruling = match &dated {
                Some(dated) => self.ask_seats(dated).await,
                None => self.ask_seats(petition).await,
            };
            match ruling {
                Ruling::Granted => return Ok(()),
                Ruling::Pending(_) if self.host().now() < deadline => self.host().sleep(PENDING_PAUSE).await,
                Ruling::Pending(reason) | Ruling::Denied(reason) => {
                    return Err(PetitionError::Denied(reason));
                }
                Ruling::NotLeader => return Err(PetitionError::NoLeader),
            }
        }
    }

    /// Like [`petition`](Self::petition), but waits for an election, since the chair may just have gone.
    pub async fn insist(&self, petition: &Petition) -> Result<(), PetitionError> {
        let (host, lease, mut deadline) = (self.host(), self.valid_lease(), None);
        loop {
            match self.petition_under(lease, petition).await {
                Err(PetitionError::NoLeader)
                    if host.now() < *deadline.get_or_insert(host.now() + ELECTION_TIME_MAX) =>
                {
                    host.sleep(ELECTION_PAUSE).await
                }
                ruling => return ruling,
            }
        }
    }

    /// Those that are likeliest to answer come first.
    pub(crate) fn seats_to_ask(&self) -> Vec<NodeId> {
        let mut seats: Vec<NodeId> = self.map().council.seats.iter().map(|seat| seat.node).collect();
        seats.sort_by_key(|&node| self.rpc().is_silent(node) || self.map().ailment_of(node).is_some());
        seats
    }

    async fn ask_seats(&self, petition: &impl Request<Reply = Ruling>) -> Ruling {
        for node in self.seats_to_ask() {
            match self.rpc().call(node, petition, RULING_TIME_MAX).await {
                Ok(Ruling::NotLeader) | Err(_) => {}
                Ok(ruling) => return ruling,
            }
        }
        Ruling::NotLeader
    }
}
