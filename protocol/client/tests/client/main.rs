//! Clients on whole simulated nodes.

mod busy_files;
mod cluster;
mod kernel;
mod locks;
mod model;
mod overtaken;
mod random;
mod renames;
mod situations;
