//! Logs, stores and repair together in a simulated world, under a map that the tests edit by hand.

mod accepted;
mod late_fragments;
mod repair;
mod rig;
mod saves;
