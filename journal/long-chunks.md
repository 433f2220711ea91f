# Long chunks, and several receiving threads

## The problem
With full processors the peak cost 7 to 9 processor seconds a GB, where a read's floor is 1.9. One stream stopped at 1.6 GB/s, and the slowest packs took over 1.6 times wire time.
The targets were 3.5 s, 2.5 GB/s and 1.4, with no rise in the saves' p99. **The stream is now just short of its target, and the other two are missed.**

## How it was measured
`larkfs-lab bench peak --save-size 5MB --pack-size 200MB --pack-budget 1.6GB --seconds 9` ran on release builds with 256 MiB of cache, on a quiet machine of 32 cores. The stores were on tmpfs, so no figure has a disk in it.
Processor time is that of the nodes and the benchmark, without the first 3 s. For an **overloaded** peak, 24 uncapped nodes had eight cores, and four variants ran side by side.
Unchanged runs of that differ by 10%, and their save p99 by 25%. A **stream** is one thread that reads 1.3 GB from twelve uncapped nodes on 16 cores, three times in each of three runs. The same work was used for tuning and for these figures.

The mount's fixes since `0b44131a` have not slowed reads. Its stream had 1,365 to 1,639 MB/s, against 1,444 to 1,673 before the changes below.
Twelve nodes at 1 Gbit/s on eight cores took 9.5, 8.9 and 9.3 s a GB, against 9.9, 9.2 and 9.3. But the median save rose from 130, 109 and 111 ms to 149, 122 and 121. That was not traced.

## 1. Chunks by the link's speed (kept)
Chunks followed the best rate that a reader had achieved over 10 ms. Full processors lowered that rate, so chunks were smallest just when messages were dearest.

| Where the speed could come from | Verdict |
|---|---|
| The network card | Not built. A virtual card reports nothing or 10 Gbit/s, and no card knows of a shaper or a slow uplink. |
| The quickest single flight | Not built. A shaper's burst lets a short chunk through at any speed. |
| **The quickest run of flights, less 128 KiB for such a burst** (`link_speed.rs`) | Kept. It cannot exceed the link's speed, and one lucky moment is enough. |

The window holds at least three chunks. A chunk may be 1 MiB from level 8, since a node of level 7 would say that it lacks one.

| Overloaded | s a GB | Read, MB/s | Save p99, ms | Requests a MB |
|---|---|---|---|---|
| Before, six runs | 8.2, 9.5, 7.8, 8.3, 7.9, 7.5 | 604 to 912 | 883 to 1,237 | 5.5 to 8.1 |
| Chunks by the link | 6.6, 7.1, 7.2 | 941 to 995 | 941, 1,180, 1,073 | 3.6 to 3.8 |
| That, and long chunks sent whole | 7.3, 6.9, 6.7 | 875 to 1,033 | 980, 1,033, 1,117 | 3.8 to 4.4 |

So a GB costs about 15% less, and readers get a quarter more. Savers moved 76 to 91 MB/s, against 84 to 106, so readers do take some of their processor time.
In an earlier set, of a prototype, the save p99 did rise: 1,119, 1,678 and 887 ms, against 859, 986 and 792.

**It gains nothing where processors are to spare.** On all 32 cores the same peak took 5.5, 5.4 and 5.3 s a GB, against 5.7, 5.3 and 5.4, since its chunks were long already. Its save p99 was 263, 229 and 195 ms, against 270, 196 and 192.
At 1 Gbit/s nothing changes either. A limit of 512 KiB gave 12.0, 7.0 and 7.8 against 11.6, 7.2 and 6.6, which is within the noise. Two chunks in the window, or a higher priority for the control thread, changed nothing that we could see.

A link can become slower, and three long chunks would then be a second's queue. So the link counts as at most 16 times what the reader has lately got. That rule came after the measurements above.

## 2. Sending and awaiting them whole (kept, on weak evidence)
A socket takes 512 KiB of a long chunk unsent, in place of 32, and its receiver sleeps until all of it has come. The cost, by reading, is that a tile behind such a chunk from the same peer waits for the rest of it.

**At the peak this gained nothing that the table above can show.** A prototype did: 6.6 and 5.9 s a GB against 7.8 and 7.0, though 15.4 against 11.1 in a first run on cold memory.
It also let saves be unsent, and let any thread send 1 MiB at once, whenever the link kept up. We left those out, since they delay control messages and slow peers' reads. They are the next thing to measure.
To let only the receiving thread send that much gave 7.3, 7.3 and 7.5. The change is kept because all the streams below were measured with it.

## 3. Several receivers (kept)
One thread took 0.6 s a GB to receive, open and check, so it was the stream's limit.

| Stream, MB/s: range and median of nine reads | Through the page cache | `O_DIRECT` |
|---|---|---|
| One receiver | 1,304 to 1,878; 1,608 | 1,521 to 1,991; 1,946 |
| Four, lent while bytes pour in (`crew.rs`) | 1,822 to 2,402; 2,284 | 1,806 to 2,048; 1,930 |
| **The same, with checksums outside the lock** | 1,872 to 2,699; **2,475** | 1,835 to 2,211; 2,144 |
| The same, with eight chunks in the window | 1,864 to 2,701; 2,367 | 1,876 to 2,295; 2,090 |

The first row has the checksums outside the lock too. With four receivers, the first cached read of each three was always the slowest, which we did not trace.
Three threads that always receive were as good for the stream. But at the overloaded peak, savers then moved 39, 77 and 68 MB/s, against 51, 89 and 95. So helpers join only above 500 MB/s.
They cost the stream's nodes up to a tenth more processor time.

The limit is now the program's own thread, which spends 0.35 s a GB on the kernel's pages. A direct read waits for each copy, which takes 0.26.

## 4. A window that widens while the link is idle (not kept)
It grows by a fifth for each 20 ms in which the link is under 75% full. It is in `c0cfef58`. Wire time is 1.6 s.

| At 1 Gbit/s | Pack p99, s | Save p99, ms |
|---|---|---|
| 24 nodes on 32 cores | 2.76, 2.74, 2.57 | 266, 171, 163 |
| Widened, up to four times | 2.58, 2.58, 2.54 | 195, 172, 168 |
| 12 nodes on eight cores | 3.21, 2.94, 2.82 | 513, 223, 214 |
| Widened, up to eight times | 2.76, 2.54, 2.57 | 646, 346, 312 |

With cores to spare it gains 4%, so there the window is not what keeps packs at 1.6 times wire time. With full cores it gains 12%, and saves pay with a p99 that is a quarter to a half longer.
To have both, saves would need precedence on the processors, as they have on the link.

## What is left
On 32 cores a GB's 5.3 s are 1.2 for receiving, 1.0 for the mount's threads, 0.6 each for sending, for jobs and for control messages, and the rest mostly the benchmark's. A stream of large reads costs 2.4 in all.
So we expect the rest of the gap in small calls and in saves, and not in chunks.

That was borne out. Twelve uncapped nodes on four cores of a busy host, with 50 MB saves and packs of 500 MB, cost 5.6 s a GB before and 5.7 after with the usual mix of calls (one run each).
With saves in calls of 1 MiB they cost 3.3 to 3.7 before, and 2.9 to 3.8 after. Switched within [one running peak](saves-before-reads.md), a GB cost 2 to 10% less.
In the profile of the mix, clearing new pages takes 13%, the cipher 6%, our copies 3% and checksums 1%. No other function of ours takes 1%.

**Behind a round trip of 2 ms, chunks do not grow at all** in the lab. [On real machines they do](chunks-on-real-machines.md). With `scripts/long-wire.c` and links of 2 Gbit/s, a MB took 10.8 requests against 11.5, where a round trip of 1 ms gave 5.0 against 11.7. The studio's machines are that far apart.
A run of flights includes a round trip, and the least window is too short to hide it, so the link seems to carry under 87 MB/s. That window, trimmed to 192 KiB, probably also explains the studio's 13 MB/s for each render.
To subtract the quickest flight's time can overestimate a link without bound, and a node on the same machine makes that time nearly nothing. The kernel's least round trip for each connection would do. Neither was built.

At 600 nodes, nearly half of the receiving thread's time is the first touch of the cache's memory, which a virtual machine pays once. Reusing chunks that no peer can be referred to any more would spare that, at the cost of second reads. It was not tried.

## Checks
Six nodes of `0b44131a` and six of this code read 300 MB, alone and in a crowd, and then with a store's bytes damaged, and through a pause, a cut and a kill. Every byte was right, and requests stayed under 512 KiB on average.
Twelve nodes of this code did the same with about 800 KiB a request. A drill of five faults, and one of an upgrade, broke no promise.
