//! Looking up again the names above the directories that are in use, which keeps their announcements coming.
//!
//! A user chooses how many such directories there are, and how deep. So names are confirmed a few at a time, each once in
//! a survey, and each user has a survey of his own. Only a name that turns out to be wrong becomes a repair.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, Instant};
use larkfs_client::MOVES_ANNOUNCED_FOR;
use larkfs_host::Work;

use super::table::{Directory, LINEAGE_MAX, State};
use super::{Asked, Tree};

/// A name that is in use is confirmed again at this age.
const CONFIRMATION_AGE_MAX: Duration = Duration::from_secs(30);
/// How often the names above each working directory are checked for their age.
const SURVEY_PERIOD: Duration = Duration::from_secs(25);
const _: () =
    assert!(CONFIRMATION_AGE_MAX.as_secs() + SURVEY_PERIOD.as_secs() < MOVES_ANNOUNCED_FOR.as_secs());
const NAMES_AT_ONCE: usize = 64;
/// For all surveys together.
pub(super) const BATCHES_AT_ONCE_MAX: usize = 8;
/// A name that takes longer is tried again after the others, since its shard may be down.
const BATCH_TIME_MAX: Duration = Duration::from_secs(1);
/// One shard that is down, or one user's huge tree, must not keep every `getcwd` waiting for longer.
const CATCHING_UP_TIME_MAX: Duration = Duration::from_secs(10);
const DOUBT_LOOK_INTERVAL: Duration = Duration::from_secs(1);

impl Tree {
    /// Whether a move of the directory would have been announced to this node, and will be for a while.
    pub(super) fn is_confirmed(&self, directory: &Directory, now: Asked) -> bool {
        directory.confirmed.is_some_and(|it| it.lease == now.lease && now.at < it.at + CONFIRMATION_AGE_MAX)
    }

    /// Those of `dirs` whose names need to be confirmed, and that no repair is seeing to.
    fn due_among(&self, dirs: impl Iterator<Item = Ino>) -> Vec<Ino> {
        let (table, repairs, now) = (self.table.borrow(), self.repairs.borrow(), self.asking_now());
        let is_due = |it: &Directory| it.state != State::Removed && !self.is_confirmed(it, now);
        dirs.filter(|ino| table.get(*ino).is_some_and(is_due) && !repairs.contains_key(ino)).collect()
    }

    /// The same, of the directory and those above it.
    pub(super) fn due_from(&self, ino: Ino) -> Vec<Ino> {
        let table = self.table.borrow();
        self.due_among(
            table.lineage(ino).map(|(above, _)| above).inspect(|_| self.host.charge(Work::Items(2))),
        )
    }

    /// A name that gets no answer in time is left to a repair, so that later calls do not wait for it too.
    pub(super) async fn confirm_until(self: &Rc<Self>, dirs: &[Ino], limit: Instant) {
        for batch in dirs.chunks(NAMES_AT_ONCE).take_while(|_| self.host.now() < limit) {
            let slow = self.confirm(batch, limit).await.into_iter();
            slow.take_while(|_| self.has_room_for_repair()).for_each(|ino| self.start_repair(ino, |_| ()));
        }
    }

    /// Returns the directories whose names have had no answer in time.
    async fn confirm(self: &Rc<Self>, dirs: &[Ino], limit: Instant) -> Vec<Ino> {
        self.host.give_way().await;
        let due = self.due_among(dirs.iter().copied());
        self.host.charge(Work::Operations(due.len()));
        let slow = async |ino| self.host.until(limit, self.confirm_name(ino)).await.is_err().then_some(ino);
        join_all(due.into_iter().map(slow)).await.into_iter().flatten().collect()
    }

    async fn confirm_name(self: &Rc<Self>, ino: Ino) {
        let Some(location) = self.table.borrow().get(ino).map(|it| it.location.clone()) else { return };
        let asked = self.asking_now();
        if self.leads_to(&location, ino).await
            && !self.is_elsewhere(ino, &location)
            && !self.is_announced_since(ino, asked)
        {
            self.table.borrow_mut().get_mut(ino).into_iter().for_each(|it| it.confirmed = Some(asked));
        } else {
            self.start_repair(ino, |_| ());
        }
    }

    /// A program that only calls `getcwd` sends no request, so the node must find the working directories itself.
    pub(super) fn start_surveying(self: &Rc<Self>) {
        if self.is_surveying.replace(true) {
            return;
        }
        self.host.spawn(self.clone().catch_up_after_each_lapse());
        let tree = self.clone();
        self.host.spawn(async move {
            let mut lease = tree.asking_now().lease;
            loop {
                let renewed = tree.view.lease_changed().wait_until(|| tree.asking_now().lease != lease);
                let _either = tree.host.timeout(SURVEY_PERIOD, renewed).await;
                lease = tree.asking_now().lease;
                tree.begin_surveys().await;
            }
        });
    }

    /// At a lapse the guard makes `getcwd` wait, until it is told that the names are right again. If some take long, it goes
    /// on waiting only in the directories below those.
    async fn catch_up_after_each_lapse(self: Rc<Self>) {
        let (mut lapses, mut let_go) = (0, None);
        loop {
            let (back, mut returned_at, mut is_behind) = (self.lapses.await_return(lapses), None, true);
            let back = match let_go {
                Some(_) => self.host.timeout(DOUBT_LOOK_INTERVAL, back).await.ok(),
                None => Some(back.await),
            };
            if let Some(count) = back {
                (lapses, returned_at) = (count, Some(self.host.now()));
                is_behind = self.host.timeout(CATCHING_UP_TIME_MAX, self.catch_up()).await.is_err();
            }
            let dirs = if is_behind { self.working_directories_in_doubt().await } else { BTreeSet::new() };
            let next = if dirs.is_empty() { None } else { Some(self.guard.hold_paths(dirs).await) };
            if let Some(let_earlier_go) = std::mem::replace(&mut let_go, next) {
                let_earlier_go.await;
            }
            if let Some(since) = returned_at {
                self.guard.trust_paths(since).await;
            }
        }
    }

    async fn catch_up(self: &Rc<Self>) {
        self.begin_surveys().await;
        self.survey_ended.wait_until(|| self.surveys.borrow().is_empty()).await;
        let repaired = Vec::from_iter(self.repairs.borrow().keys().copied());
        for ino in repaired {
            self.until_repaired(ino).await;
        }
    }

    /// Those below a name that is being repaired, or that a survey has yet to confirm under this lease.
    async fn working_directories_in_doubt(&self) -> BTreeSet<Ino> {
        let lease = self.asking_now().lease;
        let is_in_doubt = |ino, it: &Directory| {
            let is_confirmed = it.state == State::Removed || it.confirmed.is_some_and(|it| it.lease == lease);
            self.repairs.borrow().contains_key(&ino) || !is_confirmed && !self.surveys.borrow().is_empty()
        };
        self.working_directories_below(is_in_doubt).await
    }

    async fn begin_surveys(self: &Rc<Self>) {
        if self.table.borrow().is_empty() {
            return;
        }
        for (user, dirs) in self.guard.working_directories().await {
            // One that is under way takes these next.
            if self.surveys.borrow_mut().insert(user, Some(dirs)).is_none() {
                self.host.spawn(self.clone().survey(user));
            }
        }
    }

    async fn survey(self: Rc<Self>, user: u32) {
        let next = || self.surveys.borrow_mut().get_mut(&user)?.take();
        let mut slow = Vec::new();
        loop {
            let dirs = match next() {
                Some(working) => self.with_ancestors(working).await,
                None if slow.is_empty() => break,
                None => slow,
            };
            slow = Vec::new();
            for batch in dirs.chunks(NAMES_AT_ONCE) {
                let _turn = self.survey_turns.take(1).await;
                slow.extend(self.confirm(batch, self.host.now() + BATCH_TIME_MAX).await);
            }
        }
        self.surveys.borrow_mut().remove(&user);
        self.survey_ended.notify();
    }

    /// The directories, and then level by level those above them that `getcwd` could name. Each is given once.
    async fn with_ancestors(&self, dirs: BTreeSet<Ino>) -> Vec<Ino> {
        let (mut all, mut seen, mut level) = (Vec::from_iter(dirs.iter().copied()), dirs, 0);
        for _ in 1..LINEAGE_MAX {
            for at in std::mem::replace(&mut level, all.len())..all.len() {
                self.host.give_way().await;
                self.host.charge(Work::RecordsRead(1));
                let parent = self.table.borrow().get(all[at]).map(|it| it.location.parent);
                all.extend(parent.filter(|&parent| seen.insert(parent)));
            }
        }
        all
    }
}
