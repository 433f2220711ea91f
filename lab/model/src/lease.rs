//! One lease, granted by three seats and ended by their chair.
//!
//! The holder and the seats are the council's own [`Holder`] and [`Grantor`]. The chair and the
//! council's log are modelled: the log is a list of maps, of which each seat knows some prefix.
//! Time passes in whole or half terms, and the holder's clock runs as slow as is allowed.
//!
//! Requests and grants arrive at once or never. A late one only ever does less for the holder, who
//! counts from when it sent the request. Testimony, though, may be of any age when the chair acts.

use larkfs_base::{Incarnation, Instant, LeaseId, NodeId, ReplicaId};
use larkfs_council::lease::{Grantor, Holder, TERM};
use larkfs_map::{ClusterMap, Council, LeaseState, Member, Standing};
use stateright::{Model, Property};

use crate::SAFE;

const LEASE: LeaseId = LeaseId { node: NodeId(9), epoch: 1 };
const SEATS: usize = 4;
/// Before and after the change of seats. Each has a majority that the other does not meet.
const COUNCILS: [[usize; 3]; 2] = [[0, 1, 2], [1, 2, 3]];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A lease goes from live to ended on the first testimony.
    EndsInOneStep,
    /// The chair does not wait for grants to run out.
    EndsAtOnce,
    /// A restarted seat says that it has granted nothing.
    RestartForgetsGrants,
    /// A restarted seat grants by the map that it wakes up with.
    RestartTrustsOldMap,
    /// Leases are ended while the previous council may still be granting.
    EndsDuringSuccession,
    /// The holder's clock is 10% slow, which is twice what the margin allows.
    ClockTooSlow,
}

pub struct LeaseModel {
    pub ticks: u8,
    pub ticks_per_term: u8,
    pub restarts: u8,
    pub changes_seats: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    tick: u8,
    /// The committed maps. The first has version 1.
    maps: Vec<Map>,
    succession: Succession,
    /// Who has told the chair what it needs for its next step.
    witnesses: [bool; SEATS],
    seats: [Seat; SEATS],
    holder: Holder,
    restarts: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Map {
    lease: Phase,
    council: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Live,
    Ending,
    Ended,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Succession {
    Complete,
    Overlapping,
    RunningOut { until: u8 },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Seat {
    version: usize,
    grantor: Grantor,
    is_seated: bool,
    forgets: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    Tick,
    /// By the map of that version, which the seat and the holder learn for the occasion.
    Grant {
        seat: usize,
        version: usize,
    },
    /// With the oldest map there is, and enrolling at once.
    Restart(usize),
    Testify(usize),
    /// The chair may suspect wrongly, so this needs no testimony here.
    CommitEnding,
    CommitEnded,
    ChangeSeats,
    AdvanceSuccession,
}

fn node(seat: usize) -> NodeId {
    NodeId(seat as u32 + 1)
}

fn council(number: usize) -> Council {
    let seats = COUNCILS[number].map(|seat| ReplicaId { node: node(seat), incarnation: Incarnation(1) });
    Council { version: number as u64 + 1, seats: seats.into() }
}

impl State {
    fn latest(&self) -> Map {
        self.maps[self.maps.len() - 1]
    }

    fn map(&self, version: usize) -> ClusterMap {
        let Map { lease, council: number } = self.maps[version - 1];
        let member = Member {
            name: String::new(),
            address: ([0; 4], 0).into(),
            zone: Default::default(),
            capacity_bytes: 0,
            incarnation: Incarnation(1),
            standing: Standing::Serving,
            lease_epoch: LEASE.epoch,
            condition: Default::default(),
            is_forgotten: false,
            machine_tag: 0,
            is_restarting: false,
            given_back: 0,
            role: Default::default(),
            lease_state: match lease {
                Phase::Live => LeaseState::Live,
                Phase::Ending => LeaseState::Ending,
                Phase::Ended => LeaseState::Ended,
            },
        };
        let members = [(LEASE.node, member)].into();
        ClusterMap { version: version as u64, council: council(number), members, ..ClusterMap::default() }
    }

    fn has_majority(&self, council: usize) -> bool {
        COUNCILS[council].iter().filter(|&&seat| self.witnesses[seat]).count() >= 2
    }

    fn commit(&mut self, map: Map) {
        self.maps.push(map);
        self.witnesses = [false; SEATS];
    }
}

impl LeaseModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn now(&self, state: &State) -> Instant {
        Instant::default() + TERM * state.tick.into() / self.ticks_per_term.into()
    }

    fn holders_clock(&self, state: &State) -> Instant {
        Instant(self.now(state).0 / 100 * if self.has(Flaw::ClockTooSlow) { 90 } else { 95 })
    }

    fn is_relied_on(&self, state: &State) -> bool {
        self.holders_clock(state) < state.holder.valid_until()
    }

    fn may_judge(&self, state: &State) -> bool {
        let awaited = if self.has(Flaw::EndsInOneStep) { Phase::Live } else { Phase::Ending };
        state.latest().lease == awaited
            && (state.succession == Succession::Complete || self.has(Flaw::EndsDuringSuccession))
    }

    fn grant(&self, state: &mut State, index: usize, version: usize) -> Option<()> {
        let council = state.maps[version - 1].council;
        (version >= state.seats[index].version && COUNCILS[council].contains(&index)).then_some(())?;
        let (map, now, sent) = (state.map(version), self.now(state), self.holders_clock(state));
        let seat = &mut state.seats[index];
        seat.version = version;
        if !std::mem::replace(&mut seat.is_seated, true) {
            seat.grantor.take_seat(&map, now);
        }
        if seat.grantor.grant(&map, LEASE, now) {
            state.holder.follow(&map.council);
            state.holder.accept(node(index), map.council.version, LEASE, sent);
        }
        Some(())
    }

    /// A seat first brings its map up to the chair's.
    fn testify(&self, state: &mut State, index: usize) -> Option<()> {
        let (now, version, may_judge) = (self.now(state), state.maps.len(), self.may_judge(state));
        (may_judge || state.succession == Succession::Overlapping).then_some(())?;
        let seat = &mut state.seats[index];
        seat.version = version;
        state.witnesses[index] |= !may_judge
            || seat.grantor.time_left(LEASE, now).is_zero()
            || self.has(Flaw::EndsAtOnce)
            || seat.forgets;
        Some(())
    }
}

impl Model for LeaseModel {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let (mut grantor, mut holder) = (Grantor::default(), Holder::new(false));
        grantor.trust_maps_from(1);
        holder.follow(&council(0));
        holder.begin(LEASE);
        vec![State {
            tick: 0,
            maps: vec![Map { lease: Phase::Live, council: 0 }],
            succession: Succession::Complete,
            witnesses: [false; SEATS],
            seats: [(); SEATS].map(|()| Seat {
                version: 1,
                grantor: grantor.clone(),
                is_seated: false,
                forgets: false,
            }),
            holder,
            restarts: 0,
        }]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        use Event::*;
        events.extend([Tick, CommitEnding, CommitEnded, ChangeSeats, AdvanceSuccession]);
        for seat in 0..if self.changes_seats { SEATS } else { COUNCILS[0].len() } {
            events.extend([Restart(seat), Testify(seat)]);
            events.extend((1..=state.maps.len()).map(|version| Grant { seat, version }));
        }
    }

    fn next_state(&self, before: &State, event: Event) -> Option<State> {
        let (mut state, latest, version) = (before.clone(), before.latest(), before.maps.len());
        match event {
            Event::Tick if state.tick < self.ticks => state.tick += 1,
            Event::Grant { seat, version } => self.grant(&mut state, seat, version)?,
            Event::Testify(seat) => self.testify(&mut state, seat)?,
            Event::Restart(seat) if state.restarts < self.restarts => {
                state.restarts += 1;
                state.seats[seat] = Seat {
                    version: 1,
                    grantor: Grantor::default(),
                    is_seated: false,
                    forgets: self.has(Flaw::RestartForgetsGrants),
                };
                let trusted = if self.has(Flaw::RestartTrustsOldMap) { 1 } else { version };
                state.seats[seat].grantor.trust_maps_from(trusted as u64);
            }
            Event::CommitEnding if latest.lease == Phase::Live => {
                state.commit(Map { lease: Phase::Ending, ..latest });
            }
            Event::CommitEnded if self.may_judge(before) && before.has_majority(latest.council) => {
                state.commit(Map { lease: Phase::Ended, ..latest });
            }
            Event::ChangeSeats
                if self.changes_seats && latest.council == 0 && latest.lease != Phase::Ended =>
            {
                state.commit(Map { council: 1, ..latest });
                state.succession = Succession::Overlapping;
            }
            Event::AdvanceSuccession => {
                state.succession = match state.succession {
                    Succession::Overlapping if before.has_majority(0) => {
                        Succession::RunningOut { until: state.tick + self.ticks_per_term }
                    }
                    Succession::RunningOut { until } if state.tick >= until => Succession::Complete,
                    _ => return None,
                };
                state.witnesses = [false; SEATS];
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |model: &Self, state: &State| {
                state.latest().lease != Phase::Ended || !model.is_relied_on(state)
            }),
            Property::sometimes("relied on while it is ending", |model: &Self, state: &State| {
                state.latest().lease == Phase::Ending && model.is_relied_on(state)
            }),
            Property::sometimes(
                "granted and then ended, after every fault",
                |model: &Self, state: &State| {
                    state
                        .maps
                        .iter()
                        .find(|map| map.lease == Phase::Ended)
                        .is_some_and(|map| map.council == usize::from(model.changes_seats))
                        && state.holder.valid_until() > Instant::default()
                        && state.restarts == model.restarts
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{prove, refute};

    const RESTARTS: LeaseModel =
        LeaseModel { ticks: 2, ticks_per_term: 1, restarts: 1, changes_seats: false, flaw: None };
    const SUCCESSION: LeaseModel =
        LeaseModel { ticks: 1, ticks_per_term: 1, restarts: 0, changes_seats: true, flaw: None };

    #[test]
    fn an_ended_lease_is_not_relied_on_though_seats_restart() {
        println!("{} states", prove(RESTARTS));
    }

    #[test]
    fn an_ended_lease_is_not_relied_on_though_the_seats_change() {
        println!("{} states", prove(SUCCESSION));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn an_ended_lease_is_not_relied_on_in_larger_models() {
        let half_terms = LeaseModel { ticks: 4, ticks_per_term: 2, ..RESTARTS };
        for model in
            [half_terms, LeaseModel { ticks: 2, ..SUCCESSION }, LeaseModel { restarts: 1, ..SUCCESSION }]
        {
            println!("{} states", prove(model));
        }
    }

    #[test]
    fn every_rule_is_needed() {
        use Flaw::*;
        for flaw in [
            EndsInOneStep,
            EndsAtOnce,
            RestartForgetsGrants,
            RestartTrustsOldMap,
            EndsDuringSuccession,
            ClockTooSlow,
        ] {
            let model = if flaw == EndsDuringSuccession { SUCCESSION } else { RESTARTS };
            let events = refute(LeaseModel { flaw: Some(flaw), ..model });
            println!("{flaw:?}: {events:?}");
            assert!(events.is_some());
        }
    }
}
