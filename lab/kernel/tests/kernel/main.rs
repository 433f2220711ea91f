//! The mount's rules, on simulated nodes under the model of the kernel.

mod adoptions;
mod appends;
mod caching;
mod cluster;
mod ends;
mod handles;
mod holes;
mod loads;
mod long_waits;
mod movers;
mod names;
mod order;
mod overtaken;
mod partings;
mod quotas;
mod races;
mod records;
mod resizers;
mod rights;
mod settling;
mod steps;
mod strays;
mod stress;
mod synchronous;
mod turns;
mod writes;
