//! The kernel's list of mounts. Reading it touches no mount, so it never waits for a cluster.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Context, Result};

/// One mounted file system.
pub struct Entry {
    /// For larkfs, the node's data directory.
    pub source: PathBuf,
    pub dir: PathBuf,
    file_system: Vec<u8>,
}

impl Entry {
    pub fn is_larkfs(&self) -> bool {
        self.file_system == b"fuse.larkfs"
    }
}

/// The newest mount comes first.
pub fn read() -> Result<Vec<Entry>> {
    let table = fs::read("/proc/self/mounts").context("cannot read the mount table")?;
    let parse = |line: &[u8]| match line.split(|&byte| byte == b' ').collect::<Vec<_>>()[..] {
        [source, dir, file_system, ..] => {
            Some(Entry { source: unescape(source), dir: unescape(dir), file_system: file_system.into() })
        }
        _ => None,
    };
    Ok(table.rsplit(|&byte| byte == b'\n').filter_map(parse).collect())
}

/// The mount table writes a space, for one, as `\040`.
fn unescape(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    loop {
        let (byte, rest) = match field {
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', rest @ ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return OsString::from_vec(bytes).into(),
        };
        bytes.push(byte);
        field = rest;
    }
}
