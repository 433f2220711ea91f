//! `larkfs-lab`: the command line of the lab. Each family of verbs has a file.

mod bench;
mod check;
mod cluster;
mod differential;
mod faults;
mod sim;

use std::process::ExitCode;

use clap::Parser;

/// The system's allocator takes a fifth of the simulator's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Local larkfs clusters, faults and benchmarks.
#[derive(Parser)]
#[command(name = "larkfs-lab", version)]
enum Verb {
    /// Start a local cluster, with mounts at DIR/mnt/0 and so on, and wait until all are usable
    Up(cluster::Up),
    /// Stop a cluster and delete its data
    Down(cluster::Dir),
    /// List each node's process, address and mount
    Nodes(cluster::Dir),
    /// Print the bytes that each node has sent and received, as JSON (needs --link)
    Traffic(cluster::Dir),
    /// Measure the mounts of any file system
    Bench(bench::Bench),
    /// Record clients on real mounts while nodes fail, and check the promises
    Check(Box<check::Check>),
    /// Make the same random calls on real mounts and on a local directory, and compare every answer (needs root)
    Differential(differential::Differential),
    /// Run whole clusters under seeded faults, and check the promises
    Sim(sim::Sim),
    #[command(flatten)]
    Fault(faults::Fault),
}

fn main() -> ExitCode {
    let result = match Verb::parse() {
        Verb::Up(up) => up.run(),
        Verb::Down(dir) => cluster::down(&dir),
        Verb::Nodes(dir) => cluster::nodes(&dir),
        Verb::Traffic(dir) => cluster::traffic(&dir),
        Verb::Bench(bench) => bench.run(),
        Verb::Check(check) => check.run(),
        Verb::Differential(differential) => differential.run(),
        Verb::Sim(sim) => sim.run(),
        Verb::Fault(fault) => fault.run(),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("larkfs-lab: {error:#}");
            ExitCode::FAILURE
        }
    }
}
