//! What must come between the end of a holder's lease and the next write to its file.
//!
//! A lease that has ended without being given back is **lost**. Its holder's keeper may still be dropping the pages of slow
//! files, so their writers wait.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId, Level, NodeId};
use larkfs_host::Signal;
use larkfs_meta::{Redirect, Token};
use larkfs_shard::{Draft, Presence};

use crate::Manager;

/// No node can make a file's writers wait for longer than this after a lease has ended.
const SWEEP_TIME_MAX: Duration = Duration::from_secs(600);
/// Times are rounded up to this, so that a file's readers cost only so many entries in the log.
const SWEEP_TIME_STEP_MILLIS: u64 = 50;
/// Beyond this many, the writers of every slow file wait.
const HELD_FILES_MAX: usize = 100_000;

/// The holders whose leases have ended.
pub(crate) struct Absentees {
    /// Those that a recall has stopped waiting for, and that may still be on the roll.
    unstruck: RefCell<BTreeMap<NodeId, LeaseId>>,
    /// No lease on the roll has been lost later, in this term or an earlier one.
    last_loss: Cell<Loss>,
    /// The same for a lease of which it is not known what it held, as before the roll has been called.
    last_blind_loss: Cell<Loss>,
    /// The same for each file whose tokens a later one had. No other file's writers wait for those.
    held: RefCell<BTreeMap<Ino, Instant>>,
    /// Of the sweep times that this manager has met.
    longest_time: Cell<Duration>,
    changed: Signal,
}

#[derive(Clone, Copy, PartialEq)]
struct Loss {
    known_at: Instant,
    /// How long ago it had happened by then, at least. `None` for one of an earlier term, until the shard has been read.
    age: Option<Duration>,
}

impl Loss {
    fn at(known_at: Instant) -> Loss {
        Loss { known_at, age: Some(Duration::ZERO) }
    }

    fn end_of_sweep(self, time: Duration) -> Instant {
        self.known_at + time.saturating_sub(self.age.unwrap_or_default())
    }
}

impl Absentees {
    pub fn new(now: Instant) -> Absentees {
        let (unstruck, held, longest_time, changed) = Default::default();
        let last_loss = Cell::new(Loss { known_at: now, age: None });
        Absentees { unstruck, last_blind_loss: last_loss.clone(), last_loss, held, longest_time, changed }
    }

    /// Takes the earlier managers' word that they have lost no lease for `quiet_time`.
    pub fn inherit(&self, quiet_time: Duration) {
        for loss in [&self.last_loss, &self.last_blind_loss] {
            loss.update(|loss| Loss { age: loss.age.or(Some(quiet_time)), ..loss });
        }
        self.note_sweep_time(quiet_time);
    }

    pub fn note_struck_off(&self, lease: LeaseId) {
        self.unstruck.borrow_mut().extract_if(lease.node..=lease.node, |_, it| *it <= lease).for_each(drop);
    }

    fn note_loss(&self, now: Instant, is_blind: bool) {
        if now - self.last_loss.replace(Loss::at(now)).known_at >= SWEEP_TIME_MAX {
            self.held.take();
        }
        if is_blind {
            self.last_blind_loss.set(Loss::at(now));
        }
        self.changed.notify();
    }

    /// For tokens of a lost lease, as they leave the table.
    pub fn note_held(&self, files: impl IntoIterator<Item = Ino>) {
        let (loss, mut held) = (self.last_loss.get(), self.held.borrow_mut());
        held.extend(files.into_iter().map(|ino| (ino, loss.known_at)));
        if held.len() > HELD_FILES_MAX {
            held.clear();
            self.last_blind_loss.set(loss);
        }
    }

    fn note_sweep_time(&self, time: Duration) {
        if time > self.longest_time.get() {
            self.longest_time.set(time);
            self.changed.notify();
        }
    }

    fn end_of_sweeps(&self, ino: Ino, time: Duration) -> Instant {
        self.note_sweep_time(time);
        let own = self.held.borrow().get(&ino).map(|&lost_at| lost_at + time);
        self.last_blind_loss.get().end_of_sweep(time).max(own.unwrap_or_default())
    }
}

/// Whether its holder may have the file open, and so pages of it.
pub(crate) fn may_cover_pages(token: &Token) -> bool {
    matches!(token, Token::Inode(_) | Token::Map(_) | Token::Gate(_) | Token::Size(_))
        || token.write_mode().is_some()
}

impl Manager {
    /// A recall has stopped waiting for this holder, whose tokens are still in the table.
    pub(crate) fn note_expired(&self, lease: LeaseId, recalled: &[Token]) {
        let mut unstruck = self.absentees.unstruck.borrow_mut();
        unstruck.entry(lease.node).and_modify(|it| *it = lease.max(*it)).or_insert(lease);
        if self.note_if_lost(lease) {
            self.absentees.note_held(recalled.iter().filter(|it| may_cover_pages(it)).map(Token::ino));
        }
    }

    /// Comes before the draft takes the node's lease off the roll, because `ended` has ended or a later one has begun.
    pub(crate) fn draft_end_of(&self, draft: &mut Draft<'_>, ended: LeaseId) {
        let on_roll = draft.state().enrolment(ended.node).filter(|it| it.presence == Presence::OnRoll);
        if on_roll.is_some_and(|it| it.lease <= ended && self.note_if_lost(it.lease)) {
            draft.set_quiet_time(Duration::ZERO);
        }
    }

    /// For a lease that has ended.
    pub(crate) fn is_lost(&self, lease: LeaseId) -> bool {
        !self.view.map().was_given_back(lease)
    }

    fn note_if_lost(&self, lease: LeaseId) -> bool {
        let is_lost = self.is_lost(lease);
        if is_lost {
            self.absentees.note_loss(self.host().now(), !self.roll_called.get());
        }
        is_lost
    }

    /// Afterwards no manager accepts a change that an absentee has on its way, and its marks count as losses.
    pub(crate) async fn strike_off_absentees(&self) -> Result<(), Redirect> {
        let unstruck = self.absentees.unstruck.borrow().values().copied().collect();
        self.strike_off(unstruck).await
    }

    /// The roll must have been called.
    pub(crate) async fn end_of_sweeps(&self, ino: Ino) -> Option<Instant> {
        let time = self.tip(|state| state.sweep_time(ino)).await;
        if time.is_zero() {
            return None;
        }
        // The tokens of a lease that has been struck off leave the table only in steps.
        let holders = self.tokens.borrow().holders(&[Token::Inode(ino), Token::Map(ino), Token::Size(ino)]);
        let has_lost_holder = holders.keys().any(|&it| self.view.has_expired(it) && self.is_lost(it));
        self.absentees.note_held(has_lost_holder.then_some(ino));
        Some(self.absentees.end_of_sweeps(ino, time)).filter(|&end| end > self.host().now())
    }

    /// Returns whether there were any.
    pub(crate) async fn await_sweeps(&self, ino: Ino) -> bool {
        let Some(end) = self.end_of_sweeps(ino).await else { return false };
        self.host().meters().add("manager_sweeps_awaited", 1);
        self.host().sleep_until(end).await;
        true
    }

    pub(crate) async fn note_slow(&self, ino: Ino, time: Duration) -> Result<(), Redirect> {
        let millis = time.min(SWEEP_TIME_MAX).as_micros().div_ceil(1000) as u64;
        let time = Duration::from_millis(millis.next_multiple_of(SWEEP_TIME_STEP_MILLIS));
        self.absentees.note_sweep_time(time);
        if self.applied(|state| state.sweep_time(ino)).await >= time {
            return Ok(());
        }
        self.record(|draft| draft.raise_sweep_time(ino, time)).await
    }

    /// Records it whenever all sweeps have ended, or each move of the shard would have writers wait anew.
    pub(crate) async fn record_quiet_times(self: Rc<Self>) -> Result<(), Redirect> {
        let present = || (self.absentees.last_loss.get(), self.absentees.longest_time.get());
        self.view.map_changed().wait_until(|| self.view.map().allows(Level(8))).await;
        loop {
            let (loss, time) = present();
            if self.tip(|state| state.quiet_time()).await < time {
                self.host().sleep_until(loss.end_of_sweep(time)).await;
                let note = |draft: &mut Draft<'_>| (present().0 == loss).then(|| draft.set_quiet_time(time));
                self.record(note).await?;
            }
            self.absentees.changed.wait_until(|| present() != (loss, time)).await;
        }
    }
}
