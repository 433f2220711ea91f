//! One version of a file for a read that the kernel has split into several requests.
//!
//! Stored bytes never change, so the plan that is made for the first request serves the later ones too. A later one that
//! it cannot serve is read afresh, and may show a later version. That is so if the plan was too large to keep, or if the
//! bytes that it points to have gone. The read must not end early instead: programs take that for the end of the file.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Ino, MIB, Rope};
use larkfs_cache::Location;
use larkfs_host::Work;

use super::{Plan, Reader};
use crate::allowance::Allowance;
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
        let key = self.files.new_handle();
        let read = LongRead { handle, key, plans: self.plans.clone() };
        if is_placed {
            let end = self.end_of_plan(file.ino, range.clone()).await?;
            let _no_commit = file.hold_commits().await;
            let plan = self.plan(file, range.start..end).await?;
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
