//! Making and reading back a node's files. These calls block.
//!
//! The database gets its name last. So wherever a crash falls, the files are
//! either a whole store or none.

use std::io;
use std::sync::Arc;

use larkfs_base::codec;
use larkfs_host::disk::{Disk, File};

use super::database::{Checkpoint, Database, Loaded, Summary};
use super::log::Record;
use super::pages::read_or_report_damage;
use super::wal::Cut;
use super::{OpenError, frames};

pub const DATABASE: &str = "raft.db";
const UNFINISHED_DATABASE: &str = "raft.db.new";
pub const LOGS: [&str; 2] = ["raft.log.0", "raft.log.1"];
/// Left by a node that could not read its database.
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
    pub next_frame: u64,
}

/// With `is_doubted`, every page of the database is checked.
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
        create(disk)?;
    } else if exists(UNFINISHED_DATABASE) {
        remove_unnamed_database(disk)?;
    }
    let files = [disk.open(LOGS[0])?, disk.open(LOGS[1])?];
    let contents = [read_whole(&*files[0])?, read_whole(&*files[1])?];
    contents.iter().try_for_each(|file| frames::check_header(file))?;

    let origin = match exists(DATABASE) {
        false => Origin::New,
        true if disk.is_copy(&LOGS)? => Origin::Copied,
        true => Origin::Found,
    };

    let database = Database::open(disk.open(DATABASE)?, is_doubted || exists(CHECK_WANTED))?;
    let checkpoint = database.load()?;
    if exists(CHECK_WANTED) {
        disk.remove(CHECK_WANTED)?;
    }
    disk.sync_names()?;

    let Cut { second_file, frame } = checkpoint.summary.cut;
    let in_order = [&contents[usize::from(second_file)][..], &contents[usize::from(!second_file)][..]];
    let payloads = frames::read(in_order, frame).map_err(|damage| OpenError::Damaged(damage.to_string()))?;
    let mut records = Vec::new();
    for mut rest in payloads.iter().map(Vec::as_slice) {
        while !rest.is_empty() {
            let record;
            (record, rest) = codec::decode_prefix(rest)?;
            records.push(record);
        }
    }
    Ok(Recovered { origin, database, files, checkpoint, records, next_frame: frame + payloads.len() as u64 })
}

fn create(disk: &dyn Disk) -> Result<(), OpenError> {
    for name in LOGS {
        let file = disk.open(name)?;
        file.write_at(0, &[&frames::header()])?;
        file.sync()?;
    }
    claim(disk)?;
    let summary = Summary { cut: Cut { second_file: false, frame: 1 }, seen: Vec::new() };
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

/// If even this fails, the next read of the same page asks again.
pub fn ask_for_check(disk: &dyn Disk) {
    let _ = disk.open(CHECK_WANTED).and_then(|_| disk.sync_names());
}

fn read_whole(file: &dyn File) -> Result<Vec<u8>, OpenError> {
    let mut contents = vec![0; file.size()? as usize];
    read_or_report_damage(file, 0, &mut contents).map_err(redb::Error::Io)?;
    Ok(contents)
}
