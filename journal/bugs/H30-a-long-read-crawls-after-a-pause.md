# H30: a long read crawled after three of its stores had been paused

**Found by** a tester of the fix for [W36](W36-a-cut-off-read-showed-two-versions.md). It is older than that fix.

**How it showed.** One of six machines read 60 MiB in one call, over a link of 100 Mbit/s, which takes 5 s. Meanwhile three others were paused for 1.5 s, once or several times.
Afterwards the read fetched about a mebibyte every 10 s, although status said `ok` and another program on that machine read the same file at full speed. The one such read that was waited for took 163 s, and gave the right bytes.
With one node paused, or with reads of 512 KiB, the file took 5 to 8 s in four turns of four.

**Cause.** The reader waited for itself. The file had just been saved, and the reader's own fragments were still crossing its slow link when the read began. So the flights for them did not go to its disk, but waited in the window, with the reader as their holder.
By their turn the fragments had come. The reader asked itself for them, and as their holder it joined the very flights that were asking. Each windowful so stood until its calls ended after 10 s, and `Cache::last_resort` then read the disk.
Parity usually hides that. After the pause it could not, because the flights to three other holders had failed.

The meters gave it away: during the crawl, no node's cache served a byte. With 4 s between the save and the read, the old programs read four files of four in 5 to 9 s. The first guess, that the calls of `last_resort` flooded the link, was wrong.

**Fix.** A flight never asks its own node as a holder, but reads the disk (`cache/fetch.rs`). If the fragment is there by the flight's turn, the flight also gives its seat back, so that the disk's speed is not taken for the link's.

**Test.** `a_fragment_that_reaches_the_readers_own_disk_during_a_read_is_taken_from_there`, among the cache's simulated tests, fails without the fix. Two holders are down in it, so the old code ends with `Unavailable`.
On real nodes, twelve reads of twelve took 6 to 9 s with the fix. The script that had shown the bug in three runs of five passed too, in its one run. It judged by real time, which a busy host can upset, so the simulated test has replaced it.

**Cost.** One more look in the store's index for each chunk that is fetched. No format has changed.

**Tries to break the fix.** A tester read seven files of 60 MiB just after their saves, on six real nodes, over the same slow link. Meanwhile three other nodes were paused twice, or the reader was, or both it and the saver, or two nodes were killed.
In two turns, more programs on that machine read the file too. All ten reads gave the right bytes, and no turn took over 13 s. A failing disk in the reader was not tried.
