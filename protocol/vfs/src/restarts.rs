//! Taking over a connection from an earlier process of this node.
//!
//! The keeper has emptied the kernel's caches by then. The kernel still has its vnodes and handles, and names with timeouts.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_fs::{Kind, Name};

use crate::ids::Vnode;
use crate::notes::{Heritable, Note, Noted};
use crate::pages::WHOLE_FILE;
use crate::renames::{Found, Kept};
use crate::types::AccessMode;
use crate::vfs::Vfs;
use crate::vnodes::Place;

impl Vfs {
    /// Comes before any request.
    pub(crate) fn inherit(&self, notes: Vec<(Note, Noted)>) {
        let (mut named, mut stored_to, mut of_client) = (Vec::new(), Vec::new(), Vec::new());
        let (mut bookmarks, mut directories) = (BTreeMap::new(), BTreeMap::new());
        let (mut written, mut will_ask, mut readers) = (Vec::new(), Vec::new(), Vec::new());
        let (mut cuts, mut former_ends, mut lookups) = (Vec::new(), Vec::new(), Vec::new());
        let (mut refreshers, mut fencing, mut homes) = (Vec::new(), Vec::new(), Vec::new());
        let (mut advanced_from, mut sent_back) = (None, Vec::new());
        let unanswered = BTreeSet::from_iter(notes.iter().filter_map(|(note, _)| match *note {
            Note::Opening(fh) => Some(fh),
            _ => None,
        }));
        let openers = BTreeMap::from_iter(notes.iter().filter_map(|(note, _)| match *note {
            Note::Client(larkfs_fs::Note::Opener { handle, thread }) => Some((handle, thread)),
            _ => None,
        }));
        for (note, noted) in notes {
            match note {
                Note::Timed(vnode) => _ = self.kernel.expire(vnode),
                Note::Named(vnode) => named.push((vnode, noted)),
                Note::Directory { vnode, parent, name, used } => {
                    named.push((vnode, noted));
                    directories
                        .insert((used, vnode), Name::new(&name).ok().map(|name| Place { dir: parent, name }));
                }
                Note::Slow(..)
                | Note::Outgrown(_)
                | Note::OutgrownFrom(..)
                | Note::Lingering(_)
                | Note::Opening(_) => {}
                Note::Open(open) if unanswered.contains(&open.fh) => {}
                Note::StoredTo { vnode, is_retired } => stored_to.push((vnode, is_retired, noted)),
                Note::Bookmark { fh, offset, part, bytes } => {
                    bookmarks.insert((fh, offset, part), (bytes, noted));
                }
                Note::Client(note) => of_client.push((note, noted)),
                Note::Written { vnode, thread, aim } => written.push((vnode, thread, aim, noted)),
                Note::Cut(vnode, size) => cuts.push((vnode, size, noted)),
                Note::Taker(vnode, taker) => self.inherit_taker(vnode, taker, noted),
                Note::Resizer(vnode, it) => {
                    let resizer = Heritable { it, noted: Some(noted) };
                    self.vnodes
                        .with(vnode, |known| (known.kind, known.resizer) = (Some(Kind::File), Some(resizer)))
                }
                Note::Refresher { vnode, size, thread, process } => {
                    refreshers.push((vnode, size, thread, process, noted))
                }
                Note::Fencing(vnode) => fencing.push((vnode, noted)),
                Note::Home { file, dir } => homes.push((file, dir, noted)),
                Note::AdvancedFrom(fh) => advanced_from = Some((fh, noted)),
                Note::SentBack { thread, from, to, was_refused } => {
                    sent_back.push((thread, from, Place::from_note(to), was_refused, noted))
                }
                Note::Twin { .. } | Note::Passed { .. } => {}
                Note::FormerEnds(vnode, least, most) => former_ends.push((vnode, least..=most, noted)),
                Note::RefusedRegion(region, thread) => self.refused_regions.add(region, thread, Some(noted)),
                Note::LookedUp { thread, turn, place, given, names_version } => {
                    let found = Found { place: Place::from_note(place), given, names_version };
                    lookups.push((thread, Kept { found, turn, _noted: Some(noted) }));
                }
                Note::Lent(file, place) => self.inherit_loan(file, Place::from_note(place), noted),
                Note::WillAsk(vnode) => will_ask.push((vnode, noted)),
                Note::Readers(vnode, threads) => readers.push((vnode, threads, noted)),
                Note::Open(open) => {
                    self.executables.add(open.vnode, open.fh, open.flags);
                    self.handles.inherit(open, openers.get(&open.fh.handle()).copied().unwrap_or(0), noted);
                    if !open.is_directory {
                        let pages =
                            self.vnodes.with(open.vnode, |_| self.pages.add_handle(open.vnode, open.fh));
                        self.exposed.add(open.vnode, open.flags);
                        pages.note_present(&WHOLE_FILE);
                        pages.padding.note_cached_handle();
                        if open.flags.access != AccessMode::WriteOnly {
                            pages.padding.note_restart();
                        }
                        if open.flags.access == AccessMode::ReadWrite {
                            pages.writing.stores.add_mapper(open.fh);
                            self.note_close(&pages, open.fh);
                        }
                    }
                }
            }
        }
        self.handles.note_abilities(self.kernel.abilities(), advanced_from.as_ref().map(|it| it.0));
        for (vnode, is_retired, _noted) in stored_to {
            self.pages.of(vnode).inspect(|pages| self.note_stored_to(pages, is_retired));
        }
        homes.into_iter().for_each(|(file, dir, _noted)| self.note_home(file, dir));
        directories.into_iter().for_each(|((_, dir), place)| self.inherit_directory(dir, place));
        for (vnode, thread, aim, noted) in written {
            let Some(pages) = self.pages.of(vnode) else { continue };
            let end = aim.end;
            self.note_growth(vnode, end);
            self.note_aim(&pages, thread, aim);
            pages.writing.noted_aim.set(Some(noted));
            let vfs = self.shared();
            self.host.spawn(async move { vfs.foresee_growth(&pages, end).await });
        }
        for (vnode, noted) in will_ask {
            self.pages.of(vnode).map(|pages| pages.writing.strays.will_ask.replace(Some(noted)));
        }
        for (vnode, threads, _noted) in readers {
            let Some(pages) = self.pages.of(vnode) else { continue };
            threads.into_iter().for_each(|thread| pages.padding.note_reader(thread));
        }
        let mut errands =
            BTreeMap::from_iter(cuts.iter().map(|&(vnode, size, _)| ((vnode, size), Vec::new())));
        for (vnode, size, thread, process, noted) in refreshers {
            errands
                .entry((vnode, size))
                .or_default()
                .push(self.inherit_refresher(vnode, thread, process, noted));
        }
        errands.into_iter().for_each(|((vnode, size), errands)| self.inherit_cut(vnode, size, errands));
        for (vnode, sizes, _noted) in former_ends {
            drop(self.pages.of(vnode).map(|pages| self.begin_resizing(pages, sizes)));
        }
        self.last_lookups.inherit(lookups);
        self.inherit_bookmarks(bookmarks);
        self.client.inherit(of_client.iter().map(|&(note, _)| note).collect());
        for (vnode, _noted) in fencing {
            self.pages.of(vnode).into_iter().for_each(|pages| self.fence_pages(pages));
        }
        for (thread, from, to, was_refused, _noted) in sent_back {
            self.inherit_mover(thread, from, &to, was_refused);
        }
        self.revoke_inherited_loans(named.iter().map(|&(vnode, _)| vnode).collect());
        let vfs = self.shared();
        self.host.spawn(async move {
            vfs.loans.revoked_in(Vnode::ROOT).await;
            drop(named)
        });
        let (vfs, open) = (self.shared(), Vec::from_iter(self.pages.all().iter().map(|it| it.vnode())));
        if !open.is_empty() {
            self.host.spawn(async move {
                // From then on, no `FORGET` is missed.
                vfs.kernel.catch_up().await;
                open.into_iter().for_each(|vnode| vfs.release_if_forgotten(vnode));
            });
        }
    }

    /// A process that dies just as it answers an open leaves a handle that the kernel has never had.
    pub(crate) fn release_if_forgotten(&self, vnode: Vnode) {
        if !self.handles.inherited_of(vnode).is_empty() && !self.kernel.expire(vnode) {
            let vfs = self.shared();
            self.host.spawn(async move {
                // A real one may have write-backs in the spool.
                vfs.kernel.catch_up().await;
                vfs.handles.inherited_of(vnode).into_iter().for_each(|fh| vfs.release(fh));
            });
        }
    }

    /// Stands for a write-back whose bytes an earlier process had read.
    pub fn lose_write_back(&self, vnode: Vnode) {
        self.client.lose_stores(vnode.ino());
    }
}
