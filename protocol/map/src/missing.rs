//! The count of missing fragments in a node's report, to which several parts add.

use std::cell::Cell;

use crate::View;

/// Counts fragments as missing for as long as it lives. The cluster is not "ok" until all counts are zero.
pub struct Missing {
    view: View,
    count: Cell<u64>,
}

impl Missing {
    pub fn new(view: &View, count: u64) -> Missing {
        let missing = Missing { view: view.clone(), count: Cell::new(0) };
        missing.set(count);
        missing
    }

    pub fn get(&self) -> u64 {
        self.count.get()
    }

    pub fn set(&self, count: u64) {
        let old = self.count.replace(count);
        self.view.update_report(|report| report.fragments_missing = report.fragments_missing - old + count);
        self.view.host().meters().set("repair_fragments_missing", self.view.report().fragments_missing);
    }
}

impl Drop for Missing {
    fn drop(&mut self) {
        self.set(0);
    }
}
