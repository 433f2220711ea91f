//! Linearizability: is there one order of calls, each placed between its beginning and its end, that
//! explains every answer?
//!
//! A sweep through time keeps every state that some order could have reached, with the open calls
//! that it has already placed. A call is placed only when another's end forces the question.

use std::collections::{BTreeMap, BTreeSet};

use super::DOUBT_TIME;
use crate::Nanos;

/// Bit `i` stands for the call in seat `i`.
type Seats = u128;

/// A call stays in doubt until its time has passed, and this many later changes have been made.
/// Without an end, a long history would be too slow to search.
const DOUBT_CHANGES: usize = 50;

pub(super) struct Operation<E> {
    pub began: Nanos,
    /// `None` if it is in doubt: it may take effect later, or never.
    pub ended: Option<Nanos>,
    pub effect: E,
}

pub(super) trait Effect {
    type State: Copy + Ord + Default;

    /// `None` if the call's answer rules out that it happened in `state`.
    fn apply(&self, state: Self::State) -> Option<Self::State>;
    fn is_read_only(&self) -> bool;
}

pub(super) enum Stuck<S> {
    /// No order explains this operation. Before it, these were the possible states.
    Unexplained(usize, BTreeSet<S>),
    TooManyOpenCalls,
}

/// For each state and set of sure calls placed, the least sets of doubtful calls that reach it.
struct Worlds<S>(BTreeMap<(S, Seats), Vec<Seats>>);

impl<S: Copy + Ord> Worlds<S> {
    /// False if a known world has spent no more doubtful calls, and so can do all that this one can.
    fn add(&mut self, (state, sure, spent): (S, Seats, Seats)) -> bool {
        let known = self.0.entry((state, sure)).or_default();
        if known.iter().any(|&other| other & !spent == 0) {
            return false;
        }
        known.retain(|&other| spent & !other != 0);
        known.push(spent);
        true
    }

    fn each(&self) -> impl Iterator<Item = (S, Seats, Seats)> {
        self.0.iter().flat_map(|(&(state, sure), known)| known.iter().map(move |&spent| (state, sure, spent)))
    }
}

pub(super) fn find_order<E: Effect>(operations: &[Operation<E>]) -> Result<(), Stuck<E::State>> {
    let mut moments = Vec::new();
    for (index, operation) in operations.iter().enumerate() {
        moments.push((operation.began, false, index));
        let ended = operation.ended.or_else(|| end_of_doubt(operation, &operations[index..]));
        moments.extend(ended.map(|ended| (ended, true, index)));
    }
    moments.sort_unstable();

    let mut open: BTreeMap<usize, Seats> = BTreeMap::new();
    let mut worlds = Worlds(BTreeMap::new());
    worlds.add((E::State::default(), 0, 0));
    for (_, is_end, index) in moments {
        if !is_end {
            let taken = open.values().fold(0, |taken, seat| taken | seat);
            let seat = (1 as Seats).checked_shl(taken.trailing_ones()).ok_or(Stuck::TooManyOpenCalls)?;
            open.insert(index, seat);
            continue;
        }
        let next = match operations[index].ended {
            Some(_) => place(operations, &open, &worlds, open[&index]),
            None => give_up(&worlds, open[&index]),
        };
        if next.0.is_empty() {
            return Err(Stuck::Unexplained(index, worlds.each().map(|(state, ..)| state).collect()));
        }
        open.remove(&index);
        worlds = next;
    }
    Ok(())
}

fn end_of_doubt<E: Effect>(doubtful: &Operation<E>, later: &[Operation<E>]) -> Option<Nanos> {
    let changes =
        later.iter().filter(|call| call.began > doubtful.began + DOUBT_TIME && !call.effect.is_read_only());
    changes.filter_map(|call| call.ended).nth(DOUBT_CHANGES)
}

/// Frees the seat of a call in doubt, which has either been placed by now or never will be.
fn give_up<S: Copy + Ord>(worlds: &Worlds<S>, seat: Seats) -> Worlds<S> {
    let mut freed = Worlds(BTreeMap::new());
    for (state, sure, spent) in worlds.each() {
        freed.add((state, sure, spent & !seat));
    }
    freed
}

/// All worlds that follow from `worlds` and have placed the call in seat `due`, which is then freed.
fn place<E: Effect>(
    operations: &[Operation<E>],
    open: &BTreeMap<usize, Seats>,
    worlds: &Worlds<E::State>,
    due: Seats,
) -> Worlds<E::State> {
    let calls = || open.iter().map(|(&index, &seat)| (&operations[index], seat));
    let (mut placed, mut visited) = (Worlds(BTreeMap::new()), Worlds(BTreeMap::new()));
    let mut frontier: std::collections::VecDeque<_> = worlds.each().collect();
    while let Some((state, mut sure, spent)) = frontier.pop_front() {
        // Placing a read as soon as it fits can never be a mistake.
        let reads =
            calls().filter(|(call, _)| call.effect.is_read_only() && call.effect.apply(state).is_some());
        sure = reads.fold(sure, |sure, (_, seat)| sure | seat);
        if sure & due != 0 {
            placed.add((state, sure & !due, spent));
        } else if visited.add((state, sure, spent)) {
            for (call, seat) in calls().filter(|(_, seat)| (sure | spent) & seat == 0) {
                frontier.extend(call.effect.apply(state).map(|state| match call.ended {
                    Some(_) => (state, sure | seat, spent),
                    None => (state, sure, spent | seat),
                }));
            }
        }
    }
    placed
}
