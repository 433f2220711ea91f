//! The one program that a workstation runs, and that an operator asks about it.

mod address;
mod control;
mod key_file;
mod node;
mod options;
mod status;
mod units;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing::Level;

/// A POSIX network file system with no server.
#[derive(Parser)]
#[command(name = "larkfs", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write a new cluster key to FILE. Every node of a cluster needs a copy.
    Keygen { file: PathBuf },
    /// Run a node and its mount, in the foreground.
    ///
    /// SIGTERM stops it cleanly. SIGHUP makes it read its key file again.
    Node(Box<options::NodeOptions>),
    /// Say how the cluster is, as one node sees it.
    ///
    /// Exits with 0 if all is well, 1 if it works but needs attention, 2 if it does not, and 3 if
    /// the node cannot be asked.
    Status {
        #[arg(long)]
        json: bool,
        /// The node's mount, or its data directory.
        mount: PathBuf,
    },
    /// Print all that a node has counted, as JSON.
    #[command(hide = true)]
    Meters { mount: PathBuf },
    /// Started by a node, to look after its mount.
    #[command(hide = true)]
    Guard,
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    let failure = if matches!(command, Command::Status { .. }) { status::UNKNOWN } else { 1 };
    start_logging();
    let outcome = match command {
        Command::Keygen { file } => key_file::create(&file).map(|()| 0),
        Command::Node(options) => node::run(*options).map(|()| 0),
        Command::Status { json, mount } => status::print(&mount, json),
        Command::Meters { mount } => status::print_meters(&mount).map(|()| 0),
        Command::Guard => larkfs_fuse::guard().map(|()| 0).map_err(Into::into),
    };
    ExitCode::from(outcome.unwrap_or_else(|error| {
        eprintln!("larkfs: {error:#}");
        failure
    }))
}

/// One line for each event, on stderr. `LARKFS_LOG=debug` says more.
fn start_logging() {
    let level = std::env::var("LARKFS_LOG").ok().and_then(|level| level.parse().ok()).unwrap_or(Level::INFO);
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .with_max_level(level)
        .init();
}
