//! An operator who drains a machine amid the faults, and wipes its disk the moment that the drain is over.
//!
//! That disk is not the run's one victim: a drained node must hold nothing that is needed.

use std::time::Duration;

use larkfs_base::NodeId;
use larkfs_map::Petition;
use larkfs_world::Outcome;

use crate::nemesis::Nemesis;
use crate::run::STAGE_LIMIT;
use crate::studio::{RESTART_PAUSE, State, Studio};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Retirement {
    index: usize,
    node: NodeId,
    /// Whether the drain is over, and when to ask somebody else.
    answer: Option<(Outcome<bool>, Duration)>,
}

impl Nemesis {
    pub fn begin_retirement(&mut self, studio: &mut Studio) {
        let Some(index) = studio.random.choice(studio.up()) else { return };
        let State::Up { node, .. } = &studio.stations[index].state else { return };
        let node = node.view().me();
        (self.retirement, self.drained) = (Some(Retirement { index, node, answer: None }), Some(node));
    }

    /// Called at each tick.
    pub fn pursue_retirement(&mut self, studio: &mut Studio) {
        let Some(Retirement { index, node, answer }) = &mut self.retirement else { return };
        let (index, node, now) = (*index, *node, studio.world.now());
        let State::Up { node: running, .. } = &studio.stations[index].state else { return };
        if answer.as_ref().is_some_and(|(it, until)| !it.is_ready() && now < *until) {
            return;
        }
        if running.view().me() != node {
            // A fault has emptied the disk first.
            (self.retirement, self.drained) = (None, None);
        } else if answer.take().and_then(|(it, _)| it.take()) == Some(true) {
            tracing::info!(index, %node, "RETIRED");
            studio.count(if studio.is_working.get() { "retirements_amid_faults" } else { "retirements" }, 1);
            studio.take_down(index, RESTART_PAUSE);
            self.wipe(studio, index);
            (self.retirement, self.drained) = (None, None);
        } else {
            *answer = ask(studio, node).map(|it| (it, now + ANSWER_TIME_MAX));
        }
    }

    /// Once the faults have healed the drain must end, unless there are too few machines left or too little room.
    pub fn finish_retirement(&mut self, studio: &mut Studio) -> Result<(), String> {
        let is_possible = studio.up().len() == studio.stations.len() && studio.up().len() > 3;
        if self.retirement.is_some() && is_possible && !studio.scenario.cramped {
            let is_over = |studio: &mut Studio| {
                self.pursue_retirement(studio);
                self.retirement.is_none() && studio.is_at_rest()
            };
            studio.tick_until(STAGE_LIMIT, is_over).then_some(()).ok_or("the drain never ended")?;
        }
        Ok(())
    }
}

/// Does on some node what `larkfs drain` does.
fn ask(studio: &mut Studio, node: NodeId) -> Option<Outcome<bool>> {
    let station = &studio.stations[studio.random.choice(studio.up())?];
    let State::Up { node: asker, .. } = &station.state else { return None };
    let operator = asker.operator().clone();
    let drain = async move {
        let survey = operator.survey(false).await;
        let summary = survey.nodes.iter().find(|it| it.id == node);
        if summary.is_some_and(|it| !it.draining) {
            let _asked_again = operator.petition(&Petition::Drain { node, draining: true }).await;
        }
        summary.is_some_and(|it| it.is_drained())
    };
    station.computer.is_running().then(|| station.computer.spawn(drain))
}
