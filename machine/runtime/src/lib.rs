//! The real machine under a node: threads, clocks, a network and a data directory.

mod baton;
mod clock;
mod directory;
mod lanes;
mod machine;
pub mod memory;

pub use baton::{Baton, Nudge, defer};
pub use clock::now;
pub use directory::{DataDirectory, DirectoryError};
pub use machine::{HALT_EXIT_CODE, start};
