# Small writes: answering them without the baton

**Problem.** Real programs save in calls of 4 to 13 KB, and each call is a round trip through FUSE. Those saves made the slowest 1% take five to seven times wire time
([realistic-peak.md](realistic-peak.md)). A call cost about 40 µs on an idle host and 150 µs at the peak. [small-calls.md](small-calls.md) blamed the waking of threads, and
concluded that only the kernel's writeback cache could help.

One figure did not fit. With the caller pinned to the node's core, so that nothing had to wake, a call still took about 85 µs at the peak. So we timed the two halves of a
call in the thread that reads requests. Most of the time was on our side: the thread waited for the baton, and once it had the baton it did the work that the network's
threads had left, all before the next write could be read.

## Options
| Option | |
|---|---|
| Serve the caller from its own core | Built, measured and removed: `8914c12` ([small-calls.md](small-calls.md)) |
| Pass the handle through to a hidden mount with the writeback cache | Not built, because it cannot keep the promises. See below |
| Pass it through to a plain staging file | A handle cannot leave passthrough, so the whole file would have to stay in memory or on the local disk |
| **Queue a stream's writes in the reading thread, and answer at once** | Chosen |

The chosen design needs no recent kernel and no privilege, so it has no fallback. It treats `O_RDWR` like any other handle.

After a small write that has gone the ordinary way, the logic opens a *window* for the file, if a further write would have nothing to wait for: the file has no cached pages, no
locks and no appenders, and there is room in the buffer, which is then reserved. Writes that continue at the next offset are queued and answered. Three rules keep that invisible:

1. Before the answer, the thread leaves a note with the baton. Every turn begins with the notes, so whatever happens next finds the write in the file's buffer. This covers
   calls that do not name the file, such as `rename`, and a clean stop. Without the note, `streams.py` fails at `rename`.
2. Any other request about the file closes the window first, and the conditions are checked again whenever the queue is emptied.
3. If a queued write turns out to be forbidden, as after a lost lock, its handle fails, so that `fsync` and `close` report it.

The planted bug `queued-writes-overtaken` breaks the first two rules, and both the drills and the differential test catch it. Breaking only the second fails no test, because the
kernel drops the pages that a write covers by itself. The need for that rule is reasoned, from the races in [sizes-and-pages.md](sizes-and-pages.md).

## Waiting for the next write
We changed the variant every 130 ms within one run, so that all met the same load. The table gives µs from one 4 to 13 KB call to the next, in three runs each. It is from a
development build on a host that others were using, so only the large differences count.

| | A peak of ten nodes | One writer | One writer, and a busy loop for each core |
|---|---|---|---|
| Before | 112, 124, 80 | 81, 99, 82 | 106, 92, 67 |
| Queued, polling for 100 µs and giving up after misses, as for other requests | 50, 51, 42 | 48, 46, 40 | 62, 36, 38 |
| Queued, never polling | 45, 68, 39 | 51, 36, 80 | 49, 27, 25 |
| Queued, polling for 400 µs | 58, 68, 58 | 53, 44, 37 | 44, 59, 67 |
| **Queued, polling for 400 µs and yielding** | 44, 46, 43 | 48, 33, 36 | 50, 38, 41 |
| The same without yielding, at nice -10 | 80, 117, 82 | 54, 69, 40 | 67, 111, 116 |
| An idle-priority thread keeps the caller's core awake | 65, 62, 70 | 46, 56, 33 | 49, 53, 53 |
| The reading thread follows the caller at idle priority (two runs of the first two) | 155, 136 | 96, 39 | 58, 92, 50 |

We expected a higher priority to help, and it was the worst: the kernel often wakes the caller on the polling thread's core. For the same reason polling has to yield.
Of the remaining 35 to 45 µs, about 15 are the system call that writes the answer. On this virtual machine, waking another core takes that long.

## Short first segments
A program that writes 100 MB/s leaves a 1 Gbit/s link idle while a segment fills, and then waits for the whole rest at `close`. So the first 6 MiB of a stream go out in segments of
1 MiB. That costs such a file up to five more segments. Saves in large calls are cut as before.

## Results
`ea0bc0a` against the same with this design, alternately, on a quiet machine of 32 cores, built without link-time optimisation. Three runs each, every byte checked.
The peak is 24 nodes at 1 Gbit/s with 5 MB saves, for 6 s with no death. The lone saves are of 50 MB on ten nodes at 10 Gbit/s, where wire time is 50 ms; each figure is a median of three.

| | Before | Queued | Queued, with short first segments |
|---|---|---|---|
| Peak: save p99 over wire time (the target is 1.6) | 7.2, 4.9, 5.3 | 3.7, 4.4, 3.9 | **3.5, 3.1, 3.5** |
| Peak: save p50, ms | 153, 127, 135 | 95, 117, 102 | 85, 82, 87 |
| Peak: p99 of saves in 4 KiB calls, ms | 378, 255, 266 | 199, 224, 217 | 190, 173, 187 |
| ... in 8 KiB calls | 260, 176, 191 | 149, 160, 140 | 131, 121, 119 |
| ... in 1 MiB calls | 103, 95, 89 | 95, 97, 108 | 99, 96, 103 |
| Peak: pack p99 over wire time | 2.3, 2.4, 2.3 | 2.0, 2.4, 2.1 | 2.3, 2.1, 2.1 |
| Alone, in 4 KiB calls, ms (the target is 75) | 726, 528, 529 | | **409, 385, 424** |
| ... in 8 KiB calls | 464, 373, 381 | | **222, 243, 257** |
| ... in 1 MiB calls | 86, 80, 74 | | 70, 75, 89 |
| With a busy loop for each core, in 4 KiB calls | 591, 918, 736 | | 482, **1,035, 996** |
| ... in 8 KiB calls | 526, 522, 438 | | **842**, 413, 502 |

All three targets are missed. At the peak the slowest saves still spend 100 µs on a call, and even saves in 1 MiB calls take twice wire time there. With every core loaded there is no gain.

With every core loaded, sleeping between writes is faster than polling: medians of 29 to 45 µs a call against 43 to 64, in five runs on a shared host. On an idle host it can be half as fast.
We tried two ways of choosing as the stream goes. Timing both ways in rounds of 32 writes gave 45 and 53 µs under load, and sleeping for 256 writes after a slow yield gave 46 to 55.
Neither gain stood out from that host's noise, so neither was kept. They deserve a quiet machine.

## Why not the writeback cache
Only the writeback cache can take a 50 MB save in 4 KiB calls to wire time at 10 Gbit/s, since 12,800 round trips take longer than that by themselves. We designed it as far as we
could, and stopped at two things that follow from the kernel's source. Neither was tried.

- **The kernel writes back whole pages, and does not say which bytes the program wrote.** An exclusive token keeps other nodes away while the lease lasts. But a paused node loses the
  token with its pages still dirty. If another node has saved to the same block meanwhile, the pages must overwrite that node's bytes, or be given up with an error, or be merged by
  comparing bytes, which takes a written zero for a gap. Each breaks a promise.
- **A handle has one backing file for all its calls.** The reads, mappings and copies of an `O_RDWR` handle would go to the hidden mount's pages, for as long as the handle is open. On that
  mount the kernel ignores the sizes in our answers, and an inflated size would turn the padding of a dirty last page into contents. So the cures of
  [sizes-and-pages.md](sizes-and-pages.md) would not carry over, and a stopped node's copies would stop short.

Limiting it to write-only handles removes the second fault but not the first, and leaves the slowest saves as they are, because those use `O_RDWR`.
