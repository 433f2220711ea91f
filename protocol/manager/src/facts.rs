//! Collecting the facts for one answer, within a bound on its size.
//!
//! This may be run several times, so it grants nothing. `ask` then grants the tokens.

use larkfs_base::{Ino, KIB, LeaseId};
use larkfs_host::Work;
use larkfs_meta::{Data, Entry, Extent, Fact, Found, InodeView, Kind, Name, Refusal, Token, Writers};
use larkfs_shard::State;

use crate::Manager;

/// In a view that was asked for: enough for 2 GiB of full segments.
pub(crate) const EXTENTS_ASKED_MAX: usize = 256;
/// In a view that only comes along with a listing.
const EXTENTS_LISTED_MAX: usize = 16;
/// In a view that its asker cannot keep, and has not asked for in order to read. A reader that has failed looks at the first.
const EXTENTS_OF_BUSY_FILE_MAX: usize = 1;
const PAGE_ENTRIES_MAX: usize = 1024;
/// Answers share a connection with Raft, so a page stops at about this size.
const PAGE_BYTES_MAX: usize = 256 * KIB;
/// After a view as large as this, a page goes on with names alone. Otherwise a listing of such files would take a
/// call for every few names.
const LISTED_VIEW_BYTES_MAX: usize = 32 * KIB;
/// What a name, an extent or an extended attribute counts for besides its bytes, since each takes time to handle.
const ITEM_BYTES: usize = 32;
const ATTR_BYTES: usize = 100;

/// Names in order, and whether they are the directory's last.
type Page = (Vec<(Name, Entry)>, bool);

/// Facts that are all of one instant.
pub(crate) struct Facts<'a> {
    manager: &'a Manager,
    applied: State<'a>,
    asker: LeaseId,
    /// Whether the asker has a use for a file's extents even if that file is busy.
    pub are_extents_needed: bool,
    pub found: Told,
}

#[derive(Default)]
pub(crate) struct Told {
    pub facts: Vec<Fact>,
    /// The files among them that must not be read without asking (see `dates`).
    pub unread: Vec<Ino>,
}

impl<'a> Facts<'a> {
    pub fn new(manager: &'a Manager, applied: State<'a>, asker: LeaseId) -> Facts<'a> {
        Facts { manager, applied, asker, are_extents_needed: false, found: Told::default() }
    }

    /// Returns roughly how many bytes it added.
    pub fn inode(&mut self, ino: Ino, from: u64, extents_max: usize) -> Result<usize, Refusal> {
        let are_useless = !self.are_extents_needed && self.manager.is_busy_for(ino, self.asker);
        let extents_max = if are_useless { extents_max.min(EXTENTS_OF_BUSY_FILE_MAX) } else { extents_max };
        let view = self.applied.view(ino, from, extents_max)?;
        self.manager.host().charge(Work::RecordsRead(view.xattrs.len()));
        if !self.manager.is_roll_called_for(self.applied, ino) {
            self.manager.write_tokens.presume(ino, self.applied.marks(ino).collect());
        }
        if view.attr.kind == Kind::File && self.manager.is_first_read_due(self.applied, ino, self.asker.node)
        {
            self.found.unread.push(ino);
        }
        let bytes = view_bytes(&view);
        self.found.facts.push(Fact::Inode(view));
        Ok(bytes)
    }

    /// Adds an inode that was not asked for, if it is at hand and not in doubt.
    pub fn offer_inode(&mut self, ino: Ino, extents_max: usize) -> usize {
        let at_hand = ino.shard() == self.manager.shard
            && !self.manager.is_in_doubt(&Token::Inode(ino))
            && !self.manager.is_changed_by_intent(&Token::Times(ino));
        if at_hand { self.inode(ino, 0, extents_max).unwrap_or(0) } else { 0 }
    }

    pub fn name_and_inode(&mut self, dir: Ino, name: &Name) -> Result<(), Refusal> {
        let entry = self.applied.entry(dir, name)?;
        self.found.facts.push(Fact::Name { dir, name: name.clone(), entry });
        if let Some(Entry { ino, .. }) = entry {
            self.offer_inode(ino, EXTENTS_ASKED_MAX);
        }
        Ok(())
    }

    /// Adds a name that was not asked for, with its inode, if it is at hand and not in doubt.
    pub fn offer_name(&mut self, dir: Ino, name: &Name) {
        if dir.shard() == self.manager.shard && !self.manager.is_in_doubt(&Token::Name(dir, name.clone())) {
            let _directory_may_be_gone = self.name_and_inode(dir, name);
        }
    }

    /// See [`Found::Leads`].
    pub fn leads(&self, dir: Ino, after: Option<&Name>) -> Result<Found, Refusal> {
        let page = self.applied.entries(dir, after, PAGE_ENTRIES_MAX)?;
        let more_after = page.get(PAGE_ENTRIES_MAX - 1).map(|(name, _)| name.clone());
        let is_lead = |&Entry { ino, kind, .. }: &Entry| match kind {
            Kind::File => {
                ino.shard() != self.manager.shard || self.applied.writers(ino) != Writers::default()
            }
            kind => kind == Kind::Directory,
        };
        let entries = page.into_iter().map(|(_, entry)| entry).filter(is_lead).collect();
        Ok(Found::Leads { entries, more_after })
    }

    pub fn page(&mut self, dir: Ino, after: Option<&Name>, inodes: bool) -> Result<Page, Refusal> {
        let entries = self.applied.entries(dir, after, PAGE_ENTRIES_MAX + 1)?;
        Ok(self.fill_page(dir, entries, PAGE_ENTRIES_MAX, |_| inodes.then_some(EXTENTS_LISTED_MAX)))
    }

    /// See [`Query::Glance`](larkfs_meta::Query::Glance). No lull covers a subdirectory.
    pub fn glance(&mut self, dir: Ino, from: Option<&Name>, names_max: usize) -> Result<Page, Refusal> {
        let names_max = names_max.clamp(1, PAGE_ENTRIES_MAX);
        let mut entries = self.applied.entries(dir, from, names_max + 1)?;
        if let Some(name) = from {
            entries.splice(..0, self.applied.entry(dir, name)?.map(|entry| (name.clone(), entry)));
        }
        Ok(self.fill_page(dir, entries, names_max, |entry| (entry.kind != Kind::Directory).then_some(0)))
    }

    /// `entries` has more than `names_max` unless they are the last. `extents_max` is `None` for an inode that is not wanted.
    fn fill_page(
        &mut self,
        dir: Ino,
        mut entries: Vec<(Name, Entry)>,
        names_max: usize,
        extents_max: impl Fn(&Entry) -> Option<usize>,
    ) -> Page {
        let (mut taken, mut bytes, mut inodes) = (0, 0, true);
        while let Some((name, entry)) = entries.get(taken)
            && taken < names_max
            && bytes < PAGE_BYTES_MAX
        {
            let wanted = extents_max(entry).filter(|_| inodes);
            let view_bytes = wanted.map_or(0, |extents_max| self.offer_inode(entry.ino, extents_max));
            inodes &= view_bytes < LISTED_VIEW_BYTES_MAX;
            // That one view is let in over the bound, so that it leaves room for the names.
            bytes += ITEM_BYTES + name.as_bytes().len() + if inodes { view_bytes } else { 0 };
            taken += 1;
        }
        let last = taken == entries.len();
        entries.truncate(taken);
        self.offer_inode(dir, 0);
        (entries, last)
    }
}

fn view_bytes(view: &InodeView) -> usize {
    let xattrs = view.xattrs.iter().map(|(name, value)| {
        value.len()
            + if larkfs_base::planted("listings-overlook-names") { 0 } else { ITEM_BYTES + name.len() }
    });
    ATTR_BYTES + view.extents.iter().map(extent_bytes).chain(xattrs).sum::<usize>()
}

pub(crate) fn extent_bytes(extent: &Extent) -> usize {
    match &extent.data {
        Data::Inline(bytes) => ITEM_BYTES + bytes.len(),
        Data::Stored(_) => ITEM_BYTES,
    }
}
