//! Clients on whole simulated nodes.

mod bounded;
mod busy_files;
mod cluster;
mod costs;
mod databases;
mod greed;
mod holders;
mod kernel;
mod killed;
mod late_stores;
mod locks;
mod long_reads;
mod lost_writes;
mod model;
mod other_writers;
mod overtaken;
mod peak;
mod random;
mod renames;
mod reservations;
mod rights;
mod roll_calls;
mod situations;
mod size_holds;
mod stores;
mod unheard;
