//! Reading: one version of the file, with this node's buffered writes painted over it.
//!
//! The version is fixed first, under the lease. Stored bytes never change, so fetching them may take
//! as long as it likes. If they have moved or cannot be reached, the read starts again.

mod next_files;
mod pages;
mod plan;

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Backoff, Ino, Rope, Segment};
use larkfs_cache::{Cache, Location};
use larkfs_host::{Budget, Work};
use larkfs_meta::{Data, Found, INLINE_BYTES_MAX, Purpose, Query, Refusal, SegmentState, WriteMode};
use larkfs_store::{Depth, census};

use self::next_files::Sequences;
pub use self::pages::PinnedPages;
pub(crate) use self::plan::Plan;
use crate::files::edit::Paint;
use crate::files::{File, OpenFile, OpenFiles};
use crate::metadata::Metadata;
use crate::session::{Session, inode_in};
use crate::traffic::Traffic;
use crate::writer::Writer;
use crate::{Error, Handle, Result, Seek};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(2);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(250);
/// The manager is asked whether a segment is lost after this many failures, which take a quarter of a second.
const FAILURES_BEFORE_VERIFYING: u32 = 8;
/// Every node is asked where a segment is, so only after this many failures, which take some ten seconds.
const FAILURES_PER_CENSUS: u32 = 48;
/// A prefetch looks at this many windows of the extent map, and leaves the rest of a very fragmented range alone.
const PREFETCH_WINDOWS_MAX: usize = 16;
const SEEK_PATIENCE: Duration = Duration::from_secs(1);
/// Of one node, at once.
const SCANS_MAX: usize = 256;
/// A scan stops keeping bytes after this many failures, so that it ends even if the stores are out of reach.
const KEEPING_FAILURES_MAX: u32 = 8;

/// Who a read is for. That decides how it keeps its version of the file in step with the buffer.
#[derive(Clone, Copy, PartialEq)]
enum Destination {
    /// The read holds this node's commits back while it looks.
    Caller,
    /// A commit may be waiting for this read, so the read must not wait for one.
    PageCache,
}

/// What a read may show of a file that changes between two windows of its extent map.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Versions {
    /// Its scan may hold writers back, and begins again under each new manager.
    One,
    Several,
}

/// When the bytes that a scan finds are fetched.
#[derive(Clone, Copy, PartialEq)]
enum Fetching {
    /// The scan is then short, and so is the time for which it may hold writers back.
    Afterwards,
    /// A scan does not correct for the cleaner's moves, and the cleaner may delete one of a busy file's segments during
    /// every scan. So a read that has failed once keeps each answer's bytes, and asks again about those that have gone.
    WithEachAnswer,
}

/// Reads the contents of files, and prefetches what will probably be read next.
#[derive(Clone)]
pub(crate) struct Reader {
    files: OpenFiles,
    session: Session,
    metadata: Metadata,
    writer: Writer,
    cache: Cache,
    traffic: Traffic,
    sequences: Rc<RefCell<Sequences>>,
    scans: Budget,
}

impl Reader {
    pub fn new(
        files: &OpenFiles,
        session: &Session,
        metadata: &Metadata,
        writer: &Writer,
        cache: &Cache,
        traffic: &Traffic,
    ) -> Reader {
        Reader {
            files: files.clone(),
            session: session.clone(),
            metadata: metadata.clone(),
            writer: writer.clone(),
            cache: cache.clone(),
            traffic: traffic.clone(),
            sequences: Rc::default(),
            scans: Budget::new(SCANS_MAX),
        }
    }

    pub async fn read(&self, handle: Handle, offset: u64, len: usize, versions: Versions) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        self.check_snapshot(&opened).await?;
        let _reading = opened.file().begin_read();
        self.place_appends(opened.file(), offset.saturating_add(len as u64)).await?;
        let bytes = self.read_as(Destination::Caller, &opened, offset, len, versions).await?;
        self.session.note_read(opened.file().ino);
        Ok(bytes)
    }

    pub async fn seek(&self, handle: Handle, offset: u64, to: Seek) -> Result<u64> {
        let opened = self.files.opened(handle)?;
        let ino = opened.file().ino;
        // A program that is shown a hole where it has just been shown data may take that for the end of the file.
        let was_called_data = opened.assumed_data_at.take() == Some(offset) && to == Seek::Hole;
        // Stores to a mapping may have filled a hole.
        self.session.collect_stores(ino).await;
        // Holes among unsaved writes are not worth waiting for room. It is always right to call them data.
        if was_called_data
            || self.session.host().timeout(SEEK_PATIENCE, self.writer.commit_writes(ino)).await != Ok(Ok(()))
        {
            opened.assumed_data_at.set((to == Seek::Data).then_some(offset));
            let size = self.metadata.getattr(ino).await?.size;
            return (offset < size)
                .then_some(if to == Seek::Data { offset } else { size })
                .ok_or(Error::PastEnd);
        }
        let mut at = offset;
        loop {
            let view = self.metadata.inode(ino, Some(at)).await?;
            let size = view.attr.size;
            if at >= size {
                return if to == Seek::Hole && offset < size { Ok(size) } else { Err(Error::PastEnd) };
            }
            for extent in view.extents.iter().filter(|extent| extent.end() > offset) {
                match to {
                    Seek::Data if larkfs_base::planted("seek-skips-data") && extent.offset < at => {
                        return Ok(extent.end());
                    }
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

    /// A reader of a database that shares memory makes no call that could tell it of a lost lock. It would take newer pages
    /// for those of its snapshot, so it must not read a file that has changed.
    async fn check_snapshot(&self, opened: &OpenFile) -> Result<()> {
        let Some(version) = opened.snapshot.get() else { return Ok(()) };
        self.session.await_locks(None, &opened.mapper().into_iter().collect()).await;
        if !self.session.has_lost_database(opened.mapper()) {
            opened.snapshot.set(None);
        } else if self.metadata.inode(opened.file().ino, None).await?.attr.version > version {
            return Err(Error::LockLost);
        }
        Ok(())
    }

    /// Only the manager knows where appends land, so they are committed before they are read. If they
    /// cannot be, what lies before them can still be read.
    async fn place_appends(&self, file: &Rc<File>, read_end: u64) -> Result<()> {
        if self.has_appends(file)
            && !file.buffer.borrow_mut().is_amid_append()
            && let Err(error) = self.writer.commit_unannounced(file).await
            && self.has_appends(file)
            && read_end > self.metadata.inode(file.ino, None).await?.attr.size
        {
            return Err(error);
        }
        Ok(())
    }

    fn has_appends(&self, file: &File) -> bool {
        file.buffer.borrow().has_appends()
    }

    fn is_sole_writer(&self, file: &File) -> bool {
        file.tenure.token() == Some(WriteMode::Write) || self.session.covers_pages(file)
    }

    async fn read_as(
        &self,
        destination: Destination,
        opened: &OpenFile,
        offset: u64,
        len: usize,
        versions: Versions,
    ) -> Result<Rope> {
        let file = opened.file();
        let range = offset..offset.saturating_add(len as u64);
        let (mut failures, mut failed) = (0, None);
        let mut backoff = Backoff::eager(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        loop {
            let fetching = if failed.is_some() { Fetching::WithEachAnswer } else { Fetching::Afterwards };
            if destination == Destination::Caller {
                file.await_verdict().await;
            }
            let plan = match destination {
                // Unlike other writes, an append would show twice if it were painted over its own commit.
                Destination::PageCache if !self.has_appends(file) => {
                    self.plan(file, range.clone(), versions, fetching).await?
                }
                _ => {
                    let _no_commit = file.hold_commits().await;
                    self.plan(file, range.clone(), versions, fetching).await?
                }
            };
            if destination == Destination::Caller && file.awaits_verdict() {
                continue;
            }
            if failed.is_none() {
                self.read_ahead(opened, &plan);
            }
            let has_not_moved = failed.is_some_and(|it| plan.spans().iter().any(|span| span.segment == it));
            let location = if has_not_moved { Location::Trusted } else { Location::MayBeOld };
            let (at, span) = match plan.fetch(self.session.host(), &self.cache, location).await {
                Ok(bytes) => {
                    self.traffic.count("client_read_bytes", opened.file().ino, bytes.len());
                    return Ok(bytes);
                }
                Err(failure) => failure,
            };
            // Most often the cleaner was quicker, and a fresh map points elsewhere.
            (failures, failed) = (failures + 1, Some(span.segment));
            let is_lost = match failures {
                FAILURES_BEFORE_VERIFYING => self.session.verify(span.segment).await == SegmentState::Lost,
                FAILURES_PER_CENSUS => self.is_nowhere(span.segment).await,
                _ => false,
            };
            if is_lost && self.still_points_to(file.ino, at, span.segment).await? {
                tracing::error!(ino = %file.ino, segment = %span.segment.id, "part of a file is lost");
                return Err(Error::DataLost);
            }
            failures %= FAILURES_PER_CENSUS;
            self.session.host().meters().add("client_read_retries", 1);
            self.session.host().sleep(self.session.host().jitter(backoff.next_pause())).await;
            self.session.forget_extents(file.ino);
        }
    }

    /// Whether nobody who is worth waiting for has `segment`. If others than its slots' nodes have it, the next try
    /// goes to them.
    async fn is_nowhere(&self, segment: Segment) -> bool {
        let census = census(self.session.view(), &[segment], Depth::Index).await;
        self.cache.note_holders(census.holders());
        // Status must not say better than this read is about to.
        census.shows_lost(segment) && self.session.verify(segment).await != SegmentState::Readable
    }

    /// Whether the manager says that the file has `segment` at offset `at`.
    async fn still_points_to(&self, ino: Ino, at: u64, segment: Segment) -> Result<bool> {
        let view =
            inode_in(self.session.ask(Query::Inode { ino, from: at, purpose: Purpose::Look }).await, ino)?;
        Ok(view.extents.iter().any(|it| matches!(it.data, Data::Stored(span) if span.segment == segment)))
    }

    async fn plan(
        &self,
        file: &File,
        range: Range<u64>,
        versions: Versions,
        fetching: Fetching,
    ) -> Result<Plan> {
        loop {
            let commits = file.commits.get();
            let plan = self.plan_committed(file.ino, range.clone(), versions, fetching).await?;
            // Otherwise writes may have left the buffer for a version that is later than the plan's.
            if file.commits.get() == commits {
                return Ok(self.paint_buffer(file, plan, &range));
            }
        }
    }

    fn paint_buffer(&self, file: &File, mut plan: Plan, range: &Range<u64>) -> Plan {
        let size =
            file.buffer.borrow().paint(plan.file_size, range, self.is_sole_writer(file), |range, bytes| {
                self.session.host().charge(Work::RecordsWritten(1));
                plan.paint(range, bytes)
            });
        plan.set_file_size(range, size);
        plan
    }

    /// One version of the range, from the windows of the extent map that cover it.
    async fn plan_committed(
        &self,
        ino: Ino,
        range: Range<u64>,
        versions: Versions,
        fetching: Fetching,
    ) -> Result<Plan> {
        let mut view = self.metadata.inode(ino, Some(range.start)).await?;
        let version = view.attr.version;
        let (mut plan, mut at) = (Plan::new(range.clone(), view.attr.size), range.start);
        loop {
            plan.add_extents(&view.extents, at..plan.range.end.min(view.mapped.end));
            // A window's end is only another node's word, and a plan must have no part before its start.
            at = at.max(view.mapped.end);
            if at >= plan.range.end || plan.range.is_empty() {
                return Ok(plan);
            }
            self.session.host().charge(Work::RecordsRead(view.extents.len()));
            self.session.host().give_way().await;
            view = self.metadata.inode(ino, Some(at)).await?;
            if view.attr.version != version {
                // A manager holds writers back for a scan, so it must end even if its caller has been killed.
                let (place, reader) = (self.scans.take(1).await, self.clone());
                let scan = async move {
                    let _place = place;
                    reader.plan_by_scan(ino, range, versions, fetching).await
                };
                return self.session.run_detached(scan).await;
            }
        }
    }

    /// For a file that changes between one window and the next. Starting again might never end, so each answer of a
    /// scan corrects what the earlier ones said.
    async fn plan_by_scan(
        &self,
        ino: Ino,
        range: Range<u64>,
        versions: Versions,
        fetching: Fetching,
    ) -> Result<Plan> {
        self.session.host().meters().add("client_scans", 1);
        let (mut plan, mut known_to, mut since) = (Plan::new(range.clone(), u64::MAX), range.start, None);
        let (mut failures, mut least_size) = (0, u64::MAX);
        loop {
            let corrected_from =
                if versions == Versions::One { range.start } else { known_to.max(range.start) };
            let query = Query::Scan { ino, range: corrected_from..range.end, known_to, since };
            let Found::Scan(scan) = self.session.ask(query).await.outcome? else {
                return Err(Refusal::Invalid.into());
            };
            let is_asked_for = |part: &Range<u64>| {
                range.start <= part.start && part.start < part.end && part.end <= range.end
            };
            let mut answered = Vec::new();
            for (part, extents) in scan.parts.into_iter().filter(|(part, _)| is_asked_for(part)) {
                plan.paint(part.clone(), Paint::Hole);
                plan.add_extents(&extents, part.clone());
                answered.push(part);
            }
            (known_to, since) = (scan.known_to, Some(scan.mark));
            if fetching == Fetching::WithEachAnswer
                && failures < KEEPING_FAILURES_MAX
                && let Some(at) = plan.keep(&answered, self.session.host(), &self.cache).await
            {
                (known_to, failures) = (known_to.min(at), failures + 1);
            }
            // What lay past the end of one version must not read as a hole in another.
            least_size = least_size.min(scan.file_size);
            if known_to >= range.end {
                plan.set_file_size(
                    &range,
                    if versions == Versions::One { scan.file_size } else { least_size },
                );
                if plan.range.end < range.end {
                    plan.paint(plan.range.end..range.end, Paint::Hole);
                }
                return Ok(plan);
            }
        }
    }

    /// In a task, so that the demanded bytes are asked for first.
    fn read_ahead(&self, opened: &OpenFile, read: &Plan) {
        let mut ahead = opened.read_ahead.borrow_mut().observe(read.range.clone(), read.file_size);
        let covered = opened.covered.get();
        if covered < read.file_size && self.turns_out_wanted_whole(opened, read) {
            ahead = Some(covered..read.file_size);
            opened.covered.set(read.file_size);
        } else if read.range.start <= covered {
            opened.covered.set(covered.max(ahead.as_ref().unwrap_or(&read.range).end));
        }
        let reached_end = covered < read.file_size && opened.covered.get() >= read.file_size;
        if ahead.is_none() && !(reached_end && read.file_size > INLINE_BYTES_MAX as u64) {
            return;
        }
        let (reader, ino) = (self.clone(), opened.file().ino);
        self.session.host().spawn(async move {
            if let Some(ahead) = ahead {
                reader.prefetch(ino, ahead).await;
            }
            if reached_end {
                reader.read_next_files(ino).await;
            }
        });
    }

    async fn prefetch(&self, ino: Ino, range: Range<u64>) {
        let (mut plan, mut at) = (Plan::new(range.clone(), range.end), range.start);
        for _ in 0..PREFETCH_WINDOWS_MAX {
            let Ok(view) = self.metadata.inode(ino, Some(at)).await else { return };
            self.session.host().charge(Work::RecordsWritten(view.extents.len()));
            plan.add_extents(&view.extents, at..range.end.min(view.mapped.end));
            at = view.mapped.end;
            if at >= range.end.min(view.attr.size) {
                break;
            }
        }
        self.cache.prefetch(&plan.spans());
    }
}
