//! Gathering ranges into as few runs as possible.

use std::ops::Range;

/// Adds a range that lies behind all the `runs`. If it begins where the last one ends, the two become one.
pub(crate) fn append<T: PartialEq>(runs: &mut Vec<Range<T>>, range: Range<T>) {
    match runs.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ => runs.push(range),
    }
}
