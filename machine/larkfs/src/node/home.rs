//! Refusing a data directory that was last used on another machine, until an operator says that it has moved.
//!
//! A clone that started while the real machine was off would take its place, and the real disk would then be refused with
//! whatever only it holds. The cluster cannot tell that from a disk that was carried to another machine.

use std::fs;
use std::io;
use std::path::PathBuf;

use larkfs_host::disk::Disk;
use larkfs_runtime::DataDirectory;

const NOTE: &str = "machine";
const DRAFT: &str = "machine.new";
const NOTE_BYTES_MAX: u64 = 4096;
/// The firmware's id comes first: it differs between machines of one image, and outlasts a new installation.
const ID_FILES: [&str; 2] = ["/sys/class/dmi/id/product_uuid", "/etc/machine-id"];

#[derive(Debug, thiserror::Error)]
#[error(
    "the data directory was last used on another machine. If it is a clone, give this node an empty one. If it has moved \
     here, and will never run there again, remove {} and start the node again",
    .0.display()
)]
pub struct OtherMachine(PathBuf);

/// A note that is damaged, or has another kind of id than this process can read, proves nothing.
pub fn check(disk: &DataDirectory) -> Result<(), OtherMachine> {
    let (Some(noted), Some(own)) = (read_note(disk), own_id()) else { return Ok(()) };
    match (noted.split_once(' '), own.split_once(' ')) {
        (Some(noted), Some(own)) if noted.0 == own.0 && noted.1 != own.1 => {
            Err(OtherMachine(disk.path().join(NOTE)))
        }
        _ => Ok(()),
    }
}

/// Call this once the node has joined: a directory that has files but no identity is refused.
pub fn note(disk: &DataDirectory) -> io::Result<()> {
    let Some(own) = own_id().filter(|own| read_note(disk).as_ref() != Some(own)) else { return Ok(()) };
    let draft = disk.open(DRAFT)?;
    draft.set_size(0)?;
    draft.write_at(0, &[own.as_bytes()])?;
    draft.sync()?;
    disk.rename(DRAFT, NOTE)?;
    disk.sync_names()
}

fn own_id() -> Option<String> {
    ID_FILES.into_iter().find_map(|path| {
        let id = fs::read_to_string(path).ok().filter(|id| !id.trim().is_empty())?;
        Some(format!("{path} {}\n", id.trim()))
    })
}

fn read_note(disk: &DataDirectory) -> Option<String> {
    disk.list().ok()?.iter().find(|name| *name == NOTE)?;
    let file = disk.open(NOTE).ok()?;
    let mut bytes = vec![0; file.size().ok()?.min(NOTE_BYTES_MAX) as usize];
    file.read_at(0, &mut bytes).ok()?;
    String::from_utf8(bytes).ok()
}
