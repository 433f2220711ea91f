//! The mount's rules, on simulated nodes under the model of the kernel.

mod caching;
mod cluster;
mod loads;
mod names;
mod quotas;
mod races;
mod settling;
mod writes;
