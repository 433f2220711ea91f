//! `larkfs-lab check`: records clients on real mounts while nodes fail, and judges the record.

mod drill;
mod local;
mod steps;

use anyhow::{Result, ensure};
use larkfs_check::History;

const VIOLATIONS_SHOWN: usize = 10;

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

fn judge(history: &History) -> Result<()> {
    let report = larkfs_check::check(history);
    let unanswered = history.events.iter().filter(|event| event.reply.is_none()).count();
    let failed = history.events.iter().filter(|event| event.is_error()).count();
    println!(
        "{} calls: {failed} failed and {unanswered} never returned. Answers checked:",
        history.events.len()
    );
    for (promise, count) in &report.checked {
        let broken = report.violations.iter().filter(|violation| violation.promise == *promise).count();
        println!("  {:12} {count:>10}  {broken} violations", format!("{promise:?}"));
    }
    report.violations.iter().take(VIOLATIONS_SHOWN).for_each(|violation| println!("{violation}"));
    ensure!(report.violations.is_empty(), "{} violations", report.violations.len());
    println!("Every promise held.");
    Ok(())
}
