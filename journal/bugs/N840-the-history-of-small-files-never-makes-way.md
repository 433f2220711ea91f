# N840: the history of deleted small files never makes way for a save

Found by an independent test of `4253f200`. Small files took 40% of the disks, and were deleted after a snapshot. Large files then got `ENOSPC` at 53% of `df`'s size, until the snapshots expired.

## Cause
Small files lie in the metadata, and old records counted for no surplus. A shard asks for snapshots to go only when it lacks room itself, but fragments are refused first. `40c8c4e3` got there through N611, which dropped all.

## The fix
Each shard's answer to the chair now has its old records too, times its replicas. The chair asks while the disks are 90% full and the metadata exceeds the reserve. Snapshots go if the old records alone exceed the reserve.

## Cost, and what is left
- Such a cluster is weighed every 5 s, or for a tenth of the time if that takes longer.
- No report counts old records, which would take a stored counter. So `df` shows them as used, and a save does not wait for their room. A fast writer can get `ENOSPC` until the databases have been compacted.
- For the same reason, full disks pass for a waiting save here, and the last run of snapshots may leave less than the reserve.
- At level 8 the shards cannot be asked, so there they stay.

## Tests
`the_history_of_deleted_small_files_makes_way_for_large_ones` in the simulator, and `history/history_of_small_files_makes_way.py`.

What is left, at level 8 and until compaction, is the open bug N847.
