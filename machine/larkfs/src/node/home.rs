//! Refusing a data directory that was last used elsewhere, until an operator says that it has moved.
//!
//! A clone that started while the real machine was off would take its place, and the real disk would then be refused with
//! whatever only it holds. The cluster cannot tell that from a disk that was carried to another machine.
//!
//! So a note in the directory says where it is at home. Each line is a kind of id, a space, and an id of that kind.

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use larkfs_host::disk::Disk;
use larkfs_runtime::DataDirectory;

const NOTE: &str = "machine";
const DRAFT: &str = "machine.new";
const NOTE_BYTES_MAX: u64 = 64 << 10;

/// It outlasts a new installation. But some machines have none, and some makers give all their boards the same.
const FIRMWARE: &str = "/sys/class/dmi/id/product_uuid";
/// The address that a network card was made with. No two machines on one network share it.
const CARD: &str = "card";
/// Machines of one image may share it, and one that boots from the network may draw a new one each time.
const SYSTEM: &str = "/etc/machine-id";
/// The directory's inode number and birth time, which a copy of its files does not have.
const DIRECTORY: &str = "directory";
const PATH: &str = "path";
/// It may change with the address, or with each new container.
const HOST: &str = "host";

#[derive(Debug, thiserror::Error)]
#[error(
    "{evidence}. If it is a clone, give this node a new directory with --data. If it has moved here, and will never run \
     there again, remove {} and start the node again",
    note.display()
)]
pub struct NotAtHome {
    evidence: String,
    note: PathBuf,
}

pub fn check(data: &Path) -> Result<(), NotAtHome> {
    let (Some(noted), Ok(data)) = (read_note(data), data.canonicalize()) else { return Ok(()) };
    let evidence = if is_other_machine(&noted, &describe(&data)) {
        "the data directory was last used on another machine".into()
    } else if let Some(original) = original(&noted, &data) {
        format!("the node last ran in {original}, which still has a copy of this data directory")
    } else {
        return Ok(());
    };
    Err(NotAtHome { evidence, note: data.join(NOTE) })
}

pub fn has_joined(disk: &DataDirectory) -> bool {
    read_note(disk.path()).is_some()
}

/// Call this once the node has joined: a directory that has files but no identity is refused.
pub fn note(disk: &DataDirectory) -> io::Result<()> {
    let own = describe(disk.path());
    if read_note(disk.path()).as_ref() == Some(&own) {
        return Ok(());
    }
    let draft = disk.open(DRAFT)?;
    draft.set_size(0)?;
    draft.write_at(0, &[own.as_bytes()])?;
    draft.sync()?;
    disk.rename(DRAFT, NOTE)?;
    disk.sync_names()
}

/// A kind of id that either side lacks proves nothing.
fn is_other_machine(noted: &str, own: &str) -> bool {
    let agrees = |kind| {
        let is_known = ids(noted, kind).next().and(ids(own, kind).next()).is_some();
        is_known.then(|| ids(noted, kind).any(|id| ids(own, kind).any(|it| it == id)))
    };
    match (agrees(FIRMWARE), agrees(CARD)) {
        (Some(false), _) | (_, Some(false)) => true,
        // All that machines of one image may differ in.
        _ if agrees(HOST) == Some(false) && agrees(DIRECTORY) == Some(false) => true,
        (Some(true), _) => false,
        // Containers may see their host's cards, so those vouch only for the very directory that was noted.
        (None, Some(true)) if agrees(DIRECTORY) == Some(true) => false,
        (None, _) => agrees(SYSTEM) == Some(false),
    }
}

/// The directory on this machine that `data` was copied from, if that still has the node's files.
fn original<'a>(noted: &'a str, data: &Path) -> Option<&'a str> {
    let path = ids(noted, PATH).next()?;
    let inode = |dir: &Path| fs::metadata(dir).ok().map(|it| (it.dev(), it.ino()));
    let is_another = inode(path.as_ref())? != inode(data)?;
    (is_another && fs::read(Path::new(path).join(NOTE)).ok()? == noted.as_bytes()).then_some(path)
}

fn ids<'a>(note: &'a str, kind: &'a str) -> impl Iterator<Item = &'a str> {
    note.lines().filter_map(move |line| line.strip_prefix(kind)?.strip_prefix(' '))
}

fn describe(data: &Path) -> String {
    let directory = fs::metadata(data).ok().map(|it| {
        let born = it.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        format!("{} {}", it.ino(), born.unwrap_or_default().as_nanos())
    });
    let ids = [
        (FIRMWARE, read_id(FIRMWARE)),
        (SYSTEM, read_id(SYSTEM)),
        (DIRECTORY, directory),
        (HOST, Some(rustix::system::uname().nodename().to_string_lossy().into_owned())),
        (PATH, data.to_str().map(String::from)),
    ];
    let cards = cards().into_iter().map(|address| (CARD, Some(address)));
    ids.into_iter().chain(cards).filter_map(|(kind, id)| Some(format!("{kind} {}\n", id?))).collect()
}

/// An id of the machine that outlasts a new image. The firmware's alone may be shared.
pub fn hardware() -> Option<String> {
    Some(format!("{} {}", read_id(FIRMWARE).unwrap_or_default(), cards().first()?))
}

fn cards() -> Vec<String> {
    const PERMANENT: &str = "0";
    let links = fs::read_dir("/sys/class/net").into_iter().flatten().flatten().map(|link| link.path());
    let is_card = |link: &PathBuf| {
        link.join("device").exists() && read_id(link.join("addr_assign_type")).as_deref() == Some(PERMANENT)
    };
    let mut addresses =
        Vec::from_iter(links.filter(is_card).filter_map(|link| read_id(link.join("address"))));
    addresses.sort();
    addresses
}

fn read_id(path: impl AsRef<Path>) -> Option<String> {
    Some(fs::read_to_string(path).ok()?.trim().to_owned()).filter(|id| !id.is_empty())
}

fn read_note(data: &Path) -> Option<String> {
    io::read_to_string(fs::File::open(data.join(NOTE)).ok()?.take(NOTE_BYTES_MAX)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a kind's initial and an id.
    fn note_of(words: &str) -> String {
        let kinds = [("f", FIRMWARE), ("c", CARD), ("s", SYSTEM), ("d", DIRECTORY), ("h", HOST)];
        let line = |word: &str| {
            kinds.iter().find_map(|(at, kind)| Some(format!("{kind} {}\n", word.strip_prefix(at)?)))
        };
        words.split(' ').filter_map(line).collect()
    }

    #[test]
    fn machines_are_told_apart_by_the_best_ids_that_they_have() {
        let cases = [
            ("f1 c1 s1 d1", "f2 c1 s1 d1", true, "another board"),
            ("f1 c1 s1 d1", "f1 c2 s1 d1", true, "one image on boards that share an id"),
            ("c1 s1 d1", "c2 s1 d1", true, "one image on boards with no id"),
            ("s1 d1", "s2 d1", true, "no hardware to go by"),
            ("c1 s1 d1", "c1 s2 d2", true, "a copy in another container"),
            ("c1 s1 d1", "c1 s2 d1", false, "a new system id at each boot"),
            ("f1 c1 s1 d1", "f1 c1 s2 d2", false, "a backup on a new installation"),
            ("f1 c1 c2 s1 d1", "f1 c2 c3 s1 d1", false, "one of two cards replaced"),
            ("s1 d1 h1", "s1 d2 h2", true, "a copy where only the name differs"),
            ("f1 s1 d1 h1", "f1 s1 d2 h2", true, "a copy in another container of one image"),
            ("s1 d1 h1", "s1 d1 h2", false, "a new name"),
            ("s1 d1 h1", "s1 d2 h1", false, "a backup"),
            ("f1 c1 s1 d1", "s1 d1", false, "ids that can no longer be read"),
        ];
        for (noted, own, is_other, case) in cases {
            assert_eq!(is_other_machine(&note_of(noted), &note_of(own)), is_other, "{case}");
        }
    }
}
