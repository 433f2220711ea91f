//! Keeping a shard from using an inode's number twice, although it may have gone back in time.
//!
//! Another shard may be later, and name an inode that this one has forgotten. So the map has an [`Allotment`], beyond which
//! nothing is numbered, and a shard that may have forgotten anything goes on above it. See journal/inode-numbers.md.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Level;
use larkfs_host::Signal;
use larkfs_map::{Allotment, Petition};
use larkfs_meta::{Generation, Redirect};
use larkfs_replica::is_leap_between;
use larkfs_shard::{Effects, serials_per_allotment, skip_serials};
use rand::Rng;

use crate::Manager;

const PETITION_PAUSE: Duration = Duration::from_millis(100);
/// It outlasts an election of the council.
const ALLOTMENT_WAIT_MAX: Duration = Duration::from_secs(5);

/// The highest serial that a term has given out or wanted.
#[derive(Default)]
pub(crate) struct LastSerial {
    serial: Cell<u64>,
    risen: Signal,
}

impl LastSerial {
    pub fn note(&self, effects: &Effects) {
        if let Some(born) = effects.born {
            self.raise_to(born.serial());
        }
    }

    fn raise_to(&self, serial: u64) {
        self.serial.update(|last| last.max(serial));
        self.risen.notify();
    }
}

impl Manager {
    fn allotment(&self) -> Option<Allotment> {
        self.view.map().allotments.get(&self.shard).copied()
    }

    pub(crate) fn generation(&self) -> Generation {
        match self.view.map().allows(Level(8)) {
            true => Generation::of_term(self.term().0),
            false => Generation::default(),
        }
    }

    /// Before the term's first change. Only a shard that may have forgotten something waits for the council.
    pub(crate) async fn skip_forgotten_serials(&self, is_in_doubt: bool) -> Result<(), Redirect> {
        let (next, term) = (self.applied(|state| state.next_ino()).await.serial(), self.term().0);
        let draw = || self.host().random(|random| random.random());
        while self.view.map().allows(Level(8)) {
            let known = self.allotment();
            let Allotment { from, until, term: allotted_in } = known.unwrap_or_default();
            if next >= from && !is_leap_between(allotted_in, term) {
                break;
            }
            // The draw parts two futures whose councils have gone back too.
            let from = skip_serials(next.max(until), draw());
            if self.allot(known, Allotment { from, until: from + serials_per_allotment(from), term }).await {
                return self.record(|draft| draft.go_on_from_serial(from)).await;
            }
        }
        // The shard's elections may be from before they leapt.
        if self.allotment().is_none() && is_in_doubt {
            let extra = draw();
            self.record(|draft| draft.skip_inode_numbers(extra)).await?;
        }
        Ok(())
    }

    /// A manager whose map was too old to have the shard's allotment may have skipped past its end.
    pub(crate) async fn await_serial(&self, serial: u64) {
        self.last_born.raise_to(serial);
        let is_allotted = || self.allotment().is_none_or(|it| serial < it.until);
        let allotted = self.view.map_changed().wait_until(is_allotted);
        let _or_it_is_refused = self.host().timeout(ALLOTMENT_WAIT_MAX, allotted).await;
    }

    /// Asks for more once half have been used. A shard that has none has as many as its first skip would pass over.
    pub(crate) async fn keep_serials_allotted(self: Rc<Self>) {
        let last = &self.last_born;
        loop {
            let is_short = || {
                let until = self.allotment().map_or(serials_per_allotment(0), |it| it.until);
                last.serial.get() + serials_per_allotment(until) / 2 >= until
                    && self.view.map().allows(Level(8))
            };
            last.risen.wait_until(is_short).await;
            let (known, serial) = (self.allotment(), last.serial.get());
            let Allotment { from, until, .. } = known.unwrap_or_default();
            let until = until.max(serial) + serials_per_allotment(serial);
            self.allot(known, Allotment { from, until, term: self.term().0 }).await;
        }
    }

    /// Returns once this node's map no longer has the `known` one, and whether it has the `wanted` one.
    async fn allot(&self, known: Option<Allotment>, wanted: Allotment) -> bool {
        while self.allotment() == known {
            let _as_the_map_will_show =
                self.view.petition(&Petition::Allot { shard: self.shard, known, wanted }).await;
            let changed = self.view.fetch_map_until(|map| map.allotments.get(&self.shard).copied() != known);
            let _or_ask_again = self.host().timeout(PETITION_PAUSE, changed).await;
        }
        self.allotment() == Some(wanted)
    }
}
