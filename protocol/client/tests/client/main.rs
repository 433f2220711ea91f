//! Clients on whole simulated nodes.

mod cluster;
mod kernel;
mod locks;
mod model;
mod overtaken;
mod random;
mod renames;
mod situations;
