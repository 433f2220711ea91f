//! The peak's figures. All but `victims` are of the nodes that no fault struck.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

use super::browser::BROWSE;
use super::encounters::Role;
use super::{LOAD, LOAD_SCENE, Shape, crowds};
use crate::client::{CallTimes, Span};
use crate::crew::Outcome;
use crate::saving::Saving;
use crate::stats::Latency;
use crate::units::{megabytes, wire_time};

/// Wire time for a save allows for 8+2 parity.
const SAVE_OVERHEAD: f64 = 1.25;
const FAULT_WINDOW_S: f64 = 10.0;
/// The saves that send to a dead machine begin within this time, since it has been noticed by then.
const MEETING_WINDOW_S: f64 = 2.0;
const FAILOVER_S: usize = 5;

#[derive(Serialize)]
pub struct Figures {
    shape: Shape,
    save: Latency,
    save_by_way: BTreeMap<&'static str, Latency>,
    /// Where the time of a save goes, on average.
    save_calls_s: CallTimes,
    slowest_hundredth_calls_s: CallTimes,
    /// The slowest hundredth of the saves, in the order in which they began, each with where its time went.
    slowest_saves: Vec<(Span, CallTimes)>,
    pack_load: Latency,
    /// The one that all readers begin with, at the same instant.
    first_pack_load: Latency,
    /// Finding an artist's newest scene, and reading it.
    scene_load: Latency,
    /// Listing a directory in which an artist is saving, with each entry's attributes.
    browse: Latency,
    /// The tasks that `--crowds` adds.
    crowds: BTreeMap<&'static str, Latency>,
    save_p99_to_wire: Option<f64>,
    pack_load_p99_to_wire: Option<f64>,
    /// Bytes that were new to their node, within the run's seconds.
    read_mb_s: f64,
    saved_mb_s: f64,
    total_mb_s: f64,
    longest_call: Span,
    /// Readers that had loaded every pack before time was up.
    readers_out_of_packs: usize,
    /// What they read after that. It counts in no other figure, because a large cache may have had it.
    reread_mb: f64,
    fault: Option<AroundFault>,
    victims: Vec<Victim>,
    timeline: Vec<Second>,
}

/// Tasks that were under way at some time in the 10 s after the fault, and the rest.
#[derive(Serialize)]
struct AroundFault {
    at_s: f64,
    save_after: Latency,
    pack_load_after: Latency,
    save_otherwise: Latency,
    pack_load_otherwise: Latency,
    /// By mount, so that those who needed the victim can be told from the rest.
    slowest_save_after_s: BTreeMap<PathBuf, f64>,
    /// By mount: its slowest save of the 2 s after the fault, less its slowest of the 2 s before. A p99 can miss these.
    added_to_slowest_save_s: BTreeMap<PathBuf, f64>,
    /// The saves that were made to meet the victim, by its role. They count in no other figure of saves.
    encounters: BTreeMap<&'static str, Latency>,
    /// From 5 s after the fault until time was up.
    settled_mb_s: Option<f64>,
}

#[derive(Serialize)]
struct Victim {
    mount: Option<PathBuf>,
    tasks_done: usize,
    errors: usize,
    first_error: Option<String>,
    hang: Option<String>,
}

/// A save counts in the second in which it ended.
#[derive(Clone, Default, Serialize)]
struct Second {
    read_bytes: u64,
    saved_bytes: u64,
    saves: usize,
    slowest_save_s: f64,
    /// Of the calls to `read` that began in it.
    slowest_read_s: f64,
}

impl Figures {
    pub(super) fn new(
        shape: Shape,
        spared: &[Outcome],
        struck: &[Outcome],
        fault_at_s: Option<f64>,
    ) -> Figures {
        let tasks = || spared.iter().flat_map(|outcome| &outcome.log.tasks);
        let waits = |keep: &dyn Fn(&Span) -> bool| {
            Latency::of(tasks().filter(|task| keep(task)).map(|task| task.took_s))
        };
        let (save, pack_load) = (waits(&is_save), waits(&is_load));
        let ways: BTreeSet<_> = tasks().filter(|task| is_save(task)).map(|task| task.what).collect();
        let (timeline, end) = (timeline(&shape, spared), shape.seconds as usize);
        let rate = |from: usize, bytes: fn(&Second) -> u64| {
            megabytes(timeline[from..end].iter().map(bytes).sum()) / (end - from) as f64
        };
        let total = |second: &Second| second.read_bytes + second.saved_bytes;
        let fault = fault_at_s.map(|at_s| {
            let after = |task: &Span| task.ended_s() >= at_s && task.began_s < at_s + FAULT_WINDOW_S;
            let settled = at_s.ceil() as usize + FAILOVER_S;
            let slowest_after =
                |outcome: &Outcome| Some((outcome.dir.parent()?.into(), slowest_save_s(outcome, after)?));
            let added = |outcome: &Outcome| {
                let meets = |save: &Span| save.ended_s() >= at_s && save.began_s < at_s + MEETING_WINDOW_S;
                let precedes = |save: &Span| (at_s - MEETING_WINDOW_S..at_s).contains(&save.ended_s());
                let added_s = slowest_save_s(outcome, meets)? - slowest_save_s(outcome, precedes)?;
                Some((outcome.dir.parent()?.into(), added_s))
            };
            AroundFault {
                at_s,
                save_after: waits(&|task| is_save(task) && after(task)),
                pack_load_after: waits(&|task| is_load(task) && after(task)),
                save_otherwise: waits(&|task| is_save(task) && !after(task)),
                pack_load_otherwise: waits(&|task| is_load(task) && !after(task)),
                slowest_save_after_s: spared.iter().filter_map(slowest_after).collect(),
                added_to_slowest_save_s: spared.iter().filter_map(added).collect(),
                encounters: Role::ALL
                    .iter()
                    .map(|role| (role.name(), waits(&|task| task.what == role.name())))
                    .filter(|(_, latency)| latency.count > 0)
                    .collect(),
                settled_mb_s: (settled < end).then(|| rate(settled, total)),
            }
        });
        let ran_out = |outcome: &&Outcome| {
            let last = outcome.log.tasks.iter().filter(|task| is_load(task)).nth(shape.packs as usize - 1);
            last.is_some_and(|task| task.ended_s() < end as f64)
        };
        let wire = |bytes| shape.link_bits_per_second.map(|link| wire_time(bytes, link));
        let calls = spared.iter().map(|outcome| outcome.log.longest_call);
        let first_loads = spared.iter().filter_map(|it| it.log.tasks.first()).filter(|task| is_load(task));
        Figures {
            save,
            save_by_way: ways.into_iter().map(|way| (way, waits(&|task| task.what == way))).collect(),
            scene_load: waits(&|task| task.what == LOAD_SCENE),
            browse: waits(&|task| task.what == BROWSE),
            crowds: crowds::TASKS
                .into_iter()
                .filter(|_| shape.crowds)
                .map(|name| (name, waits(&|task| task.what == name)))
                .collect(),
            reread_mb: megabytes(spared.iter().filter_map(|outcome| outcome.log.reread_bytes).sum()),
            save_calls_s: mean_calls(spared, 0.0),
            slowest_hundredth_calls_s: mean_calls(spared, save.p99_s),
            slowest_saves: slow_saves(spared, save.p99_s),
            pack_load,
            first_pack_load: Latency::of(first_loads.map(|task| task.took_s)),
            save_p99_to_wire: wire(shape.save_bytes).map(|wire| save.p99_s / (wire * SAVE_OVERHEAD)),
            pack_load_p99_to_wire: wire(shape.pack_bytes).map(|wire| pack_load.p99_s / wire),
            read_mb_s: rate(0, |second| second.read_bytes),
            saved_mb_s: rate(0, |second| second.saved_bytes),
            total_mb_s: rate(0, total),
            longest_call: calls.max_by(|a, b| a.took_s.total_cmp(&b.took_s)).unwrap_or_default(),
            readers_out_of_packs: spared.iter().filter(ran_out).count(),
            fault,
            victims: struck.iter().map(Victim::new).collect(),
            timeline,
            shape,
        }
    }
}

impl Victim {
    fn new(outcome: &Outcome) -> Victim {
        Victim {
            mount: outcome.dir.parent().map(Into::into),
            tasks_done: outcome.log.tasks.len(),
            errors: outcome.log.failures.len(),
            first_error: outcome.log.failures.first().map(|failure| failure.message.clone()),
            hang: outcome.hang(),
        }
    }
}

fn is_save(task: &Span) -> bool {
    task.what.starts_with(Saving::PLAIN.task)
}

fn slowest_save_s(outcome: &Outcome, keep: impl Fn(&Span) -> bool) -> Option<f64> {
    let saves = outcome.log.tasks.iter().filter(|task| is_save(task) && keep(task));
    saves.map(|save| save.took_s).reduce(f64::max)
}

fn is_load(task: &Span) -> bool {
    task.what == LOAD
}

/// Those that took at least `least_s`.
fn slow_saves(outcomes: &[Outcome], least_s: f64) -> Vec<(Span, CallTimes)> {
    let tasks = outcomes.iter().flat_map(|outcome| outcome.log.tasks.iter().zip(&outcome.log.task_calls));
    let slow = tasks.filter(|(task, _)| is_save(task) && task.took_s >= least_s);
    let mut saves = Vec::from_iter(slow.map(|(task, calls)| (*task, calls.clone())));
    saves.sort_by(|a, b| a.0.began_s.total_cmp(&b.0.began_s));
    saves
}

fn mean_calls(outcomes: &[Outcome], least_s: f64) -> CallTimes {
    let (saves, mut means) = (slow_saves(outcomes, least_s), CallTimes::new());
    for (call, seconds) in saves.iter().flat_map(|(_, calls)| calls) {
        *means.entry(call).or_default() += seconds / saves.len() as f64;
    }
    means
}

fn timeline(shape: &Shape, outcomes: &[Outcome]) -> Vec<Second> {
    fn at(timeline: &mut Vec<Second>, second: usize) -> &mut Second {
        timeline.resize(timeline.len().max(second + 1), Second::default());
        &mut timeline[second]
    }
    let mut timeline = vec![Second::default(); shape.seconds as usize];
    for Outcome { log, .. } in outcomes {
        for (second, bytes) in log.read_by_second.iter().enumerate() {
            at(&mut timeline, second).read_bytes += bytes;
        }
        for (second, &took_s) in log.slowest_read_s.iter().enumerate() {
            let second = at(&mut timeline, second);
            second.slowest_read_s = second.slowest_read_s.max(took_s);
        }
        for save in log.tasks.iter().filter(|task| is_save(task)) {
            let second = at(&mut timeline, save.ended_s() as usize);
            second.saved_bytes += shape.save_bytes;
            second.saves += 1;
            second.slowest_save_s = second.slowest_save_s.max(save.took_s);
        }
    }
    timeline
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "second   read MB  saved MB  saves  slowest save s")?;
        for (number, second) in self.timeline.iter().enumerate() {
            let (read, saved) = (megabytes(second.read_bytes), megabytes(second.saved_bytes));
            writeln!(
                f,
                "{number:6} {read:9.1} {saved:9.1} {:6} {:15.3}",
                second.saves, second.slowest_save_s
            )?;
        }
        let Shape { mounts, readers, writers, seconds, save_bytes, pack_bytes, .. } = &self.shape;
        writeln!(
            f,
            "\n{mounts} mounts for {seconds} s: {} load {} MB packs, {} save {} MB scenes",
            readers.len(),
            megabytes(*pack_bytes),
            writers.len(),
            megabytes(*save_bytes)
        )?;
        writeln!(f, "{:24}{}", "", Latency::HEADING)?;
        let mut row = |name: &str, latency: Latency, to_wire: Option<f64>| {
            let ratio = to_wire.map(|ratio| format!("   p99 is {ratio:.2} x wire time")).unwrap_or_default();
            writeln!(f, "{name:24}{latency}{ratio}")
        };
        row("save", self.save, self.save_p99_to_wire)?;
        for (way, &latency) in self.save_by_way.iter().filter(|_| self.save_by_way.len() > 1) {
            row(&format!("  {way}"), latency, None)?;
        }
        row("pack load", self.pack_load, self.pack_load_p99_to_wire)?;
        if self.scene_load.count > 0 {
            row("scene load", self.scene_load, None)?;
            row("browse", self.browse, None)?;
        }
        for (task, &latency) in &self.crowds {
            row(task, latency, None)?;
        }
        if let Some(fault) = &self.fault {
            row("save, 10 s after fault", fault.save_after, None)?;
            row("save, otherwise", fault.save_otherwise, None)?;
            row("load, 10 s after fault", fault.pack_load_after, None)?;
            row("load, otherwise", fault.pack_load_otherwise, None)?;
            for (role, &latency) in &fault.encounters {
                row(&format!("save, dead {role}"), latency, None)?;
            }
            let added = Latency::of(fault.added_to_slowest_save_s.values().map(|&added_s| added_s.max(0.0)));
            row("added to slowest saves", added, None)?;
            if let Some(rate) = fault.settled_mb_s {
                writeln!(f, "from {FAILOVER_S} s after the fault at {} s: {rate:.1} MB/s", fault.at_s)?;
            }
        }
        for (which, calls) in
            [("a save", &self.save_calls_s), ("the slowest 1% of saves", &self.slowest_hundredth_calls_s)]
        {
            let calls: Vec<_> =
                calls.iter().map(|(call, seconds)| format!("{call} {:.1}", seconds * 1e3)).collect();
            writeln!(f, "mean ms in {which}: {}", calls.join(", "))?;
        }
        let (total, read, saved) = (self.total_mb_s, self.read_mb_s, self.saved_mb_s);
        writeln!(f, "new bytes: {total:.1} MB/s ({read:.1} read, {saved:.1} saved)")?;
        let Span { what, began_s, took_s } = self.longest_call;
        writeln!(f, "longest call: {took_s:.3} s ({what}, at {began_s:.1} s)")?;
        if let count @ 1.. = self.readers_out_of_packs {
            let effect = match self.shape.plain {
                true => "which flatters saves".into(),
                false => format!("and read {:.0} MB again, which is not counted", self.reread_mb),
            };
            writeln!(f, "NOTE: {count} readers ran out of new packs, {effect}; raise --pack-budget")?;
        }
        for Victim { mount, tasks_done, errors, first_error, hang } in &self.victims {
            let mount = mount.clone().unwrap_or_default();
            writeln!(f, "victim {}: {tasks_done} tasks done, {errors} errors", mount.display())?;
            first_error.iter().chain(hang).try_for_each(|line| writeln!(f, "  {line}"))?;
        }
        Ok(())
    }
}
