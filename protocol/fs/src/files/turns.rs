//! How long this node keeps a file from others, so that a save is not cut into slices.
//!
//! Each handover costs the writer a commit and a round of recalls, and gives readers a half-written file. So a writer that is
//! at work has a **turn**: it keeps its token from readers until its program saves or rests, or they have waited too long.
//! They then have a **share**, in which they keep the file from writers. Both only delay the answer to a recall.
//! See journal/turns-at-a-file.md.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::{Instant, lease_times};
use larkfs_meta::Term;

use super::edit::Edit;
use crate::Place;

/// A program stays at work while it moves 1 MB or makes 1,000 calls a second. A log that trickles does not.
const CREDIT_PER_BYTE: Duration = Duration::from_micros(1);
const CREDIT_PER_CALL_MIN: Duration = Duration::from_millis(1);
/// A save that will soon end may be so many times slower.
const SLOWNESS_OF_SAVE_MAX: u32 = 8;
/// Shorter writes at a file's end are taken for the lines of a log, however fast they come, except in a save that will soon end.
const LINE_BYTES_MAX: u64 = 512;
/// The more a token has cost, the longer a rest it is worth sitting out to keep it.
const CREDIT_PER_WAIT: u32 = 2;
/// A thread on an overloaded machine can lack a core for a good part of this. One that has stopped holds nobody up for longer.
const REST_MAX: Duration = Duration::from_millis(500);
const TURN_MAX: Duration = Duration::from_secs(1);
/// A save that may be endless, and has been cut, keeps readers only for so many times as long as they kept it.
const TURN_PER_WAIT: u32 = 3;
/// For a save that will soon end. Readers wait for a lease too if its writer dies, and no call may wait for five seconds.
const LONG_TURN_MAX: Duration = Duration::from_millis(4750).saturating_sub(lease_times::ENDED_AFTER_DEATH);
/// Readers that have sat out a turn and then a manager's death may still be waiting for so long after its beginning.
const FAILOVER_AFTER_TURN_MAX: Duration = Duration::from_secs(6);
/// A reader may be a writer that reads first, and would get one change in for each turn. So after another writer there are none.
const RIVALRY_TIME: Duration = Duration::from_secs(2);
/// A save may be endless once it has taken so long, or has written so many times the size of what it replaces.
const SAVE_TIME_MAX: Duration = Duration::from_secs(10);
const SAVE_GROWTH_MAX: u64 = 2;
/// Readers keep the file for this part of their wait.
const SHARE_DIVISOR: u32 = 4;
const SHARE_MAX: Duration = Duration::from_millis(250);
const READERS_REST_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Turns {
    save: Cell<Option<Save>>,
    /// Tells a save from the next.
    saves_ended: Cell<u64>,
    /// The file's size before it was emptied, until the next write. A shell closes a descriptor in between.
    emptied_bytes: Cell<u64>,
    /// When the last turn began, and under which manager.
    last_turn: Cell<Option<(Instant, Term)>>,
    rivalry_ends_at: Cell<Instant>,
    share: Cell<Share>,
}

/// A program's writes, from its first until it has them saved.
#[derive(Clone, Copy)]
struct Save {
    began: Instant,
    replaced_bytes: u64,
    written_bytes: u64,
    /// Without a further write, it counts as resting from then on.
    rests_at: Instant,
    /// How long it last waited to get its token back.
    cost_of_cut: Option<Duration>,
}

#[derive(Clone, Copy, Default)]
struct Share {
    ends_at: Instant,
    /// As for a save.
    rests_at: Instant,
    fills: usize,
}

/// Readers' wait for the save that was under way when they came.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    saves_ended: u64,
    began: Instant,
}

impl Turns {
    /// For an edit that is buffered, in a file of `size` bytes.
    pub fn note_edit(&self, edit: &Edit, size: u64, now: Instant) {
        let replaced = match *edit {
            // Each record of a log is whole by itself.
            Edit::Put(Place::End, _) => return self.end_save(),
            Edit::Put(Place::At(offset), _) if offset < size => size,
            _ => 0,
        };
        if self.save.get().is_none_or(|save| save.written_bytes == 0) {
            // It may lose its core before it has earned anything.
            let bytes = replaced.max(self.emptied_bytes.take());
            self.credit(credit_for(bytes), now, |save| save.replaced_bytes = bytes);
        }
        let bytes = edit.bytes() as u64;
        let will_end = self.save.get().is_some_and(|it| it.will_end(now));
        let is_line = bytes < LINE_BYTES_MAX && replaced == 0 && !will_end;
        let slowness = if will_end { SLOWNESS_OF_SAVE_MAX } else { 1 };
        let credit =
            if is_line { Duration::ZERO } else { (credit_for(bytes) * slowness).max(CREDIT_PER_CALL_MIN) };
        self.credit(credit, now, |save| save.written_bytes += bytes);
    }

    /// A program has emptied a file of so many bytes, and is about to write it anew.
    pub fn note_emptying(&self, bytes: u64, now: Instant) {
        self.end_save();
        self.emptied_bytes.set(bytes);
        self.credit(credit_for(bytes), now, |_| {});
    }

    /// The Write token has come, for which a program has waited.
    pub fn note_writers_wait(&self, wait: Duration, now: Instant) {
        let note_cut = |save: &mut Save| save.cost_of_cut = Some(wait).filter(|_| save.written_bytes > 0);
        self.credit(wait * CREDIT_PER_WAIT, now, note_cut);
    }

    fn credit(&self, credit: Duration, now: Instant, change: impl FnOnce(&mut Save)) {
        let new = Save { began: now, replaced_bytes: 0, written_bytes: 0, rests_at: now, cost_of_cut: None };
        let mut save = self.save.get().unwrap_or(new);
        save.rests_at = (save.rests_at.max(now) + credit).min(now + REST_MAX);
        change(&mut save);
        self.save.set(Some(save));
    }

    /// A program wants its writes saved, as at a `close` or an unlock. Whoever comes next must not wait for it.
    pub fn end_save(&self) {
        self.save.take();
        self.saves_ended.update(|count| count + 1);
    }

    fn is_saving(&self, now: Instant) -> bool {
        self.save.get().is_some_and(|save| save.rests_at > now)
    }

    /// Another writer wants this node's token.
    pub fn note_rival(&self, now: Instant) {
        self.rivalry_ends_at.set(now + RIVALRY_TIME);
    }

    /// `None` beside a rival, or if a new manager may be asking for the readers of an earlier turn.
    pub fn begin_turn(&self, term: Term, now: Instant) -> Option<Turn<'_>> {
        let is_repeated =
            self.last_turn.get().is_some_and(|(at, its)| its != term && now - at < FAILOVER_AFTER_TURN_MAX);
        if is_repeated || now < self.rivalry_ends_at.get() {
            return None;
        }
        self.last_turn.update(|last| self.is_saving(now).then_some((now, term)).or(last));
        Some(Turn { turns: self, saves_ended: self.saves_ended.get(), began: now })
    }

    /// The Map token has come.
    pub fn note_readers_wait(&self, wait: Duration, now: Instant) {
        let ends_at = now + SHARE_MAX.min(wait / SHARE_DIVISOR);
        self.share.update(|share| Share { ends_at, rests_at: now + READERS_REST_MAX, ..share });
    }

    pub fn begin_fill(&self) {
        self.share.update(|share| Share { fills: share.fills + 1, ..share });
    }

    pub fn end_fill(&self, now: Instant) {
        self.share.update(|it| Share { fills: it.fills - 1, rests_at: now + READERS_REST_MAX, ..it });
    }

    /// When the readers' share ends, or may have. It is to be asked again then.
    pub fn end_of_share(&self, now: Instant) -> Instant {
        let Share { ends_at, rests_at, fills } = self.share.get();
        ends_at.min(if fills > 0 { now + READERS_REST_MAX } else { rests_at })
    }
}

impl Save {
    fn will_end(&self, now: Instant) -> bool {
        self.written_bytes < self.replaced_bytes.saturating_mul(SAVE_GROWTH_MAX)
            && now - self.began < SAVE_TIME_MAX
    }
}

impl Turn<'_> {
    /// When it ends, unless the program writes more by then.
    pub fn end(&self) -> Instant {
        let save = self.turns.save.get().filter(|_| self.turns.saves_ended.get() == self.saves_ended);
        let Some(save) = save else { return self.began };
        let longest = match save.will_end(self.began) {
            true => LONG_TURN_MAX,
            false => save.cost_of_cut.map_or(TURN_MAX, |cost| TURN_MAX.min(cost * TURN_PER_WAIT)),
        };
        save.rests_at.min(self.began + longest)
    }
}

fn credit_for(bytes: u64) -> Duration {
    CREDIT_PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX)
}
