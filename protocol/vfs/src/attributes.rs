//! Requests about an inode's attributes, plain and extended, and about the whole file system.

use std::cell::LazyCell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_base::Bytes;
use larkfs_fs::{
    ACCESS_ACL, Attr, CAPABILITY_XATTR, Capability, Kind, Refusal, Revocation, SetAttr, Usage, XattrMode,
};
use scopeguard::ScopeGuard;

use crate::errands::Errand;
use crate::error::{Error, Result};
use crate::executables::Use;
use crate::ids::{Fh, Vnode};
use crate::kernel::SystemCall;
use crate::pages::STUCK_AFTER;
use crate::rights::{STICKY, has_set_ids};
use crate::settling::PATIENCE;
use crate::side_door::attr_of_side_door;
use crate::types::{AttrChange, AttrReply, Origin, Time};
use crate::vfs::Vfs;
use crate::vnodes::Role;

/// The kernel checks who may write only in these.
const XATTR_NAMESPACES: [&str; 4] = ["user.", "trusted.", "security.", ACLS];
const ACLS: &str = "system.posix_acl_";
const WALKS_PER_QUESTION: u8 = 128;

impl Vfs {
    /// `read` and `lseek` name their handle.
    pub async fn getattr(&self, origin: Origin, vnode: Vnode, fh: Option<Fh>) -> Result<AttrReply> {
        if vnode == Vnode::SIDE_DOOR {
            return Ok(AttrReply { attr: attr_of_side_door(origin)?, timeout: Duration::ZERO });
        } else if let Some(errand) = self.errands.of(origin) {
            return Ok(AttrReply {
                attr: Box::pin(self.attr_for(origin, errand, vnode)).await?,
                timeout: Duration::ZERO,
            });
        }
        if self.has_taker(vnode) {
            Box::pin(self.look_for_stamp(vnode)).await;
        }
        self.await_before_retry(origin, vnode).await;
        let mut attr = self.present_attr(vnode).await?;
        if fh.is_some() && self.await_swept_write(origin, vnode).await {
            attr = self.present_attr(vnode).await?;
        }
        self.await_growth_by_hole(origin, vnode, fh).await;
        fh.and_then(|_| self.pages.of(vnode)).inspect(|pages| pages.padding.note_reader(origin.thread));
        if attr.kind == Kind::Directory {
            if !self.client.is_exact(&attr) {
                attr = Box::pin(self.with_times_for(origin, vnode, attr)).await?;
            }
            self.follow_if_moved(vnode, &attr);
            // If its `RENAME` failed so, the kernel would drop the old name, and `getcwd` would fail there.
            if attr.nlink == 0 && self.is_renaming_into(origin, vnode).await {
                return Err(Refusal::NotFound.into());
            }
        }
        if !self.is_ready(vnode, &attr) {
            // Boxed, so that the commonest request needs only a small task.
            attr = Box::pin(self.make_ready(origin, vnode, attr, fh)).await?;
        }
        if fh.is_none() && self.may_fall_short(vnode, attr.size) {
            attr = Box::pin(self.reach_for_stat(origin, vnode, attr)).await?;
        }
        // A `read` goes by the kernel's size, which a write that has been answered may have yet to raise past what other machines have seen.
        if fh.and(self.pages.of(vnode)).is_some_and(|it| self.may_others_see_further(&it))
            && self.may_fall_short(vnode, attr.size)
            && self.is_settled(vnode, &attr)
        {
            Box::pin(self.reach_for_read(vnode, attr.size)).await?;
        }
        if attr.kind == Kind::Directory && self.is_stranded(&attr) {
            return Err(Error::STALE);
        }
        self.check_sight_at_gate(origin, &attr, fh).await?;
        fh.map_or(Ok(()), |fh| self.check_readable(fh.handle()))?;
        let is_current = self.vnodes.with(vnode, |known| known.role == Role::Current)
            && !self.has_unreadable_handle(vnode)
            && !self.client.may_mislead(attr.stamps.attributes);
        let may_keep = self.show(vnode, &attr)
            && is_current
            && (attr.kind != Kind::Directory || attr.nlink > 0 && !self.sent_back.is_expected_in(vnode))
            && self.is_ready(vnode, &attr)
            && !self.may_hide_write(vnode)
            && self.client.is_exact(&attr);
        let attr = self.with_room_for_stores(vnode, attr);
        Ok(AttrReply { attr, timeout: if may_keep { self.gates.open(vnode) } else { Duration::ZERO } })
    }

    /// No token covers the times of a directory that others keep changing. Every walk through it sends a `GETATTR`, but
    /// only a `stat` is worth a call to its manager. A few walks ask too, so that a node that makes many is given the token.
    async fn with_times_for(&self, origin: Origin, vnode: Vnode, dir: Attr) -> Result<Attr> {
        if let Some(exact) = self.client.walk_by_glance(dir.ino) {
            return Ok(exact);
        }
        let is_turn = self.vnodes.with(vnode, |known| {
            known.uncovered_walks = (known.uncovered_walks + 1) % WALKS_PER_QUESTION;
            known.uncovered_walks == 0
        });
        if is_turn
            || matches!(self.kernel.system_call(origin).await, SystemCall::Stat | SystemCall::Unknown { .. })
        {
            return Ok(self.client.getattr_afresh(dir.ino).await?);
        }
        Ok(dir)
    }

    async fn present_attr(&self, vnode: Vnode) -> Result<Attr> {
        let found = self.client.getattr(vnode.ino()).await.map_err(Error::from);
        self.vnodes.with(vnode, |known| match (found, &known.last_attr) {
            (Err(Error::STALE), Some(last)) => Ok(Attr { nlink: 0, ..**last }),
            (found, _) => found.inspect(|attr| known.kind = Some(attr.kind)),
        })
    }

    /// Whether nothing behind the vnode's gate is older than `attr`.
    fn is_ready(&self, vnode: Vnode, attr: &Attr) -> bool {
        self.is_settled(vnode, attr)
            && !self.are_rights_on_their_way(vnode)
            && match attr.kind {
                Kind::Directory => !self.loans.is_revoking_in(vnode) && !self.moves.is_following(vnode),
                _ => self
                    .pages
                    .of(vnode)
                    .is_none_or(|it| !it.is_being_swept() && !it.writing.remnants.may_exist()),
            }
    }

    async fn make_ready(&self, origin: Origin, vnode: Vnode, attr: Attr, fh: Option<Fh>) -> Result<Attr> {
        let Some(pages) = fh.and_then(|_| self.pages.of(vnode)) else {
            self.settle(vnode, &attr).await;
            self.await_following_at_gate(origin, vnode).await?;
            self.loans.revoked_in(vnode).await;
            return Ok(attr);
        };
        // This caller goes on by the kernel's size and pages, whatever it is answered.
        pages.writing.remnants.purged().await;
        pages.swept().await;
        let (mut settled, began) = (pin!(self.settle_fully(vnode, attr)), self.host.now());
        loop {
            if let Ok(settled) = self.host.timeout(STUCK_AFTER, &mut settled).await {
                return settled;
            }
            // The size may be waiting for the inode's lock, which an `lseek` has.
            let may_be_in_the_way = pages.writing.strays.is_size_held();
            // Others may be waiting for a question that `settled` has put to the manager, so it must go on meanwhile.
            let call = match select(&mut settled, self.kernel.system_call(origin)).await {
                Either::Left((settled, _)) => return settled,
                Either::Right((call, _)) => call,
            };
            match call {
                SystemCall::Seek => return self.in_safe_hands(vnode, settled).await,
                // The save that has moved the end is still waiting for this.
                SystemCall::UNSEEN if may_be_in_the_way && self.has_caught_up(&pages) => return Ok(attr),
                SystemCall::UNSEEN if may_be_in_the_way && self.host.now() - began >= 8 * PATIENCE => {
                    return Err(Error::Interrupted);
                }
                SystemCall::UNSEEN => {}
                _ => return settled.await,
            }
        }
    }

    async fn attr_for(&self, origin: Origin, errand: Errand, vnode: Vnode) -> Result<Attr> {
        if let Errand::Refresh(of, attr) = errand
            && of == vnode
            && !self.has_taker(vnode)
        {
            self.note_refresher(origin, vnode, attr.size);
            return Ok(self.before_unlinks(vnode, self.with_newest_rights(vnode, *attr)));
        }
        let attr = match self.vnodes.with(vnode, |known| known.kind) {
            Some(kind) => Attr::blank(vnode.ino(), kind),
            None => self.client.peek(vnode.ino()).await?,
        };
        // So that the kernel throws these attributes away.
        self.kernel.expire(vnode);
        Ok(attr)
    }

    pub async fn setattr(&self, origin: Origin, vnode: Vnode, change: AttrChange) -> Result<AttrReply> {
        self.note_locked(vnode);
        match self.errands.of(origin) {
            None => {}
            Some(Errand::ShowTimes) => return self.present_times(origin, vnode),
            Some(Errand::ShowRights(attr)) => return self.present_rights(origin, vnode, *attr),
            Some(_) => {
                self.pages.of(vnode).inspect(|pages| pages.writing.queued_touch.note_arrival());
                return Err(Error::TryAgain);
            }
        }
        let set = self.change_of(origin, vnode, change).await?;
        if let Some(size) = set.size {
            self.check_quota_for_size(vnode, size).await?;
        }
        // The change may be made although its caller is killed, and no manager tells this node of its own changes.
        let unanswered = scopeguard::guard((), |()| {
            self.after_changes_of(origin, move |vfs| vfs.settle_after_save(vnode))
        });
        let changed = async {
            if set.size.is_none() {
                let change = async {
                    Ok::<_, Error>(
                        self.client_for(origin, &[], Some(vnode)).await?.setattr(vnode.ino(), set).await?,
                    )
                };
                let attr = self.in_safe_hands(vnode, change).await?;
                return Ok(self.while_size_may_rise(vnode, self.with_kernels_size(vnode, attr)).await);
            }
            self.check_use(vnode, Use::Writing).await?;
            let truncated = async {
                if let Some(fh) = change.fh {
                    self.client.note_author(fh.handle(), origin.thread).await;
                }
                self.await_taker(vnode).await;
                self.truncate(origin, vnode, change.fh, set).await
            };
            self.while_size_may_rise(vnode, truncated).await
        };
        let changed: Result<Attr> = changed.await;
        ScopeGuard::into_inner(unanswered);
        let changed = changed?;
        set.size.inspect(|_| self.expect_drop_by_truncation(vnode, changed.size));
        let reply = self.impose(origin, vnode, vnode, changed);
        set.size.inspect(|_| self.note_that_writes_will_ask(vnode));
        Ok(reply)
    }

    async fn change_of(&self, origin: Origin, vnode: Vnode, change: AttrChange) -> Result<SetAttr> {
        let AttrChange { mode, uid, gid, size, atime, mtime, clears_set_ids, .. } = change;
        let revoke = match size {
            Some(_) if clears_set_ids => Revocation::Everything,
            Some(_) => Revocation::Capabilities,
            None if mode.is_some() || atime.is_some() || mtime.is_some() => Revocation::Nothing,
            // The kernel sends an empty change for `chown(-1, -1)`, but also before some writes, which revoke by themselves.
            None if uid.is_some() || gid.is_some() || self.is_chown_of_program(origin, vnode).await? => {
                Revocation::Everything
            }
            None => Revocation::Nothing,
        };
        // The kernel goes by its own copy of a directory's sticky bit when it decides who may set `user.` attributes, and by
        // that of a file's setuid and setgid bits when it decides who may link the file by descriptor.
        let flips_special_bits = (mode.is_some() || revoke == Revocation::Everything) && {
            let old = self.client.peek(vnode.ino()).await?;
            let new = Attr { mode: mode.unwrap_or(revoke.apply_to(old.mode)), ..old };
            has_set_ids(&old) != has_set_ids(&new)
                || old.kind == Kind::Directory && (old.mode ^ new.mode) & STICKY != 0
        };
        // For "now" the kernel fills in its coarse clock, which is behind the one that stamps writes.
        let now = self.host.wall_clock();
        let time = |time| if let Time::At(time) = time { time } else { now };
        let is_touch = [atime, mtime] == [Some(Time::Now); 2];
        let (atime, mtime) = (atime.map(time), mtime.map(time));
        Ok(SetAttr { mode, uid, gid, size, atime, mtime, is_touch, revoke, flips_special_bits })
    }

    /// Whether the caller is changing the owner of a setuid or setgid program.
    async fn is_chown_of_program(&self, origin: Origin, vnode: Vnode) -> Result<bool> {
        let is_program = has_set_ids(&self.client.peek(vnode.ino()).await?);
        Ok(is_program && self.kernel.system_call(origin).await == SystemCall::Chown)
    }

    pub async fn getxattr(&self, origin: Origin, vnode: Vnode, name: &[u8]) -> Result<Bytes> {
        let value = match origin.errand {
            Some(_) => Err(Refusal::NoXattr.into()),
            None if name == ACCESS_ACL => {
                Box::pin(self.access_acl(origin, vnode)).await?.ok_or(Refusal::NoXattr.into())
            }
            None => self.client.getxattr(vnode.ino(), name).await,
        };
        // Only now, since that may have waited out a lapse.
        if let Some(pages) =
            self.pages.of(vnode).filter(|_| name == CAPABILITY_XATTR && origin.errand.is_none())
        {
            Box::pin(self.prepare_for_write(origin, pages)).await;
        }
        // The kernel keeps an ACL, and even that there is none, until the gate is next shut.
        if name.starts_with(ACLS.as_bytes()) && (origin.errand.is_some() || !self.gates.may_be_open(vnode)) {
            self.kernel.expire(vnode);
        }
        self.check_sight_of_xattr(origin, vnode, Some(name)).await?;
        Ok(value?)
    }

    pub async fn listxattr(&self, origin: Origin, vnode: Vnode) -> Result<Vec<Bytes>> {
        let mut names = self.client.listxattr(vnode.ino()).await?;
        self.check_sight_of_xattr(origin, vnode, None).await?;
        let is_trusted = LazyCell::new(|| self.kernel.is_administrator(origin));
        names.retain(|name| !name.starts_with(b"trusted.") || *is_trusted);
        Ok(names)
    }

    /// `clears_setgid` is `FUSE_SETXATTR_ACL_KILL_SGID`.
    pub async fn setxattr(
        &self,
        origin: Origin,
        vnode: Vnode,
        name: &[u8],
        value: &[u8],
        mode: XattrMode,
        clears_setgid: bool,
    ) -> Result<()> {
        match XATTR_NAMESPACES.iter().find_map(|namespace| name.strip_prefix(namespace.as_bytes())) {
            None => return Err(Error::Unsupported),
            Some([]) => return Err(Refusal::Invalid.into()),
            Some(_) => {}
        }
        self.note_locked(vnode);
        let mut caller = self.identify(origin, &[], Some(vnode)).await?;
        if clears_setgid {
            // The kernel has found no group or capability that would let the file keep that bit.
            caller.is_hidden = false;
            caller.capabilities.retain(|&it| it != Capability::Fsetid);
        }
        // An ACL sets the mode's bits for the group, and those decide whether a setgid file counts as a program.
        let is_program =
            async || Ok::<_, Error>(name == ACCESS_ACL && has_set_ids(&self.client.peek(vnode.ino()).await?));
        let was_program = is_program().await?;
        self.in_safe_hands(
            vnode,
            self.client.on_behalf_of(caller).in_thread(origin.thread).setxattr(
                vnode.ino(),
                name,
                value,
                mode,
            ),
        )
        .await?;
        if was_program != is_program().await? {
            self.client
                .setattr(vnode.ino(), SetAttr { flips_special_bits: true, ..SetAttr::default() })
                .await?;
            self.in_safe_hands(vnode, self.settle_unasked(vnode)).await;
        }
        Ok(())
    }

    pub async fn removexattr(&self, origin: Origin, vnode: Vnode, name: &[u8]) -> Result<()> {
        // A `chown` removes a file's capabilities first. But it may yet be refused, and otherwise takes them by itself.
        if name == CAPABILITY_XATTR && self.is_chown_of_program(origin, vnode).await? {
            return Ok(());
        }
        self.note_locked(vnode);
        let client = self.client_for(origin, &[], Some(vnode)).await?;
        Ok(self.in_safe_hands(vnode, client.removexattr(vnode.ino(), name)).await?)
    }

    pub async fn statfs(&self, origin: Origin) -> Result<Usage> {
        /// It fails then, or a cluster with no open store would hang every `df` on the machine.
        const TIME_MAX: Duration = Duration::from_secs(10);
        if origin.errand.is_none() {
            let known = self.host.timeout(TIME_MAX, self.lapses.view.until_space_is_known());
            known.await.map_err(|_| Error::Unusable)?;
        }
        Ok(self.client.statfs())
    }
}
