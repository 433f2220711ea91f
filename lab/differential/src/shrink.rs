//! Reduces a failing trace by delta debugging: it removes ever smaller runs of steps, as long as the same symptom remains.

use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use crate::error::Result;
use crate::failure::Failure;
use crate::rig::Rig;
use crate::step::Step;

/// Tries one candidate on each rig at a time, until no single step can go or the deadline passes.
/// `on_progress` is told of each smaller failure.
pub fn shrink(
    rigs: &mut [Rig],
    mut failure: Failure,
    deadline: Instant,
    mut on_progress: impl FnMut(&Failure) -> Result<()>,
) -> Result<Failure> {
    let symptom = failure.symptom();
    let mut removals = broad_removals(&failure.steps);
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
type Removal = std::collections::BTreeSet<usize>;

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

/// Whole classes of steps. Those that take the most time come last, and so are tried first.
fn broad_removals(steps: &[Step]) -> Vec<Removal> {
    let mut classes = std::collections::BTreeMap::<String, Removal>::new();
    for (at, step) in steps.iter().enumerate() {
        let names = match step {
            Step::Call(program, call) => vec![crate::failure::variant_name(call), format!("{program:?}")],
            Step::Idle { millis } => {
                vec!["waits".into(), format!("waits of {} digits", millis.max(&1).ilog10() + 1)]
            }
            Step::Pause(_) | Step::Resume => vec!["waits".into(), "waits for nodes".into()],
            Step::Start { .. } | Step::Exit(_) => Vec::new(),
        };
        names.into_iter().for_each(|name| _ = classes.entry(name).or_default().insert(at));
    }
    classes.into_values().collect()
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
