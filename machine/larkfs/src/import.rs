//! Making a tree of the cluster equal to one of another file system. See journal/import.md.
//!
//! Each run compares the two trees, so the next one resumes whatever has stopped this. All that it keeps is what spares that
//! run some reading.
//!
//! | File | Job |
//! |---|---|
//! | `source` | reading what is imported, and noticing that it has changed |
//! | `census` | walks of the source alone: before the copy, and after it |
//! | `walk` | going through both trees, and removing what the source lacks |
//! | `files` | comparing and copying anything but directories |
//! | `ledger` | remembering which copies have their originals' bytes |
//! | `links` | files that have several names |
//! | `channel` | sending batches to the node |
//! | `pool`, `report` | threads; what they have done |

mod census;
pub mod channel;
mod files;
mod ledger;
mod links;
mod pool;
mod report;
mod source;
mod walk;

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use larkfs_base::Ino;
use larkfs_history::Overview;
use pollster::block_on;

use self::census::Census;
use self::ledger::Ledger;
use self::report::Report;
pub use self::report::Summary;
use self::walk::Pass;
use crate::history_channel;
use crate::tree::Tree;

/// A longer file is written through the mount, and not in a batch.
const SMALL_BYTES_MAX: u64 = 1 << 20;
const LEDGERS: &str = "/var/cache/larkfs/imports";

pub struct Options {
    pub deletes: bool,
    pub verifies: bool,
    pub part: Part,
}

/// One machine's share of an import.
#[derive(Clone, Copy)]
pub struct Part {
    index: u64,
    count: u64,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(number, count)| number.parse().ok().zip(count.parse().ok()));
        let part = numbers.filter(|(number, count)| (1..=*count).contains(number));
        part.map(|(number, count)| Part { index: number - 1, count })
            .ok_or("write it as 2/4, for the second of four")
    }
}

impl Part {
    /// The machines must agree, so this may rest on nothing that another file's change could alter.
    fn has(self, path: &Path) -> bool {
        source::hash(path.as_os_str().as_bytes()) % self.count == self.index
    }

    /// A directory's small files stay together, so that they fill batches.
    fn has_file(self, path: &Path, size: u64) -> bool {
        self.has(path.parent().filter(|_| size <= SMALL_BYTES_MAX).unwrap_or(path))
    }
}

/// `top` is the directory `dest`. What concerns only some names is in the summary, and is no error.
pub fn run(source: &Path, dest: &Path, top: Ino, options: &Options, bar: ProgressBar) -> Result<Summary> {
    let from = Tree::open(source).with_context(|| format!("cannot open {}", source.display()))?;
    let (to, report) = (Tree::open(dest)?, Report::new(bar));
    let Overview { cluster, era, .. } = block_on(history_channel::connect(dest)?.overview(true))?;
    let Part { index, count } = options.part;
    let ledger = Ledger::open(Path::new(LEDGERS), &format!("{cluster}-{era}-{top}-{}-of-{count}", index + 1));
    let census = Census::take(&from, options.part, &report)?;
    let pass = |is_verifying| Pass {
        from: &from,
        to: &to,
        options,
        census: &census,
        ledger: &ledger,
        report: &report,
        is_verifying,
    };
    report.expect_passes(1 + u64::from(options.verifies));
    pass(false).run(dest, top)?;
    ledger.forget_earlier_runs();
    if options.verifies {
        pass(true).run(dest, top)?;
    }
    census.name_later_changes(&from, options.part, &report)?;
    Ok(report.finish())
}
