//! One shard's replicated state, and what each change does to it.
//!
//! The state is records in an ordered key-value store. A manager reads them through [`State`], and
//! plans a change on a [`Draft`], which yields the writes to replicate and the tokens that they
//! would make false. Followers only apply the writes. Nothing here waits or knows of other nodes.
//!
//! | File | Mechanism |
//! |---|---|
//! | `keys`, `draft` | how records are laid out, read and changed |
//! | `inodes`, `acl`, `names`, `extents`, `locks` | what each change does to a file or a directory |
//! | `marks`, `writers` | which nodes may have unsaved writes to a file, or have lost some |
//! | `contents`, `overwrites` | refusing writes that another node's have overtaken |
//! | `links` | what it takes to bring an inode back in line with names in other shards |
//! | `rights` | who may make it |
//! | `pending` | overwriting or truncating any number of extents atomically, in a bounded change |
//! | `segments` | which stored bytes are live, and the fence that makes "dead" final |
//! | `losses` | which of the live segments cannot be read |
//! | `roll` | whom the shard may answer, and what it has answered |
//! | `intents` | its part in a change that spans shards |
//! | `undo`, `lifetimes`, `past`, `trim` | keeping old records and extents for snapshots, reading them, and letting them go |
//! | `weighing` | which snapshots hold them |
//! | `last_rights` | who could use an inode when it was deleted |
//! | `revival`, `reversion` | bringing a deleted or overwritten file back from a snapshot, without moving its bytes |

mod contents;
mod disclaimers;
mod draft;
mod extents;
mod imports;
mod inodes;
mod intents;
mod keys;
mod last_rights;
mod lifetimes;
mod links;
mod locks;
mod losses;
mod marks;
mod names;
mod open_lists;
mod overwrites;
mod past;
mod pending;
mod recognition;
mod reversion;
mod revival;
mod rights;
mod roll;
mod segments;
#[cfg(test)]
mod tests;
mod trim;
mod undo;
mod weighing;
mod writers;

pub use contents::EarlyRead;
pub use disclaimers::Disclaimer;
pub use draft::{Draft, Effects, Obstacle, State};
pub use imports::WholeInode;
pub use inodes::{Newborn, founding_batch, serials_per_allotment, skip_serials};
pub use intents::{Decision, Intent, Ticket, TransactionId};
pub use links::Link;
pub use losses::{Loss, LossKind, LossSummary};
pub use names::Step;
pub use past::{Changed, Page, Past, Version};
pub use recognition::record_kinds;
pub use reversion::Reversion;
pub use revival::Exhumed;
pub use rights::{Right, is_sticky_for};
pub use roll::{Enrolment, Presence, Receipt};
pub use segments::{Fate, Move, PIECES_PER_RELOCATION_MAX, Piece, Usage, earlier_places};
pub use undo::Held;
pub use weighing::{Births, Weight};
