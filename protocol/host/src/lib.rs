//! What protocol logic runs on.
//!
//! A node's logic is a set of `async` tasks that one [`Executor`] polls one at a time, so whatever
//! lies between two `await`s is atomic. The executor has no thread and no clock of its own. All
//! that comes from outside is passed in as a [`Machine`]: a real one in the product, a seeded one
//! in the simulator. The same inputs in the same order give the same outputs.
//!
//! | File | Mechanism |
//! |---|---|
//! | `machine`, `disk` | the outside world, as traits |
//! | `executor`, `timers`, `backlog` | running tasks |
//! | `work` | counting the time spent under the node's lock, and sharing the lock |
//! | `signal`, `budget` | waiting for a condition, or for a share of something bounded |
//! | `throttle`, `rounds` | bounding jobs that come by the thousand, and sharing one among many callers |
//! | `rpc` | typed calls between nodes, and telling gone from busy |
//! | `meters` | counting, for people to look at |

mod backlog;
mod budget;
pub mod disk;
mod executor;
mod machine;
mod meters;
mod rounds;
pub mod rpc;
mod signal;
mod throttle;
mod timers;
mod work;

pub use budget::{Budget, Permit};
pub use executor::{Executor, Host, Task};
pub use machine::{Class, Job, Lane, Machine, Message, PacketSize, Parcel, TestConnection};
pub use meters::{Histogram, Meters, Readings};
pub use rounds::Rounds;
pub use signal::Signal;
pub use throttle::{Throttle, Turn};
pub use timers::TimedOut;
pub use work::Work;
