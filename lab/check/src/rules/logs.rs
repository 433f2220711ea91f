//! Appends. All reads of a log must agree on one sequence of records, which holds each append at
//! most once, in its writer's order, and from the moment that it is owed.

use std::collections::BTreeMap;

use super::writes::Writes;
use super::{Promise, Report};
use crate::content::{CELL_BYTES, Mark};
use crate::history::Shared;
use crate::{Call, Event, History, Reply};

/// The cell at which each record starts, and a read that showed it there.
type Places<'a> = BTreeMap<Mark, (u64, &'a Event)>;

pub(super) fn check(history: &History, writes: &Writes, report: &mut Report) {
    let mut looks: BTreeMap<Shared, Vec<&Event>> = BTreeMap::new();
    for event in &history.events {
        if let Call::Read { file: file @ Shared::Log(_), .. } | Call::Size { file: file @ Shared::Log(_) } =
            event.call
        {
            looks.entry(file).or_default().push(event);
        }
    }
    for (file, looks) in looks {
        if let Some(places) = place_records(file, &looks, writes, report) {
            check_order(file, &places, writes, report);
            looks.iter().for_each(|look| check_length(file, look, &places, writes, report));
        }
    }
}

fn place_records<'a>(
    file: Shared,
    looks: &[&'a Event],
    writes: &Writes,
    report: &mut Report,
) -> Option<Places<'a>> {
    let (mut places, mut by_cell) = (Places::new(), BTreeMap::new());
    for &read in looks {
        let (&Call::Read { mut cell, .. }, Some(Reply::Records(marks))) = (&read.call, &read.reply) else {
            continue;
        };
        let begun = writes.begun(file, read).len();
        for &mark in marks {
            report.count(Promise::Appends);
            let (first_cell, first_read) = *places.entry(mark).or_insert((cell, read));
            let (first_mark, other_read) = *by_cell.entry(cell).or_insert((mark, read));
            let (promise, what, other) = if writes.index(file, mark).is_none_or(|index| index >= begun) {
                (Promise::RightBytes, format!("nobody appended {mark:?}"), read)
            } else if first_cell != cell {
                (Promise::Appends, format!("{mark:?} is at cells {first_cell} and {cell}"), first_read)
            } else if first_mark != mark {
                (Promise::Appends, format!("cell {cell} held {first_mark:?}, then {mark:?}"), other_read)
            } else {
                cell += mark.cells();
                continue;
            };
            report.blame(promise, &what, &[other, read]);
            return None;
        }
    }
    Some(places)
}

fn check_order(file: Shared, places: &Places, writes: &Writes, report: &mut Report) {
    let mut previous = BTreeMap::new();
    for write in writes.of(file) {
        let Some(earlier) = previous.insert(write.session, write) else { continue };
        let Some(&(cell, read)) = places.get(&write.mark) else { continue };
        if places.get(&earlier.mark).is_none_or(|&(earlier_cell, _)| earlier_cell > cell) {
            let events = [earlier.event, write.event, read];
            report.blame(Promise::WriteOrder, "an append overtook an earlier one", &events);
        }
    }
}

fn check_length(file: Shared, look: &Event, places: &Places, writes: &Writes, report: &mut Report) {
    let cells = match (&look.call, &look.reply) {
        (Call::Read { cell, .. }, Some(Reply::Records(marks))) => {
            cell + marks.iter().map(|mark| mark.cells()).sum::<u64>()
        }
        (_, Some(Reply::Size(size))) => size / CELL_BYTES,
        _ => return,
    };
    let begun = writes.begun(file, look);
    if cells > begun.iter().map(|write| write.mark.cells()).sum() {
        return report.blame(Promise::Appends, "the log is longer than all appends together", &[look]);
    }
    for write in begun {
        // A size counts this node's own appends before they have found their place.
        let is_size = matches!(look.call, Call::Size { .. });
        let owed = write.owed_to(look).filter(|&(promise, _)| !is_size || promise != Promise::OwnWrites);
        let Some((promise, proof)) = owed else { continue };
        if promise == Promise::StopSaves {
            report.count(promise);
        }
        let is_missed = match places.get(&write.mark) {
            Some(&(cell, _)) => cell + write.mark.cells() > cells,
            None => !is_size,
        };
        if is_missed {
            return report.blame(promise, "the log misses an append", &[look, write.event, proof]);
        }
    }
}
