//! Clients on whole simulated nodes.

mod cluster;
mod kernel;
mod model;
mod random;
mod situations;
