//! What this node's users have been busy with, for operators to see.

use std::cell::{RefCell, RefMut};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_host::Host;
use serde::{Deserialize, Serialize};

const WINDOW: Duration = Duration::from_secs(2);
/// Of files, of users and of directories. Any more in one window go uncounted.
const KEYS_PER_WINDOW_MAX: usize = 512;
/// For ranking: moving so many bytes costs about as much as one call.
const BYTES_PER_CALL: u64 = 64 << 10;

/// What programs have asked of the file system. What the kernel answers from its own caches is not seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub calls: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Load {
    pub fn weight(self) -> u64 {
        self.calls.saturating_add(self.read_bytes.saturating_add(self.written_bytes).div_ceil(BYTES_PER_CALL))
    }

    fn per_second(self) -> Load {
        let [calls, read_bytes, written_bytes] =
            [self.calls, self.read_bytes, self.written_bytes].map(|count| count.div_ceil(WINDOW.as_secs()));
        Load { calls, read_bytes, written_bytes }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, more: Load) {
        self.calls = self.calls.saturating_add(more.calls);
        self.read_bytes = self.read_bytes.saturating_add(more.read_bytes);
        self.written_bytes = self.written_bytes.saturating_add(more.written_bytes);
    }
}

/// Counts bytes by file, and the mount's calls by user and by directory. All that it tells is by the second.
#[derive(Clone)]
pub struct Traffic {
    host: Host,
    windows: Rc<RefCell<Windows>>,
}

/// The window that is being filled, and the one before it.
#[derive(Default)]
struct Windows {
    number: u64,
    filling: Window,
    full: Window,
}

#[derive(Default)]
struct Window {
    files: BTreeMap<Ino, u64>,
    users: BTreeMap<u32, Load>,
    /// Each with its path.
    directories: BTreeMap<Ino, (String, Load)>,
}

impl Traffic {
    pub(crate) fn new(host: &Host) -> Traffic {
        Traffic { host: host.clone(), windows: Rc::default() }
    }

    pub(crate) fn count(&self, meter: &'static str, ino: Ino, bytes: usize) {
        self.host.meters().add(meter, bytes as u64);
        if let Some(total) = entry(&mut self.current_windows().filling.files, ino, || 0) {
            *total += bytes as u64;
        }
    }

    /// `path` is asked for once in a window.
    pub fn count_load(&self, load: Load, uid: u32, directory: Option<Ino>, path: impl FnOnce() -> String) {
        self.host.meters().add("mount_calls", load.calls);
        let Window { users, directories, .. } = &mut self.current_windows().filling;
        let of_directory = directory.and_then(|it| entry(directories, it, || (path(), Load::default())));
        let totals = entry(users, uid, Load::default).into_iter().chain(of_directory.map(|(_, total)| total));
        totals.for_each(|total| *total += load);
    }

    pub fn busiest_files(&self, limit: usize) -> Vec<(Ino, u64)> {
        let files = &self.current_windows().full.files;
        heaviest(files.iter().map(|(&ino, &bytes)| (ino, bytes / WINDOW.as_secs())), limit, |it| it.1)
    }

    pub fn busiest_users(&self, limit: usize) -> Vec<(u32, Load)> {
        let users = &self.current_windows().full.users;
        heaviest(users.iter().map(|(&uid, load)| (uid, load.per_second())), limit, |it| it.1.weight())
    }

    pub fn busiest_directories(&self, limit: usize) -> Vec<(Ino, String, Load)> {
        let directories = &self.current_windows().full.directories;
        let busiest = heaviest(directories.iter(), limit, |(_, (_, load))| load.weight());
        busiest.into_iter().map(|(&ino, (path, load))| (ino, path.clone(), load.per_second())).collect()
    }

    fn current_windows(&self) -> RefMut<'_, Windows> {
        let mut windows = self.windows.borrow_mut();
        let number = self.host.now().0 / WINDOW.as_nanos() as u64;
        if number != windows.number {
            let filled = std::mem::take(&mut windows.filling);
            windows.full = if number == windows.number + 1 { filled } else { Window::default() };
            windows.number = number;
        }
        windows
    }
}

fn entry<K: Ord, V>(counts: &mut BTreeMap<K, V>, key: K, new: impl FnOnce() -> V) -> Option<&mut V> {
    match counts.len() < KEYS_PER_WINDOW_MAX {
        true => Some(counts.entry(key).or_insert_with(new)),
        false => counts.get_mut(&key),
    }
}

fn heaviest<T>(all: impl Iterator<Item = T>, limit: usize, weight: impl Fn(&T) -> u64) -> Vec<T> {
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|it| Reverse(weight(it)));
    all.truncate(limit);
    all
}
