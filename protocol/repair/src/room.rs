//! Repair on a disk that is full, and for a slot that has no disk.
//!
//! Repair only asks for room. The cleaner makes it, by rewriting the segment that lacks a fragment, or another.
//! If it cannot, the node's report says so, for the council and the operator.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use larkfs_base::{Instant, Level};
use larkfs_host::{Class, Task};
use larkfs_stripe::Fragment;

use crate::{FetchError, Repair, fetch};

/// About how long the fragments of a rewritten segment take to go.
const REAPING_TIME: Duration = Duration::from_millis(300);
/// Longer than any pause between retries.
const SHORTAGE_MEMORY: Duration = Duration::from_secs(5);
/// By then the cleaner has had its chance.
pub const LASTING_SHORTAGE_TIME: Duration = Duration::from_secs(10);

/// If nothing has been restored for so long, the room that other disks seem to have is of no use.
const STUCK_AFTER: Duration = Duration::from_secs(60);

/// Asks for room for a fragment, or that it be made needless. The answer is whether to look again.
pub struct Plea {
    pub fragment: Fragment,
    /// Whether room has been lacking for [`LASTING_SHORTAGE_TIME`].
    pub has_lasted: bool,
    pub answer: oneshot::Sender<bool>,
}

#[derive(Default)]
pub struct Shortage {
    /// It holds at most one for each restore that is under way.
    pleas: OnceCell<mpsc::UnboundedSender<Plea>>,
    /// Ends the shortage, unless it is replaced first.
    expiry: Cell<Option<Task>>,
    since: Cell<Option<Instant>>,
    restored_at: Cell<Instant>,
}

impl Shortage {
    pub(crate) fn note_restored(&self, now: Instant) {
        self.restored_at.set(now);
    }

    fn is_stuck(&self, now: Instant) -> bool {
        self.since.get().is_some_and(|since| now - since.max(self.restored_at.get()) >= STUCK_AFTER)
    }

    pub(crate) fn has_lasted(&self, now: Instant) -> bool {
        self.since.get().is_some_and(|since| now - since >= LASTING_SHORTAGE_TIME)
    }
}

pub(crate) enum Answer {
    LookAgain,
    SegmentIsGone,
    NoRoom,
}

impl Repair {
    /// For the one part that can make room.
    pub fn pleas(&self) -> mpsc::UnboundedReceiver<Plea> {
        let (sender, receiver) = mpsc::unbounded();
        self.0.shortage.pleas.get_or_init(|| sender);
        receiver
    }

    pub(crate) async fn ask_for_room(&self, fragment: Fragment) -> Answer {
        let view = &self.0.view;
        // Only the stores' word counts, since a rewrite may leave some of a segment behind.
        if matches!(fetch(view, fragment, 0..1, Class::Background).await, Err(FetchError::TooLittle)) {
            return Answer::SegmentIsGone;
        }
        let (answer, answered) = oneshot::channel();
        let has_lasted = self.0.shortage.has_lasted(view.host().now());
        let _or_no_answer =
            self.0.shortage.pleas.get().map(|it| it.unbounded_send(Plea { fragment, has_lasted, answer }));
        if answered.await != Ok(true) {
            self.report_lack_of_room(fragment);
            return Answer::NoRoom;
        }
        view.host().sleep(REAPING_TIME).await;
        Answer::LookAgain
    }

    fn report_lack_of_room(&self, fragment: Fragment) {
        let (repair, view) = (self.clone(), self.0.view.clone());
        self.0.shortage.since.update(|since| since.or(Some(view.host().now())));
        tracing::debug!(segment = %fragment.segment.id, space = ?self.0.store.space(), "no room to restore");
        let is_stuck = self.0.shortage.is_stuck(view.host().now()) && view.map().allows(Level(8));
        view.update_report(|report| (report.repair_lacks_room, report.is_repair_stuck) = (true, is_stuck));
        self.0.shortage.expiry.set(Some(self.0.view.host().spawn_scoped(async move {
            view.host().sleep(SHORTAGE_MEMORY).await;
            view.update_report(|report| (report.repair_lacks_room, report.is_repair_stuck) = (false, false));
            repair.0.shortage.since.set(None);
        })));
    }
}
