# What a name costs

**Problem.** Three nodes made 3,000 to 4,000 empty files a second, and spent about a millisecond of CPU on each. Ten million took too long to try.

```
scripts/scale --nodes 3 --capacity 16GiB --dir D names      ten million files
scripts/scale --nodes N --dir D creates                     growth
```
"Old" is `d4aea34`. All machines are virtual. On them the same build varies by a quarter from one minute to the next.

## Where it went
I expected the database. redb's checkpoints were 1.5% of the profile. No single thing was large.

| Share of the nodes' CPU, old | |
|---|---|
| the kernel, mostly waking threads and putting them to sleep | 38% |
| the logic, under the node's one lock | 42%: about a third each for client, manager and replicas |
| waiting for that lock (partly in the kernel) | 10% |
| across these: the allocator; comparing keys behind pointers | 11%; 8% |

## What was changed
One run of each on 8 cores of a busy host, in turn: three nodes in memory, 64 threads on each mount, 8 s. Each row includes those above it.

| | Files a second | µs of the nodes' CPU for each | Syncs for each | Queries for each |
|---|---|---|---|---|
| old | 5,600 | 689 | 0.78 | 0.27 |
| less to write and to index (`de13dc7`), and fewer queries (`13d9248`) | 6,944 | 573 | 0.85 | 0.08 |
| notes for the lock's holder (`95787ac`) | 9,281 | 421 | 0.25 | 0.09 |
| small objects from mimalloc (since `6ee8449`) | 11,678 | 325 | 0.26 | 0.09 |

That was the best series. On a quiet machine of 8 cores the allocator's gain was lost in the noise, and the whole came to
10,331, 11,376 and 11,788 files a second against 6,558, 5,438 and 6,447 (`9c1e132`, on disk, 30 s each, in turn), for 318 to 363 µs against 593 to 719.
**We aimed at several times cheaper, and did not get it.**

- **Followers index nothing.** Four replicas in five are never read, but each put every key into a B-tree. Now applying an entry appends it to a list.
  A read indexes what is new, and a checkpoint sorts the list away from the lock. A new manager's first read pays for at most a few megabytes.
- **Receipts live in slots.** A change wrote a receipt and a watermark, and scanned for old receipts to delete. Now the client names a slot whose last change
  has been answered, and the receipt overwrites that one. A create writes five keys, not seven. A shard keeps as many receipts for a node as it ever had changes under way.
- **Notes.** Three threads took turns at the lock, and each collision put one to sleep. Now a thread with a small event leaves it for the holder. That makes
  batches by itself under load, and costs nothing at rest. Bulk bytes and leases still wait for the lock: the first to be copied on several cores, the second to keep their priority.
- **The top of a busy tree.** A `mkdir` changes its parent's link count. The parent then counted as restless, and got no tokens, so every path through it asked one manager:
  1.3 million queries in a run of 1.9 million files. A node that asks a fifth time between two changes now gets the token.
- **A rush that never ended.** After four listings in quick succession, every first lookup listed its directory, and that kept the rush going. A random lookup among ten million files
  fetched a thousand inodes. Now only a listing that is used keeps it going. **That has a cost.** A scene whose files are opened in no order returns to each directory too late to
  keep the rush on. `bench tree`'s cold search of 3,000 files now asks 654 to 715 times, against 334 to 337, and took 0.8, 1.2 and 1.5 s against 1.2, 0.9 and 1.1 (six nodes, a busy host).
  The cold walk asks 159 times as before, and the repeats not at all. [storms-of-lookups.md](storms-of-lookups.md) has the cure.

## Tried, and not kept
| | Result |
|---|---|
| Sending a stream's entries at once to a majority only, and to the rest every 10 ms (`5cb8b0e`) | See below. |
| Remembering the few records that every change reads from the database | 8,432 and 9,134 files a second, against 8,978 and 9,631 without. |
| Fat link-time optimisation | 9,605 and 12,335, against 9,587 and 10,278. Within the noise, for minutes more on each build. |
| `O_DIRECT` or `O_DSYNC` for the log | Quicker in one of eight trials of the disk alone, with 5 or 25 writers. Leaving out a `stat` before each write was quicker in all, by 8 to 22%, and is kept. |
| Having busy threads give way to a lease's | The slowest renewal of a flooded node took under 66 ms with it, and under 33 to 131 without. On the old code, under 17 to 66. |

The bundles looked certain to help where all nodes share one disk. Twelve nodes on 32 quiet cores, files of 4 KiB with `fsync`, two runs:

| | Clients | Files a second | Syncs for each | µs of CPU for each |
|---|---|---|---|---|
| to all at once (kept) | 1 | 422, 345 | 10.1 | 3,515, 4,091 |
| in bundles | 1 | 419, 384 | 6.6 | 2,719, 3,001 |
| to all at once (kept) | 12 | 2,334, 2,105 | 5.6 | 2,930, 3,155 |
| in bundles | 12 | 2,105, 1,857 | 4.9 | 2,689, 2,951 |

Waiting for three given replicas is slower than waiting for the first three of five, and that took back more than the spared syncs gave.

**What is left.** With each node pinned to one core, it made as many files (9,741 a second) for 154 µs of user time, against 236 to 272. So over a third of that time
is the logic's memory following the lock from core to core. A thread of its own for the logic would keep it in place under load, and add a wake-up to every request at rest. It was not built.

## Ten million files
Three nodes with real mounts on one quiet machine of 8 cores, on its disk. One run of each. For a failover, every node reads a file, and its manager is killed.
There are three before the load and three after it, the first straight after. Each victim is then restarted.

| | Old | `97c72cf` | `6d85f61` |
|---|---|---|---|
| Thousands a second, the slowest and the quickest tenth | 3.9 to 4.6 | 8.1 to 10.0 | 8.6 to 10.4 |
| Most memory on a node: in the first fifth; ever | 129; 133 MB | 144; 154 MB | 138; 157 MB |
| Disk for a file, on each replica | 224 B | 224 B | 224 B |
| A cold lookup, p99 | 145 ms | 13 ms | 11 ms |
| Until the new manager answers: empty | 0.02 to 0.03 s | 0.02 to 0.03 s | 0.03 s |
| ... full | 0.00 to 0.03 s | 0.03 to 0.23 s | 0.02 to 0.18 s |
| Until a change goes through: empty | 1.7, 4.3, 2.0 s | 1.7, 4.3, 4.2 s | 1.95, 2.05, 1.77 s |
| ... full | 2.1, 1.9, 1.9 s | 1.9, 4.2, 2.0 s | 2.04, 2.00, 1.77 s |
| Restart straight after the load | **21.9 s** (until "ok") | 0.12 s (until the mount takes a write) | 0.16 s (the same) |
| A wiped node is whole again after | 45 s | 28 s | 26 s |
| ... with at most | 125 MB | 126 MB | 127 MB |
| ... while changes elsewhere take: median; at most | 17; 75 ms | 5.5; 31 ms | 5.0; 13 ms |

The memory is mostly tokens: the cache of each client, which is full after some 200,000 files, and the managers' record of it. The kernel also keeps the inodes that
its mount has made, until it needs the room.

**The slow restart was not ours.** I suspected the database. But the next restarts took 1.3 and 1.4 s, as when empty. Whoever removes a dead mount waits while the kernel
frees its inodes, here over three million. The node now leaves that to a thread, and so does the lab. With the node clearing its own mount, a restart took 0.09 s after 388,000 files, against
0.93 s after 166,000. A clean stop still waits for the kernel.

A change waits for the dead node's lease to end, whatever the size. The 4.2 s came when a node was killed within 6 s of the last one's restart: a seat that has just
restarted helps to end no lease, and of three seats it is needed. The last run waits that out.

Two things are unexplained or left. The first answer after a failover sometimes took 0.2 s when full, which it never did when empty or on the old code. And under this
flood each node lags in turn, so a shard is passed on about every four seconds (303 times; 293 in the old code's longer run).

## Growth
Every node makes empty files, one at a time, in directories of its own. An otherwise idle machine of 32 cores, at `740f7bc`.

| Nodes | 6 | 12 | 24 | 48 | 96 |
|---|---|---|---|---|---|
| Thousands a second, disks in memory (three runs) | 4.2 to 4.5 | 7.5 to 8.0 | 12.8 to 13.5 | 17.8 to 22.2 | 20.2 to 25.6 |
| Cores busy | 5.4 to 5.8 | 10.5 to 10.8 | 18.2 to 18.7 | 22.6 to 26.8 | 27.0 to 30.4 |
| Thousands a second, all on one disk (one run) | 2.8 | 4.6 | 6.5 | 6.1 | 5.9 |
| Cores busy | 4.4 | 7.8 | 13.2 | 12.6 | 13.5 |

In memory it grows until the cores are full, and a file costs 1.0 to 1.3 ms of CPU at every size. That is more than above, since nothing is batched, and there are five replicas.
The lower figures at 48 and 96 are from runs in which the machine was losing time to others. The old code made 16.0 thousand at 96 (one run).

**On the one disk it stops growing at about 24 nodes,** with cores to spare. That run lost the most time to others; an earlier one gave 3.1, 7.6 and 10.0 thousand at 6, 24 and 96.
The disk has one queue, and takes every node's syncs.
