# The new mount at the peak

## The question
The new mount may become the default only if its save p99, through a death, is no worse than that of `ea180212`.

## The run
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

## The answer
**It fails this part of the gate.** Reading gains, and costs half the processor time, but saves in small calls lose. Saves in large calls are nearly level, so the cost lies
in each request, and not on the wire. The readers also move a third more bytes past the same writers, and this run cannot tell how much of the loss is theirs.
The next step is a profile of one small `write` under this load, beside the old mount's.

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
