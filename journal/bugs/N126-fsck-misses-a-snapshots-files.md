# N126: `fsck` says "all safe" while a snapshot's files cannot be read

Found by an independent test of the operator's commands, at `817a21cf`.

**How it showed.** Files that only a pinned snapshot had were unreadable. Status said `unavailable`, and `fsck` said "all safe" and exited with 0.

**Cause.** The walk covers the present tree. The pass through the shards' tables met the segments, but traced them only to files that have a name now.

**Fix.** Unreadable segments are also traced into snapshots, by a new call of level 7 (`operator/src/harmed.rs`). `fsck` counts those files and exits with 2.
A loss that has been accepted is left out. Otherwise the last step of the recovery guide would fail until the schedule had dropped its snapshots, two weeks later.

**Test.** `operations/fsck_misses_a_snapshots_files.py`.

**Cost.** One more call for every 32 unreadable segments, and none on a sound cluster.

**Later.** Reduced segments are traced into snapshots too, and `fsck` then exits with 1 (the case `reduced`). `accept-loss` says "no file needs those disks" only if nothing at all points to an unreadable segment.
It cannot go by the count of files in snapshots, as was first planned, because that leaves out what has just been accepted. The list of live segments has those, and needs no new call.

**Not covered.** The files in snapshots are counted, not named.
