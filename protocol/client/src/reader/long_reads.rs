//! One version of a file for a read that the kernel has split into several requests.
//!
//! Stored bytes never change, so the plan that is made for the first request serves the later ones too. A later one that
//! it cannot serve is read afresh, and ends the read early if the file has changed meanwhile. That is so if the plan
//! was too large to keep, or if the bytes that it points to have gone.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Ino, MIB, Rope, Timestamp};
use larkfs_host::Work;

use super::{Plan, Reader};
use crate::allowance::Allowance;
use crate::files::File;
use crate::{Handle, Result};

/// Of the memory that plans keep alive, which includes unsaved writes. One write buffer fits.
const ALL_PLANS_BYTES_MAX: usize = 144 * MIB;
const EXTENTS_PER_PLAN_MAX: usize = 8192;

pub(super) struct Plans {
    kept: BTreeMap<Handle, Plan>,
    allowance: Allowance,
}

impl Default for Plans {
    fn default() -> Plans {
        Plans { kept: BTreeMap::new(), allowance: Allowance::new(ALL_PLANS_BYTES_MAX) }
    }
}

/// A read that is under way, and the version of the file that it shows.
pub struct LongRead {
    handle: Handle,
    start: u64,
    /// The file's size, modification time and change time when the read began.
    stamps: (u64, Timestamp, Timestamp),
    key: Handle,
    plans: Rc<RefCell<Plans>>,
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
        let (stamps, key) = (self.stamps(file.ino).await?, self.files.new_handle());
        let read = LongRead { handle, start: range.start, stamps, key, plans: self.plans.clone() };
        if is_placed && let Some(plan) = self.plan_beginning(file, range).await? {
            let mut plans = self.plans.borrow_mut();
            let losers = plans.allowance.set(key, user, plan.bytes());
            plans.kept.insert(key, plan);
            losers.iter().for_each(|loser| _ = plans.kept.remove(loser));
        }
        Ok(read)
    }

    pub async fn read_part(&self, read: &LongRead, offset: u64, len: usize) -> Result<Rope> {
        let (opened, range) = (self.files.opened(read.handle)?, offset..offset.saturating_add(len as u64));
        let part = self.plans.borrow().kept.get(&read.key).and_then(|plan| plan.part(range));
        if let Some(part) = part {
            self.read_ahead(&opened, &part);
            if let Ok(bytes) = part.fetch(self.session.host(), &self.cache).await {
                self.traffic.count("client_read_bytes", opened.file().ino, bytes.len());
                return self.check_locks(&opened).await.map(|()| bytes);
            }
        }
        // The plan's version may be an earlier one than this.
        self.plans.borrow_mut().kept.remove(&read.key);
        let bytes = self.read(read.handle, offset, len).await?;
        let is_same_version = offset == read.start || self.stamps(opened.file().ino).await? == read.stamps;
        Ok(if is_same_version { bytes } else { Rope::new() })
    }

    async fn stamps(&self, ino: Ino) -> Result<(u64, Timestamp, Timestamp)> {
        self.metadata.peek(ino).await.map(|attr| (attr.size, attr.mtime, attr.ctime))
    }

    /// Plans as much of the range as it can in one version, and with a bounded amount of work.
    async fn plan_beginning(&self, file: &File, mut range: Range<u64>) -> Result<Option<Plan>> {
        let _no_commit = file.hold_commits().await;
        let (commits, mut view) =
            (file.commits.get(), self.metadata.inode(file.ino, Some(range.start)).await?);
        let (mut plan, version) = (Plan::new(range.clone(), view.attr.size), view.attr.version);
        let (mut at, mut extents) = (range.start, 0);
        while !plan.range.is_empty() {
            plan.add_extents(&view.extents, at..plan.range.end.min(view.mapped.end));
            (at, extents) = (view.mapped.end, extents + view.extents.len());
            if at >= plan.range.end {
                break;
            }
            self.session.host().charge(Work::RecordsRead(view.extents.len()));
            self.session.host().give_way().await;
            view = self.metadata.inode(file.ino, Some(at)).await?;
            if view.attr.version != version || extents > EXTENTS_PER_PLAN_MAX {
                range.end = at;
                break;
            }
        }
        let is_current = file.commits.get() == commits && !self.has_appends(file);
        Ok(is_current.then(|| self.paint_buffer(file, plan, &range)))
    }
}
