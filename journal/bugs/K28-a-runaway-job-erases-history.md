# K28: a runaway job erases history

Found by a review of the manual and the journal, at `200c5ebe`.

## How it showed
All unpinned snapshots were dropped for a job that (a) kept replacing its output, which no quota prevents, or (b) filled the disks or a shard's room for metadata.

## Test
`a_job_that_keeps_replacing_its_output_costs_only_the_history_of_its_own_time` for a, and `so_does_a_job_that_fills_the_disks` for b.

## Cause
a. The job's old versions lie in the newest snapshots, and the oldest went first.

## Fix
a. Shards do not count bytes by snapshot, but the chair sees the sum grow, and knows which snapshot is the newest meanwhile. Those during which it grew much now go first.
There must be four, since after one large deletion the last snapshot before it is the most wanted, and frees nothing.

A new chair starts without those figures. Files that last for several snapshots are also held by some during which nothing grew, and the oldest go before those.

b. History has [a reserve](../history-reserve.md), which `df` does not offer. Sparing a small history only until the disks are full would not have stopped a job that runs on to `ENOSPC`.
