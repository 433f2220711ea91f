//! Holding a directory's changes back for a moment, so that machines which browse it need no tokens.
//!
//! Where many machines keep changing names, a token on the directory lasts a few milliseconds, and one on a file makes its
//! removal wait for the slowest holder. But with none, each `stat` of a listing takes three round trips. So a browser asks
//! for a [glance](larkfs_meta::Query::Glance): the names and attributes of one instant, which stay true through a **lull**. That
//! ends by the clock, so no change waits for a browser, however slow it is.
//!
//! All browsers of a directory share one lull. Once it has held a change up, the next waits for the writers' turn to end.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Ino, Instant, NodeId};
use larkfs_host::{Host, Signal};
use larkfs_meta::{Attr, Entry, Fact, Kind, LULL_MAX, Name, Token};

use crate::Manager;

/// A lull begins once the changes that are in the log have been applied. Later ones wait no longer than this for that.
const QUIETING_TIME_MAX: Duration = Duration::from_millis(200);
/// The writers' turn is so many times as long as they have waited.
const TURN_FACTOR: u32 = 2;
/// A change that concerns several directories could meet one lull after another. After this long, none begins before it.
const HOLD_MAX: Duration = Duration::from_millis(500);
/// For so long, a new manager takes a directory for hot if it has changed that lately.
const YOUNG_TERM_TIME: Duration = Duration::from_secs(5);
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// For one shard. Further glances come with no lull.
const FILES_MAX: usize = 1 << 17;
/// A directory is judged by so many of its first names.
const SAMPLE_NAMES: usize = 32;
/// With fewer files among them, it is small, or a glance would leave most of it out.
const SAMPLE_FILES_MIN: usize = 24;

#[derive(Default)]
pub(crate) struct Lulls {
    term_began: Instant,
    directories: RefCell<BTreeMap<Ino, Lull>>,
    /// Until when each must not change, and the directory whose lull that is.
    files: RefCell<BTreeMap<Ino, (Instant, Ino)>>,
    overdue_changes: Cell<usize>,
    next_sweep: Cell<Instant>,
    quieted: Signal,
}

#[derive(Default)]
struct Lull {
    /// A browser may rely on it until then.
    ends: Instant,
    /// How many glances wait for the directory to become quiet, and when the last gives up.
    quieting: (usize, Instant),
    /// When it first held a change up.
    felt_since: Option<Instant>,
}

impl Lull {
    fn holds_until(&self) -> Instant {
        if self.quieting.0 > 0 { self.ends.max(self.quieting.1) } else { self.ends }
    }

    fn turn_ends(&self) -> Instant {
        let end = self.holds_until();
        self.felt_since.map_or(end, |since| end + (end - since) * TURN_FACTOR)
    }

    /// How much of the `wanted` time a glance can have now, or else when to ask again.
    fn admit(&mut self, wanted: Duration, now: Instant) -> Result<Duration, Instant> {
        if now >= self.turn_ends() {
            self.felt_since = None;
        }
        let left = self.felt_since.map_or(LULL_MAX, |since| self.ends.max(since + LULL_MAX) - now);
        let is_open = self.felt_since.is_none() || now < self.holds_until();
        match is_open && left >= wanted / 2 {
            true => Ok(wanted.min(left)),
            false if now < self.holds_until() => Err(self.holds_until()),
            false => Err(self.turn_ends()),
        }
    }
}

/// Holds a directory's changes back while a glance is being read.
pub(crate) struct Quieting<'a> {
    lulls: &'a Lulls,
    host: &'a Host,
    dir: Ino,
    span: Duration,
}

impl Drop for Quieting<'_> {
    fn drop(&mut self) {
        self.lulls.with(self.dir, |lull| {
            lull.ends = lull.ends.max(self.host.now().min(lull.quieting.1));
            lull.quieting.0 -= 1;
        });
        self.lulls.quieted.notify();
    }
}

impl Lulls {
    pub fn new(term_began: Instant) -> Lulls {
        Lulls { term_began, ..Lulls::default() }
    }

    fn with<T>(&self, dir: Ino, look: impl FnOnce(&mut Lull) -> T) -> T {
        look(self.directories.borrow_mut().entry(dir).or_default())
    }

    /// Whether a change that makes these tokens false must [wait](Self::outwait).
    pub fn hold_up(&self, falsified: &BTreeSet<Token>, now: Instant) -> bool {
        self.note_hindrances(falsified, now).is_some()
    }

    /// Returns when the last of them ends.
    fn note_hindrances(&self, falsified: &BTreeSet<Token>, now: Instant) -> Option<Instant> {
        let (mut directories, files) = (self.directories.borrow_mut(), self.files.borrow());
        let hindrance = |ino: Ino| {
            let own = || Some((directories.get(&ino)?.holds_until(), ino));
            let (until, dir) = files.get(&ino).copied().or_else(own).filter(|&(until, _)| now < until)?;
            directories.entry(dir).and_modify(|lull| _ = lull.felt_since.get_or_insert(now));
            Some(until)
        };
        falsified.iter().map(Token::ino).filter_map(hindrance).max()
    }

    pub async fn outwait(&self, host: &Host, falsified: &BTreeSet<Token>) {
        host.meters().add("manager_changes_lulled", 1);
        let passed = async || {
            while let Some(until) = self.note_hindrances(falsified, host.now()) {
                let _or_look_again = host.until(until, self.quieted.notified()).await;
            }
        };
        if host.timeout(HOLD_MAX, passed()).await.is_err() {
            self.overdue_changes.update(|count| count + 1);
            scopeguard::defer!(self.overdue_changes.update(|count| count - 1));
            passed().await
        }
    }

    /// Waits for the browsers' turn. `None` if there can be no lull at present.
    async fn begin<'a>(&'a self, host: &'a Host, dir: Ino, wanted: Duration) -> Option<Quieting<'a>> {
        loop {
            let now = host.now();
            self.sweep(now);
            if self.overdue_changes.get() > 0 || self.files.borrow().len() >= FILES_MAX {
                return None;
            }
            match self.with(dir, |lull| lull.admit(wanted.min(LULL_MAX), now)) {
                Ok(span) => {
                    self.with(dir, |lull| lull.quieting = (lull.quieting.0 + 1, now + QUIETING_TIME_MAX));
                    return Some(Quieting { lulls: self, host, dir, span });
                }
                Err(then) => host.sleep_until(then).await,
            }
        }
    }

    fn sweep(&self, now: Instant) {
        if now >= self.next_sweep.get() {
            self.next_sweep.set(now + SWEEP_PERIOD);
            self.directories.borrow_mut().retain(|_, lull| lull.quieting.0 > 0 || now < lull.turn_ends());
            self.files.borrow_mut().retain(|_, (until, _)| now < *until);
        }
    }
}

impl Manager {
    /// Whether a node that lists the directory is to go by glances. This node's own questions cost no round trip.
    pub(crate) async fn calls_for_glances(&self, dir: Ino, node: NodeId) -> bool {
        let is_file =
            |(_, entry): &&(Name, Entry)| entry.kind != Kind::Directory && entry.ino.shard() == self.shard;
        let has_files = |sample: Vec<_>| sample.iter().filter(is_file).count() >= SAMPLE_FILES_MIN;
        if node == self.view.me() {
            return false;
        }
        // A busy shard often changes managers, and the new one may not have been able to change anything yet.
        let is_fresh = |attr: Attr| self.host().wall_clock().since(attr.mtime) < YOUNG_TERM_TIME;
        let is_hot = self.tokens.borrow().busy_directories.is_hot_for(dir, node, self.host().now())
            || self.host().now() < self.lulls.term_began + YOUNG_TERM_TIME
                && self.applied(|state| state.attr(dir)).await.is_ok_and(is_fresh);
        is_hot && self.applied(|state| state.entries(dir, None, SAMPLE_NAMES)).await.is_ok_and(has_files)
    }

    /// Before a glance is read. A successor need not wait for this node (see `residents`), so that gets no lull.
    pub(crate) async fn quieten(&self, dir: Ino, node: NodeId, wanted: Duration) -> Option<Quieting<'_>> {
        let quieting = match wanted.is_zero() || node == self.view.me() {
            true => None,
            false => self.lulls.begin(self.host(), dir, wanted).await,
        };
        self.await_certainty(Token::Listing(dir)).await;
        quieting
    }

    /// Keeps the facts of a glance true, and returns for how long. No `await` may come between reading them and this.
    pub(crate) fn begin_lull(&self, quieting: Quieting<'_>, node: NodeId, facts: &[Fact]) -> Duration {
        let Quieting { dir, span, .. } = quieting;
        if [Token::Listing(dir), Token::Inode(dir)].iter().any(|token| self.is_in_doubt(token)) {
            return Duration::ZERO;
        }
        self.host().meters().add("manager_lulls", 1);
        let (ends, last_look) = (self.host().now() + span, self.host().wall_clock().later_by(span));
        self.lulls.with(dir, |lull| lull.ends = lull.ends.max(ends));
        let mut files = self.lulls.files.borrow_mut();
        for fact in facts {
            if let Fact::Inode(view) = fact
                && view.attr.ino != dir
                && !larkfs_base::planted("lulls-spare-files")
            {
                let held = files.entry(view.attr.ino).or_default();
                *held = (ends, dir).max(*held);
                self.uses.note_look(view.attr.ino, node, last_look);
            }
        }
        span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn browsers_share_a_lull_and_then_leave_the_writers_their_turn() {
        let (start, wanted) = (Instant(1), LULL_MAX / 2);
        let mut lull = Lull { ends: start + wanted, felt_since: Some(start), ..Lull::default() };
        assert_eq!(lull.admit(wanted, start + wanted / 2), Ok(wanted));
        lull.ends = start + LULL_MAX;
        assert_eq!(lull.admit(wanted, start + LULL_MAX * 3 / 4), Ok(wanted / 2));
        assert_eq!(lull.admit(wanted, start + LULL_MAX * 9 / 10), Err(lull.ends));
        let turn_ends = lull.ends + LULL_MAX * TURN_FACTOR;
        assert_eq!(lull.admit(wanted, lull.ends), Err(turn_ends));
        assert_eq!(lull.admit(wanted, turn_ends), Ok(wanted));
    }
}
