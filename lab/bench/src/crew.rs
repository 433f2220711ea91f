//! Clients at work side by side, a thread each. One that hangs is reported and left behind.

use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::client::{Client, Log};
use crate::stats::Latency;
use crate::{Error, Result};

/// A call that takes this long is taken never to return.
const HUNG_S: f64 = 180.0;
const POLL_GAP: Duration = Duration::from_millis(20);

pub struct Crew {
    pub began: Instant,
    members: Vec<Member>,
}

impl Default for Crew {
    fn default() -> Crew {
        Crew { began: Instant::now(), members: Vec::new() }
    }
}

struct Member {
    client: Client,
    thread: JoinHandle<()>,
}

/// What one client did.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(bound(deserialize = "'de: 'static"))]
pub struct Outcome {
    pub dir: PathBuf,
    pub log: Log,
    pub finished: bool,
}

impl Crew {
    pub fn spawn(&mut self, dir: PathBuf, work: impl FnOnce(&Client) + Send + 'static) {
        let client = Client::new(dir, self.began);
        let worker = client.clone();
        self.members.push(Member { client, thread: thread::spawn(move || work(&worker)) });
    }

    /// Waits until each client has finished, has hung, or is `excused`. Outcomes are in the order of `spawn`.
    pub fn finish(self, excused: impl Fn(&Client) -> bool) -> Vec<Outcome> {
        for Member { client, thread } in &self.members {
            let hung = || client.log().pending_call.is_some_and(|call| call.took_s > HUNG_S);
            while !(thread.is_finished() || excused(client) || hung()) {
                thread::sleep(POLL_GAP);
            }
        }
        let outcome = |Member { client, thread }| {
            let finished = thread.is_finished() && thread.join().is_ok();
            Outcome { log: client.log(), dir: client.dir, finished }
        };
        self.members.into_iter().map(outcome).collect()
    }

    /// For steps where nothing may go wrong: returns the time of every task, or the first failure.
    pub fn succeed(self) -> Result<Vec<f64>> {
        let outcomes = self.finish(|_| false);
        match outcomes.iter().flat_map(Outcome::failures).next() {
            Some(failure) => Err(Error::Failed(failure)),
            None => {
                Ok(outcomes.iter().flat_map(|outcome| &outcome.log.tasks).map(|task| task.took_s).collect())
            }
        }
    }
}

/// Runs one task on one client, and returns the seconds that it took.
pub fn alone(dir: PathBuf, task: impl FnOnce(&Client) -> Result<()> + Send + 'static) -> Result<f64> {
    let mut crew = Crew::default();
    crew.spawn(dir, |client| _ = client.task("task", || task(client)));
    Ok(crew.succeed()?.iter().sum())
}

impl Outcome {
    /// Of all these clients' tasks of one kind.
    pub fn waits(outcomes: &[Outcome], what: &str) -> Latency {
        let tasks = outcomes.iter().flat_map(|outcome| &outcome.log.tasks);
        Latency::of(tasks.filter(|task| task.what == what).map(|task| task.took_s))
    }

    pub fn failures(&self) -> Vec<String> {
        let errors =
            self.log.failures.iter().map(|failure| format!("at {:.1} s: {}", failure.at_s, failure.message));
        errors.chain(self.hang()).collect()
    }

    pub fn hang(&self) -> Option<String> {
        (!self.finished).then(|| match self.log.pending_call {
            Some(call) => {
                format!("{} in {} has not returned after {:.1} s", call.what, self.dir.display(), call.took_s)
            }
            None => format!("the client of {} did not finish", self.dir.display()),
        })
    }
}
