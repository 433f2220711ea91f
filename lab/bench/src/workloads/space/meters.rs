//! Reading the nodes' meters, with the `larkfs` program that lies beside this one.
//!
//! A helper is started before any file is open. A process started later would inherit the writers' files,
//! and closing them would flush, wait for and so disturb their saves.

use std::env;
use std::io::{BufRead, BufReader, Lines, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};

use crate::{Error, Result};

/// For each line that it reads, one line for each mount. A node that is down gives an empty one.
const HELPER: &str =
    r#"while read -r _; do for mount; do "$0" meters "$mount" | tr -d '\n'; echo; done; done"#;

/// The meters of all the nodes that answer, added up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meters {
    nodes: u64,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// The part of `used_bytes` that scheduled snapshots give up when it is needed.
    pub history_bytes: u64,
    pub saved_bytes: u64,
    pub copied_bytes: u64,
}

impl Meters {
    /// The bytes of files that would make the cluster 100% full.
    pub fn data_capacity_bytes(&self) -> f64 {
        // One node is left spare, and stripes are at most 8+2.
        let width = self.nodes.saturating_sub(3).clamp(1, 8) as f64;
        self.capacity_bytes as f64 * width / (width + 2.0)
    }
}

pub struct Gauge {
    helper: Child,
    answers: Lines<BufReader<ChildStdout>>,
    mounts: usize,
}

impl Gauge {
    pub fn start(mounts: &[PathBuf]) -> Result<Gauge> {
        let program = env::current_exe().map(|lab| lab.with_file_name("larkfs")).unwrap_or("larkfs".into());
        let mut command = Command::new("sh");
        command.args(["-c", HELPER]).arg(program).args(mounts);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut helper = command.spawn().map_err(|error| Error::Failed(format!("starting sh: {error}")))?;
        let answers = BufReader::new(helper.stdout.take().expect("it is piped")).lines();
        Ok(Gauge { helper, answers, mounts: mounts.len() })
    }

    pub fn read(&mut self) -> Result<Meters> {
        let _seen_as_no_answer = self.helper.stdin.as_mut().map(|questions| writeln!(questions));
        let mut sum = Meters::default();
        for line in self.answers.by_ref().take(self.mounts).map_while(|line| line.ok()) {
            let Ok(json) = serde_json::from_str::<serde_json::Value>(&line) else { continue };
            let meter =
                |name: &str| json["counters"][name].as_u64().or(json["gauges"][name].as_u64()).unwrap_or(0);
            sum.nodes += 1;
            sum.capacity_bytes += meter("store_capacity_bytes");
            sum.used_bytes += meter("store_used_bytes");
            sum.history_bytes += meter("manager_scheduled_history_bytes");
            sum.saved_bytes += meter("log_saved_bytes");
            sum.copied_bytes += meter("log_copied_bytes");
        }
        match sum.capacity_bytes {
            0 => {
                Err(Error::Usage("`larkfs meters` shows no space on these mounts: are they larkfs's?".into()))
            }
            _ => Ok(sum),
        }
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it.
        let _ = self.helper.wait();
    }
}
