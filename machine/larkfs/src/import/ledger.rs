//! Remembering which copies have their originals' bytes, so that a further run need not read both again.
//!
//! An entry is a hash of one state of an original and one state of its copy, which were seen to have the same bytes. That stays
//! true for ever, and no entry fits a file that has changed on either side. So a ledger that is old, torn or missing costs only
//! reading, and no failure to keep it is an error.

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use larkfs_meta::Attr;

use super::source::{Fingerprint, hash};

const ENTRY_BYTES: u64 = size_of::<u64>() as u64;
/// Any import removes the ledgers that have not been used for this long.
const AGE_MAX: Duration = Duration::from_secs(90 * 24 * 3600);

pub struct Ledger {
    /// Of the last run that got to its end, and of those that were interrupted since. In order.
    earlier: Vec<u64>,
    finished: PathBuf,
    unfinished: PathBuf,
    writer: Mutex<Option<BufWriter<File>>>,
}

fn entry(original: Fingerprint, copy: &Attr) -> u64 {
    hash((original, copy.ino.number(), copy.version, copy.ctime.seconds, copy.ctime.nanos))
}

impl Ledger {
    pub fn open(dir: &Path, name: &str) -> Ledger {
        let (finished, unfinished) = (dir.join(name), dir.join(format!("{name}.new")));
        let mut earlier = Vec::from_iter(entries_of(&finished).chain(entries_of(&unfinished)));
        earlier.sort_unstable();
        let append = || {
            DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
            remove_old_files(dir)?;
            let file = File::options().append(true).create(true).open(&unfinished)?;
            file.set_len(file.metadata()?.len() / ENTRY_BYTES * ENTRY_BYTES)?;
            io::Result::Ok(BufWriter::new(file))
        };
        let writer = append().inspect_err(|error| {
            eprintln!("cannot write to {}, so the next run will compare all bytes: {error}", dir.display())
        });
        Ledger { earlier, finished, unfinished, writer: Mutex::new(writer.ok()) }
    }

    pub fn has(&self, original: Fingerprint, copy: &Attr) -> bool {
        self.earlier.binary_search(&entry(original, copy)).is_ok()
    }

    /// Also for what it has already, or that is forgotten at the end of this run.
    pub fn add(&self, original: Fingerprint, copy: &Attr) {
        let entry = entry(original, copy).to_le_bytes();
        if let Some(writer) = &mut *self.writer.lock().unwrap_or_else(PoisonError::into_inner) {
            let _or_it_is_compared_again = writer.write_all(&entry);
        }
    }

    /// Once every file has been looked at. Nothing is added after this.
    pub fn forget_earlier_runs(&self) {
        if let Some(mut writer) = self.writer.lock().unwrap_or_else(PoisonError::into_inner).take() {
            let _or_both_stay = writer.flush().and_then(|()| fs::rename(&self.unfinished, &self.finished));
        }
    }
}

fn entries_of(path: &Path) -> impl Iterator<Item = u64> {
    let mut reader = File::open(path).ok().map(BufReader::new);
    std::iter::from_fn(move || {
        let mut entry = [0; ENTRY_BYTES as usize];
        reader.as_mut()?.read_exact(&mut entry).ok().map(|()| u64::from_le_bytes(entry))
    })
}

fn remove_old_files(dir: &Path) -> io::Result<()> {
    for file in fs::read_dir(dir)?.flatten() {
        if file
            .metadata()
            .and_then(|it| it.modified())
            .is_ok_and(|it| it.elapsed().is_ok_and(|age| age > AGE_MAX))
        {
            let _or_another_import_has = fs::remove_file(file.path());
        }
    }
    Ok(())
}
