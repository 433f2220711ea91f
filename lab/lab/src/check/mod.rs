//! `larkfs-lab check`: records clients on real mounts while nodes fail, and judges the record.

mod bystanders;
mod drill;
mod local;
mod operator;
mod steps;
mod upgrade;
mod verdict;

use anyhow::Result;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Check {
    #[command(flatten)]
    local: local::Local,
    /// The steps one at a time, for a cluster on separate machines
    #[command(subcommand)]
    step: Option<steps::Step>,
}

impl Check {
    pub fn run(self) -> Result<()> {
        match self.step {
            Some(step) => step.run(),
            None => self.local.run(),
        }
    }
}
