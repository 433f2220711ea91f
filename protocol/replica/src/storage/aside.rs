//! Stores that have been set aside. These calls block.
//!
//! A store that is old or damaged must never vote again, but it may hold the last copy of a group. So its files are only
//! renamed, to `aside.N.` and their former names, and are kept until every group is known to be safe without them.

use std::io;
use std::sync::Arc;

use larkfs_host::disk::{Disk, DiskSpace, File, Provenance};

use super::recovery::{CHECK_WANTED, DATABASE, LOGS, SPARE_HEADER};

const PREFIX: &str = "aside.";

fn name_in(number: u32, name: &str) -> String {
    format!("{PREFIX}{number}.{name}")
}

/// The database goes last, so that after a crash the rest follow under the same number.
pub fn set_aside(disk: &dyn Disk) -> io::Result<()> {
    let names = disk.list()?;
    let number = numbers(disk)?.into_iter().max().map_or(1, |last| last.saturating_add(1));
    for name in [CHECK_WANTED, SPARE_HEADER, LOGS[0], LOGS[1], DATABASE] {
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

pub fn all(disk: Arc<dyn Disk>) -> io::Result<Vec<Aside>> {
    Ok(numbers(&*disk)?.into_iter().map(|number| Aside { disk: disk.clone(), number }).collect())
}

/// One store, under the names that its files once had.
pub struct Aside {
    disk: Arc<dyn Disk>,
    number: u32,
}

impl Disk for Aside {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&name_in(self.number, name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let prefix = name_in(self.number, "");
        Ok(self.disk.list()?.iter().filter_map(|name| Some(name.strip_prefix(&prefix)?.into())).collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&name_in(self.number, from), &name_in(self.number, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(&name_in(self.number, name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn space(&self) -> io::Result<DiskSpace> {
        self.disk.space()
    }

    /// It never votes, so that does not matter.
    fn provenance(&self, _: &[&str]) -> io::Result<Provenance> {
        Ok(Provenance::Original)
    }

    fn claim(&self, _: &[&str]) -> io::Result<()> {
        Ok(())
    }
}
