//! One version of a file for a read that the kernel has split into several requests.
//!
//! Stored bytes never change, so the plan that is made for the first request serves the later ones too. But they are deleted
//! as soon as they are overwritten, so a read that fits in memory fetches all of them before it shows the first.
//!
//! A later request that the plan cannot serve is read afresh, and may show a later version. That is so if the plan was too
//! large to keep, or if bytes that were not fetched have gone. The read must not end early instead: programs take that for
//! the end of the file.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Bytes, Ino, MIB, Rope, Span};
use larkfs_cache::Location;
use larkfs_host::{Budget, Lane, Permit, Work};

use super::{Destination, Fetching, Plan, Reader};
use crate::allowance::Allowance;
use crate::files::OpenFile;
use crate::files::buffer::Paint;
use crate::{Error, Handle, Result};

/// Of the memory that plans keep alive, which includes unsaved writes. One write buffer fits.
const ALL_PLANS_BYTES_MAX: usize = 144 * MIB;
const EXTENTS_PER_PLAN_MAX: usize = 8192;
/// Of the bytes that reads have fetched beforehand. A read that finds no room goes without.
const ALL_FETCHED_BYTES_MAX: usize = 128 * MIB;
/// Of one read.
const FETCHED_BYTES_MAX: u64 = 64 * MIB as u64;
/// A writer that never pauses could overtake every try. One that fails for another reason is not counted.
const FETCH_TRIES_MAX: usize = 8;
const CHUNK_BYTES: usize = MIB;

/// What a read has fetched, by offset, with the plan that each part was fetched by.
type Chunks = BTreeMap<u64, (Plan, Bytes)>;
/// Stored bytes that could not be fetched, with their offset in the file.
type Miss = (u64, Span);

pub(super) struct Plans {
    kept: BTreeMap<Handle, Plan>,
    allowance: Allowance,
    fetched_bytes: Budget,
}

impl Default for Plans {
    fn default() -> Plans {
        Plans {
            kept: BTreeMap::new(),
            allowance: Allowance::new(ALL_PLANS_BYTES_MAX),
            fetched_bytes: Budget::new(ALL_FETCHED_BYTES_MAX),
        }
    }
}

/// A read that is under way, and the version of the file that it shows.
pub struct LongRead {
    handle: Handle,
    key: Handle,
    plans: Rc<RefCell<Plans>>,
    /// If its plan has all of the bytes at hand.
    room: Option<Permit>,
}

impl Drop for LongRead {
    fn drop(&mut self) {
        let mut plans = self.plans.borrow_mut();
        plans.kept.remove(&self.key);
        plans.allowance.remove(self.key);
    }
}

impl Reader {
    pub async fn begin_long_read(&self, handle: Handle, range: Range<u64>, user: u32) -> Result<LongRead> {
        let opened = self.files.opened(handle)?;
        let file = opened.file();
        // Appends that cannot be saved fail only the request that reaches them.
        let is_placed = self.place_appends(file, range.end).await.is_ok();
        let key = self.files.new_handle();
        let mut read = LongRead { handle, key, plans: self.plans.clone(), room: None };
        if is_placed {
            let plan;
            (plan, read.room) = self.fix_version(&opened, range).await?;
            let bytes = if read.room.is_some() { 0 } else { plan.bytes() };
            let mut plans = self.plans.borrow_mut();
            let losers = plans.allowance.set(key, user, bytes);
            plans.kept.insert(key, plan);
            losers.iter().for_each(|loser| _ = plans.kept.remove(loser));
        }
        Ok(read)
    }

    pub async fn read_part(&self, read: &LongRead, offset: u64, len: usize) -> Result<Rope> {
        let (opened, range) = (self.files.opened(read.handle)?, offset..offset.saturating_add(len as u64));
        let part = self.plans.borrow().kept.get(&read.key).and_then(|plan| plan.part(range));
        if let Some(part) = part {
            if read.room.is_none() {
                self.read_ahead(&opened, &part);
            }
            // Looking again could give another version of the file, so that is the last resort.
            if let Ok(bytes) = part.fetch(self.session.host(), &self.cache, Location::Trusted).await {
                self.traffic.count("client_read_bytes", opened.file().ino, bytes.len());
                return self.check_locks(&opened).await.map(|()| bytes);
            }
        }
        // The plan's version may be an earlier one than this.
        self.plans.borrow_mut().kept.remove(&read.key);
        self.read(read.handle, offset, len).await
    }

    /// The plan comes with the room that its bytes take, if they have been fetched.
    async fn fix_version(&self, opened: &OpenFile, range: Range<u64>) -> Result<(Plan, Option<Permit>)> {
        let (file, mut chunks, mut tries) = (opened.file(), Chunks::new(), 0);
        // It is kept while the read plans again, since the chunks are, and that may wait for a manager.
        let mut room = None;
        let mut misses = Vec::new();
        loop {
            let end = self.end_of_plan(file.ino, range.clone()).await?;
            let plan = {
                let _no_commit = file.hold_commits().await;
                self.plan(file, range.start..end, Fetching::Afterwards).await?
            };
            if let Some((at, span)) = misses.drain(..).find(|&miss| has_not_moved(&plan, miss)) {
                // No writer has overtaken that try: the bytes are out of reach. A plain read waits until they are back.
                // That can last for a whole outage, during which reads of other files need the room.
                (room, chunks) = (None, Chunks::new());
                match self.read_as(Destination::Caller, opened, at, span.len as usize).await {
                    Ok(_) => tries -= 1,
                    // What lies before them can still be read.
                    Err(Error::DataLost) => tries = FETCH_TRIES_MAX,
                    Err(error) => return Err(error),
                }
                continue;
            }
            // A caller whose length is unknown names a vast range, and may want little of it.
            let may_fetch = range.end - range.start <= FETCHED_BYTES_MAX && tries < FETCH_TRIES_MAX;
            let len = (plan.range.end - plan.range.start) as usize;
            drop(room);
            room = may_fetch.then(|| self.plans.borrow().fetched_bytes.try_take(len)).flatten();
            if room.is_none() {
                return Ok((plan, None));
            }
            (chunks, misses) = self.fetch_chunks(&plan, chunks).await;
            if chunks.len() == len.div_ceil(CHUNK_BYTES) {
                let mut fetched = Plan::new(plan.range, plan.file_size);
                for (at, (_, bytes)) in chunks {
                    fetched.paint(at..at + bytes.len() as u64, Paint::Bytes(bytes.into()));
                }
                self.read_ahead(opened, &fetched);
                return Ok((fetched, room));
            }
            tries += 1;
            self.session.forget_extents(file.ino);
        }
    }

    /// Leaves out those that cannot be had. A try that fetched everything again would be overtaken as the last one was.
    async fn fetch_chunks(&self, plan: &Plan, mut earlier: Chunks) -> (Chunks, Vec<Miss>) {
        let host = self.session.host();
        let fetches = plan.range.clone().step_by(CHUNK_BYTES).map(|at| {
            let part = move || plan.part(at..plan.range.end.min(at + CHUNK_BYTES as u64));
            let kept = earlier.remove(&at).filter(|(old, _)| part().is_some_and(|it| it.is_same(old)));
            async move {
                if let Some(chunk) = kept {
                    return Some(Ok((at, chunk)));
                }
                let bytes = match part()?.fetch(host, &self.cache, Location::Trusted).await {
                    Ok(bytes) => bytes,
                    Err(miss) => return Some(Err(miss)),
                };
                // A copy, since a small piece may keep a whole block of the cache alive.
                let bytes = host.blocking(Lane::Compute, move || Bytes::from(bytes.pieces().concat())).await;
                Some(Ok((at, (part()?, bytes))))
            }
        });
        let (mut chunks, mut misses) = (Chunks::new(), Vec::new());
        for fetched in join_all(fetches).await.into_iter().flatten() {
            match fetched {
                Ok((at, chunk)) => _ = chunks.insert(at, chunk),
                Err(miss) => misses.push(miss),
            }
        }
        (chunks, misses)
    }

    /// How much of the range can be planned with a bounded amount of work.
    async fn end_of_plan(&self, ino: Ino, range: Range<u64>) -> Result<u64> {
        let (mut at, mut extents) = (range.start, 0);
        while extents <= EXTENTS_PER_PLAN_MAX {
            let view = self.metadata.inode(ino, Some(at)).await?;
            (at, extents) = (view.mapped.end, extents + view.extents.len());
            if at >= range.end.min(view.attr.size) {
                return Ok(range.end);
            }
            self.session.host().charge(Work::RecordsRead(view.extents.len()));
            self.session.host().give_way().await;
        }
        Ok(at)
    }
}

/// Whether a later plan still needs the segment that an earlier one has missed, at the same place.
fn has_not_moved(plan: &Plan, (at, missed): Miss) -> bool {
    let part = plan.part(at..plan.range.end.min(at + u64::from(missed.len)));
    part.is_some_and(|part| part.spans().iter().any(|span| span.segment == missed.segment))
}
