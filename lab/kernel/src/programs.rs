//! System calls that take paths.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Instant};
use larkfs_fs::{Attr, Kind, Name, Refusal};
use larkfs_vfs::{
    AccessMode, AttrChange, EntryReply, Error, NewNode, OpenFlags, Origin, RenameMode, Result, SystemCall,
    Vfs,
};

use crate::files::{File, truncation};
use crate::inodes::Inode;
use crate::linux::{Linux, Thread};
use crate::names::{Dentry, SEARCH, Trust};
use crate::stops::{BORROWERS, CLEARERS, LOCK_TAKERS, NEXT_RESIZER, RAISERS, REFRESHERS, Stop, TOUCHERS};

const READ: u16 = 0o4;
const WRITE: u16 = 0o2;
/// Small, so that listings take several requests.
const ENTRIES_PER_READDIR: usize = 16;
const NOT_FOUND: Error = Error::Fs(larkfs_fs::Error::Refused(Refusal::NotFound));

/// A user and a working directory. It has one thread, and another for each call that overlaps an earlier one.
#[derive(Clone)]
pub struct Program {
    linux: Rc<Linux>,
    origin: Origin,
    /// `None` for the root.
    working_directory: Option<Rc<Dentry>>,
}

impl Linux {
    /// Stops each errand that has been given a name with a timeout, before it takes that in.
    pub fn stop_borrowers(&self) -> Stop {
        self.stops.add(BORROWERS, 0)
    }

    /// Stops each errand that is to refresh attributes, before it asks for them.
    pub fn stop_refreshers(&self) -> Stop {
        self.stops.add(REFRESHERS, 0)
    }

    /// Stops each errand that is to pass an inode's lock, before it gets in line.
    pub fn stop_touchers(&self) -> Stop {
        self.stops.add(TOUCHERS, 0)
    }

    /// Stops each program that has cleared the ends of its hole, as if it were waiting for a page between them.
    pub fn stop_clearers(&self) -> Stop {
        self.stops.add(CLEARERS, 0)
    }

    /// Stops each errand that is to raise a size, before it does.
    pub fn stop_raisers(&self) -> Stop {
        self.stops.add(RAISERS, 0)
    }

    /// Stops each errand that is to take an inode's lock, before it gets in line for that.
    pub fn stop_lock_takers(&self) -> Stop {
        self.stops.add(LOCK_TAKERS, 0)
    }

    /// Keeps the next errand that takes another size in from its core, just before it clears the pages.
    pub fn stop_next_resizer(&self) -> Stop {
        self.stops.add(NEXT_RESIZER, 0)
    }

    pub fn program(self: &Rc<Self>, uid: u32) -> Program {
        let origin = self.thread(uid, SystemCall::Other, None).origin;
        Program { linux: self.clone(), origin, working_directory: None }
    }
}

fn names_in(path: &str) -> Result<Vec<Name>> {
    path.split('/')
        .filter(|it| !it.is_empty() && *it != ".")
        .map(|it| Ok(Name::new(it.as_bytes())?))
        .collect()
}

fn new_node(kind: Kind) -> NewNode {
    NewNode { kind, mode: 0o755, umask: 0, rdev: 0, target: Bytes::new() }
}

impl Program {
    /// A step is any place at which its thread can be preempted, also in calls on the files that it has opened.
    pub fn stop_after(&self, steps: usize) -> Stop {
        self.linux.stops.add(self.origin.thread, steps)
    }

    pub async fn sleep(&self, span: Duration) {
        self.linux.host.sleep(span).await
    }

    /// Linux makes a call a second time after `ESTALE`, and no more.
    async fn call<T>(&self, kind: SystemCall, call: impl AsyncFn(&Thread, Trust) -> Result<T>) -> Result<T> {
        let thread = self.linux.same_thread(self.origin, kind);
        match call(&thread, Trust::Timeouts).await {
            Err(Error::STALE) => call(&thread, Trust::Nothing).await,
            outcome => outcome,
        }
    }

    fn start(&self) -> Rc<Inode> {
        self.working_directory.as_ref().and_then(|it| it.inode.clone()).unwrap_or(self.linux.root.clone())
    }

    async fn on_inode<T>(
        &self,
        path: &str,
        call: impl AsyncFn(&Thread, Rc<Inode>) -> Result<T>,
    ) -> Result<T> {
        let path = names_in(path)?;
        self.call(SystemCall::Other, async |thread, trust| {
            call(thread, thread.walk(self.start(), &path, trust).await?).await
        })
        .await
    }

    async fn parent(&self, thread: &Thread, path: &str, trust: Trust) -> Result<(Rc<Inode>, Name)> {
        let mut path = names_in(path)?;
        let last = path.pop().ok_or(Refusal::Invalid)?;
        let dir = thread.walk(self.start(), &path, trust).await?;
        thread.enter(&dir).await?;
        Ok((dir, last))
    }

    /// The same program, in another working directory.
    pub async fn chdir(&self, path: &str) -> Result<Program> {
        self.on_inode(path, async |thread, dir| {
            let working_directory = Some(dir.latest_name().ok_or(Error::STALE)?);
            thread.enter(&dir).await?;
            Ok(Program { working_directory, ..self.clone() })
        })
        .await
    }

    pub fn getcwd(&self) -> Result<String> {
        let below_root = self.start().ancestry().take_while(|dir| !Rc::ptr_eq(dir, &self.linux.root));
        below_root.into_iter().try_fold(String::new(), |below, dir| {
            let (_, name) = dir.latest_name().and_then(|it| it.place()).ok_or(NOT_FOUND)?;
            Ok(format!("/{}{below}", String::from_utf8_lossy(name.as_bytes())))
        })
    }

    pub async fn stat(&self, path: &str) -> Result<Attr> {
        self.call(SystemCall::Stat, async |thread, trust| {
            thread.stat(&thread.walk(self.start(), &names_in(path)?, trust).await?, None).await
        })
        .await
    }

    pub async fn set_attr(&self, path: &str, change: AttrChange) -> Result<()> {
        self.call(SystemCall::SetAttr, async |thread, trust| {
            thread.set_attr(&thread.walk(self.start(), &names_in(path)?, trust).await?, change).await
        })
        .await
    }

    /// The end of a check of permissions: the file's ACL, and the group to which the kernel then applies it.
    pub async fn acl_and_group(&self, path: &str) -> Result<(Bytes, u32)> {
        self.on_inode(path, async |thread, inode| {
            thread.check_access(&inode, 0).await?;
            let name = larkfs_fs::ACCESS_ACL;
            let acl = thread.ask(async |vfs, origin| vfs.getxattr(origin, inode.vnode, name).await).await?;
            Ok((acl, inode.attr.get().gid))
        })
        .await
    }

    pub async fn read_link(&self, path: &str) -> Result<Bytes> {
        self.on_inode(path, async |thread, link| {
            thread.ask(async |vfs, origin| vfs.readlink(origin, link.vnode).await).await
        })
        .await
    }

    /// Without `.` and `..`.
    pub async fn list(&self, path: &str) -> Result<Vec<String>> {
        self.on_inode(path, async |thread, dir| {
            thread.check_access(&dir, READ).await?;
            let fh = thread.ask(async |vfs, origin| vfs.opendir(origin, dir.vnode).await).await?.fh;
            scopeguard::defer!(self.linux.tell(move |vfs| vfs.releasedir(fh)));
            let (mut names, mut offset) = (Vec::new(), 0);
            loop {
                let read = thread.ask(async |vfs, origin| {
                    vfs.readdir(origin, fh, offset, ENTRIES_PER_READDIR, |_| true).await
                });
                let entries = read.await?;
                let Some(last) = entries.last() else { return Ok(names) };
                offset = last.next;
                let listed = entries.iter().map(|entry| String::from_utf8_lossy(&entry.name).into_owned());
                names.extend(listed.filter(|name| name != "." && name != ".."));
            }
        })
        .await
    }

    pub async fn open(&self, path: &str, flags: OpenFlags) -> Result<File> {
        self.on_inode(path, async |thread, inode| open(thread, inode, flags).await).await
    }

    /// `open` with `O_CREAT`.
    pub async fn create(&self, path: &str, flags: OpenFlags) -> Result<File> {
        self.call(SystemCall::Other, async |thread, trust| {
            let (dir, name) = self.parent(thread, path, trust).await?;
            let locked = dir.lock.exclusive().await;
            let trust = if flags.exclusive { Trust::Nothing } else { trust };
            if let Some(inode) = thread.find_locked(&dir, &name, trust).await?.inode.clone() {
                drop(locked);
                return if flags.exclusive {
                    Err(Refusal::Exists.into())
                } else {
                    open(thread, inode, flags).await
                };
            }
            thread.check_access(&dir, WRITE | SEARCH).await?;
            let create = thread.ask(async |vfs, origin| {
                vfs.create(origin, dir.vnode, name.as_bytes(), new_node(Kind::File), flags).await
            });
            let (entry, reply) = create.await?;
            Ok(File::new(thread, add_made(thread, &dir, &name, entry).await?, flags, reply))
        })
        .await
    }

    pub async fn mkdir(&self, path: &str) -> Result<()> {
        self.make(path, new_node(Kind::Directory)).await
    }

    pub async fn symlink(&self, target: &str, path: &str) -> Result<()> {
        self.make(path, NewNode { target: target.to_owned().into(), ..new_node(Kind::Symlink) }).await
    }

    async fn make(&self, path: &str, node: NewNode) -> Result<()> {
        self.call(SystemCall::Make, async |thread, trust| {
            let (dir, name) = self.parent(thread, path, trust).await?;
            let request =
                async |vfs: &Vfs, origin| vfs.make(origin, dir.vnode, name.as_bytes(), node.clone()).await;
            make_name(thread, &dir, &name, request).await
        })
        .await?
    }

    pub async fn link(&self, from: &str, to: &str) -> Result<()> {
        self.call(SystemCall::Link, async |thread, trust| {
            let target = thread.walk(self.start(), &names_in(from)?, trust).await?;
            let (dir, name) = self.parent(thread, to, trust).await?;
            let mut target_locked = None;
            let request = async |vfs: &Vfs, origin| {
                target_locked = Some(target.lock.exclusive().await);
                match target.attr.get().nlink {
                    0 => Err(NOT_FOUND),
                    _ => vfs.link(origin, target.vnode, dir.vnode, name.as_bytes()).await,
                }
            };
            match target.is_directory() {
                true => Err(Refusal::NotPermitted.into()),
                false => make_name(thread, &dir, &name, request).await,
            }
        })
        .await?
    }

    pub async fn unlink(&self, path: &str) -> Result<()> {
        self.remove(path, false).await
    }

    pub async fn rmdir(&self, path: &str) -> Result<()> {
        self.remove(path, true).await
    }

    async fn remove(&self, path: &str, is_directory: bool) -> Result<()> {
        self.call(SystemCall::Other, async |thread, trust| {
            let (dir, name) = self.parent(thread, path, trust).await?;
            let _locked = dir.lock.exclusive().await;
            let dentry = thread.find_locked(&dir, &name, trust).await?;
            let victim = dentry.found()?;
            check_removal(thread, &dir, &victim, is_directory).await?;
            let _victim_locked = victim.lock.exclusive().await;
            let removed = thread.ask(async |vfs, origin| match is_directory {
                true => vfs.rmdir(origin, dir.vnode, name.as_bytes()).await,
                false => vfs.unlink(origin, dir.vnode, name.as_bytes()).await,
            });
            removed.await.inspect_err(|&error| drop_if_doubtful(&dentry, error))?;
            dir.valid_until.take();
            note_removed(thread, &dentry);
            Ok(())
        })
        .await
    }

    pub async fn rename(&self, from: &str, to: &str, mode: RenameMode) -> Result<()> {
        self.rename_by(SystemCall::Rename, from, to, mode).await
    }

    /// For a caller that the node may see otherwise, such as a worker of io_uring.
    pub async fn rename_by(&self, call: SystemCall, from: &str, to: &str, mode: RenameMode) -> Result<()> {
        self.call(call, async |thread, trust| {
            let (dir, name) = self.parent(thread, from, trust).await?;
            let (new_dir, new_name) = self.parent(thread, to, trust).await?;
            rename(thread, (dir, name), (new_dir, new_name), mode, trust).await
        })
        .await
    }
}

async fn open(thread: &Thread, inode: Rc<Inode>, flags: OpenFlags) -> Result<File> {
    if inode.is_directory() {
        return Err(Refusal::IsDirectory.into());
    }
    let wanted = match flags.access {
        AccessMode::ReadOnly => READ,
        AccessMode::WriteOnly => WRITE,
        AccessMode::ReadWrite => READ | WRITE,
    };
    thread.check_access(&inode, wanted).await?;
    let sent = OpenFlags { truncate: false, exclusive: false, ..flags };
    let reply = thread.inquire(async |vfs, origin| vfs.open(origin, inode.vnode, sent).await).await?;
    let file = File::new(thread, inode.clone(), flags, reply);
    if !reply.keep_cache {
        thread.drop_pages(&inode, 0..u64::MAX).await;
    }
    if flags.truncate {
        thread.set_attr(&inode, AttrChange { fh: None, ..truncation(0, reply.fh) }).await?;
    }
    Ok(file)
}

/// The inner error is the last lookup's, after which Linux makes no second try.
async fn make_name(
    thread: &Thread,
    dir: &Rc<Inode>,
    name: &Name,
    request: impl AsyncFnOnce(&Vfs, Origin) -> Result<EntryReply>,
) -> Result<Result<()>> {
    let _locked = dir.lock.exclusive().await;
    match thread.find_locked(dir, name, Trust::Nothing).await {
        Ok(found) if found.inode.is_none() => {}
        found => return Ok(found.and(Err(Refusal::Exists.into()))),
    }
    thread.check_access(dir, WRITE | SEARCH).await?;
    add_made(thread, dir, name, thread.ask(request).await?).await.map(|_| Ok(()))
}

async fn add_made(thread: &Thread, dir: &Rc<Inode>, name: &Name, entry: EntryReply) -> Result<Rc<Inode>> {
    let inode = thread.take_entry(entry, None).await;
    dir.valid_until.take();
    thread.linux.add_name(dir, name, Some(inode), entry.timeout)?.found()
}

async fn check_removal(thread: &Thread, dir: &Rc<Inode>, victim: &Inode, of_directory: bool) -> Result<()> {
    thread.check_access(dir, WRITE | SEARCH).await?;
    match (of_directory, victim.is_directory()) {
        (true, false) => Err(Refusal::NotDirectory.into()),
        (false, true) => Err(Refusal::IsDirectory.into()),
        _ => Ok(()),
    }
}

fn drop_if_doubtful(dentry: &Rc<Dentry>, error: Error) {
    if matches!(error, NOT_FOUND | Error::Interrupted) {
        dentry.valid_until.set(Instant::default());
        dentry.unhash();
    }
}

fn note_removed(thread: &Thread, dentry: &Rc<Dentry>) {
    dentry.unhash();
    let Some(inode) = &dentry.inode else { return };
    thread.linux.void_answers(inode);
    inode.attr.update(|attr| Attr { nlink: attr.nlink.saturating_sub(1), ..attr });
    inode.is_partly_expired.set(true);
    inode.names.is_dead.set(inode.is_directory());
}

pub(crate) async fn rename(
    thread: &Thread,
    (dir, name): (Rc<Inode>, Name),
    (new_dir, new_name): (Rc<Inode>, Name),
    mode: RenameMode,
    trust: Trust,
) -> Result<()> {
    let is_within = |below: &Rc<Inode>, above| below.ancestry().any(|it| Rc::ptr_eq(&it, above));
    let claims = &thread.linux.claims;
    if mode == RenameMode::NoReplace {
        claims
            .borrow_mut()
            .insert(thread.origin.thread, [(dir.vnode, name.clone()), (new_dir.vnode, new_name.clone())]);
    }
    scopeguard::defer!(drop(claims.borrow_mut().remove(&thread.origin.thread)));
    let mut locks = Vec::new();
    let (first, second) = if is_within(&dir, &new_dir) { (&new_dir, &dir) } else { (&dir, &new_dir) };
    if !Rc::ptr_eq(first, second) {
        locks.extend([thread.linux.rename_lock.exclusive().await, first.lock.exclusive().await]);
    }
    locks.push(second.lock.exclusive().await);

    let source = thread.find_locked(&dir, &name, trust).await?;
    let moved = source.found()?;
    let trust = if thread.linux.settings.is_recent { Trust::Nothing } else { trust };
    let target = thread.find_locked(&new_dir, &new_name, trust).await?;
    match (&target.inode, mode) {
        (Some(_), RenameMode::NoReplace) => return Err(Refusal::Exists.into()),
        (None, RenameMode::Exchange) => return Err(NOT_FOUND),
        _ if is_within(&new_dir, &moved) => return Err(Refusal::Invalid.into()),
        (Some(victim), _) if is_within(&dir, victim) => return Err(Refusal::NotEmpty.into()),
        (Some(victim), _) if Rc::ptr_eq(victim, &moved) => return Ok(()),
        (Some(victim), RenameMode::Replace) => {
            check_removal(thread, &new_dir, victim, moved.is_directory()).await?
        }
        _ => thread.check_access(&new_dir, WRITE | SEARCH).await?,
    }
    thread.check_access(&dir, WRITE | SEARCH).await?;
    let mut inodes = Vec::from_iter(target.inode.iter().chain([&moved]));
    inodes.sort_by_key(|inode| inode.vnode);
    for inode in inodes {
        locks.push(inode.lock.exclusive().await);
    }

    let (old, new) = ((dir.vnode, name.as_bytes()), (new_dir.vnode, new_name.as_bytes()));
    let renamed = thread.ask(async |vfs, origin| vfs.rename(origin, old, new, mode).await).await;
    renamed
        .inspect_err(|&error| [&source, &target].into_iter().for_each(|it| drop_if_doubtful(it, error)))?;
    [&dir, &new_dir].iter().for_each(|dir| dir.valid_until.set(Instant::default()));
    moved.is_partly_expired.set(true);
    match mode {
        RenameMode::Exchange => target.move_to(&dir, &name),
        _ => note_removed(thread, &target),
    }
    source.move_to(&new_dir, &new_name);
    Ok(())
}
