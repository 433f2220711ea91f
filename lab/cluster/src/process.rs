//! A process named by its number and its start time, so that a reused number is never signalled.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// A process whose threads all wait in the kernel stops only later.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    started_ticks: u64,
}

impl Process {
    /// The live process with this number.
    pub fn find(pid: u32) -> Option<Process> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The fields of proc(5) from the third on; the second is a name that may hold anything.
        let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
        // A zombie's other threads may still hold its ports and locks.
        let dead = matches!(state, "Z" | "X") && matches!(threads, "0" | "1");
        (!dead).then_some(Process { pid, started_ticks: started.parse().ok()? })
    }

    pub fn program(self) -> Option<PathBuf> {
        fs::read_link(format!("/proc/{}/exe", self.pid)).ok()
    }

    pub fn is_alive(self) -> bool {
        Process::find(self.pid) == Some(self)
    }

    /// Does nothing if the process has gone.
    pub fn signal(self, signal: Signal) {
        if self.is_alive()
            && let Some(pid) = Pid::from_raw(self.pid.cast_signed())
        {
            let _ = kill_process(pid, signal);
        }
    }

    /// After `SIGSTOP`, the other threads run on until the one that was given the signal has had a core.
    pub fn await_stop(self) {
        let is_stopped =
            |stat: String| stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['T', 't']));
        let has_stopped = || {
            let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
            threads.flat_map(|task| fs::read_to_string(task.path().join("stat"))).any(is_stopped)
        };
        let limit = Instant::now() + STOPPING_TIME_MAX;
        while self.is_alive() && !has_stopped() && Instant::now() < limit {
            sleep(Duration::from_millis(1));
        }
    }

    pub fn children(self) -> Vec<Process> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        let lists: String =
            threads.flat_map(|task| fs::read_to_string(task.path().join("children"))).collect();
        let found = lists.split_whitespace().filter_map(|pid| Process::find(pid.parse().ok()?)).collect();
        if self.is_alive() { found } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_number_is_not_signalled() {
        let me = Process::find(std::process::id()).unwrap();
        let earlier = Process { started_ticks: me.started_ticks - 1, ..me };
        earlier.signal(Signal::KILL);
        assert!(me.is_alive() && !earlier.is_alive());
    }
}
