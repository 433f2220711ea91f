//! Telling that files have been put back from a backup, by what a copy cannot carry with it.
//!
//! | Put back | What shows |
//! |---|---|
//! | as new files (`cp`, `tar`, `rsync`) | their birth times, or failing those their inode numbers |
//! | in place, with their times | a last change that was not a write |
//! | in place, without | the note's own time, which is otherwise zero |
//!
//! A snapshot of the whole volume or machine that is rolled back leaves no trace here. And a `chown` looks like
//! a copy until one of the files is next written, which only makes a node more careful.

use std::fs;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use larkfs_host::disk::Provenance;
use rustix::fs::OFlags;

use crate::directory::open_in;

const NOTE: &str = "origin";
const DRAFT: &str = "origin.new";
const COPIED: &str = "copied\n";

/// With no note, the files are claimed as they are: removing it is how an operator vouches for them.
pub fn provenance(directory: &fs::File, names: &[&str]) -> io::Result<Provenance> {
    let Some((is_copy, note)) = compare_with_note(directory, names)? else {
        return claim(directory, names).map(|()| Provenance::Vouched);
    };
    // The next write would wipe out a change time.
    if is_copy && note != COPIED.as_bytes() {
        write_note(directory, COPIED)?;
    }
    Ok(if is_copy { Provenance::Copy } else { Provenance::Original })
}

/// Writes nothing.
pub fn shows_copy(directory: &fs::File, names: &[&str]) -> io::Result<bool> {
    Ok(compare_with_note(directory, names)?.is_some_and(|(is_copy, _)| is_copy))
}

/// Whether the files are a copy, and the note. `None` if there is no note.
fn compare_with_note(directory: &fs::File, names: &[&str]) -> io::Result<Option<(bool, Vec<u8>)>> {
    let mut note_file = match open_in(directory, NOTE, OFlags::RDONLY) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut note = Vec::new();
    // A note in a bad sector vouches for nothing, and will be replaced.
    if note_file.read_to_end(&mut note).is_err() {
        note.clear();
    }
    let files = inspect(directory, names)?;
    let is_backdated =
        |file: &fs::Metadata| (file.ctime(), file.ctime_nsec()) != (file.mtime(), file.mtime_nsec());
    let is_copy = note != describe(&files).as_bytes()
        || files.iter().max_by_key(|file| (file.ctime(), file.ctime_nsec())).is_some_and(is_backdated)
        || note_file.metadata()?.modified()? != UNIX_EPOCH;
    Ok(Some((is_copy, note)))
}

pub fn claim(directory: &fs::File, names: &[&str]) -> io::Result<()> {
    for name in names {
        let file = open_in(directory, name, OFlags::WRONLY)?;
        let now = rustix::fs::Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
        rustix::fs::futimens(&file, &rustix::fs::Timestamps { last_access: now, last_modification: now })?;
        file.sync_all()?;
    }
    write_note(directory, &describe(&inspect(directory, names)?))
}

fn inspect(directory: &fs::File, names: &[&str]) -> io::Result<Vec<fs::Metadata>> {
    names.iter().map(|name| open_in(directory, name, OFlags::RDONLY)?.metadata()).collect()
}

fn describe(files: &[fs::Metadata]) -> String {
    let line = |file: &fs::Metadata| match file.created().map(|born| born.duration_since(UNIX_EPOCH)) {
        Ok(Ok(born)) => format!("born {}\n", born.as_nanos()),
        _ => format!("inode {}\n", file.ino()),
    };
    files.iter().map(line).collect()
}

fn write_note(directory: &fs::File, text: &str) -> io::Result<()> {
    let mut draft = open_in(directory, DRAFT, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
    draft.write_all(text.as_bytes())?;
    draft.set_modified(UNIX_EPOCH)?;
    draft.sync_all()?;
    rustix::fs::renameat(directory, DRAFT, directory, NOTE)?;
    directory.sync_all()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const LOG: [&str; 1] = ["log"];

    fn is_copy(directory: &fs::File, names: &[&str]) -> io::Result<bool> {
        Ok(provenance(directory, names)? == Provenance::Copy)
    }

    #[test]
    fn files_with_no_note_are_vouched_for_once() {
        let data = tempfile::tempdir().unwrap();
        fs::write(data.path().join("log"), "old").unwrap();
        let data = fs::File::open(&data).unwrap();
        assert_eq!(provenance(&data, &LOG).unwrap(), Provenance::Vouched);
        assert_eq!(provenance(&data, &LOG).unwrap(), Provenance::Original);
    }

    #[test]
    fn every_way_to_put_files_back_is_noticed_until_they_are_claimed() {
        let cases = [
            ("mv data moved && mv moved data", false),
            ("rm -r data && cp -a backup data", true),
            ("tar -C backup -c . | tar -C data -x", true),
            ("cp -p backup/log data/new && mv data/new data/log", true),
            ("cp -p backup/log data", true),
            ("cp backup/* data", true),
            ("cp -p backup/* data && rm data/origin", false),
        ];
        for (put_back, is_noticed) in cases {
            let parent = tempfile::tempdir().unwrap();
            let data = || fs::File::open(parent.path().join("data")).unwrap();
            // The kernel's clock for file times moves in ticks.
            let run = |script: &str| {
                let script = format!("sleep 0.02 && {script}");
                assert!(
                    Command::new("sh").args(["-c", &script]).current_dir(&parent).status().unwrap().success()
                );
            };
            run("mkdir data && echo old > data/log");
            claim(&data(), &LOG).unwrap();
            run("cp -a data backup && echo new >> data/log");
            run(put_back);
            assert_eq!(is_copy(&data(), &LOG).unwrap(), is_noticed, "{put_back}");
            run("echo more >> data/log");
            assert_eq!(is_copy(&data(), &LOG).unwrap(), is_noticed, "{put_back}, and then a write");
            claim(&data(), &LOG).unwrap();
            assert!(!is_copy(&data(), &LOG).unwrap());
        }
    }
}
