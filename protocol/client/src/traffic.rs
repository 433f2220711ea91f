//! Which files this node's users have been busy with, for operators to see.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use larkfs_base::{Ino, Instant};

use crate::Client;

const WINDOW: Duration = Duration::from_secs(2);
const FILES_PER_WINDOW_MAX: usize = 512;
const PATH_DEPTH_MAX: usize = 64;

/// Bytes by file, in the window that is being filled and the one before it.
#[derive(Default)]
pub(crate) struct Traffic {
    window: u64,
    filling: BTreeMap<Ino, u64>,
    full: BTreeMap<Ino, u64>,
}

impl Traffic {
    fn turn(&mut self, now: Instant) {
        let window = now.0 / WINDOW.as_nanos() as u64;
        if window != self.window {
            let filled = std::mem::take(&mut self.filling);
            self.full = if window == self.window + 1 { filled } else { BTreeMap::new() };
            self.window = window;
        }
    }
}

impl Client {
    pub(crate) fn count_traffic(&self, meter: &'static str, ino: Ino, bytes: usize) {
        self.host().meters().add(meter, bytes as u64);
        let mut traffic = self.0.traffic.borrow_mut();
        traffic.turn(self.host().now());
        if traffic.filling.len() < FILES_PER_WINDOW_MAX || traffic.filling.contains_key(&ino) {
            *traffic.filling.entry(ino).or_default() += bytes as u64;
        }
    }

    /// The busiest files of the last moments, with the bytes a second read and written.
    pub fn busiest_files(&self, limit: usize) -> Vec<(Ino, u64)> {
        let mut traffic = self.0.traffic.borrow_mut();
        traffic.turn(self.host().now());
        let mut files: Vec<_> =
            traffic.full.iter().map(|(&ino, &bytes)| (ino, bytes / WINDOW.as_secs())).collect();
        files.sort_by_key(|&(_, rate)| std::cmp::Reverse(rate));
        files.truncate(limit);
        files
    }

    /// As much of the end of a path to `ino` as this node happens to remember. Slow.
    pub fn remembered_path(&self, mut ino: Ino) -> Option<PathBuf> {
        let mut names = Vec::new();
        while let Some((dir, name)) =
            self.0.tokens.borrow().name_of(ino).filter(|_| names.len() < PATH_DEPTH_MAX)
        {
            names.push(String::from_utf8_lossy(name.as_bytes()).into_owned());
            ino = dir;
        }
        (!names.is_empty()).then(|| names.iter().rev().collect())
    }
}
