//! Caches and stores on simulated machines, with fragments put straight on their disks.

mod crowds;
mod faults;
mod peak;
mod reading;
mod studio;
mod tiles;
