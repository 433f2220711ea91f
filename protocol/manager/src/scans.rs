//! Giving a reader one version of an extent map that is too long for one answer, while writers keep changing it.
//!
//! A reader that began again at each new version would never finish, and one that held the writers back would slow
//! saves. So the manager logs which ranges of the file are rewritten while somebody is scanning it. Each answer brings
//! the part that the reader already has up to date, and then goes further. Only a scan that falls behind even so holds
//! the writers back ([`crate::scan_turns`]).
//!
//! The log is only a hint. Without it, or after a failover, an answer starts again from the beginning of the range.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use larkfs_base::{Ino, Instant, KIB};
use larkfs_host::Work;
use larkfs_meta::{Extent, Refusal, Scan, Serial};
use larkfs_shard::State;

use crate::Manager;
use crate::facts::{EXTENTS_ASKED_MAX, extent_bytes};

/// Of one shard. When there are more, the log that was used longest ago is dropped.
const FILES_LOGGED_MAX: usize = 64;
/// Of one file.
const RANGES_LOGGED_MAX: usize = 8192;
/// A log that nobody has asked about for this long is dropped.
const LOG_IDLE_MAX: Duration = Duration::from_secs(10);
/// An answer stops once it has this many extents and parts, or this many bytes.
const SCAN_ITEMS_MAX: usize = 2048;
const SCAN_BYTES_MAX: usize = 512 * KIB;
/// How many extents are read at first for one part. Most parts are one small write.
const FIRST_WINDOW_EXTENTS: usize = 4;

/// The logs of the files that are being scanned.
#[derive(Default)]
pub(crate) struct RewriteLogs(BTreeMap<Ino, RewriteLog>);

struct RewriteLog {
    /// It has all that the proposals after this one have rewritten.
    complete_after: u64,
    /// Each range with the number of its proposal, oldest first.
    ranges: VecDeque<(u64, Range<u64>)>,
    used: Instant,
}

impl RewriteLogs {
    /// Must be told of each proposal as it is made.
    pub fn note(&mut self, proposal: u64, rewritten: &[(Ino, Range<u64>)], now: Instant) {
        self.0.retain(|_, log| now - log.used < LOG_IDLE_MAX);
        for (ino, range) in rewritten {
            let Some(log) = self.0.get_mut(ino) else { continue };
            log.ranges.push_back((proposal, range.clone()));
            if log.ranges.len() > RANGES_LOGGED_MAX
                && let Some((oldest, _)) = log.ranges.pop_front()
            {
                log.complete_after = oldest;
            }
        }
    }

    fn keep(&mut self, ino: Ino, last_proposal: u64, now: Instant) {
        let new = RewriteLog { complete_after: last_proposal, ranges: VecDeque::new(), used: now };
        self.0.entry(ino).or_insert(new).used = now;
        if self.0.len() > FILES_LOGGED_MAX
            && let Some((&idlest, _)) = self.0.iter().min_by_key(|(_, log)| log.used)
        {
            self.0.remove(&idlest);
        }
    }

    /// The parts of `known` that may have been rewritten after a proposal, or `None` if the log cannot tell.
    fn rewritten_after(&self, ino: Ino, proposal: u64, known: Range<u64>) -> Option<Vec<Range<u64>>> {
        let log = self.0.get(&ino).filter(|log| log.complete_after <= proposal)?;
        let later = log.ranges.iter().rev().take_while(|(number, _)| *number > proposal);
        let clipped = later.map(|(_, range)| range.start.max(known.start)..range.end.min(known.end));
        Some(clipped.filter(|range| !range.is_empty()).collect())
    }
}

impl Manager {
    /// Starts or continues the file's log, for the scan's next question.
    pub(crate) fn log_rewrites(&self, ino: Ino) {
        self.rewrite_logs.borrow_mut().keep(ino, self.proposals.borrow().last_made(), self.host().now());
    }

    /// Answers [`Query::Scan`](larkfs_meta::Query::Scan).
    pub(crate) fn scan(
        &self,
        applied: State<'_>,
        ino: Ino,
        range: Range<u64>,
        known_to: u64,
        since: Option<Serial>,
    ) -> Result<Scan, Refusal> {
        // The state may show later proposals too. They are then sent again, which does no harm.
        let mark = Serial { term: self.term(), count: self.proposals.borrow().last_applied() };
        let mut scan =
            Scan { parts: Vec::new(), known_to: range.end, file_size: applied.attr(ino)?.size, mark };
        let known = range.start..known_to.min(range.end).max(range.start);
        let since = since.filter(|since| since.term == mark.term);
        let rewritten = since
            .and_then(|since| self.rewrite_logs.borrow().rewritten_after(ino, since.count, known.clone()));
        let mut wanted = rewritten.unwrap_or_else(|| vec![known.clone()]);
        wanted.push(known.end..range.end);
        wanted.sort_by_key(|part| part.start);
        self.host().charge(Work::Items(wanted.len()));
        let join = |a: Range<u64>, b: Range<u64>| {
            if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) }
        };

        let (mut items, mut bytes) = (0, 0);
        for Range { mut start, end } in wanted.into_iter().coalesce(join) {
            let mut limit = FIRST_WINDOW_EXTENTS;
            while start < end {
                if items >= SCAN_ITEMS_MAX || bytes >= SCAN_BYTES_MAX {
                    return Ok(Scan { known_to: start, ..scan });
                }
                let (extents, window_end) = applied.window(ino, start, limit.min(EXTENTS_ASKED_MAX));
                let part = start..window_end.min(end);
                let extents: Vec<Extent> =
                    extents.iter().filter_map(|extent| extent.clip(part.clone())).collect();
                (items, bytes) =
                    (items + 1 + extents.len(), bytes + extents.iter().map(extent_bytes).sum::<usize>());
                (start, limit) = (part.end, limit.saturating_mul(4));
                scan.parts.push((part, extents));
            }
        }
        Ok(scan)
    }
}
