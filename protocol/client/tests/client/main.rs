//! Clients on whole simulated nodes.

mod cluster;
mod kernel;
mod model;
mod overtaken;
mod random;
mod renames;
mod situations;
