//! Seeds that have shown a bug which is still open. Any change to the protocol gives a seed another history, so each
//! may also pass. A violation of any other kind fails the test.

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use larkfs_sim::{Scenario, run_seeds};

/// Panics with the violations that contain none of the `known` words, if there are any, and otherwise with the rest.
fn hold_every_promise(known: &[&str], scenarios: impl IntoIterator<Item = Scenario, IntoIter: Send>) {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let found = Mutex::new(Vec::new());
    run_seeds(scenarios.into_iter(), threads, |scenario, verdict, _| {
        let violations = verdict.report.violations.iter();
        found.lock().unwrap().extend(violations.map(|it| format!("seed {}: {it}", scenario.seed)));
        true
    });
    let is_known = |violation: &String| known.iter().any(|words| violation.contains(words));
    let (known, others): (Vec<_>, Vec<_>) = found.into_inner().unwrap().into_iter().partition(is_known);
    assert!(others.is_empty(), "{others:#?}");
    assert!(known.is_empty(), "{known:#?}");
}

const NEVER_HEALTHY: &[&str] = &["after healing, the cluster never became healthy"];
const STALLED: &[&str] = &["one fault stalled another node for over 5s"];

/// Metadata fills all disks but two, or all of them, so that no stripe fits anywhere. About one such seed in a hundred shows
/// it. All but the last showed causes that are cured, and `capacity.rs` in `protocol/node` has a test for each.
#[larkfs_bugs::limit(B4, "never became healthy")]
#[test]
fn a_repair_ends_while_shards_have_no_room() {
    let heavy = |seed| Scenario { heavy: true, ..Scenario::draw(seed) };
    let seeds = [6090275, 6091521, 8600107, 9160107, 9160154, 9160022, 9160234, 9160585];
    hold_every_promise(NEVER_HEALTHY, seeds.map(heavy));
}

/// K38. If two nodes find no room to rebuild in, status must say so.
#[larkfs_bugs::limit(B4, "never became healthy: Some((Full")]
#[test]
fn a_repair_ends_after_a_retirement_and_the_loss_of_the_council() {
    let scenario = Scenario::draw(772075).with_retirement().with_disaster();
    hold_every_promise(&["followed a disaster, the cluster never became healthy"], [scenario]);
}

#[larkfs_bugs::race(B5, "stalled another node")]
#[test]
fn no_call_waits_over_five_seconds_for_room() {
    let lone = |seed| Scenario::draw(seed).with_lone_fault(Duration::from_secs(8));
    hold_every_promise(STALLED, [6031486, 6032821, 6051477, 8400368, 8400540, 27202804, 42000061].map(lone));
}

#[larkfs_bugs::race(B5, "stalled another node")]
#[test]
fn no_call_waits_over_five_seconds_behind_a_sick_disk() {
    let lone = |seed| Scenario::draw(seed).with_lone_sickness(Duration::from_secs(14));
    hold_every_promise(STALLED, [165, 8500008, 8500225, 8500251].map(lone));
}
