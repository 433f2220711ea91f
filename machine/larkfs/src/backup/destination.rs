//! A directory of backups.
//!
//! ```text
//! 2027-01-08T020000Z/      a complete generation, named after the time of its snapshot
//! latest                   a symbolic link to the newest
//! .larkfs/state.json       the list of generations, and the run that is under way
//! .larkfs/NAME.json        the paths in which that generation differs from the one before
//! .larkfs/unfinished/      the generation that is being made
//! .larkfs/staging/         files that are not yet whole and synced
//! ```

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use larkfs_base::{ClusterId, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::plan::Stale;
use crate::tree::Tree;

const PRIVATE: &str = ".larkfs";
const STATE: &str = "state";
const UNFINISHED: &str = "unfinished";

pub struct Destination {
    dir: PathBuf,
    /// The private directory, locked against other runs.
    private: File,
    state: State,
}

#[derive(Serialize, Deserialize)]
struct State {
    cluster: ClusterId,
    /// Of the names of this destination's snapshots.
    prefix: String,
    runs: u64,
    /// Oldest first. An operator may have deleted any of their trees.
    generations: Vec<Generation>,
    run: Option<Run>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Generation {
    name: String,
    pub snapshot: String,
    pub era: u64,
    pub scratch: Vec<OsString>,
    /// Where it is known to differ from its snapshot.
    pub flawed: Vec<OsString>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    generation: Generation,
    /// The generation whose tree it starts from.
    recycled: Option<String>,
    /// From now on, all that is in the tree is right.
    is_pruned: bool,
}

impl Destination {
    pub fn open(dir: &Path, cluster: ClusterId) -> Result<Destination> {
        if !dir.join(PRIVATE).exists() {
            // Users could otherwise change their files, in all the generations that share them.
            make_private_directory(dir)?;
            let is_empty =
                fs::read_dir(dir)?.all(|entry| entry.is_ok_and(|it| it.file_name() == "lost+found"));
            ensure!(is_empty, "it is neither empty nor a larkfs backup: name a new directory");
            make_private_directory(&dir.join(PRIVATE))?;
        }
        let private = File::open(dir.join(PRIVATE))?;
        ensure!(
            !matches!(private.try_lock(), Err(fs::TryLockError::WouldBlock)),
            "another backup is writing to it"
        );
        let prefix = format!("backup-{:08x}-", fastrand::u32(..));
        let state = State { cluster, prefix, runs: 0, generations: Vec::new(), run: None };
        let mut destination = Destination { dir: dir.into(), private, state };
        if destination.record(STATE).exists() {
            destination.state = destination.load(STATE)?;
        }
        ensure!(
            destination.state.cluster == cluster,
            "it has another cluster's backups: name a new directory"
        );
        destination.publish()?;
        Ok(destination)
    }

    pub fn latest(&self) -> Option<&Generation> {
        self.state.generations.last().filter(|it| self.dir.join(&it.name).is_dir())
    }

    pub fn unfinished(&self) -> Option<&Generation> {
        self.state.run.as_ref().map(|run| &run.generation).filter(|_| self.private(UNFINISHED).is_dir())
    }

    pub fn tree(&self, generation: &Generation) -> io::Result<Tree> {
        Tree::open(&self.dir.join(&generation.name))
    }

    pub fn has_named(&self, snapshot: &str) -> bool {
        snapshot.starts_with(&self.state.prefix)
    }

    /// Returns the name for the run's snapshot. It recycles the oldest generation if there are `enough`.
    pub fn begin(&mut self, era: u64, enough: Option<usize>) -> Result<String> {
        self.state.runs += 1;
        let snapshot = format!("{}{}", self.state.prefix, self.state.runs);
        let generation = Generation { snapshot: snapshot.clone(), era, ..Generation::default() };
        let recycled =
            enough.and_then(|enough| self.present().nth_back(enough - 1)).map(|it| it.name.clone());
        self.state.run = Some(Run { generation, recycled, is_pruned: false });
        self.save(STATE, &self.state)?;
        remove(&self.private(UNFINISHED))?;
        Ok(snapshot)
    }

    /// Takes all that is out of date out of the unfinished tree, given what is so in the latest generation.
    pub fn prune(&mut self, in_latest: &Stale) -> Result<(Tree, Stale)> {
        let (mut run, root) =
            (self.state.run.take().context("no backup has begun")?, self.private(UNFINISHED));
        let mut stale = if run.recycled.is_some() { in_latest.clone() } else { Stale::everything() };
        if let Some(recycled) = &run.recycled {
            for later in self.state.generations.iter().skip_while(|it| it.name != *recycled).skip(1) {
                stale.add(self.load(&later.name)?);
            }
        }
        match &run.recycled {
            Some(recycled) if !root.exists() => fs::rename(self.dir.join(recycled), &root)?,
            _ => make_private_directory(&root)?,
        }
        if !std::mem::replace(&mut run.is_pruned, true) {
            let tree = Tree::open(&root)?;
            match stale.covers("".as_ref()) {
                true => remove(&root).and_then(|()| make_private_directory(&root))?,
                false => stale
                    .tops()
                    .try_for_each(|path| unless_absent(tree.place(path).and_then(|it| remove(&it))))?,
            }
        }
        self.state.run = Some(run);
        rustix::fs::syncfs(&self.private)?;
        self.save(STATE, &self.state)?;
        Ok((Tree::open(&root)?, stale))
    }

    /// An empty directory.
    pub fn staging(&self) -> io::Result<PathBuf> {
        let staging = self.private("staging");
        remove(&staging).and_then(|()| make_private_directory(&staging)).map(|()| staging)
    }

    /// Makes the unfinished tree the latest generation, and returns its path.
    pub fn finish(
        &mut self,
        taken: Timestamp,
        changed: &Stale,
        scratch: &[PathBuf],
        lost: &[PathBuf],
    ) -> Result<PathBuf> {
        let is_taken = |name: &str| {
            self.dir.join(name).exists() || self.state.generations.iter().any(|it| it.name == name)
        };
        let name = larkfs_map::name_after_time(taken, "", is_taken);
        let [scratch, flawed] = [scratch, lost].map(|paths| paths.iter().map(Into::into).collect());
        let run = self.state.run.take().context("no backup has begun")?;
        self.state.generations.push(Generation { name: name.clone(), scratch, flawed, ..run.generation });
        self.save(&name, changed)?;
        rustix::fs::syncfs(&self.private)?;
        self.save(STATE, &self.state)?;
        self.publish()?;
        Ok(self.dir.join(name))
    }

    /// Gives the latest generation its name, which a run that was interrupted at its very end may not have done.
    fn publish(&self) -> io::Result<()> {
        let (unfinished, link) = (self.private(UNFINISHED), self.private("latest"));
        if let Some(latest) =
            self.state.generations.last().filter(|_| self.state.run.is_none() && unfinished.exists())
        {
            fs::rename(unfinished, self.dir.join(&latest.name))?;
            remove(&link).and_then(|()| std::os::unix::fs::symlink(&latest.name, &link))?;
            fs::rename(link, self.dir.join("latest"))?;
            File::open(&self.dir)?.sync_all()?;
        }
        Ok(())
    }

    /// The next run copies these again.
    pub fn note_flaws<'a>(&mut self, paths: impl Iterator<Item = &'a PathBuf>) -> Result<()> {
        self.state
            .generations
            .last_mut()
            .context("there is no generation")?
            .flawed
            .extend(paths.map(Into::into));
        self.save(STATE, &self.state)
    }

    pub fn drop_all_but(&mut self, keep: usize) -> Result<()> {
        let oldest_kept = self.present().rev().take(keep).last().map(|it| it.name.clone());
        let count = self.state.generations.iter().position(|it| Some(&it.name) == oldest_kept.as_ref());
        let doomed = self.private("doomed");
        for Generation { name, .. } in Vec::from_iter(self.state.generations.drain(..count.unwrap_or(0))) {
            // No tree that is partly deleted keeps a generation's name.
            remove(&doomed).and_then(|()| unless_absent(fs::rename(self.dir.join(&name), &doomed)))?;
            remove(&self.record(&name))?;
        }
        remove(&doomed)?;
        self.save(STATE, &self.state)
    }

    fn present(&self) -> impl DoubleEndedIterator<Item = &Generation> {
        self.state.generations.iter().filter(|it| self.dir.join(&it.name).is_dir())
    }

    fn private(&self, name: &str) -> PathBuf {
        self.dir.join(PRIVATE).join(name)
    }

    fn record(&self, name: &str) -> PathBuf {
        self.private(&format!("{name}.json"))
    }

    fn load<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(self.record(name))?)?);
        read().with_context(|| format!("cannot read {}", self.record(name).display()))
    }

    fn save(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let mut file = File::create(self.private("new"))?;
        file.write_all(&serde_json::to_vec(value)?).and_then(|()| file.sync_all())?;
        fs::rename(self.private("new"), self.record(name))?;
        Ok(self.private.sync_all()?)
    }
}

/// Unless it exists.
pub fn make_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new()
        .mode(0o700)
        .create(path)
        .or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

/// With all that is below it, if it exists.
fn remove(path: &Path) -> io::Result<()> {
    let is_dir = path.symlink_metadata().is_ok_and(|it| it.is_dir());
    unless_absent(if is_dir { fs::remove_dir_all(path) } else { fs::remove_file(path) })
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
