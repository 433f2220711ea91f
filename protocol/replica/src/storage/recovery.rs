//! Making and reading back a node's files. These calls block.
//!
//! The database gets its name last. So wherever a crash falls, the files are
//! either a whole store or none.

use std::io;
use std::sync::Arc;

use larkfs_base::codec::{self, Malformed};
use larkfs_host::disk::{COPY_MARK, Disk, FRAGMENTS, File, Provenance, overwrite};

use super::database::{Checkpoint, Database, Loaded, Summary};
use super::log::Record;
use super::pages::read_or_report_damage;
use super::wal::{Cut, Tail};
use super::{OpenError, frames};

pub const DATABASE: &str = "raft.db";
const UNFINISHED_DATABASE: &str = "raft.db.new";
/// A copy of the database's first sector, from just after the last checkpoint. Only [mending](super::mending) reads it.
pub const SPARE_HEADER: &str = "raft.header";
pub const LOGS: [&str; 2] = ["raft.log.0", "raft.log.1"];
/// Left by a node that could not read its database, or that died before it had finished opening it.
pub const CHECK_WANTED: &str = "raft.check";

/// What a start can tell by itself of the promises that the files may lack.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// This process has made them, and all their promises.
    New,
    /// Nothing shows that they are not as the last process left them.
    Found,
    /// Somebody has put them here.
    Copied,
}

pub struct Recovered {
    pub origin: Origin,
    pub database: Database,
    pub files: [Arc<dyn File>; 2],
    pub checkpoint: Loaded,
    /// What was synced after the checkpoint.
    pub records: Vec<Record>,
    pub tail: Tail,
}

/// With `is_doubted`, every page of the database is checked. Without, the next start does that unless [`note_sound`] is called.
pub fn recover(disk: &dyn Disk, is_doubted: bool) -> Result<Recovered, OpenError> {
    let names = disk.list()?;
    let exists = |name: &str| names.iter().any(|other| other == name);
    if !exists(DATABASE) {
        // A log with frames in it was once part of a whole store.
        for name in LOGS.into_iter().filter(|name| exists(name)) {
            if disk.open(name)?.size()? > frames::SECTOR_BYTES as u64 {
                return Err(OpenError::Damaged(format!("{DATABASE} is missing")));
            }
        }
        // Without the metadata, nothing shows where the fragments have come from.
        if exists(FRAGMENTS) {
            mark_as_copy(disk)?;
        }
        create(disk)?;
    } else if exists(UNFINISHED_DATABASE) {
        remove_unnamed_database(disk)?;
    }
    let files = [disk.open(LOGS[0])?, disk.open(LOGS[1])?];
    let contents = [read_whole(&*files[0])?, read_whole(&*files[1])?];
    contents.iter().try_for_each(|file| frames::check_header(file))?;

    if !is_doubted {
        ask_for_check(disk);
    }
    let provenance = if exists(DATABASE) { disk.provenance(&LOGS)? } else { Provenance::Original };
    if provenance != Provenance::Original {
        mark_as_copy(disk)?;
    }
    let origin = match provenance {
        _ if !exists(DATABASE) => Origin::New,
        Provenance::Copy => Origin::Copied,
        Provenance::Original | Provenance::Vouched => Origin::Found,
    };

    // A copy that was read while its node ran has pages of several checkpoints, each of which passes its own checksum.
    let is_doubted = is_doubted
        || exists(CHECK_WANTED)
        || provenance != Provenance::Original && !larkfs_base::planted("copies-are-not-checked");
    let database = Database::open(disk.open(DATABASE)?, is_doubted)?;
    let checkpoint = database.load()?;

    let (records, tail) = read_log(&contents, checkpoint.summary.cut, frames::read)?;
    Ok(Recovered { origin, database, files, checkpoint, records, tail })
}

/// The records that `read_frames` finds in the two files from `cut` on, and where they end.
pub fn read_log(
    contents: &[Vec<u8>; 2],
    Cut { second_file, frame }: Cut,
    read_frames: impl Fn([&[u8]; 2], u64) -> Result<Vec<Vec<u8>>, Malformed>,
) -> Result<(Vec<Record>, Tail), OpenError> {
    let in_order = [&contents[usize::from(second_file)][..], &contents[usize::from(!second_file)][..]];
    let payloads = read_frames(in_order, frame).map_err(|damage| OpenError::Damaged(damage.to_string()))?;
    let mut records = Vec::new();
    for mut rest in payloads.iter().map(Vec::as_slice) {
        while !rest.is_empty() {
            let record;
            (record, rest) = codec::decode_prefix(rest)?;
            records.push(record);
        }
    }
    let [in_first, in_second] = frames::used_bytes(in_order[0], frame, &payloads).map(|bytes| bytes as u64);
    let frame = frame + payloads.len() as u64;
    let tail = if in_second > frames::SECTOR_BYTES as u64 {
        Tail {
            next: Cut { second_file: !second_file, frame },
            offset: in_second,
            other_file_bytes: Some(in_first),
        }
    } else {
        Tail { next: Cut { second_file, frame }, offset: in_first, other_file_bytes: None }
    };
    Ok((records, tail))
}

/// A failure costs nothing until the header is garbled too.
pub fn keep_spare_header(disk: &dyn Disk, database: &Database) {
    let _or_at_the_next_checkpoint = disk.open(SPARE_HEADER).and_then(|file| {
        let is_new = file.size()? == 0;
        overwrite(&*file, &database.header())?;
        // A spare of any other length is not used.
        if file.size()? > frames::SECTOR_BYTES as u64 {
            file.set_size(frames::SECTOR_BYTES as u64)?;
        }
        file.sync()?;
        if is_new { disk.sync_names() } else { Ok(()) }
    });
}

pub fn is_copy(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == DATABASE) && disk.shows_copy(&LOGS)?)
}

/// Spares the next start the check of every page.
pub fn note_sound(disk: &dyn Disk) -> io::Result<()> {
    match disk.remove(CHECK_WANTED) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => disk.sync_names(),
    }
}

/// Makes the log durable up to `tail`, by writing it over itself, which takes no room.
pub fn write_log_again(files: &[Arc<dyn File>; 2], tail: Tail) -> Result<(), OpenError> {
    let last = usize::from(tail.next.second_file);
    for (file, bytes) in [(&files[1 - last], tail.other_file_bytes.unwrap_or(0)), (&files[last], tail.offset)]
    {
        let mut contents = vec![0; bytes as usize];
        read_or_report_damage(&**file, 0, &mut contents).map_err(redb::Error::Io)?;
        file.write_at(0, &[&contents])?;
        file.sync()?;
    }
    Ok(())
}

fn create(disk: &dyn Disk) -> Result<(), OpenError> {
    for name in LOGS {
        let file = disk.open(name)?;
        file.write_at(0, &[&frames::header()])?;
        file.sync()?;
    }
    claim(disk)?;
    let summary = Summary { cut: Cut { second_file: false, frame: 1 }, seen: Vec::new(), lead: 0 };
    let empty = Checkpoint { summary, logs: Vec::new(), writes: Vec::new(), dead_tables: Vec::new() };
    create_unnamed_database(disk)?.save(&empty)?;
    Ok(name_database(disk)?)
}

/// An empty database, which a start ignores until it has been named.
pub fn create_unnamed_database(disk: &dyn Disk) -> Result<Database, redb::Error> {
    let file = disk.open(UNFINISHED_DATABASE)?;
    file.set_size(0)?;
    Database::open(file, false)
}

/// Durably makes the unnamed database the node's own, in place of any other.
pub fn name_database(disk: &dyn Disk) -> io::Result<()> {
    disk.sync_names()?;
    disk.rename(UNFINISHED_DATABASE, DATABASE)?;
    disk.sync_names()
}

pub fn remove_unnamed_database(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(UNFINISHED_DATABASE)
}

pub fn claim(disk: &dyn Disk) -> io::Result<()> {
    disk.claim(&LOGS)
}

/// If even this fails, as on a full disk, the next read of the same page asks again.
pub fn ask_for_check(disk: &dyn Disk) {
    let _ = disk.open(CHECK_WANTED).and_then(|_| disk.sync_names());
}

fn mark_as_copy(disk: &dyn Disk) -> io::Result<()> {
    disk.open(COPY_MARK).and_then(|_| disk.sync_names())
}

pub fn read_whole(file: &dyn File) -> Result<Vec<u8>, OpenError> {
    let mut contents = vec![0; file.size()? as usize];
    read_or_report_damage(file, 0, &mut contents).map_err(redb::Error::Io)?;
    Ok(contents)
}
