//! Requests that find, make, move and remove names.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_client::{Attr, Kind, Lookup, Named, NewInode, SetAttr, Stat};
use rustix::io::Errno;

use super::Server;
use super::records::{kind_of, permissions_of};
use crate::caller::{self, Phase};
use crate::errno::Result;
use crate::moves::Place;
use crate::tree::Location;
use crate::wire::abi::{
    BatchForgetIn, EntryOut, ForgetIn, ForgetOne, LinkIn, MkdirIn, MknodIn, Rename2In, RenameIn, op,
};
use crate::wire::{Reply, Request};

const RUNNING_OUT_LOOK_INTERVAL: Duration = Duration::from_millis(5);

impl Server {
    pub(super) async fn lookup(&self, mut request: Request, is_in_double: bool) -> Result<Reply> {
        let (dir, name, thread) = (request.ino(), request.name()?, request.header.pid);
        let (place, arrival) = (Place::new(dir, &name), self.moves.borrow().arrival(self.host.now()));
        let question = self.tree.question(Location { parent: dir, name: name.clone() });
        let may_need_double = |attr: &Attr| match attr.kind {
            Kind::Directory => is_in_double || self.tree.is_elsewhere(attr.ino, &question.location),
            _ => self.moves.borrow().has_other_name(place, attr, arrival),
        };
        let (mut reply, mut phase) = (Reply::default(), None);
        loop {
            let found = self.client.lookup(dir, &name).await?;
            if let Lookup::Found(Named { stat: Stat { attr, .. }, .. }) = found
                && may_need_double(&attr)
            {
                let is_renaming = caller::is_renaming(thread);
                let needs_double = match (attr.kind, is_renaming, phase) {
                    (Kind::Directory, Some(_), Some(Phase::Creating)) => true,
                    (Kind::Directory, Some(is_renaming), Some(phase)) => {
                        is_renaming && phase != Phase::Walking
                    }
                    (Kind::Directory, ..) | (_, None, _) => {
                        phase = Some(caller::phase(&self.host, thread).await);
                        // What was found may have been recalled meanwhile.
                        continue;
                    }
                    (_, Some(is_renaming), _) => is_renaming,
                };
                if needs_double {
                    self.note_in_tree(&mut reply, thread, &question, None);
                    self.tree.note_double(attr.ino, &question.location);
                    let Ino(nodeid) = self.moves.borrow_mut().make_double(attr.ino);
                    reply.push(&EntryOut { nodeid, ..self.entry(&attr) });
                    return Ok(reply);
                }
            }
            self.push_lookup(&mut reply, thread, &question, found);
            return Ok(reply);
        }
    }

    /// The kernel has dropped inodes from its cache.
    pub(super) fn forget(&self, mut request: Request) {
        if request.header.opcode == op::FORGET {
            if let Ok(ForgetIn { nlookup }) = request.record() {
                self.tree.forget(request.ino(), nlookup);
            }
        } else if request.record::<BatchForgetIn>().is_ok() {
            while let Ok(ForgetOne { nodeid, nlookup }) = request.record() {
                self.tree.forget(Ino(nodeid), nlookup);
            }
        }
    }

    pub(super) async fn make(&self, mut request: Request) -> Result<Reply> {
        let (name, inode) = match request.header.opcode {
            op::MKNOD => {
                let MknodIn { mode, rdev, umask, .. } = request.record()?;
                let kind = kind_of(mode).ok_or(Errno::INVAL)?;
                (request.name()?, NewInode { rdev, ..new_inode(&request, kind, mode, umask) })
            }
            op::MKDIR => {
                let MkdirIn { mode, umask } = request.record()?;
                (request.name()?, new_inode(&request, Kind::Directory, mode, umask))
            }
            _ => (
                request.name()?,
                NewInode { contents: request.name()?, ..new_inode(&request, Kind::Symlink, 0o777, 0) },
            ),
        };
        let question = self.tree.question(Location { parent: request.ino(), name: name.clone() });
        let made = self.client.make(request.ino(), &name, inode).await?.stat.attr;
        let mut reply = Reply::of(&self.entry(&made));
        self.note_in_tree(&mut reply, request.header.pid, &question, Some(&made));
        Ok(reply)
    }

    pub(super) async fn link(&self, mut request: Request) -> Result<Reply> {
        let (LinkIn { oldnodeid }, began) = (request.record()?, self.host.now());
        let linked = self.client.link(Ino(oldnodeid), request.ino(), &request.name()?).await?;
        let (mut reply, attr, thread) = (Reply::default(), linked.stat.attr, request.header.pid);
        let attr = self.copies.impose(attr, SetAttr::default(), began, thread, &mut reply).await;
        reply.push(&self.entry(&attr));
        Ok(reply)
    }

    pub(super) async fn remove(&self, mut request: Request) -> Result<Reply> {
        let name = request.name()?;
        self.require_removable(request.header, request.ino(), &name).await?;
        let reply = self.begin_unlink(request.header.pid, Place::new(request.ino(), &name));
        let _changing = self.tree.begin_own_change();
        match request.header.opcode {
            op::RMDIR => self.client.rmdir(request.ino(), &name).await?,
            _ => self.client.unlink(request.ino(), &name).await?,
        }
        self.tree.removed(&Location { parent: request.ino(), name });
        Ok(reply)
    }

    /// Returns the answer to give once the name has been taken from its inode.
    fn begin_unlink(&self, thread: u32, place: Place) -> Reply {
        let mut reply = Reply::default();
        if let Some(ino) = self.moves.borrow().inode_at(place) {
            self.copies.begin_unlink(ino, self.grants.follow(thread, &mut reply));
        }
        reply
    }

    pub(super) async fn rename(&self, mut request: Request) -> Result<Reply> {
        let (new_dir, flags) = match request.header.opcode {
            op::RENAME => request.record().map(|RenameIn { newdir }| (Ino(newdir), 0))?,
            _ => request.record().map(|Rename2In { newdir, flags, .. }| (Ino(newdir), flags))?,
        };
        if flags & !libc::RENAME_NOREPLACE != 0 {
            return Err(Errno::INVAL.into());
        }
        let (kernels_new_dir, new_dir) = (new_dir, self.moves.borrow().original(new_dir));
        let (name, new_name) = (request.name()?, request.name()?);
        self.require_removable(request.header, request.ino(), &name).await?;
        self.require_removable(request.header, new_dir, &new_name).await?;
        let (from, to) = (Place::new(request.ino(), &name), Place::new(new_dir, &new_name));
        let reply = self.begin_unlink(request.header.pid, to);
        let seen = self.moves.borrow().inode_at(from);
        let _changing = self.tree.begin_own_change();
        self.client.rename(request.ino(), &name, new_dir, &new_name, flags == 0).await?;
        // The kernel gives the new name to the inode that it saw under the old, which another node may
        // have replaced since. A walk that is past the gate would find it there, so the name must run out first.
        if self.grants.has_name(request.ino(), &name)
            && !matches!(self.client.lookup(new_dir, &new_name).await, Ok(Lookup::Found(it)) if Some(it.stat.attr.ino) == seen)
        {
            while self.grants.has_name(request.ino(), &name) {
                self.host.sleep(RUNNING_OUT_LOOK_INTERVAL).await;
            }
        }
        self.moves.borrow_mut().renamed(from, to);
        // If the new parent is a double, the kernel's tree has the directory below that, and needs a repair.
        self.tree.renamed(
            &Location { parent: request.ino(), name: name.clone() },
            &Location { parent: kernels_new_dir, name: new_name.clone() },
        );
        self.grants.renamed(request.ino(), &name, new_dir, &new_name).await;
        Ok(reply)
    }
}

pub(super) fn new_inode(request: &Request, kind: Kind, mode: u32, umask: u32) -> NewInode {
    let (uid, gid) = (request.header.uid, request.header.gid);
    NewInode {
        kind,
        mode: permissions_of(mode),
        umask: umask as u16,
        uid,
        gid,
        rdev: 0,
        contents: Bytes::new(),
    }
}
