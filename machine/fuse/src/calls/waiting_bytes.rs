//! Bounding the memory of writes and copies that have yet to enter a file's buffer.
//!
//! A write's bytes come with its request, and a user can have a request for each of thousands of threads. The node can
//! neither leave one user's requests unread nor ask for the bytes again, so beyond his share it refuses.

use std::cell::RefCell;
use std::collections::BTreeMap;

use larkfs_base::{KIB, MIB};

use crate::users::account_of;

/// Enough for the longest request from each thread of the largest machine.
const USERS_BYTES_MAX: usize = 512 * MIB;
/// A thread costs the kernel as much as this, so such a request needs no share.
pub(super) const UNCOUNTED_BYTES_MAX: usize = 16 * KIB;

/// By user.
#[derive(Default)]
pub(super) struct WaitingBytes(RefCell<BTreeMap<u32, usize>>);

impl WaitingBytes {
    /// Counts the bytes until the result is dropped. `None` if they do not fit in the user's share.
    pub fn admit(&self, uid: u32, bytes: usize) -> Option<impl Drop + use<'_>> {
        self.admit_within(USERS_BYTES_MAX, uid, bytes)
    }

    /// For a copy, which can be made shorter instead. It leaves most of the share to writes.
    pub fn admit_copy(&self, uid: u32, bytes: usize) -> Option<impl Drop + use<'_>> {
        self.admit_within(USERS_BYTES_MAX / 4, uid, bytes)
    }

    fn admit_within(&self, limit: usize, uid: u32, bytes: usize) -> Option<Share<'_>> {
        let (user, bytes) = (account_of(uid), if bytes > UNCOUNTED_BYTES_MAX { bytes } else { 0 });
        if bytes > 0 {
            let mut by_user = self.0.borrow_mut();
            let total = by_user.get(&user).map_or(bytes, |held| held + bytes);
            if total > limit {
                return None;
            }
            by_user.insert(user, total);
        }
        Some(Share { all: self, user, bytes })
    }
}

struct Share<'a> {
    all: &'a WaitingBytes,
    user: u32,
    bytes: usize,
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let mut by_user = self.all.0.borrow_mut();
        let left = by_user.remove(&self.user).map(|held| held - self.bytes);
        by_user.extend(left.filter(|&left| left > 0).map(|left| (self.user, left)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_comes_back_and_is_nobody_elses() {
        let waiting = WaitingBytes::default();
        let all = waiting.admit(1, USERS_BYTES_MAX);
        assert!(all.is_some() && waiting.admit(1, MIB).is_none() && waiting.admit_copy(1, MIB).is_none());
        assert!(waiting.admit(1, UNCOUNTED_BYTES_MAX).is_some() && waiting.admit(2, MIB).is_some());
        drop(all);
        assert!(waiting.0.borrow().is_empty());
    }
}
