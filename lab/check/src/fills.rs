//! Judging `ENOSPC`. It is a right answer only while the live data does not fit on the nodes that are up.

use std::time::Duration;

use crate::rules::claims_no_room_for_stores;
use crate::{Fault, History, Line, Promise, Report};

/// Of what users may fill.
const FULL_FROM_PERCENT: u64 = 90;
/// A write that was refused in the background is reported by a later call.
const REPORTING_TIME: Duration = Duration::from_secs(5);

/// How full the cluster has been, in the order of time.
#[derive(Default)]
pub struct Fills(Vec<(Duration, u64)>);

impl Fills {
    pub fn of(lines: &[Line]) -> Fills {
        let mut fills = Vec::from_iter(lines.iter().filter_map(|line| match *line {
            Line::Fill { at, percent } => Some((Duration::from_nanos(at), percent)),
            _ => None,
        }));
        fills.sort();
        Fills(fills)
    }

    pub fn note(&mut self, now: Duration, percent: u64) {
        self.0.push((now, percent));
    }

    pub fn check(&self, history: &History, report: &mut Report) {
        let refusals = history.events.iter().filter(|event| {
            event.fault() == Some(&Fault::NoSpace) || claims_no_room_for_stores(history, event)
        });
        let with_fill = refusals.map(|refusal| {
            let [began, ended] = [refusal.began, refusal.ended].map(Duration::from_nanos);
            let first = self.0.partition_point(|&(at, _)| at + REPORTING_TIME < began);
            let during = self.0[first..].iter().take_while(|&&(at, _)| at <= ended);
            (during.map(|&(_, percent)| percent).max().unwrap_or(0), refusal)
        });
        if let Some((percent, refusal)) = with_fill.min_by_key(|&(percent, _)| percent)
            && percent < FULL_FROM_PERCENT
        {
            report.fail(Promise::NoErrors, format!("a call found no room at {percent}% full\n    {refusal}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, Event, Reply};

    #[test]
    fn a_refusal_is_right_only_if_the_cluster_was_full_at_about_that_time() {
        let fills =
            Fills((0..60).map(|at| (Duration::from_secs(at), if at == 20 { 99 } else { 60 })).collect());
        let is_right = |second: u64| {
            let (began, reply) = (second * 1_000_000_000, Some(Reply::Failed(Fault::NoSpace)));
            let refusal = Event { node: 0, call: Call::Step("write".into()), began, ended: began + 1, reply };
            let mut report = Report::default();
            fills.check(&History { events: vec![refusal], ..History::default() }, &mut report);
            report.violations.is_empty()
        };
        assert_eq!([10, 20, 24, 30].map(is_right), [false, true, true, false]);
    }
}
