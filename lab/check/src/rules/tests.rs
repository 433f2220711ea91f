//! Each rule can fail, and lets the nearest right history pass.

use super::{Promise, check};
use crate::content::{self, CELL_BYTES, Mark, Run};
use crate::doors::{Door, Latch};
use crate::history::{Edit, Gaze, Place, Shared};
use crate::noise::{BEGIN_TO, Noise};
use crate::workload::OPEN_TO_MAP;
use crate::{Call, Event, Fault, Fills, Grip, History, Label, Line, Outage, OutageKind, Reply};

const LEDGER: Shared = Shared::Ledger(0);
const LOG: Shared = Shared::Log(0);
const NONE: Mark = Mark::BLANK;
/// Writes of one cell each.
const A: Mark = Mark(1 << 32 | 1);
const B: Mark = Mark(2 << 32 | 1);
const LEFT: Place = Place { pair: 0, side: 0 };
const RIGHT: Place = Place { pair: 0, side: 1 };
const DONE: Option<Reply> = Some(Reply::Done);
const ABSENT: Option<Reply> = Some(Reply::Failed(Fault::NotFound));
/// The only node that crashes.
const DOOMED: usize = 9;

type Step = (usize, Call, Option<Reply>);

/// The promises broken by calls that follow one another.
fn broken(steps: &[Step]) -> Vec<Promise> {
    broken_despite(OutageKind::Crash, DOOMED, steps)
}

/// The same, while `node` suffers an outage of that `kind`.
fn broken_despite(kind: OutageKind, node: usize, steps: &[Step]) -> Vec<Promise> {
    let mut promises = violations_despite(kind, node, steps);
    promises.dedup();
    promises
}

/// The promise that each violation breaks.
fn violations_despite(kind: OutageKind, node: usize, steps: &[Step]) -> Vec<Promise> {
    let timed = steps.iter().chain(&[(0, Call::Audit, DONE)]).cloned().zip(1..).map(|(step, turn)| {
        let (node, call, reply) = step;
        Event {
            node,
            call,
            began: turn * 10,
            ended: if reply.is_some() { turn * 10 + 5 } else { u64::MAX },
            reply,
        }
    });
    let outages = vec![Outage { node, kind, from: 0, until: 1000 }];
    let report = check(&History { events: timed.collect(), outages, may_fill: false, buffered_reads: false });
    report.violations.iter().map(|violation| violation.promise).collect()
}

fn write(file: Shared, cell: u64, mark: Mark) -> Step {
    (0, Call::Write { file, session: 1, cell, mark }, DONE)
}

fn save(close: bool) -> Step {
    (0, Call::Save { session: 1, close }, DONE)
}

fn cells(node: usize, marks: &[Mark]) -> Step {
    let runs = marks.iter().map(|&mark| Run { mark, cells: 1 }).collect();
    (node, Call::Read { file: LEDGER, cell: 0, cells: 2 }, Some(Reply::Runs(runs)))
}

fn records(marks: &[Mark]) -> Step {
    (1, Call::Read { file: LOG, cell: 0, cells: u64::MAX }, Some(Reply::Records(marks.to_vec())))
}

fn publish(node: usize, mark: Mark, replace: bool, reply: Option<Reply>) -> Step {
    (node, Call::Publish { to: LEFT, mark, replace }, reply)
}

fn load(at: Place, mark: Mark) -> Step {
    (1, Call::Load { at }, Some(Reply::Holds(mark)))
}

#[test]
fn a_saved_write_must_be_read_but_an_unsaved_one_need_not() {
    let [a, b] = [A, B].map(|mark| write(LEDGER, 0, mark));
    assert_eq!(broken(&[a.clone(), save(false), b.clone(), cells(1, &[A])]), []);
    assert_eq!(broken(&[a.clone(), b.clone(), save(false), cells(1, &[A])]), [Promise::FsyncSaves]);
    assert_eq!(broken(&[a.clone(), save(true), cells(1, &[])]), [Promise::CloseSaves]);
    assert_eq!(broken(&[a, cells(0, &[NONE]), save(true)]), [Promise::OwnWrites]);
}

#[test]
fn a_crash_may_part_a_buffered_write_only_where_linux_does() {
    // Cell 512 begins a page.
    let is_clean = |buffered_reads, cells| {
        let mark = Mark(1 << 32 | 4);
        let call = Call::Write { file: LEDGER, session: 1, cell: 510, mark };
        let later = |call, reply| Event { node: 0, call, began: 1 << 40, ended: 1 << 40, reply };
        let events = vec![
            Event { node: DOOMED, call, began: 10, ended: u64::MAX, reply: None },
            later(
                Call::Read { file: LEDGER, cell: 510, cells: 4 },
                Some(Reply::Runs(vec![Run { mark, cells }])),
            ),
            later(Call::Audit, DONE),
        ];
        let outages = vec![Outage { node: DOOMED, kind: OutageKind::Crash, from: 0, until: 1000 }];
        check(&History { events, outages, buffered_reads, ..History::default() }).violations.is_empty()
    };
    assert_eq!([1, 2, 3, 4].map(|cells| is_clean(true, cells)), [false, true, false, true]);
    assert!(!is_clean(false, 2));
}

#[test]
fn a_write_that_a_clean_stop_loses_is_caught() {
    let then = |marks| broken(&[write(LEDGER, 0, A), (0, Call::Stop, DONE), cells(1, marks)]);
    assert_eq!((then(&[A]), then(&[])), (vec![], vec![Promise::StopSaves]));
}

#[test]
fn a_mapping_that_misses_a_saved_write_is_caught() {
    let touch = |mark| {
        (
            1,
            Call::Touch { file: LEDGER, cell: 0, cells: 1, mapped_at: 0 },
            Some(Reply::Runs(vec![Run { mark, cells: 1 }])),
        )
    };
    let [a, b] = [A, B].map(|mark| write(LEDGER, 0, mark));
    assert_eq!(broken(&[a.clone(), save(false), b.clone(), cells(2, &[B]), touch(A)]), []);
    assert_eq!(broken(&[a, b, save(false), touch(A)]), [Promise::Mappings]);
    assert_eq!(broken(&[touch(A)]), [Promise::RightBytes]);
}

#[test]
fn an_open_file_that_is_emptied_is_caught() {
    let reread = |held| [(0, Call::Reread { mark: A }, Some(Reply::Holds(held)))];
    assert_eq!(broken(&reread(A)), []);
    assert_eq!(broken(&reread(NONE)), [Promise::OpenFiles]);
}

#[test]
fn a_stale_attribute_is_caught() {
    let label = Label::Time;
    let [a, b] = [A, B].map(|mark| (0, Call::Label { label, mark }, DONE));
    let read = |mark| (1, Call::ReadLabel { label }, Some(Reply::Holds(mark)));
    assert_eq!(broken(&[read(NONE), a.clone(), read(A)]), []);
    assert_eq!(broken(&[a, b, read(A)]), [Promise::Attributes]);
}

#[test]
fn a_stale_or_invented_size_is_caught() {
    let size = |file, size| (1, Call::Size { file }, Some(Reply::Size(size)));
    assert_eq!(broken(&[write(LEDGER, 1, A), save(false), size(LEDGER, 48)]), []);
    assert_eq!(broken(&[write(LEDGER, 1, A), save(false), size(LEDGER, 0)]), [Promise::FsyncSaves]);
    assert_eq!(broken(&[write(LEDGER, 1, A), size(LEDGER, 72)]), [Promise::RightBytes]);
    assert_eq!(broken(&[write(LOG, 0, A), save(false), size(LOG, 0), records(&[A])]), [Promise::FsyncSaves]);
}

#[test]
fn writes_seen_out_of_order_or_unseen_again_are_caught() {
    let then = |reads: &[Step]| broken(&[&[write(LEDGER, 0, A), write(LEDGER, 1, B)], reads].concat());
    assert_eq!(then(&[cells(1, &[A]), cells(1, &[A, B])]), []);
    assert_eq!(then(&[cells(1, &[NONE, B])]), [Promise::WriteOrder]);
    assert_eq!(then(&[cells(1, &[A, B]), cells(2, &[A])]), [Promise::WriteOrder]);
}

#[test]
fn bytes_from_elsewhere_or_from_the_future_are_caught() {
    assert_eq!(broken(&[write(LEDGER, 1, A), cells(1, &[A, A])]), [Promise::RightBytes]);
    assert_eq!(broken(&[cells(1, &[A]), write(LEDGER, 0, A)]), [Promise::RightBytes]);
    assert_eq!(
        broken(&[(1, Call::Load { at: LEFT }, Some(Reply::Garbage("?".into())))]),
        [Promise::RightBytes]
    );
}

#[test]
fn appends_that_are_lost_doubled_moved_or_swapped_are_caught() {
    let then = |rest: &[Step]| broken(&[&[write(LOG, 0, A), write(LOG, 0, B)], rest].concat());
    assert_eq!(then(&[records(&[A]), save(false), records(&[A, B])]), []);
    assert_eq!(then(&[save(false), records(&[A])]), [Promise::FsyncSaves]);
    assert_eq!(then(&[records(&[A, A, B])]), [Promise::Appends]);
    assert_eq!(then(&[records(&[A]), records(&[B])]), [Promise::Appends]);
    assert_eq!(then(&[records(&[B, A])]), [Promise::WriteOrder]);
}

#[test]
fn a_stale_name_a_half_rename_and_two_exclusive_winners_are_caught() {
    let then = |rest: &[Step]| broken(&[&[publish(0, A, true, DONE)], rest].concat());
    let moved = (0, Call::Move { from: LEFT, replace: true }, DONE);
    assert_eq!(then(&[moved.clone(), load(RIGHT, A), (1, Call::Exists { at: LEFT }, ABSENT)]), []);
    assert_eq!(then(&[moved, load(RIGHT, A), load(LEFT, A)]), [Promise::Namespace]);
    assert_eq!(then(&[publish(0, B, true, DONE), load(LEFT, A)]), [Promise::Namespace]);
    assert_eq!(then(&[publish(1, B, false, DONE)]), [Promise::Namespace]);
}

#[test]
fn two_winners_of_one_rename_are_caught() {
    let event = |node, call, began| Event { node, call, began, ended: began + 10, reply: DONE };
    let events = vec![
        event(0, Call::Publish { to: LEFT, mark: A, replace: true }, 0),
        event(0, Call::Move { from: LEFT, replace: true }, 20),
        event(1, Call::Move { from: LEFT, replace: true }, 25),
        event(0, Call::Audit, 100),
    ];
    assert_eq!(check(&History { events, ..History::default() }).violations[0].promise, Promise::Namespace);
}

#[test]
fn a_change_in_doubt_may_apply_late_or_never_but_not_twice() {
    let then = |rest: &[Step]| broken(&[&[publish(DOOMED, A, true, None)], rest].concat());
    let overwrite = publish(0, B, true, DONE);
    assert_eq!(then(&[overwrite.clone(), load(LEFT, B)]), []);
    assert_eq!(then(&[overwrite.clone(), load(LEFT, B), load(LEFT, A)]), []);
    assert_eq!(then(&[load(LEFT, A), overwrite, load(LEFT, A)]), [Promise::Namespace]);
}

#[test]
fn a_change_in_doubt_may_not_apply_minutes_and_many_changes_later() {
    let is_clean = |seconds_apart: u64| {
        let mut steps = vec![publish(DOOMED, A, true, Some(Reply::Failed(Fault::Disconnected)))];
        steps.extend(std::iter::repeat_n(publish(0, B, true, DONE), 100));
        steps.extend([load(LEFT, A), (0, Call::Audit, DONE)]);
        let timed = steps.into_iter().zip(0..).map(|((node, call, reply), turn)| {
            let began = turn * (10 + seconds_apart * 1_000_000_000);
            Event { node, call, began, ended: began + 5, reply }
        });
        let outages = vec![Outage { node: DOOMED, kind: OutageKind::Crash, from: 0, until: 1000 }];
        check(&History { events: timed.collect(), outages, may_fill: false, buffered_reads: false })
            .violations
            .is_empty()
    };
    assert!(is_clean(0) && !is_clean(2));
}

#[test]
fn only_the_first_use_of_a_directory_from_before_an_unmount_may_fail_late() {
    let is_clean = |kind, last_used_at| {
        let event = |call, reply| Event { node: 0, call, began: 9_000_000_000, ended: 9_000_000_005, reply };
        let failure = Some(Reply::Failed(Fault::DeadDirectory { last_used_at }));
        let events = vec![event(Call::Step("open".into()), failure), event(Call::Audit, DONE)];
        let outages = vec![Outage { node: 0, kind, from: 10, until: 20 }];
        check(&History { events, outages, ..History::default() }).violations.is_empty()
    };
    assert!(is_clean(OutageKind::Unmount, 5) && !is_clean(OutageKind::Unmount, 25));
    assert!(!is_clean(OutageKind::Crash, 5) && !is_clean(OutageKind::Absence, 5));
}

/// Some calls are not recorded, such as the `close` of a descriptor that is dropped.
#[test]
fn but_not_after_a_rest_as_long_as_a_hang() {
    const HOUR: u64 = 3_600_000_000_000;
    let is_clean = |last_used_at| {
        let event = |call, reply| Event { node: 0, call, began: 2 * HOUR, ended: 2 * HOUR, reply };
        let failure = Some(Reply::Failed(Fault::DeadDirectory { last_used_at }));
        let events = vec![event(Call::Step("open".into()), failure), event(Call::Audit, DONE)];
        let outages = vec![Outage { node: 0, kind: OutageKind::Unmount, from: HOUR, until: HOUR + 1 }];
        check(&History { events, outages, ..History::default() }).violations.is_empty()
    };
    assert!(is_clean(HOUR - 1) && !is_clean(0));
}

#[test]
fn a_call_that_hangs_on_a_healthy_node_is_caught_though_the_node_crashes_later() {
    const HOUR: u64 = 3_600_000_000_000;
    let events = vec![
        Event { node: DOOMED, call: Call::Load { at: LEFT }, began: 10, ended: u64::MAX, reply: None },
        Event { node: 0, call: Call::Audit, began: 2 * HOUR, ended: 2 * HOUR + 5, reply: DONE },
    ];
    let is_clean = |outages| {
        check(&History { events: events.clone(), outages, may_fill: false, buffered_reads: false })
            .violations
            .is_empty()
    };
    assert!(!is_clean(Vec::new()));
    let crash = Outage { node: DOOMED, kind: OutageKind::Crash, from: HOUR, until: HOUR + 1000 };
    assert!(!is_clean(vec![crash]), "a crash an hour later excuses it");
    let away = |node| Outage { node, kind: OutageKind::Absence, from: 0, until: HOUR };
    assert!(!is_clean(vec![crash, away(0)]), "the absence of one other node excuses it");
    assert!(is_clean(vec![crash, away(DOOMED)]) && is_clean(vec![crash, away(0), away(DOOMED + 1)]));
    assert!(is_clean(vec![Outage { from: 1000, ..crash }]));
}

#[test]
fn two_holders_of_one_lock_are_caught() {
    let swap = |node, seen, mark| (node, Call::Swap { counter: 0, seen, mark }, DONE);
    assert_eq!(broken(&[swap(0, NONE, A), swap(1, A, B)]), []);
    assert_eq!(broken(&[swap(0, NONE, A), swap(1, NONE, B)]), [Promise::Locks]);
}

#[test]
fn a_kept_file_that_is_missing_empty_or_back_from_the_dead_is_caught() {
    let then = |rest: &[Step]| broken(&[&[(0, Call::Keep { mark: A }, DONE)], rest].concat());
    let inventory = |marks: &[Mark]| (1, Call::Inventory, Some(Reply::Records(marks.to_vec())));
    let discard = (0, Call::Discard { mark: A }, DONE);
    assert_eq!(then(&[inventory(&[A]), discard.clone(), inventory(&[])]), []);
    assert_eq!(then(&[inventory(&[])]), [Promise::CloseSaves]);
    assert_eq!(then(&[(1, Call::Fetch { mark: A }, Some(Reply::Holds(NONE)))]), [Promise::CloseSaves]);
    assert_eq!(then(&[discard, inventory(&[A])]), [Promise::Namespace]);
}

#[test]
fn only_a_crashed_node_may_fail_or_hang() {
    let step = |node, reply| [(node, Call::Step("read".into()), reply)];
    let failed = || Some(Reply::Failed(Fault::Other("I/O error".into())));
    assert_eq!(broken(&[step(DOOMED, failed()), step(DOOMED, None)].concat()), []);
    assert_eq!(broken(&step(1, failed())), [Promise::NoErrors]);
    assert_eq!(broken(&step(1, None)), [Promise::Progress]);
    assert_eq!(check(&History::default()).violations[0].promise, Promise::Progress);
}

#[test]
fn a_lost_store_to_a_mapping_is_caught() {
    let read = |mark| {
        let runs = Some(Reply::Runs(vec![Run { mark, cells: 1 }]));
        (1, Call::Read { file: Shared::Canvas, cell: 0, cells: 1 }, runs)
    };
    let store = write(Shared::Canvas, 0, A);
    assert_eq!(broken(&[store.clone(), read(NONE), save(false), read(A)]), []);
    assert_eq!(broken(&[store, save(false), read(NONE)]), [Promise::Stores]);
}

#[test]
fn a_rewritten_file_that_is_old_empty_or_too_long_is_caught() {
    let rewrite = |node, mark, reply| (node, Call::Rewrite { sheet: 0, mark }, reply);
    let then = |second: Step, marks: &[Mark]| {
        let runs = Some(Reply::Runs(marks.iter().map(|&mark| Run { mark, cells: 1 }).collect()));
        broken(&[
            rewrite(0, A, DONE),
            second,
            (1, Call::Read { file: Shared::Sheet(0), cell: 0, cells: 9 }, runs),
        ])
    };
    assert_eq!(then(rewrite(0, B, DONE), &[B]), []);
    for wrong in [&[A][..], &[], &[B, A], &[B, NONE]] {
        assert_eq!(then(rewrite(0, B, DONE), wrong), [Promise::Rewrites]);
    }
    assert_eq!(then(rewrite(DOOMED, B, None), &[]), []);
    assert_eq!(then(rewrite(DOOMED, B, None), &[Mark(7)]), [Promise::Rewrites]);
}

#[test]
fn a_stranger_who_is_let_in_or_shut_out_too_late_is_caught() {
    let door = Door { latch: Latch::Acl, is_noisy: false };
    let permit = |admitted| (0, Call::Permit { door, admitted }, DONE);
    let knock = |admitted: bool| (1, Call::Knock { door }, Some(admitted.into()));
    assert_eq!(broken(&[knock(false), permit(true), knock(true), permit(false), knock(false)]), []);
    assert_eq!(broken(&[permit(true), knock(false)]), [Promise::Permissions]);
    assert_eq!(broken(&[permit(true), permit(false), knock(true)]), [Promise::Permissions]);
}

#[test]
fn range_locks_that_overlap_or_are_refused_for_nothing_are_caught() {
    use Grip::*;
    let grip = |node: usize, bytes, grip, granted: bool| {
        (node, Call::Grip { session: node as u64, bytes, grip, wait: false }, Some(granted.into()))
    };
    let confirm = |node: usize| (node, Call::Confirm { session: node as u64 }, DONE);
    let then = |rest: &[Step]| {
        let first = [grip(0, 0..4, Exclusive, true), grip(0, 0..1, Free, true), grip(0, 1..2, Shared, true)];
        broken(&[&first, rest, &[confirm(1), confirm(0)]].concat())
    };
    assert_eq!(then(&[grip(1, 0..2, Shared, true), grip(1, 1..2, Exclusive, false)]), []);
    assert_eq!(then(&[grip(1, 1..2, Exclusive, true)]), [Promise::RangeLocks]);
    assert_eq!(then(&[grip(1, 3..5, Shared, true)]), [Promise::RangeLocks]);
    assert_eq!(then(&[grip(1, 0..2, Shared, false)]), [Promise::RangeLocks]);
    assert_eq!(then(&[grip(1, 4..5, Exclusive, false)]), [Promise::RangeLocks]);
    let after_refusal = |node| then(&[grip(node, 3..5, Exclusive, false), grip(1, 4..5, Exclusive, false)]);
    assert_eq!((after_refusal(DOOMED), after_refusal(2)), (vec![], vec![Promise::RangeLocks]));
}

#[test]
fn only_a_node_that_was_away_for_ten_minutes_may_lose_an_open_file() {
    let is_clean = |seconds: u64, reply: Reply| {
        let until = seconds * 1_000_000_000;
        let event = |call, reply| Event { node: 0, call, began: until, ended: until + 5, reply };
        let events = vec![event(Call::Reread { mark: A }, Some(reply)), event(Call::Audit, DONE)];
        let outages = vec![Outage { node: 0, kind: OutageKind::Absence, from: 0, until }];
        check(&History { events, outages, may_fill: false, buffered_reads: false }).violations.is_empty()
    };
    let stale = || Reply::Failed(Fault::Refused("stale".into()));
    assert!(is_clean(601, stale()) && is_clean(601, Reply::Holds(A)));
    assert!(!is_clean(599, stale()) && !is_clean(601, Reply::Holds(NONE)));
}

#[test]
fn a_link_may_refuse_only_a_door_whose_writer_has_gone() {
    let eio = Some(Reply::Failed(Fault::Other(rustix::io::Errno::IO.to_string())));
    let is_excused = |node, begun: Noise, path, refused: Noise| {
        let begin = (node, Call::Step(format!("{BEGIN_TO}{}", begun.step(path))), DONE);
        broken(&[begin, (0, Call::Step(refused.step("door")), eio.clone())]).is_empty()
    };
    assert!(is_excused(DOOMED, Noise::Write, "door", Noise::Link));
    assert!(!is_excused(1, Noise::Write, "door", Noise::Link));
    assert!(!is_excused(DOOMED, Noise::Times, "door", Noise::Link));
    assert!(!is_excused(DOOMED, Noise::Write, "another", Noise::Link));
    assert!(!is_excused(DOOMED, Noise::Write, "door", Noise::Write));
}

#[test]
fn or_one_whose_writer_has_found_no_room() {
    let eio = Reply::Failed(Fault::Other(rustix::io::Errno::IO.to_string()));
    let is_excused = |noise: Noise, path, reply| {
        let steps = [
            (1, Call::Step(noise.step(path)), reply),
            (0, Call::Step(Noise::Link.step("door")), eio.clone()),
            (0, Call::Audit, Reply::Done),
        ];
        let events = steps.into_iter().zip(1..).map(|((node, call, reply), at)| Event {
            node,
            call,
            began: at,
            ended: at,
            reply: Some(reply),
        });
        check(&History {
            events: events.collect(),
            outages: Vec::new(),
            may_fill: true,
            buffered_reads: false,
        })
        .violations
        .is_empty()
    };
    let full = || Reply::Failed(Fault::NoSpace);
    assert!(is_excused(Noise::Write, "door", full()));
    assert!(!is_excused(Noise::Write, "door", Reply::Done));
    assert!(!is_excused(Noise::Write, "another", full()));
    assert!(!is_excused(Noise::Xattr, "door", full()));
}

#[test]
fn writes_to_a_door_may_fail_only_on_an_absent_node_and_beside_another_nodes() {
    let eio = Some(Reply::Failed(Fault::Other(rustix::io::Errno::IO.to_string())));
    let begin =
        |node, noise: Noise, path| (node, Call::Step(format!("{BEGIN_TO}{}", noise.step(path))), DONE);
    let noise =
        |node, noise: Noise, path| [begin(node, noise, path), (node, Call::Step(noise.step(path)), DONE)];
    let own = [begin(0, Noise::Write, "door")];
    let failure = [(0, Call::Step(Noise::Write.step("door")), eio.clone())];
    let link = [(2, Call::Step(Noise::Link.step("door")), eio)];
    let rival = noise(1, Noise::Write, "door");
    let passes_despite =
        |kind, node, steps: &[&[Step]]| broken_despite(kind, node, &steps.concat()).is_empty();
    let passes = |steps: &[&[Step]]| passes_despite(OutageKind::Absence, 0, steps);

    assert!(passes(&[&own, &rival, &failure, &link]));
    assert!(!passes_despite(OutageKind::Absence, 1, &[&own, &rival, &failure]));
    assert!(!passes_despite(OutageKind::SickDisk, 0, &[&own, &rival, &failure]));
    assert!(!passes(&[&own, &failure, &rival]));
    assert!(!passes(&[&rival, &own, &failure]));
    assert!(!passes(&[&own, &noise(1, Noise::Times, "door"), &failure]));
    assert!(!passes(&[&own, &noise(1, Noise::Write, "another"), &failure]));
    assert!(!passes(&[&rival, &link]));
}

#[test]
fn a_move_may_refuse_only_a_blank_file_whose_creator_has_gone() {
    let eio = Some(Reply::Failed(Fault::Other(rustix::io::Errno::IO.to_string())));
    let is_excused = |creator, mark| {
        let create = (creator, Call::Publish { to: LEFT, mark, replace: false }, DONE);
        broken(&[create, (0, Call::Move { from: LEFT, replace: true }, eio.clone())]).is_empty()
    };
    assert!(is_excused(DOOMED, NONE) && !is_excused(DOOMED, A) && !is_excused(1, NONE));
    let blank = (DOOMED, Call::Publish { to: LEFT, mark: NONE, replace: false }, DONE);
    let refused = (0, Call::Move { from: LEFT, replace: false }, eio.clone());
    assert_eq!(broken(&[blank.clone(), publish(0, A, true, DONE), refused.clone()]), [Promise::Namespace]);
    assert_eq!(broken(&[blank, refused, load(RIGHT, NONE)]), [Promise::Namespace]);
}

#[test]
fn an_fsync_may_report_the_writes_of_killed_programs_but_not_for_ever() {
    let failure = |errno: rustix::io::Errno| Some(Reply::Failed(Fault::Other(errno.to_string())));
    let (eio, full) = (failure(rustix::io::Errno::IO), Some(Reply::Failed(Fault::NoSpace)));
    let at = |seconds: u64, call, reply| {
        let began = seconds * 1_000_000_000;
        Event { node: 0, call, began, ended: began + 5, reply }
    };
    let save = |seconds, session, close, reply: &Option<Reply>| {
        at(seconds, Call::Save { session, close }, reply.clone())
    };
    let is_clean = |kinds: &[OutageKind], saves: &[Event]| {
        let mut events = vec![
            at(0, Call::Write { file: LEDGER, session: 1, cell: 0, mark: A }, DONE),
            at(30, Call::Write { file: LEDGER, session: 2, cell: 0, mark: B }, DONE),
            at(40, Call::Audit, DONE),
        ];
        events.extend_from_slice(saves);
        events.sort_by_key(|event| event.began);
        let outages = kinds.iter().map(|&kind| Outage { node: 0, kind, from: 0, until: 1000 }).collect();
        check(&History { events, outages, may_fill: true, buffered_reads: false }).violations.is_empty()
    };
    let (both, report) = ([OutageKind::Absence, OutageKind::Crash], save(32, 2, false, &eio));
    assert!(is_clean(&both, &[save(31, 2, false, &full), report.clone()]));
    // The file has had its `fsync`, or the killed program had saved.
    for earlier in [save(31, 2, false, &DONE), save(31, 2, false, &eio), save(1, 1, false, &DONE)] {
        assert!(!is_clean(&both, &[earlier, report.clone()]));
    }
    assert!(!is_clean(&both, &[save(32, 2, true, &eio)]));
    assert!(!is_clean(&both, &[save(32, 2, false, &failure(rustix::io::Errno::PERM))]));
    // The simulator has words where a real mount has a number.
    let said =
        |seconds, words: &str| save(seconds, 2, false, &Some(Reply::Failed(Fault::Other(words.into()))));
    let words = "this node was away for too long, and dropped writes whose program had gone";
    assert!(is_clean(&both, &[said(32, words)]));
    assert!(!is_clean(&both, &[said(31, words), said(32, words)]));
    assert!(!is_clean(&both[1..], &[said(32, words)]) && !is_clean(&both, &[said(32, "data is lost")]));
    let report = [report];
    assert!(!is_clean(&both[..1], &report) && !is_clean(&both[1..], &report));
}

#[test]
fn a_mapping_may_fail_only_if_its_stores_have_found_no_room_beside_those_of_another_node() {
    let store = |node, session: u64, reply| {
        let (file, mark) = (Shared::Canvas, Mark(session << 32 | 1));
        (node, Call::Write { file, session, cell: session, mark }, reply)
    };
    let saved = |node, session| (node, Call::Save { session, close: false }, DONE);
    let opened = || (0, Call::Step(OPEN_TO_MAP.into()), DONE);
    let is_clean = |percent, steps: &[Step]| {
        let failed = store(0, 3, Some(Reply::Failed(rustix::io::Errno::FAULT.into())));
        let steps = steps.iter().cloned().chain([failed, (0, Call::Audit, DONE)]).zip(1..);
        let events = steps.map(|((node, call, reply), at)| Event {
            node,
            call,
            began: at * 10,
            ended: at * 10 + 5,
            reply,
        });
        let history = History { events: events.collect(), may_fill: true, ..History::default() };
        let mut report = check(&history);
        Fills::of(&[Line::Fill { at: 0, percent }]).check(&history, &mut report);
        report.violations.is_empty()
    };
    let (own, others) = (|| store(0, 1, DONE), || store(1, 2, DONE));
    assert!(is_clean(99, &[opened(), own(), others(), saved(1, 2)]));
    assert!(!is_clean(80, &[opened(), own(), others(), saved(1, 2)]));
    assert!(!is_clean(99, &[opened(), own()]) && !is_clean(99, &[opened(), others()]));
    assert!(!is_clean(99, &[opened(), others(), saved(1, 2), own()]));
    assert!(!is_clean(99, &[opened(), own(), others(), saved(0, 1)]));
    assert!(!is_clean(99, &[own(), opened(), others()]));
}

#[test]
fn a_full_cluster_may_refuse_a_save_but_not_a_read_or_a_delete() {
    let is_clean = |call| {
        let event = |call, reply| Event { node: 0, call, began: 0, ended: 5, reply };
        let events = vec![event(call, Some(Reply::Failed(Fault::NoSpace))), event(Call::Audit, DONE)];
        check(&History { events, outages: Vec::new(), may_fill: true, buffered_reads: false })
            .violations
            .is_empty()
    };
    assert!(is_clean(Call::Keep { mark: A }));
    assert!(!is_clean(Call::Fetch { mark: A }) && !is_clean(Call::Discard { mark: A }));
}

fn edit(edit: Edit) -> Step {
    (0, Call::Edit { id: 0, edit }, DONE)
}

fn look(gaze: Gaze, reply: Reply) -> Step {
    (1, Call::Look { id: 0, gaze }, Some(reply))
}

/// Of a file with these cells.
fn shape(marks: &[Mark]) -> Reply {
    let cell =
        |(&mark, at): (&Mark, u64)| if mark == NONE { vec![0; CELL_BYTES as usize] } else { mark.fill(at) };
    let bytes: Vec<u8> = marks.iter().zip(0..).flat_map(cell).collect();
    Reply::Shape { size: bytes.len() as u64, digest: content::digest(&bytes, 0) }
}

#[test]
fn a_hole_that_is_stale_half_made_or_full_of_old_bytes_is_caught() {
    let read = |marks: &[Mark]| look(Gaze::Read, shape(marks));
    let [a, b] = [(0, A), (1, B)].map(|(cell, mark)| edit(Edit::Write { cell, mark }));
    let then = |rest: &[Step]| broken(&[&[a.clone(), b.clone()], rest].concat());
    assert_eq!(then(&[read(&[]), read(&[A]), read(&[A, B])]), []);
    assert_eq!(then(&[read(&[A, B]), read(&[A])]), [Promise::Holes]);
    let punch = edit(Edit::Punch { cell: 0, cells: 9, grow: false });
    assert_eq!(then(&[punch.clone(), read(&[NONE, NONE])]), []);
    for wrong in [&[A, B][..], &[NONE, B], &[]] {
        assert_eq!(then(&[punch.clone(), read(wrong)]), [Promise::Holes]);
    }
    let [shorten, lengthen] = [1, 2].map(|cells| edit(Edit::Resize { cells }));
    assert_eq!(then(&[shorten.clone(), lengthen.clone(), read(&[A, NONE])]), []);
    assert_eq!(then(&[shorten, lengthen, read(&[A, B])]), [Promise::Holes]);
}

#[test]
fn a_sparse_file_shows_part_of_a_write_only_up_to_its_first_page_and_until_it_is_saved() {
    let is_clean = |size, is_saved: bool, buffered_reads| {
        let steps = [edit(Edit::Write { cell: 1, mark: Mark(1 << 32 | 400) })].into_iter();
        let steps = steps
            .chain(is_saved.then(|| edit(Edit::Save)))
            .chain([look(Gaze::Size, Reply::Size(size)), (0, Call::Audit, DONE)]);
        let events = steps.zip(1..).map(|((node, call, reply), turn)| Event {
            node,
            call,
            began: turn * 10,
            ended: turn * 10 + 5,
            reply,
        });
        check(&History { events: events.collect(), buffered_reads, ..History::default() })
            .violations
            .is_empty()
    };
    assert!(is_clean(4096, false, true));
    assert!(!is_clean(8192, false, true) && !is_clean(4096, true, true) && !is_clean(4096, false, false));
}

#[test]
fn a_seek_that_takes_data_for_a_hole_is_caught() {
    let seek = |for_data, found| {
        let seek = look(Gaze::Seek { from: 0, for_data }, Reply::Offset(found));
        broken(&[edit(Edit::Write { cell: 1, mark: A }), edit(Edit::Resize { cells: 3 }), seek])
    };
    for (for_data, right) in [(true, 0), (true, 24), (false, 0), (false, 72)] {
        assert_eq!(seek(for_data, Some(right)), []);
    }
    for (for_data, wrong) in [(true, Some(48)), (true, None), (false, Some(30)), (false, None)] {
        assert_eq!(seek(for_data, wrong), [Promise::Holes]);
    }
}

#[test]
fn a_copy_that_is_old_or_short_is_caught() {
    let copy = |marks: &[Mark]| {
        let [a, b] = [(0, A), (1, B)].map(|(cell, mark)| edit(Edit::Write { cell, mark }));
        broken(&[a, b, edit(Edit::Save), look(Gaze::Pages { opened_at: 0, by_copy: false }, shape(marks))])
    };
    assert_eq!(copy(&[A, B]), []);
    assert_eq!([copy(&[A]), copy(&[A, NONE])], [[Promise::Copies]; 2]);
}

#[test]
fn a_sick_disk_excuses_no_short_copy_no_lost_lock_and_no_needless_refusal() {
    let [a, b] = [(0, A), (1, B)].map(|(cell, mark)| edit(Edit::Write { cell, mark }));
    let short_copy = look(Gaze::Pages { opened_at: 0, by_copy: false }, shape(&[A]));
    let victim = short_copy.0;
    let lock = |node: usize, reply| {
        (
            node,
            Call::Grip { session: node as u64, bytes: 0..1, grip: Grip::Exclusive, wait: false },
            Some(reply),
        )
    };
    let (copying, locking) =
        ([a, b, edit(Edit::Save), short_copy], [lock(victim, Reply::Failed(Fault::LockLost))]);
    for kind in [OutageKind::Absence, OutageKind::SickDisk] {
        assert_eq!(broken_despite(kind, victim, &copying), [Promise::Copies]);
    }
    assert_eq!(broken_despite(OutageKind::Absence, victim, &locking), []);
    assert_eq!(broken_despite(OutageKind::SickDisk, victim, &locking), [Promise::NoErrors]);

    // A lock that was refused can be in another's way only if it was first granted, and then lost with a lease.
    let refusals = [lock(victim, Reply::Denied), lock(victim + 1, Reply::Denied)];
    let blamed = |kind| violations_despite(kind, victim, &refusals).len();
    assert_eq!([blamed(OutageKind::Absence), blamed(OutageKind::SickDisk)], [1, 2]);
}

#[test]
fn a_link_that_leads_to_its_old_target_is_caught() {
    let to = Place { pair: Place::FIRST_LINK, side: 0 };
    let [a, b] = [A, B].map(|mark| (0, Call::Publish { to, mark, replace: true }, DONE));
    assert_eq!(broken(&[a.clone(), b.clone(), load(to, B)]), []);
    assert_eq!(broken(&[a, b, load(to, A)]), [Promise::Symlinks]);
}

#[test]
fn only_a_descriptor_from_before_a_crash_may_find_its_mount_dead() {
    let is_clean = |opened_at| {
        let event = |call, reply| Event { node: 0, call, began: 9_000_000_000, ended: 9_000_000_005, reply };
        let look = Call::Look { id: 0, gaze: Gaze::Pages { opened_at, by_copy: false } };
        let events = vec![event(look, Some(Reply::Failed(Fault::Disconnected))), event(Call::Audit, DONE)];
        let outages = vec![Outage { node: 0, kind: OutageKind::Crash, from: 10, until: 20 }];
        check(&History { events, outages, may_fill: false, buffered_reads: false }).violations.is_empty()
    };
    assert!(is_clean(5) && !is_clean(25));
}

#[test]
fn a_save_may_fail_only_if_another_node_rewrote_the_file_while_its_own_was_away() {
    let is_clean = |file, rival: Option<usize>, absentee: usize| {
        let eio = Some(Reply::Failed(Fault::Other(rustix::io::Errno::IO.to_string())));
        let rewrite = rival.map(|node| (node, Call::Write { file, session: 2, cell: 1, mark: B }, DONE));
        let ending = [(0, Call::Save { session: 1, close: true }, eio), (0, Call::Audit, DONE)];
        let steps = [write(file, 0, A)].into_iter().chain(rewrite).chain(ending).zip(1..);
        let events = steps.map(|((node, call, reply), turn)| Event {
            node,
            call,
            began: turn * 10,
            ended: turn * 10 + 5,
            reply,
        });
        let outages = vec![Outage { node: absentee, kind: OutageKind::Absence, from: 16, until: 28 }];
        check(&History { events: events.collect(), outages, may_fill: false, buffered_reads: false })
            .violations
            .is_empty()
    };
    assert!(is_clean(LEDGER, Some(1), 0));
    assert!(!is_clean(LEDGER, None, 0) && !is_clean(LEDGER, Some(0), 0));
    assert!(!is_clean(LEDGER, Some(1), 1) && !is_clean(LOG, Some(1), 0));
}

#[test]
fn a_scene_may_be_held_back_only_if_its_node_went_with_it_open_and_read() {
    const SECONDS: u64 = 1_000_000_000;
    let is_move_excused = |steps: &[Step], replace| {
        let publish = (DOOMED, Call::Publish { to: LEFT, mark: A, replace: true }, DONE);
        let refused = Some(Reply::Failed(rustix::io::Errno::IO.into()));
        let ending = [(0, Call::Move { from: LEFT, replace }, refused), (0, Call::Audit, DONE)];
        let steps = [publish].into_iter().chain(steps.to_vec()).zip(1..).chain(ending.into_iter().zip(30..));
        let events = steps.map(|((node, call, reply), at)| Event {
            node,
            call,
            began: at * SECONDS,
            ended: at * SECONDS,
            reply,
        });
        let outages =
            vec![Outage { node: DOOMED, kind: OutageKind::Crash, from: 20 * SECONDS, until: 21 * SECONDS }];
        check(&History { events: events.collect(), outages, buffered_reads: true, ..History::default() })
            .violations
            .is_empty()
    };
    let is_excused = |steps: &[Step]| is_move_excused(steps, true);
    let reread = |node| (node, Call::Reread { mark: A }, Some(Reply::Holds(A)));
    let load = || (DOOMED, Call::Load { at: LEFT }, Some(Reply::Holds(A)));
    let hold = || (DOOMED, Call::hold(A), DONE);
    assert!(is_excused(&[hold(), reread(DOOMED)]) && is_excused(&[hold(), load()]));
    assert!(!is_excused(&[hold()]) && !is_excused(&[load()]) && !is_excused(&[hold(), reread(1)]));
    assert!(!is_excused(&[hold(), reread(DOOMED), (DOOMED, Call::let_go_of(A), DONE)]));
    assert!(is_move_excused(&[hold(), reread(DOOMED)], false) && !is_move_excused(&[hold()], false));
}

#[test]
fn a_buffered_write_may_end_at_its_first_page_until_it_is_saved() {
    let is_clean = |size, is_saved: bool, buffered_reads| {
        let save = is_saved.then_some((0, Call::Save { session: 1, close: true }, DONE));
        let ending = [(1, Call::Size { file: LEDGER }, Some(Reply::Size(size))), (0, Call::Audit, DONE)];
        let steps = [write(LEDGER, 4096 / CELL_BYTES, A)].into_iter().chain(save).chain(ending).zip(1..);
        let events = steps.map(|((node, call, reply), at)| Event { node, call, began: at, ended: at, reply });
        check(&History { events: events.collect(), buffered_reads, ..History::default() })
            .violations
            .is_empty()
    };
    assert!(is_clean(4096, false, true));
    assert!(!is_clean(4096, false, false) && !is_clean(4096, true, true) && !is_clean(4095, false, true));
}

#[test]
fn only_a_buffered_read_may_tear_a_cell_and_only_while_that_is_being_written() {
    let is_clean = |cell: u64, is_saved: bool, buffered_reads| {
        let torn = Some(Reply::Garbage(crate::content::runs(&[1; 24], cell).unwrap_err()));
        let save = is_saved.then_some((0, Call::Save { session: 1, close: true }, DONE));
        let ending = [(1, Call::Read { file: LEDGER, cell: 0, cells: 999 }, torn), (0, Call::Audit, DONE)];
        let steps = [write(LEDGER, 0, A)].into_iter().chain(save).chain(ending).zip(1..);
        let events = steps.map(|((node, call, reply), at)| Event { node, call, began: at, ended: at, reply });
        check(&History { events: events.collect(), buffered_reads, ..History::default() })
            .violations
            .is_empty()
    };
    assert!(is_clean(0, false, true));
    assert!(!is_clean(0, false, false) && !is_clean(0, true, true) && !is_clean(A.cells(), false, true));
}

#[test]
fn a_copy_may_be_refused_only_at_a_lapse_in_which_its_file_has_changed() {
    let is_excused = |absent: &[usize], edited_at, errno: rustix::io::Errno| {
        let event = |(node, call, reply): Step, began| Event { node, call, began, ended: began + 5, reply };
        let copy = look(Gaze::Pages { opened_at: 0, by_copy: true }, Reply::Failed(errno.into()));
        let away = |&node| Outage { node, kind: OutageKind::Absence, from: 100, until: 200 };
        let history = History {
            events: vec![event(edit(Edit::Save), edited_at), event(copy, 300)],
            outages: absent.iter().map(away).collect(),
            may_fill: false,
            buffered_reads: true,
        };
        super::held_copies::excuses(&history, &history.events[1], &errno.into())
    };
    let (refusal, other) = (rustix::io::Errno::PERM, rustix::io::Errno::IO);
    assert!(is_excused(&[1], 150, refusal) && is_excused(&[2, 3, 4], 150, refusal));
    assert!(!is_excused(&[], 150, refusal) && !is_excused(&[2, 3], 150, refusal));
    assert!(!is_excused(&[1], 50, refusal) && !is_excused(&[1], 150, other));
}
