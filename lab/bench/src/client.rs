//! One user of one mount. It times every call into a log that can be read while a call hangs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::data::Content;
use crate::reading::Reading;
use crate::saving::Saving;
use crate::{Error, Result};

/// The most that one read or write asks for.
pub const CALL_BYTES: usize = 1 << 20;

/// A call, or a whole task such as a save. Times are seconds since the run began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    pub what: &'static str,
    pub began_s: f64,
    pub took_s: f64,
}

impl Span {
    pub fn ended_s(&self) -> f64 {
        self.began_s + self.took_s
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub at_s: f64,
    pub wrong_data: bool,
    pub message: String,
}

/// Seconds, by kind of call.
pub type CallTimes = BTreeMap<&'static str, f64>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(bound(deserialize = "'de: 'static"))]
pub struct Log {
    /// Tasks that succeeded.
    pub tasks: Vec<Span>,
    /// For each of them, where its time went.
    pub task_calls: Vec<CallTimes>,
    current_calls: CallTimes,
    pub failures: Vec<Failure>,
    /// Checked bytes, by the second in which they arrived.
    pub read_by_second: Vec<u64>,
    /// Checked bytes that came after [`Client::begin_rereading`].
    pub reread_bytes: Option<u64>,
    /// By the second in which it began.
    pub slowest_read_s: Vec<f64>,
    pub longest_call: Span,
    pub pending_call: Option<Span>,
}

#[derive(Clone)]
pub struct Client {
    /// Where the run's files are, through this client's mount.
    pub dir: PathBuf,
    began: Instant,
    log: Arc<Mutex<Log>>,
}

impl Client {
    pub fn new(dir: PathBuf, began: Instant) -> Client {
        Client { dir, began, log: Arc::default() }
    }

    pub fn now_s(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    fn lock(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The log so far. A call still pending counts with the time that it has taken until now.
    pub fn log(&self) -> Log {
        let mut log = self.lock().clone();
        if let Some(call) = &mut log.pending_call {
            call.took_s = self.now_s() - call.began_s;
            if call.took_s > log.longest_call.took_s {
                log.longest_call = *call;
            }
        }
        log
    }

    /// Times one system call.
    pub fn call<T>(
        &self,
        what: &'static str,
        path: &Path,
        call: impl FnOnce() -> io::Result<T>,
    ) -> Result<T> {
        let mut span = Span { what, began_s: self.now_s(), took_s: 0.0 };
        self.lock().pending_call = Some(span);
        let result = call();
        span.took_s = self.now_s() - span.began_s;
        let mut log = self.lock();
        log.pending_call = None;
        *log.current_calls.entry(what).or_default() += span.took_s;
        if span.took_s > log.longest_call.took_s {
            log.longest_call = span;
        }
        if what == "read" {
            let (second, seconds) = (span.began_s as usize, &mut log.slowest_read_s);
            seconds.resize(seconds.len().max(second + 1), 0.0);
            seconds[second] = seconds[second].max(span.took_s);
        }
        result.map_err(|error| Error::Call { call: what, path: path.into(), error })
    }

    /// Times a task, or logs its failure. Returns whether it succeeded.
    pub fn task(&self, what: &'static str, task: impl FnOnce() -> Result<()>) -> bool {
        self.lock().current_calls.clear();
        let began_s = self.now_s();
        let result = task();
        let at_s = self.now_s();
        match &result {
            Ok(()) => {
                let mut log = self.lock();
                let calls = std::mem::take(&mut log.current_calls);
                log.tasks.push(Span { what, began_s, took_s: at_s - began_s });
                log.task_calls.push(calls);
            }
            Err(error) => {
                let wrong_data = matches!(error, Error::WrongData { .. });
                self.lock().failures.push(Failure { at_s, wrong_data, message: error.to_string() });
            }
        }
        result.is_ok()
    }

    /// Creates or truncates, writes, syncs and closes.
    pub fn save(&self, name: &str, bytes: &[u8]) -> Result<()> {
        Saving::PLAIN.save(self, name, bytes)
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        let path = self.dir.join(from);
        self.call("rename", &path, || fs::rename(&path, self.dir.join(to)))
    }

    pub fn make_dir(&self, name: &str) -> Result<()> {
        let path = self.dir.join(name);
        self.call("mkdir", &path, || fs::create_dir(&path))
    }

    /// Reads a whole file, and checks its bytes and its length.
    pub fn load(&self, name: &str, content: Content) -> Result<()> {
        Reading::LargeCalls.load(self, name, content)
    }

    /// From now on, what this client reads is not new to its node, and is counted apart.
    pub fn begin_rereading(&self) {
        self.lock().reread_bytes.get_or_insert(0);
    }

    pub fn count_read(&self, bytes: u64) {
        let log = &mut *self.lock();
        if let Some(reread_bytes) = &mut log.reread_bytes {
            *reread_bytes += bytes;
            return;
        }
        let (second, seconds) = (self.now_s() as usize, &mut log.read_by_second);
        seconds.resize(seconds.len().max(second + 1), 0);
        seconds[second] += bytes;
    }
}

/// Dropping a file hides the error, and a network file system may report a lost write here.
#[allow(unsafe_code)]
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: `into_raw_fd` gives up the descriptor's only owner, so nothing uses or closes it again.
    unsafe { rustix::io::try_close(std::os::fd::IntoRawFd::into_raw_fd(file)) }.map_err(Into::into)
}
