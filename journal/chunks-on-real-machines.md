# Chunks on real machines: nothing was changed

## The problem
On machines of two cores, 2 ms apart, the studio's peak [carries half of what bare TCP does](where-the-time-goes.md). Chunks of 1 MiB had once saved 37% of the processor time on one host,
and in the lab they [stay at 64 KiB](long-chunks.md) behind such a round trip. We concluded that they were short in the studio too, and set out to mend the rule. **Nobody had looked, and they are not.**

## The options
All are behind switches that a running cluster obeys, in the commits "Try fixed chunks and windows, and chunks that grow with overload, behind switches" and "Try sending saves whole, and longer writes and queues, behind switches".
[Twins](twins.md) were on in every run.

| Option | What it does |
|---|---|
| The rule | A chunk is what the link carries in 1.5 ms, and the window holds at least three. |
| Growing with overload | A reader that gets a k-th of its link's speed asks for k quarters of its window at once, up to all of it. The window does not grow, so saves should meet the same queue. |
| Fixed | A chunk and a window, in KiB. One flight may always leave, so 512 and 192 mean one flight at a time. |
| Saves sent whole | Sockets take and await fragments as they do long chunks. Writes have 252 KiB, and the link's queue at least 512. |

## In the lab
Twelve nodes had four cores of a busy host, links of 2 Gbit/s, stores on tmpfs, and `scripts/long-wire.c` with 2 ms. They ran `larkfs-lab bench peak --save-size 50MB --pack-size 200MB --pack-budget 1.6GB`.
The setting changed every 4 s in a random order, and the first second was left out. Errors are standard errors over six rounds.

**The short chunks are easy to reproduce.** The link of 250 MB/s seemed to carry 26 to 81. Flights took 8 to 45 ms, mostly in waiting for a core, and the lucky run that `link_speed.rs` needs never came.
So the round trip is the smaller cause, and to subtract it would not have been enough.

| With packets of 60,000 bytes | s a GB | Read + saved, MB/s | Requests a MB read | Packets a MB | Thread switches a MB |
|---|---|---|---|---|---|
| 64 KiB, as the rule chose | 7.9 ± 0.5 | 80 + 311 | 17.5 | 51 | 42 |
| Growing with overload (128 or 256 KiB) | 7.5 ± 0.7 | 82 + 331 | 13.1 | 51 | 41 |
| 512 and 192 | 6.9 ± 0.3 | 81 + 356 | 12.1 | 51 | 41 |
| Saves sent whole | 7.4 ± 0.8 | 90 + 331 | 15.8 | 50 | 39 |

The third row looked like a gain, and did not last. Over 20 rounds the four saved 362, 348, 365 and 348 MB/s, each ± 9 to 13. (Readers had by then begun to read packs again, which the benchmark does not count, so that run has no time for a GB.)
With saves of 10 MB, the rule saved 175 ± 4 MB/s, growing chunks 178 ± 5, 512 and 192 gave 195 ± 6, and 1,024 and 1,024 gave 124 ± 4.

**There are few packets left to save.** A MB on the wire took 21 packets of data, 17 acknowledgements, 6 of control and 3.5 datagrams. Bare TCP would need about 34 of those 48.
The profile is flat. The model of the wire takes 25%, and most of the rest is Linux's waking, copying and TCP. The cipher takes 3%, and no other function of ours 1%.

**A trap:** the lab's links have packets of 1,500 bytes, and the real machines' 60,000. Behind 2 ms, the lab then sends bursts of about 20 KB, and 67 to 100 packets a MB. Raise the links' MTU before the nodes connect.

## On real machines
72 nodes ran on 24 machines, by `scripts/studio` with no death. Six peaks took turns on one cluster. The chunks and windows are those of three readers as each run ended, when the saves were over.

| In the order of the runs | The rule, on fresh memory | Growing | 1,024 and 1,024 | The rule | 512 and 192 | Growing |
|---|---|---|---|---|---|---|
| Read + saved, GB/s | 1.2 + 1.1 | 0.9 + 1.4 | 1.0 + 1.5 | 1.0 + 1.5 | 0.5 + 2.1 | 1.4 + 1.3 |
| Processor seconds a GB | 15.3 | 14.8 | 13.2 | 14.4 | 12.6 | 13.2 |
| A save's median, s | 0.75 | 0.60 | 0.55 | 0.54 | 0.41 | 0.60 |
| **Its p99, s** | 1.62 | 1.22 | 1.20 | 1.11 | **0.78** | 1.20 |
| The first pack: half; the last, s | 46; 74 | 51; 63 | 53; 62 | 49; 60 | **70; 79** | 45; 51 |
| Chunks, KiB | 256 to 1,024 | 1,024 | 1,024 | 256 to 1,024 | 512 | 256 to 1,024 |
| Windows, MiB | 3.0 to 4.3 | 3.0 to 3.2 | 1 | 2.1 to 3.0 | 0.2 | 1.8 to 3.0 |

- **Chunks had grown, in part for a wrong reason.** Most readers took their link to carry 0.5 to 1.8 GB/s, where bare TCP gets about 0.2. We infer that a run of flights from the two other nodes of the same machine passed for the link.
  The others found 0.22 to 0.26 GB/s, and chose 256 KiB. Among 600 nodes such runs must be rarer, and there we have not looked.
- **No setting made bytes cheaper** by more than the 11% by which the two runs of one setting differ, if the one that changed the mix of reads and saves is left aside.
- **One flight at a time took 30% off the p99 of saves, and half off the reads.** The sum stayed. Artists save back to back here, so they take whatever readers leave.

## The choice
The rule stays. Chunks that grow with overload gain nothing that we could measure. The narrow window is a trade, which rests on one run, and a fixed setting would starve a reader on an idle link.

## What stands in the way
| Obstacle | The measurement |
|---|---|
| Half of bare TCP is about what these machines allow, short of a node that costs nothing. Bare TCP takes 80% of two cores for 202 MB/s, and the peak's bytes pay that too. | 7.9 s a GB for bare TCP; 8.7 of the peak's 16.2 are the tunnel's |
| The trim that should protect saves cannot reach a narrow window. It stops at one and a half chunks, and a neighbour on the same machine can make the chunk 1 MiB. A rule that left neighbours out of the link's speed, and let the window fall to one flight amid saves, is the next to try. | A p99 of 0.78 s against 1.11 to 1.22 |
| No meter shows a reader's chunk or window, which is how a guess stood as a fact. | The gauges were part of the switches. |
