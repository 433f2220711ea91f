//! Granting a lock, and naming the holders that it has displaced.
//!
//! Other shards may not know yet that a displaced holder's lease has ended. The lock's next holders are told of it, so
//! that they can have it struck off there before they rely on the lock.

use std::cell::RefCell;
use std::collections::VecDeque;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Done, Lock, Refusal};
use larkfs_shard::Draft;

/// News of a lease's end reaches every manager within moments, so only the latest matter.
const REMEMBERED_MAX: usize = 1024;

/// The leases whose locks have lately been given to others, and on which files.
#[derive(Default)]
pub(crate) struct Displaced(RefCell<VecDeque<(Ino, LeaseId)>>);

impl Displaced {
    pub fn lock(
        &self,
        draft: &mut Draft<'_>,
        ino: Ino,
        lease: LeaseId,
        lock: &Lock,
    ) -> Result<Done, Refusal> {
        let newly_displaced = draft.state().displaced_by(ino, lease, lock);
        draft.lock(ino, lease, lock)?;
        let mut latest = self.0.borrow_mut();
        for ended in newly_displaced {
            latest.retain(|&(file, known)| file != ino || known.node != ended.node || known > ended);
            latest.push_front((ino, ended));
            latest.truncate(REMEMBERED_MAX);
        }
        let displaced = latest.iter().filter(|&&(file, _)| file == ino).map(|&(_, lease)| lease).collect();
        Ok(Done::Locked { displaced })
    }
}
