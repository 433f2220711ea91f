//! `larkfs fsck`: walks the whole tree, a few directories at a time, and names what is not safe.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use larkfs_base::Ino;
use larkfs_operator::{Checked, Condition, Harmed, Place};
use serde::Serialize;

use super::{Exit, Via, printable, progress_bar, word};
use crate::control::Request;
use crate::units::{counted, size};

const PAGES_AT_ONCE_MAX: usize = 8;
/// Reduced redundancy is only counted beyond this. Worse is always named.
const REDUCED_NAMED_MAX: u64 = 100;
/// The tree is walked again for files that were moved out of a walk's way, but not for ever.
const WALKS_MAX: usize = 3;
/// Each is a page of segments that the stores are asked about.
const BOOKMARKS_AT_ONCE_MAX: usize = 32;

#[derive(Default, Serialize)]
pub struct Report {
    names: u64,
    bytes: u64,
    reduced_redundancy: u64,
    unreadable: u64,
    pub findings: Vec<Finding>,
    /// Files that cannot be read either, and that no walk has met.
    pub unnamed: u64,
    /// Files with an earlier version that cannot be read, and whose loss has not been accepted.
    unreadable_in_snapshots: u64,
    /// Files with an earlier version that has reduced redundancy.
    reduced_in_snapshots: u64,
    /// Shards that could not be asked for such files.
    pub shards_silent: u64,
    /// See [`Harmed::has_unreadable_segments`].
    #[serde(skip)]
    pub has_unreadable_segments: bool,
    /// Set if a directory could not be listed. It stands for all that is below it.
    #[serde(skip)]
    is_partial: bool,
    /// The files with reduced redundancy, named or not.
    #[serde(skip)]
    reduced_met: BTreeSet<Ino>,
}

#[derive(Serialize)]
pub struct Finding {
    pub path: String,
    #[serde(skip)]
    pub ino: Ino,
    pub condition: Condition,
}

impl Finding {
    /// One line of a listing.
    pub fn line(&self) -> String {
        format!("{:18}  {}\n", word(self.condition), self.path)
    }
}

pub fn run(via: &Via) -> Result<Exit> {
    let report = check_all(via)?;
    via.print(&report, describe)?;
    let unreadable = report.unreadable + report.unnamed + report.unreadable_in_snapshots;
    Ok(match (unreadable + report.shards_silent, report.reduced_redundancy + report.reduced_in_snapshots) {
        (0, 0) => Exit::Ok,
        (0, _) => Exit::Warning,
        _ => Exit::Critical,
    })
}

/// Names or counts every file that is not safe, whatever is moved meanwhile.
pub fn check_all(via: &Via) -> Result<Report> {
    walk_until_all_are_met(|| walk(via, Request::Check), || find_harmed(|request| via.ask(request)))
}

fn walk_until_all_are_met(
    mut walk: impl FnMut() -> Result<Report>,
    find_harmed: impl Fn() -> Result<Harmed>,
) -> Result<Report> {
    let is_unreadable = |finding: &Finding| finding.condition > Condition::ReducedRedundancy;
    let mut report = walk()?;
    for walks in 1.. {
        let harmed = find_harmed()?;
        let met = BTreeSet::from_iter(report.findings.iter().filter(|it| is_unreadable(it)).map(|it| it.ino));
        let unreadable = &harmed.unreadable - &met;
        let mut reduced = harmed.reduced;
        reduced
            .retain(|ino| ![&harmed.unreadable, &met, &report.reduced_met].iter().any(|it| it.contains(ino)));
        let may_name_reduced = !reduced.is_empty() && report.reduced_redundancy < REDUCED_NAMED_MAX;
        if unreadable.is_empty() && !may_name_reduced || report.is_partial || walks == WALKS_MAX {
            (report.unnamed, report.shards_silent) = (unreadable.len() as u64, harmed.shards_silent);
            report.reduced_redundancy += reduced.len() as u64;
            report.unreadable_in_snapshots = harmed.unreadable_in_snapshots.len() as u64;
            report.reduced_in_snapshots = harmed.reduced_in_snapshots.len() as u64;
            report.has_unreadable_segments = harmed.has_unreadable_segments;
            break;
        }
        let was_missed =
            |it: &Finding| if is_unreadable(it) { &unreadable } else { &reduced }.contains(&it.ino);
        walk()?.findings.into_iter().filter(was_missed).for_each(|finding| report.add(finding));
    }
    report.findings.sort_by(|a, b| (a.condition, &a.path).cmp(&(b.condition, &b.path)));
    Ok(report)
}

fn find_harmed(ask: impl Fn(Request) -> Result<Harmed>) -> Result<Harmed> {
    let mut all = ask(Request::Harmed(None))?;
    let shards = all.next.len() as u64;
    let bar = progress_bar(shards, "the segments of {pos} of {len} shards");
    while !all.next.is_empty() {
        let bookmarks = all.next.split_off(all.next.len().saturating_sub(BOOKMARKS_AT_ONCE_MAX));
        all.add(ask(Request::Harmed(Some(bookmarks)))?);
        bar.set_position(shards - all.next.len() as u64);
    }
    bar.finish_and_clear();
    Ok(all)
}

/// `check` makes the request for one page.
pub fn walk(via: &Via, check: fn(Place) -> Request) -> Result<Report> {
    let mut report = Report::default();
    let mut pending = vec![(PathBuf::from("/"), Place { dir: Ino::ROOT, after: None })];
    let bar = progress_bar(1, "{pos} of {len} pages of names found so far");
    while !pending.is_empty() {
        let round = pending.split_off(pending.len().saturating_sub(PAGES_AT_ONCE_MAX));
        for ((path, _), page) in round.iter().zip(check_at_once(via, check, &round)) {
            let page = page.with_context(|| format!("cannot check {}", printable(path)))?;
            pending.extend(report.take(path, page));
            bar.inc(1);
        }
        bar.set_length(bar.position() + pending.len() as u64);
    }
    bar.finish_and_clear();
    Ok(report)
}

fn check_at_once(
    via: &Via,
    check: fn(Place) -> Request,
    places: &[(PathBuf, Place)],
) -> Vec<Result<Checked>> {
    std::thread::scope(|scope| {
        let ask = |(_, place): &(_, Place)| {
            let request = check(place.clone());
            scope.spawn(|| via.ask(request))
        };
        let asking: Vec<_> = places.iter().map(ask).collect();
        asking.into_iter().map(|asking| asking.join().expect("asking does not panic")).collect()
    })
}

impl Report {
    /// Counts a page of the directory at `path`, and returns the places that it leads on to.
    fn take(&mut self, path: &Path, page: Checked) -> Vec<(PathBuf, Place)> {
        let path_of = |name: &[u8]| path.join(OsStr::from_bytes(name));
        self.names += page.names;
        self.bytes += page.bytes;
        for finding in page.findings {
            self.is_partial |= finding.hides_files();
            self.add(Finding {
                ino: finding.entry.ino,
                path: printable(&path_of(finding.name.as_bytes())),
                condition: finding.condition,
            });
        }
        let below = page
            .subdirectories
            .iter()
            .map(|(name, dir)| (path_of(name.as_bytes()), Place { dir: *dir, after: None }));
        page.next.map(|next| (path.to_owned(), next)).into_iter().chain(below).collect()
    }

    fn add(&mut self, finding: Finding) {
        let is_readable = finding.condition == Condition::ReducedRedundancy;
        *(if is_readable { &mut self.reduced_redundancy } else { &mut self.unreadable }) += 1;
        self.reduced_met.extend(is_readable.then_some(finding.ino));
        if !is_readable || self.reduced_redundancy <= REDUCED_NAMED_MAX {
            self.findings.push(finding);
        }
    }
}

/// One line of a listing, or nothing if there are none.
pub fn describe_unnamed(count: u64) -> Option<String> {
    let reason = "kept being moved, have no name, or are below a directory that cannot be read";
    (count > 0).then(|| format!("unreadable files that could not be named: {count}. They {reason}\n"))
}

fn describe(report: &Report) -> String {
    let findings = report.findings.iter().map(Finding::line).chain(describe_unnamed(report.unnamed));
    let verdict = match (report.unreadable + report.unnamed, report.reduced_redundancy) {
        (0, _) if report.shards_silent > 0 => {
            format!(
                "{} did not answer, so some files may be unreadable",
                counted(report.shards_silent, "shard")
            )
        }
        (0, 0) if report.unreadable_in_snapshots + report.reduced_in_snapshots == 0 => "all safe".into(),
        (unreadable, reduced) => format!("{unreadable} cannot be read, {reduced} have reduced redundancy"),
    };
    let of_snapshots = match (report.unreadable_in_snapshots, report.reduced_in_snapshots) {
        (0, 0) => String::new(),
        (unreadable, reduced) => format!(
            "; in snapshots, {} cannot be read, {reduced} have reduced redundancy",
            counted(unreadable, "file")
        ),
    };
    format!(
        "{}checked {}, {}: {verdict}{of_snapshots}",
        findings.collect::<String>(),
        counted(report.names, "name"),
        size(report.bytes)
    )
}

#[cfg(test)]
mod tests {
    use larkfs_base::{LeaseId, NodeId, SegmentId, ShardId};

    use super::*;
    use crate::control::REQUEST_BYTES_MAX;

    /// The shards have files 1 and 2 on record as lost, and each walk meets the given ones.
    fn checked(walks: &[&[u64]]) -> String {
        let mut walks = walks.iter();
        let walk = || {
            let mut report = Report::default();
            for &number in *walks.next().expect("it walks no more than it must") {
                report.add(Finding {
                    path: format!("/{number}"),
                    ino: Ino(number),
                    condition: Condition::Lost,
                });
            }
            Ok(report)
        };
        let harmed = || Ok(Harmed { unreadable: [Ino(1), Ino(2)].into(), ..Harmed::default() });
        describe(&walk_until_all_are_met(walk, harmed).unwrap())
    }

    #[test]
    fn a_lost_file_that_one_walk_misses_is_named_by_another() {
        assert_eq!(checked(&[&[2], &[], &[1, 2]]), checked(&[&[1, 2]]));
    }

    #[test]
    fn lost_files_that_every_walk_misses_are_counted() {
        let text = checked(&[&[], &[], &[]]);
        assert!(text.contains("could not be named: 2") && text.contains("2 cannot be read"), "{text}");
    }

    #[test]
    fn the_records_of_a_large_loss_are_all_read_in_requests_that_a_node_takes() {
        const SHARDS: u16 = 2400;
        const PAGES: u64 = 3;
        // Each page has one file. The bookmarks are as long as any can be.
        let writer = LeaseId { node: NodeId(u32::MAX), epoch: u64::MAX };
        let bookmark = |shard, page| (shard, SegmentId { writer, counter: u64::MAX - page });
        let ask = |request: Request| {
            let bytes = serde_json::to_vec(&request)?.len() as u64;
            anyhow::ensure!(bytes < REQUEST_BYTES_MAX, "a request of {bytes} bytes is refused");
            let Request::Harmed(from) = request else { unreachable!() };
            let first_pages = (0..SHARDS).filter(|_| from.is_none()).map(|shard| bookmark(ShardId(shard), 0));
            let mut step = Harmed { next: first_pages.collect(), ..Harmed::default() };
            for (shard, from) in from.unwrap_or_default() {
                let page = u64::MAX - from.counter;
                step.unreadable.insert(Ino(u64::from(shard.0) * PAGES + page));
                step.next.extend((page + 1 < PAGES).then(|| bookmark(shard, page + 1)));
            }
            Ok(step)
        };
        assert_eq!(find_harmed(ask).unwrap().unreadable.len() as u64, u64::from(SHARDS) * PAGES);
    }
}
