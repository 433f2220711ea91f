//! A late fragment on another disk, until its store has it: on its writer's own, or on that of a member of the group
//! which the stripe has left out. So a store that has died costs a save one more fragment, and nobody need know that it is dead.
//!
//! If the store never says so, the copy stays as a stray, which repair hands to its owner or deletes. That must be the
//! exception. Repair cannot tell an owner that lacks a fragment from one that has deleted it, and so brings dead segments back.

use std::cell::Cell;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::{Level, NodeId};
use larkfs_host::Class;
use larkfs_map::Standing;
use larkfs_store::{Keep, StopKeeping};
use larkfs_stripe::Blocks;

use crate::Log;
use crate::place::Placement;

/// The writer's own disk takes the last fragment once it is late by this fraction of what the others took.
const OWN_DELAY_DIVISOR: u32 = 8;
const KEEP_TIME_MAX: Duration = Duration::from_secs(20);
const SLACK_MIN: Duration = Duration::from_millis(10);
/// The copy must still have time to arrive before its stripe is given up.
const SLACK_MAX: Duration = Duration::from_millis(160);
/// So about one stripe in twenty sends a needless copy, while the slack is between its bounds.
const SLACK_DECAY_DIVISOR: u32 = 32;

/// How late a fragment may be before a copy crosses the wire. Overloaded machines answer unevenly, and copies would only add
/// to their load. So this doubles whenever a store has answered sooner than the copy of its fragment. A dead store never does.
#[derive(Default)]
pub struct Slack(Cell<Duration>);

impl Slack {
    fn time(&self) -> Duration {
        self.0.get().max(SLACK_MIN)
    }

    fn note_needless_copy(&self) {
        self.0.set(SLACK_MAX.min(self.time() * 2));
    }

    fn note_timely_fragment(&self) {
        self.0.update(|time| time - time / SLACK_DECAY_DIVISOR);
    }
}

/// To drop it leaves the copy to repair, if one has been begun.
pub struct Keeping(oneshot::Sender<()>);

impl Keeping {
    /// The fragment's store has it, or its stripe was given up.
    pub fn release(self) {
        let _or_nothing_was_kept = self.0.send(());
    }
}

impl Log {
    /// Who would keep the last fragment. It has no other of the stripe, so the loss of one machine still costs only one.
    pub(crate) fn keeper(&self, placement: &Placement) -> Option<NodeId> {
        let (me, map) = (self.0.view.me(), self.0.view.map());
        let is_store_outside = !placement.nodes.contains(&me)
            && map.members.get(&me).is_some_and(|it| it.standing == Standing::Serving);
        if is_store_outside { Some(me) } else { placement.left_out.filter(|_| map.allows(Level(8))) }
    }

    /// For the last fragment of a stripe whose others `took` so long, and half of them only the `typical` time.
    /// The future ends once the copy is on the keeper's disk, and never if that does not take it.
    pub(crate) fn keep_if_late(
        &self,
        keeper: NodeId,
        [typical, took]: [Duration; 2],
        blocks: Blocks,
        group_version: u64,
        class: Class,
    ) -> (Keeping, impl Future<Output = ()> + use<>) {
        let (log, (release, mut released), (tell, kept)) =
            (self.clone(), oneshot::channel(), oneshot::channel());
        let is_own = keeper == self.0.view.me();
        let (delay, meter) = match is_own {
            true => (took / OWN_DELAY_DIVISOR, "log_fragments_kept"),
            // That leaves out what they all spent in the writer's queue, and grows where links or disks are uneven.
            false => (self.0.slack.time() + (took - typical) / 2, "log_fragments_sent_elsewhere"),
        };
        // A write cannot be called off, so this must outlive the save in order to undo it.
        self.0.view.host().spawn(async move {
            let (view, slack) = (&log.0.view, &log.0.slack);
            if view.host().timeout(delay, &mut released).await.is_ok() {
                return slack.note_timely_fragment();
            }
            let (rpc, keep) = (view.rpc(), Keep { fragment: blocks.fragment(), group_version });
            let reply = rpc.call_with_body(keeper, class, &keep, blocks.into_body(), KEEP_TIME_MAX).await;
            let Ok((Ok(()), _)) = reply else { return };
            view.host().meters().add(meter, 1);
            if tell.send(()).is_err() && !is_own {
                view.host().meters().add("log_needless_copies", 1);
                slack.note_needless_copy();
            }
            if released.await.is_ok() {
                let _or_left_to_repair = rpc.call(keeper, &StopKeeping(keep), KEEP_TIME_MAX).await;
            }
        });
        (Keeping(release), async {
            if kept.await.is_err() {
                std::future::pending().await
            }
        })
    }
}
