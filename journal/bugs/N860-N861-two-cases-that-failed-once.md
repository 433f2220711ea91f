# N860 and N861: two cases that failed once

Found by the project's own cases, on a crowded host.

## N860: `accept-loss` gives up on its list within seconds
**How it showed.** `backups_and_new_images.py 12` restored all machines from backups of different ages, deleted the files that were named as `lost`, and got `EIO` from one more.
The command had named that file as `unavailable`, and advised starting the machines that were off. None was, and `fsck` called it `lost` two seconds later. No data was harmed, and a second run would have been right.
We first suspected that day's changes to the store and to repair. But 40c8c4e3 did the same in 1 run of 14, and the newer debug build in 2 of 9.

**Cause.** The command waits until nothing more can be copied back, walks the tree, and asks once more. If that one answer was not final, it called every lost file unavailable and ended, although the manual says that it waits.
A manager keeps only in memory which segments it has salvaged, and the duties move just after a new founding. So a shard that changes hands during the walk gives such an answer. That step is reasoned: the logs show only that the command ended within seconds.

**Fix.** If a final state has come undone during the walk, and a file is lost, the command waits and walks again, for up to ten minutes. Such walks do not count among the four that are allowed for new losses, since duties can move for longer than that.
A command that has already waited in vain ends as before. The cost is one more walk for each such change.

**Tests.** `managers_that_change_during_the_walk_are_waited_for_while_there_is_time` fails without the fix. The case demands what it did, and now prints what was named. With the fix it passed that step in 61 runs of 61, 39 of them with lost files.

## N861: the scrub is blamed for the host's eviction
`scrub_reads_only_memory.py` found 4 KiB of a store cached after two passes, where 2.2 MB had been. The scrub gives the kernel no advice, and reads with `O_DIRECT`. The host had both reclaimed pages and dropped its caches since its boot, and we cannot tell which it was.

The case now reads two files that no node uses, one before the store and one after it. If the store loses half of its pages and those lose any, the passes show nothing, and are measured again.
With all three evicted by hand it measures again and passes. With only the store evicted it fails. Locking the pages would have been simpler, but would also hide a scrub that drops them.
