# W31: `fsck` and `accept-loss` missed lost files that were moved during their walk

**Found by** a tester of the operator's tools.

**How it showed.** Five files in one directory were lost. During the walk, a user moved that directory from a part of the tree that had not been walked to one that had.
`fsck` said "all safe", and `accept-loss --yes` said "no file needs those disks". Both exited with 0, and all five files gave `EIO`.

**Cause.** The walk goes by names and holds nothing still. It also missed a file that was renamed between its two looks, or to an earlier page of a large directory.

**Fix.** After the walk, the commands ask every shard which files point to segments that it has on record as lost or unavailable (`operator/unreadable.rs`). That list goes by inode numbers, which no rename changes.
If the walk has not met them all, the tree is walked again, three times at most. Files that have still not been met are counted in the output (`unnamed`, or `files_unnamed` for `accept-loss`), and the command exits with 2.
There is no second walk while a directory is unavailable, since the files may be below it. If a shard does not answer, `fsck` does not say "all safe", and `accept-loss` calls no file fit to delete.

**What is left.** The walk can still pass by a moved file of whose harm no shard has a record: one that only has reduced redundancy, or whose loss no read, repair, verification or scrub has met yet.
A path is the one that the file had when it was met.

**Test.** `operations/moved_during_check.py`, for both commands, and the tests in `machine/larkfs/src/commands/check.rs`.

**Cost.** One more call to each shard for every 32 records of losses, and up to two more walks if an unreadable file was missed. The wire format has a new call, `ListLosses`, and was recorded again under its number, which has not been released.

## Review
A second tester ran `fsck` about 120 times on five real nodes, mostly while files were saved, renamed and deleted: with all up, with one or two down or returning, and after an outage and a power cut. It reported no loss that was not there.
After a real loss, `accept-loss` named 45 files. One was then given a second name, one overwritten, one truncated and one held open, and the rest deleted with those names. `fsck` then said "all safe". The move during a walk was not tried again.

## The cure: ask the tables, not the names
What was left came from asking only the records of losses. After its walk, `fsck` now goes through each shard's table of live segments, asks the stores about them, and traces those that are not safe back to their files (`operator/harmed.rs`).
No rename changes either. The walk is then needed only for paths and for names that lead nowhere. The tables of inodes would have served too, but take a call for each file's extents, where this takes one for 256 segments.

`fsck_counts_a_file_with_reduced_redundancy_that_keeps_being_moved` shows it. Each segment is now asked about twice, and up to six times if harmed files keep being moved.
