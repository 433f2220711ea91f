//! The guard's own descriptors for files that have pages or appenders.
//!
//! At a lapse the guard needs a descriptor to find a file's pages (`survey`) and to keep its appenders waiting
//! (`appenders`). Opening a file takes an answer from the node, so the descriptors are opened beforehand. No fill
//! waits for that, because taking in the file's attributes may itself have to wait for a page.

use std::collections::{BTreeMap, VecDeque};
use std::iter;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkfs_base::Ino;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::renewal::find;
use super::threads::Threads;

/// Few programs open a file in this way, so the node seldom has to find out whether a caller is its guard.
pub(crate) const HANDLE_FLAGS: i32 = libc::O_RDONLY | libc::O_NONBLOCK | libc::O_DSYNC;
const OPENERS_MAX: usize = 8;
/// The guard's other work needs descriptors too.
const SPARE_DESCRIPTORS: u64 = 512;

/// The descriptors of one mount's files.
pub(super) struct Handles {
    mount: PathBuf,
    files_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// `None` until the file has been opened, and if it cannot be.
    wanted: BTreeMap<Ino, Option<Arc<OwnedFd>>>,
    unopened: VecDeque<Ino>,
    openers: usize,
}

impl Handles {
    pub fn new(mount: PathBuf) -> Arc<Handles> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _or_fewer_are_held = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let files_max = limit.saturating_sub(SPARE_DESCRIPTORS) as usize;
        Arc::new(Handles { mount, files_max, state: Mutex::default() })
    }

    /// Opens the file in the background, unless that has been done.
    pub fn hold(self: &Arc<Self>, threads: &Threads, ino: Ino) {
        let mut state = self.state();
        if state.wanted.contains_key(&ino) || state.wanted.len() >= self.files_max {
            return;
        }
        state.wanted.insert(ino, None);
        state.unopened.push_back(ino);
        if state.openers < OPENERS_MAX {
            state.openers += 1;
            let handles = self.clone();
            threads.spawn(move || iter::from_fn(|| handles.next_to_open()).for_each(|ino| handles.open(ino)));
        }
    }

    /// Never blocks, because the node tells the kernel not to flush these descriptors.
    pub fn release(&self, ino: Ino) {
        self.state().wanted.remove(&ino);
    }

    pub fn get(&self, ino: Ino) -> Option<Arc<OwnedFd>> {
        self.state().wanted.get(&ino)?.clone()
    }

    /// Opens a file now, if it is to be held and is not yet open.
    pub fn open(&self, ino: Ino) {
        if !matches!(self.state().wanted.get(&ino), Some(None)) {
            return;
        }
        let handle = open(&self.mount, ino).map(Arc::new);
        if let Some(slot @ None) = self.state().wanted.get_mut(&ino) {
            *slot = handle;
        }
    }

    /// The calling thread must end if this returns `None`.
    fn next_to_open(&self) -> Option<Ino> {
        let mut state = self.state();
        let next = state.unopened.pop_front();
        state.openers -= usize::from(next.is_none());
        next
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The descriptor is left open across `exec`, so that a surveyor inherits it.
fn open(mount: &Path, ino: Ino) -> Option<OwnedFd> {
    let inode = find(mount, ino).ok()?;
    let flags = OFlags::from_bits_retain(HANDLE_FLAGS as u32);
    rustix::fs::open(format!("/proc/self/fd/{}", inode.as_raw_fd()), flags, Mode::empty()).ok()
}
