//! Trying a destination with a file of the backup's own, before a generation is taken apart or anything is copied.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkfs_base::{Ino, Timestamp};
use larkfs_history::Version;
use larkfs_meta::{ACCESS_ACL, Acl, Attr, Kind, Xattrs};

use super::destination::{make_private_directory, remove};
use super::fill::give_attributes;
use crate::tree::{Held, has_time_of};

const NAME: &str = "caf\u{e9}";
/// The same in another case, and in Unicode's other form.
const LIKE_NAMES: [&str; 2] = ["Caf\u{e9}", "cafe\u{301}"];
const MODE: u16 = 0o641;
const TIME: Timestamp = Timestamp { seconds: 1_000_000_001, nanos: 123_456_789 };

/// Makes `dir`, and removes it if the trial succeeds.
pub fn run(dir: &Path) -> Result<()> {
    remove(dir).and_then(|()| make_private_directory(dir))?;
    let path = dir.join(NAME);
    let file = Held::of(&File::create_new(&path)?)?;
    let is_confused = LIKE_NAMES.iter().any(|it| dir.join(it).exists());
    ensure!(!is_confused, "its file system takes names that differ only in case or form for one");

    let made = file.metadata()?;
    let step = u32::from(rustix::process::geteuid().is_root());
    let [uid, gid] = [made.uid(), made.gid()].map(|it| it ^ step);
    let attr = Attr { mode: MODE, uid, gid, mtime: TIME, ..Attr::blank(Ino::default(), Kind::File) };
    give_attributes(&file, &Version { attr, xattrs: Xattrs::new() })
        .context("its file system cannot keep a file's owner and mode")?;

    let mut acl = Acl::of_mode(MODE).for_copy(&attr, false);
    acl.set_mode(MODE);
    give_attributes(&file, &Version { attr, xattrs: [(ACCESS_ACL.into(), acl.to_bytes())].into() })
        .context("its file system cannot keep POSIX ACLs")?;

    ensure!(has_time_of(&file.metadata()?, &attr), "its file system cannot keep times to the nanosecond");
    // NFS keeps a name for a deleted file that is still held.
    drop(file);
    Ok(remove(dir)?)
}
