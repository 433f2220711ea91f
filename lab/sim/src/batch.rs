//! Many seeds at once, on several cores.

use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, PoisonError};
use std::thread;

use larkfs_check::Promise;

use crate::{Scenario, Verdict, run};

const STACK_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub struct Tally {
    pub runs: u64,
    pub failed_seeds: Vec<u64>,
    pub counts: BTreeMap<String, u64>,
    pub checked: BTreeMap<Promise, u64>,
}

impl Tally {
    fn add(&mut self, seed: u64, verdict: &Verdict) {
        self.runs += 1;
        self.failed_seeds.extend((!verdict.report.violations.is_empty()).then_some(seed));
        for (name, amount) in &verdict.counts {
            *self.counts.entry(name.clone()).or_default() += amount;
        }
        for (&promise, amount) in &verdict.report.checked {
            *self.checked.entry(promise).or_default() += amount;
        }
    }
}

/// In a thread named for the seed, so that a panic says which it was even where it aborts.
fn run_apart(scenario: &Scenario) -> Verdict {
    let thread = thread::Builder::new().name(format!("seed {}", scenario.seed)).stack_size(STACK_BYTES);
    let outcome = thread::scope(|scope| {
        let work = || panic::catch_unwind(AssertUnwindSafe(|| run(scenario)));
        thread.spawn_scoped(scope, work).expect("a thread can be started").join()
    });
    outcome.and_then(|outcome| outcome).unwrap_or_else(|panic| {
        let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        let mut verdict = Verdict::default();
        verdict.report.fail(Promise::NoErrors, format!("panic: {}", words.unwrap_or("?")));
        verdict
    })
}

/// Runs each scenario, and tells `each` as it ends. Stops early once `each` returns false.
pub fn run_seeds(
    scenarios: impl Iterator<Item = Scenario> + Send,
    threads: usize,
    each: impl Fn(&Scenario, &Verdict, &Tally) -> bool + Sync,
) -> Tally {
    let shared = Mutex::new((Some(scenarios), Tally::default()));
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let work = || {
        for scenario in std::iter::from_fn(|| lock().0.as_mut()?.next()) {
            let verdict = run_apart(&scenario);
            let (scenarios, tally) = &mut *lock();
            tally.add(scenario.seed, &verdict);
            if !each(&scenario, &verdict, tally) {
                *scenarios = None;
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut tally = std::mem::take(&mut lock().1);
    tally.failed_seeds.sort_unstable();
    tally
}
