# The cache's memory: why the third peak was slower than the first

**The problem.** Twelve separate machines, with only their uplinks capped, gave 244, 195 and 170 MB/s in three peaks in a row. Every
other benchmark began with a new cluster, and a studio never does.

It shows on one host too: `larkfs-lab up --nodes 12 --link 200mbit --cache 256MiB`, with the router's queues replaced by `pfifo` so that
downlinks are free, and then `larkfs-lab bench peak --save-size 8MB --pack-size 64MB --seconds 20` again and again. Disks were in memory,
on 8 cores of a busy host. Each row is one cluster.

| | MB/s, peak after peak | Pack p99, s |
|---|---|---|
| `d4aea34` | 238, 219, 178, 195, 210, 182 | 3.7, 5.6, 8.0, 6.1, 5.8, 6.9 |
| The same | 232, 246, 174, 188 | 4.2, 4.1, 8.1, 6.8 |
| The same, chunks pinned at their smallest | 246, 241, 194, 187, 172 | 3.9, 4.2, 6.5, 6.9, 7.6 |
| **Serving earns no protection** (kept) | 245, 229, 219, 233, 228, 233 | 3.5, 4.6, 5.9, 5.0, 5.8, 4.5 |

**Two wrong guesses.** Chunk sizes follow a reader's best rate ever, and so only grow; pinning them changed nothing. Then we thought that later
packs were placed more on the writers, whose downlinks look quick. `larkfs where` showed no trend: 41 to 62% of stripes touch all three writers in any peak.

**The cause.** In slow peaks, readers took half as much from each other. A holder that served a chunk twice, or loaded it twice from its disk,
counted that as reuse and protected it. Protected blocks left only to make way for other protected blocks. So dead packs filled two thirds of each
cache in about two peaks, and stayed. The copies that peers draw on lived in the last third, and were gone three times sooner. More then had to come from the
holders, and a holder that is saving gives reads a seventh of its link.

**The cure** is in `cache/memory.rs`. Only a second read by the node's own programs protects a block. Serving earns one more round of
probation, since losing that block costs only a read of the local disk. Protection also lapses after ten minutes without use, so yesterday's
textures give way. The price: a hot file that is left alone for ten minutes can be pushed out by a scan.

Four clusters of twelve separate machines then gave 232 to 249, 229 to 249 and 228 to 242 MB/s in three peaks (`6d85f61`, with other changes too).

With downlinks capped too, readers stay in step and need their copies only briefly, which is why the rig never showed it. There the change makes
little difference: 207, 204, 202, 208 MB/s before, and 208, 207, 206, 209 after.
