//! Open files: the handles on each, and the count that keeps an unlinked file alive.
//!
//! A file is counted as open before anything is asked about it. So either the manager learns of it
//! when it asks [`WhichOpen`], or the open learns that the file is gone.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use larkfs_base::{Ino, ShardId};
use larkfs_cache::ReadAhead;
use larkfs_host::{Budget, Permit, Signal};
use larkfs_meta::{Attr, Kind, LockOwner, Purpose, Query, Refusal, SetAttr, WhichOpen};

use crate::buffer::Buffer;
use crate::facts::inode_in;
use crate::growth::Reading;
use crate::locks::Locks;
use crate::{Access, Client, Error, Handle, Result};

/// No real bound: it makes a budget into a lock for many readers or one writer.
const LOOKS_AT_ONCE_MAX: usize = 1 << 20;
const SEGMENTS_IN_FLIGHT_PER_FILE_MAX: usize = 8;
/// How long an answer to [`WhichOpen`] waits to learn which files are being created here.
const CREATION_WAIT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Files {
    by_ino: BTreeMap<Ino, Rc<File>>,
    handles: BTreeMap<Handle, Rc<OpenFile>>,
    creating: BTreeSet<u64>,
    last_number: u64,
}

/// What all of this node's handles on a file share.
pub(crate) struct File {
    pub ino: Ino,
    opens: Cell<usize>,
    pub readers: Cell<usize>,
    /// While it has readers, the kernel takes it to be at least this long, or is being made to.
    pub kernel_size: Cell<u64>,
    pub handles: RefCell<BTreeSet<Handle>>,
    pub buffer: RefCell<Buffer>,
    /// Notified when the buffer changes, or somebody wants it committed.
    pub changed: Signal,
    /// How many commits have been answered.
    pub commits: Cell<u64>,
    pub truncations: Cell<u32>,
    /// Shared by those who look, and taken whole for a commit. Whoever has a share sees each write
    /// once: in the buffer, or in the manager's answer.
    gate: Budget,
    pub saving: Budget,
    pub locks: RefCell<Locks>,
    /// Lets one change of locks go at a time.
    pub locking: Budget,
}

impl File {
    /// A share of the gate, for looking at the buffer and the manager's answer together.
    pub async fn hold_commits(&self) -> Permit {
        self.gate.take(1).await
    }

    /// The whole gate, for a commit.
    pub async fn take_turn(&self) -> Permit {
        self.gate.take(LOOKS_AT_ONCE_MAX).await
    }
}

/// Counts a file as open until it is dropped.
pub(crate) struct Open {
    files: Weak<RefCell<Files>>,
    pub file: Rc<File>,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.file.opens.update(|opens| opens - 1);
        if let Some(files) = self.files.upgrade().filter(|_| self.file.opens.get() == 0) {
            files.borrow_mut().by_ino.remove(&self.file.ino);
        }
    }
}

pub(crate) struct OpenFile {
    pub open: Open,
    pub writable: bool,
    pub reading: Cell<Option<Reading>>,
    /// The last owner to have locked through it.
    pub locker: Cell<Option<LockOwner>>,
    /// Why writes that it may have made were given up. Every later write, `fsync` and `close` fails.
    pub failure: Cell<Option<Error>>,
    pub failure_reported: Cell<bool>,
    pub read_ahead: RefCell<ReadAhead>,
    /// How much of the file has been read or prefetched, from its start and without a gap.
    pub covered: Cell<u64>,
}

impl OpenFile {
    pub fn file(&self) -> &Rc<File> {
        &self.open.file
    }

    pub fn check(&self) -> Result<()> {
        self.failure.get().inspect(|_| self.failure_reported.set(true)).map_or(Ok(()), Err)
    }
}

impl Client {
    /// Fails with `Stale` if the file is gone: look its name up again.
    pub async fn open(&self, ino: Ino, access: Access) -> Result<Handle> {
        self.require_shards().await?;
        let open = self.count_open(ino);
        let reading = Reading::new(&open.file);
        let attr = self.confirm_open(&open).await?;
        match attr.kind {
            Kind::File => {}
            Kind::Directory => return Err(Refusal::IsDirectory.into()),
            _ => return Err(Refusal::Invalid.into()),
        }
        open.file.buffer.borrow_mut().size_hint = attr.size;
        let is_first = open.file.readers.get() == 1;
        open.file.kernel_size.update(|size| if is_first { attr.size } else { size.min(attr.size) });
        if access == Access::Truncate {
            self.setattr(ino, SetAttr { size: Some(0), ..SetAttr::default() }).await?;
            open.file.buffer.borrow_mut().size_hint = 0;
        }
        Ok(self.add_handle(open, reading, access != Access::Read))
    }

    /// Makes sure that a file which is counted as open was not deleted before that.
    pub(crate) async fn confirm_open(&self, open: &Open) -> Result<Attr> {
        let (ino, tokens) = (open.file.ino, &self.0.tokens);
        let must_ask = tokens.borrow().must_ask_to_open(ino);
        if let Some(view) = self.cached_inode(ino, None).filter(|view| view.attr.nlink > 0 && !must_ask) {
            return Ok(view.attr);
        }
        let view = inode_in(self.ask(Query::Inode { ino, from: 0, purpose: Purpose::Open }).await, ino)?;
        tokens.borrow_mut().note_asked_to_open(ino);
        Ok(view.attr)
    }

    /// Closes a file, and lets go of the locks taken through this handle.
    pub fn release(&self, handle: Handle) {
        let Some(opened) = self.0.files.borrow_mut().handles.remove(&handle) else { return };
        opened.file().handles.borrow_mut().remove(&handle);
        opened.file().changed.notify();
        if opened.locker.get().is_some() {
            self.host().spawn(self.clone().unlock_handle(handle, opened));
        }
    }

    pub(crate) fn count_open(&self, ino: Ino) -> Open {
        let new = || File {
            ino,
            opens: Cell::new(0),
            readers: Cell::new(0),
            kernel_size: Cell::new(0),
            handles: RefCell::default(),
            buffer: RefCell::default(),
            changed: Signal::default(),
            commits: Cell::new(0),
            truncations: Cell::new(0),
            gate: Budget::new(LOOKS_AT_ONCE_MAX),
            saving: Budget::new(SEGMENTS_IN_FLIGHT_PER_FILE_MAX),
            locks: RefCell::default(),
            locking: Budget::new(1),
        };
        let file = self.0.files.borrow_mut().by_ino.entry(ino).or_insert_with(|| Rc::new(new())).clone();
        file.opens.update(|opens| opens + 1);
        Open { files: Rc::downgrade(&self.0.files), file }
    }

    pub(crate) fn new_handle(&self) -> Handle {
        let mut files = self.0.files.borrow_mut();
        files.last_number += 1;
        Handle(files.last_number)
    }

    pub(crate) fn add_handle(&self, open: Open, reading: Reading, writable: bool) -> Handle {
        let handle = self.new_handle();
        open.file.handles.borrow_mut().insert(handle);
        let opened = OpenFile {
            open,
            writable,
            reading: Cell::new(Some(reading)),
            locker: Cell::new(None),
            failure: Cell::new(None),
            failure_reported: Cell::new(false),
            read_ahead: RefCell::default(),
            covered: Cell::new(0),
        };
        self.0.files.borrow_mut().handles.insert(handle, Rc::new(opened));
        handle
    }

    pub(crate) fn opened(&self, handle: Handle) -> Result<Rc<OpenFile>> {
        self.0.files.borrow().handles.get(&handle).cloned().ok_or(Error::BadHandle)
    }

    pub(crate) fn file(&self, ino: Ino) -> Option<Rc<File>> {
        self.0.files.borrow().by_ino.get(&ino).cloned()
    }

    pub(crate) fn all_files(&self) -> Vec<Rc<File>> {
        self.0.files.borrow().by_ino.values().cloned().collect()
    }

    pub(crate) fn is_open(&self, ino: Ino) -> bool {
        self.file(ino).is_some()
    }

    pub(crate) fn is_truncating(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| file.truncations.get() > 0)
    }

    pub(crate) fn files_in(&self, shard: ShardId) -> Vec<Ino> {
        let files = self.0.files.borrow();
        files
            .by_ino
            .range(Ino::new(shard, 0)..)
            .map(|(&ino, _)| ino)
            .take_while(|ino| ino.shard() == shard)
            .collect()
    }

    pub(crate) fn is_creating(&self) -> bool {
        !self.0.files.borrow().creating.is_empty()
    }

    /// A file that is being created is open before its number is known here.
    pub(crate) fn begin_creating(&self) -> impl Drop {
        let Handle(number) = self.new_handle();
        self.0.files.borrow_mut().creating.insert(number);
        scopeguard::guard((), move |()| {
            self.0.files.borrow_mut().creating.remove(&number);
            self.0.created.notify();
        })
    }

    pub(crate) async fn answer_which_open(self, WhichOpen(mut inos): WhichOpen) -> Vec<Ino> {
        let last = self.0.files.borrow().last_number;
        let created =
            self.0.created.wait_until(|| self.0.files.borrow().creating.range(..=last).next().is_none());
        if self.host().timeout(CREATION_WAIT, created).await.is_ok() {
            for closed in inos.extract_if(.., |&mut ino| !self.is_open(ino)) {
                self.0.tokens.borrow_mut().promise_to_ask_before_opening(closed);
            }
        }
        inos
    }
}
