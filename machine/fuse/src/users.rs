//! Telling users apart, for what the node shares out among them.
//!
//! A user who may run containers has a range of thousands of subordinate uids, and must not get a share for each.

use std::fs;
use std::ops::Range;
use std::sync::LazyLock;

use larkfs_client::Caller;

static SUBORDINATES: LazyLock<Vec<Range<u32>>> =
    LazyLock::new(|| ranges(&fs::read_to_string("/etc/subuid").unwrap_or_default()));

/// Reads the ranges now, so that no request waits for the disk.
pub(crate) fn prepare() {
    LazyLock::force(&SUBORDINATES);
}

/// One number for all the uids of a range, and otherwise the uid itself.
pub(crate) fn account_of(uid: u32) -> u32 {
    SUBORDINATES.iter().find(|range| range.contains(&uid)).map_or(uid, |range| range.start)
}

/// For a call that takes a share, and needs no right.
pub(crate) fn account(uid: u32) -> Caller {
    Caller { uid: account_of(uid), ..Caller::default() }
}

/// Each line has a user's name, the first of his uids, and a count.
fn ranges(table: &str) -> Vec<Range<u32>> {
    let range = |line: &str| {
        let mut numbers = line.split(':').skip(1).map(|field| field.trim().parse::<u32>().ok());
        let first = numbers.next()??;
        Some(first..first.saturating_add(numbers.next()??))
    };
    table.lines().filter_map(range).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn lines_that_name_no_range_are_passed_over() {
        let table = "ann:100000:65536\n# nobody\nbob:x:1\n1002:4294967290:100\n";
        assert_eq!(super::ranges(table), [100_000..165_536, 4_294_967_290..u32::MAX]);
    }
}
