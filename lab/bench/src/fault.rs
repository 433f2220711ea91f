//! A shell command that strikes in the middle of a run.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use crate::{Error, Result, units};

#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "fault")]
pub struct Options {
    // A fault shows what a death costs, and gains nothing itself. It is off because the benchmark runs on
    // anybody's mounts, and must not kill anything unasked. Turn it on for a cluster of your own. See
    // journal/realistic-peak.md.
    /// The second at which to run --fault-command
    #[arg(long, value_name = "SECONDS", value_parser = units::seconds, requires = "fault_command")]
    pub fault_at: Option<Duration>,
    /// A shell command, such as "larkfs-lab cut 5 --dir D"
    #[arg(long, value_name = "COMMAND", requires = "fault_at")]
    pub fault_command: Option<String>,
    /// A mount that the fault strikes. Its errors and hangs are reported apart (may be repeated)
    #[arg(long, value_name = "MOUNT")]
    pub victim: Vec<PathBuf>,
}

/// The shell starts before any file is open, and waits for a word. Started later, it would close its
/// copies of the clients' files, which flushes them, and blocks if their mount is stalled.
pub struct Armed(Child);

impl Armed {
    pub fn new(command: &str) -> Result<Armed> {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"read -r _ && eval "$0""#, command]).stdin(Stdio::piped()).stdout(io::stderr());
        shell.spawn().map(Armed).map_err(failed)
    }

    /// Runs the command to its end.
    pub fn fire(mut self) -> Result<()> {
        self.0.stdin.take().map(|mut word| word.write_all(b"\n")).transpose().map_err(failed)?;
        let status = self.0.wait().map_err(failed)?;
        if status.success() { Ok(()) } else { Err(failed(status)) }
    }
}

fn failed(why: impl std::fmt::Display) -> Error {
    Error::Failed(format!("the fault command failed: {why}"))
}
