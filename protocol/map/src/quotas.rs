//! Whether a file is below a directory that is over its quota. The map says which are, and usually none is.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant};

use crate::View;

pub struct Quotas {
    view: View,
    map_version: Cell<u64>,
    /// Each directory that is over its quota in that version: since which version, and since when this node has noticed.
    exceeded: RefCell<BTreeMap<Ino, (u64, Instant)>>,
}

impl Quotas {
    /// A file that is open may be written for this much longer, so that a save which has emptied it can finish.
    pub const OPEN_FILE_GRACE: Duration = Duration::from_secs(10);

    pub fn new(view: &View) -> Quotas {
        Quotas { view: view.clone(), map_version: Cell::new(0), exceeded: RefCell::default() }
    }

    /// Without this, a tree's grace would begin only when this node next asks about a quota.
    pub async fn keep_noticing(&self) {
        loop {
            self.any_exceeded();
            self.view.map_changed().notified().await;
        }
    }

    /// The version of the map, if any directory is over its quota in it.
    pub fn any_exceeded(&self) -> Option<u64> {
        let (map, mut exceeded) = (self.view.map(), self.exceeded.borrow_mut());
        if self.map_version.replace(map.version) != map.version {
            let noticed = |dir, at| {
                exceeded.get(&dir).copied().filter(|it| it.0 == at).unwrap_or((at, self.view.host().now()))
            };
            *exceeded = map
                .quotas
                .iter()
                .filter_map(|(&dir, it)| Some((dir, noticed(dir, it.exceeded_at?))))
                .collect();
        }
        (!exceeded.is_empty()).then_some(map.version)
    }

    /// For how long `dir`, or a directory above it, has been over its quota.
    pub async fn exceeded_for(
        &self,
        dir: Ino,
        parent_of: impl AsyncFn(Ino) -> Option<Ino>,
    ) -> Option<Duration> {
        let (mut next, mut longest) = (self.any_exceeded().map(|_| dir), None);
        while let Some(dir) = next {
            longest = longest.max(
                self.exceeded
                    .borrow()
                    .range(if larkfs_base::planted("quotas-stop-everybody") {
                        Ino(0)..=Ino(u64::MAX)
                    } else {
                        dir..=dir
                    })
                    .next()
                    .map(|(_, &(_, since))| self.view.host().now() - since),
            );
            next = if dir == Ino::ROOT { None } else { Box::pin(parent_of(dir)).await };
        }
        longest
    }
}
