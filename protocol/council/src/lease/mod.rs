//! The rules of a lease, as two state machines that are told the time.
//!
//! A [`Holder`] relies on its lease for a little less than a [`TERM`] from when it *sent* a request
//! that a majority of one council granted. A [`Grantor`] stands by its grant for a whole term from
//! when it *received* that request. So once a majority has stopped granting and their grants have run
//! out, the holder has stopped relying on the lease, and no clock was compared with another.

mod grantor;
mod holder;

pub use grantor::Grantor;
pub use holder::Holder;
pub use larkfs_base::lease_times::{RENEWAL_INTERVAL, TERM, TERM_HELD};

pub fn majority_of(seats: usize) -> usize {
    seats / 2 + 1
}
