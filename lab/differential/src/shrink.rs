//! Reduces a failing trace by delta debugging: it removes ever smaller runs of steps, as long as the same symptom remains.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use crate::error::Result;
use crate::failure::{Event, Failure, variant_name};
use crate::rig::Rig;
use crate::step::Step;

/// Few failures need a shorter gap.
const LONG_IDLE_MILLIS: u64 = 60_000;

/// Tries one candidate on each rig at a time, until no single step can go or the deadline passes.
/// `on_progress` is told of each smaller failure.
pub fn shrink(
    rigs: &mut [Rig],
    mut failure: Failure,
    deadline: Instant,
    mut on_progress: impl FnMut(&Failure) -> Result<()>,
) -> Result<Failure> {
    let symptom = failure.symptom();
    let mut removals = broad_removals(&failure);
    let mut chunk = failure.steps.len();
    let mut has_shrunk = false;
    while Instant::now() < deadline {
        if removals.is_empty() {
            if chunk == 1 && !has_shrunk {
                break;
            }
            (chunk, has_shrunk) = (chunk.min(failure.steps.len()).div_ceil(2), false);
            removals = chunk_removals(&failure.steps, chunk);
            continue;
        }
        let batch = removals.split_off(removals.len().saturating_sub(rigs.len()));
        let mut successes = try_each(rigs, &failure.steps, batch, &symptom)?;
        successes.sort_by_key(|(_, smaller)| std::cmp::Reverse(smaller.steps.len()));
        let Some((removed, smaller)) = successes.pop() else { continue };
        // The other removals that worked alone are tried again on top of this one, first of all together.
        let together: Removal = successes.iter().flat_map(|(removal, _)| removal).copied().collect();
        let has_several = successes.len() > 1;
        removals.extend(successes.into_iter().map(|(removal, _)| removal));
        removals.extend(has_several.then_some(together));
        (failure, has_shrunk) = (smaller, true);
        removals = removals.iter().map(|removal| renumber(removal, &removed, failure.steps.len())).collect();
        removals.retain(|removal| !removal.is_empty());
        on_progress(&failure)?;
    }
    Ok(failure)
}

/// The positions of steps to leave out.
type Removal = BTreeSet<usize>;

/// Returns the removals after which the trace still fails with `symptom`.
fn try_each(
    rigs: &mut [Rig],
    steps: &[Step],
    removals: Vec<Removal>,
    symptom: &str,
) -> Result<Vec<(Removal, Failure)>> {
    let outcomes = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for (rig, removal) in rigs.iter_mut().zip(removals) {
            let outcomes = &outcomes;
            scope.spawn(move || {
                let kept = steps.iter().enumerate().filter(|(at, _)| !removal.contains(at));
                let outcome = rig.replay(&kept.map(|(_, step)| step.clone()).collect::<Vec<_>>());
                outcomes.lock().expect("no replay panics").push((removal, outcome));
            });
        }
    });
    let mut successes = Vec::new();
    for (removal, outcome) in outcomes.into_inner().expect("no replay panics") {
        successes.extend(outcome?.failure.filter(|it| it.symptom() == symptom).map(|it| (removal, it)));
    }
    Ok(successes)
}

/// Whole classes of steps, with the most promising last, where they are tried first.
fn broad_removals(failure: &Failure) -> Vec<Removal> {
    let steps_where = |is_in_class: &dyn Fn(usize, &Step) -> bool| -> Removal {
        let earlier = failure.steps[..failure.steps.len() - 1].iter().enumerate();
        earlier.filter(|&(at, step)| is_in_class(at, step)).map(|(at, _)| at).collect()
    };
    let mut by_kind = BTreeMap::<String, Removal>::new();
    for at in steps_where(&|_, _| true) {
        if let Step::Call(program, call) = &failure.steps[at] {
            by_kind.entry(variant_name(call)).or_default().insert(at);
            by_kind.entry(format!("{program:?}")).or_default().insert(at);
        }
    }
    let succeeded = |event: &&Event| event.call.as_ref().is_none_or(|call| call.answer.is_success());
    let effective: Removal = failure.events.iter().filter(succeeded).map(|event| event.position).collect();
    let related: Removal = failure.related_events().map(|event| event.position).collect();
    let classes = [
        steps_where(&|_, step| matches!(step, Step::Idle { millis } if *millis < LONG_IDLE_MILLIS)),
        steps_where(&|_, step| matches!(step, Step::Pause(_) | Step::Resume)),
        steps_where(&|at, _| !effective.contains(&at)),
        steps_where(&|at, step| {
            !related.contains(&at) && matches!(step, Step::Call(_, call) if !call.shapes_paths())
        }),
        steps_where(&|_, step| matches!(step, Step::Idle { .. })),
    ];
    by_kind.into_values().chain(classes).filter(|removal| !removal.is_empty()).collect()
}

/// Runs of `len` steps. A program's start goes only by itself, since all its calls would go with it.
fn chunk_removals(steps: &[Step], len: usize) -> Vec<Removal> {
    let removable = |&at: &usize| len == 1 || !matches!(steps[at], Step::Start { .. } | Step::Exit(_));
    let positions: Vec<usize> = (0..steps.len() - 1).filter(removable).collect();
    positions.chunks(len).map(|chunk| chunk.iter().copied().collect()).collect()
}

/// The same steps' positions, once those in `removed` have gone and `len` are left.
fn renumber(removal: &Removal, removed: &Removal, len: usize) -> Removal {
    let removed: Vec<usize> = removed.iter().copied().collect();
    let moved = removal.iter().filter_map(|at| removed.binary_search(at).err().map(|earlier| at - earlier));
    moved.filter(|&at| at < len).collect()
}
