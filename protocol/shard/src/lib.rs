//! One shard's replicated state, and what each change does to it.
//!
//! The state is records in an ordered key-value store. A manager reads them through [`State`], and
//! plans a change on a [`Draft`], which yields the writes to replicate and the tokens that they
//! would make false. Followers only apply the writes. Nothing here waits or knows of other nodes.

mod acl;
mod draft;
mod extents;
mod inodes;
mod intents;
mod keys;
mod locks;
mod names;
mod roll;
mod segments;
#[cfg(test)]
mod tests;

pub use draft::{Draft, Effects, Obstacle, State};
pub use inodes::{Newborn, founding_batch};
pub use intents::{Decision, Intent, Ticket, TransactionId};
pub use names::Step;
pub use roll::{Enrolment, Presence, Receipt};
pub use segments::{Fate, Move, Piece, Usage};
