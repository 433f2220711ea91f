//! Telling the operator what a command is waiting for, since some of its steps take minutes while machines are down.

use std::io::{IsTerminal, Write, stderr};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use larkfs_node::Status;

use crate::commands::Via;
use crate::control::Request;

const NOTE_PAUSE: Duration = Duration::from_secs(5);

/// Does `work`, and for as long as that takes keeps saying on stderr that it is `doing` so, with what is wrong in the cluster.
pub fn explained<T>(via: &Via, doing: &str, work: impl FnOnce() -> T) -> T {
    // A program that wants JSON may read both streams as one.
    if via.json && !stderr().is_terminal() {
        return work();
    }
    std::thread::scope(|scope| {
        let (began, (_until_done, done)) = (Instant::now(), mpsc::channel::<()>());
        scope.spawn(move || {
            while done.recv_timeout(NOTE_PAUSE) == Err(RecvTimeoutError::Timeout) {
                let _unread = writeln!(stderr(), "still {doing}, after {} s", began.elapsed().as_secs());
                for concern in via.ask::<Status>(Request::Status).map(|it| it.concerns).unwrap_or_default() {
                    let _unread = writeln!(stderr(), "  {concern}");
                }
            }
        });
        work()
    })
}
