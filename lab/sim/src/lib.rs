//! The node that ships, several times over, in a seeded world.
//!
//! A seed chooses a [`Scenario`]: a cluster, a load and a few kinds of fault. The run forms the
//! cluster, strikes it under load, heals it, has it read everything back, and checks what its
//! clients saw against the promises. The same seed on the same code replays exactly.

mod archive;
mod batch;
mod disaster;
mod fuzz;
mod heavy;
mod kernel;
mod mount;
mod nemesis;
mod retirement;
mod room;
mod routine;
mod run;
mod scenario;
mod sickness;
mod snapshots;
mod studio;

pub use batch::{Tally, run_seeds};
pub use disaster::Disaster;
pub use routine::Routine;
pub use run::{Verdict, run};
pub use scenario::{Harm, Scenario};
pub use studio::SIGNS_OF_FORGETTING;
