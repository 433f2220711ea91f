//! Replicas on simulated computers.

mod chaos;
mod cluster;
mod disks;
mod elections;
mod moves;
