# The new mount at the peak

## The question
The new mount may become the default only if its save p99, through a death, is no worse than that of `ea180212`.

It now is, though not by much: see [the result](#the-result). The sections are in the order of the work.

## The first run
`scripts/bench-peak --link 1gbit --save-size 5MB --pack-size 200MB --seconds 24 --victim writer`, with 24 nodes on a quiet host of 32 cores.
The two programs took turns, three times each. Only `ea180212` was optimised as a whole ([build-time.md](build-time.md)). Every byte was right in all six runs.

| | `ea180212` | New mount, `f0b1e15b` |
|---|---|---|
| **Save p99** | 221, 227, 229 ms | **324, 359, 490 ms** |
| The same, in calls of 1 MiB | 85 to 105 ms | 90 to 121 ms |
| In calls of 4 KiB | 232 to 253 ms | 328 to 513 ms |
| In calls of 4 to 13 KB, with patched headers | 133 to 152 ms | 357 to 482 ms |
| A save's time in `write` | 81 to 85 ms | 125 to 182 ms |
| In `chmod` and `close` | 24 ms | 42 to 49 ms |
| Pack p99 | 3.6 to 4.9 s | 2.7 to 2.9 s |
| All nodes together | 1,219 to 1,262 MB/s | 1,419 to 1,680 MB/s |
| Processor time for each GB | 13.3 to 15.1 s | 7.4 to 10.8 s |

## Its answer
**The new mount failed this part of the gate.** Reading gains, and costs half the processor time, but saves in small calls lose. Saves in large calls are nearly level, so the cost lies
in each request, and not on the wire. The readers also move a third more bytes past the same writers, and this run cannot tell how much of the loss is theirs.
[The cure](#the-cure) is below.

## A wrong guess
The first three runs never ended, and the keeper's wait for a dead node was suspected. The cause was the script: it took a directory's shard from the bits of `st_ino`,
which had just been moved, and so made directories for ever.

## The default mount
The same run at `cdf479bb`, with the old mount and the default schedule of snapshots. Neither program was optimised as a whole.

| | `ea180212` | `cdf479bb` |
|---|---|---|
| Save p99 | 180, 193, 212 ms | 194, 196, 210 ms |
| Pack p99 | 3.5, 3.5, 4.3 s | 3.8, 4.9, **7.0 s** |
| All nodes together | 1,224 to 1,413 MB/s | 1,308 to 1,361 MB/s |

Saves are level. The pack of 7 s is unexplained: nine runs of `ea180212`, in both builds, stayed between 3.5 and 4.9 s.

## One program at a time
`scripts/bench-peers lab/rig/rig larkfs --nodes 12 --link 10gbit --calls`, three times on a quiet host, with the new mount at `cdf479bb`:

| | Cold, MB/s; the target is 1,000 | Warm, MB/s |
|---|---|---|
| Reads of 8 KiB | **817, 874, 890** | 1,973 to 2,710 |
| A mapping | **706, 833, 837** | 2,372 to 2,999 |
| Reads of 1 MiB | 792 to 963 | 3,592 to 3,708 |

Large calls are hardly faster when cold, so the size of a call is no longer the limit. A save of 50 MB takes 73 to 79 ms in calls of 1 MiB, and 576 to 616 ms in calls of 4 KiB.
MooseFS's turns were given 50 s and did not finish. Nor did `--programs` in 70 s, on either system. So this run has no figures for those.

## The cure
A save of 5 MB in calls of 4 KiB is 1,220 round trips. One in calls of 4 to 13 KB is now 1,180, where it was 590: Linux splits a cached write after a first page that it lacks.
Everything else in a save takes about 40 ms. So the p99 is the price of one round trip, times 1,200.

### The roofline of a round trip
Microseconds for a write of 4 KiB, on virtual machines with Linux 7.3:

| | Median | Mean |
|---|---|---|
| To `tmpfs` | 2 | 3 |
| To larkfs, with caller and node on one core | 12 | |
| On an idle host, where the caller's core must be woken | 29 to 56 | 41 to 62 |
| Beside the peak, on one of its nodes | 69 to 94 | 111 to 153 |
| Beside the peak, on a node of *another*, idle cluster | 66 to 93 | 99 to 160 |

The 12 µs hold both system calls, both switches and all of the node's logic. `strace` shows one request for each aligned call, and no `GETXATTR`.
**Wrong guess: that the baton was the cost,** as it had been for the old mount ([write-behind.md](write-behind.md)). The last two rows say that it is not, since a node with nothing else to do is as slow.
So that mount's windows were not rebuilt. The time goes to the scheduler: by its `schedstat`, the caller queued for a core for 30 to 54 µs of each call, against 5 to 7 on the idle host.

### What each change gained
The peak without a death, for 6 s, in one build whose variants took turns. Each row adds to the one before, unless it says otherwise.

| | Save p99, ms | `chmod` and `close`, mean ms |
|---|---|---|
| The old mount | 202, 213, 337 | 23 to 29 |
| The new mount, as it was | 281, 309, 412 | 40 to 44 |
| After a write, watch for the next for 400 µs, and yield meanwhile | 252, 256, 259 | 41 to 42 |
| Cut the first 6 MiB into segments of 1 MiB, as the old mount did | 233, 250, 252 | 23 to 24 |
| Watch for the baton too, and answer before seeing to others' notes (`Baton::cut_in`) | 214, 227, 240 | 22 to 24 |
| The keeper does not poll the device (another sitting) | 218, 222, and 1,876 while the host was overloaded | 23 |
| Instead of watching at all, sleep (with short segments only) | 284, 297, 376 | 23 |

The first two rows' worst runs, and half of the second sitting, had processors waiting for the host.

**Every request woke the keeper.** It polled `/dev/fuse` only to learn of the connection's end, but FUSE wakes all who poll, whatever events they ask for. A profile of one writer showed it, as a thread that should
have been asleep. I took it for the whole cause, and at the peak it gained nothing that can be told from noise. On an idle node the median call fell from 33 to 43 µs to 25 to 30, on a busy host.

All that gave 234, 246 and 265 ms through a death, against 205, 207 and 212 for `ea180212`. It was not enough.

### Who waits for a core
Mean µs for a write of 4 KiB beside the peak. The variants took turns every 600 calls, in three runs.

| The node's reader | An ordinary caller | With a slice of 100 µs | With that and nice -15 |
|---|---|---|---|
| Watches | 143, 151, 156 | 105, 111, 114 | **76, 82, 84** |
| Watches, at nice -20 and with a short slice | 132, 143, 148 | 110, 113, 116 | 76, 78, 82 |
| Sleeps | 139, 155, 169 | 117, 133, 147 | 124, 142, 153 |

So only the caller's priority matters, and only while the reader stays awake. `mount/streams.rs` lends nice -10 and the short slice to a thread from its eighth write in a row, until a write is 400 µs late or another request comes.
That is weaker than the trial, to stay behind the threads that leases depend on. A short slice alone would change nobody's share of the processor, and is the choice if this ever does harm. What it costs:
- A user can keep one thread at nice -10 by writing every 400 µs. A node has one such loan at a time.
- A thread that asks for its own priority within 400 µs of such a write sees the loan. If it sets its nice value, that stays. If it sets its policy without privilege, it gets `EPERM`, as it does under the sweep's loans.
- If node and keeper are killed together, the thread keeps the loan.
- A node that is not root lends nothing. Between control groups, a nice value means nothing. Neither case was timed.

Three other things were tried, and are not kept. None was a trade-off.

| | |
|---|---|
| The reader follows the caller to its core, at `SCHED_IDLE` | 27 to 45 µs on an idle host, against 41 to 62. Beside the peak, 67 to 207. With other threads on that core, one call took 78 ms. [small-calls.md](small-calls.md) found the same. |
| It follows at nice -20, so that the caller stays queued on that core | The caller moved in one call of ten, and the mean rose from 34 to 52 µs. |
| Slices of 20 ms for all of the nodes' ordinary threads | Save p99 of 211, 223 and 275 ms, against 222, 226 and 236. |

### Writes that come slowly
At first the reader watched for 400 µs after every write. A program that logged a line each millisecond then cost its node 460 µs a line. The reader now gives up after three misses, as for other requests,
and such a line costs 130 µs (one run each, in a debug build).

### The result
The command at the top, through a death. Neither program was optimised as a whole, they took turns, and every byte was right. Save p99, in ms:

| | `ea180212` | New mount |
|---|---|---|
| Without the loan | 212, 207, 205 | 234, 246, 265 |
| With it (`ef4b6c9a`) | 204, 195, 187 | **220**, 174, 159 |
| As it stands (`093ca68b`): the first run on a new machine | 204 | **215** |
| The next five | 194, 222, 201, 191, 198 | 182, **234**, 168, 155, 171 |

The median of those five is 171 ms against 198. The new mount loses a machine's first run, in which its nodes use a fifth more processor time. The likely cause is that it fills the page cache, and a virtual
machine's first touch of a page is slow; that was not shown. It also lost the pair in which the processors waited longest for the host, 31 and 35 s against at most 8.

| In the five runs | `ea180212` | New mount |
|---|---|---|
| Save p50 | 94 to 110 ms | **111 to 137 ms** |
| Save p99 in calls of 4 KiB | 197 to 232 ms | 169 to 243 ms |
| In calls of 4 to 13 KB | 118 to 144 ms | **145 to 225 ms** |
| Pack p99 | 3.5 to 6.1 s | 2.6 to 2.9 s |
| All nodes together | 1,302 to 1,404 MB/s | 1,700 to 1,753 MB/s |
| Processor time for each GB | 13.2 to 14.0 s | 8.0 to 9.2 s |

## Cold reads
One thread receives from the network, and it also finished each fill, so a third of its time went to copying into the kernel's pages. It spent 0.97 s on a gigabyte, which alone allows 1,030 MB/s.
Replies of 256 KiB or more that have had to wait are now written by the threads that compute parity. In three runs, 8 KiB calls then gave 877, 959 and 1,086 MB/s, and a mapping 937, 951 and 981.

## Beside MooseFS
`larkfs-lab bench calls` on twelve nodes of `lab/rig` at 10 Gbit/s, at `eacfe22a`. The two took turns, three times. Each figure of larkfs is a median of five rounds, and each of MooseFS is one round.
The first run of both was on a new machine.

| | larkfs | MooseFS |
|---|---|---|
| Cold, 8 KiB calls, MB/s; the target is 1,000 | **962**, 1,036, 1,047 | 344, 702, 680 |
| Cold, a mapping; the same target | **850, 947, 944** | 314, 596, 614 |
| Cold, 1 MiB calls | 909, 1,031, 1,056 | 402, 636, 637 |
| Cold, tiles | 295, 348, 326 | 156, 185, 172 |
| Warm, 8 KiB calls | 2,168, 2,510, 2,523 | 1,855, 2,852, 2,545 |
| A save of 50 MB in 4 KiB calls, ms; the target is 250 | **548, 530, 552** | 1,185, 960, 901 |
| In calls of 4 to 13 KB | 583, 575, 572 | 923, 709, 748 |
| In calls of 1 MiB | 89, 75, 75 | 238, 169, 188 |

`lab/programs/run` then ran once, on the same cluster as the first of those. MooseFS did not finish in 110 s, and has no figures. Seconds, with the local disk's in brackets:

| | Save | Cold | Warm; the target is 1.2 times the local disk |
|---|---|---|---|
| A texture cache of 1 GB | **19.4 (1.1)** | 7.4 (1.7) | 1.79 (1.78) |
| A USD scene in text | 1.34 (0.73) | 0.52 (0.48) | 0.48 (0.48) |
| A USD scene of 300 layers | 3.57 (0.17) | 0.172 (0.060) | 0.067 (0.057) |
| Python's imports | 2.89 (0.29) | 0.441 (0.084) | **0.147 (0.089)** |
| A Blender scene | 0.144 (0.061) | 0.147 (0.064) | 0.088 (0.072) |
| An EXR frame | 0.50 (0.12) | 0.176 (0.138) | 0.134 (0.139) |
| A million deep `stat` calls; the target is 5 | | 3.4 (2.4) | 3.4 (2.5) |

## With file browsers
The peak now has [browsers](onlookers.md). `scripts/bench-peers` ran it on both programs in turn, with a writer killed, and every byte was right.

| Five runs | `ea180212` | `b1c75774` |
|---|---|---|
| Save p99, ms | 227, 206, 199, 207, 200 | **231**, 172, 161, 170, 161 |
| Save p50, ms | 112, 99, 101, 97, 97 | **135, 108, 105, 104, 101** |
| Showing an artist's directory, median ms | 18 to 20 | **31 to 43** |

## Trials that gained nothing
One build had a switch for each, and the variants took turns three times. The first round was a new machine's, and is left out of the table; it was slower by half throughout. None of these is kept.

| | A write of 4 KiB, µs | A tile of a TIFF, µs | Warm imports, ms (local: 86 to 98) |
|---|---|---|---|
| As it is | 43 to 68 | 148 to 169 | 136 to 152 |
| A thread at `SCHED_IDLE` spins on the caller's core | 46 to 53 | 120 to 136 | 126 to 173 |
| The same, yielding | 46 to 54 | 125 to 137 | 132 to 161 |
| A `GETATTR` does not end a stream, and the reader watches for 500 µs | 43 to 49 | 133 to 150 | 115 to 177 |
| Both | 43 to 53 | 117 to 131 | 126 to 154 |

**Wrong guess: that the caller's core halts, and that waking it is the cost.** These machines use `haltpoll`, so an idle core spins already. A sixth off a tile does not pay for a third busy core.

At the peak, for 8 s, only one of three rounds had a quiet host throughout. Save p99 was then 166 ms as it is, 149 with the spinner, 145 without the reader's yielding, 162 with chunks twice as long, and 184 with first segments half as long.
The other rounds put them in other orders, so none shows a gain. The shorter segments took only 1 ms off the 20 in `chmod`, so that time is round trips and syncs, and not bytes.

### A cold mapping
200 MB, in ms, by a small program that copies from a mapping. Reading ahead by 2, 8 or 16 MiB gave 198 to 217 in all, against 211 and 219 for the present 4 MiB, which is within the noise.

| The first 20 MB | The last byte | After `munmap` | The reader's own processor time |
|---|---|---|---|
| 32 to 57; the wire needs 17 | 182 to 202 | 198 to 219 | 111 to 134 |

So the bytes arrive at 990 to 1,100 MB/s, about as fast as for large calls. The miss is the 16 ms in which Linux unmaps 49,000 pages, which the benchmark counts. The reader's thread is idle for a third of the time, so it is not the limit, as had been supposed.

## What is left
- **A lone save in 4 KiB calls** takes 44 µs a call, which is the price of waking the caller's core. Even on one core, 12,200 calls would take 150 ms. Only a write-back cache can go lower, and that twin
  ([write-behind.md](write-behind.md)) was not built. Nor can the peak come near 1.5 times wire time without it: it is at 3.1 to 4.7.
- **Unaligned writes are two requests each,** which is probably why the median save is slower than on the old mount. Direct I/O would join them, but brings back L51 ([writes.md](writes.md)).
- **A cold mapping** can gain only in its first 20 MB, which take twice their wire time.
- **Python's imports** send 1,050 requests, at about 45 µs each. Each of 144 files needs `OPEN`, `IOCTL`, `FLUSH` and `RELEASE`, and 342 are `GETATTR`, since no gate outlasts a lease. The target allows about 400.
  Leaving out a reader's `FLUSH` would leave its locks behind.
- **Saving 1 GB of textures** takes 19 s because each tile of 8 KB is three requests: two for the unaligned write, and a `GETATTR`, since the write has made the kernel's attributes stale. A trace of 2,048 tiles has 4,120 and 2,057. That is 366,000 round trips in all. MooseFS took 40 s.
- **One uncapped stream** is written more slowly than by `ea180212`, and **a cold tile** is read more slowly ([the figures](../docs/benchmarks.md)). Both now go through the kernel's pages, which is the likely cause. Neither was profiled.
