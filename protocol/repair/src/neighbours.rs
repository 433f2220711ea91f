//! Noticing a last fragment that never came, even if its writer has died.
//!
//! A little after a node stores a fragment, it asks the owners of the stripe's next two whether they have
//! theirs. Two, because one of those who would ask may have been the writer. This costs nothing while
//! nothing is written, however much is stored.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::NodeId;
use larkfs_host::Signal;
use larkfs_store::{Lacking, Suspect, slot_of};
use larkfs_stripe::Fragment;

use crate::{CALL_TIME_MAX, Repair};

/// Long enough for a last fragment to arrive by itself, as nearly all do.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const UNCHECKED_MAX: usize = 65_536;

#[derive(Default)]
struct Unchecked {
    /// Each is a neighbour's fragment, and ours of the same segment.
    pairs: RefCell<BTreeSet<(Fragment, u8)>>,
    grew: Signal,
}

impl Unchecked {
    fn add(&self, theirs: Fragment, ours: u8) {
        if self.pairs.borrow().len() < UNCHECKED_MAX {
            self.pairs.borrow_mut().insert((theirs, ours));
            self.grew.notify();
        }
    }
}

impl Repair {
    pub(crate) async fn check_on_neighbours(self) {
        let (view, store) = (&self.0.view, &self.0.store);
        let unchecked = Rc::new(Unchecked::default());
        let arrivals = unchecked.clone();
        store.on_stored(move |ours| {
            let count = ours.segment.layout.fragments() as u8;
            for step in [1, 2] {
                arrivals.add(Fragment { index: (ours.index + step) % count, ..ours }, ours.index);
            }
        });
        loop {
            unchecked.grew.wait_until(|| !unchecked.pairs.borrow().is_empty()).await;
            let pairs = unchecked.pairs.take();
            view.host().sleep(SETTLING_TIME).await;

            let mut by_owner: BTreeMap<NodeId, Vec<(Fragment, u8)>> = BTreeMap::new();
            for (theirs, index) in
                pairs.into_iter().filter(|&(it, index)| store.has(Fragment { index, ..it }))
            {
                // A node that is down audits its slots when it returns.
                if let Some(slot) = slot_of(&view.map(), theirs).filter(|it| view.map().is_up(it.node)) {
                    by_owner.entry(slot.node).or_default().push((theirs, index));
                }
            }
            join_all(by_owner.into_iter().map(async |(owner, pairs)| {
                let fragments = pairs.iter().map(|&(theirs, _)| theirs).collect();
                let ask = Lacking { map_version: view.map().version, fragments };
                match view.rpc().call(owner, &ask, CALL_TIME_MAX).await {
                    Ok(Ok(lacking)) => {
                        lacking.into_iter().for_each(|it| view.rpc().cast(owner, &Suspect(it)))
                    }
                    _ => pairs.into_iter().for_each(|(theirs, ours)| unchecked.add(theirs, ours)),
                }
            }))
            .await;
        }
    }
}
