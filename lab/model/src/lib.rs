//! Small models of the protocol that keeps reads fresh, checked in every order of events.
//!
//! The argument has two halves. [`lease`] shows that a lease is declared ended only after its
//! holder has stopped relying on it. [`recall`] assumes that, and shows that no read returns less
//! than the last acknowledged write. [`tokens`] assumes both, and shows that no late write lands on a
//! save, and that no file with lost writes replaces another. Each model can leave out one rule at a time, and its tests
//! show that every rule is needed. [`waits`] shows that recalls and the kernel's locks make no circle of waits.

pub mod lease;
pub mod recall;
pub mod tokens;
pub mod waits;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// The name of the property that must always hold. A model's others must each hold sometimes,
/// which shows that it reaches the cases that matter.
const SAFE: &str = "safe";

/// Visits every state, and returns their number. Panics unless every property is as it should be.
pub fn prove<M>(model: M) -> usize
where
    M: Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    checker.assert_properties();
    checker.unique_state_count()
}

/// A shortest run of events that breaks the promise, if there is one.
pub fn refute<M>(model: M) -> Option<Vec<M::Action>>
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    Some(checker.discovery(SAFE)?.into_actions())
}
