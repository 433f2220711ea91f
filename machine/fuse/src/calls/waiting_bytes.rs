//! Bounding the memory of writes and copies that have yet to enter a file's buffer.
//!
//! A write's bytes come with its request, and a user can have a request for each of thousands of threads. The node
//! cannot leave one user's requests unread, so beyond his share they wait without their bytes (`fetched_writes`).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{KIB, MIB};
use larkfs_host::{Budget, Permit};

use crate::users::account_of;

/// Enough for the longest request from each thread of the largest machine.
const USERS_BYTES_MAX: usize = 512 * MIB;
/// A thread costs the kernel as much as this, so such a request needs no share.
pub(super) const UNCOUNTED_BYTES_MAX: usize = 16 * KIB;

/// By user, while any of his requests has or awaits a share.
#[derive(Default)]
pub(super) struct WaitingBytes(RefCell<BTreeMap<u32, Rc<Budget>>>);

impl WaitingBytes {
    /// Counts the bytes until the result is dropped. `None` if they do not fit in the user's share, or others are waiting.
    pub fn admit(&self, uid: u32, bytes: usize) -> Option<Share<'_>> {
        self.admit_within(USERS_BYTES_MAX, uid, bytes)
    }

    /// For a copy, which can be made shorter instead. It leaves most of the share to writes.
    pub fn admit_copy(&self, uid: u32, bytes: usize) -> Option<Share<'_>> {
        self.admit_within(USERS_BYTES_MAX / 4, uid, bytes)
    }

    /// For a request that holds no bytes meanwhile.
    pub async fn await_turn(&self, uid: u32, bytes: usize) -> Share<'_> {
        let mut claim = self.claim(uid);
        claim.permit = Some(claim.budget.take(bytes).await);
        Share { _claim: Some(claim) }
    }

    fn admit_within(&self, limit: usize, uid: u32, bytes: usize) -> Option<Share<'_>> {
        if bytes <= UNCOUNTED_BYTES_MAX {
            return Some(Share { _claim: None });
        }
        let mut claim = Some(self.claim(uid)).filter(|it| it.budget.in_use() + bytes <= limit)?;
        claim.permit = Some(claim.budget.try_take(bytes)?);
        Some(Share { _claim: Some(claim) })
    }

    fn claim(&self, uid: u32) -> Claim<'_> {
        let (user, new) = (account_of(uid), || Rc::new(Budget::new(USERS_BYTES_MAX)));
        Claim {
            all: self,
            user,
            budget: self.0.borrow_mut().entry(user).or_insert_with(new).clone(),
            permit: None,
        }
    }
}

pub(super) struct Share<'a> {
    _claim: Option<Claim<'a>>,
}

struct Claim<'a> {
    all: &'a WaitingBytes,
    user: u32,
    budget: Rc<Budget>,
    permit: Option<Permit>,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        // The other reference is the table's.
        if Rc::strong_count(&self.budget) == 2 {
            self.all.0.borrow_mut().remove(&self.user);
        }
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
