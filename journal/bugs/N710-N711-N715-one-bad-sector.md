# N710, N711, N715: one bad sector quarantined a store, or ended its node

**Found by** an independent test of bad disks and networks, with ext4 on a loop device whose sectors give `EIO` until they are written whole.

**How it showed.** The sector was not in the page cache.
- N710: it was in a table of `fragments`. Every later batch failed, and the store was quarantined.
- N711: it was in `self-test`. An idle store was quarantined 15 s after each start.
- N715: it was in the metadata log. The node exited with 74, and its users lost their unsaved writes.

**Cause.** Each wrote a part of a page, so Linux read the page first, and failed. Nothing ever wrote it whole. A failed batch's cells are erased by the next, which met the same sector.
The log's scrub could mend only from the page cache. The simulated disk let a partial write over a bad sector succeed, so no simulation had shown any of this.

**Fix.**
- `disk::write_over_bad_sectors` repeats a failed write as whole pages. The log uses it, and keeps its last page in memory for that. So do `self-test`, `pulse`, `scrub-position` and `raft.header`, which had the same mistake in silence.
- The scrub takes a page of the log that nothing can read for damaged. It has a checkpoint made, and then blanks that page.
- After a failed batch, the store reads the sectors of its cells, and writes the unreadable ones anew from its index.
- A start writes `identity` anew if one of its two copies is unreadable.
- The simulated disk now fails a partial write of a bad sector.

To write whole pages always would be simpler. But each frame of the log would then write up to eight times as much, and a small file would need a block on a full btrfs.

**Cost.** The log copies under 4 KiB for each frame. One batch of the store fails, and its writers go elsewhere. Neither has been timed.

**Left.** A bad sector in the log that a *start* meets still counts as damage, and so does an uncached one in `raft.db`. The node then gets its metadata from the other replicas.

**Tests.** `an_unreadable_sector_of_the_table_costs_a_running_store_one_batch`, `a_frame_is_written_over_unreadable_sectors_and_keeps_the_frames_before_it`, `the_scrub_mends_an_unreadable_sector_of_the_log`, `a_bad_sector_in_a_small_file_is_mended`, and `lab/bugs/run N710 N711 N715`. No test covers `pulse` or `scrub-position`.
