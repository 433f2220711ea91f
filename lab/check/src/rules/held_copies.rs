//! A `copy_file_range` that a lapse has held fails with `EPERM` if its file may have grown meanwhile.

use std::collections::BTreeSet;

use super::failures::LOCK_NEWS_TIME;
use crate::history::Gaze;
use crate::{Call, Event, Fault, History, Outage, OutageKind};

/// So many absent nodes may be most of the council, without which every lease lapses.
const COUNCIL_MAJORITY: usize = 3;

pub(super) fn excuses(history: &History, failed: &Event, fault: &Fault) -> bool {
    let Call::Look { id: stencil, gaze: Gaze::Pages { by_copy: true, .. } } = failed.call else {
        return false;
    };
    let is_near = |it: &&Outage| {
        matches!(it.kind, OutageKind::Crash | OutageKind::Absence)
            && it.from <= failed.ended
            && failed.began <= it.until.saturating_add(LOCK_NEWS_TIME)
    };
    let near = || history.outages.iter().filter(is_near);
    let absent_at = |time| near().filter(move |it| (it.from..it.until).contains(&time)).map(|it| it.node);
    let was_edited_since = |time| {
        let edits =
            history.events.iter().filter(|it| matches!(it.call, Call::Edit { id, .. } if id == stencil));
        edits.filter(|it| it.began <= failed.ended).any(|it| it.ended >= time)
    };
    *fault == rustix::io::Errno::PERM.into()
        && near().any(|it| {
            (it.node == failed.node || BTreeSet::from_iter(absent_at(it.from)).len() >= COUNCIL_MAJORITY)
                && was_edited_since(it.from)
        })
}
