//! A run's own directory, seen through every mount, and removed when the run ends.

use std::fs;
use std::path::PathBuf;

use crate::crew::alone;
use crate::{Error, Result};

pub struct Scratch {
    dirs: Vec<PathBuf>,
    /// A mount that no fault will strike.
    healthy: usize,
}

impl Scratch {
    pub fn create(mounts: &[PathBuf], healthy: usize) -> Result<Scratch> {
        if mounts.len() < 2 {
            return Err(Error::Usage("give at least two mounts of one file system".into()));
        }
        let name = format!("bench-{:08x}", fastrand::u32(..));
        let dirs: Vec<_> = mounts.iter().map(|mount| mount.join(&name)).collect();
        alone(mounts[healthy].clone(), move |client| client.make_dir(&name))?;
        let scratch = Scratch { dirs, healthy };
        match scratch.dirs.iter().position(|dir| !dir.is_dir()) {
            None => Ok(scratch),
            Some(stranger) => Err(Error::Usage(format!(
                "{} does not show a directory made in {}: are they mounts of one file system?",
                mounts[stranger].display(),
                mounts[healthy].display()
            ))),
        }
    }

    pub fn dir(&self, mount: usize) -> PathBuf {
        self.dirs[mount].clone()
    }

    /// Makes a directory inside it through one mount, and gives its name back.
    pub fn make_dir(&self, mount: usize, name: String) -> Result<String> {
        let made = name.clone();
        alone(self.dir(mount), move |client| client.make_dir(&made)).map(|_| name)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let removed = alone(self.dir(self.healthy), |client| {
            client.call("remove", &client.dir, || fs::remove_dir_all(&client.dir))
        });
        if let Err(error) = removed {
            eprintln!("the run's files are left behind: {error}");
        }
    }
}
