//! The locks that are held on one file, sorted so that finding one in a waiter's way takes no scan.

use larkfs_base::LeaseId;
use larkfs_meta::{Lock, LockOwner};

pub(super) type Owner = (LeaseId, LockOwner);

/// Locks of one family.
#[derive(Default)]
pub(super) struct Held {
    locks: Vec<(LeaseId, Lock)>,
    all: Vec<Reach>,
    exclusive: Vec<Reach>,
}

/// Of the locks that begin at `start` or before it: the end and the owner of the one that goes furthest, and likewise among
/// all other owners. No lock is in its own owner's way, so two are needed.
#[derive(Clone, Copy)]
struct Reach {
    start: u64,
    furthest: [Option<(u64, Owner)>; 2],
}

impl Held {
    pub fn new(mut locks: Vec<(LeaseId, Lock)>) -> Held {
        locks.sort_by_key(order);
        let exclusive = reaches(locks.iter().filter(|(_, lock)| lock.exclusive));
        Held { all: reaches(locks.iter()), exclusive, locks }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &(LeaseId, Lock)> {
        self.locks.iter()
    }

    /// Those that `other` has too.
    pub fn still_in(&self, other: &Held) -> Held {
        let stays = |it: &&(LeaseId, Lock)| other.locks.binary_search_by_key(&order(it), order).is_ok();
        Held::new(self.locks.iter().filter(stays).cloned().collect())
    }

    /// The lease of a lock that conflicts with this one.
    pub fn in_the_way(&self, lease: LeaseId, lock: &Lock) -> Option<LeaseId> {
        let reaches = if lock.exclusive { &self.all } else { &self.exclusive };
        let reach = reaches[..reaches.partition_point(|it| it.start < lock.range.end)].last()?;
        let (end, (holder, _)) =
            reach.furthest.into_iter().flatten().find(|it| it.1 != (lease, lock.owner))?;
        (end > lock.range.start).then_some(holder)
    }
}

fn order((lease, lock): &(LeaseId, Lock)) -> (u64, u64, bool, Owner) {
    (lock.range.start, lock.range.end, lock.exclusive, (*lease, lock.owner))
}

fn reaches<'a>(sorted: impl Iterator<Item = &'a (LeaseId, Lock)>) -> Vec<Reach> {
    let extend = |furthest: &mut [Option<(u64, Owner)>; 2], (lease, lock): &(LeaseId, Lock)| {
        let mut ends = [furthest[0], furthest[1], Some((lock.range.end, (*lease, lock.owner)))];
        ends.sort_by(|one, other| other.cmp(one));
        let is_anothers = |it: &(u64, Owner)| ends[0].is_some_and(|first| first.1 != it.1);
        *furthest = [ends[0], ends.into_iter().flatten().find(is_anothers)];
        Some(Reach { start: lock.range.start, furthest: *furthest })
    };
    sorted.scan([None; 2], extend).collect()
}

#[cfg(test)]
mod tests {
    use larkfs_base::NodeId;
    use larkfs_meta::LockFamily;

    use super::*;

    #[test]
    fn it_finds_what_a_scan_finds() {
        let mut all = Vec::new();
        for (node, exclusive) in [(1, false), (1, true), (2, false), (2, true), (3, true)] {
            for range in [0..1, 0..2, 0..4, 1..2, 1..3, 2..4, 3..4] {
                let owner = LockOwner { family: LockFamily::Fcntl, id: 1 };
                all.push((
                    LeaseId { node: NodeId(node), epoch: 1 },
                    Lock { owner, range, exclusive, pid: 0 },
                ));
            }
        }
        let count = all.len();
        for choice in 0..count.pow(3) {
            let locks = [1, count, count * count].map(|unit| all[choice / unit % count].clone());
            let held = Held::new(locks.to_vec());
            for (lease, lock) in &all {
                let mut rivals = locks.iter().filter(|it| it.0 != *lease && it.1.conflicts_with(lock));
                match held.in_the_way(*lease, lock) {
                    Some(holder) => assert!(rivals.any(|it| it.0 == holder), "{lock:?} beside {locks:?}"),
                    None => assert_eq!(rivals.next(), None, "{lock:?}"),
                }
            }
        }
    }
}
