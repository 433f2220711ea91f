//! Stopping the node when a backup has been copied over its files in place.
//!
//! That need not change any file's inode or size. The node would run on from its memory and count as a sound disk, until
//! its next start. So it keeps writing the time to a small file, which no backup has as the node last wrote it.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::anyhow;
use larkfs_host::disk::{Disk, File, overwrite};
use larkfs_runtime::DataDirectory;

use super::inbox::{News, Post};

const FILE: &str = "pulse";
const BEAT_INTERVAL: Duration = Duration::from_millis(500);

type Beat = [u8; 16];

/// Call this once the node has joined: a directory that has files but no identity is refused.
pub fn start(disk: Arc<DataDirectory>, post: Post) -> io::Result<()> {
    let watch = move || {
        let mut last = None;
        loop {
            last = match disk.open(FILE) {
                Ok(file) if last.is_some_and(|last| is_overwritten(&*file, last)) => break,
                Ok(file) => beat(&*file),
                Err(_) => None,
            };
            thread::sleep(BEAT_INTERVAL);
        }
        let shown = disk.path().display();
        post.send(News::DiskGone(anyhow!(
            "somebody has overwritten the files of the data directory {shown}"
        )));
    };
    thread::Builder::new().name("pulse".into()).spawn(watch).map(drop)
}

fn beat(file: &dyn File) -> Option<Beat> {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_le_bytes();
    overwrite(file, &now).ok().map(|()| now)
}

/// A sick disk may have dropped the last beat too. The sync tells of that.
fn is_overwritten(file: &dyn File, last: Beat) -> bool {
    let mut found = last;
    file.read_at(0, &mut found).is_ok() && found != last && file.sync().is_ok()
}
