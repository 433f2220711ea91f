//! Ending the state in which operators have had both sides of a dead switch go on without each other.
//!
//! Neither side has any business with the other, and each shuts the other's messages out. So each chair keeps calling, past
//! that fence, at the addresses that its side has given up. Both sides know from their lineages which one yields. That
//! one stops once it hears that the other works, and its disks are left as they are: what was saved there is nowhere else.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, NodeId};
use larkfs_host::rpc::Peer;
use larkfs_map::{Kinship, Lineage};
use serde::{Deserialize, Serialize};

use super::Contacts;
use super::twins::is_other_side;

const CHALLENGE_PAUSE: Duration = Duration::from_secs(5);
/// A rival that has not answered for so long has been switched off or emptied.
const REMEMBERED_TIME: Duration = Duration::from_secs(16);
const REMEMBERED_MAX: usize = 10;
pub(super) const OUTRANKED: &str =
    "`larkfs accept-loss` was run on both sides of a broken network, and the other side has kept more nodes";

/// When each was last heard.
pub(super) type Rivals = BTreeMap<SocketAddr, Instant>;

#[derive(Serialize, Deserialize)]
pub struct Challenge {
    map_version: u64,
    /// Without its reigns.
    lineage: Lineage,
    /// Where its council's seats are.
    seats: Vec<(NodeId, SocketAddr)>,
    has_lease: bool,
    is_answer: bool,
}

impl Contacts {
    /// For the chair.
    pub async fn seek_rivals(self: Rc<Self>) {
        loop {
            self.latest_map().possible_rivals().for_each(|address| self.challenge(address, false));
            self.rpc.host().sleep(CHALLENGE_PAUSE).await;
        }
    }

    /// Some of the nodes of another side that have been heard lately, whether or not they have stopped.
    pub fn rivals(&self) -> Vec<SocketAddr> {
        let (mut rivals, now) = (self.rivals.borrow_mut(), self.rpc.host().now());
        rivals.retain(|_, heard_at| now - *heard_at < REMEMBERED_TIME);
        rivals.keys().copied().collect()
    }

    pub(super) fn has_lease(&self) -> bool {
        self.view.get().is_some_and(|view| view.valid_lease().is_some())
    }

    fn challenge(&self, address: SocketAddr, is_answer: bool) {
        let map = self.latest_map();
        let lineage = Lineage { reigns: Vec::new(), ..map.lineage.clone() };
        let seats =
            map.council.seats.iter().filter_map(|it| Some((it.node, map.members.get(&it.node)?.address)));
        let challenge = Challenge {
            map_version: map.version,
            lineage,
            seats: seats.collect(),
            has_lease: self.has_lease(),
            is_answer,
        };
        self.rpc.cast_past_fence(Peer::Address(address), &challenge);
    }

    pub(super) fn serve_challenges(self: &Rc<Self>) {
        let (challenged, told) = (self.clone(), Rc::downgrade(self));
        self.rpc.serve(move |caller, challenge: Challenge| {
            let challenged = challenged.clone();
            async move { challenged.meet_challenge(caller.address, &challenge).await }
        });
        self.rpc.on_later_era(move |from| _ = told.upgrade().inspect(|it| it.challenge(from, false)));
    }

    async fn meet_challenge(&self, from: SocketAddr, other: &Challenge) {
        let (map, host) = (self.latest_map(), self.rpc.host());
        let has_started = self.view.get().is_some();
        match map.lineage.kinship(map.version, &other.lineage, other.map_version) {
            kinship if is_other_side(kinship) && self.is_copy(from, &other.seats).await => {}
            Kinship::Rival { yields: true } if has_started && other.has_lease => {
                host.machine().restart(OUTRANKED)
            }
            Kinship::Rival { .. } => {
                let mut rivals = self.rivals.borrow_mut();
                rivals.insert(from, host.now());
                if rivals.len() > REMEMBERED_MAX {
                    let oldest = rivals.iter().min_by_key(|&(_, at)| at).map(|(&address, _)| address);
                    rivals.retain(|&address, _| Some(address) != oldest);
                }
            }
            Kinship::Superseded if has_started => {
                host.machine().restart("an operator has founded the council anew without this node")
            }
            _ => {}
        }
        if !other.is_answer {
            self.challenge(from, true);
        }
    }
}
