//! Checks a file system against larkfs's promises, from the outside.
//!
//! [`Worker`]s use a [`Mount`], real or simulated, and note every call in a [`History`], including
//! those that fail or never return. [`check`] then looks for any answer that a promise rules out.
//! Nothing here knows how larkfs works, or shares code with it.

mod content;
mod doors;
mod fills;
mod history;
mod mapping;
mod mount;
mod noise;
mod posix;
mod recorder;
mod rules;
pub mod snapshots;
mod workload;

pub use fills::Fills;
pub use history::{Call, Event, History, Line, Nanos, Outage, OutageKind, Reply};
pub use mount::{Access, Fault, Grip, Label, LockKind, Mount};
pub use posix::PosixMount;
pub use recorder::Recording;
pub use rules::{Promise, Report, Violation, check};
pub use workload::{Part, Plan, Worker};
