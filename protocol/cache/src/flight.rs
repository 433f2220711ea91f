//! Chunks on their way here. All who miss the same blocks wait for the same flight.
//!
//! A flight only ever fetches the blocks that it names. Rebuilding from parity is a layer above, made
//! of flights, so two rebuilds can never wait for each other. A flight that nobody wants any more is
//! dropped if it has not left yet, and otherwise runs to its end.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};

use futures::future::select_all;
use larkfs_host::{Class, Signal};
use larkfs_stripe::Blocks;

use crate::Cache;
use crate::chunk::{Address, Chunk, covers};
use crate::memory::Found;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// Every node that could be its holder says that it lacks the fragment.
    Absent,
    /// A holder lacks it, and has a map of this version, which is newer than the one we went by.
    OldMap(u64),
    Damaged,
    Unreachable,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Somebody waits for it, and for little else: a tile, or a small file.
    Small,
    Bulk,
    Ahead,
    Background,
}

impl Urgency {
    pub fn class(self) -> Class {
        match self {
            Urgency::Small | Urgency::Bulk => Class::Read,
            Urgency::Ahead => Class::Prefetch,
            Urgency::Background => Class::Background,
        }
    }
}

#[derive(Clone)]
pub enum Progress {
    Coming,
    /// Its holder is busy, and would rather that the reader used parity. Nothing more happens to it
    /// until somebody [insists](Cache::insist).
    Declined,
    /// Still coming, but no longer worth waiting for if there is another way.
    Late,
    Landed(Blocks),
    Failed(Failure),
}

impl Progress {
    pub fn is_over(&self) -> bool {
        matches!(self, Progress::Landed(_) | Progress::Failed(_))
    }
}

pub struct Flight {
    pub chunk: Chunk,
    /// Rises from one flight to the next.
    pub serial: u64,
    /// Of the most urgent who waits for it.
    pub urgency: Cell<Urgency>,
    pub may_be_declined: Cell<bool>,
    /// It has had a seat in the window, at least once.
    pub has_left: Cell<bool>,
    /// False for a chunk that one peer alone has asked for, and that the kernel's page cache has. A second copy would
    /// push out something else, and filling memory costs more processor time than reading the chunk again.
    pub is_worth_keeping: Cell<bool>,
    progress: RefCell<Progress>,
    changed: Signal,
    table: Table,
}

/// The flights that are not over. No two overlap.
type Table = Rc<RefCell<BTreeMap<Address, Weak<Flight>>>>;

impl Flight {
    pub fn is_over(&self) -> bool {
        self.progress.borrow().is_over()
    }

    /// Does nothing once it is over.
    pub fn advance(&self, progress: Progress) {
        if self.is_over() || matches!((&*self.progress.borrow(), &progress), (Progress::Late, Progress::Late))
        {
            return;
        }
        if progress.is_over() {
            self.table.borrow_mut().remove(&self.chunk.start());
        }
        self.progress.replace(progress);
        self.changed.notify();
    }
}

impl Drop for Flight {
    fn drop(&mut self) {
        if !self.is_over() {
            self.table.borrow_mut().remove(&self.chunk.start());
        }
    }
}

#[derive(Default)]
pub struct Flights {
    table: Table,
    next_serial: Cell<u64>,
}

impl Flights {
    pub fn overlapping(&self, chunk: &Chunk) -> Vec<Rc<Flight>> {
        let table = self.table.borrow();
        let near = table.range(chunk.surroundings()).filter_map(|(_, flight)| flight.upgrade());
        near.filter(|flight| flight.chunk.blocks.end > chunk.blocks.start).collect()
    }

    fn begin(&self, chunk: Chunk, urgency: Urgency) -> Rc<Flight> {
        let flight = Rc::new(Flight {
            chunk,
            serial: self.next_serial.replace(self.next_serial.get() + 1),
            urgency: Cell::new(urgency),
            may_be_declined: Cell::new(true),
            has_left: Cell::new(false),
            is_worth_keeping: Cell::new(true),
            progress: RefCell::new(Progress::Coming),
            changed: Signal::default(),
            table: self.table.clone(),
        });
        self.table.borrow_mut().insert(flight.chunk.start(), Rc::downgrade(&flight));
        flight
    }
}

enum Part {
    Have(Blocks),
    Awaited(Rc<Flight>, Range<u32>),
    Unreachable,
}

/// One chunk, as it comes together from memory and from flights.
pub struct Gathering(Vec<Part>);

impl Gathering {
    /// One that has failed without asking anybody.
    pub fn unreachable() -> Gathering {
        Gathering(vec![Part::Unreachable])
    }

    /// That of its worst part.
    pub fn progress(&self) -> Progress {
        let parts = self.0.iter().map(|part| match part {
            Part::Have(blocks) => Progress::Landed(blocks.clone()),
            Part::Unreachable => Progress::Failed(Failure::Unreachable),
            Part::Awaited(flight, range) => match &*flight.progress.borrow() {
                Progress::Landed(blocks) => Progress::Landed(blocks.slice(range.clone())),
                other => other.clone(),
            },
        });
        let worst = parts.reduce(|all, next| match (all, next) {
            (Progress::Landed(all), Progress::Landed(next)) => Progress::Landed(all.joined(next)),
            (Progress::Failed(failure), _) | (_, Progress::Failed(failure)) => Progress::Failed(failure),
            (Progress::Declined, _) | (_, Progress::Declined) => Progress::Declined,
            (Progress::Late, _) | (_, Progress::Late) => Progress::Late,
            _ => Progress::Coming,
        });
        worst.unwrap_or(Progress::Failed(Failure::Absent))
    }

    pub async fn any_change(gatherings: &[Gathering]) {
        let parts = gatherings.iter().flat_map(|gathering| &gathering.0);
        let changes: Vec<_> = parts
            .filter_map(|part| match part {
                Part::Awaited(flight, _) if !flight.is_over() => Some(flight.changed.notified()),
                _ => None,
            })
            .collect();
        if !changes.is_empty() {
            select_all(changes).await;
        }
    }
}

impl Cache {
    /// Takes what is in memory, joins the flights that exist, and begins flights for the rest.
    pub(crate) fn gather(&self, chunk: &Chunk, urgency: Urgency) -> Gathering {
        self.gather_as(chunk, urgency, true)
    }

    fn gather_as(&self, chunk: &Chunk, urgency: Urgency, is_worth_keeping: bool) -> Gathering {
        let join = |flight: &Flight| {
            flight.is_worth_keeping.set(true);
            self.0.window.hurry(flight, urgency);
            true
        };
        let begin = |blocks| {
            let flight = self.0.flights.begin(chunk.with_blocks(blocks), urgency);
            flight.is_worth_keeping.set(is_worth_keeping);
            self.launch(&flight);
            Some(flight)
        };
        self.gather_with(chunk, join, begin).expect("nothing is refused")
    }

    /// `None` if `join` refuses a flight, or `begin` will not fill a gap.
    fn gather_with(
        &self,
        chunk: &Chunk,
        join: impl Fn(&Flight) -> bool,
        begin: impl Fn(Range<u32>) -> Option<Rc<Flight>>,
    ) -> Option<Gathering> {
        let mut parts = Vec::new();
        let begin = |blocks: Range<u32>| Some(Part::Awaited(begin(blocks.clone())?, blocks));
        let found = self.0.memory.borrow().find(chunk);
        for found in found {
            let mut gap = match found {
                Found::Have(blocks) => {
                    parts.push(Part::Have(blocks));
                    continue;
                }
                Found::Gap(gap) => gap,
            };
            for flight in self.0.flights.overlapping(&chunk.with_blocks(gap.clone())) {
                let shared = gap.start.max(flight.chunk.blocks.start)..gap.end.min(flight.chunk.blocks.end);
                if gap.start < shared.start {
                    parts.push(begin(gap.start..shared.start)?);
                }
                gap.start = shared.end;
                parts.push(join(&flight).then_some(Part::Awaited(flight, shared))?);
            }
            if !gap.is_empty() {
                parts.push(begin(gap)?);
            }
        }
        Some(Gathering(parts))
    }

    /// Gets `chunk` itself for a peer, however long that takes, and never by way of parity.
    pub(crate) async fn gather_whole(&self, chunk: &Chunk, urgency: Urgency) -> Result<Blocks, Failure> {
        let is_popular = self.0.referrals.borrow_mut().times_asked(chunk) > 1;
        let gathering = [self.gather_as(chunk, urgency, is_popular)];
        loop {
            match gathering[0].progress() {
                Progress::Landed(blocks) => return Ok(blocks),
                Progress::Failed(failure) => return Err(failure),
                Progress::Declined => self.insist(&gathering[0]),
                Progress::Coming | Progress::Late => Gathering::any_change(&gathering).await,
            }
        }
    }

    /// Waits for `chunk` if all of it is in memory or in flights that `may_wait_for` accepts.
    pub(crate) async fn copy_of(
        &self,
        chunk: &Chunk,
        may_wait_for: impl Fn(&Flight) -> bool,
    ) -> Option<Blocks> {
        let gathering = [self.gather_with(chunk, may_wait_for, |_| None)?];
        loop {
            match gathering[0].progress() {
                Progress::Landed(blocks) => return Some(blocks),
                Progress::Failed(_) => return None,
                _ => Gathering::any_change(&gathering).await,
            }
        }
    }

    /// Sends a gathering's declined flights again, this time to be served.
    pub(crate) fn insist(&self, gathering: &Gathering) {
        for part in &gathering.0 {
            if let Part::Awaited(flight, _) = part
                && matches!(*flight.progress.borrow(), Progress::Declined)
            {
                flight.may_be_declined.set(false);
                flight.advance(Progress::Coming);
                self.launch(flight);
            }
        }
    }

    /// Whether `chunk` is here or on its way, so that asking for it costs the link nothing.
    pub(crate) fn is_at_hand(&self, chunk: &Chunk) -> bool {
        !self.0.flights.overlapping(chunk).is_empty()
            || self.is_stored(chunk.fragment)
            || self.0.memory.borrow().has(chunk)
    }

    /// Takes in a verified chunk, wherever it came from, and ends the flights that it makes needless.
    pub(crate) fn land(&self, blocks: &Blocks) {
        let mut memory = self.0.memory.borrow_mut();
        memory.insert(blocks, self.host().now()).into_iter().for_each(|dropped| self.spill(dropped));
        self.host().meters().set("cache_used_bytes", memory.used_bytes() as u64);
        let chunk = Chunk::of(blocks);
        for flight in self.0.flights.overlapping(&chunk) {
            if covers(&chunk.blocks, &flight.chunk.blocks) {
                flight.advance(Progress::Landed(blocks.clone()));
            }
        }
    }
}
