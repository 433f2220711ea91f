//! A directory of backups.
//!
//! ```text
//! 2027-01-08T020000Z/      a complete generation, named after the time of its snapshot
//! latest                   a symbolic link to the newest, unless a full disk has left that partial
//! .larkfs/state.json       the list of generations, and the run that is under way
//! .larkfs/NAME.json        the paths in which that generation differs from the one before
//! .larkfs/unfinished/      the generation that is being made
//! .larkfs/trial/           a file by which the file system is tried
//! .larkfs/staging/         files that are not yet whole and synced
//! ```

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use larkfs_base::{ClusterId, Epoch, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::plan::Stale;
use super::trial;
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
    /// Of the snapshot. Without it nothing is built on this generation: users could change it, or a release up to 0.3.0 made
    /// it. Those did not read their copies back, and had another name for this field or none.
    #[serde(default, rename = "checked_epoch")]
    pub epoch: Option<Epoch>,
    pub era: u64,
    pub scratch: Vec<OsString>,
    /// Where it is known to differ from its snapshot.
    pub flawed: Vec<OsString>,
    /// The disk had no room for files that were backed up before, so the link `latest` does not lead here.
    #[serde(default)]
    is_partial: bool,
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
        trial::run(&destination.private("trial"))?;
        destination.shut_users_out()?;
        destination.publish()?;
        Ok(destination)
    }

    /// They could otherwise change their files, in all the generations that share them.
    fn shut_users_out(&mut self) -> Result<()> {
        let (top, private) = (self.dir.metadata()?, self.private.metadata()?);
        ensure!(
            [top.uid(), private.uid()].iter().all(|&it| it == 0 || it == rustix::process::geteuid().as_raw()),
            "it belongs to another user, who could change the backups: use `chown`, or name a new directory"
        );
        if top.mode() & 0o077 != 0 {
            let State { generations, run, .. } = &mut self.state;
            generations
                .iter_mut()
                .chain(run.as_mut().map(|it| &mut it.generation))
                .for_each(|it| it.epoch = None);
            self.save(STATE, &self.state)?;
            fs::set_permissions(&self.dir, fs::Permissions::from_mode(0o700))
                .context("cannot close it to other users")?;
        }
        ensure!(
            self.dir.join(PRIVATE).symlink_metadata()?.ino() == private.ino(),
            "{PRIVATE} has been replaced"
        );
        Ok(())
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
        // A copy of this directory has the same prefix, and counts the same runs.
        let snapshot = format!("{}{}-{:08x}", self.state.prefix, self.state.runs, fastrand::u32(..));
        let generation = Generation { snapshot: snapshot.clone(), era, ..Generation::default() };
        let recycled =
            enough.and_then(|enough| self.present().nth_back(enough - 1)).map(|it| it.name.clone());
        let recycled = if larkfs_base::planted("backups-recycle-the-latest") {
            enough.and(self.shown()).map(|it| it.name.clone()).or(recycled)
        } else {
            recycled.filter(|it| !self.is_spared(it))
        };
        self.state.run = Some(Run { generation, recycled, is_pruned: false });
        self.save(STATE, &self.state)?;
        remove(&self.private(UNFINISHED))?;
        Ok(snapshot)
    }

    /// Takes all that is out of date out of the unfinished tree, given what is so in the latest generation.
    pub fn prune(&mut self, snapshot: Epoch, in_latest: &Stale) -> Result<(Tree, Stale)> {
        let (mut run, root) =
            (self.state.run.take().context("no backup has begun")?, self.private(UNFINISHED));
        run.generation.epoch = Some(snapshot);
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
        flawed: &[PathBuf],
        is_partial: bool,
    ) -> Result<PathBuf> {
        let is_taken = |name: &str| {
            self.dir.join(name).exists() || self.state.generations.iter().any(|it| it.name == name)
        };
        let name = larkfs_map::name_after_time(taken, "", is_taken);
        let [scratch, flawed] = [scratch, flawed].map(|paths| paths.iter().map(Into::into).collect());
        let run = self.state.run.take().context("no backup has begun")?;
        self.state.generations.push(Generation {
            name: name.clone(),
            scratch,
            flawed,
            is_partial,
            ..run.generation
        });
        self.save(&name, changed)?;
        rustix::fs::syncfs(&self.private)?;
        self.save(STATE, &self.state)?;
        self.publish()?;
        Ok(self.dir.join(name))
    }

    /// Gives the latest generation its name, which a run that was interrupted at its very end may not have done.
    fn publish(&self) -> io::Result<()> {
        let (unfinished, link) = (self.private(UNFINISHED), self.private("latest"));
        let Some(latest) = self.state.generations.last() else { return Ok(()) };
        if self.state.run.is_none() && unfinished.exists() {
            fs::rename(unfinished, self.dir.join(&latest.name))?;
        }
        if let Some(shown) = self.latest().and(self.shown())
            && self.dir.join("latest").read_link().ok() != Some(shown.name.clone().into())
        {
            remove(&link).and_then(|()| std::os::unix::fs::symlink(&shown.name, &link))?;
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
        let Some(oldest_kept) = self.present().rev().take(keep).last().map(|it| it.name.clone()) else {
            return Ok(());
        };
        let names = self.state.generations.iter().map(|it| it.name.clone());
        let older = Vec::from_iter(names.take_while(|it| *it != oldest_kept));
        let surplus = Vec::from_iter(older.iter().filter(|it| !self.is_spared(it)));
        let doomed = self.private("doomed");
        for name in &surplus {
            // No tree that is partly deleted keeps a generation's name.
            remove(&doomed).and_then(|()| unless_absent(fs::rename(self.dir.join(name), &doomed)))?;
        }
        remove(&doomed)?;
        // A spared generation may yet be recycled, by the lists of those that follow it.
        let later = Vec::from_iter(older.iter().chain([&oldest_kept]).skip_while(|it| surplus.contains(it)));
        for gap_and_next in later.split_inclusive(|it| !surplus.contains(it)) {
            if let [_, .., next] = gap_and_next {
                let mut changed = Stale::default();
                gap_and_next.iter().try_for_each(|name| self.load(name).map(|it| changed.add(it)))?;
                self.save(next, &changed)?;
            }
        }
        self.state.generations.retain(|it| !surplus.contains(&&it.name));
        self.save(STATE, &self.state)?;
        Ok(surplus.iter().try_for_each(|name| remove(&self.record(name)))?)
    }

    /// Whether it is neither recycled nor dropped. On a full or failing disk, generations that lack files would push out all
    /// others.
    fn is_spared(&self, name: &str) -> bool {
        let last_whole = self.present().rfind(|it| it.flawed.is_empty());
        last_whole.into_iter().chain(self.shown()).any(|it| it.name == name)
    }

    /// Where the link `latest` leads.
    fn shown(&self) -> Option<&Generation> {
        self.present().rfind(|it| !it.is_partial)
    }

    /// If names have gone since the last generation, or that is partial, `latest` may have the same files under any names.
    pub fn may_show_any_of<'p>(
        &self,
        mut paths: impl Iterator<Item = &'p PathBuf>,
        may_drop_names: bool,
    ) -> io::Result<bool> {
        let Some(tree) = self.shown().map(|it| self.tree(it)).transpose()? else { return Ok(false) };
        Ok(may_drop_names
            || self.latest().is_some_and(|it| it.is_partial)
            || paths.any(|path| tree.place(path).is_ok_and(|it| it.symlink_metadata().is_ok())))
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
pub fn remove(path: &Path) -> io::Result<()> {
    let is_dir = path.symlink_metadata().is_ok_and(|it| it.is_dir());
    unless_absent(if is_dir { remove_tree(path) } else { fs::remove_file(path) })
}

/// A user's tree may be of any depth. So each directory is moved to the top before it is emptied, which takes neither a
/// descriptor nor a frame for each level.
fn remove_tree(top: &Path) -> io::Result<()> {
    let mut dirs = vec![top.to_owned()];
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(&dir)?.collect::<io::Result<Vec<_>>>()? {
            if !entry.file_type()?.is_dir() {
                fs::remove_file(entry.path())?;
            } else if dir == top {
                dirs.push(entry.path());
            } else {
                let moved = top.join(format!("{:x}", fastrand::u128(..)));
                // A full disk may have no room for the name.
                dirs.push(fs::rename(entry.path(), &moved).map_or_else(|_| entry.path(), |()| moved));
            }
        }
        if dir != top {
            let _or_at_the_end = fs::remove_dir(dir);
        }
    }
    fs::remove_dir_all(top)
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
