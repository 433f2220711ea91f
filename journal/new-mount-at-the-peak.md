# The new mount at the peak

## The question
The new mount may become the default only if its save p99, through a death, is no worse than that of `ea180212`.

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

## Cold reads
One thread receives from the network, and it also finished each fill, so a third of its time went to copying into the kernel's pages. It spent 0.97 s on a gigabyte, which alone allows 1,030 MB/s.
Replies of 256 KiB or more that have had to wait are now written by the threads that compute parity. In three runs, 8 KiB calls then gave 877, 959 and 1,086 MB/s, and a mapping 937, 951 and 981.
