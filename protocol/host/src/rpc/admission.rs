//! Bounding the memory that requests take, without letting some shut out the others.
//!
//! A request is worked on once it has passed three gates: its sender's, its subject's and its kind's. A gate shuts when those
//! who have passed it hold more than is left for everybody else. So a lone flood can use half of the memory, and yet a
//! newcomer always finds room, as does a kind of request that the others are waiting for.
//!
//! A request that waits at a gate takes far less than one that is worked on, and has a seat. Seats are shared out in the same
//! way. With none, it is refused, and waits in its sender's [window](super::window). See journal/a-managers-bounds.md.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::{Instant, MIB};

use super::{Method, Refusal};
use crate::Host;

const WORK_BYTES_MAX: usize = 48 * MIB;
const SEATS_BYTES_MAX: usize = 16 * MIB;
/// Longer than a request waits for a node that has died.
const STANDSTILL_TIME: Duration = Duration::from_secs(3);
const RELIEF_INTERVAL: Duration = Duration::from_millis(50);

/// What a request needs while it is worked on.
#[derive(Debug, Clone, Copy)]
pub struct Claim {
    /// Requests of one method are of one kind, unless this differs. None should wait for another of its own kind that came later.
    pub kind: u8,
    /// What a crowd may gather at, such as a file.
    pub subject: u64,
    pub bytes: usize,
}

type Kind = (Method, u8);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Gate {
    Kind(Kind),
    Subject(Kind, u64),
    /// With `None` it is always open.
    Sender(Kind, Option<SocketAddr>),
}

/// How one bound is shared out.
struct Shares {
    bytes_max: usize,
    /// By all that have passed the gates of their kinds.
    in_use: usize,
    held: BTreeMap<Gate, usize>,
}

impl Shares {
    fn new(bytes_max: usize) -> Shares {
        Shares { bytes_max, in_use: 0, held: BTreeMap::new() }
    }

    fn held(&self, gate: Gate) -> usize {
        self.held.get(&gate).copied().unwrap_or(0)
    }

    /// A kind may have twice what is free, and a sender or a subject as much as its kind could still get. One request may
    /// always pass, however large.
    fn is_open(&self, gate: Gate, bytes: usize) -> bool {
        let (held, for_kind) = (self.held(gate), 2 * self.bytes_max.saturating_sub(self.in_use));
        let limit = match gate {
            Gate::Kind(_) => for_kind,
            Gate::Sender(_, None) => usize::MAX,
            Gate::Subject(kind, _) | Gate::Sender(kind, _) => {
                for_kind.saturating_sub(self.held(Gate::Kind(kind)))
            }
        };
        held == 0 || held + bytes <= limit
    }

    fn take(&mut self, gate: Gate, bytes: usize) {
        *self.held.entry(gate).or_default() += bytes;
        self.in_use += if let Gate::Kind(_) = gate { bytes } else { 0 };
    }

    fn give_back(&mut self, gate: Gate, bytes: usize) {
        if let Entry::Occupied(mut held) = self.held.entry(gate) {
            *held.get_mut() -= bytes;
            if *held.get() == 0 {
                held.remove();
            }
        }
        self.in_use -= if let Gate::Kind(_) = gate { bytes } else { 0 };
    }
}

/// A request's way through the gates.
#[derive(Clone, Copy)]
struct Passage {
    gates: [Gate; 3],
    passed: usize,
    bytes: usize,
}

impl Passage {
    fn new(sender: Option<SocketAddr>, method: Method, Claim { kind, subject, bytes }: Claim) -> Passage {
        let kind = (method, kind);
        let gates = [Gate::Sender(kind, sender), Gate::Subject(kind, subject), Gate::Kind(kind)];
        Passage { gates, passed: 0, bytes }
    }
}

struct Waiter {
    passage: Passage,
    seat_bytes: usize,
    admit: oneshot::Sender<Passage>,
}

struct Line {
    waiters: VecDeque<Waiter>,
    /// When it formed, or a request that had passed its gate last ended.
    moved_at: Instant,
}

struct State {
    work: Shares,
    seats: Shares,
    lines: BTreeMap<Gate, Line>,
    is_watched: bool,
}

#[derive(Clone)]
pub(super) struct Admission(Rc<(Host, RefCell<State>)>);

/// Held while a request is worked on.
pub struct Place(Admission, Passage);

pub(super) enum Admitted {
    Now(Place),
    Later(Seat),
}

pub(super) struct Seat(Admission, oneshot::Receiver<Passage>);

impl Admitted {
    pub async fn place(self) -> Place {
        match self {
            Admitted::Now(place) => place,
            Admitted::Later(mut seat) => {
                Place(seat.0.clone(), (&mut seat.1).await.expect("it keeps its waiters"))
            }
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        if let Ok(Some(unused)) = self.1.try_recv() {
            drop(Place(self.0.clone(), unused));
        }
    }
}

impl Admission {
    pub fn of_requests(host: &Host) -> Admission {
        Admission::new(host, WORK_BYTES_MAX, SEATS_BYTES_MAX)
    }

    pub fn of_own_calls(host: &Host, bound: usize) -> Admission {
        Admission::new(host, bound, 0)
    }

    fn new(host: &Host, work_bytes_max: usize, seats_bytes_max: usize) -> Admission {
        let (work, seats) = (Shares::new(work_bytes_max), Shares::new(seats_bytes_max));
        let state = State { work, seats, lines: BTreeMap::new(), is_watched: false };
        Admission(Rc::new((host.clone(), state.into())))
    }

    pub fn set_bound(&self, bound: usize) {
        self.0.1.borrow_mut().work.bytes_max = bound;
    }

    pub fn bytes_in_use(&self) -> usize {
        let state = self.0.1.borrow();
        state.work.in_use + state.seats.in_use
    }

    /// `seat_bytes` is what the request takes until it is worked on.
    pub fn admit(
        &self,
        sender: SocketAddr,
        method: Method,
        claim: Claim,
        seat_bytes: usize,
    ) -> Result<Admitted, Refusal> {
        let passage = Passage::new(Some(sender), method, Claim { bytes: claim.bytes + seat_bytes, ..claim });
        if let Some(place) = self.pass_at_once(passage) {
            return Ok(Admitted::Now(place));
        }
        let has_seat = passage.gates.iter().all(|&gate| self.0.1.borrow().seats.is_open(gate, seat_bytes));
        self.0.0.meters().add(if has_seat { "rpc_requests_seated" } else { "rpc_requests_sent_back" }, 1);
        has_seat.then(|| self.seat(passage, seat_bytes)).ok_or(Refusal::Overloaded)
    }

    /// A node's own call needs no seat, since its caller has the memory already.
    pub fn admit_own(&self, method: Method, claim: Claim) -> Admitted {
        let passage = Passage::new(None, method, claim);
        self.pass_at_once(passage).map_or_else(|| self.seat(passage, 0), Admitted::Now)
    }

    fn pass_at_once(&self, passage @ Passage { gates, bytes, .. }: Passage) -> Option<Place> {
        let mut state = self.0.1.borrow_mut();
        gates.iter().all(|&gate| state.may_pass(gate, bytes)).then(|| {
            gates.iter().for_each(|&gate| state.work.take(gate, bytes));
            Place(self.clone(), Passage { passed: gates.len(), ..passage })
        })
    }

    fn seat(&self, passage: Passage, seat_bytes: usize) -> Admitted {
        let (host, mut state, (admit, turn)) = (&self.0.0, self.0.1.borrow_mut(), oneshot::channel());
        passage.gates.iter().for_each(|&gate| state.seats.take(gate, seat_bytes));
        state.advance(Waiter { passage, seat_bytes, admit }, host.now());
        if !std::mem::replace(&mut state.is_watched, true) {
            host.spawn(self.clone().relieve_standstills());
        }
        Admitted::Later(Seat(self.clone(), turn))
    }

    /// Kinds keep apart the requests that usually wait for each other, but a recall can wait for almost any call of its holder's
    /// kernel. So lines that stand still take turns to let one request in beyond the bound, and no circle of waits can last.
    async fn relieve_standstills(self) {
        let (host, mut last) = (&self.0.0, Bound::Unbounded);
        loop {
            host.sleep(RELIEF_INTERVAL).await;
            let (now, mut state) = (host.now(), self.0.1.borrow_mut());
            // The ends of other gates' requests have made room too.
            Vec::from_iter(state.lines.keys().copied())
                .into_iter()
                .for_each(|gate| state.move_line(gate, now));
            if state.lines.is_empty() {
                return state.is_watched = false;
            }
            let mut lines = state.lines.range((last, Bound::Unbounded)).chain(&state.lines);
            let Some((&gate, _)) = lines.find(|(_, line)| now - line.moved_at >= STANDSTILL_TIME) else {
                continue;
            };
            last = Bound::Excluded(gate);
            host.meters().add("rpc_requests_beyond_bound", 1);
            state.pop_if(gate, |_, _| true).into_iter().for_each(|waiter| state.let_in(waiter));
        }
    }
}

impl State {
    fn may_pass(&self, gate: Gate, bytes: usize) -> bool {
        !self.lines.contains_key(&gate) && self.work.is_open(gate, bytes)
    }

    /// Takes a waiter as far as it can go.
    fn advance(&mut self, mut waiter: Waiter, now: Instant) {
        while let Some(&gate) = waiter.passage.gates.get(waiter.passage.passed) {
            if !self.may_pass(gate, waiter.passage.bytes) {
                let new = || Line { waiters: VecDeque::new(), moved_at: now };
                return self.lines.entry(gate).or_insert_with(new).waiters.push_back(waiter);
            }
            self.work.take(gate, waiter.passage.bytes);
            waiter.passage.passed += 1;
        }
        self.let_in(waiter);
    }

    fn let_in(&mut self, Waiter { passage, seat_bytes, admit }: Waiter) {
        passage.gates.iter().for_each(|&gate| self.seats.give_back(gate, seat_bytes));
        if admit.send(passage).is_err() {
            passage.gates[..passage.passed].iter().for_each(|&gate| self.work.give_back(gate, passage.bytes));
        }
    }

    fn pop_if(&mut self, gate: Gate, may_go: impl Fn(&Shares, &Waiter) -> bool) -> Option<Waiter> {
        let Entry::Occupied(mut line) = self.lines.entry(gate) else { return None };
        let first = line.get_mut().waiters.pop_front_if(|first| may_go(&self.work, first));
        if line.get().waiters.is_empty() {
            line.remove();
        }
        first
    }

    fn end(&mut self, Passage { gates, passed, bytes }: Passage, now: Instant) {
        gates[..passed].iter().for_each(|&gate| self.work.give_back(gate, bytes));
        for &gate in gates[..passed].iter().rev() {
            self.lines.entry(gate).and_modify(|line| line.moved_at = now);
            self.move_line(gate, now);
        }
    }

    fn move_line(&mut self, gate: Gate, now: Instant) {
        while let Some(mut waiter) = self.pop_if(gate, |work, it| work.is_open(gate, it.passage.bytes)) {
            self.work.take(gate, waiter.passage.bytes);
            waiter.passage.passed += 1;
            self.advance(waiter, now);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (host, state) = &*self.0.0;
        state.borrow_mut().end(self.1, host.now());
    }
}
