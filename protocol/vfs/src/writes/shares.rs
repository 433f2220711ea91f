//! The bytes of unanswered writes. The node cannot leave them in the kernel, whose one queue would stop.
//!
//! Each user has a **share** of memory for them. A write beyond it waits for its turn, and is **spilled** to a local disk
//! meanwhile. It is refused only if that disk is full or hangs. While it is only slow, the mount takes no further requests.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;

use futures::future::{Either, select};
use larkfs_base::{Bytes, KIB, MIB};
use larkfs_host::{Budget, Host, Lane, Permit};
use scopeguard::ScopeGuard;

use crate::error::{Error, Result};
use crate::keeper::DiskJob;
use crate::vfs::Vfs;

/// As much as the client buffers.
const SHARE_BYTES: usize = 128 * MIB;
/// Of one user's writes that the disk has had no room for.
pub const UNSPILLED_BYTES_MAX: usize = 384 * MIB;
/// How far one user's writes may be ahead of the disk. The mount stops long before, unless the disk hangs or a lapse begins.
pub const SPILLING_BYTES_MAX: usize = 1024 * MIB;
/// A write that is no longer than this takes less memory than its thread does.
pub const UNCOUNTED_BYTES_MAX: usize = 16 * KIB;

/// What a write carries.
pub enum Payload {
    /// It is kept as it is, so it should own no more memory than it shows.
    InMemory(Bytes),
    Spilled {
        len: usize,
        read: DiskJob<Bytes>,
    },
}

impl Payload {
    pub(super) fn len(&self) -> usize {
        match self {
            Payload::InMemory(bytes) => bytes.len(),
            Payload::Spilled { len, .. } => *len,
        }
    }
}

#[derive(Clone)]
struct Share {
    admitted: Budget,
    spilling: Budget,
    unspilled: Budget,
}

#[derive(Default)]
pub(crate) struct Shares(RefCell<BTreeMap<u32, Share>>);

impl Shares {
    fn of(&self, account: u32) -> Share {
        let new = || Share {
            admitted: Budget::new(SHARE_BYTES),
            spilling: Budget::new(SPILLING_BYTES_MAX),
            unspilled: Budget::new(UNSPILLED_BYTES_MAX),
        };
        self.0.borrow_mut().entry(account).or_insert_with(new).clone()
    }
}

impl Vfs {
    /// Waits until the bytes fit in their user's share.
    pub(super) async fn admit(&self, uid: u32, payload: Payload) -> Result<(Bytes, Option<Permit>)> {
        match payload {
            Payload::InMemory(bytes) if bytes.len() <= UNCOUNTED_BYTES_MAX => Ok((bytes, None)),
            _ => Box::pin(self.wait_for_share(self.shares.of(self.kernel.account(uid)), payload)).await,
        }
    }

    async fn wait_for_share(&self, share: Share, payload: Payload) -> Result<(Bytes, Option<Permit>)> {
        let mut turn = pin!(share.admitted.take(payload.len()));
        let read = match payload {
            Payload::Spilled { read, .. } => dropped_in_lane(self.host.clone(), read),
            Payload::InMemory(bytes) => {
                let spilled = async {
                    let behind = share.spilling.try_take(bytes.len()).ok_or(Error::OutOfMemory)?;
                    let (host, spill) = (self.host.clone(), self.lapses.keeper.spill(bytes.clone()));
                    // The job keeps the bytes even if this call is given up.
                    let job = async move {
                        let (_until_it_ends, read) = (behind, host.blocking(Lane::Spill, spill).await);
                        read.map(|read| dropped_in_lane(host, read))
                    };
                    Ok::<_, Error>(self.detach(job).await)
                };
                let spilled = match select(&mut turn, pin!(spilled)).await {
                    Either::Left((permit, _)) => return Ok((bytes.clone(), Some(permit))),
                    Either::Right((spilled, _)) => spilled?,
                };
                match spilled {
                    Some(read) => read,
                    None => {
                        let _kept = share.unspilled.try_take(bytes.len()).ok_or(Error::OutOfMemory)?;
                        return Ok((bytes, Some(turn.await)));
                    }
                }
            }
        };
        let permit = turn.await;
        let bytes = self.host.blocking(Lane::Spill, ScopeGuard::into_inner(read)).await;
        Ok((bytes.ok_or(Error::OutOfMemory)?, Some(permit)))
    }
}

fn dropped_in_lane<T: Send + 'static>(host: Host, value: T) -> ScopeGuard<T, Box<dyn FnOnce(T)>> {
    scopeguard::guard(value, Box::new(move |value| drop(host.blocking(Lane::Spill, || drop(value)))))
}
