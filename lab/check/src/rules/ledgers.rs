//! Overwrites. Every cell has one writer at a time, so it must show the latest write that is owed
//! to the reader, or a later one.

use std::collections::{BTreeMap, BTreeSet};

use super::writes::{Write, Writes};
use super::{DOUBT_TIME, Promise, Report};
use crate::content::{CELL_BYTES, Mark, Run};
use crate::history::Shared;
use crate::{Call, Event, History, Nanos, OutageKind, Reply};

/// The "moment" that docs/semantics.md allows a guard that can run again.
const GUARD_WAKING_TIME: Nanos = 500_000_000;

pub(super) fn check(history: &History, writes: &Writes, report: &mut Report) {
    for event in &history.events {
        match (&event.call, &event.reply) {
            (&Call::Read { file: file @ Shared::Ledger(_), cell, cells }, Some(Reply::Runs(runs))) => {
                check_read(event, file, cell, padded(runs, cells), history, writes, report);
            }
            (&Call::Read { file: file @ Shared::Canvas, cell, cells }, Some(Reply::Runs(runs))) => {
                report.count(Promise::Stores);
                let mut found = Report::default();
                check_read(event, file, cell, padded(runs, cells), history, writes, &mut found);
                found.violations.into_iter().for_each(|broken| report.fail(Promise::Stores, broken.evidence));
            }
            (&Call::Touch { file, cell, mapped_at, .. }, Some(Reply::Runs(runs)))
                if is_guarded(history, event, mapped_at) =>
            {
                check_touch(event, file, cell, runs, writes, report);
            }
            (&Call::Size { file: file @ Shared::Ledger(_) }, &Some(Reply::Size(size))) => {
                check_size(event, size, writes.begun(file, event), report);
            }
            _ => {}
        }
    }
}

/// Whether a buffered read may have shown parts of two versions of `cell`.
pub(super) fn may_be_torn(read: &Event, file: Shared, cell: u64, writes: &Writes) -> bool {
    let may_tear = |write: &Write| {
        let is_split_there =
            write.split_at.is_some_and(|byte| byte / CELL_BYTES == cell && byte % CELL_BYTES != 0);
        (write.cell..write.end()).contains(&cell) && may_land_during(write, read)
            || is_split_there && write.owed_to(read).is_none()
    };
    writes.begun(file, read).iter().any(may_tear)
}

fn may_land_during(write: &Write, read: &Event) -> bool {
    write.owed_to(read).is_none() && (write.saved.is_some() || read.began <= write.event.began + DOUBT_TIME)
}

/// A crash between the two pieces of a write leaves the first for good.
fn lacks_second_piece(write: &Write, missed_cell: u64, first: u64, runs: &[Run]) -> bool {
    let marks = runs.iter().flat_map(|run| std::iter::repeat_n(run.mark, run.cells as usize));
    let last_shown = (first..).zip(marks).filter(|&(_, mark)| mark == write.mark).last();
    write.saved.is_none()
        && write
            .split_at
            .zip(last_shown)
            .is_some_and(|(byte, (cell, _))| cell + 1 == byte / CELL_BYTES && cell < missed_cell)
}

/// What lies past the end of the file must be as unwritten as a hole.
fn padded(runs: &[Run], cells: u64) -> Vec<Run> {
    let short = cells.saturating_sub(runs.iter().map(|run| run.cells).sum());
    let runs = runs.iter().copied().chain([Run { mark: Mark::BLANK, cells: short }]);
    runs.filter(|run| run.cells > 0).collect()
}

fn check_read(
    read: &Event,
    file: Shared,
    first: u64,
    runs: Vec<Run>,
    history: &History,
    writes: &Writes,
    report: &mut Report,
) {
    let begun = writes.begun(file, read);
    let find = |run: &Run| writes.index(file, run.mark).filter(|&index| index < begun.len());
    let mut latest_shown = BTreeMap::new();
    let landing = begun.iter().filter(|write| history.buffered_reads && may_land_during(write, read));
    let unordered = BTreeSet::from_iter(landing.map(|write| write.session));
    for index in runs.iter().filter_map(find).filter(|&index| !unordered.contains(&begun[index].session)) {
        let latest = latest_shown.entry(begun[index].session).or_insert(index);
        *latest = index.max(*latest);
    }
    report.count(Promise::WriteOrder);
    let mut end = first;
    for run in &runs {
        let start = end;
        end += run.cells;
        let shown = find(run);
        if let Some((promise, _)) = shown.and_then(|index| begun[index].owed_to(read)) {
            report.count(promise);
        }
        if run.mark != Mark::BLANK && shown.is_none_or(|at| start < begun[at].cell || begun[at].end() < end) {
            return report.blame(Promise::RightBytes, &format!("nobody wrote {run:?} there"), &[read]);
        }
        let later = begun.iter().enumerate().skip(shown.map_or(0, |index| index + 1));
        for (index, missed) in later.filter(|(_, write)| write.cell < end && start < write.end()) {
            let overtaken = latest_shown.get(&missed.session).filter(|&&latest| {
                latest > index || latest == index && !lacks_second_piece(missed, start, first, &runs)
            });
            let owed = missed.owed_to(read).or(overtaken.map(|&at| (Promise::WriteOrder, begun[at].event)));
            if let Some((promise, proof)) = owed {
                let what = format!("cells {start}..{end} show {:?}, and miss a later write", run.mark);
                return report.blame(promise, &what, &[read, missed.event, proof]);
            }
        }
    }
}

pub(super) fn is_guarded(history: &History, touch: &Event, mapped_at: Nanos) -> bool {
    let mut earlier = history.outages.iter().filter(|it| it.node == touch.node && it.from <= touch.ended);
    !earlier.any(|outage| match outage.kind {
        OutageKind::GuardFrozen => touch.began <= outage.until.saturating_add(GUARD_WAKING_TIME),
        OutageKind::GuardKilled => mapped_at <= outage.until,
        OutageKind::Crash | OutageKind::Absence | OutageKind::SickDisk | OutageKind::Unmount => false,
    })
}

/// Pages are dropped after a commit and before its reply, so a mapping may lag behind others' reads.
fn check_touch(touch: &Event, file: Shared, first: u64, runs: &[Run], writes: &Writes, report: &mut Report) {
    report.count(Promise::Mappings);
    let (begun, mut end) = (writes.begun(file, touch), first);
    for run in runs {
        let start = end;
        end += run.cells;
        let shown = writes.index(file, run.mark).filter(|&index| index < begun.len());
        if run.mark != Mark::BLANK && shown.is_none_or(|at| start < begun[at].cell || begun[at].end() < end) {
            return report.blame(Promise::RightBytes, &format!("nobody wrote {run:?} there"), &[touch]);
        }
        let later = &begun[shown.map_or(0, |index| index + 1)..];
        for missed in later.iter().filter(|write| write.cell < end && start < write.end()) {
            if let Some((_, proof)) = missed.owed_to(touch).filter(|&(why, _)| why != Promise::WriteOrder) {
                let what = format!("mapped cells {start}..{end} show {:?}, and miss a later write", run.mark);
                return report.blame(Promise::Mappings, &what, &[touch, missed.event, proof]);
            }
        }
    }
}

fn check_size(call: &Event, size: u64, begun: &[Write], report: &mut Report) {
    if size != 0
        && !begun.iter().any(|write| write.end() * CELL_BYTES == size || write.split_at == Some(size))
    {
        return report.blame(Promise::RightBytes, "no write ended at that size", &[call]);
    }
    let mut beyond = begun.iter().filter(|write| write.end() * CELL_BYTES > size);
    if let Some((missed, (promise, proof))) = beyond.find_map(|write| Some((write, write.owed_to(call)?))) {
        report.blame(promise, "the size misses a write", &[call, missed.event, proof]);
    }
}
