//! An operator who drains a machine amid the faults, and wipes its disk the moment that the drain is over.
//!
//! That disk is not the run's one victim: a drained node must hold nothing that is needed. Parity would hide most drains
//! that end too early, so the operator also looks at what the node has left.

use std::time::Duration;

use futures::future::join_all;
use larkfs_base::NodeId;
use larkfs_map::{Petition, View};
use larkfs_store::List;
use larkfs_world::Outcome;

use crate::nemesis::Nemesis;
use crate::run::STAGE_LIMIT;
use crate::studio::{RESTART_PAUSE, State, Studio};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
const LISTING_TIME_MAX: Duration = Duration::from_millis(100);

/// Nothing while the drain goes on, and then how many fragments and replicas the node still has.
type Leftovers = Option<u64>;

pub(crate) struct Retirement {
    index: usize,
    node: NodeId,
    /// Whether the drain is over, and when to ask somebody else.
    answer: Option<(Outcome<Leftovers>, Duration)>,
}

impl Nemesis {
    pub fn begin_retirement(&mut self, studio: &mut Studio) {
        let Some(index) = studio.random.choice(studio.up()) else { return };
        let State::Up { node, .. } = &studio.stations[index].state else { return };
        let node = node.view().me();
        (self.retirement, self.drained) = (Some(Retirement { index, node, answer: None }), Some(node));
        self.retiree = Some(node);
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
        } else if let Some(leftovers) = answer.take().and_then(|(it, _)| it.take()?) {
            self.leftovers += leftovers;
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
        match self.leftovers {
            0 => Ok(()),
            count => Err(format!("a drain ended while its node still had {count} fragments and replicas")),
        }
    }
}

/// Does on some node what `larkfs drain` does.
fn ask(studio: &mut Studio, node: NodeId) -> Option<Outcome<Leftovers>> {
    let station = &studio.stations[studio.random.choice(studio.up())?];
    let State::Up { node: asker, .. } = &station.state else { return None };
    let (operator, view) = (asker.operator().clone(), asker.view().clone());
    let drain = async move {
        let survey = operator.survey(false).await;
        let summary = survey.nodes.iter().find(|it| it.id == node);
        if summary.is_some_and(|it| !it.draining) {
            let _asked_again = operator.petition(&Petition::Drain { node, draining: true }).await;
        }
        let replicas = summary.filter(|it| it.is_drained())?.vitals.as_ref().map_or(0, |it| it.replicas_held);
        Some(replicas + fragments_on(&view, node).await)
    };
    station.computer.is_running().then(|| station.computer.spawn(drain))
}

/// By its store's own lists, as far as those come at once.
async fn fragments_on(view: &View, node: NodeId) -> u64 {
    let map = view.map();
    let lists = map.each_group().map(|(group, it)| List { group, group_version: it.version, after: None });
    let pages = join_all(lists.map(async |list| view.rpc().call(node, &list, LISTING_TIME_MAX).await)).await;
    pages.into_iter().flatten().flatten().map(|page| page.len() as u64).sum()
}
