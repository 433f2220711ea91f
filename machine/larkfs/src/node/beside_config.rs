//! Notes that a node keeps beside its configuration file, where a change of its data disk does not reach them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub fn path(config: &Path, ending: &str) -> PathBuf {
    config.with_added_extension(ending)
}

pub fn write(note: &Path, text: &str) -> io::Result<()> {
    if fs::read(note).is_ok_and(|it| it == text.as_bytes()) {
        return Ok(());
    }
    let mut file = File::create(note)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    File::open(std::path::absolute(note)?.with_file_name("."))?.sync_all()
}
