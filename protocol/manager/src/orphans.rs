//! Deleting inodes that have no name left, once nobody has them open.
//!
//! The manager asks, for a batch of orphans, each node that could have one open. That is every node that the shard
//! has answered, unless `openers` knows better.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_host::Signal;
use larkfs_meta::WhichOpen;
use larkfs_shard::{Enrolment, Obstacle, Presence};

use crate::{Failure, Manager};

/// Between losing its name and being asked about, so that an open that had looked it up still works.
const GRACE: Duration = Duration::from_secs(1);
/// A node that is away keeps what it may have open for this long.
const ABSENCE_MAX: Duration = Duration::from_secs(600);
const ORPHANS_PER_ROUND_MAX: usize = 16_384;
/// Inodes and extents together.
const RECORDS_PER_COMMIT_MAX: usize = 512;

#[derive(Default)]
pub(crate) struct Orphans {
    pub added: Signal,
    /// Orphans of this round that nobody has claimed so far.
    unclaimed: RefCell<BTreeSet<Ino>>,
}

impl Orphans {
    /// The node may have said just before that it did not have it open.
    pub fn note_open(&self, ino: Ino) {
        self.unclaimed.borrow_mut().remove(&ino);
    }
}

impl Manager {
    fn could_have_open(&self, Enrolment { lease, presence }: Enrolment, ino: Ino) -> bool {
        let was_answered = match presence {
            Presence::OnRoll => true,
            Presence::Left => false,
            Presence::StruckOff { next_ino } => ino < next_ino,
        };
        was_answered && self.openers.may_include(ino, lease.node)
    }

    pub(crate) async fn reap_orphans(self: Rc<Self>) -> Result<(), Failure> {
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        let mut from = Ino::default();
        loop {
            let added = self.orphans.added.notified();
            let round = self.applied(|state| state.orphans(from, ORPHANS_PER_ROUND_MAX)).await;
            if round.is_empty() && from == Ino::default() {
                added.await;
                continue;
            }
            from = round.get(ORPHANS_PER_ROUND_MAX - 1).map_or(Ino::default(), |last| Ino(last.0 + 1));
            self.host().sleep(GRACE).await;

            self.orphans.unclaimed.replace(round.iter().copied().collect());
            let enrolments = self.applied(|state| state.enrolments()).await;
            for claimed in
                join_all(enrolments.into_iter().map(|enrolment| self.claims(enrolment, &round))).await
            {
                claimed.into_iter().for_each(|ino| self.orphans.note_open(ino));
            }
            self.reap_unclaimed().await?;
        }
    }

    /// Those of `orphans` that a node has open, or cannot say that it has not.
    async fn claims(&self, enrolment: Enrolment, orphans: &[Ino]) -> Vec<Ino> {
        let node = enrolment.lease.node;
        let question =
            WhichOpen(orphans.iter().copied().filter(|&ino| self.could_have_open(enrolment, ino)).collect());
        let (is_up, is_forgotten) = {
            let map = self.view.map();
            (map.holds_lease(node), !map.members.contains_key(&node) && map.has_ended(enrolment.lease))
        };
        if question.0.is_empty() || is_forgotten {
            Vec::new()
        } else if is_up {
            self.reach(node, &question).await.unwrap_or(question.0)
        } else if self.view.absence(node) < ABSENCE_MAX {
            question.0
        } else {
            Vec::new()
        }
    }

    async fn reap_unclaimed(&self) -> Result<(), Failure> {
        while !self.orphans.unclaimed.borrow().is_empty() {
            let reaped = self.commit(self.host().wall_clock(), |draft| {
                let (mut room, mut finished) = (RECORDS_PER_COMMIT_MAX, Vec::new());
                for &ino in self.orphans.unclaimed.borrow().iter() {
                    match room.checked_sub(1 + draft.reap(ino, room)) {
                        Some(left) => room = left,
                        None => break,
                    }
                    finished.push(ino);
                }
                Ok(finished)
            });
            match reaped.await {
                Ok(finished) => {
                    self.host().meters().add("manager_orphans_reaped", finished.len() as u64);
                    for ino in finished {
                        self.orphans.unclaimed.borrow_mut().remove(&ino);
                        self.openers.forget(ino);
                    }
                }
                Err(Failure::Obstacle(Obstacle::Retry)) => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }
}
