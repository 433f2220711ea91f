//! Clients on whole simulated nodes.

mod bounded;
mod busy_files;
mod cluster;
mod costs;
mod databases;
mod greed;
mod holders;
mod kernel;
mod late_writes;
mod locks;
mod lost_writes;
mod model;
mod other_writers;
mod overtaken;
mod owed_drops;
mod peak;
mod random;
mod reads;
mod renames;
mod repeated_recalls;
mod rights;
mod roll_calls;
mod situations;
mod stores;
mod times;
mod tokens;
