//! One fact in one shard, written through a succession of managers and cached by readers.
//!
//! Raft is taken as given: only the latest manager commits, and its successor inherits any prefix
//! of what it had in flight. A deposed manager never finds out, and answers for ever. Any message
//! may be delayed or lost, and a question may arrive long after it was given up. A lease may end at
//! any moment, and is not relied on afterwards (see [`crate::lease`]).
//!
//! What can only delay a write is left out: a manager hears at once that a recall was answered, or
//! that a lease has ended. Serials are reduced to what is done with them: a grant is `latest` until
//! that manager makes another to that lease. So readers may ask, leave and take new leases without
//! limit, and the states are still finite.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::SAFE;

const PROPOSALS_MAX: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    NoRecall,
    /// A new manager writes before its roll has heard of it.
    NoRollWait,
    /// A new manager calls only those whom its predecessor had heard from. It takes two failovers to matter.
    CallsOnlyTheHeard,
    /// A new manager acknowledges an inherited write before its roll has heard of it.
    RepeatSkipsRollWait,
    AnswersBeforeEnrolmentCommits,
    GrantsDuringChange,
    /// A late surrender takes a newer grant off the table.
    SurrenderIgnoresSerial,
    /// A reader keeps a token that its recall has overtaken.
    KeepsOvertakenGrant,
    HeedsOldTerm,
    KeepsTokenInNewTerm,
}

pub struct RecallModel {
    /// One is enough to find a stale read: readers share nothing but the writes that they hold up.
    pub readers: usize,
    pub terms: usize,
    pub writes: u8,
    /// Whether readers surrender tokens and leave the roll. With three terms, that is too much to finish.
    pub gives_back: bool,
    pub flaw: Option<Flaw>,
}

/// The present lease of the reader with this index.
type Lease = usize;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed: Shard,
    /// By term.
    managers: Vec<Manager>,
    readers: Vec<Reader>,
    acknowledged: u8,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Shard {
    value: u8,
    roll: BTreeSet<Lease>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Entry {
    Write,
    Enrol(Lease),
    Leave(Lease),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Manager {
    applied: Shard,
    proposed: Vec<Entry>,
    /// How many of `proposed` are committed, though it has not heard so.
    committed: usize,
    /// Those on the roll who have yet to answer.
    uncalled: BTreeSet<Lease>,
    is_changing: bool,
    grants: BTreeSet<Lease>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Reader {
    term: usize,
    token: Option<Answer>,
    call: Option<Call>,
    /// A token that was given back, on its way.
    surrender: Option<Answer>,
    leaving: Option<Leaving>,
    has_read_stale: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Call {
    /// What had been acknowledged when it began.
    floor: u8,
    answer: Option<Answer>,
    is_overtaken: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Answer {
    term: usize,
    value: u8,
    granted: bool,
    latest: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Leaving {
    Asked,
    /// By the manager of this term. A receipt keeps it from being made twice.
    Proposed(usize),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    Elect {
        inherits: usize,
    },
    Commit,
    /// An event at the manager of a term, between it and a lease, or at a reader.
    Manager(usize, ManagerEvent),
    Between(usize, Lease, Exchange),
    Reader(usize, ReaderEvent),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ManagerEvent {
    BeginWrite,
    ProposeWrite,
    Apply,
    /// The writer asks again, and is answered from its receipt.
    AcknowledgeRepeat,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exchange {
    Enrol,
    Answer,
    AnswerStraggler,
    Recall,
    CallRoll,
    ProposeLeave,
    LeaveEnds,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReaderEvent {
    Ask,
    GiveUp,
    Hear,
    Surrender,
    SurrenderArrives,
    Leave,
    /// A restart, which forgets all.
    EndLease,
}

impl Shard {
    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Write => self.value += 1,
            Entry::Enrol(lease) => {
                self.roll.insert(lease);
            }
            Entry::Leave(lease) => self.roll.retain(|other| *other != lease),
        }
    }
}

impl Manager {
    fn tip(&self) -> Shard {
        let mut tip = self.applied.clone();
        self.proposed.iter().for_each(|&entry| tip.apply(entry));
        tip
    }

    fn forget(&mut self, lease: Lease) {
        for set in [&mut self.applied.roll, &mut self.uncalled, &mut self.grants] {
            set.remove(&lease);
        }
        let stays = |entry: &Entry| ![Entry::Enrol(lease), Entry::Leave(lease)].contains(entry);
        self.committed = self.proposed[..self.committed].iter().filter(|entry| stays(entry)).count();
        self.proposed.retain(stays);
    }

    fn propose(&mut self, entry: Entry) -> Option<()> {
        (self.proposed.len() < PROPOSALS_MAX).then(|| self.proposed.push(entry))
    }
}

impl Reader {
    fn let_go(&mut self) -> Option<Answer> {
        self.call.iter_mut().for_each(|call| call.is_overtaken = true);
        self.token.take()
    }
}

impl RecallModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// False if `term` is over.
    fn meet_term(&self, reader: &mut Reader, term: usize) -> bool {
        if term > reader.term {
            reader.term = term;
            reader.token.take_if(|_| !self.has(Flaw::KeepsTokenInNewTerm));
        }
        term == reader.term || self.has(Flaw::HeedsOldTerm)
    }

    fn elect(&self, state: &mut State, inherits: usize) -> Option<()> {
        let last = state.managers.last().filter(|_| state.managers.len() < self.terms)?;
        last.proposed[last.committed..]
            .get(..inherits)?
            .iter()
            .for_each(|&entry| state.committed.apply(entry));
        let (applied, mut uncalled) = (state.committed.clone(), state.committed.roll.clone());
        uncalled.retain(|lease| !(self.has(Flaw::CallsOnlyTheHeard) && last.uncalled.contains(lease)));
        state.managers.push(Manager { applied, uncalled, ..Manager::default() });
        Some(())
    }

    fn at_manager(&self, state: &mut State, term: usize, event: ManagerEvent) -> Option<()> {
        let is_latest = term + 1 == state.managers.len();
        let manager = &mut state.managers[term];
        let is_roll_called = manager.uncalled.is_empty();
        match event {
            ManagerEvent::BeginWrite if !manager.is_changing && manager.applied.value < self.writes => {
                manager.is_changing = is_roll_called || self.has(Flaw::NoRollWait);
            }
            ManagerEvent::ProposeWrite
                if manager.is_changing && !manager.proposed.contains(&Entry::Write) =>
            {
                (manager.grants.is_empty() || self.has(Flaw::NoRecall)).then_some(())?;
                manager.propose(Entry::Write)?;
            }
            ManagerEvent::Apply if manager.committed > 0 => {
                let entry = manager.proposed.remove(0);
                manager.committed -= 1;
                manager.applied.apply(entry);
                if entry == Entry::Write {
                    manager.is_changing = false;
                    state.acknowledged = state.acknowledged.max(manager.applied.value);
                }
            }
            ManagerEvent::AcknowledgeRepeat
                if is_latest && (is_roll_called || self.has(Flaw::RepeatSkipsRollWait)) =>
            {
                state.acknowledged = state.acknowledged.max(manager.applied.value);
            }
            _ => return None,
        }
        Some(())
    }

    fn between(&self, state: &mut State, term: usize, lease: Lease, exchange: Exchange) -> Option<()> {
        let is_latest = term + 1 == state.managers.len();
        let (manager, reader) = (&mut state.managers[term], &mut state.readers[lease]);
        match exchange {
            Exchange::Enrol if !manager.tip().roll.contains(&lease) => {
                manager.propose(Entry::Enrol(lease))?
            }
            Exchange::Answer => {
                reader.call.filter(|call| call.answer.is_none())?;
                let answer = self.answer(manager, reader, term, lease)?;
                reader.call.as_mut()?.answer = Some(answer);
            }
            Exchange::AnswerStraggler => {
                self.answer(manager, reader, term, lease)?;
            }
            Exchange::Recall if manager.is_changing && manager.grants.contains(&lease) => {
                self.meet_term(reader, term);
                reader.let_go();
                manager.grants.remove(&lease);
            }
            Exchange::CallRoll if manager.uncalled.contains(&lease) => {
                self.meet_term(reader, term);
                manager.uncalled.remove(&lease);
            }
            Exchange::ProposeLeave
                if reader.leaving == Some(Leaving::Asked) && manager.uncalled.is_empty() =>
            {
                manager.propose(Entry::Leave(lease))?;
                reader.leaving = Some(Leaving::Proposed(term));
            }
            // The receipt comes from its proposer once applied, or from a later manager.
            Exchange::LeaveEnds if !manager.proposed.contains(&Entry::Leave(lease)) => {
                let Some(Leaving::Proposed(by)) = reader.leaving else { return None };
                (term == by || term > by && is_latest && manager.uncalled.is_empty()).then_some(())?;
                self.meet_term(reader, term).then_some(())?;
                reader.leaving = None;
            }
            _ => return None,
        }
        Some(())
    }

    fn answer(
        &self,
        manager: &mut Manager,
        reader: &mut Reader,
        term: usize,
        lease: Lease,
    ) -> Option<Answer> {
        (manager.applied.roll.contains(&lease) || self.has(Flaw::AnswersBeforeEnrolmentCommits))
            .then_some(())?;
        manager.tip().roll.contains(&lease).then_some(())?;
        let granted = !manager.is_changing || self.has(Flaw::GrantsDuringChange);
        if granted {
            manager.grants.insert(lease);
            let in_call = reader.call.as_mut().and_then(|call| call.answer.as_mut());
            let earlier = reader.token.iter_mut().chain(in_call).chain(&mut reader.surrender);
            earlier.filter(|grant| grant.term == term).for_each(|grant| grant.latest = false);
        }
        Some(Answer { term, value: manager.applied.value, granted, latest: granted })
    }

    fn at_reader(&self, state: &mut State, index: usize, event: ReaderEvent) -> Option<()> {
        let reader = &mut state.readers[index];
        let is_free = reader.call.is_none() && reader.leaving.is_none();
        match event {
            ReaderEvent::Ask if is_free => {
                reader.call = Some(Call { floor: state.acknowledged, answer: None, is_overtaken: false })
            }
            ReaderEvent::GiveUp => reader.call = None,
            ReaderEvent::Hear => {
                let call = reader.call.take()?;
                let answer = call.answer.filter(|answer| self.meet_term(reader, answer.term))?;
                reader.has_read_stale |= answer.value < call.floor;
                if answer.granted && (!call.is_overtaken || self.has(Flaw::KeepsOvertakenGrant)) {
                    reader.token = Some(answer);
                }
            }
            ReaderEvent::Surrender | ReaderEvent::Leave if !self.gives_back => return None,
            ReaderEvent::Surrender => reader.surrender = Some(Answer { value: 0, ..reader.let_go()? }),
            ReaderEvent::SurrenderArrives => {
                let grant = reader.surrender.take()?;
                if grant.latest || self.has(Flaw::SurrenderIgnoresSerial) {
                    state.managers[grant.term].grants.remove(&index);
                }
            }
            ReaderEvent::Leave if is_free && reader.token.is_none() => reader.leaving = Some(Leaving::Asked),
            ReaderEvent::EndLease => {
                *reader = Reader::default();
                state.committed.roll.remove(&index);
                state.managers.iter_mut().for_each(|manager| manager.forget(index));
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for RecallModel {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            managers: vec![Manager::default()],
            readers: vec![Reader::default(); self.readers],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        use {Exchange::*, ManagerEvent::*, ReaderEvent::*};
        events.push(Event::Commit);
        events.extend((0..=PROPOSALS_MAX).map(|inherits| Event::Elect { inherits }));
        for term in 0..state.managers.len() {
            events.extend(
                [BeginWrite, ProposeWrite, Apply, AcknowledgeRepeat].map(|event| Event::Manager(term, event)),
            );
        }
        for index in 0..self.readers {
            events.extend(
                [Ask, GiveUp, Hear, Surrender, SurrenderArrives, Leave, EndLease]
                    .map(|event| Event::Reader(index, event)),
            );
            for term in 0..state.managers.len() {
                let exchanges = [Enrol, Answer, AnswerStraggler, Recall, CallRoll, ProposeLeave, LeaveEnds];
                events.extend(exchanges.map(|exchange| Event::Between(term, index, exchange)));
            }
        }
    }

    fn next_state(&self, before: &State, event: Event) -> Option<State> {
        let mut state = before.clone();
        match event {
            Event::Elect { inherits } => self.elect(&mut state, inherits)?,
            Event::Commit => {
                let manager = state.managers.last_mut()?;
                state.committed.apply(*manager.proposed.get(manager.committed)?);
                manager.committed += 1;
            }
            Event::Manager(term, event) => self.at_manager(&mut state, term, event)?,
            Event::Between(term, lease, exchange) => self.between(&mut state, term, lease, exchange)?,
            Event::Reader(reader, event) => self.at_reader(&mut state, reader, event)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| {
                let is_fresh =
                    |reader: &Reader| reader.token.is_none_or(|token| token.value >= state.acknowledged);
                state.readers.iter().all(|reader| is_fresh(reader) && !reader.has_read_stale)
            }),
            Property::sometimes(
                "all cache the last write, in the last term",
                |model: &Self, state: &State| {
                    let is_last =
                        |token: Answer| token.value == model.writes && token.term + 1 == model.terms;
                    state.readers.iter().all(|reader| reader.token.is_some_and(is_last))
                },
            ),
            Property::sometimes("a deposed manager gives a stale answer", |_, state: &State| {
                let mut calls = state.readers.iter().filter_map(|reader| reader.call);
                calls.any(|call| call.answer.is_some_and(|answer| answer.value < call.floor))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{prove, refute};

    const SMALL: RecallModel = RecallModel { readers: 1, terms: 2, writes: 2, gives_back: true, flaw: None };

    #[test]
    fn no_read_is_stale_across_a_failover_and_a_new_lease() {
        println!("{} states", prove(SMALL));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn no_read_is_stale_across_two_failovers() {
        let model = || RecallModel { terms: 3, gives_back: false, ..SMALL };
        println!("{} states", prove(model()));
        let flaw = Some(Flaw::CallsOnlyTheHeard);
        assert!(refute(RecallModel { flaw, ..SMALL }).is_none());
        assert!(refute(RecallModel { flaw, ..model() }).is_some());
    }

    #[test]
    fn every_rule_is_needed() {
        use Flaw::*;
        for flaw in [
            NoRecall,
            NoRollWait,
            RepeatSkipsRollWait,
            AnswersBeforeEnrolmentCommits,
            GrantsDuringChange,
            SurrenderIgnoresSerial,
            KeepsOvertakenGrant,
            HeedsOldTerm,
            KeepsTokenInNewTerm,
        ] {
            let events = refute(RecallModel { flaw: Some(flaw), ..SMALL });
            println!("{flaw:?}: {events:?}");
            assert!(events.is_some());
        }
    }
}
