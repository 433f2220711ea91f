//! What a node does about bad paths to single peers, which its calls go round by themselves where they can.
//!
//! It reports one of them, for status to name. And where no route is left, the cluster is split as far as connections
//! go, though every lease is renewed. The side with most of the council then stays on duty, as it would in a partition,
//! and the nodes of the other side count as sick.

use std::rc::Rc;

use futures::future::select;

use crate::membership::Local;

impl Local {
    pub(super) async fn keep_reporting_paths(self: Rc<Self>) {
        let rpc = self.view.rpc();
        loop {
            let changed = select(rpc.paths_changed().notified(), self.atlas.members_changed().notified());
            let map = self.view.map();
            // Status names a node that is down or sick for what it is, and not for the paths to it.
            let bad_path = rpc.bad_paths().into_iter().find(|&peer| map.is_up(peer));
            self.view.update_report(|report| report.bad_path = bad_path);
            if !rpc.blocked_paths().is_empty() {
                map.council.seats.iter().for_each(|seat| rpc.doubt_path_to(seat.node));
            }
            changed.await;
        }
    }

    pub(super) fn is_blocked_from_the_council(&self) -> bool {
        let (map, blocked) = (self.view.map(), self.view.rpc().blocked_paths());
        let seats = &map.council.seats;
        seats.iter().filter(|seat| blocked.contains(&seat.node)).count() * 2 > seats.len()
    }
}
