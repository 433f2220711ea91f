# W43: long reads that waited made those of other files show two versions

**Found by** a tester of the fix for [W36](W36-a-cut-off-read-showed-two-versions.md), which caused it.

**How it showed.** Three of twelve nodes were off, and two programs each waited in one `pread` of a 50 MiB scene. A third on that machine read 48 MiB of a healthy file, whose first and then last mebibyte another machine kept saving.
Of 48 such reads, 43 had the new last mebibyte with the old first. Before the fix for W36, none of 67 had.

**Cause.** A machine has 128 MiB for the bytes that long reads fetch beforehand, and a read that finds no room goes without. The waiting reads kept their shares for as long as the machines were off.

**Fix.** A read gives up its room, and what it has fetched, before it waits (`client/reader/long_reads.rs`).

**Test.** `reads_that_wait_for_stores_which_are_off_leave_room_for_a_read_of_another_file` fails without the fix.

**Cost** (reasoned). A read that has waited fetches everything again, and may find no room then, like any new one (W12).

**Tries to break the fix.** Its finder ran a smaller form of the case on nine real nodes. Before the fix, 48 reads of 51 showed two versions, and after it none of 90.
Reads of 60 MiB over a slow link still ended when one store was paused. With three paused they could crawl, as they did before both fixes ([H30](H30-a-long-read-crawls-after-a-pause.md)).
A second tester had four reads of 50 MiB wait on twelve real nodes. None of 62 reads beside them showed two versions. Three of the four were killed at once, and the last gave the right bytes when its stores returned.
