//! Answers that are wrong on their face, errors that no fault excuses, and calls that hang.

use std::collections::BTreeSet;
use std::time::Duration;

use super::writes::Writes;
use super::{Promise, Report, held_copies, ledgers, noisy_doors, overtaken, sheets};
use crate::content::{Mark, wrong_cell};
use crate::history::{Gaze, Shared};
use crate::noise::MAKE_NOISE;
use crate::{Call, Event, Fault, History, Nanos, Outage, OutageKind, Reply};

/// How long after a node is back it may still learn that it lost a lock, or a file.
pub(super) const LOCK_NEWS_TIME: Nanos = 15_000_000_000;
/// How long after a node is back a worker may still try a descriptor from before the crash.
const OLD_DESCRIPTOR_TIME: Nanos = 2_000_000_000;
/// How long a node may take to leave the list of a file's writers, if it must wait for a new manager.
pub(super) const LISTED_AFTER_DROP_TIME: Nanos = 5_000_000_000;
/// A node that is away for longer loses the deleted files that it has open.
const OPEN_FILES_KEPT: Nanos = 600_000_000_000;
/// Longer than any wait that one fault may cause, also on a busy host. The simulator has a tighter limit of its own.
const WAIT_MAX: Duration = Duration::from_secs(60);

pub(super) fn check(history: &History, writes: &Writes, report: &mut Report) {
    for event in &history.events {
        let outages = || history.outages.iter().filter(|outage| outage.node == event.node);
        match &event.reply {
            // The keepsakes' rule knows whether the file was finished.
            Some(Reply::Garbage(_)) if matches!(event.call, Call::Fetch { .. }) => {}
            Some(Reply::Garbage(error)) if may_be_torn(history, writes, event, error) => {}
            Some(Reply::Garbage(_)) => report.blame(Promise::RightBytes, "wrong bytes", &[event]),
            Some(Reply::Absurd(_)) => report.blame(Promise::Namespace, "an impossible answer", &[event]),
            Some(Reply::Runs(_) | Reply::Records(_) | Reply::Holds(_)) => report.count(Promise::RightBytes),
            Some(Reply::Failed(Fault::NoSpace)) if history.may_fill && !must_go_on_when_full(&event.call) => {
            }
            Some(Reply::Failed(_)) if claims_no_room_for_stores(history, event) => {}
            Some(Reply::Failed(fault)) if is_an_answer(&event.call, fault) => {}
            Some(Reply::Failed(fault))
                if tells_of_dropped_writes(fault) && reports_killed_writers(history, event) => {}
            Some(Reply::Failed(fault))
                if (tells_of_dropped_writes(fault) || is_bus_error(fault))
                    && overtaken::excuses(history, event) => {}
            Some(Reply::Failed(fault))
                if is_io_error(fault) && noisy_doors::refuses_a_link(history, event) => {}
            Some(Reply::Failed(fault))
                if is_io_error(fault) && noisy_doors::was_overtaken(history, event) => {}
            Some(Reply::Failed(fault)) if held_copies::excuses(history, event, fault) => {}
            Some(Reply::Failed(fault)) if refuses_a_file_left_open(history, event, fault) => {}
            Some(Reply::Failed(fault)) if refuses_a_file_with_pages(history, event, fault) => {}
            Some(Reply::Failed(fault)) => {
                let is_excused = outages().any(|it| excuses(it, event, fault));
                if event.call == Call::Audit || !is_excused {
                    report.blame(Promise::NoErrors, "a call failed on a healthy node", &[event]);
                }
            }
            Some(Reply::Done | Reply::Denied | Reply::Size(_) | Reply::Shape { .. } | Reply::Offset(_)) => {
                report.count(Promise::NoErrors)
            }
            None => {
                let crashed =
                    |outage: &Outage| outage.kind == OutageKind::Crash && outage.until >= event.began;
                if !outages().any(crashed) {
                    report.blame(Promise::Progress, "a call never returned", &[event]);
                }
            }
        }
        if let (Call::Reread { mark }, Some(Reply::Holds(held))) = (&event.call, &event.reply) {
            report.count(Promise::OpenFiles);
            if held != mark {
                report.blame(Promise::OpenFiles, "an open file has changed", &[event]);
            }
        }
        if event.call == Call::Audit && event.is_done() {
            report.count(Promise::Progress);
        }
    }
    for event in history.hung_before_a_crash(WAIT_MAX).filter(|event| event.is_hurried()) {
        report.blame(Promise::Progress, "a call hung until its node crashed", &[event]);
    }
    if !report.checked.contains_key(&Promise::Progress) {
        report.fail(Promise::Progress, "no node finished an audit");
    }
}

fn may_be_torn(history: &History, writes: &Writes, read: &Event, error: &str) -> bool {
    match (&read.call, wrong_cell(error).filter(|_| history.buffered_reads)) {
        (&Call::Read { file: Shared::Sheet(sheet), .. }, Some(_)) => {
            sheets::may_be_torn(history, read, sheet)
        }
        (&Call::Read { file: file @ Shared::Ledger(_), .. }, Some(cell)) => {
            ledgers::may_be_torn(read, file, cell, writes)
        }
        _ => false,
    }
}

/// A load or store that would have given `SIGBUS`.
fn is_bus_error(fault: &Fault) -> bool {
    *fault == rustix::io::Errno::FAULT.into()
}

/// N441. Whether only a lack of room would excuse the failure of a mapping, or of its descriptor's read.
pub(crate) fn claims_no_room_for_stores(history: &History, event: &Event) -> bool {
    let Some(fault) = event.fault().filter(|_| history.may_fill) else { return false };
    let is_its_error = match event.call {
        Call::Write { file: Shared::Canvas, .. } => is_bus_error(fault),
        Call::Read { file: Shared::Canvas, .. } => *fault == Fault::NoSpace,
        _ => false,
    };
    is_its_error
        && overtaken::has_stores_beside_others(history, event)
        && !(is_bus_error(fault) && overtaken::excuses(history, event))
        && !history.outages.iter().any(|it| it.node == event.node && excuses(it, event, fault))
}

fn is_io_error(fault: &Fault) -> bool {
    matches!(fault, Fault::Other(words) if *words == rustix::io::Errno::IO.to_string())
}

/// A real mount can only say `EIO`. The simulator has the client's own words.
fn tells_of_dropped_writes(fault: &Fault) -> bool {
    is_io_error(fault) || matches!(fault, Fault::Other(words) if words.contains("dropped writes"))
}

/// A node drops the writes that killed programs left unsaved while it was away, and the next `fsync` of such a file there
/// says so. Once the file has had an `fsync` well after the node's return, there is nothing left to say.
fn reports_killed_writers(history: &History, failed: &Event) -> bool {
    let events = || history.events.iter().filter(|event| event.node == failed.node);
    let Call::Save { session, close: false } = failed.call else { return false };
    let writes = events().filter_map(|event| match event.call {
        Call::Write { file, session, .. } => Some((event, file, session)),
        _ => None,
    });
    let Some((_, file, _)) = writes.clone().find(|&(_, _, its)| its == session) else { return false };
    let writes = Vec::from_iter(writes.filter(|&(_, its, _)| its == file));
    let sessions = BTreeSet::from_iter(writes.iter().map(|&(_, _, session)| session));
    let saves = Vec::from_iter(events().filter_map(|event| match event.call {
        Call::Save { session, close } if sessions.contains(&session) => Some((event, session, close)),
        _ => None,
    }));
    let was_left_unsaved = |kill: &Outage| {
        writes.iter().any(|&(write, _, session)| {
            let saves_it = |&(save, its, _): &(&Event, _, _)| {
                its == session && save.began >= write.ended && save.is_done()
            };
            write.began <= kill.until && !saves.iter().any(saves_it)
        })
    };
    let outages = |kind| history.outages.iter().filter(move |it| it.node == failed.node && it.kind == kind);
    let news_end = |outage: &Outage| outage.until.saturating_add(LOCK_NEWS_TIME);
    outages(OutageKind::Absence).filter(|absence| absence.from <= failed.ended).any(|absence| {
        let is_near = |kill: &&Outage| kill.from <= news_end(absence) && absence.from <= news_end(kill);
        let has_settled_it = |&(save, _, close): &(&Event, _, bool)| {
            let has_answered = save.is_done() || save.fault().is_some_and(tells_of_dropped_writes);
            !close && has_answered && save.began > news_end(absence) && save.ended < failed.began
        };
        outages(OutageKind::Crash).filter(is_near).any(was_left_unsaved) && !saves.iter().any(has_settled_it)
    })
}

/// Whether only a blank scene under its old name would excuse a move's error.
pub(super) fn claims_a_blank_scene(history: &History, event: &Event) -> bool {
    event.fault().is_some_and(|fault| {
        refuses_a_file_left_open(history, event, fault)
            && !refuses_a_file_with_pages(history, event, fault)
            && !history.outages.iter().any(|it| it.node == event.node && excuses(it, event, fault))
    })
}

/// A blank scene is created in place, and dropped with no `close`. If its node goes just then, nobody knows whether it was
/// written, so it cannot be moved: for good after a crash, and otherwise until that node is back.
fn refuses_a_file_left_open(history: &History, failed: &Event, fault: &Fault) -> bool {
    let Call::Move { from, .. } = failed.call else { return false };
    let is_blank = |event: &&Event| {
        matches!(event.call, Call::Publish { to, mark: Mark::BLANK, .. } if to.pair == from.pair)
            && event.began <= failed.ended
            && !matches!(event.fault(), Some(Fault::Exists))
    };
    let was_left_open = |created: &Event| {
        history.outages.iter().any(|outage| {
            outage.node == created.node
                && created.began <= outage.until
                && outage.from <= failed.ended.min(created.ended.saturating_add(LISTED_AFTER_DROP_TIME))
                && may_hide_writes_from(outage, failed)
        })
    };
    tells_of_dropped_writes(fault) && history.events.iter().filter(is_blank).any(was_left_open)
}

/// B9. A scene that is held open `O_RDWR` gets pages when its node reads it, and a mapping of those could be stored to unseen.
/// If its node then goes, it gets no new name.
fn refuses_a_file_with_pages(history: &History, failed: &Event, fault: &Fault) -> bool {
    let Call::Move { from, .. } = failed.call else { return false };
    let had_pages = |outage: &Outage| {
        let events = || {
            let end = outage.until.min(failed.ended);
            history.events.iter().filter(move |it| it.node == outage.node && it.began <= end)
        };
        let is_held = |mark| {
            let (holding, closing) = (Call::hold(mark), Call::let_go_of(mark));
            let is_past = |it: &Event| it.ended.saturating_add(LISTED_AFTER_DROP_TIME) < outage.from;
            events().any(|it| it.call == holding) && !events().any(|it| it.call == closing && is_past(it))
        };
        let may_read = |it: &Event, mark| match (&it.call, &it.reply) {
            (Call::Load { .. }, Some(Reply::Holds(read))) | (Call::Reread { mark: read }, _) => *read == mark,
            (Call::Load { at }, None | Some(Reply::Done)) => at.pair == from.pair && it.ended >= outage.from,
            _ => false,
        };
        events().any(|it| {
            matches!(it.call, Call::Publish { to, mark, .. }
                if to.pair == from.pair && is_held(mark) && events().any(|it| may_read(it, mark)))
        })
    };
    history.buffered_reads
        && tells_of_dropped_writes(fault)
        && history
            .outages
            .iter()
            .any(|it| it.from <= failed.ended && may_hide_writes_from(it, failed) && had_pages(it))
}

/// After a crash that is so for good, and otherwise until the node is back.
pub(super) fn may_hide_writes_from(outage: &Outage, call: &Event) -> bool {
    match outage.kind {
        OutageKind::Crash => true,
        OutageKind::Absence => call.began <= outage.until.saturating_add(LOCK_NEWS_TIME),
        _ => false,
    }
}

/// Reads and deletes. But a node must place its own appends before it can read past them.
fn must_go_on_when_full(call: &Call) -> bool {
    use Call::*;
    match call {
        Read { file, .. } => !matches!(file, Shared::Log(_)),
        Touch { .. } | Size { .. } | Load { .. } | Reread { .. } | Exists { .. } | Fetch { .. } => true,
        Inventory | Peek { .. } | ReadLabel { .. } | Knock { .. } | Remove { .. } | Discard { .. } => true,
        OpenStencil { .. } | RemoveStencil { .. } => true,
        Look { gaze, .. } => !matches!(gaze, Gaze::Pages { by_copy: true, .. }),
        _ => false,
    }
}

/// Other rules judge these.
fn is_an_answer(call: &Call, fault: &Fault) -> bool {
    match call {
        Call::Publish { .. } | Call::Move { .. } | Call::Remove { .. } => {
            matches!(fault, Fault::NotFound | Fault::Exists)
        }
        Call::Load { .. } | Call::Exists { .. } | Call::Fetch { .. } | Call::Discard { .. } => {
            *fault == Fault::NotFound
        }
        Call::OpenStencil { .. } | Call::RemoveStencil { .. } => *fault == Fault::NotFound,
        // Somebody may discard it half made, between its two opens.
        Call::Keep { .. } => *fault == Fault::NotFound,
        _ => false,
    }
}

fn excuses(outage: &Outage, event: &Event, fault: &Fault) -> bool {
    let is_under_lock = match &event.call {
        // The workers that take locks are one process, so another of them may hold a lost one.
        Call::Step(what) => what == "open a counter" || what == "open for ranges",
        call => {
            matches!(call, Call::Swap { .. } | Call::Peek { .. } | Call::Grip { .. } | Call::Confirm { .. })
        }
    };
    let may_be_deleted = match &event.call {
        Call::Step(what) => what == "read an open scene",
        Call::Edit { .. } | Call::Look { .. } => true,
        call => matches!(call, Call::Reread { .. } | Call::Keep { .. } | Call::Fetch { .. }),
    };
    outage.from <= event.ended
        && match (outage.kind, fault) {
            // A worker that takes only locks may rest for seconds before it first tries its old descriptor.
            (OutageKind::Unmount, _) => {
                matches!(*fault, Fault::DeadDirectory { last_used_at } if last_used_at <= outage.until
                    && Duration::from_nanos(outage.from.saturating_sub(last_used_at)) < WAIT_MAX)
            }
            (OutageKind::Crash, Fault::Disconnected | Fault::DeadDirectory { .. }) => match event.call {
                // A dead mount's pages serve it for as long as the kernel keeps them.
                Call::Look { gaze: Gaze::Pages { opened_at, .. }, .. } => opened_at <= outage.until,
                _ => event.began <= outage.until.saturating_add(OLD_DESCRIPTOR_TIME),
            },
            (OutageKind::SickDisk | OutageKind::GuardFrozen | OutageKind::GuardKilled, _) => false,
            // Through a real mount, a lost lock is an I/O error.
            (_, Fault::LockLost | Fault::Other(_)) if is_under_lock => {
                event.began <= outage.until.saturating_add(LOCK_NEWS_TIME)
            }
            (OutageKind::Absence, Fault::Refused(_)) if may_be_deleted => {
                event.ended.min(outage.until) - outage.from > OPEN_FILES_KEPT
                    && event.began <= outage.until.saturating_add(LOCK_NEWS_TIME)
            }
            (OutageKind::Crash, Fault::Other(_)) => match event.call {
                Call::Touch { mapped_at, .. } => mapped_at <= outage.until,
                Call::Write { file: Shared::Canvas, .. } => {
                    event.began <= outage.until.saturating_add(OLD_DESCRIPTOR_TIME)
                }
                // A change that a crash has left in doubt is reported only when its noise ends.
                Call::Step(ref step) if step.starts_with(MAKE_NOISE) => {
                    event.began <= outage.until.saturating_add(OLD_DESCRIPTOR_TIME)
                }
                _ => event.began <= outage.until,
            },
            _ => false,
        }
}
