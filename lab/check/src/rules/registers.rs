//! Pairs of names, labels, permissions, and counters under locks: each must behave as if its calls took turns.

use std::collections::{BTreeMap, BTreeSet};

use super::failures::claims_a_blank_scene;
use super::orderings::{Effect, Operation, Stuck, find_order};
use super::{Promise, Report};
use crate::content::Mark;
use crate::history::Place;
use crate::{Call, Event, Fault, History, Reply};

const CALLS_SHOWN: usize = 12;
/// The state of a door that admits the stranger.
const OPEN: Mark = Mark(1);

/// What is behind each name of a pair. A counter, label or door uses the first, and starts as `None`.
type State = [Option<Mark>; 2];

enum Step {
    Put { side: usize, mark: Mark, replace: bool },
    Move { from: usize, replace: bool },
    Remove { side: usize },
    Swap { seen: Option<Mark>, mark: Mark },
    Set { mark: Option<Mark> },
    Holds { side: usize, mark: Option<Mark> },
    Present { side: usize, size: Option<u64> },
    Impossible,
}

impl Effect for Step {
    type State = State;

    fn apply(&self, mut state: State) -> Option<State> {
        let fits = match *self {
            Step::Put { side, mark, replace } => state[side].replace(mark).is_none() || replace,
            Step::Move { from, replace } => {
                let moved = state[from].take()?;
                state[1 - from].replace(moved).is_none() || replace
            }
            Step::Remove { side } => state[side].take().is_some(),
            Step::Swap { seen, mark } => state[0].replace(mark) == seen,
            Step::Set { mark } => return Some([mark, None]),
            Step::Holds { side, mark } => state[side] == mark,
            Step::Present { side, size } => {
                state[side].is_some_and(|mark| size.is_none_or(|size| size == mark.bytes()))
            }
            Step::Impossible => false,
        };
        fits.then_some(state)
    }

    fn is_read_only(&self) -> bool {
        matches!(self, Step::Holds { .. } | Step::Present { .. })
    }
}

/// What an event says about which register. A refusal is a look at the name that caused it.
fn interpret(event: &Event) -> Option<((Promise, u8), Step)> {
    let written = |mark: Mark| (mark != Mark::BLANK).then_some(mark);
    let place = match event.call {
        Call::Swap { counter, seen, mark } => {
            return Some(((Promise::Locks, counter), Step::Swap { seen: written(seen), mark }));
        }
        Call::Peek { counter } => {
            let Some(Reply::Holds(mark)) = event.reply else { return None };
            return Some(((Promise::Locks, counter), Step::Holds { side: 0, mark: written(mark) }));
        }
        Call::Label { .. } | Call::Permit { .. } if event.fault() == Some(&Fault::NoSpace) => return None,
        Call::Label { label, mark } => {
            return Some(((Promise::Attributes, label as u8), Step::Put { side: 0, mark, replace: true }));
        }
        Call::ReadLabel { label } => {
            let Some(Reply::Holds(mark)) = event.reply else { return None };
            return Some(((Promise::Attributes, label as u8), Step::Holds { side: 0, mark: written(mark) }));
        }
        Call::Permit { door, admitted } => {
            return Some((
                (Promise::Permissions, door.number()),
                Step::Set { mark: admitted.then_some(OPEN) },
            ));
        }
        Call::Knock { door } if event.reply.is_some() && event.fault().is_none() => {
            let mark = event.is_done().then_some(OPEN);
            return Some(((Promise::Permissions, door.number()), Step::Holds { side: 0, mark }));
        }
        Call::Publish { to: at, .. } | Call::Move { from: at, .. } | Call::Remove { at } => at,
        Call::Load { at } | Call::Exists { at } => at,
        _ => return None,
    };
    let Place { pair, side } = place;
    let side = usize::from(side);
    let step = match (&event.call, event.fault()) {
        (Call::Publish { replace: false, .. }, Some(Fault::Exists)) => Step::Present { side, size: None },
        (Call::Move { replace: false, .. }, Some(Fault::Exists)) => {
            Step::Present { side: 1 - side, size: None }
        }
        (_, Some(Fault::Exists)) | (Call::Publish { .. }, Some(Fault::NotFound)) => Step::Impossible,
        (_, Some(Fault::NotFound)) => Step::Holds { side, mark: None },
        (_, Some(Fault::NoSpace | Fault::Refused(_))) => return None,
        (&Call::Publish { mark, replace, .. }, _) => Step::Put { side, mark, replace },
        (&Call::Move { replace, .. }, _) => Step::Move { from: side, replace },
        (Call::Remove { .. }, _) => Step::Remove { side },
        _ => match event.reply {
            Some(Reply::Holds(mark)) => Step::Holds { side, mark: Some(mark) },
            Some(Reply::Size(size)) => Step::Present { side, size: Some(size) },
            Some(Reply::Done) => Step::Present { side, size: None },
            _ => return None,
        },
    };
    Some(((if pair < Place::FIRST_LINK { Promise::Namespace } else { Promise::Symlinks }, pair), step))
}

pub(super) fn check(history: &History, report: &mut Report) {
    // A node may read its own unsaved write, which it then loses. That says nothing of the counter.
    let unsaved: BTreeSet<(usize, Mark)> = (history.events.iter())
        .filter_map(|event| match event.call {
            Call::Swap { mark, .. } if !event.is_done() => Some((event.node, mark)),
            _ => None,
        })
        .collect();
    // Whoever comes next reads a counter first. So a swap in doubt that nobody read has not happened.
    let peeked: BTreeSet<Mark> = (history.events.iter())
        .filter_map(|event| match (&event.call, &event.reply) {
            (Call::Peek { .. }, &Some(Reply::Holds(mark))) => Some(mark),
            _ => None,
        })
        .collect();
    let mut registers: BTreeMap<_, (Vec<&Event>, Vec<Operation<Step>>)> = BTreeMap::new();
    for event in &history.events {
        if matches!(event.reply, Some(Reply::Holds(mark)) if unsaved.contains(&(event.node, mark))) {
            continue;
        }
        if matches!(event.call, Call::Swap { mark, .. } if !event.is_done() && !peeked.contains(&mark)) {
            continue;
        }
        let Some((register, mut effect)) = interpret(event) else { continue };
        let mut is_sure = event.reply.is_some() && !event.is_error();
        if let Step::Move { from, .. } = effect
            && claims_a_blank_scene(history, event)
        {
            (effect, is_sure) = (Step::Holds { side: from, mark: Some(Mark::BLANK) }, true);
        }
        let (events, operations) = registers.entry(register).or_default();
        events.push(event);
        operations.push(Operation { began: event.began, ended: is_sure.then_some(event.ended), effect });
        report.count(register.0);
    }
    for ((promise, _), (events, operations)) in registers {
        match find_order(&operations) {
            Ok(()) => {}
            Err(Stuck::TooManyOpenCalls) => report.fail(promise, "too many calls are in doubt to check"),
            Err(Stuck::Unexplained(index, states)) => {
                let stuck = events[index];
                let before = events.iter().rev().filter(|event| event.began <= stuck.ended).take(CALLS_SHOWN);
                let shown: Vec<&Event> = [stuck].into_iter().chain(before.copied()).collect();
                let what = format!("from {states:?}, no order explains the first call here (latest first)");
                report.blame(promise, &what, &shown);
            }
        }
    }
}
