//! Telling others which blocks of a fragment are bad.
//!
//! Parity mends a stripe block by block, so a segment is beyond repair only if too many fragments lack the same
//! block. The store remembers only which fragments have failed a read, and reads those again when it is asked.

use std::cell::RefCell;
use std::collections::BTreeSet;

use larkfs_stripe::Fragment;

use crate::{Depth, Holdings, Holds, ReadError, Route, SUSPECTS_MAX, Store};

/// The fragments that have failed a read since the store was opened, and have been neither read whole nor replaced since.
#[derive(Default)]
pub struct Damage(RefCell<BTreeSet<Fragment>>);

impl Damage {
    /// Returns whether this is news.
    pub fn note(&self, fragment: Fragment) -> bool {
        let mut damaged = self.0.borrow_mut();
        if damaged.len() >= SUSPECTS_MAX && !damaged.contains(&fragment) {
            damaged.pop_first();
        }
        damaged.insert(fragment)
    }

    pub fn forget(&self, fragment: Fragment) {
        self.0.borrow_mut().remove(&fragment);
    }

    pub fn any(&self, is_chosen: impl Fn(Fragment) -> bool) -> bool {
        self.0.borrow().iter().copied().any(is_chosen)
    }

    pub fn includes(&self, fragment: Fragment) -> bool {
        self.0.borrow().contains(&fragment)
    }
}

impl Store {
    /// Whether a read of the fragment has failed, and the fragment has been neither verified nor replaced since.
    pub fn has_failed_a_read(&self, fragment: Fragment) -> bool {
        self.0.damage.includes(fragment)
    }

    pub(crate) async fn holdings(self, Holds { fragments, depth }: Holds) -> Holdings {
        let mut held = Vec::new();
        for fragment in fragments.into_iter().filter(|&fragment| self.has(fragment)) {
            if !larkfs_base::planted("unread-fragments-count") {
                self.read_if_unread(fragment).await;
            }
            let is_doubted = depth == Depth::Contents || self.0.damage.includes(fragment);
            held.push((fragment, if is_doubted { self.bad_blocks(fragment).await } else { Vec::new() }));
        }
        Holdings { fragments: held, map_version: self.0.view.map().version }
    }

    /// Halves each run of blocks that fails, so that a little damage costs a few reads.
    async fn bad_blocks(&self, fragment: Fragment) -> Vec<u32> {
        let (mut bad, mut runs) = (Vec::new(), Vec::from_iter(Some(0..fragment.blocks())));
        while let Some(run) = runs.pop() {
            match self.read_quietly(fragment, run.clone(), Route::ThroughCache).await {
                Ok(_) => {}
                Err(ReadError::Damaged) if run.len() > 1 => {
                    let middle = run.start.midpoint(run.end);
                    runs.extend([middle..run.end, run.start..middle]);
                }
                Err(_) => bad.extend(run),
            }
        }
        if bad.is_empty() {
            self.0.damage.forget(fragment);
        } else if self.0.damage.note(fragment) {
            self.suspect(fragment);
        }
        bad
    }
}
