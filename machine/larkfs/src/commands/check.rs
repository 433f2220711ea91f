//! `larkfs fsck`: walks the whole tree, a few directories at a time, and names what is not safe.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use larkfs_base::Ino;
use larkfs_operator::{Checked, Condition, Place};
use serde::Serialize;

use super::{Exit, Via, printable, progress_bar, word};
use crate::control::Request;
use crate::units::{counted, size};

const PAGES_AT_ONCE_MAX: usize = 8;
/// Reduced redundancy is only counted beyond this. Worse is always named.
const REDUCED_NAMED_MAX: u64 = 100;

#[derive(Default, Serialize)]
pub struct Report {
    names: u64,
    bytes: u64,
    reduced_redundancy: u64,
    unreadable: u64,
    pub findings: Vec<Finding>,
}

#[derive(Serialize)]
pub struct Finding {
    pub path: String,
    pub condition: Condition,
}

impl Finding {
    /// One line of a listing.
    pub fn line(&self) -> String {
        format!("{:18}  {}\n", word(self.condition), self.path)
    }
}

pub fn run(via: &Via) -> Result<Exit> {
    let report = walk(via, Request::Check)?;
    via.print(&report, describe)?;
    Ok(match (report.unreadable, report.reduced_redundancy) {
        (0, 0) => Exit::Ok,
        (0, _) => Exit::Warning,
        _ => Exit::Critical,
    })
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
    report.findings.sort_by(|a, b| (a.condition, &a.path).cmp(&(b.condition, &b.path)));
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
            self.add(Finding {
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
        if !is_readable || self.reduced_redundancy <= REDUCED_NAMED_MAX {
            self.findings.push(finding);
        }
    }
}

fn describe(report: &Report) -> String {
    let findings = report.findings.iter().map(Finding::line);
    let verdict = match (report.unreadable, report.reduced_redundancy) {
        (0, 0) => "all safe".into(),
        (unreadable, reduced) => format!("{unreadable} cannot be read, {reduced} have reduced redundancy"),
    };
    format!(
        "{}checked {}, {}: {verdict}",
        findings.collect::<String>(),
        counted(report.names, "name"),
        size(report.bytes)
    )
}
