//! Going on where an earlier process of this node has left off.
//!
//! Its files and locks are set up as they were under its last lease. What follows is then as after any lapse: locks are
//! reclaimed or lost, and stores are saved unless they have been overtaken. Only its buffered writes have gone.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::Lock;

use super::{Client, Parts};
use crate::files::{Halt, Holding, Reading, User};
use crate::{Access, Error, Handle, LostLocks, Note};

/// These must come in the step in which the client is started.
impl Client {
    /// A directory has no `access`.
    pub fn inherit_handle(&self, handle: Handle, ino: Ino, access: Option<Access>) {
        self.parts.files.reserve_handle(handle);
        let Some(access) = access else {
            return self.parts.listings.add_handle(handle, ino, self.user().uid);
        };
        let open = self.parts.files.count_open(ino);
        open.file.has_pages.set(true);
        open.file.is_rewritten.update(|is| is || access.can_write());
        let reading = Reading::new(&open.file);
        self.parts.files.insert_handle(handle, open, reading, access, self.user);
    }

    /// A listing's offset, and the name that it stood for.
    pub fn inherit_offset(&self, handle: Handle, offset: u64, name: &[u8]) {
        self.parts.listings.add_offset(handle, offset, name);
    }

    /// After the handles.
    pub fn inherit(&self, notes: BTreeSet<Note>) {
        let (session, files, mut whole) = (&self.parts.session, &self.parts.files, BTreeSet::new());
        let mut authors = BTreeMap::<Ino, BTreeSet<User>>::new();
        let mut with_opener = BTreeSet::new();
        for note in notes {
            match note {
                Note::Lock {
                    owner,
                    is_lost,
                    lease,
                    has_dropped_writes,
                    is_shared,
                    range,
                    pid,
                    handle,
                    uid,
                    ..
                } => {
                    // Otherwise it was being given up.
                    let Ok(opened) = files.opened(handle) else { continue };
                    let holding = Holding {
                        is_lost,
                        has_dropped_writes,
                        ..Holding::new(lease, handle, User::new(uid))
                    };
                    let lock = Lock { owner, range: range.0..range.1, exclusive: !is_shared, pid };
                    opened.locker.set(Some(owner));
                    session
                        .lost_locks()
                        .update(|it| LostLocks { has_inherited: it.has_inherited || is_lost, ..it });
                    opened.file().locks.borrow_mut().add(holding, lock);
                    files.note_locks(opened.file());
                }
                Note::Failed { handle, for_good } => {
                    let error = if for_good { Error::WritesLost } else { Error::LockLost };
                    files.opened(handle).iter().for_each(|opened| opened.set_failure(Some(error)));
                }
                Note::Written { ino, has_unsaved, is_marked, basis } => {
                    if let Some(file) = files.file(ino) {
                        file.tenure.inherit(basis, is_marked, !has_unsaved);
                        // The mark comes before the first page that a program could store to.
                        file.has_pages.set(is_marked || has_unsaved || files.mappers(&file).is_empty());
                    }
                    if has_unsaved {
                        whole.remove(&ino)
                    } else {
                        whole.insert(ino)
                    };
                }
                Note::Halted { ino, owner, stops_all } => {
                    let Some(file) = files.file(ino) else { continue };
                    if file.is_shared_memory() {
                        session.spoil(&file);
                    } else if let Some(holding) = file.locks.borrow_mut().of_mut(owner) {
                        holding.raise_halt(if stops_all { Halt::OlderFiles } else { Halt::ThisFile });
                    }
                }
                Note::Author { ino, uid, thread, is_mapper } => {
                    let mapped = is_mapper.then_some(ino);
                    authors.entry(ino).or_default().insert(User { uid, thread, mapped });
                }
                Note::Joiner { ino, owner, thread } => {
                    let Some(file) = files.file(ino) else { continue };
                    file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.user.thread = thread);
                }
                Note::Saving { ino, since } => {
                    files.file(ino).iter().for_each(|it| it.save.begin(since, None))
                }
                // Its thread has come with the handle.
                Note::Opener { handle, .. } => _ = with_opener.insert(handle),
                Note::NoAuthor { ino } => _ = authors.entry(ino).or_default(),
            }
        }
        for file in files.all() {
            // Level 8 notes no saves, so any writer of that time may be amid one. Every restore on record is later.
            if files
                .handles_of(&file)
                .iter()
                .any(|it| it.access.can_write() && !with_opener.contains(&it.handle))
            {
                file.save.begin(0, None);
            }
            if files.is_open_for_writing(&file) && !whole.contains(&file.ino) {
                match authors.get(&file.ino) {
                    Some(authors) => session.lose_writes_of(&file, Error::WritesLost, authors),
                    None => session.lose_writes(&file, Error::WritesLost),
                }
                if file.is_shared_memory() {
                    session.spoil(&file);
                }
            }
            session.note_change_of_locks(&file);
            if files.is_open_for_writing(&file)
                || file.tenure.mark().is_some()
                || file.tenure.must_adopt_mark.get()
            {
                self.parts.writer.start_committer(&file);
            }
            file.update_note();
        }
        session.doubt_locks(&files.locked());
    }
}

impl Client {
    /// Ends once each inherited lock has been given back or lost, with the lease under which that is so.
    pub async fn await_inherited_locks(&self) -> LeaseId {
        let (session, files) = (&self.parts.session, &self.parts.files);
        loop {
            let lease = session.wait_for_lease().await.id;
            for file in files.locked() {
                while session.has_locks_in_doubt(&file) {
                    session.await_change_of_locks().await;
                }
            }
            if session.sync_lease().is_some_and(|it| it.id == lease) {
                return lease;
            }
        }
    }

    /// How many files have locks that have yet to be given back or lost.
    pub fn locks_in_doubt(&self) -> usize {
        let Parts { session, files, .. } = &*self.parts;
        session.sync_lease();
        files.locked().iter().filter(|file| session.has_locks_in_doubt(file)).count()
    }

    pub fn lost_locks(&self) -> LostLocks {
        self.parts.session.lost_locks().get()
    }
}
