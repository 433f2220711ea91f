//! Judging `ENOSPC`. It is a right answer only while the live data does not fit on the nodes that are up.

use std::time::Duration;

use larkfs_check::{Fault, History, Promise, Report};
use larkfs_map::Space;

use crate::studio::{State, Station, Studio};

/// Of what users may fill.
const FULL_FROM_PERCENT: u64 = 90;
/// A write that was refused in the background is reported by a later call.
const REPORTING_TIME: Duration = Duration::from_secs(5);

/// How full the cluster has been, at each tick.
#[derive(Default)]
pub(crate) struct Fills(Vec<(Duration, u64)>);

impl Fills {
    /// The live data on the nodes that are up and one more save, in percent of their room, by their own reports and not the council's.
    /// The newest map says which are up, since a node that is cut off goes on thinking that it is.
    /// It is 100 where the room is not where it is needed: metadata has filled a disk, or others have filled one beside
    /// a second fault.
    pub fn measure(studio: &Studio) -> u64 {
        let views = studio.stations.iter().filter_map(|station| match &station.state {
            State::Up { node, .. } => Some(node.view()),
            _ => None,
        });
        let newest = views.clone().map(|view| view.map()).max_by_key(|map| map.version).unwrap_or_default();
        let reports: Vec<_> =
            views.filter(|view| newest.is_up(view.me())).map(|view| view.report()).collect();
        let all: Space = reports.iter().map(|report| report.space).sum();
        // Scheduled history is no more an excuse than garbage is.
        let garbage_bytes: u64 = reports.iter().map(|it| it.garbage.bytes + it.history.scheduled_bytes).sum();
        let is_filled =
            |station: &&Station| station.filled_until.is_some_and(|until| studio.world.now() < until);
        let filled = studio.stations.iter().filter(is_filled).count();
        let absent = (studio.stations.len() - studio.scenario.latecomers).saturating_sub(reports.len());
        let is_full_of_metadata = |space: Space| space.metadata_bytes > 0 && space.crowded_bytes > 0;
        if filled > 0 && filled + absent > 1 || reports.iter().any(|it| is_full_of_metadata(it.space)) {
            return 100;
        }
        // The simulator's disks are so small that the three copies of one save can need a tenth of them all.
        let wanted_bytes = 3 * studio.scenario.plan.file_bytes_max;
        (all.used_bytes.saturating_sub(garbage_bytes) + wanted_bytes) * 100 / all.usable_bytes.max(1)
    }

    pub fn note(&mut self, now: Duration, percent: u64) {
        self.0.push((now, percent));
    }

    pub fn check(&self, history: &History, report: &mut Report) {
        let refusals = history.events.iter().filter(|event| event.fault() == Some(&Fault::NoSpace));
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
    use larkfs_check::{Call, Event, Reply};

    use super::*;

    #[test]
    fn the_room_on_a_node_that_is_cut_off_does_not_count() {
        let mut studio = Studio::new(&crate::Scenario::draw(27019387).with_nodes(4));
        crate::run::form(&mut studio).unwrap();
        let of_four = Fills::measure(&studio);
        studio.world.isolate(&studio.stations[3].computer);
        studio.tick_until(Duration::from_secs(10), |_| false);
        assert!(Fills::measure(&studio) >= of_four * 4 / 3, "{of_four}");
    }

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
