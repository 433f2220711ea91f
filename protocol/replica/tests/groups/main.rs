//! Replicas on simulated computers.

mod chaos;
mod cluster;
mod disks;
mod elections;
mod lies;
mod minority;
mod moves;
mod probation;
mod reading;
mod room;
mod salvage;
