//! Keeping a half-applied answer out of sight.
//!
//! While an inode's timeout is running, the kernel reads its attributes without a lock. When it applies an answer, it
//! marks them valid first and stores the values afterwards. A call that looks in between, on another core, gets the
//! old values and asks nobody. Expiring the attributes does not stop the timeout, so the next answer reopens the gap
//! even if that answer has no timeout of its own. Two rules keep the gap harmless:
//!
//! 1. An answer gets a timeout only if the kernel's copy already says the same.
//! 2. Until a timeout that was taken back has run out, the kernel applies no answer that could be news to it.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_client::{Attr, Kind, SetAttr};

use super::ledger::{Entry, Rights};
use super::{Copies, Need};

/// An inode gets no timeout for this long after other attributes were shown for it. By then the kernel has no name
/// for it that is older than the change, and one that keeps changing does not keep waiting under the second rule.
const QUIET_TIME: Duration = Duration::from_millis(250);
/// A renewal costs about as much as this many questions.
const REFUSALS_PER_RENEWAL: u32 = 8;

impl Copies {
    /// The first rule. Shows `attr`, and returns whether it may have a timeout.
    pub fn may_grant(&self, attr: &Attr, is_open: bool) -> bool {
        let entry = self.note(attr);
        // Every other call reaches a file that is not open by a lookup of its own, which waits for the kernel's lock.
        let is_out_of_reach = attr.kind != Kind::Directory && !is_open;
        // A node that only root has looked at should not have to start a guard.
        let is_untouched_top = attr.ino == Ino::ROOT && entry.whole.has_never_changed();
        let is_safe =
            self.has(attr, Need::Everything) || is_out_of_reach || is_untouched_top || !self.can_renew(attr);
        let may_grant = is_safe
            && self.is_quiet(&entry)
            && !self.is_contested(attr)
            && !self.renewing.borrow().contains(&attr.ino);
        self.ledger.borrow_mut().note_grant(attr, may_grant);
        may_grant
    }

    /// Whether the first rule has cost so many questions that the guard should bring the kernel's copy up to date.
    pub fn is_worth_renewing(&self, thread: u32, attr: &Attr) -> bool {
        let is_asked_often = |it: Entry| it.refusals >= REFUSALS_PER_RENEWAL && self.is_quiet(&it);
        self.can_renew(attr)
            && self.entry(attr.ino).is_some_and(is_asked_often)
            && !self.has(attr, Need::Everything)
            && !self.guard.has_thread(thread)
    }

    /// The second rule, for an answer to a question that goes without a timeout. `stat` still returns that answer.
    /// Such an answer may be out of date by the time that it is applied, so only the guard's are let through.
    pub fn void_if_unsafe(&self, thread: u32, attr: &Attr) {
        if self.can_renew(attr)
            && self.grants.revoked_timeout(attr.ino).is_some()
            && (self.is_news(attr, SetAttr::default()) || !self.guard.has_thread(thread))
        {
            let _voids_this_answer = self.device.expire_attrs(attr.ino);
        }
    }

    /// Whether `attr` has other rights or another size than what last got a timeout. The caller's own `change` is
    /// no news, because no call can rely on that before it has returned.
    pub(super) fn is_news(&self, attr: &Attr, change: SetAttr) -> bool {
        let sets_rights = change.mode.is_some() || change.uid.is_some() || change.gid.is_some();
        let sets_size = change.size.is_some() || attr.kind != Kind::File;
        self.entry(attr.ino).and_then(|entry| entry.granted).is_some_and(|granted| {
            (!sets_rights && granted.rights != Rights::of(attr)) || (!sets_size && granted.size != attr.size)
        })
    }

    /// The second rule, for an answer that the kernel must keep: a renewal, or the answer to a change.
    pub(super) async fn outlast_timeout(&self, ino: Ino) {
        while let Some(left) = self.grants.revoked_timeout(ino) {
            self.host.meters().add("mount_timeouts_outlasted", 1);
            self.host.sleep(left).await;
        }
    }

    fn is_quiet(&self, entry: &Entry) -> bool {
        entry.other_shown_at.is_none_or(|at| self.host.now() >= at + QUIET_TIME)
    }

    /// Whether an imposed answer could still put other rights in the place of these.
    fn is_contested(&self, attr: &Attr) -> bool {
        let imposed = self.imposed.borrow();
        imposed.iter().any(|it| it.ino == attr.ino && it.entry.rights.last_shown != Rights::of(attr))
    }
}
