//! A search of all processes for those that have a file mapped or open.
//!
//! A program can keep a look at it waiting, perhaps for a page that this node must fill. So a search has a thread of its
//! own, and only one runs at a time.

use std::cell::RefCell;
use std::fs;
use std::io::{self, ErrorKind};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_host::{Budget, Host};

use crate::caller::is_kernel_thread;
use crate::holders::{all_processes, live_thread};
use crate::mappings::{DeviceNumber, identify, mappings};

const LOOK_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct FileUsers {
    turn: Budget,
    /// Its caller may have stopped waiting.
    search: RefCell<Option<JoinHandle<Option<Vec<u32>>>>>,
}

impl FileUsers {
    pub fn new() -> FileUsers {
        FileUsers { turn: Budget::new(1), search: RefCell::default() }
    }

    pub async fn find(&self, host: &Host, file: (DeviceNumber, Ino)) -> Option<Vec<u32>> {
        let _turn = self.turn.take(1).await;
        let _outdated = self.finish(host).await;
        let search = move || {
            let all = Vec::from_iter(all_processes());
            let is_user = |&process: &u32| match uses(process, file) {
                Ok(uses) => uses,
                Err(error) => error.kind() != ErrorKind::NotFound && !is_kernel_thread(process),
            };
            all.contains(&std::process::id()).then(|| all.into_iter().filter(is_user).collect())
        };
        self.search.replace(thread::Builder::new().name("file-users".into()).spawn(search).ok());
        self.finish(host).await
    }

    async fn finish(&self, host: &Host) -> Option<Vec<u32>> {
        while self.search.borrow().as_ref().is_some_and(|it| !it.is_finished()) {
            host.sleep(LOOK_INTERVAL).await;
        }
        self.search.take()?.join().ok()?
    }
}

/// The descriptors come first, because one can be turned into a mapping meanwhile, but not the other way round.
fn uses(process: u32, file: (DeviceNumber, Ino)) -> io::Result<bool> {
    let thread = live_thread(process);
    // The looks below take a refusal for an empty list.
    fs::File::open(format!("/proc/{thread}/maps"))?;
    let mut descriptors = fs::read_dir(format!("/proc/{thread}/fd"))?.flatten();
    Ok(descriptors.any(|it| identify(&it.path()) == Some(file))
        || mappings(thread).any(|it| (it.device, it.ino) == file))
}
