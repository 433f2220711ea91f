//! The line of those who wait for one file's locks of one family. See journal/lock-lines.md.
//!
//! Waiters stand in the order in which they came, and keep their places while they ask again. Whoever could have its lock
//! gets an **offer**: it is told so, and for a moment the bytes are kept from those behind it. The first who could not is the
//! **guard**: it keeps its bytes from those behind it too, so that the locks in its way run out.
//!
//! Linux has no guard, and programs rely on that: a holder of a shared lock may wait for a child that takes another. So a
//! guard gives up after a while. It tries again, for twice as long, once the locks that have outlasted it have gone.
//! If even the longest guard has been outlasted, the holders may be waiting for those behind it, so all guards rest.
//!
//! All of this only decides who asks the log first. Nothing here grants a lock, or need outlive the manager.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, LeaseId};
use larkfs_host::Signal;
use larkfs_meta::{Lock, LockFamily, LockOwner};

use super::held::{Held, Owner};

/// A waiter that has gone without a word delays the next by this, and by twice what the last one took to come.
const OFFER_TIME_MIN: Duration = Duration::from_millis(50);
const OFFER_TIME_MAX: Duration = Duration::from_secs(1);
const OFFERS_MAX: usize = 64;
const GUARD_TIME_MIN: Duration = Duration::from_millis(200);
const GUARD_TIME_MAX: Duration = Duration::from_millis(3200);
const GUARDS_REST: Duration = Duration::from_secs(30);
/// After the end of a waiter's last call.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(1);
const MUSTER_INTERVAL_MIN: Duration = Duration::from_millis(200);
/// In one step. Those further back are looked at when they ask again.
const LOOKED_AT_MAX: usize = 4096;

/// A place in the line. Lower ones came earlier.
type Number = u64;
type Wish = (Owner, u64, u64, bool);

#[derive(Default)]
pub(super) struct Line {
    held: Held,
    holders: BTreeSet<Owner>,
    /// The held locks that have outlasted a guard.
    stubborn: Held,
    places: BTreeMap<Number, Place>,
    numbers: BTreeMap<Wish, Number>,
    last_number: Number,
    /// The places whose waiters are taken to be there. The others are passed over until they ask again.
    standing: BTreeSet<Number>,
    /// All that has been wished for lies within it.
    span: Range<u64>,
    /// Each with its end.
    offers: BTreeMap<Number, Instant>,
    guard: Option<Number>,
    guarded_since: Option<Instant>,
    guards_rest_until: Instant,
    /// The holders that waiters of other nodes have been found to wait for.
    awaited: BTreeSet<LeaseId>,
    has_news_of_awaited: bool,
    last_time_to_come: Duration,
    /// Whether an offer has run out, and no waiter has come since.
    is_deserted: bool,
    mustered_at: Option<Instant>,
    /// How many places and locks have been looked at, since that was last asked.
    work: usize,
}

struct Place {
    lease: LeaseId,
    lock: Lock,
    /// Ends its calls.
    called: Rc<Signal>,
    kept_until: Instant,
    offered_at: Option<Instant>,
    offers_missed: u32,
    guard_time: Duration,
}

fn wish(lease: LeaseId, lock: &Lock) -> Wish {
    ((lease, lock.owner), lock.range.start, lock.range.end, lock.exclusive)
}

impl Place {
    fn excludes(&self, lease: LeaseId, lock: &Lock) -> bool {
        (self.lease, self.lock.owner) != (lease, lock.owner) && self.lock.conflicts_with(lock)
    }
}

impl Line {
    /// For a call that waits until `until`. The result is notified when that call should end.
    pub fn join(&mut self, lease: LeaseId, lock: &Lock, now: Instant, until: Instant) -> Rc<Signal> {
        if self.places.is_empty() {
            self.span = lock.range.clone();
        }
        self.span = self.span.start.min(lock.range.start)..self.span.end.max(lock.range.end);
        self.last_number += 1;
        let number = *self.numbers.entry(wish(lease, lock)).or_insert(self.last_number);
        let place = self.places.entry(number).or_insert_with(|| Place {
            lease,
            lock: lock.clone(),
            called: Rc::default(),
            kept_until: now,
            offered_at: None,
            offers_missed: 0,
            guard_time: GUARD_TIME_MIN,
        });
        place.kept_until = place.kept_until.max(until + PLACE_KEPT_FOR);
        let called = place.called.clone();
        self.standing.insert(number);
        self.consider(number, now);
        called
    }

    /// Its place is kept for a moment, since a call that a signal has ended is often made again.
    pub fn leave(&mut self, lease: LeaseId, lock: &Lock, now: Instant) {
        let Some(&number) = self.numbers.get(&wish(lease, lock)) else { return };
        if self.stand_down(number) {
            self.serve(now);
        }
    }

    pub fn has_offer(&self, lease: LeaseId, lock: &Lock) -> bool {
        self.numbers.get(&wish(lease, lock)).is_some_and(|number| self.offers.contains_key(number))
    }

    /// Whether the bytes are being kept for somebody who came earlier.
    pub fn is_kept_from(&self, lease: LeaseId, lock: &Lock) -> bool {
        !self.has_offer(lease, lock)
            && (self.offers_against(lease, lock).next().is_some()
                || self.is_guarded_from(self.number_of(lease, lock), lease, lock))
    }

    /// When the offers end that a call which cannot stand in line should let pass. A node makes one change of a file's locks at
    /// a time, so one that has an offer itself must not be held up.
    pub fn end_of_offers_against(&self, lease: LeaseId, lock: &Lock) -> Option<Instant> {
        let has_own = self.offers.keys().any(|number| self.places[number].lease == lease);
        self.offers_against(lease, lock).max().filter(|_| !has_own)
    }

    /// A request for the lock has arrived.
    pub fn note_coming(&mut self, lease: LeaseId, lock: &Lock, now: Instant) {
        let place = self.numbers.get(&wish(lease, lock)).and_then(|number| self.places.get_mut(number));
        if let Some(offered_at) = place.and_then(|it| it.offered_at.take()) {
            (self.last_time_to_come, self.is_deserted) = (now - offered_at, false);
        }
    }

    /// For a lock that has been granted. [`Line::note_held`] must follow.
    pub fn remove(&mut self, lease: LeaseId, lock: &Lock) {
        if let Some(number) = self.numbers.remove(&wish(lease, lock)) {
            self.stand_down(number);
            self.places.remove(&number);
        }
    }

    pub fn note_held(&mut self, locks: Vec<(LeaseId, Lock)>, now: Instant) {
        self.held = Held::new(locks);
        self.holders = self.held.iter().map(|(lease, lock)| (*lease, lock.owner)).collect();
        self.stubborn = self.stubborn.still_in(&self.held);
        // Somebody who could not stand in line has come first.
        let (held, places) = (&self.held, &self.places);
        self.offers.retain(|number, _| held.in_the_way(places[number].lease, &places[number].lock).is_none());
        self.work += self.held.iter().len();
        self.serve(now);
    }

    /// When [`Line::note_time`] next has something to do.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.offers.values().copied().chain(self.end_of_guard()).min()
    }

    pub fn note_time(&mut self, now: Instant) {
        if self.next_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let missed = Vec::from_iter(self.offers.iter().filter(|it| *it.1 <= now).map(|it| *it.0));
        for number in &missed {
            self.stand_down(*number);
            self.places.entry(*number).and_modify(|it| it.offers_missed += 1);
        }
        if !missed.is_empty() && std::mem::replace(&mut self.is_deserted, true) {
            self.muster(now);
        }
        if let Some(guard) = self.guard.filter(|_| self.end_of_guard().is_some_and(|end| end <= now)) {
            if self.places[&guard].guard_time == GUARD_TIME_MAX {
                self.guards_rest_until = now + GUARDS_REST;
            }
            self.places.entry(guard).and_modify(|it| it.guard_time = GUARD_TIME_MAX.min(2 * it.guard_time));
            (self.stubborn, self.guarded_since) = (self.held.still_in(&self.held), None);
        }
        self.serve(now);
    }

    /// Forgets those who have stopped asking, or whose leases have ended. [`Line::note_held`] must follow.
    pub fn prune(&mut self, now: Instant, has_ended: impl Fn(LeaseId) -> bool) {
        self.work += self.places.len();
        let gone = self.places.values().filter(|it| it.kept_until <= now || has_ended(it.lease));
        for (lease, lock) in Vec::from_iter(gone.map(|it| (it.lease, it.lock.clone()))) {
            self.remove(lease, &lock);
        }
    }

    pub fn is_holder(&self, lease: LeaseId) -> bool {
        let first = LockOwner { family: LockFamily::Fcntl, id: 0 };
        self.holders.range((lease, first)..).next().is_some_and(|it| it.0 == lease)
    }

    /// The first offer, if no lock is held.
    pub fn heir(&self) -> Option<(LeaseId, Lock)> {
        let place = &self.places[self.offers.keys().next().filter(|_| self.holders.is_empty())?];
        Some((place.lease, place.lock.clone()))
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn awaited(&self) -> &BTreeSet<LeaseId> {
        &self.awaited
    }

    pub fn take_news_of_awaited(&mut self) -> bool {
        std::mem::take(&mut self.has_news_of_awaited)
    }

    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.work)
    }

    /// Goes down the line until nobody further back could have anything.
    fn serve(&mut self, now: Instant) {
        self.guard = None;
        self.has_news_of_awaited |= !std::mem::take(&mut self.awaited).is_empty();
        let is_all_held = self.held.iter().any(|(_, lock)| self.takes_all(lock));
        let mut last = 0;
        for _ in 0..LOOKED_AT_MAX {
            let Some(&number) = self.standing.range(last + 1..).next() else { break };
            self.consider(number, now);
            last = number;
            let claims = self.guard == Some(number) || self.offers.contains_key(&number);
            if is_all_held || claims && self.takes_all(&self.places[&number].lock) {
                break;
            }
        }
        // Holders pass both the guard and their own locks.
        let of_holder = |&it: &Owner| self.numbers.range((it, 0, 0, false)..=(it, u64::MAX, u64::MAX, true));
        let holders = self.holders.iter().flat_map(of_holder).map(|it| *it.1).take(LOOKED_AT_MAX);
        for number in BTreeSet::from_iter(holders.filter(|it| *it > last && self.standing.contains(it))) {
            self.consider(number, now);
        }
        self.guarded_since = self.guarded_since.filter(|_| self.guard.is_some());
    }

    fn takes_all(&self, lock: &Lock) -> bool {
        lock.exclusive && lock.range.start <= self.span.start && lock.range.end >= self.span.end
    }

    /// Makes the place an offer, or the guard, if it is due either.
    fn consider(&mut self, number: Number, now: Instant) {
        self.work += 1 + self.offers.len();
        let Place { lease, ref lock, .. } = self.places[&number];
        if self.offers.contains_key(&number) {
            return;
        }
        let holder = self.held.in_the_way(lease, lock);
        self.has_news_of_awaited |= holder.is_some_and(|it| it != lease && self.awaited.insert(it));
        let is_free = holder.is_none()
            && self.offers.len() < OFFERS_MAX
            && !self.offers.keys().any(|other| self.places[other].excludes(lease, lock))
            && !self.is_guarded_from(number, lease, lock);
        if is_free {
            self.offer(number, now);
        } else if self.guard.is_none_or(|guard| number < guard)
            && now >= self.guards_rest_until
            && self.stubborn.in_the_way(lease, lock).is_none()
        {
            self.guard = Some(number);
            self.guarded_since.get_or_insert(now);
        }
    }

    /// A machine that is slower than the rest gets longer each time, or it would always come too late.
    fn offer(&mut self, number: Number, now: Instant) {
        let Some(place) = self.places.get_mut(&number) else { return };
        let time = (OFFER_TIME_MIN + 2 * self.last_time_to_come) * (1 << place.offers_missed.min(5));
        self.offers.insert(number, now + time.min(OFFER_TIME_MAX));
        place.offered_at = Some(now);
        place.called.notify();
        // The line has moved, so the next guard has its full time.
        if self.standing.first() == Some(&number) {
            self.guarded_since = None;
        }
        self.guard.take_if(|guard| *guard == number);
    }

    /// Returns whether that may let somebody else on.
    fn stand_down(&mut self, number: Number) -> bool {
        self.standing.remove(&number);
        self.places[&number].called.notify();
        self.offers.remove(&number).is_some() | self.guard.take_if(|guard| *guard == number).is_some()
    }

    /// Many may have gone together, with a job or a machine. So all calls are ended, and those who are there ask again.
    fn muster(&mut self, now: Instant) {
        if self.mustered_at.is_none_or(|last| now - last >= MUSTER_INTERVAL_MIN) {
            (self.mustered_at, self.is_deserted) = (Some(now), false);
            self.work += self.standing.len();
            for number in Vec::from_iter(self.standing.iter().copied()) {
                if !self.offers.contains_key(&number) {
                    self.stand_down(number);
                }
            }
        }
    }

    fn end_of_guard(&self) -> Option<Instant> {
        Some(self.guarded_since? + self.places[&self.guard?].guard_time)
    }

    fn number_of(&self, lease: LeaseId, lock: &Lock) -> Number {
        self.numbers.get(&wish(lease, lock)).copied().unwrap_or(Number::MAX)
    }

    /// The ends of the offers to earlier places that exclude this lock.
    fn offers_against(&self, lease: LeaseId, lock: &Lock) -> impl Iterator<Item = Instant> {
        let earlier = self.offers.range(..self.number_of(lease, lock));
        earlier.filter(move |it| self.places[it.0].excludes(lease, lock)).map(|it| *it.1)
    }

    /// The guard may be waiting for a holder, so it keeps nothing from any.
    fn is_guarded_from(&self, number: Number, lease: LeaseId, lock: &Lock) -> bool {
        self.guard.is_some_and(|guard| guard < number && self.places[&guard].excludes(lease, lock))
            && !larkfs_base::planted("waiters-guard-nothing")
            && !self.holders.contains(&(lease, lock.owner))
    }
}

#[cfg(test)]
mod tests;
