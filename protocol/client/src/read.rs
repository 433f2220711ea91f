//! Reading: one version of the file, with this node's buffered writes painted over it.
//!
//! The version is fixed first, under the lease. Stored bytes never change, so fetching them may take
//! as long as it likes. If they have moved or cannot be reached, the read starts again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use larkfs_base::{Bytes, Ino, KIB, Rope, Segment, Span};
use larkfs_host::Class;
use larkfs_meta::{Data, INLINE_BYTES_MAX, InodeView, Purpose, Query};
use larkfs_store::census;

use crate::facts::inode_in;
use crate::files::{File, OpenFile};
use crate::{Client, Error, Handle, Result, Seek};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(2);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(250);
/// Whether a segment is lost is asked of every node, so only after this many failures, which take some ten seconds.
const FAILURES_PER_CENSUS: u32 = 48;
const SEEK_PATIENCE: Duration = Duration::from_secs(1);

static ZEROS: [u8; 64 * KIB] = [0; 64 * KIB];

/// Where the bytes of a range of a file are to be had. What it leaves out is holes.
struct Plan {
    /// Ends at the end of the file, if that comes first.
    range: Range<u64>,
    file_size: u64,
    parts: BTreeMap<u64, Part>,
}

enum Part {
    Here(Rope),
    Stored(Span),
}

impl Part {
    fn len(&self) -> u64 {
        match self {
            Part::Here(bytes) => bytes.len() as u64,
            Part::Stored(span) => span.len.into(),
        }
    }

    fn slice(&self, range: Range<u64>) -> Part {
        match self {
            Part::Here(bytes) => Part::Here(bytes.slice(range.start as usize..range.end as usize)),
            Part::Stored(span) => {
                Part::Stored(span.slice(range.start as u32, (range.end - range.start) as u32))
            }
        }
    }
}

impl Plan {
    fn add_extents(&mut self, view: &InodeView, range: Range<u64>) {
        let first = view.extents.partition_point(|extent| extent.end() <= range.start);
        for extent in view.extents[first..].iter().map_while(|extent| extent.clip(range.clone())) {
            let part = match extent.data {
                Data::Inline(bytes) => Part::Here(bytes.into()),
                Data::Stored(span) => Part::Stored(span),
            };
            self.parts.insert(extent.offset, part);
        }
    }

    fn paint(&mut self, range: Range<u64>, bytes: Option<Rope>) {
        while let Some((&start, part)) = self.parts.range(..range.end).next_back()
            && start + part.len() > range.start
        {
            let head = (start < range.start).then(|| (start, part.slice(0..range.start - start)));
            let tail = (start + part.len() > range.end)
                .then(|| (range.end, part.slice(range.end - start..part.len())));
            self.parts.remove(&start);
            self.parts.extend(head.into_iter().chain(tail));
        }
        self.parts.extend(bytes.map(|bytes| (range.start, Part::Here(bytes))));
    }

    fn spans(&self) -> Vec<Span> {
        self.parts
            .values()
            .filter_map(|part| if let Part::Stored(span) = part { Some(*span) } else { None })
            .collect()
    }
}

/// Whether a read keeps its version and the buffer in step by holding commits back.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reader {
    Direct,
    /// A commit may be waiting for this read, so it must not wait for one.
    Pages,
}

impl Client {
    /// Short only at the end of the file.
    pub async fn read(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.opened(handle)?;
        self.place_appends(opened.file(), offset.saturating_add(len as u64)).await?;
        let bytes = self.read_as(Reader::Direct, &opened, offset, len).await?;
        if opened.locker.get().is_some() && opened.failure.get() == Some(Error::LockLost) {
            opened.check()?;
        }
        Ok(bytes)
    }

    pub async fn seek(&self, handle: Handle, offset: u64, to: Seek) -> Result<u64> {
        let ino = self.opened(handle)?.file().ino;
        // Holes among unsaved writes are not worth waiting for room. It is always right to call them data.
        if self.host().timeout(SEEK_PATIENCE, self.commit_writes(ino)).await != Ok(Ok(())) {
            let size = self.getattr(ino).await?.attr.size;
            return (offset < size)
                .then_some(if to == Seek::Data { offset } else { size })
                .ok_or(Error::PastEnd);
        }
        let mut at = offset;
        loop {
            let view = self.inode(ino, Some(at)).await?;
            let size = view.attr.size;
            if at >= size {
                return if to == Seek::Hole && offset < size { Ok(size) } else { Err(Error::PastEnd) };
            }
            for extent in view.extents.iter().filter(|extent| extent.end() > offset) {
                match to {
                    Seek::Data => return Ok(extent.offset.max(at)),
                    Seek::Hole if extent.offset > at => return Ok(at),
                    Seek::Hole => at = at.max(extent.end()),
                }
            }
            if to == Seek::Hole && at < view.mapped.end {
                return Ok(at.min(size));
            }
            at = at.max(view.mapped.end);
        }
    }

    /// Only the manager knows where appends land, so they are committed before they are read. If they
    /// cannot be, what lies before them can still be read.
    pub(crate) async fn place_appends(&self, file: &File, read_end: u64) -> Result<()> {
        let has_appends = || file.buffer.borrow().batches.iter().any(|batch| batch.has_appends());
        if has_appends()
            && let Err(error) = self.commit_writes(file.ino).await
            && has_appends()
            && read_end > self.inode(file.ino, None).await?.attr.size
        {
            return Err(error);
        }
        Ok(())
    }

    pub(crate) async fn read_as(
        &self,
        reader: Reader,
        opened: &OpenFile,
        offset: u64,
        len: usize,
    ) -> Result<Rope> {
        let file = opened.file();
        let range = offset..offset.saturating_add(len as u64);
        let (mut pause, mut failures) = (Duration::ZERO, 0);
        loop {
            let plan = match reader {
                Reader::Direct => {
                    let _no_commit = file.hold_commits().await;
                    self.plan(file, range.clone()).await?
                }
                Reader::Pages => self.plan(file, range.clone()).await?,
            };
            if pause.is_zero() {
                self.read_ahead(opened, &plan);
            }
            let (at, span) = match self.fetch(&plan).await {
                Ok(bytes) => {
                    self.count_traffic("client_read_bytes", opened.file().ino, bytes.len());
                    return Ok(bytes);
                }
                Err(failure) => failure,
            };
            // Most often the cleaner was quicker, and a fresh map points elsewhere.
            failures += 1;
            if failures == FAILURES_PER_CENSUS && self.is_lost(file.ino, at, span.segment).await? {
                tracing::error!(ino = %file.ino, segment = %span.segment.id, "part of a file is lost");
                return Err(Error::DataLost);
            }
            failures %= FAILURES_PER_CENSUS;
            self.host().meters().add("client_read_retries", 1);
            self.host().sleep(self.host().jitter(pause)).await;
            pause = (pause * 2).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
            self.0.tokens.borrow_mut().forget_extents(file.ino);
        }
    }

    /// Whether nobody has `segment`, and the manager then says that the file still has it at offset `at`.
    /// If others than its slots' nodes have it, the next try goes to them.
    async fn is_lost(&self, ino: Ino, at: u64, segment: Segment) -> Result<bool> {
        let census = census(&self.0.view, &[segment]).await;
        if !census.shows_lost(segment) {
            self.0.cache.note_holders(census.holders);
            return Ok(false);
        }
        let view = inode_in(self.ask(Query::Inode { ino, from: at, purpose: Purpose::Look }).await, ino)?;
        Ok(view.extents.iter().any(|it| matches!(it.data, Data::Stored(span) if span.segment == segment)))
    }

    async fn plan(&self, file: &File, range: Range<u64>) -> Result<Plan> {
        loop {
            let commits = file.commits.get();
            let mut plan = self.plan_committed(file.ino, range.clone()).await?;
            // Otherwise writes may have left the buffer for a version that is later than the plan's.
            if file.commits.get() == commits {
                let size = file
                    .buffer
                    .borrow()
                    .paint(plan.file_size, &range, |range, bytes| plan.paint(range, bytes));
                plan.file_size = size;
                plan.range.end = range.end.min(size).max(range.start);
                return Ok(plan);
            }
        }
    }

    async fn plan_committed(&self, ino: Ino, range: Range<u64>) -> Result<Plan> {
        'version: loop {
            let mut view = self.inode(ino, Some(range.start)).await?;
            let (version, file_size) = (view.attr.version, view.attr.size);
            let end = range.end.min(file_size).max(range.start);
            let mut plan = Plan { range: range.start..end, file_size, parts: BTreeMap::new() };
            let mut at = range.start;
            loop {
                plan.add_extents(&view, at..end.min(view.mapped.end));
                at = view.mapped.end;
                if at >= end || plan.range.is_empty() {
                    return Ok(plan);
                }
                view = self.inode(ino, Some(at)).await?;
                if view.attr.version != version {
                    continue 'version;
                }
            }
        }
    }

    async fn fetch(&self, plan: &Plan) -> std::result::Result<Rope, (u64, Span)> {
        let fetch = async |(&at, part): (&u64, &Part)| match part {
            Part::Here(bytes) => Ok(bytes.clone()),
            Part::Stored(span) => self.0.cache.read(*span, Class::Read).await.or(Err((at, *span))),
        };
        let fetched = try_join_all(plan.parts.iter().map(fetch)).await?;
        let mut bytes = Rope::new();
        for (&start, part) in plan.parts.keys().zip(fetched) {
            pad(&mut bytes, start - plan.range.start);
            bytes.append(part);
        }
        pad(&mut bytes, plan.range.end - plan.range.start);
        Ok(bytes)
    }

    /// In a task, so that the demanded bytes are asked for first.
    fn read_ahead(&self, opened: &OpenFile, read: &Plan) {
        let ahead = opened.read_ahead.borrow_mut().observe(read.range.clone(), read.file_size);
        let covered = opened.covered.get();
        if read.range.start <= covered {
            opened.covered.set(covered.max(ahead.as_ref().unwrap_or(&read.range).end));
        }
        let reached_end = covered < read.file_size && opened.covered.get() >= read.file_size;
        if ahead.is_none() && !(reached_end && read.file_size > INLINE_BYTES_MAX as u64) {
            return;
        }
        let (client, ino) = (self.clone(), opened.file().ino);
        self.host().spawn(async move {
            if let Some(ahead) = ahead {
                client.prefetch(ino, ahead).await;
            }
            if reached_end {
                client.read_next_files(ino).await;
            }
        });
    }

    pub(crate) async fn prefetch(&self, ino: Ino, range: Range<u64>) {
        if let Ok(plan) = self.plan_committed(ino, range).await {
            self.0.cache.prefetch(&plan.spans());
        }
    }
}

fn pad(bytes: &mut Rope, len: u64) {
    while (bytes.len() as u64) < len {
        bytes.push(Bytes::from_static(&ZEROS[..(len as usize - bytes.len()).min(ZEROS.len())]));
    }
}
