//! Giving a file that lives on the contents that a snapshot has of it. No bytes move.
//!
//! It takes one change for each page of extents. Each is refused if anything else has changed the contents, so no save is
//! ever replaced that the caller has not seen. Between two, the file has the old bytes up to some point, and then today's.
//! So an unfinished one is on record, and whoever manages the shard next finishes it, even if nobody asks again.

use larkfs_base::{Epoch, Ino, Level};
use larkfs_meta::{Attr, Basis, Caller, LossMark, Refusal, Revocation, WriteMode};
use serde::{Deserialize, Serialize};

use crate::inodes::check_is_file;
use crate::overwrites::Made;
use crate::pending::Replacement;
use crate::{Draft, State, Version, keys};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Reversion {
    pub snapshot: Epoch,
    pub ino: Ino,
    /// The one at which the caller has seen the file.
    pub version: u64,
    pub caller: Option<Caller>,
}

impl State<'_> {
    /// The first that is unfinished, of the files from `from` on.
    pub fn next_reversion(self, from: Ino) -> Option<Reversion> {
        self.scan(keys::reversion(from), 1).pop()
    }

    pub fn is_being_reverted(self, ino: Ino) -> bool {
        self.get(keys::reversion(ino)).is_some()
    }

    /// Whether the last change of the contents was a step back to its snapshot.
    pub fn has_begun(self, reversion: &Reversion) -> bool {
        self.reverted_to(reversion.ino, reversion.snapshot).is_some()
    }

    pub fn is_under_way(self, reversion: &Reversion) -> bool {
        self.get(keys::reversion(reversion.ino)).as_ref() == Some(reversion)
    }
}

impl Draft<'_> {
    /// Returns whether it is done. It fails with [`Refusal::Overtaken`] if the contents have otherwise changed since the
    /// file had its `version`, and with [`Refusal::Changed`] if that would [show them to more](Version::may_have_shown_more_than).
    /// The file must have nothing [pending](crate::State::has_pending).
    pub fn revert(&mut self, reversion: &Reversion) -> Result<bool, Refusal> {
        let (&Reversion { snapshot, ino, version, .. }, caller) = (reversion, reversion.caller.as_ref());
        let old_version = self.state().at(snapshot).ok_or(Refusal::Stale)?.version(ino)?;
        let old = old_version.attr;
        self.revoke(ino, caller.map_or(Revocation::Capabilities, |_| Revocation::Everything))?;
        let mut attr = self.load_attr(ino)?;
        check_is_file(&attr)?;
        let present = Version { attr, xattrs: self.state().xattrs(ino) };
        caller.map_or(Ok(()), |caller| present.check_access(caller, 0o2))?;
        if !self.state().has_begun(reversion) && present.may_have_shown_more_than(&old_version) {
            return Err(Refusal::Changed);
        }
        let mut reached = match self.state().reverted_to(ino, snapshot) {
            Some(reached) => reached,
            None => self.state().check_basis(ino, Basis { version, mode: WriteMode::Write }).map(|()| 0)?,
        };
        let cut = (old.size < attr.size).then(|| Replacement::new(ino, old.size..attr.size, None));
        self.publish(&mut attr, cut);
        if !self.state().has_pending(ino) {
            reached = self.revert_page(snapshot, &mut attr, reached)?;
        }
        let is_done = reached >= old.size;
        let size = attr.size.max(reached).min(old.size);
        (attr.size, attr.mtime, attr.emptyings) = (size, self.now, attr.emptyings.wrapping_add(1));
        if is_done {
            self.forget_losses(ino);
            if caller.is_none_or(|caller| caller.acts_as_owner(&attr)) {
                (attr.atime, attr.mtime) = (old.atime, old.mtime);
            }
        }
        self.restamp(&mut attr.stamps.contents);
        self.store_attr(&mut attr);
        self.effects.rewritten.push((ino, 0..old.size));
        let made = if self.level >= Level(8) { Made::Restated } else { Made::Hole };
        self.note_new_contents(&attr, WriteMode::Write, vec![(0..u64::MAX, made)]);
        self.note_reverted_to(ino, snapshot, reached);
        self.note_restored(ino);
        if !is_done && self.level >= Level(8) {
            self.put(keys::reversion(ino), reversion);
        } else if self.state().is_being_reverted(ino) {
            self.delete(keys::reversion(ino));
        }
        self.effects.adds_metadata = true;
        Ok(is_done)
    }

    /// Gives up a reversion of which a later step has been refused. Unless the file has been emptied since, it is a mix of
    /// two versions, and is marked as one that lacks writes.
    pub fn abandon(&mut self, reversion: &Reversion) {
        let &Reversion { ino, version, .. } = reversion;
        if !self.state().is_under_way(reversion) {
            return;
        }
        self.delete(keys::reversion(ino));
        if self.state().attr(ino).is_ok() && !self.state().was_emptied_after(ino, version) {
            self.change_writers(ino, |writers| writers.loss = Some(LossMark::default()));
        }
    }

    /// Sees to the first extents that end above `after`, and returns up to where.
    fn revert_page(&mut self, snapshot: Epoch, attr: &mut Attr, after: u64) -> Result<u64, Refusal> {
        let ino = attr.ino;
        let past = self.state().at(snapshot).ok_or(Refusal::Stale)?;
        let page = past.retired_extents(ino, after);
        let across = page.next.and_then(|end| past.retired_extent_across(ino, end));
        let start = page.items.first().map_or(after, |first| first.extent.offset.min(after));
        let end = page.next.unwrap_or(u64::MAX);
        // The page has looked at all of these but the last, so they are few.
        let present =
            self.state().scan_while(keys::extent(ino, start).successor(), |it| it.extent.offset < end);
        for newer in present.iter().filter(|it| !it.is_seen_by(snapshot)) {
            attr.stored_bytes -= self.cut_extent(ino, newer, 0..end);
        }
        for retired in page.items {
            attr.stored_bytes += retired.extent.data.len();
            self.bring_back(ino, retired);
        }
        if let Some(across) = across {
            let part = self.take_part(ino, &across, 0..end);
            attr.stored_bytes += part.extent.data.len();
            self.add_extent(ino, &part.reborn(self.effects.epoch));
        }
        Ok(end)
    }
}
