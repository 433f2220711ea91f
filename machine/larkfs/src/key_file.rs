//! The file that holds the cluster key. Whoever can read it can read and change every file.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, bail};
use larkfs_net::Keys;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};

const FILE_BYTES_MAX: u64 = 4096;

pub fn create(path: &Path) -> Result<()> {
    let shown = path.display();
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    if file.as_ref().is_err_and(|error| error.kind() == ErrorKind::AlreadyExists) {
        bail!("{shown} exists, and may be a cluster's only key: choose another name, or remove it first");
    }
    file.and_then(|mut file| file.write_all(Keys::generate().as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot write the key file {shown}"))
}

pub fn read(path: &Path) -> Result<Keys> {
    let shown = path.display();
    let advice =
        || format!("cannot use the key file {shown} (copy the cluster's, or make one with `larkfs keygen`)");
    // A core dump would have the key, and the files that the node caches. A limit on its size does not bind a dump to a pipe.
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot turn off core dumps")?;
    let file = File::open(path).with_context(advice)?;
    let metadata = file.metadata().with_context(advice)?;
    let mut text = Vec::new();
    file.take(FILE_BYTES_MAX).read_to_end(&mut text).with_context(advice)?;
    if !larkfs_runtime::is_trusted(metadata.uid()) {
        let (owner, me) = (metadata.uid(), rustix::process::geteuid().as_raw());
        bail!("the key file {shown} belongs to user {owner}, who can read it: run `chown {me} {shown}`");
    }
    if metadata.mode() & 0o077 != 0 {
        bail!("the key file {shown} is open to other users: run `chmod 600 {shown}`");
    }
    encoding_rs::UTF_8.decode(&text).0.parse().with_context(advice)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_key_that_was_saved_on_windows_is_read() {
        let text = format!("\u{feff}{}\r\n", larkfs_net::Keys::generate().trim());
        for contents in [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.clone().into_bytes()]
        {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, contents).unwrap();
            super::read(file.path()).unwrap();
        }
    }
}
