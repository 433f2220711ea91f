//! A model of what Linux does above a FUSE mount, so that simulated nodes run the rules of `larkfs-vfs`.
//!
//! It keeps names, attributes and pages as Linux does, and takes the same locks in the same order. So it shows old
//! answers, and hangs, wherever Linux would. A thread may be preempted between any two steps that Linux makes under no
//! lock. It has no ACLs and no groups, and follows no symbolic link.
//!
//! | File | What it models |
//! |---|---|
//! | `linux` | The connection, which can outlast a paused or dead node, and threads that wait for a core. |
//! | `inodes` | Attributes, with their timeouts and versions. |
//! | `pages` | The page cache. |
//! | `names` | Cached names, and walks along a path. |
//! | `programs`, `files` | System calls on paths, and on descriptors and mappings. |
//! | `errands` | The node's own notices and calls. |
//! | `keeper` | Lapses. |
//! | `stops` | A thread that stands still at a chosen step. |

mod errands;
mod files;
mod inodes;
mod keeper;
mod linux;
mod names;
mod pages;
mod programs;
mod stops;

pub use files::{BusError, File};
pub use linux::{Linux, NodeState, Settings};
pub use programs::Program;
pub use stops::Stop;
