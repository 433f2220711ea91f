//! A user whose calls are legal but costly: files of very many pieces, and directories that are long to describe.
//!
//! The ordinary workers keep their files small, so they never ask much of one step of a manager. This user runs beside
//! them and checks its own answers. The run then also shows whether a node held its lock for too long.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use larkfs_base::{Ino, MIB};
use larkfs_fs::{Access, Client, Error, Kind, Place, Result, Revocation, Saving, XattrMode};
use larkfs_host::{Host, Task};

use crate::mount::new_inode;
use crate::run::STAGE_LIMIT;
use crate::scenario::one_of;
use crate::studio::{State, Studio};

const CALLS_AT_ONCE: usize = 16;
const LINKS_MAX: usize = 1023;
const LOOK_PAUSE: Duration = Duration::from_millis(200);
/// The patches go into a table at the front of the image, this far apart.
const PATCH_SPACING_BYTES: usize = 16;

/// The heavy user's part in one run of the simulator.
pub(crate) struct HeavyRun {
    user: Rc<HeavyUser>,
    /// Dead once the user has finished, or its node has crashed.
    working: Weak<()>,
    watching: Task,
}

impl HeavyRun {
    /// The user works on one node, and another node watches the image.
    pub fn start(studio: &mut Studio) -> HeavyRun {
        let user = HeavyUser::draw(studio.random.u64(..));
        let [(writer, its_host), (reader, host)] = [(); 2].map(|()| any_node(studio));
        let (work, presence) = (user.clone().work(writer), Rc::new(()));
        let working = Rc::downgrade(&presence);
        its_host.spawn(work.map(|()| drop(presence)));
        HeavyRun { watching: host.spawn_scoped(user.clone().watch(reader, host.clone())), user, working }
    }

    /// Once the cluster has healed, waits for the user, and reads back what it has made.
    pub fn finish(self, studio: &mut Studio) -> std::result::Result<(), String> {
        let has_finished = studio.tick_until(STAGE_LIMIT, |_| self.working.strong_count() == 0);
        drop(self.watching);
        let ((client, host), presence) = (any_node(studio), Rc::new(()));
        let auditing = Rc::downgrade(&presence);
        host.spawn(self.user.clone().audit(client).map(|()| drop(presence)));
        let is_audited = studio.tick_until(STAGE_LIMIT, |_| auditing.strong_count() == 0);
        studio.complaints.extend(self.user.complaints.take());
        studio.count("heavy_writes_saved", self.user.saved.get() as u64);
        (has_finished && is_audited).then_some(()).ok_or("the heavy user's calls never ended".into())
    }
}

/// Deletes as much of the heavy user's files as exists.
pub(crate) async fn delete_files(client: &Client) -> Result<()> {
    if client.lookup(Ino::ROOT, b"image").await?.is_some() {
        client.unlink(Ino::ROOT, b"image").await?;
    }
    let Some(tagged) = client.lookup(Ino::ROOT, b"tagged").await? else { return Ok(()) };
    let dir = tagged.ino;
    for name in (0..LINKS_MAX).map(|number| number.to_string()).chain(["file".into()]) {
        if client.lookup(dir, name.as_bytes()).await?.is_some() {
            client.unlink(dir, name.as_bytes()).await?;
        }
    }
    Ok(())
}

fn any_node(studio: &mut Studio) -> (Client, Host) {
    let station = studio.random.choice(studio.up()).map(|index| &studio.stations[index].state);
    let Some(State::Up { mount, .. }) = station else { unreachable!("the cluster is at rest") };
    (mount.client.clone(), mount.host.clone())
}

/// One `write` of `len` equal bytes.
#[derive(Clone, Copy)]
struct Fill {
    offset: usize,
    len: usize,
    byte: u8,
}

/// What the user will do, and how far that is confirmed.
struct HeavyUser {
    /// All the writes to a disk image: scattered pieces, then large writes over those, then small patches.
    writes: Vec<Fill>,
    pieces: usize,
    image: OnceCell<Ino>,
    /// How many of `writes` are confirmed as saved.
    saved: Cell<usize>,
    /// The count and name length of the extended attributes of one file, which then gets `links` more names.
    xattrs: (usize, usize),
    links: usize,
    /// The directory of those names, once they are all made.
    directory: OnceCell<Ino>,
    complaints: RefCell<Vec<String>>,
}

impl HeavyUser {
    fn draw(seed: u64) -> Rc<HeavyUser> {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (pieces, len) = (one_of(random, &[3_000, 20_000, 50_000]), one_of(random, &[1, 7, 64]));
        let patches = one_of(random, &[0, 1_500, 20_000]);
        let (start, step) = (patches * PATCH_SPACING_BYTES, one_of(random, &[4099, MIB]));
        let end = start + pieces * len;
        let scattered = (0..pieces).step_by(2).chain((1..pieces).step_by(2));
        let scattered = scattered.map(|piece| (start + piece * len, len));
        let large = (start + random.usize(..100)..end).step_by(step).map(|at| (at, step.min(end - at)));
        let small = (0..patches).map(|patch| (patch * PATCH_SPACING_BYTES, PATCH_SPACING_BYTES / 2));
        let writes = scattered.chain(large).chain(small).zip((1..=u8::MAX).cycle());
        Rc::new(HeavyUser {
            writes: writes.map(|((offset, len), byte)| Fill { offset, len, byte }).collect(),
            pieces,
            image: OnceCell::new(),
            saved: Cell::new(0),
            xattrs: one_of(random, &[(280, 250), (600, 12)]),
            links: one_of(random, &[100, LINKS_MAX]),
            directory: OnceCell::new(),
            complaints: RefCell::default(),
        })
    }

    /// Ends early if its node crashes, or if the cluster is full.
    async fn work(self: Rc<Self>, client: Client) {
        let worked = futures::try_join!(self.write_image(&client), self.fill_directory(&client));
        self.note_failure(worked.map(drop));
    }

    /// Reads the image again and again while it is being overwritten.
    async fn watch(self: Rc<Self>, client: Client, host: Host) {
        while self.saved.get() < self.writes.len() {
            if self.saved.get() >= self.pieces {
                self.note_failure(self.check_image(&client).await);
            }
            host.sleep(LOOK_PAUSE).await;
        }
    }

    async fn audit(self: Rc<Self>, client: Client) {
        self.note_failure(self.check_image(&client).await.and(self.check_directory(&client).await));
    }

    async fn write_image(&self, client: &Client) -> Result<()> {
        let (named, file) = client.create(Ino::ROOT, b"image", new_inode(Kind::File), Access::Write).await?;
        scopeguard::defer!(client.release(file));
        self.image.get_or_init(|| named.ino);
        for (fill, count) in self.writes.iter().zip(1..) {
            client
                .write(
                    file,
                    Place::At(fill.offset as u64),
                    vec![fill.byte; fill.len].into(),
                    Revocation::Capabilities,
                    Saving::Later,
                )
                .await?;
            if count == self.pieces || count == self.writes.len() {
                client.fsync(file).await?;
                self.saved.set(count);
            }
        }
        Ok(())
    }

    async fn fill_directory(&self, client: &Client) -> Result<()> {
        let dir = client.make(Ino::ROOT, b"tagged", new_inode(Kind::Directory)).await?.ino;
        let file = client.make(dir, b"file", new_inode(Kind::File)).await?.ino;
        let link = async |number| client.link(file, dir, format!("{number}").as_bytes()).await.map(drop);
        stream::iter(0..self.links).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, link).await?;
        let (count, width) = (self.xattrs.0, self.xattrs.1 - "user.".len());
        for number in 0..count {
            client
                .setxattr(file, format!("user.{number:0width$}").as_bytes(), &[], XattrMode::Create)
                .await?;
        }
        self.directory.get_or_init(|| dir);
        Ok(())
    }

    /// One read must show the image after some number of whole writes, and no fewer than were confirmed before it.
    async fn check_image(&self, client: &Client) -> Result<()> {
        let (Some(&image), saved) = (self.image.get(), self.saved.get()) else { return Ok(()) };
        let file = client.open(image, Access::Read).await?;
        scopeguard::defer!(client.release(file));
        let seen = client.read(file, 0, usize::MAX).await?.to_bytes();
        let (mut model, mut size) = (vec![0; seen.len()], 0);
        let mut wrong_bytes = seen.iter().filter(|&&byte| byte != 0).count();
        let mut is_explained = saved == 0 && seen.is_empty();
        let fitting = self.writes.iter().take_while(|fill| fill.offset + fill.len <= seen.len());
        for (&Fill { offset, len, byte }, count) in fitting.zip(1..) {
            for at in offset..offset + len {
                wrong_bytes =
                    wrong_bytes + usize::from(byte != seen[at]) - usize::from(model[at] != seen[at]);
                model[at] = byte;
            }
            size = size.max(offset + len);
            is_explained |= count >= saved && wrong_bytes == 0 && size == seen.len();
        }
        if !is_explained {
            self.complain(format!("the image is not as it was after any write from number {saved} on"));
        }
        Ok(())
    }

    async fn check_directory(&self, client: &Client) -> Result<()> {
        let Some(&dir) = self.directory.get() else { return Ok(()) };
        let (handle, mut offset, mut names) = (client.opendir(dir).await?, 0, 0);
        while let page @ [.., last] = &client.readdir(handle, offset, usize::MAX).await?[..] {
            (offset, names) = (last.next, names + page.len());
        }
        client.releasedir(handle);
        if names != [".", "..", "file"].len() + self.links {
            self.complain(format!("a directory with {} links was listed with {names} names", self.links));
        }
        Ok(())
    }

    fn note_failure(&self, outcome: Result<()>) {
        match outcome {
            Ok(()) | Err(Error::NoSpace) => {}
            Err(error) => self.complain(format!("a call failed: {error}")),
        }
    }

    fn complain(&self, what: String) {
        self.complaints.borrow_mut().push(format!("the heavy user: {what}"));
    }
}
