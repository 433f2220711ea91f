# The plain path of a save

## The problem
Without passthrough, each `write` is a round trip through FUSE. A save of 50 MB in calls of 4 KiB takes ten times its wire time. Three small changes were timed, each by itself.

## What was measured
Ten nodes on a quiet host of 32 cores. Each save creates a file, writes it, sets its mode, closes it and renames it. Another node checked the last of each kind. W is `O_WRONLY`, and R is `O_RDWR`.
Each figure is one run's median, in ms.

| 50 MB at 10 Gbit/s, on 0b44131a's new mount | 4 KiB | 8 KiB | 1 MiB |
|---|---|---|---|
| W | 543, 541, 660 | 350, 318, 361 | 89, 89, 98 |
| R | 499, 525, 674 | 305, 333, 413 | 90, 94, 99 |

The same rows of today's code were run, but their output was cut off. So were those of a bare path that skips all of `Vfs::write`'s checks, which would bound what a short path can gain. Both are still to be measured.

| 5 MB at 1 Gbit/s | W, 4 KiB | R, 4 KiB | R, 1 MiB |
|---|---|---|---|
| As it was | 65, 65, 64 | 82, 79, 68 | 61.1, 60.8, 60.9 |
| **The commit of the `chmod` clears the mark** | 62, 72, 64 | 62, 80, 65 | **57.5, 58.8, 57.6** |
| Early and first segments half as long | 79, 75, 68 | 83, 87, 90 | 58.2, 59.5, 59.7 |

- **Folding is kept.** A file that was opened `O_RDWR` kept its mark while it had pages, so its `close` made a fourth Raft entry. The pages now go before the commit that carries the `chmod`. It saves 3 ms, and changes nothing for W, whose column shows the noise.
- **Shorter segments are not.** They gain 2 ms for large calls, and lose 4 to 22 for small ones.

| 50 MB with every core busy, 4 KiB | W | R |
|---|---|---|
| As it is | 818, 1,128, 691 | 686, 793, 1,101 |
| The reader sleeps after each write | 622, 573, 488 | 633, 722, 626 |

Sleeping was quicker in all six pairs. It is not kept yet. The trial also left the writer its loan of priority across those sleeps, so the two effects are not told apart.
It also needs a rule for when the cores are busy, since spinning wins on idle ones. [Escorts](escorts.md) have made that moot.

## Why small calls had become slower
After the cures of the losses, a save in 4 KiB calls took 13 to 23% longer than on `0b44131a` ([cost-of-the-fixes.md](cost-of-the-fixes.md)). Both builds made the same saves of 20 MB, with the writer and the node's reader on one core.

| For one save | `0b44131a` | `4048c2be` |
|---|---|---|
| `WRITE` requests for 4,883 aligned calls | 4,883 | 4,883 |
| For about 2,350 calls of 4 to 13 KB, through `O_RDWR` | 4,671 | 4,671 |
| Other requests, for a save by rename | 15 | 14 or 15 |
| The reader's switches for each write | 1.0 | 1.0 |
| Its system calls for each write, through `O_WRONLY` and `O_RDWR` | 2.6, 2.6 | 2.5, **3.7** |

So no request had been added. These machines cannot count instructions, and a profile showed two new costs.
- Each cached write asked Linux for the keeper's cores, to judge how long a sweep would take. The answer is now kept for 10 ms.
- **Each write walked all members five times,** to see whether the cluster has room for it. With ten nodes that was 3% of the node's own code. With 600 it was a quarter of the reader's thread. The sums are now made once for each map (`map/totals.rs`).

## Gathering small writes
The buffer joined each small write to the last by copying both, up to 16 KiB. So a byte of a 4 KiB call was copied 3.25 times, and into the heap for small objects, which gives its pages back at once.
Copying, allocating and page faults were about 4 µs of each write in a profile. Such writes now wait until they make 64 KiB, and are copied once more, into the heap for large buffers. Its own gain was not timed, and is within the noise of a lone save.

## With slow disks
One idle cluster of twelve nodes at 1 Gbit/s, on a crowded host, with syncs of 3 ms. The best of ten saves of 5 MB in large calls took 73 ms: 5.5 to create, 62 from the first write to the commit's answer, 0.2 to close, and 5.3 to rename.
So each of the three rounds pays one sync and about 2 ms, and none pays two. In small calls the last segment and the commit took 16 to 36 ms after the last write.
