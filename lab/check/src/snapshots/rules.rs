//! The rules that hold what was read of snapshots to their promises.

use std::path::{Path, PathBuf};

use super::diary::Diary;
use super::{Difference, Tree, digest};
use crate::{Nanos, Promise, Report};

/// `taken` is when the snapshot was asked for and when that returned, unless the schedule took it.
pub(super) fn check_cut(
    name: &str,
    tree: &Tree,
    taken: Option<(Nanos, Nanos)>,
    diaries: &[Diary],
    report: &mut Report,
) {
    let (asked, returned) = taken.unwrap_or((0, Nanos::MAX));
    // For each diary, the fewest and the most steps that the snapshot may have.
    let mut reaches = Vec::new();
    for Diary { root, steps } in diaries {
        report.count(Promise::SnapshotCuts);
        let shown = Tree::from_iter(below(tree, root).map(|(path, it)| (path.clone(), *it)));
        let (wanted, digests) =
            (digest(&shown), [digest(&Tree::new())].into_iter().chain(steps.iter().map(|it| it.digest)));
        let fitting =
            Vec::from_iter(digests.enumerate().filter(|&(_, it)| it == wanted).map(|(count, _)| count));
        let due =
            steps.partition_point(|it| it.ended < asked)..=steps.partition_point(|it| it.began <= returned);
        let in_time = fitting.iter().copied().filter(|count| due.contains(count));
        let Some(reach) = in_time.clone().min().zip(in_time.max()) else {
            let evidence = match fitting.last() {
                Some(count) => format!("has {count} steps of {root:?}, and should have {due:?}"),
                None => format!("shows {root:?} as it never was: {shown:?}"),
            };
            return report.fail(Promise::SnapshotCuts, format!("snapshot {name} {evidence}"));
        };
        reaches.push(reach);
    }
    for (diary, &(fewest, _)) in diaries.iter().zip(&reaches) {
        report.count(Promise::SnapshotCauses);
        let uncaused = diary.steps[..fewest]
            .iter()
            .find(|it| it.cause.is_some_and(|(other, seen)| reaches[other].1 < seen));
        if let Some(step) = uncaused {
            report.fail(
                Promise::SnapshotCauses,
                format!("snapshot {name} has a step without its cause: {step:?}"),
            );
        }
    }
}

pub(super) fn check_is_unchanged(name: &str, first: &Tree, again: &Tree, report: &mut Report) {
    report.count(Promise::SnapshotsLast);
    if let Some(path) = first_difference(first, again) {
        report.fail(Promise::SnapshotsLast, format!("{path:?} has changed in snapshot {name}"));
    }
}

pub(super) fn check_changes(earlier: &Tree, later: &Tree, changes: &[Difference], report: &mut Report) {
    report.count(Promise::SnapshotChanges);
    // The deepest move or deletion that covers a path decides what becomes of it.
    let fate = |path: &PathBuf| {
        let of_ancestor = |top: &Path| {
            changes.iter().find_map(|change| match change {
                Difference::Deleted(deleted) if deleted == top => Some((top != path).then(|| path.clone())),
                Difference::Moved { from, to } if from == top => {
                    Some(Some(to.join(path.strip_prefix(top).ok()?)))
                }
                _ => None,
            })
        };
        path.ancestors().find_map(of_ancestor).unwrap_or(Some(path.clone()))
    };
    let mut tree = Tree::from_iter(earlier.iter().filter_map(|(path, it)| Some((fate(path)?, *it))));
    for change in changes {
        if let Difference::Written(path) = change {
            tree.insert(path.clone(), later.get(path).copied().flatten());
        }
    }
    if let Some(path) = first_difference(&tree, later) {
        report.fail(
            Promise::SnapshotChanges,
            format!("the list of changes is wrong about {path:?}: {changes:?}"),
        );
    }
}

fn below<'a>(tree: &'a Tree, top: &'a Path) -> impl Iterator<Item = (&'a PathBuf, &'a Option<u64>)> {
    tree.range(top.to_owned()..).take_while(move |(path, _)| path.starts_with(top))
}

fn first_difference<'a>(one: &'a Tree, other: &'a Tree) -> Option<&'a PathBuf> {
    one.keys().chain(other.keys()).find(|&path| one.get(path) != other.get(path))
}
