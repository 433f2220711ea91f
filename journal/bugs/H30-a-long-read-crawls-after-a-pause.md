# H30: a long read crawls after three of its stores have been paused

**Found by** a tester of the fix for [W36](W36-a-cut-off-read-showed-two-versions.md). It is older than that fix, and is open.

**How it showed.** One of six machines read 60 MiB in one call, over a link of 100 Mbit/s, which takes 5 s. Meanwhile three others were paused for 1.5 s, once or several times.
Afterwards the read fetched about a mebibyte every 10 s, although status said `ok` and another program on that machine read the same file at full speed. The one such read that was waited for took 163 s, and gave the right bytes.
With one node paused, or with reads of 512 KiB, the file took 5 to 8 s in four turns of four.

**Cause.** It is not known. The program has been given no bytes yet, so the read is still fetching beforehand (`client/reader/long_reads.rs`). Its fetches come in one short burst every 10 s, which is the cache's limit for a call to a holder.
So the calls of `Cache::last_resort`, which no window bounds, are the first thing to look at. The size of the cache makes no difference. No fix has been tried.

**Test.** `known/long_read_after_a_pause.py` is marked `race`. It showed the bug in three runs of five, two of them on programs from before the fix for W36. With one node paused, it did not.
