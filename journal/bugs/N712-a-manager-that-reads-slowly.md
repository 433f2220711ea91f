# N712: a manager whose disk is slow to read stalls other machines

**Open.** No fix has been tried.

**Found by** an independent test of bad disks and networks.

**How it shows.** One store's disk takes 30 to 400 ms for each read, and its metadata is not in memory. `stat` and `open` on healthy machines wait 7 to 60 s, and status says `ok`.

**Cause, from reading.** `self_test/disk.rs` gives up the leaderships only if the lane `MetadataRead` finishes no job for 3 s. `serve_requests` serves a shard's readers one at a time, each with 64 rows of read-ahead.
So jobs of a second or two keep finishing, while each call waits for the whole queue. After a resignation nothing remembers the slow reads, and the leaderships seem to come back.

**A cure to try.** Judge by the age of the oldest waiting request. Then refuse to take a shard over until a timed read past the cache is quick again. A cold start on hard disks, where all read slowly, must still make nobody resign.

**Test.** `lab/bugs/run N712`.
