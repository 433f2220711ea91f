//! The mount: FUSE's wire format, and the keeper that holds the device.

mod linux;

pub use linux::{Errands, Linux};
