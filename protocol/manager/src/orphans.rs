//! Deleting inodes that have no name left, once nobody has them open.
//!
//! The manager asks, for a batch of orphans, each node that may have one open by its list in `openers`. An orphan that
//! a node has claimed is not put to the others again until that node lets go of it.
//!
//! An answer holds only while the file has no name, since a named file is opened without asking. One that was made with
//! `O_TMPFILE` can get a name at any time. It leaves the round as soon as any node is given the right to open it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, NodeId};
use larkfs_host::{Signal, Work};
use larkfs_meta::{Attr, Kind, WhichOpen};
use larkfs_shard::{Enrolment, Obstacle, Presence};

use crate::openers::Mark;
use crate::{Failure, Manager};

/// Between losing its name and being asked about, so that an open that had looked it up still works.
const GRACE: Duration = Duration::from_secs(1);
/// An orphan's grace begins when it is listed. On crowded disks, saves are waiting for its room.
const CROWDED_LISTING_GAP: Duration = Duration::from_millis(200);
/// A node that is away keeps what it may have open for this long.
const ABSENCE_MAX: Duration = Duration::from_secs(600);
const ORPHANS_PER_ROUND_MAX: usize = 16_384;
/// An orphan beyond this many is put to all the nodes that may have it open, in every round.
const CLAIMS_REMEMBERED_MAX: usize = 262_144;
/// Inodes and extents together.
const RECORDS_PER_COMMIT_MAX: usize = 512;

#[derive(Default)]
pub(crate) struct Orphans {
    pub added: Signal,
    /// Reaping these would make their exhumation start again.
    pub exhuming: RefCell<BTreeSet<Ino>>,
    /// Orphans of this round that nobody has claimed so far.
    unclaimed: RefCell<BTreeSet<Ino>>,
    /// When this round began. What has gone on an open list since then stays there.
    began: Cell<Mark>,
    /// For each orphan that was kept in its last round, one node that claimed it.
    claimants: RefCell<BTreeMap<Ino, NodeId>>,
}

impl Orphans {
    /// The node may have said just before that it did not have it open.
    pub fn note_open(&self, ino: Ino) {
        self.unclaimed.borrow_mut().remove(&ino);
    }
}

impl Manager {
    pub(crate) async fn reap_orphans(self: Rc<Self>) -> Result<(), Failure> {
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        let (mut from, mut in_grace) = (Ino::default(), VecDeque::<(_, Vec<Ino>)>::new());
        loop {
            let added = self.orphans.added.notified();
            let mut listed = self.applied(|state| state.orphans(from, ORPHANS_PER_ROUND_MAX)).await;
            if listed.is_empty() && from == Ino::default() {
                added.await;
                continue;
            }
            from = listed.get(ORPHANS_PER_ROUND_MAX - 1).map_or(Ino::default(), |last| Ino(last.0 + 1));
            listed.retain(|ino| in_grace.iter().all(|(_, earlier)| earlier.binary_search(ino).is_err()));
            in_grace.push_back((self.host().now() + GRACE, listed));
            let is_crowded = self.view.cluster_space().crowded_bytes > 0 && from == Ino::default();
            self.host().sleep(if is_crowded { CROWDED_LISTING_GAP } else { GRACE }).await;
            let due = std::iter::from_fn(|| in_grace.pop_front_if(|(end, _)| *end <= self.host().now()));
            let mut round = Vec::from_iter(due.flat_map(|(_, orphans)| orphans));
            if round.is_empty() {
                continue;
            }
            // While names are in doubt, an orphan may have one in another shard that its link count knows nothing of.
            self.view
                .map_changed()
                .wait_until(|| {
                    self.view.map().names_doubted_at.is_none()
                        || larkfs_base::planted("orphans-go-while-names-are-doubted")
                })
                .await;

            self.orphans.began.set(self.openers.next_mark());
            self.orphans.unclaimed.replace(round.iter().copied().collect());
            let attrs = self.read_attrs(&round).await;
            let named = BTreeSet::from_iter(attrs.iter().filter(|it| it.nlink > 0).map(|it| it.ino));
            named.iter().for_each(|&ino| self.orphans.note_open(ino));
            round.retain(|ino| !named.contains(ino));
            let mut enrolments = self.applied(|state| state.enrolments()).await;
            enrolments.retain(|enrolment| enrolment.presence != Presence::Left);
            self.ask_last_claimants(&enrolments, &round).await;
            self.ask_possible_openers(&enrolments, &attrs).await;
            self.orphans.exhuming.borrow().iter().for_each(|&ino| self.orphans.note_open(ino));
            self.reap_unclaimed().await?;
        }
    }

    async fn ask_last_claimants(&self, enrolments: &[Enrolment], round: &[Ino]) {
        let mut claimed: BTreeMap<NodeId, Vec<Ino>> = BTreeMap::new();
        for &ino in round {
            if let Some(node) = self.orphans.claimants.borrow_mut().remove(&ino) {
                claimed.entry(node).or_default().push(ino);
            }
        }
        let questions = enrolments.iter().filter_map(|&it| Some((it, claimed.remove(&it.lease.node)?)));
        join_all(questions.map(|(enrolment, orphans)| self.collect_claims(enrolment, orphans))).await;
    }

    async fn ask_possible_openers(self: &Rc<Self>, enrolments: &[Enrolment], attrs: &[Attr]) {
        let orphans = self.orphans.unclaimed.borrow().clone();
        // Directories are on no open list, because opening one needs no token. They take next to no space.
        let directories = attrs.iter().filter(|it| it.kind == Kind::Directory && orphans.contains(&it.ino));
        let directories = Vec::from_iter(directories.map(|it| it.ino));
        let mut questions = Vec::new();
        for &enrolment in enrolments {
            self.host().give_way().await;
            let mut possible = self.openers.among(enrolment.lease.node, &orphans);
            self.host().charge(Work::Items(directories.len()));
            possible
                .extend(directories.iter().filter(|&&dir| self.may_have_shown(enrolment.lease.node, dir)));
            if let Presence::StruckOff { next_ino } = enrolment.presence {
                possible.split_off(&next_ino);
            }
            self.host().charge(Work::Items(possible.len()));
            questions.push(self.collect_claims(enrolment, possible.into_iter().collect()));
        }
        join_all(questions).await;
    }

    /// Keeps, for this round, those of `orphans` that a node has open or cannot say that it has not.
    async fn collect_claims(&self, Enrolment { lease, .. }: Enrolment, orphans: Vec<Ino>) {
        let (holds_lease, is_forgotten) = {
            let map = self.view.map();
            (map.holds_lease(lease.node), !map.members.contains_key(&lease.node) && map.has_ended(lease))
        };
        let claimed = if orphans.is_empty() || is_forgotten {
            Vec::new()
        } else if holds_lease {
            self.ask_which_open(lease.node, WhichOpen(orphans)).await
        } else if self.view.absence(lease.node)
            < if larkfs_base::planted("orphans-reaped-early") { ABSENCE_MAX * 4 / 5 } else { ABSENCE_MAX }
        {
            orphans
        } else {
            Vec::new()
        };
        let mut claimants = self.orphans.claimants.borrow_mut();
        for ino in claimed {
            if self.orphans.unclaimed.borrow_mut().remove(&ino) && claimants.len() < CLAIMS_REMEMBERED_MAX {
                claimants.insert(ino, lease.node);
            }
        }
    }

    async fn ask_which_open(&self, node: NodeId, question: WhichOpen) -> Vec<Ino> {
        self.host().give_way().await;
        self.host().charge(Work::Items(question.0.len()));
        self.host().meters().add("manager_orphans_announced", question.0.len() as u64);
        let Some(open) = self.reach(node, &question).await.map(BTreeSet::from_iter) else {
            return question.0;
        };
        let (open, closed): (Vec<Ino>, Vec<Ino>) = question.0.into_iter().partition(|ino| open.contains(ino));
        self.openers.note_closed(node, closed.into_iter(), self.orphans.began.get());
        open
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
                    }
                }
                Err(Failure::Obstacle(Obstacle::Retry)) => {}
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }
}
