//! Saves over a whole file. Between two of them it holds exactly the first; during one, nothing older.

use std::collections::BTreeMap;

use super::{DOUBT_TIME, Promise, Report};
use crate::content::{Mark, Run};
use crate::history::Shared;
use crate::{Call, Event, History, Reply};

pub(super) fn check(history: &History, report: &mut Report) {
    let mut rewrites: BTreeMap<u8, Vec<(&Event, Mark)>> = BTreeMap::new();
    for event in &history.events {
        if let Call::Rewrite { sheet, mark } = event.call {
            rewrites.entry(sheet).or_default().push((event, mark));
        }
    }
    for read in &history.events {
        if let (Call::Read { file: Shared::Sheet(sheet), .. }, Some(Reply::Runs(runs))) =
            (&read.call, &read.reply)
        {
            let all = rewrites.get(sheet).map_or(&[][..], Vec::as_slice);
            check_read(read, runs, &all[..all.partition_point(|(it, _)| it.began <= read.ended)], report);
        }
    }
}

/// Whether a buffered read may have shown parts of two versions of a cell.
pub(super) fn may_be_torn(history: &History, read: &Event, sheet: u8) -> bool {
    history.events.iter().any(|rewrite| {
        let end = if rewrite.is_done() { rewrite.ended } else { rewrite.began + DOUBT_TIME };
        matches!(rewrite.call, Call::Rewrite { sheet: its, .. } if its == sheet)
            && rewrite.began <= read.ended
            && read.began <= end
    })
}

fn check_read(read: &Event, runs: &[Run], begun: &[(&Event, Mark)], report: &mut Report) {
    report.count(Promise::Rewrites);
    let last_saved = begun.iter().rposition(|(rewrite, _)| rewrite.is_done() && rewrite.ended < read.began);
    let (earlier, later) = begun.split_at(last_saved.map_or(0, |index| index + 1));
    let (proof, saved) = earlier.last().copied().unwrap_or((read, Mark::BLANK));
    let recent = earlier.iter().rev().take_while(|(rewrite, _)| rewrite.began + DOUBT_TIME > proof.began);
    let in_doubt = recent.filter(|(rewrite, _)| !rewrite.is_done());
    let unsettled: Vec<Mark> = in_doubt.chain(later).map(|&(_, mark)| mark).collect();
    let is_right = match runs {
        _ if !unsettled.is_empty() => {
            runs.iter().all(|run| [saved, Mark::BLANK].contains(&run.mark) || unsettled.contains(&run.mark))
        }
        [] => saved == Mark::BLANK,
        _ => runs == [Run { mark: saved, cells: saved.cells() }],
    };
    if !is_right {
        report.blame(Promise::Rewrites, "a file is not as it was last saved", &[read, proof]);
    }
}
