//! A copy of the notes of locks in the data directory, for a successor that does not find the notes' own directory.
//!
//! A container can be given a new `/run`, and a user another `$XDG_RUNTIME_DIR`, while the programs live on. A lock must not
//! wait for a disk, so a thread of its own makes the copy, which can be a moment behind. It is therefore used only if the
//! notes' directory is another one. It is never synced, since it means nothing after a boot.
//!
//! Each record ends with a NUL. The first is a [`Place`]. Each other has a line with a file's number, and then the note
//! that replaces that file's earlier ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io, mem, thread};

use larkfs_base::Ino;
use larkfs_host::disk::{Disk, File};

const FILE: &str = "locks";
const DRAFT: &str = "locks.new";
/// The file is written anew once this much has been added to it.
const ADDED_BYTES_MAX: u64 = 256 << 10;
const FILE_BYTES_MAX: u64 = 256 << 20;
/// After a failure.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// An empty note stands for none.
type Notes = BTreeMap<Ino, String>;

/// Where notes were made.
pub(crate) struct Place {
    /// The boot, the process namespace and the mount point, outside which the numbers in them mean nothing.
    scope: String,
    dir: String,
}

impl Place {
    pub fn of(dir: &Path, prefix: &str) -> io::Result<Place> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let (processes, dir) = (fs::metadata("/proc/self/ns/pid")?.ino(), fs::metadata(dir)?);
        let born = dir.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        Ok(Place {
            scope: format!("{} {processes} {prefix}", boot.trim()),
            dir: format!("{} {} {}", dir.dev(), dir.ino(), born.as_nanos()),
        })
    }

    /// The notes of a `copy` that was made in this scope, but of another directory.
    fn missed_in(&self, copy: &str) -> Option<Notes> {
        let mut records = copy.rsplit_once('\0')?.0.split('\0').filter_map(|it| it.split_once('\n'));
        records.next().filter(|&(scope, dir)| scope == self.scope && dir != self.dir)?;
        let mut notes = Notes::new();
        notes.extend(records.filter_map(|(ino, note)| Some((Ino(ino.parse().ok()?), note.into()))));
        notes.retain(|_, note| !note.is_empty());
        Some(notes)
    }
}

/// The notes that an earlier process has made in a directory that this one does not have.
pub(crate) fn missed_notes(disk: &dyn Disk, place: &Place) -> Notes {
    let read = || {
        let file = has_copy(disk).then(|| disk.open(FILE).ok())??;
        let mut bytes = vec![0; file.size().ok()?.min(FILE_BYTES_MAX) as usize];
        file.read_at(0, &mut bytes).ok()?;
        place.missed_in(&String::from_utf8_lossy(&bytes))
    };
    read().unwrap_or_default()
}

fn has_copy(disk: &dyn Disk) -> bool {
    disk.list().is_ok_and(|names| names.iter().any(|it| it == FILE))
}

pub(crate) struct Copier {
    changes: Arc<Mutex<Notes>>,
    wake: mpsc::SyncSender<()>,
}

impl Copier {
    /// Replaces any earlier copy by one of `notes`.
    pub fn start(disk: Arc<dyn Disk>, place: Place, notes: Notes) -> io::Result<Copier> {
        let (changes, (wake, woken)) = (Arc::<Mutex<Notes>>::default(), mpsc::sync_channel(1));
        if !notes.is_empty() || has_copy(&*disk) {
            _ = wake.try_send(());
        }
        let (pending, mut writer) = (changes.clone(), Writer { disk, place, notes, tail: None });
        let take = move || mem::take(&mut *pending.lock().unwrap_or_else(PoisonError::into_inner));
        thread::Builder::new().name("lock-notes".into()).spawn(move || {
            while woken.recv().is_ok() {
                if let Err(error) = writer.write(take()) {
                    tracing::warn!(%error, "cannot copy the notes of locks to the data directory, and will try again");
                    while writer.write(take()).is_err() {
                        thread::sleep(RETRY_INTERVAL);
                    }
                }
            }
        })?;
        Ok(Copier { changes, wake })
    }

    /// Never waits for the disk.
    pub fn set(&self, ino: Ino, note: &str) {
        self.changes.lock().unwrap_or_else(PoisonError::into_inner).insert(ino, note.into());
        let _or_it_is_woken_already = self.wake.try_send(());
    }
}

struct Writer {
    disk: Arc<dyn Disk>,
    place: Place,
    notes: Notes,
    /// The file, and the part of it that is left for additions. `None` if it may not be as it should.
    tail: Option<(Arc<dyn File>, Range<u64>)>,
}

impl Writer {
    fn write(&mut self, changes: Notes) -> io::Result<()> {
        let added = records(&changes);
        for (ino, note) in changes {
            _ = if note.is_empty() { self.notes.remove(&ino) } else { self.notes.insert(ino, note) };
        }
        let length = added.len() as u64;
        if let Some((file, room)) = self.tail.take().filter(|(_, room)| room.start + length < room.end) {
            file.write_at(room.start, &[added.as_bytes()])?;
            self.tail = Some((file, room.start + length..room.end));
            return Ok(());
        }
        let whole = format!("{}\n{}\0{}", self.place.scope, self.place.dir, records(&self.notes));
        let draft = self.disk.open(DRAFT)?;
        draft.set_size(0)?;
        draft.write_at(0, &[whole.as_bytes()])?;
        self.disk.rename(DRAFT, FILE)?;
        self.tail = Some((draft, whole.len() as u64..whole.len() as u64 + ADDED_BYTES_MAX));
        Ok(())
    }
}

fn records(notes: &Notes) -> String {
    notes.iter().map(|(ino, note)| format!("{}\n{note}\0", ino.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_whole_notes_of_another_directory_in_this_boot_are_missed() {
        let copy = ["boot\nold", "7\nfirst", "8\ngone", "7\nsecond", "8\n", "9\ntor"].join("\0");
        let missed = |scope: &str, dir: &str| Place { scope: scope.into(), dir: dir.into() }.missed_in(&copy);
        assert_eq!(missed("boot", "new"), Some([(Ino(7), "second".into())].into()));
        assert_eq!(missed("boot", "old"), None);
        assert_eq!(missed("next boot", "new"), None);
    }
}
