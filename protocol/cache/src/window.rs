//! Which flights leave, and when.
//!
//! All that a reader has asked for may reach its switch port at once, and there it delays saves and
//! metadata too, which a switch cannot tell from reads. So only a few chunks are in the air, and the
//! rest wait here. They are spread over as many holders as are waited for, so that a holder which
//! is busy saving holds up one seat and not all.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use larkfs_base::{KIB, MIB, NodeId};
use larkfs_host::{Class, Signal};

use crate::flight::{Flight, Progress};

/// How far down the line a flight to an idle holder is looked for.
const LOOK_AHEAD_FLIGHTS: usize = 96;
/// A demanded chunk this small is a tile or a small file, and need not wait for bulk reads.
const SMALL_BYTES_MAX: usize = 68 * KIB;
const SMALL_EXCESS_BYTES_MAX: usize = MIB / 2;
/// One flight in this many is of the last class that waits, so that it does not starve.
const TURNS_PER_FAVOUR: u64 = 8;

#[derive(Clone)]
pub struct Window(Rc<Shared>);

#[derive(Default)]
struct Shared {
    line: RefCell<BTreeMap<Place, Waiter>>,
    limit_bytes: Cell<usize>,
    flying_bytes: Cell<usize>,
    /// Flights in the air, by the holder that they left for.
    flying: Tally,
    /// Late flights in the air, by the node that they wait for.
    late: Tally,
    turns: Cell<u64>,
    changed: Signal,
}

type Place = (Class, u64);

struct Waiter {
    flight: Weak<Flight>,
    holder: NodeId,
}

#[derive(Default)]
struct Tally(RefCell<BTreeMap<NodeId, usize>>);

impl Tally {
    fn of(&self, node: NodeId) -> usize {
        self.0.borrow().get(&node).copied().unwrap_or(0)
    }

    fn add(&self, node: NodeId) {
        *self.0.borrow_mut().entry(node).or_default() += 1;
    }

    fn remove(&self, node: NodeId) {
        match self.of(node) {
            0 | 1 => self.0.borrow_mut().remove(&node),
            count => self.0.borrow_mut().insert(node, count - 1),
        };
    }
}

impl Window {
    pub fn new(limit_bytes: usize) -> Window {
        Window(Rc::new(Shared { limit_bytes: Cell::new(limit_bytes), ..Shared::default() }))
    }

    pub fn set_limit(&self, limit_bytes: usize) {
        self.0.limit_bytes.set(limit_bytes);
    }

    pub fn enqueue(&self, flight: &Rc<Flight>, holder: NodeId) {
        let waiter = Waiter { flight: Rc::downgrade(flight), holder };
        self.0.line.borrow_mut().insert((flight.class.get(), flight.serial), waiter);
        self.0.changed.notify();
    }

    /// Moves a flight up to `class`, if that is more urgent than its own.
    pub fn hurry(&self, flight: &Rc<Flight>, class: Class) {
        if class < flight.class.get() {
            let waiter = self.0.line.borrow_mut().remove(&(flight.class.replace(class), flight.serial));
            if let Some(waiter) = waiter {
                self.enqueue(flight, waiter.holder);
            }
        }
    }

    /// Waits until a flight may leave.
    pub async fn next(&self) -> (Rc<Flight>, Seat) {
        let (flight, holder) = self.0.changed.wait_for(|| self.choose()).await;
        let bytes = flight.chunk.bytes();
        self.0.turns.update(|turns| turns + 1);
        self.0.flying_bytes.update(|flying| flying + bytes);
        self.0.flying.add(holder);
        let seat =
            Seat { window: self.clone(), holder, bytes, source: Cell::new(holder), late: Cell::new(None) };
        (flight, seat)
    }

    fn choose(&self) -> Option<(Rc<Flight>, NodeId)> {
        let (flying, limit) = (self.0.flying_bytes.get(), self.0.limit_bytes.get());
        if flying >= limit + SMALL_EXCESS_BYTES_MAX {
            return None;
        }
        let mut line = self.0.line.borrow_mut();
        let is_favour = self.0.turns.get().is_multiple_of(TURNS_PER_FAVOUR) && flying < limit;
        let favoured = line.range((Class::Background, 0)..).take(usize::from(is_favour));
        let (mut best, mut needless, mut looked_at) = (None, Vec::new(), 0);
        for (&place, waiter) in favoured.chain(line.iter()) {
            if looked_at == LOOK_AHEAD_FLIGHTS || flying >= limit && place.0 > Class::Read {
                break;
            }
            let Some(flight) = waiter.flight.upgrade().filter(|flight| !flight.is_over()) else {
                needless.push(place);
                continue;
            };
            if self.0.late.of(waiter.holder) > 0 {
                // Nobody waits for a laggard twice. The flight keeps its place in case parity fails.
                flight.advance(Progress::Late);
                continue;
            }
            looked_at += 1;
            let is_small = place.0 <= Class::Read && flight.chunk.bytes() <= SMALL_BYTES_MAX;
            let rivals = match place.0 {
                _ if is_small => 0,
                _ if flying >= limit => continue,
                Class::Background if is_favour => 0,
                Class::Background => usize::MAX,
                _ => self.0.flying.of(waiter.holder),
            };
            if best.as_ref().is_none_or(|&(fewest, _, _)| rivals < fewest) {
                best = Some((rivals, place, flight));
            }
            if rivals == 0 {
                break;
            }
        }
        needless.iter().for_each(|place| drop(line.remove(place)));
        let (_, place, flight) = best?;
        Some((flight, line.remove(&place)?.holder))
    }
}

/// A flight's part of the window, until this is dropped.
pub struct Seat {
    window: Window,
    holder: NodeId,
    bytes: usize,
    source: Cell<NodeId>,
    /// Whom it was waiting for when it became late.
    late: Cell<Option<NodeId>>,
}

impl Seat {
    /// Notes whom the flight now waits for.
    pub fn set_source(&self, source: NodeId) {
        self.source.set(source);
    }

    /// The flight is late: others may use its room.
    pub fn vacate(&self) {
        self.late.set(Some(self.source.get()));
        self.window.0.late.add(self.source.get());
        self.give_room_back();
    }

    fn give_room_back(&self) {
        self.window.0.flying_bytes.update(|flying| flying - self.bytes);
        self.window.0.flying.remove(self.holder);
        self.window.0.changed.notify();
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        match self.late.get() {
            Some(laggard) => {
                self.window.0.late.remove(laggard);
                self.window.0.changed.notify();
            }
            None => self.give_room_back(),
        }
    }
}
