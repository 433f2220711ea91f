//! Reading, comparing and restoring snapshots. See journal/snapshots.md.
//!
//! A snapshot never changes, so none of this needs a token, a lease or a client. A node answers only small, bounded
//! [`Request`]s. All that grows with a user's data is built on those by [`History`], which can run in another process.
//!
//! | File | Mechanism |
//! |---|---|
//! | `questions` | what a manager answers about its shard's past |
//! | `service` | a node's answers to requests |
//! | `guest` | what a user who is not root may ask |
//! | `rights` | whether a user could reach an inode then, and has not lost that right |
//! | `history` | the requests as typed calls, without their bounds |
//! | `versions` | finding a path in each snapshot |
//! | `changes` | what differs between two snapshots |
//! | `restore` | putting a file or a tree back |
//! | `undo` | keeping a restore's two snapshots while it runs |
//! | `browser` | the `.snapshot` of every directory |
//! | `usage` | how much a tree holds, and whether that is over its quota |

mod browser;
mod changes;
mod guest;
mod history;
mod questions;
mod restore;
mod rights;
mod service;
mod undo;
mod usage;
mod versions;

pub use browser::{Browser, Found, Listed};
pub use changes::{Change, ChangeKind};
pub use history::{History, child_path, walk};
pub use larkfs_shard::Version;
pub use restore::{Mount, Outcome, Restore, Target};
pub use service::{Answer, Error, Overview, Pieces, Request, Result};
pub use usage::Usage;
pub use versions::{FileVersion, Trail};
