//! Users whose saves can be judged across a restore, which the history of the ordinary load cannot be.
//!
//! Each file is written once, under a name that is never used again, and is then only moved or deleted. So whatever age a
//! shard comes back from, there is just one thing that the file may hold.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, LeaseId};
use larkfs_fs::{Access, Client, Error, Kind, Place, Renaming, Result, Revocation, Saving};
use larkfs_node::Node;

use crate::mount::new_inode;
use crate::scenario::one_of;

const SIZES: [usize; 8] = [200, 3 * KIB, 20 * KIB, 20 * KIB, 30 * KIB, 90 * KIB, 300 * KIB, 1100 * KIB];
const PAUSE_MILLIS_MAX: u64 = 1500;

#[derive(Default)]
pub(crate) struct Archive {
    /// Whether the users are at work.
    pub is_open: Cell<bool>,
    pub files: RefCell<BTreeMap<Ino, File>>,
    /// How many disasters have struck.
    pub disasters: Cell<usize>,
    pub complaints: RefCell<Vec<String>>,
    directories: RefCell<Vec<Ino>>,
    names_used: Cell<u64>,
    inodes: RefCell<BTreeSet<Ino>>,
    /// Each with the number of disasters that had struck when a file first pointed to it.
    segments: RefCell<BTreeMap<String, usize>>,
    leases: RefCell<BTreeMap<LeaseId, Holder>>,
}

#[derive(Clone, Copy)]
struct Holder {
    /// A station, and how often that had booted.
    process: (usize, u64),
    era: u64,
    disasters: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct File {
    pub name: String,
    dir: Ino,
    len: usize,
    pub saved_at: Option<Duration>,
    pub may_be_deleted: bool,
}

impl File {
    fn contents(&self, ino: Ino) -> Bytes {
        let mut bytes = vec![0; self.len];
        fastrand::Rng::with_seed(ino.0 ^ self.len as u64).fill(&mut bytes);
        bytes.iter_mut().zip(self.name.bytes()).for_each(|(byte, letter)| *byte ^= letter);
        bytes.into()
    }

    /// Whether the file is whole. It is an error if it holds anything but a beginning of what was written.
    pub async fn is_whole(&self, client: &Client, ino: Ino) -> Result<std::result::Result<bool, String>> {
        let handle = scopeguard::guard(client.open(ino, Access::Read).await?, |it| client.release(it));
        let read = client.read(*handle, 0, self.len + 1).await?.to_bytes();
        Ok(match self.contents(ino).starts_with(&read) {
            true => Ok(read.len() == self.len),
            false => Err(format!("{} has wrong bytes", self.name)),
        })
    }
}

impl Archive {
    /// A council that starts by itself from backups cannot know what it gave out after them, so it may repeat those leases.
    /// Nothing else may, and above all no council that an operator has founded.
    pub fn note_lease(&self, lease: LeaseId, era: u64, process: (usize, u64)) {
        let holder = Holder { process, era, disasters: self.disasters.get() };
        let is_repeat = |earlier: Holder| {
            earlier.process != process && (earlier.era != era || earlier.disasters == holder.disasters)
        };
        let mut leases = self.leases.borrow_mut();
        if leases.insert(lease, holder).is_some_and(is_repeat) {
            self.complaints.borrow_mut().push(format!("the lease {lease:?} was given out twice"));
        }
    }

    /// One user, who works for as long as the node runs.
    pub async fn work(self: Rc<Self>, node: Node, seed: u64, now: Rc<dyn Fn() -> Duration>) {
        let mut random = fastrand::Rng::with_seed(seed);
        loop {
            node.view().host().sleep(Duration::from_millis(random.u64(..PAUSE_MILLIS_MAX))).await;
            if self.is_open.get() {
                let _faults_may_fail_any_call: Result<()> = self.step(&node, &mut random, &*now).await;
            }
        }
    }

    async fn step(&self, node: &Node, random: &mut fastrand::Rng, now: &dyn Fn() -> Duration) -> Result<()> {
        let (client, disasters) = (node.fs(), self.disasters.get());
        let dir =
            random.choice(self.directories.borrow().iter().copied().chain([Ino::ROOT]).collect::<Vec<_>>());
        let dir = dir.unwrap_or(Ino::ROOT);
        let name = format!("archived {}", self.names_used.replace(self.names_used.get() + 1));
        let chosen = random.choice(self.files.borrow().iter()).map(|(&ino, file)| (ino, file.clone()));
        let update = |ino: Ino, change: &dyn Fn(&mut File)| self.files.borrow_mut().get_mut(&ino).map(change);
        match (random.u8(..10), chosen) {
            (0, _) => {
                let made = client.make(dir, name.as_bytes(), new_inode(Kind::Directory)).await?;
                self.note_inode(made.ino);
                self.directories.borrow_mut().push(made.ino);
            }
            (1 | 2, Some((ino, file))) => {
                client
                    .rename(file.dir, file.name.as_bytes(), dir, file.name.as_bytes(), Renaming::default())
                    .await?;
                update(ino, &|file| file.dir = dir);
            }
            (3, Some((ino, file))) => {
                update(ino, &|file| file.may_be_deleted = true);
                client.unlink(file.dir, file.name.as_bytes()).await?;
            }
            _ => {
                let (made, handle) =
                    client.create(dir, name.as_bytes(), new_inode(Kind::File), Access::Write).await?;
                let (ino, handle) = (made.ino, scopeguard::guard(handle, |it| client.release(it)));
                let file =
                    File { name, dir, len: one_of(random, &SIZES), saved_at: None, may_be_deleted: false };
                let contents = file.contents(ino);
                self.note_inode(ino);
                self.files.borrow_mut().insert(ino, file);
                client
                    .write(*handle, Place::At(0), contents, Revocation::Capabilities, Saving::Later)
                    .await?;
                client.fsync(*handle).await?;
                update(ino, &|file| file.saved_at = Some(now()));
                let location = node.operator().locate(ino).await.map_err(|_| Error::DataLost)?;
                location.stripes.into_iter().for_each(|it| self.note_segment(it.segment, disasters));
            }
        }
        Ok(())
    }

    fn note_inode(&self, ino: Ino) {
        if !self.inodes.borrow_mut().insert(ino) {
            self.complaints.borrow_mut().push(format!("the inode number {ino} was used twice"));
        }
    }

    /// Files may share a segment, but none that was there before a disaster takes in a file that was begun after it.
    fn note_segment(&self, segment: String, disasters_before_the_file: usize) {
        let first_seen = *self.segments.borrow_mut().entry(segment.clone()).or_insert(self.disasters.get());
        if first_seen < disasters_before_the_file {
            self.complaints.borrow_mut().push(format!("the address {segment} was used twice"));
        }
    }
}
