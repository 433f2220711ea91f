//! Members, leases and placement: the few nodes that write the cluster map.

mod health;
mod settings;

pub use health::{Health, Verdict};
pub use settings::{Entry, JoinError, Settings};
