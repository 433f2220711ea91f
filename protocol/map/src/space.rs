//! Soft state that rides on lease renewals. It is always a little old.

use larkfs_base::codec::Since;
use larkfs_base::{Ino, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{HistorySpace, Readability, Standing};

/// What a node tells the council of itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Until it is, `space` says nothing. An open store on a disk that others have filled has no capacity either.
    pub is_store_open: bool,
    pub space: Space,
    pub store_history: StoreHistory,
    /// In the shards that this node manages.
    pub garbage: Garbage,
    /// Likewise.
    pub verification: Verification,
    /// Likewise.
    pub history: HistorySpace,
    /// Fragments that this node knows or fears to be missing or damaged: see [`Missing`](crate::Missing).
    pub fragments_missing: u64,
    /// Set while some of them wait for room that it has not been able to make.
    pub repair_lacks_room: bool,
    /// Shards that this node manages, and most of whose voters are up.
    pub shards_managed: u32,
    /// Those of them whose voters are not yet the ones that the map names.
    pub shards_moving: u32,
    /// One of them, and a node that is up but whose replica of it has not caught up.
    pub lagging_replica: Option<(ShardId, NodeId)>,
    /// Shards that it is meant to manage, and has left to others for a while because it was slow.
    pub shards_declined: u32,
    /// Shards that it manages, and that refuse new files because a replica has no room for their metadata.
    pub shards_without_room: u32,
    /// A node that is up, and with which this node's connections stall while datagrams pass.
    pub bad_path: Option<NodeId>,
    /// Set if it has set aside a copy of a shard in whose place the cluster has a placeholder.
    pub has_missing_shard: bool,
    /// A shard that it manages, and in which it has met a record that makes no sense.
    #[serde(with = "Since::<8>")]
    pub spoilt_shard: Option<ShardId>,
    /// Set if what it has set aside has commits that their shards have forgotten.
    #[serde(with = "Since::<8>")]
    pub keeps_other_history: bool,
    /// Set once a repair that lacks room has restored nothing for a minute.
    #[serde(with = "Since::<8>")]
    pub is_repair_stuck: bool,
    /// Set while a save waits for room that the history has beyond its reserve.
    #[serde(with = "Since::<9>")]
    pub is_save_waiting: bool,
    #[serde(with = "Since::<9>")]
    pub standstill: Option<Standstill>,
}

/// The call that has waited longest on a node, once that is long.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standstill {
    /// `None` if the whole mount is catching up after a lapse.
    pub ino: Option<Ino>,
    pub seconds: u64,
}

/// How far a store's writes have got, by the numbers of its batches. A store that opens with fewer batches than it
/// last reported may have lost fragments: its file was emptied, or put back from a backup.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreHistory {
    /// Drawn each time that the store is opened.
    pub opening: u32,
    /// The last batch of which the store found a fragment then.
    pub found_batch: u64,
    /// The last batch in which it has stored a fragment.
    pub latest_batch: u64,
}

impl StoreHistory {
    /// Also true of a store whose latest fragments were deleted, which costs only a needless verification.
    pub fn is_behind(self, earlier: StoreHistory) -> bool {
        self.opening != earlier.opening && self.found_batch < earlier.latest_batch
    }
}

/// Disk space for fragments, parity included: of one node, or of all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// As in the map. The capacity is less if others have filled the disk.
    pub configured_bytes: u64,
    pub capacity_bytes: u64,
    /// The part of the capacity that files and their history may fill. The rest is kept for cleaning, repair and metadata.
    pub usable_bytes: u64,
    pub used_bytes: u64,
    /// The part of `used_bytes` that is metadata, beyond the little that is set aside for it.
    pub metadata_bytes: u64,
    /// The part of `metadata_bytes` that is still empty, and is kept so that cleaning and repair can go on.
    pub margin_bytes: u64,
    /// What is set aside for metadata, is not needed for it now, and may be lent to the cleaner.
    pub idle_bytes: u64,
    /// The part of `used_bytes` that is still empty, and kept for fragments that are yet to be restored.
    pub owed_bytes: u64,
    /// What has been deleted in the last few seconds. Under steady churn, about as much is still on its way out.
    pub freed_bytes: u64,
    /// The part of `used_bytes` that its disk is about to let go of: the slots that have passed to other nodes, where
    /// they count too.
    pub leaving_bytes: u64,
    /// The part of `used_bytes` that may have been deleted while its node was away. Its sweep is finding out.
    pub unswept_bytes: u64,
    /// The capacity of those nodes that have next to no room left for users.
    pub crowded_bytes: u64,
    /// Only in the sum for a cluster: the part of `usable_bytes` that cannot be filled, because the disks are unequal.
    pub stranded_bytes: u64,
    /// The part of `usable_bytes` that is kept empty for the history's reserve. Only cleaning and repair may use it.
    #[serde(with = "Since::<9>")]
    pub withheld_bytes: u64,
}

impl Space {
    /// What is taken, without what is owed.
    pub fn stored_bytes(self) -> u64 {
        self.used_bytes.saturating_sub(self.owed_bytes)
    }

    /// What is used, with each fragment counted only where it will stay.
    pub fn staying_bytes(self) -> u64 {
        self.used_bytes.saturating_sub(self.leaving_bytes)
    }

    /// The same disks, if the margin of their metadata may be taken.
    pub fn with_free_margin(self) -> Space {
        let [used_bytes, metadata_bytes] =
            [self.used_bytes, self.metadata_bytes].map(|bytes| bytes.saturating_sub(self.margin_bytes));
        Space { used_bytes, metadata_bytes, margin_bytes: 0, ..self }
    }

    /// What one node's disk adds to the sum for the cluster. Only a node that serves is given new data, so no other has
    /// room to offer. What a draining node still holds needs room on the rest.
    pub fn counted_for(self, standing: Standing) -> Space {
        match standing {
            Standing::Serving => self,
            Standing::Draining => {
                let Space { metadata_bytes, margin_bytes, owed_bytes, freed_bytes, .. } = self;
                Space {
                    used_bytes: if larkfs_base::planted("moving-slots-count-twice") {
                        self.used_bytes
                    } else {
                        self.staying_bytes()
                    },
                    metadata_bytes,
                    margin_bytes,
                    owed_bytes,
                    freed_bytes,
                    ..Space::default()
                }
            }
            Standing::Joining | Standing::Lost => Space::default(),
        }
    }

    /// The same disks, if the empty part of the history's reserve may be taken.
    pub fn with_nothing_withheld(self) -> Space {
        Space { withheld_bytes: 0, ..self }
    }

    /// How far saves may fill the disks.
    pub fn open_bytes(self) -> u64 {
        self.usable_bytes.saturating_sub(self.withheld_bytes)
    }

    /// What files and their history may take, if they are counted as stripes of full width.
    pub fn unstranded_bytes(self) -> u64 {
        self.usable_bytes.saturating_sub(self.stranded_bytes)
    }

    /// The part of that which saves may fill.
    pub fn fillable_bytes(self) -> u64 {
        let product = u128::from(self.unstranded_bytes()) * u128::from(self.open_bytes());
        (product / u128::from(self.usable_bytes.max(1))) as u64
    }

    /// Whether something else has taken room on this disk, and the `others` are not in much the same state.
    pub fn is_squeezed_beside(self, others: [Space; 2]) -> bool {
        let is_squeezed = |space: Space| space.capacity_bytes < space.configured_bytes;
        let is_alike =
            |other: Space| is_squeezed(other) && other.capacity_bytes / 16 * 15 <= self.capacity_bytes;
        is_squeezed(self) && !others.into_iter().any(is_alike)
    }
}

impl std::iter::Sum for Space {
    fn sum<I: Iterator<Item = Space>>(parts: I) -> Space {
        parts.fold(Space::default(), |all, part| Space {
            configured_bytes: all.configured_bytes.saturating_add(part.configured_bytes),
            capacity_bytes: all.capacity_bytes.saturating_add(part.capacity_bytes),
            usable_bytes: all.usable_bytes.saturating_add(part.usable_bytes),
            used_bytes: all.used_bytes.saturating_add(part.used_bytes),
            metadata_bytes: all.metadata_bytes.saturating_add(part.metadata_bytes),
            margin_bytes: all.margin_bytes.saturating_add(part.margin_bytes),
            idle_bytes: all.idle_bytes.saturating_add(part.idle_bytes),
            owed_bytes: all.owed_bytes.saturating_add(part.owed_bytes),
            freed_bytes: all.freed_bytes.saturating_add(part.freed_bytes),
            leaving_bytes: all.leaving_bytes.saturating_add(part.leaving_bytes),
            unswept_bytes: all.unswept_bytes.saturating_add(part.unswept_bytes),
            crowded_bytes: all.crowded_bytes.saturating_add(part.crowded_bytes),
            stranded_bytes: all.stranded_bytes.saturating_add(part.stranded_bytes),
            withheld_bytes: all.withheld_bytes.saturating_add(part.withheld_bytes),
        })
    }
}

/// Disk space that the cleaner could win back: in one manager's shards, or in all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    pub bytes: u64,
    /// How well the best segments would repay cleaning. Managers that have much worse ones hold back.
    pub best_score: u32,
    /// Shards that are cleaning, or waiting for their turn to.
    pub contenders: u32,
    /// Shards that have been surveyed for this. In the cluster's sum it is zero while any may be missing.
    pub shards: u32,
}

impl std::iter::Sum for Garbage {
    fn sum<I: Iterator<Item = Garbage>>(parts: I) -> Garbage {
        parts.fold(Garbage::default(), |all, part| Garbage {
            bytes: all.bytes.saturating_add(part.bytes),
            best_score: all.best_score.max(part.best_score),
            contenders: all.contenders.saturating_add(part.contenders),
            shards: all.shards.saturating_add(part.shards),
        })
    }
}

/// What managers know of whether their segments can be read: in one shard, in one node's shards, or in all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// How many shards the other fields cover.
    pub shards: u32,
    /// Each of them has dealt with every [`Group::suspected_at`](crate::Group::suspected_at) up to this map version.
    pub through: u64,
    /// Segments that wait for a node that is down.
    pub unavailable: u64,
    /// Segments that are lost, and that no operator has accepted as lost.
    pub lost: u64,
    /// Segments whose loss an operator has accepted, and that files still point to.
    pub accepted: u64,
}

impl Verification {
    /// What this shows of the shards that it covers.
    pub fn readability(self, last_suspicion: u64) -> Readability {
        match self {
            Verification { lost: 1.., .. } if larkfs_base::planted("losses-go-unreported") => {
                Readability::Readable
            }
            Verification { lost: 1.., .. } => Readability::Lost,
            Verification { unavailable: 1.., .. } => Readability::Unavailable,
            Verification { shards: 1.., through, .. } if through < last_suspicion => Readability::Unverified,
            _ => Readability::Readable,
        }
    }
}

impl std::iter::Sum for Verification {
    fn sum<I: Iterator<Item = Verification>>(parts: I) -> Verification {
        let both = |all: Verification, part: Verification| Verification {
            shards: all.shards.saturating_add(part.shards),
            through: all.through.min(part.through),
            unavailable: all.unavailable.saturating_add(part.unavailable),
            lost: all.lost.saturating_add(part.lost),
            accepted: all.accepted.saturating_add(part.accepted),
        };
        parts.filter(|part| part.shards > 0).reduce(both).unwrap_or_default()
    }
}
