//! The mount's rules, on simulated nodes under the model of the kernel.

mod cluster;
mod names;
mod settling;
