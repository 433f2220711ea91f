# N714: each start of the whole cluster takes a scheduled snapshot on full disks

**Open.** No fix has been tried.

**Found by** an independent test of bad disks and networks.

**How it shows.** The disks are full, a snapshot is due, the history holds a deleted file, and all nodes start again. A new snapshot appeared in six starts of six, although none is to be scheduled above 95%.

**Cause, from reading.** `room_for_history` in `chair/schedule.rs` gives `Ample` to a new chair that lacks the stores' reports, and `head_start` makes the snapshot due at once. Why it takes a deleted file has not been traced.

**A cure to try.** Give `Unknown` until every store that is up, and every shard, has reported.

**Test.** `lab/bugs/run N714`.
