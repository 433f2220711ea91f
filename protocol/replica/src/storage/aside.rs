//! Stores that have been set aside. These calls block.
//!
//! A store that is old or damaged must never vote again, but it may hold the last copy of a group. So its files are only
//! renamed, to `aside.N.` and their former names, and are kept until every group is known to be safe without them.

use std::io;

use larkfs_host::disk::Disk;

use super::recovery::{CHECK_WANTED, DATABASE, LOGS};

const PREFIX: &str = "aside.";

fn name_in(number: u32, name: &str) -> String {
    format!("{PREFIX}{number}.{name}")
}

/// The database goes last, so that after a crash the rest follow under the same number.
pub fn set_aside(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?;
    let number = numbers(disk)?.into_iter().max().map_or(1, |last| last.saturating_add(1));
    for name in [CHECK_WANTED, LOGS[0], LOGS[1], DATABASE] {
        if names.iter().any(|other| other == name) {
            disk.rename(name, &name_in(number, name))?;
            disk.sync_names()?;
        }
    }
    Ok(())
}

/// Of the stores that have a database.
fn numbers(disk: &dyn Disk) -> io::Result<Vec<u32>> {
    let number =
        |name: &String| name.strip_prefix(PREFIX)?.strip_suffix(DATABASE)?.strip_suffix('.')?.parse().ok();
    Ok(disk.list()?.iter().filter_map(number).collect())
}

pub fn has_any(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name.starts_with(PREFIX)))
}

pub fn discard_all(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.starts_with(PREFIX)).try_for_each(|name| disk.remove(name))?;
    disk.sync_names()
}
