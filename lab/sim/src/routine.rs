//! What a studio does to its machines on purpose, under load: nights, and reboots of the whole fleet.
//!
//! None of it is a fault. So no old data may move, and calls on the machines that are up may hardly wait.

use std::time::Duration;

use larkfs_base::{MIB, NodeId};
use larkfs_check::{History, Plan, Promise, Report};
use larkfs_map::{Petition, Slot};
use larkfs_node::Node;
use larkfs_world::{Outcome, Weather};

use crate::Scenario;
use crate::nemesis::lose_power;
use crate::run::{STAGE_LIMIT, STALL_MAX, audit, form, wait_for_health, wait_for_rest};
use crate::studio::{State, Studio};

const WAIT_FOR_REBOOT_MAX: Duration = Duration::from_secs(2);
const LOST_AFTER: Duration = Duration::from_secs(60);
/// Some outlast the 30 s for which the seat of a dead node is kept.
const REBOOT_SECONDS: std::ops::Range<u64> = 2..40;
const DAY: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Routine {
    /// Two thirds of the machines are caches. They all go at once, some by a power cut, and stay away until they would be lost.
    Night,
    /// An operator reboots the stores in the waves that `larkfs waves` prints, and asks `larkfs may-stop` before each.
    Waves,
    /// All stores are told to reboot at once, and each waits for its turn.
    Stampede,
}

impl Scenario {
    /// The nodes that it has so far are the stores. Its network is sound, and its disks are roomy.
    pub fn with_routine(self, routine: Routine) -> Scenario {
        let stores = self.plan.nodes;
        let caches = if routine == Routine::Night { 2 * stores } else { 0 };
        let plan =
            if self.cramped { Scenario::draw(self.seed + 1).with_routine(routine).plan } else { self.plan };
        // These steps wait for one another by design, as under a lone fault.
        let mut mix = plan.mix;
        mix[Plan::STENCILS..].fill(0);
        Scenario {
            routine: Some(routine),
            caches,
            // The workers share a few files, so all together call as often as six would.
            plan: Plan {
                nodes: stores + caches,
                pause: plan.pause * (stores + caches).div_ceil(6) as u32,
                mix,
                ..plan
            },
            harms: Vec::new(),
            lone_fault: false,
            cramped: false,
            capacity_bytes: 1024 * MIB as u64,
            weather: Weather::default(),
            lost_after: LOST_AFTER,
            latecomers: 0,
            ..self
        }
    }
}

impl Routine {
    pub const ALL: [Routine; 3] = [Routine::Night, Routine::Waves, Routine::Stampede];

    pub(crate) fn stages(self, studio: &mut Studio) -> Result<(), String> {
        form(studio)?;
        let before = slots(studio)?;
        studio.is_working.set(true);
        (0..studio.stations.len()).for_each(|index| studio.start_workers(index));
        studio.tick_until(DAY, |_| false);
        match self {
            Routine::Night => night(studio)?,
            Routine::Waves => waves(studio)?,
            Routine::Stampede => stampede(studio)?,
        }
        wait_until_all_are_up(studio)?;
        studio.tick_until(DAY, |_| false);
        studio.is_working.set(false);
        wait_for_queues(studio);
        wait_for_rest(studio, "the routine")?;
        audit(studio, true)?;
        wait_for_health(studio, "the routine")?;
        (slots(studio)? == before).then_some(()).ok_or("old data has moved".into())
    }

    /// A cache that loses power keeps its tokens until its lease has ended.
    pub(crate) fn check_waits(self, history: &History, studio: &mut Studio, report: &mut Report) {
        let limit = if self == Routine::Night { STALL_MAX } else { WAIT_FOR_REBOOT_MAX };
        if let Some(worst) = history.longest_call(|call| call.reply.is_some()) {
            let waited = Duration::from_nanos(worst.ended - worst.began);
            studio.count("routine_longest_call_milliseconds", waited.as_millis() as u64);
            if waited > limit {
                report.fail(Promise::Progress, format!("a call waited for over {limit:?}\n    {worst}"));
            }
        }
    }
}

fn night(studio: &mut Studio) -> Result<(), String> {
    let Scenario { caches, plan, .. } = studio.scenario;
    for index in plan.nodes - caches..plan.nodes {
        match studio.random.bool() {
            true => lose_power(studio, index, LOST_AFTER + 3 * DAY),
            false => studio.stop_cleanly(index, LOST_AFTER + 3 * DAY),
        }
    }
    studio.tick_until(LOST_AFTER + DAY, |_| false);
    wait_for_health(studio, "the caches had gone")?;
    (studio.up().len() == plan.nodes - caches).then_some(()).ok_or("status was not ok at night".into())
}

fn waves(studio: &mut Studio) -> Result<(), String> {
    let waves = node(studio, 0)?.operator().waves().map_err(|error| error.to_string())?;
    for wave in waves.stores {
        let stations: Vec<usize> =
            wave.iter().filter_map(|name| name.strip_prefix('c')?.parse().ok()).collect();
        let nodes: Vec<NodeId> =
            stations.iter().map(|&it| Ok(node(studio, it)?.view().me())).collect::<Result<_, String>>()?;
        let mut answer: Option<Outcome<bool>> = None;
        let is_granted = |studio: &mut Studio| match answer.as_ref().map(Outcome::take) {
            Some(None) => false,
            Some(Some(true)) => true,
            None | Some(Some(false)) => {
                answer = studio.petition(Petition::TakeTurns(nodes.clone()));
                false
            }
        };
        studio
            .tick_until(STAGE_LIMIT, is_granted)
            .then_some(())
            .ok_or(format!("{wave:?} never had their turns"))?;
        stations.into_iter().for_each(|index| reboot(studio, index));
        studio.count("routine_waves", 1);
        wait_until_all_are_up(studio)?;
    }
    Ok(())
}

fn stampede(studio: &mut Studio) -> Result<(), String> {
    let limit = STAGE_LIMIT * studio.stations.len() as u32;
    let mut waiting = Vec::new();
    for index in studio.up() {
        let operator = node(studio, index)?.operator().clone();
        waiting.push((
            index,
            studio.stations[index].computer.spawn(async move { operator.await_turn(limit).await }),
        ));
    }
    while !waiting.is_empty() {
        studio.tick();
        for (index, turn) in waiting.extract_if(.., |(_, turn)| turn.is_ready()) {
            turn.take().transpose().map_err(|why| format!("node {index} never had its turn: {why}"))?;
            reboot(studio, index);
        }
    }
    Ok(())
}

fn reboot(studio: &mut Studio, index: usize) {
    let pause = Duration::from_secs(studio.random.u64(REBOOT_SECONDS));
    studio.stop_cleanly(index, pause);
    studio.count("routine_reboots", 1);
}

/// Hundreds of workers wait for the same few locks, and each holds its lock for up to 20 pauses. A queue that moves is no hang.
fn wait_for_queues(studio: &mut Studio) {
    let mut seen = 0;
    while !studio.is_at_rest() && std::mem::replace(&mut seen, studio.lines.borrow().len()) < seen {
        studio.tick_until(STALL_MAX + studio.scenario.plan.pause * 20, |studio| studio.is_at_rest());
    }
}

fn wait_until_all_are_up(studio: &mut Studio) -> Result<(), String> {
    let are_all_up = |studio: &mut Studio| studio.up().len() == studio.stations.len();
    studio.tick_until(STAGE_LIMIT, are_all_up).then_some(()).ok_or("some machines never came back".into())
}

fn node(studio: &Studio, index: usize) -> Result<Node, String> {
    let State::Up { node, .. } = &studio.stations[index].state else {
        return Err(format!("node {index} is down"));
    };
    Ok(node.clone())
}

/// With each group's version, so that a slot which has moved and come back shows too.
fn slots(studio: &Studio) -> Result<Vec<(u64, Vec<Slot>)>, String> {
    Ok(node(studio, 0)?
        .view()
        .map()
        .groups
        .iter()
        .map(|group| (group.version, group.slots.clone()))
        .collect())
}
