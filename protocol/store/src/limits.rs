//! Who may fill a disk how far. Stores enforce this, and writers use it to foresee the answer.
//!
//! ```text
//! |------------ users ------------|-- late news --|-- upkeep --|-- only lent --|-- metadata --|
//!                               usable          users'       settled         hard          capacity
//!                                 '--------------- the reserve ---------------'
//! ```
//!
//! **Nothing stays above the settled limit.** The room there is lent to a fragment that replaces at least as
//! much on the same disk, and so it always comes back. Hence a segment can always be rewritten on its own
//! disks, however full they are, and on any other that has room. All that makes room is such a rewrite.

use larkfs_base::MIB;
use larkfs_map::Space;

const METADATA_PERMILLE: u64 = 10;
const RESERVE_PERMILLE: u64 = 25;
/// What is lent must hold a fragment. A tiny disk keeps less, and can then count on it only for short segments.
pub(crate) const RESERVE_BYTES_MIN: u64 = 12 * MIB as u64;

/// What one disk gets back once the segments that a put replaces are gone.
#[derive(Debug, Clone, Copy, Default)]
pub struct Refund {
    pub stored_bytes: u64,
    /// For fragments that it lacks, and will not have to restore.
    pub owed_bytes: u64,
}

pub(crate) fn hard_limit_bytes(capacity_bytes: u64) -> u64 {
    capacity_bytes - capacity_bytes / 1000 * METADATA_PERMILLE
}

pub(crate) fn reserve_bytes(capacity_bytes: u64) -> u64 {
    (capacity_bytes / 1000 * RESERVE_PERMILLE).max(RESERVE_BYTES_MIN.min(capacity_bytes / 8))
}

fn settled_limit_bytes(space: Space) -> u64 {
    let hard = hard_limit_bytes(space.capacity_bytes);
    hard - hard.saturating_sub(space.usable_bytes) / 4
}

/// What a store would still take from users.
pub fn room_for_users(space: Space) -> u64 {
    room_to_aim_at(space, 1.0)
}

/// What a writer should count on. At an `urgency` of 0 it stops at what is usable, because its news is old, and a
/// put that is refused wastes the rest of its stripe.
pub fn room_to_aim_at(space: Space, urgency: f64) -> u64 {
    let reserve = hard_limit_bytes(space.capacity_bytes).saturating_sub(space.usable_bytes);
    (space.usable_bytes + ((reserve / 3) as f64 * urgency) as u64).saturating_sub(space.used_bytes)
}

/// What it would take of copies that give nothing back.
pub fn room_for_upkeep(space: Space) -> u64 {
    settled_limit_bytes(space).saturating_sub(space.used_bytes)
}

/// Whether it takes `bytes` of a copy or a restored fragment.
pub fn admits_upkeep(space: Space, bytes: u64, refund: Refund) -> bool {
    let settles = |taken: u64, refund: u64| {
        refund >= bytes || taken.saturating_add(bytes - refund) <= settled_limit_bytes(space)
    };
    let stored_bytes = space.used_bytes.saturating_sub(space.owed_bytes);
    stored_bytes.saturating_add(bytes) <= hard_limit_bytes(space.capacity_bytes)
        && settles(stored_bytes, refund.stored_bytes)
        && settles(space.used_bytes, refund.stored_bytes + refund.owed_bytes)
}
