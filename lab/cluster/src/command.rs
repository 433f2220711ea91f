//! Running other programs with a time limit, polling, and doing either for many nodes at once.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::error::{At, Error, Result};
use crate::process::Process;

const COMMAND_LIMIT: Duration = Duration::from_secs(120);
const MAX_POLL_GAP: Duration = Duration::from_millis(500);
const NODES_AT_ONCE: usize = 32;

/// Runs a command to success, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    run_with(command, "", COMMAND_LIMIT)
}

pub fn feed(command: &mut Command, input: &str) -> Result<()> {
    run_with(command, input, COMMAND_LIMIT).map(drop)
}

pub fn run_with(command: &mut Command, input: &str, limit: Duration) -> Result<String> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().at(Path::new(command.get_program()))?;
    let process = Process::find(child.id());
    let (done, result) = mpsc::channel();
    let input = input.to_owned();
    thread::spawn(move || {
        // A command that does not read its input explains itself by its exit status.
        let _ = child.stdin.take().map(|mut stdin| stdin.write_all(input.as_bytes()));
        let _ = done.send(child.wait_with_output());
    });
    let output = match result.recv_timeout(limit) {
        Ok(Ok(done)) if done.status.success() => return Ok(String::from_utf8_lossy(&done.stdout).into()),
        Ok(Ok(done)) => String::from_utf8_lossy(&[done.stdout, done.stderr].concat()).trim().into(),
        Ok(Err(error)) => error.to_string(),
        Err(_) => {
            process.inspect(|process| process.signal(Signal::KILL));
            format!("no answer in {limit:?}")
        }
    };
    Err(Error::Command { command: format!("{command:?}").replace('"', ""), output })
}

/// The answer to one poll.
pub enum Poll {
    Ready,
    NotYet(String),
}

impl Poll {
    pub fn when(ready: bool, otherwise: &str) -> Poll {
        if ready { Poll::Ready } else { Poll::NotYet(otherwise.into()) }
    }
}

/// Polls until ready. A command that fails means "not yet"; any other error ends the wait.
pub fn wait(what: &str, limit: Duration, mut poll: impl FnMut() -> Result<Poll>) -> Result<()> {
    let began = Instant::now();
    loop {
        let last = match poll() {
            Ok(Poll::Ready) => return Ok(()),
            Ok(Poll::NotYet(why)) => why,
            Err(error @ Error::Command { .. }) => error.to_string(),
            Err(error) => return Err(error),
        };
        if began.elapsed() > limit {
            return Err(Error::Timeout { what: what.into(), last });
        }
        thread::sleep((began.elapsed() / 4).clamp(Duration::from_millis(5), MAX_POLL_GAP));
    }
}

/// Does `action` for each item, several at a time. Starts no more after the first error.
pub fn each<T: Sync>(items: &[T], action: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let (next, failure) = (AtomicUsize::new(0), OnceLock::new());
    thread::scope(|scope| {
        for _ in 0..items.len().min(NODES_AT_ONCE) {
            scope.spawn(|| {
                while failure.get().is_none()
                    && let Some(item) = items.get(next.fetch_add(1, Ordering::Relaxed))
                {
                    let _ = action(item).map_err(|error| failure.set(error));
                }
            });
        }
    });
    failure.into_inner().map_or(Ok(()), Err)
}
