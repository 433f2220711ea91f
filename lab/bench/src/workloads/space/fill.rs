//! Fills the cluster until every writer gets ENOSPC, reads it all back, deletes it, and times the return of
//! the space and of writing.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use serde::Serialize;

use super::{Gauge, Meters};
use crate::client::Client;
use crate::crew::{Crew, alone};
use crate::data::Content;
use crate::report::Report;
use crate::scratch::Scratch;
use crate::{Error, Result, units};

const SPACE_WAIT_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Files are between half and one and a half times this
    #[arg(long, default_value = "16MB", value_parser = units::bytes)]
    pub file_size: u64,
}

#[derive(Serialize)]
struct Figures {
    full: f64,
    /// The bytes that were saved, over what `df` had offered.
    share_of_df: f64,
    /// From the first delete until the disks had 98% of the space back.
    space_back_s: f64,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    let mut gauge = Gauge::start(mounts)?;
    let empty = gauge.read()?;
    let df = rustix::fs::statvfs(&mounts[0]).map_err(|error| Error::Failed(format!("df: {error}")))?;
    let saved: Arc<Mutex<Vec<(usize, String, Content)>>> = Arc::default();
    let mut crew = Crew::default();
    for mount in 0..mounts.len() {
        let (saved, size) = (saved.clone(), options.file_size);
        crew.spawn(scratch.dir(mount), move |client| {
            client.task("fill", || {
                for count in 0.. {
                    let content = Content::fresh(fastrand::u64(size / 2..=size * 3 / 2));
                    let name = format!("{mount}-{count}");
                    if !save_if_room(client, &name, content)? {
                        break;
                    }
                    saved.lock().unwrap_or_else(PoisonError::into_inner).push((mount, name, content));
                }
                Ok(())
            });
        });
    }
    crew.succeed()?;
    let saved = std::mem::take(&mut *saved.lock().unwrap_or_else(PoisonError::into_inner));
    let saved_bytes = saved.iter().map(|(_, _, content)| content.size).sum::<u64>() as f64;
    eprintln!("full: reading it back");

    let mut crew = Crew::default();
    for mount in 0..mounts.len() {
        let theirs: Vec<_> =
            saved.iter().filter(|file| (file.0 + 1) % mounts.len() == mount).cloned().collect();
        crew.spawn(scratch.dir(mount), move |client| {
            client.task("check", || {
                theirs.iter().try_for_each(|(_, name, content)| client.load(name, *content))
            });
        });
    }
    crew.succeed()?;

    let (full, began) = (gauge.read()?, Instant::now());
    alone(scratch.dir(0), |client| {
        client.call("delete", &client.dir, || {
            fs::read_dir(&client.dir)?.try_for_each(|it| fs::remove_file(it?.path()))
        })
    })?;
    let mut failures = Vec::new();
    let taken_bytes = |now: Meters| now.used_bytes.saturating_sub(now.history_bytes);
    while taken_bytes(gauge.read()?)
        > empty.used_bytes + full.used_bytes.saturating_sub(empty.used_bytes) / 50
    {
        if began.elapsed() > SPACE_WAIT_MAX {
            failures.push("the space has not come back".into());
            break;
        }
        thread::sleep(Duration::from_millis(100));
    }
    let space_back_s = began.elapsed().as_secs_f64();
    alone(scratch.dir(1), |client| client.save("afterwards", &[1; 1 << 20]))?;
    let share_of_df = saved_bytes / (df.f_bavail * df.f_frsize) as f64;
    let figures = Figures { full: saved_bytes / empty.data_capacity_bytes(), share_of_df, space_back_s };
    Ok(Report::new("fill", &figures, &failures))
}

fn save_if_room(client: &Client, name: &str, content: Content) -> Result<bool> {
    let mut bytes = Vec::new();
    content.fill(&mut bytes);
    match client.save(name, &bytes) {
        Err(Error::Call { error, .. }) if error.kind() == ErrorKind::StorageFull => Ok(false),
        saved => saved.map(|()| true),
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "full at ENOSPC, in whole files {:6.1}%", self.full * 100.0)?;
        writeln!(f, "of what df had offered         {:6.1}%", self.share_of_df * 100.0)?;
        writeln!(f, "98% of the space back after    {:6.1} s", self.space_back_s)
    }
}
