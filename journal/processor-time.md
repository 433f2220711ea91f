# Processor time for each gigabyte, and the last milliseconds of a save

## Processor time
**The problem.** Over all nodes, a write took 3.4 CPU seconds a GB and a cold read 2.8. The aims were 2.4 and 2.0. **Neither was shown to be reached.**

We sampled twelve nodes with `perf` while one client wrote 1 GB and another read it, on links of 10 Gbit/s and on ext4. The host was busy, which about doubles every figure, so these are shares.

| Share of the nodes' time | Write | Cold read |
|---|---|---|
| First touch of fresh memory, four fifths of it by holders | 1% | **33%** |
| The fragment file: writing, syncing, punching; reading | 32% | 2% |
| TCP and the virtual links | 19% | 17% |
| Logic, allocation and sleeping (a development build) | 19% | 23% |
| Encryption | 7% | 6% |
| FUSE | 8% | 6% |
| Parity and checksums | 6% | 3% |
| Our copies | 3% | 4% |

A holder put every chunk that it read into its own cache, beside the copy in the kernel's page cache. That was the one large cost that was ours alone.

| Change | Verdict |
|---|---|
| A holder keeps a chunk that the page cache has only when it is asked for it again | Kept. A one-byte read that may not wait tells whether the page cache has it. |
| The same, but judged by whether the read took under 0.45 ms | Replaced by the above. On a busy host it still kept half of the chunks. |
| Parity and checksums in one pass, 16 KiB of each fragment at a time | Kept. Their share of a write fell from 6% to under 5%. |
| The thread that has read a chunk sends all of it | Kept. A cold read sleeps a fifth less often: 9,200 to 10,500 times a GB, against 10,800 to 12,300. |
| Erasures wait up to 40 ms to share a put's sync | Kept. See the peak below. |
| AWS-LC instead of ring (the commit "Seal records with AWS-LC") | Taken out. With AVX-512 it seals in 0.057 s/GB against 0.122. But it has no VAES code for other processors, where ring has. It also takes the C heap's lock for each new key, on the thread that keeps leases. |
| Sealing straight from a message's buffers | Not built. It took 0.124 s/GB, and a copy followed by sealing in place 0.120. The cost of our copies is the cache misses, which would only move. |
| `O_DIRECT` for fragments | Not built. A write and sync of 1 MiB takes 0.35 s/GB against 0.75 in new space, and 0.27 against 0.41 in old. But a read of 512 KiB then takes 0.38 ms against 0.05, and twice the processor time. Renders read scenes just after they are saved. |
| `fallocate` ahead, or fragments aligned to 1 MiB | No gain: 0.70 and 0.71 s/GB. |

Old and new then ran in turn on the busy host, as development builds, with eleven nodes and 670 MB each time. The new one still had AWS-LC, which is worth about 4% of each figure.

| The nodes' CPU s/GB | Old | New |
|---|---|---|
| Write | 4.74, 4.92, 4.83, 4.55 | 4.65, 4.72, 4.61, 4.33 |
| Cold read | 7.39, 6.81, 5.73, 4.64 | 4.75, 4.78, 4.26, 4.65 |
| ... its MB/s | 472, 540, 656, 804 | 534, 496, 544, 494 |

So a cold read costs about a quarter less while the holders' caches are still empty, and a write costs what it did. On a quiet machine we measured only the version that judged by time. It could not be told from the old code, whose own
runs ranged from 3.8 to 5.9 s/GB for a write and from 3.3 to 4.6 for a read. What is left of a write is mostly the kernel's: two copies through TCP, one into the page cache, and a sync for each fragment.

## The slowest saves at the peak
**The problem.** In directories that another node manages, the p99 of 5 MB saves at 1 Gbit/s was 1.7 to 1.9 times wire time. The aim is 1.6.

The slowest thirtieth of the saves lost their time in the rounds to the manager, more than in sending. Their create took 11 to 17 ms against a mean of 8 to 10, and their rename likewise. Their `fsync`, which has the
fragments and one such round, took 5 to 10 ms more than the mean. Those rounds wait in the queues at readers' switch ports.

Each table is of one peak of 24 nodes on a quiet machine, with a setting switched every 1.5 s, three times over. Wire time is 50 ms. Each cell rests on 250 to 430 saves.
```
scripts/bench-peak --plain --link 1gbit --save-size 5MB --pack-size 200MB --seconds 30 --pack-budget 3.8GB -- --shared-setup
```

| | Save p99, ms | Read, MB/s |
|---|---|---|
| As it was, with erasures that wait | 93, 107, 92 | 1,612, 1,559, 1,708 |
| Erasures do not wait | 97, 107, 93 | 1,513, 1,529, 1,708 |
| Reads get a third of their share of a saving link | 89, 103, 92 | 1,629, 1,619, 1,629 |
| A first segment of 1 MiB | 88, 100, 92 | 1,581, 1,581, 1,650 |
| Writers avoid loading stores four times as keenly | 100, 110, 93 | 1,559, 1,526, 1,688 |
| A reader's window of 2.5 ms instead of 4 | **86, 89, 83** | 1,525, 1,546, 1,532 |

Only the readers' queue mattered. A second set, on later code, looked for the cheapest way to shorten it. The window is already trimmed by how long the quickest of each six flights has waited.

| | Save p99, ms | Read, MB/s |
|---|---|---|
| As it was: trimmed to a wait of 4 ms | 97, 84, 85 | 1,228, 1,345, 1,334 |
| A window of 2.5 ms | 90, 77, 78 | 1,177, 1,188, 1,288 |
| **The same window, trimmed to a wait of 1.6 ms** (kept) | 91, 78, 78 | 1,295, 1,266, 1,182 |
| ... and a first segment of 1 MiB | 90, 76, 76 | 1,159, 1,184, 1,172 |
| ... or trimmed as far as 40%, instead of half | 90, 78, 77 | 1,217, 1,292, 1,261 |

Trimming shrinks the window only while there is a queue, and leaves it wide while the sources are slow. It takes 7% off the saves' p99, to 1.56 times wire time in the two calm runs, and costs readers about 4%.
The first run's processors had to wait for their host. We did not take the shorter first segment, because it makes files of just over 1 MiB take more space.

**What is left.** The kept setting was not run by itself, nor on other links. Reads were a fifth slower in the second set than in the first, in every row, and we did not find out why.
A round to a manager that is loading still crosses its queue twice. Managing a busy directory from a node that is not loading would remove that.
