//! Who may fill a disk how far. Stores enforce this, and writers use it to foresee the answer.
//!
//! ```text
//! |--------- users ---------|-- saves that have waited --|- upkeep -|-- only lent --|-- metadata --|
//!                         usable                       users'    settled          hard         capacity
//!                           '--------------------- the reserve ---------------------'
//! ```
//!
//! Users' saves stop short of those marks by what is [withheld](Space::withheld_bytes) for the history.
//!
//! **Nothing stays above the settled limit.** The room there is lent to a fragment that replaces at least as
//! much on the same disk, and so it always comes back. Hence a segment can always be rewritten on its own
//! disks, however full they are, and on any other that has room. All that makes room is such a rewrite.
//!
//! Metadata that has outgrown its allowance may go further than users' fragments, cannot be moved, and overshoots its
//! limit. So it keeps a *margin* free, which counts as used. It is lent like the rest, and is given only to a
//! repair that has found no other room, on this disk or another. The metadata borrows it to compact itself.

use larkfs_base::MIB;
use larkfs_map::{Space, View};

const METADATA_PERMILLE: u64 = 10;
/// What the metadata of an idle node takes, with room to spare.
const METADATA_BYTES_MIN: u64 = 4 * MIB as u64;
/// A smaller capacity is of use only in tests. It is all for fragments, and the least metadata comes on top of it.
const WHOLE_CAPACITY_BYTES_MIN: u64 = 32 * MIB as u64;
const RESERVE_PERMILLE: u64 = 25;
/// What is lent must hold a fragment. A tiny disk keeps less, and can then count on it only for short segments.
pub(crate) const RESERVE_BYTES_MIN: u64 = 12 * MIB as u64;
/// More than metadata has been seen to overshoot its limit by.
const MARGIN_BYTES_MIN: u64 = 3 * MIB as u64 / 2;
/// The database shrinks only by a copy of its rows, which needs room beside it.
const METADATA_PER_MARGIN_MAX: u64 = 8;
/// A fragment of a full stripe. The rest of the allowance is for the changes that are made meanwhile.
const IDLE_BYTES_MAX: u64 = MIB as u64;

/// What metadata may take without counting as used.
pub(crate) fn metadata_allowance_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 1000 * METADATA_PERMILLE).max(METADATA_BYTES_MIN)
}

pub(crate) fn hard_limit_bytes(capacity_bytes: u64) -> u64 {
    match capacity_bytes {
        ..WHOLE_CAPACITY_BYTES_MIN => capacity_bytes - capacity_bytes / 1000 * METADATA_PERMILLE,
        _ => capacity_bytes - metadata_allowance_bytes(capacity_bytes),
    }
}

/// What metadata may take in all, beside `fragment_bytes`. It may use more of the reserve than users' fragments may, so
/// that a disk which is full of those still takes the changes that go with a save. It leaves some to be lent.
pub(crate) fn metadata_limit_bytes(capacity_bytes: u64, fragment_bytes: u64) -> u64 {
    let shared_bytes = hard_limit_bytes(capacity_bytes) - reserve_bytes(capacity_bytes) / 8;
    let room_bytes = shared_bytes.saturating_sub(fragment_bytes);
    let lent_bytes = fragment_bytes.saturating_sub(hard_limit_bytes(capacity_bytes)).min(IDLE_BYTES_MAX);
    room_bytes
        - (room_bytes / 3)
            .min(usual_margin_bytes(capacity_bytes))
            .max(room_bytes / (METADATA_PER_MARGIN_MAX + 1))
        + (metadata_allowance_bytes(capacity_bytes) - lent_bytes)
}

/// What may be lent of the allowance beside `metadata_bytes`. On a small disk, the reserve alone lends less than a fragment.
pub(crate) fn idle_bytes(capacity_bytes: u64, metadata_bytes: u64) -> u64 {
    (metadata_allowance_bytes(capacity_bytes).saturating_sub(metadata_bytes) / 3 * 2).min(IDLE_BYTES_MAX)
}

/// What is kept free beside `excess_bytes` of metadata beyond its allowance.
pub(crate) fn margin_bytes(capacity_bytes: u64, excess_bytes: u64) -> u64 {
    (excess_bytes / 2).min(usual_margin_bytes(capacity_bytes)).max(excess_bytes / METADATA_PER_MARGIN_MAX)
}

fn usual_margin_bytes(capacity_bytes: u64) -> u64 {
    (reserve_bytes(capacity_bytes) / 4).max(MARGIN_BYTES_MIN)
}

/// What is really taken.
pub(crate) fn occupied_bytes(space: Space) -> u64 {
    space.stored_bytes().saturating_sub(space.margin_bytes)
}

pub(crate) fn reserve_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 1000 * RESERVE_PERMILLE).max(RESERVE_BYTES_MIN.min(capacity_bytes / 8))
}

fn settled_limit_bytes(space: Space) -> u64 {
    let hard = hard_limit_bytes(space.capacity_bytes);
    hard - hard.saturating_sub(space.usable_bytes) / 4
}

/// What a writer should count on. At an `urgency` of 0 it stops at what is usable, because its news is old, and a
/// put that is refused wastes the rest of its stripe. At 1 it is all that the store would take from users.
pub fn room_for_users(view: &View, space: Space, urgency: f64) -> u64 {
    let taken_bytes = if garbage_covers_debts(view) { space.stored_bytes() } else { space.used_bytes };
    let reserve = hard_limit_bytes(space.capacity_bytes).saturating_sub(space.usable_bytes);
    space
        .open_bytes()
        .saturating_add((reserve as f64 * 2.0 / 3.0 * urgency) as u64)
        .saturating_sub(taken_bytes)
}

/// For copies and restored fragments that give nothing back.
pub fn room_for_upkeep(space: Space) -> u64 {
    settled_limit_bytes(space).saturating_sub(space.stored_bytes())
}

/// Whether a disk takes `bytes` of a copy or a restored fragment, which will free `refund_bytes` on it.
pub fn admits_upkeep(space: Space, bytes: u64, refund_bytes: u64) -> bool {
    occupied_bytes(space).saturating_add(bytes)
        <= hard_limit_bytes(space.capacity_bytes).saturating_add(space.idle_bytes)
        && bytes.saturating_sub(refund_bytes) <= room_for_upkeep(space)
}

/// If so, users may take room that is owed to a rebuild. A cluster in steady use has little other room, and its
/// saves would stop until the cleaner had made all that the rebuild needs.
pub fn garbage_covers_debts(view: &View) -> bool {
    view.cluster_garbage().bytes > view.cluster_space().owed_bytes
}
