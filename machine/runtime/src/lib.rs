//! The real machine under a node: threads, clocks and a data directory.

mod baton;
mod clock;

pub use baton::{Baton, Nudge, defer};
pub use clock::now;
