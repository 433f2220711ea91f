//! Which files this node's users have been busy with, for operators to see.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_host::Host;

const WINDOW: Duration = Duration::from_secs(2);
const FILES_PER_WINDOW_MAX: usize = 512;

/// Counts the bytes that are read and written, by file.
#[derive(Clone)]
pub(crate) struct Traffic {
    host: Host,
    windows: Rc<RefCell<Windows>>,
}

/// Bytes by file, in the window that is being filled and the one before it.
#[derive(Default)]
struct Windows {
    number: u64,
    filling: BTreeMap<Ino, u64>,
    full: BTreeMap<Ino, u64>,
}

impl Traffic {
    pub fn new(host: &Host) -> Traffic {
        Traffic { host: host.clone(), windows: Rc::default() }
    }

    pub fn count(&self, meter: &'static str, ino: Ino, bytes: usize) {
        self.host.meters().add(meter, bytes as u64);
        let mut windows = self.current_windows();
        if windows.filling.len() < FILES_PER_WINDOW_MAX || windows.filling.contains_key(&ino) {
            *windows.filling.entry(ino).or_default() += bytes as u64;
        }
    }

    pub fn busiest_files(&self, limit: usize) -> Vec<(Ino, u64)> {
        let windows = self.current_windows();
        let mut files: Vec<_> =
            windows.full.iter().map(|(&ino, &bytes)| (ino, bytes / WINDOW.as_secs())).collect();
        files.sort_by_key(|&(_, rate)| std::cmp::Reverse(rate));
        files.truncate(limit);
        files
    }

    fn current_windows(&self) -> RefMut<'_, Windows> {
        let mut windows = self.windows.borrow_mut();
        let number = self.host.now().0 / WINDOW.as_nanos() as u64;
        if number != windows.number {
            let filled = std::mem::take(&mut windows.filling);
            windows.full = if number == windows.number + 1 { filled } else { BTreeMap::new() };
            windows.number = number;
        }
        windows
    }
}
