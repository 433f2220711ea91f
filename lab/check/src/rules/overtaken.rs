//! A node's unsaved writes fail if another node rewrites their file while it is away, or if it crashes.
//! So do stores to a mapping that find no room before another node saves their file.

use super::failures::LOCK_NEWS_TIME;
use crate::history::{Edit, Session, Shared};
use crate::workload::OPEN_TO_MAP;
use crate::{Call, Event, History, Nanos, OutageKind};

/// Whether `failed` went through a descriptor that was open when such writes were dropped.
pub(super) fn excuses(history: &History, failed: &Event) -> bool {
    let writes = || {
        history.events.iter().filter_map(|event| match event.call {
            Call::Write { file, session, .. } => Some((event, file, session)),
            _ => None,
        })
    };
    let (file, opened_by) = match failed.call {
        Call::Write { session, .. } | Call::Save { session, .. } => {
            let Some((first, file, _)) = writes().find(|it| it.2 == session) else { return false };
            (file, first.began)
        }
        Call::Read { file, .. } => (file, failed.began),
        Call::Touch { file, mapped_at, .. } => (file, mapped_at),
        Call::Edit { id, .. } | Call::Look { id, .. } => return has_lost_edits(history, failed, id),
        _ => return false,
    };
    history.outages.iter().filter(|it| it.node == failed.node).any(|absence| {
        let news_time = if absence.kind == OutageKind::Crash { 0 } else { LOCK_NEWS_TIME };
        let news_end = absence.until.saturating_add(news_time);
        let has_unsaved_write = |is_own: bool| {
            writes().any(|(write, its_file, session)| {
                its_file == file
                    && (write.node == failed.node) == is_own
                    && write.began <= news_end.min(failed.ended)
                    && !is_saved_before(history, write, session, absence.from)
            })
        };
        let are_dropped = || match absence.kind {
            // Appends overtake nothing.
            OutageKind::Absence => !matches!(file, Shared::Log(_)) && has_unsaved_write(false),
            kind => kind == OutageKind::Crash,
        };
        absence.from <= failed.ended && opened_by <= news_end && has_unsaved_write(true) && are_dropped()
    })
}

/// Whether the mapping that `failed` went through had unsaved stores, and another node had some at the same time or later.
pub(super) fn has_stores_beside_others(history: &History, failed: &Event) -> bool {
    let store = |event: &Event| match event.call {
        Call::Write { file: Shared::Canvas, session, .. } if event.is_done() => Some(session),
        _ => None,
    };
    let earlier = || history.events.iter().rev().filter(|it| it.began < failed.ended);
    let own = earlier().filter(|it| it.node == failed.node && it.began < failed.began);
    let of_mapping = own.take_while(|it| !matches!(&it.call, Call::Step(what) if what == OPEN_TO_MAP));
    let is_unsaved = |write, time| store(write).is_some_and(|it| !is_saved_before(history, write, it, time));
    let Some(first) = of_mapping.filter(|it| is_unsaved(it, failed.began)).last() else { return false };
    earlier().any(|it| it.node != failed.node && is_unsaved(it, first.began))
}

/// Whether the node has crashed with an edit of the stencil unsaved.
fn has_lost_edits(history: &History, failed: &Event, stencil: u64) -> bool {
    let crashes = history.outages.iter().filter(|it| it.node == failed.node && it.kind == OutageKind::Crash);
    crashes.filter(|crash| crash.from <= failed.ended).any(|crash| {
        let mut earlier =
            history.events.iter().rev().filter(|it| it.node == failed.node && it.began <= crash.until);
        let is_last_unsaved = earlier.find_map(|event| match event.call {
            Call::Edit { id, edit } if id == stencil => {
                Some(!event.is_done() || matches!(edit, Edit::Write { .. } | Edit::Speckle { .. }))
            }
            _ => None,
        });
        is_last_unsaved == Some(true)
    })
}

fn is_saved_before(history: &History, write: &Event, session: Session, time: Nanos) -> bool {
    let later = &history.events[history.events.partition_point(|event| event.began < write.ended)..];
    later.iter().take_while(|event| event.began < time).any(|event| {
        matches!(event.call, Call::Save { session: its, .. } if its == session)
            && event.is_done()
            && event.ended < time
    })
}
