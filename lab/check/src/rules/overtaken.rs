//! A node's unsaved writes fail if another node rewrites their file while it is away.

use super::failures::LOCK_NEWS_TIME;
use crate::history::{Session, Shared};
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
        _ => return false,
    };
    // Appends overtake nothing.
    if matches!(file, Shared::Log(_)) {
        return false;
    }
    let is_absence = |it: &&crate::Outage| it.node == failed.node && it.kind == OutageKind::Absence;
    history.outages.iter().filter(is_absence).any(|absence| {
        let news_end = absence.until.saturating_add(LOCK_NEWS_TIME);
        let has_unsaved_write = |is_own: bool| {
            writes().any(|(write, its_file, session)| {
                its_file == file
                    && (write.node == failed.node) == is_own
                    && write.began <= news_end.min(failed.ended)
                    && !is_saved_before(history, write, session, absence.from)
            })
        };
        absence.from <= failed.ended
            && opened_by <= news_end
            && has_unsaved_write(true)
            && has_unsaved_write(false)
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
