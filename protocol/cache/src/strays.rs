//! Fragments that have been found outside their slots.
//!
//! A node that returns after its slots were given away hands in what their heirs lack. If they have no room for
//! it, it stays where it is, and must be read there.

use std::collections::BTreeMap;

use larkfs_base::NodeId;
use larkfs_stripe::Fragment;

use crate::Cache;

/// Whoever still needs a forgotten one finds it again.
const STRAYS_MAX: usize = 4096;

impl Cache {
    /// Takes the findings of a [census](larkfs_store::census).
    pub fn note_holders(&self, found: BTreeMap<Fragment, NodeId>) {
        for (fragment, node) in found {
            if self.holders_of(fragment).is_some_and(|mut known| known.all(|holder| holder != node)) {
                let mut strays = self.0.strays.borrow_mut();
                if strays.len() >= STRAYS_MAX {
                    strays.clear();
                }
                strays.insert(fragment, node);
            }
        }
    }

    /// Whom to ask, in order. `None` if this node's map is too old to have the fragment's slot.
    pub(crate) fn holders_of(&self, fragment: Fragment) -> Option<impl Iterator<Item = NodeId> + use<>> {
        Some(self.slot_of(fragment)?.holders().chain(self.0.strays.borrow().get(&fragment).copied()))
    }
}
