//! A seeded world of machines, with a network between them and a disk in each.
//!
//! Time jumps from one event to the next, and one seed always gives the same events.
//!
//! ```
//! # use std::time::Duration;
//! let world = larkfs_world::World::new(7);
//! let computer = world.add_computer();
//! let host = computer.host();
//! let answer = computer.run(async move {
//!     host.sleep(Duration::from_secs(60)).await;
//!     42
//! });
//! assert_eq!((answer, world.now()), (42, Duration::from_secs(60)));
//! ```
//!
//! Tasks on different computers may share an `Rc` to report what they saw, but must not wake one
//! another except through the network. Set `LARKFS_LOG=debug` (or `larkfs_replica=trace`) to see
//! the nodes' logs in simulated time.

mod clock;
mod computer;
mod disk;
mod file;
mod inbox;
mod link;
mod logs;
mod mangle;
mod network;
mod process;
mod sickness;
mod system;
mod world;

pub use computer::{Computer, Outcome, Suspended};
pub use disk::{Damage, DiskFaults, DiskImage, SimulatedDisk};
pub use mangle::mangle;
pub use network::Weather;
pub use process::TURN_MAX;
pub use sickness::{DiskHang, LinkFault};
pub use world::World;
