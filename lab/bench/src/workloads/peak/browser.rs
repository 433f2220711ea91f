//! A file browser on an artist's machine, which shows one colleague's directory after another.

use std::time::Duration;
use std::{fs, io, thread};

use super::Shape;
use super::scenes::directory_name;
use crate::Result;
use crate::client::Client;

pub(super) const BROWSE: &str = "browse";
/// Browsers poll a network file system, because it cannot tell them of other machines' changes.
pub(super) const REFRESH_GAP: Duration = Duration::from_millis(500);

pub(super) fn work(client: &Client, shape: &Shape) {
    keep_showing(client, shape, BROWSE, REFRESH_GAP, || {
        directory_name(fastrand::usize(shape.writers.clone()))
    });
}

/// Until time is up, shows one directory that `pick` names after each `gap`.
pub(super) fn keep_showing(
    client: &Client,
    shape: &Shape,
    task: &'static str,
    gap: Duration,
    pick: impl Fn() -> String,
) {
    let rest = |time: Duration| {
        thread::sleep(time.min(Duration::from_secs_f64((f64::from(shape.seconds) - client.now_s()).max(0.0))))
    };
    rest(gap.mul_f64(fastrand::f64()));
    while client.now_s() < shape.seconds.into() {
        client.task(task, || show(client, &pick()));
        rest(gap);
    }
}

/// Lists a directory, with the size and times of each entry.
pub(super) fn show(client: &Client, name: &str) -> Result<()> {
    let path = client.dir.join(name);
    for entry in client.call("readdir", &path, || fs::read_dir(&path)?.collect::<io::Result<Vec<_>>>())? {
        // A draft may have been renamed by now.
        client.call("stat", &entry.path(), || entry.path().try_exists())?;
    }
    Ok(())
}
