# K11: a read mixes two versions

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A buffered read mixes two versions or ends short beside a write: 12 in one check. P5 promises one version.

The evidence: Check 12; `fixed-cases.md`, change 1.

## State
Open. `lab/kernel/tests/kernel/steps.rs` shows it. Linux reports neither the start nor the end of a cached read, so only direct I/O for every reader would cure it. That was not tried.

It is now a limit, and P5 says so. Direct I/O for readers loses data ([cached-or-direct.md](../cached-or-direct.md)). [order-of-writes.md](../order-of-writes.md) has what still holds.
