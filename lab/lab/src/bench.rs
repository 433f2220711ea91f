//! The `bench` verb. The workload runs in a child process, because a process with a call stuck in a
//! stalled mount cannot exit. This one prints the child's report and leaves without it.

use std::io::{self, BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, anyhow, ensure};
use larkfs_bench::report::Report;
use larkfs_bench::workloads::Workload;

/// Set in the child's environment.
const WORKER: &str = "LARKFS_LAB_BENCH_WORKER";
/// How long to wait for the child's last lines of progress.
const EXIT_GRACE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Bench {
    #[command(subcommand)]
    workload: Workload,
    /// Print JSON instead of a table
    #[arg(long, global = true)]
    json: bool,
}

impl Bench {
    pub fn run(self) -> Result<()> {
        // Under Yama, an ordinary user's node may not see this program's calls unasked, and would save after each write.
        let _or_there_is_no_yama = rustix::process::set_ptracer(rustix::process::PTracer::Any);
        if env::var_os(WORKER).is_some() {
            let result = self.workload.run().map_err(|error| error.to_string());
            println!("{}", serde_json::to_string(&result)?);
            return Ok(());
        }
        let report = report_from_worker()?;
        println!("{}", if self.json { report.json.to_string() } else { report.table });
        ensure!(report.ok, "the workload failed");
        Ok(())
    }
}

fn report_from_worker() -> Result<Report> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1)).env(WORKER, "1");
    // The child gets none of our outputs, or whoever reads them would wait for it.
    let mut worker = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let (results, mut progress) = worker.stdout.take().zip(worker.stderr.take()).context("no pipes")?;
    let (gone, exit) = mpsc::channel();
    thread::spawn(move || {
        let _ = io::copy(&mut progress, &mut io::stderr());
        let _ = gone.send(worker.wait());
    });
    let line = BufReader::new(results).lines().next();
    let _ = exit.recv_timeout(EXIT_GRACE);
    let result: Result<Report, String> =
        serde_json::from_str(&line.context("the workload's process died")??)?;
    result.map_err(|message| anyhow!(message))
}
