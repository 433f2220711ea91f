//! Writing: bytes wait in the file's buffer, stream out as segments, and are then committed.
//!
//! A file with buffered writes has one task that commits them, so commits keep their order. Bytes
//! stay in the buffer until a commit is answered. On a full cluster they stay for as long as the file
//! is open, while writes and flushes fail; if they are ever given up, every handle that could have
//! written them fails from then on.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use larkfs_base::{Bytes, Ino, Instant, MIB, SEGMENT_BYTES_MAX};
use larkfs_host::{Class, Permit};
use larkfs_log::SaveError;
use larkfs_meta::{Change, Done, FILE_BYTES_MAX, LockOwner, Refusal, Token};

use crate::buffer::{Batch, Edit, Stage};
use crate::calls::Order;
use crate::files::{File, Open};
use crate::{Allocate, Client, Error, Handle, Place, Result};

/// Of all files together. Writers wait beyond it.
pub(crate) const DIRTY_BYTES_MAX: usize = 128 * MIB;
/// The least that a write counts for, so that tiny ones are bounded too.
const WRITE_CHARGE_BYTES_MIN: usize = 256;
const COMMIT_DELAY: Duration = Duration::from_secs(1);
const COMMIT_BYTES: usize = 64 * MIB;
const BATCHES_PER_COMMIT_MAX: usize = 16;
const STUCK_RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What a file's committer should do next.
enum Step {
    Commit,
    Wait(Option<Instant>),
    End,
}

impl Client {
    /// Takes all of `data`, which may be as long as a segment, or none. It is kept as it is, so it
    /// should own no more memory than it shows.
    pub async fn write(&self, handle: Handle, place: Place, data: Bytes) -> Result<()> {
        let file = self.writable(handle)?;
        if !data.is_empty() {
            self.check_space(&file)?;
        }
        self.put(handle, place, data).await?;
        self.drop_pages(file.ino).await;
        Ok(())
    }

    /// A write of the kernel's own dirty pages. Their writer was told long ago that it had succeeded, and the
    /// kernel reports a failure to whoever next touches the file. So they are taken even on a full cluster, and
    /// if they cannot be, every handle that could have mapped them fails.
    pub async fn write_back(&self, handle: Handle, offset: u64, data: Bytes) -> Result<()> {
        let file = self.opened(handle)?.file().clone();
        self.put(handle, Place::At(offset), data).await.inspect_err(|&error| self.fail_handles(&file, error))
    }

    /// Is committed before it returns.
    pub async fn fallocate(&self, handle: Handle, range: Range<u64>, how: Allocate) -> Result<()> {
        if range.end > FILE_BYTES_MAX {
            return Err(Refusal::FileTooLarge.into());
        }
        if range.is_empty() {
            return Err(Refusal::Invalid.into());
        }
        if !how.zero && range.end - range.start > self.statfs().free_bytes {
            return Err(Error::NoSpace);
        }
        let file = self.writable(handle)?;
        let edits =
            [how.zero.then(|| Edit::Punch(range.clone())), how.grow.then_some(Edit::GrowTo(range.end))];
        edits.into_iter().flatten().for_each(|edit| self.buffer(&file, edit, None));
        self.drop_pages(file.ino).await;
        self.fsync(handle).await
    }

    /// Saves what any handle on this node has written to the file.
    pub async fn fsync(&self, handle: Handle) -> Result<()> {
        let opened = self.opened(handle)?;
        let committed = self.commit_writes(opened.file().ino).await;
        self.wait_for_pages(opened.file().ino).await;
        opened.check().and(committed)
    }

    /// At each `close`: saves the handle's writes, and lets go of `owner`'s locks on the file.
    pub async fn flush(&self, handle: Handle, owner: Option<LockOwner>) -> Result<()> {
        let opened = self.opened(handle)?;
        let saved = if opened.writable { self.fsync(handle).await } else { Ok(()) };
        let unlocked = match owner {
            Some(owner) => self.unlock_if_held(opened, owner, 0..u64::MAX).await,
            None => Ok(()),
        };
        saved.and(unlocked)
    }

    /// Saves every buffered write, before a clean stop.
    pub async fn flush_all(&self) -> Result<()> {
        join_all(self.all_files().iter().map(|file| self.commit_writes(file.ino))).await.into_iter().collect()
    }

    pub(crate) fn has_writes(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| !file.buffer.borrow().batches.is_empty())
    }

    pub(crate) fn has_any_writes(&self) -> bool {
        !self.0.dirty_files.borrow().is_empty()
    }

    /// Commits what has been written to the file so far.
    pub(crate) async fn commit_writes(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.file(ino) else { return Ok(()) };
        self.seal(&file);
        let wanted = {
            let mut buffer = file.buffer.borrow_mut();
            let (Some(first), Some(last)) = (buffer.batches.front(), buffer.batches.back()) else {
                return Ok(());
            };
            let wanted = first.number..=last.number;
            if buffer.flushes.back() < Some(wanted.end()) {
                buffer.flushes.push_back(*wanted.end());
            }
            wanted
        };
        file.changed.notify();
        let began = self.host().now();
        let settled = || {
            let buffer = file.buffer.borrow();
            match (buffer.batches.front().filter(|first| wanted.contains(&first.number)), buffer.lost) {
                (Some(first), _) => first.stuck.map(Err),
                (None, Some((last_lost, error))) if last_lost >= *wanted.start() => Some(Err(error)),
                (None, _) => Some(Ok(())),
            }
        };
        let outcome = file.changed.wait_for(settled).await;
        self.host().meters().observe("client_flush", self.host().now() - began);
        outcome
    }

    pub(crate) fn writable(&self, handle: Handle) -> Result<Rc<File>> {
        // The end of a lease must be noticed before a write that may have relied on its locks.
        self.valid_lease();
        let opened = self.opened(handle)?;
        opened.check()?;
        if opened.writable { Ok(opened.file().clone()) } else { Err(Error::BadHandle) }
    }

    async fn put(&self, handle: Handle, place: Place, data: Bytes) -> Result<()> {
        let start = if let Place::At(offset) = place { offset } else { 0 };
        if start.saturating_add(data.len() as u64) > FILE_BYTES_MAX {
            return Err(Refusal::FileTooLarge.into());
        }
        if data.len() > SEGMENT_BYTES_MAX {
            return Err(Refusal::Invalid.into());
        }
        let file = self.writable(handle)?;
        if !data.is_empty() {
            let room = self.wait_for_room(&file, data.len().max(WRITE_CHARGE_BYTES_MIN)).await?;
            self.writable(handle)?;
            self.count_traffic("client_written_bytes", file.ino, data.len());
            let edit = Edit::Put(place, data.into());
            file.kernel_size.update(|size| edit.size_after(size));
            self.buffer(&file, edit, room);
        }
        Ok(())
    }

    fn check_space(&self, file: &File) -> Result<()> {
        let stuck = file.buffer.borrow().batches.front().and_then(|first| first.stuck);
        stuck.or(self.0.log.is_full().then_some(Error::NoSpace)).map_or(Ok(()), Err)
    }

    /// `None` lets the kernel write out pages that it is dropping, which a commit may be waiting for.
    async fn wait_for_room(&self, file: &File, bytes: usize) -> Result<Option<Permit>> {
        if let Some(room) = self.0.dirty.try_take(bytes) {
            return Ok(Some(room));
        }
        self.0.writers_waiting.update(|writers| writers + 1);
        scopeguard::defer!(self.0.writers_waiting.update(|writers| writers - 1));
        self.hurry();
        let mut room = std::pin::pin!(self.0.dirty.take(bytes));
        loop {
            let unforgotten = &self.0.unforgotten;
            let dropping = std::pin::pin!(unforgotten.changed.wait_until(|| unforgotten.has_pages(file.ino)));
            match self.host().timeout(STUCK_RETRY_PAUSE, select(room.as_mut(), dropping)).await {
                Ok(Either::Left((room, _))) => return Ok(Some(room)),
                Ok(Either::Right(_)) => return Ok(None),
                Err(_) => self.check_space(file)?,
            }
        }
    }

    /// Makes room. Open batches are left to fill, unless it is they that take up most of it.
    fn hurry(&self) {
        let files: Vec<_> = self.0.dirty_files.borrow().iter().filter_map(|&ino| self.file(ino)).collect();
        let unsealed = |file: &Rc<File>| file.buffer.borrow_mut().open_batch().map_or(0, |batch| batch.bytes);
        let crowded = files.iter().map(unsealed).sum::<usize>() > DIRTY_BYTES_MAX / 2;
        for file in &files {
            if crowded {
                self.seal(file);
            }
            file.changed.notify();
        }
    }

    fn buffer(&self, file: &Rc<File>, edit: Edit, room: Option<Permit>) {
        if file.buffer.borrow().is_full_for(edit.bytes()) {
            self.seal(file);
        }
        let opens_batch = file.buffer.borrow_mut().open_batch().is_none();
        file.buffer.borrow_mut().push(edit, room, self.host().now(), self.host().wall_clock());
        if file.buffer.borrow().is_full_for(1) {
            self.seal(file);
        }
        if self.0.dirty_files.borrow_mut().insert(file.ino) {
            self.host().spawn(self.clone().keep_committing(self.count_open(file.ino)));
        } else if opens_batch {
            file.changed.notify();
        }
    }

    fn seal(&self, file: &Rc<File>) {
        if let Some(batch) = file.buffer.borrow_mut().open_batch() {
            self.start_saving(file, batch);
            file.changed.notify();
        }
    }

    fn start_saving(&self, file: &Rc<File>, batch: &mut Batch) {
        if !batch.needs_segment() {
            batch.stage = Stage::Ready(None);
            return;
        }
        let (client, file, number, data) = (self.clone(), file.clone(), batch.number, batch.data());
        let _task = self.host().spawn_scoped(async move {
            let _slot = file.saving.take(1).await;
            loop {
                let outcome = client.0.log.save(file.ino.shard(), data.clone(), Class::Save).await;
                file.changed.notify();
                {
                    let mut buffer = file.buffer.borrow_mut();
                    let Some(batch) = buffer.batch(number) else { return };
                    batch.stuck = outcome.as_ref().err().map(|error| match error {
                        SaveError::NoSpace => Error::NoSpace,
                        SaveError::TooFewNodes => Error::TooFewNodes,
                    });
                    if let Ok(saved) = outcome {
                        batch.stage = Stage::Ready(Some(saved));
                        return;
                    }
                }
                client.host().sleep(STUCK_RETRY_PAUSE).await;
            }
        });
        batch.stage = Stage::Saving { _task };
    }

    async fn keep_committing(self, open: Open) {
        let file = &open.file;
        let mut last_commit = self.host().now();
        loop {
            match self.next_step(file, last_commit) {
                Step::Commit => {
                    self.commit(file).await;
                    last_commit = self.host().now();
                }
                Step::Wait(Some(deadline)) => {
                    drop(select(file.changed.notified(), self.host().sleep_until(deadline)).await)
                }
                Step::Wait(None) => file.changed.notified().await,
                Step::End => break,
            }
        }
        self.0.dirty_files.borrow_mut().remove(&file.ino);
    }

    fn next_step(&self, file: &Rc<File>, last_commit: Instant) -> Step {
        let now = self.host().now();
        let seal_time = file.buffer.borrow_mut().open_batch().map(|batch| batch.begun + COMMIT_DELAY);
        if seal_time.is_some_and(|time| time <= now) {
            self.seal(file);
        }
        let seal_time = seal_time.filter(|&time| time > now);
        let stuck = file.buffer.borrow().batches.front().and_then(|first| first.stuck);
        if let Some(error) = stuck.filter(|_| file.handles.borrow().is_empty()) {
            self.give_up_writes(file, error);
        }

        let mut buffer = file.buffer.borrow_mut();
        let Some(first) = buffer.batches.front().map(|first| first.number) else {
            buffer.flushes.clear();
            return Step::End;
        };
        buffer.flushes.retain(|&last| last >= first);
        let ready = buffer.batches.iter().take_while(|batch| matches!(batch.stage, Stage::Ready(_)));
        let (count, bytes) =
            ready.clone().fold((0, 0), |(count, bytes), batch| (count + 1, bytes + batch.bytes));
        let Some(last_ready) = ready.last() else { return Step::Wait(seal_time) };
        let commit_time = last_commit + COMMIT_DELAY;
        let due = buffer.flushes.front().is_some_and(|&last| last <= last_ready.number)
            || buffer.batches.get(count).is_some_and(|next| next.stuck.is_some())
            || now >= commit_time
            || bytes >= COMMIT_BYTES
            || self.0.writers_waiting.get() > 0;
        if due {
            Step::Commit
        } else {
            Step::Wait(Some(seal_time.map_or(commit_time, |time| time.min(commit_time))))
        }
    }

    /// Commits the batches at the front that are ready.
    async fn commit(&self, file: &Rc<File>) {
        let ino = file.ino;
        let turn = file.take_turn().await;
        let only_under = file.locks.borrow().lease();
        let (mut writes, mut mtime, mut appends) = (Vec::new(), None, false);
        let is_ready = |batch: &&mut Batch| matches!(batch.stage, Stage::Ready(_));
        for batch in
            file.buffer.borrow_mut().batches.iter_mut().take_while(is_ready).take(BATCHES_PER_COMMIT_MAX)
        {
            batch.sent = true;
            writes.extend(batch.writes());
            mtime = Some(batch.mtime);
            appends |= batch.has_appends();
        }
        let Some(mtime) = mtime else { return };
        let order = Order::new(ino.shard(), Change::Commit { ino, writes, mtime }, vec![Token::Inode(ino)]);
        let outcome = self.submit(Order { only_under, ..order }).await.outcome;

        let sent = file.buffer.borrow().batches.iter().take_while(|batch| batch.sent).count();
        match outcome {
            Ok(Done::Inode(attr)) => {
                let mut buffer = file.buffer.borrow_mut();
                // Appends have landed behind another node's, further on than the kernel thinks.
                if appends && self.is_behind(ino, attr.size) {
                    self.grow(ino, attr.size);
                }
                buffer.size_hint = buffer.size_hint.max(attr.size);
                for batch in buffer.batches.drain(..sent) {
                    batch.saved().inspect(|saved| self.0.cache.offer(saved.segment(), batch.data()));
                }
                self.host().meters().add("client_commits", 1);
            }
            // Writes whose lock was lost meanwhile get no second try.
            Err(Refusal::Fenced) if only_under.is_none() || only_under == file.locks.borrow().lease() => {
                for batch in file.buffer.borrow_mut().batches.iter_mut().take(sent) {
                    batch.sent = false;
                    self.start_saving(file, batch);
                }
                self.host().meters().add("client_commits_fenced", 1);
            }
            failed => {
                let error = match failed {
                    Ok(_) | Err(Refusal::Fenced) => Error::LockLost,
                    Err(refusal) => refusal.into(),
                };
                file.buffer.borrow_mut().batches.iter_mut().for_each(|batch| batch.sent = false);
                self.give_up_writes(file, error);
            }
        }
        file.commits.update(|commits| commits + 1);
        drop(turn);
        file.changed.notify();
        if appends {
            // A fill that could not wait for them has left them out.
            self.let_go(vec![Token::Pages(ino)]);
        }
    }

    /// Drops the writes that are not in a commit, and fails the handles that could have made them.
    pub(crate) fn give_up_writes(&self, file: &File, error: Error) {
        let mut buffer = file.buffer.borrow_mut();
        if let Some(last) = buffer.batches.back().filter(|last| !last.sent) {
            buffer.lost = Some((last.number, error));
            tracing::warn!(ino = %file.ino, "writes to a file have failed: {error}");
            self.host().meters().add("client_writes_failed", 1);
        }
        drop(buffer);
        file.discard_writes();
        self.fail_handles(file, error);
    }

    fn fail_handles(&self, file: &File, error: Error) {
        for opened in file.handles.borrow().iter().filter_map(|&handle| self.opened(handle).ok()) {
            if opened.writable || opened.locker.get().is_some() && error == Error::LockLost {
                opened.failure.set(Some(error));
                opened.failure_reported.set(false);
            }
        }
        // The kernel has seen the size and the bytes that they would have made.
        self.let_go(vec![Token::Inode(file.ino), Token::Pages(file.ino)]);
    }
}

impl File {
    pub fn discard_writes(&self) {
        self.buffer.borrow_mut().batches.retain(|batch| batch.sent);
        self.changed.notify();
    }
}
