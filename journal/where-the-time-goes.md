# Where the time of the studio's peak goes

## The problem
Speed work had been chosen from runs of 24 nodes on one host. This is the main job at its full size, with each machine's time counted.

## Method
600 nodes ran on 200 virtual machines of two cores, by the commands in [studio.md](studio.md). For 60 s, 400 renders load 2 GB packs and 150 artists save 50 MB scenes back to back. Loads that have begun then finish.
After about 20 s the machine of the council's leader is cut off, and loses power. Every byte that is read is checked, and the last saves are read back, the victim's too. No run had an error or a wrong byte.
`scripts/explain-studio` makes the table from Linux's counts for each thread, link and disk, and from the time of each call.

**The limit** is what the same machines carry as bare TCP (`scripts/studio bare`). Their traffic goes through a tunnel that runs on their own cores, so that limit is one of processor time, and not of a wire. The round trip is 2 ms.
A save's limit is its 62.5 MB, with parity, at the median machine's bare rate. The first pack's is 800 GB at the sum of those rates. Each supposes that nothing else runs, so they cannot be reached together.
The machines differ fourfold, and their hosts take up to half of their time from some. So only columns of one table can be compared.

## Before the speed work
One run of each, on the same machines.

| | 0b44131a, on the mount that stayed | 4048c2be |
|---|---|---|
| Bare TCP into a machine: least / median / most | 66 / 173 / 274 MB/s, 85% busy | 66 / 173 / 274 MB/s, 85% busy |
| Read + saved | 5.3 + 4.3 GB/s | 5.2 + 3.1 GB/s |
| That, with parity, as a share of bare TCP | 32% of 34 GB/s | 27% of 34 GB/s |
| Limit for a save | 0.36 s | 0.36 s |
| Limit for the first pack | 23.5 s | 23.5 s |
| The first pack: half / 90% / the last | 88.80 / 112.73 / 189.62 s | 90.53 / 118.09 / 180.32 s |
| A save: median / 90% / p99 / slowest | 1.56 / 2.88 / 4.82 / 13.20 s, of 5353 | 2.14 / 4.27 / 6.67 / 11.44 s, of 3915 |
| A save, 1 MiB calls: median / p99 | 0.65 / 3.78 s | 0.61 / 3.97 s |
| A save, 4 KiB calls: median / p99 | 2.03 / 5.95 s | 3.16 / 8.02 s |
| A save, 4-13 KB, patched: median / p99 | 1.98 / 4.51 s | 2.95 / 6.92 s |
| A save, 8 KiB calls: median / p99 | 1.48 / 3.84 s | 1.71 / 4.59 s |
| Calls in the quickest 90% of saves | write 1153, chmod 135, rename 77, create 62, close 44 ms | write 1602, chmod 162, create 114, rename 75, close 33 ms |
| Calls in the slowest 1% | write 3280, rename 2047, create 258, chmod 222, close 177 ms | write 6121, rename 1222, create 277, chmod 212, close 152 ms |
| Processors | computing 16%, in Linux 50%, stolen 15%, idle while a page is awaited 11%, idle 6% | computing 17%, in Linux 48%, stolen 16%, idle while a page is awaited 12%, idle 7% |
| The median machine | sends 54 MB/s and writes 29 MB/s; disks are 7% busy | sends 46 MB/s and writes 21 MB/s; disks are 6% busy |
| Processor seconds for a GB | 29.0: tunnel 6.4, its link 5.1, net-receive 3.4, fuse 3.3, kworker 3.2, net-control 1.8, artists 1.4, lane 1.0, renders 1.0 | 32.8: tunnel 6.9, its link 5.4, fuse 4.6, net-receive 3.8, kworker 3.4, net-control 2.0, renders 1.7, artists 1.4, lane 1.2 |
| An artist's program | runs 9%, waits for a processor 17% | runs 8%, waits for a processor 16% |
| The slowest 1% of saves | 54 on 44 machines, which have 15% of their time stolen, 0.87 of the median's bare speed, and send 0.86 of its bytes | 40 on 26 machines, which have 17% of their time stolen, 0.86 of the median's bare speed, and send 0.66 of its bytes |
| Those of them that met the death | 2 | 5 |
| The last 10% of first packs | 40 on 23 machines, which have 27% of their time stolen, 0.80 of the median's bare speed, and send 0.71 of its bytes | 40 on 22 machines, which have 39% of their time stolen, 0.80 of the median's bare speed, and send 0.50 of its bytes |

In the row of processor seconds, the tunnel, its link and most of `kworker` are the network's. `fuse`, `lane` and those that begin with `net` are the node's threads.

**What it says.**
1. **The machines are busy, and the typical save is spent in small calls.** Four fifths of it are inside `write`. Calls of 1 MiB take 1.7 times the limit, and calls of 4 KiB nine times. Each call wakes two threads on full cores, and both wait for a core twice as long as they run. So give a machine less to do for each call.
2. **We had made that worse, and 24 nodes hid it.** With [room for accepted bytes](accepted-bytes.md), each `write` walked the list of all members. At 600 nodes that was a quarter of the mount's thread.
3. **The slowest saves wait for others, and not for the death.** Two or three times in a run, 30 to 50 artists' `create` or `rename` stand still together for 2 to 4 s, and so do the browsers' listings. We infer that a starved machine is slow to give back the tokens of all the directories that its browser has shown. So change how they coordinate.
4. **The last packs are on slow machines.** Their hosts took 27 to 39% of their time, against 13% for the median machine.
5. **The disks are idle,** and a node's own computing is small. The network costs twice what it does for a bare byte, so messages are too many and too small.

**Wrong guesses.** We expected the death to make the p99, as it does among 24 nodes. And we expected the cost of a call not to depend on the cluster's size.

## After it
42c71fc9 has no walk of the members, [escorts](escorts.md), [onlookers](onlookers.md), late fragments, [long chunks](long-chunks.md) and favoured saves.
**This is half the size:** 200 machines could not be had again, so 300 nodes ran on 100, with 200 renders and 75 artists. Each machine has the same load as before. They are other machines, and quicker, so do not compare the two tables.

| In the order of the runs | 42c71fc9 | 0b44131a | With twins | 42c71fc9 | 0b44131a |
|---|---|---|---|---|---|
| Read + saved, GB/s | 4.8 + 3.2 | 3.0 + 3.2 | 3.5 + 5.4 | 4.9 + 3.4 | 3.7 + 3.1 |
| A save's median, s | 1.04 | 1.14 | 0.64 | 0.97 | 1.14 |
| **Its p99, s** | **3.19** | **2.68** | **1.21** | **2.83** | **2.82** |
| The last first pack, s | 89 | 104 | 117 | 86 | 101 |
| Showing a directory, median, s | 0.35 | 0.13 | 0.52 | 0.39 | 0.16 |
| Processor seconds for a GB | 18.7 | 22.8 | 16.2 | 17.8 | 20.8 |

| | 0b44131a, second run | 42c71fc9, second run | 42c71fc9 with [twins](twins.md) on |
|---|---|---|---|
| Bare TCP into a machine: least / median / most | 111 / 202 / 320 MB/s, 80% busy | 111 / 202 / 320 MB/s, 80% busy | 111 / 202 / 320 MB/s, 80% busy |
| Read + saved | 3.7 + 3.1 GB/s | 4.9 + 3.4 GB/s | 3.5 + 5.4 GB/s |
| That, with parity, as a share of bare TCP | 37% of 21 GB/s | 45% of 21 GB/s | 50% of 21 GB/s |
| Limit for a save | 0.31 s | 0.31 s | 0.31 s |
| Limit for the first pack | 19.4 s | 19.4 s | 19.4 s |
| The first pack: half / 90% / the last | 75.01 / 82.06 / 100.98 s | 70.49 / 77.39 / 85.55 s | 79.34 / 88.27 / 117.26 s |
| A save: median / 90% / p99 / slowest | 1.14 / 1.91 / 2.82 / 4.61 s, of 3813 | 0.97 / 1.81 / 2.83 / 4.94 s, of 4198 | 0.64 / 0.90 / 1.21 / 2.63 s, of 6517 |
| A save, 1 MiB calls: median / p99 | 0.46 / 0.97 s | 0.45 / 0.79 s | 0.64 / 1.16 s |
| A save, 4 KiB calls: median / p99 | 1.48 / 3.17 s | 1.38 / 3.32 s | 0.67 / 1.26 s |
| A save, 4-13 KB, patched: median / p99 | 1.41 / 3.12 s | 1.30 / 3.09 s | 0.62 / 1.16 s |
| A save, 8 KiB calls: median / p99 | 1.05 / 2.34 s | 0.83 / 1.59 s | 0.64 / 1.26 s |
| Calls in the quickest 90% of saves | write 825, chmod 92, rename 49, create 36, close 33 ms | write 692, chmod 125, create 41, rename 34, close 30 ms | write 256, chmod 210, close 75, create 48, rename 40 ms |
| Calls in the slowest 1% | write 2966, rename 106, close 84, chmod 76, create 65 ms | write 3064, chmod 104, create 62, close 50, rename 44 ms | write 722, chmod 389, rename 96, create 95, close 88 ms |
| Processors | computing 15%, in Linux 54%, stolen 13%, idle while a page is awaited 12%, idle 6% | computing 16%, in Linux 56%, stolen 14%, idle while a page is awaited 9%, idle 5% | computing 14%, in Linux 56%, stolen 15%, idle while a page is awaited 10%, idle 5% |
| The median machine | sends 77 MB/s and writes 41 MB/s; disks are 6% busy | sends 96 MB/s and writes 46 MB/s; disks are 7% busy | sends 109 MB/s and writes 70 MB/s; disks are 10% busy |
| Processor seconds for a GB | 20.8: tunnel 4.2, its link 3.9, net-receive 2.6, kworker 2.4, fuse 2.4, net-control 1.1, artists 1.1, lane 0.9, renders 0.7 | 17.8: tunnel 3.5, its link 3.2, net-receive 2.2, kworker 2.0, fuse 1.5, renders 1.1, net-control 0.9, lane 0.8, artists 0.8 | 16.2: tunnel 3.5, its link 3.2, kworker 2.0, net-receive 1.9, lane 1.0, artists 0.9, net-control 0.8, renders 0.7, fuse 0.5 |
| An artist's program | runs 10%, waits for a processor 19% | runs 9%, waits for a processor 14% | runs 11%, waits for a processor 37% |
| The slowest 1% of saves | 39 on 14 machines, which have 15% of their time stolen, 0.95 of the median's bare speed, and send 0.73 of its bytes | 42 on 24 machines, which have 17% of their time stolen, 0.85 of the median's bare speed, and send 0.93 of its bytes | 66 on 32 machines, which have 17% of their time stolen, 1.00 of the median's bare speed, and send 1.02 of its bytes |
| Those of them that met the death | 1 | 1 | 2 |
| The last 10% of first packs | 20 on 12 machines, which have 20% of their time stolen, 0.87 of the median's bare speed, and send 0.71 of its bytes | 20 on 18 machines, which have 15% of their time stolen, 0.83 of the median's bare speed, and send 0.82 of its bytes | 20 on 15 machines, which have 19% of their time stolen, 1.00 of the median's bare speed, and send 0.89 of its bytes |

**What it says.**
1. **By default the machines carry a quarter more, and the p99 of saves is no better.** It was worse in one pair, and equal in the other. Escorts took 40% off the p99 among 24 nodes on 32 cores, and here the slowest saves are still 3 s of `write`.
   The worst ways are the two that open with `O_RDWR`. The one in calls of 8 KiB, which opens only for writing, fell from a p99 of 2.2-2.3 s to 1.6-1.7.
2. **Twins are the cure.** The size of a call no longer matters, the median is twice the limit, and the p99 four times. Artists save back to back, so they take more of the cores, and reads fall. That is one run.
3. **No `create` or `rename` stood still** in the first run of 42c71fc9: the slowest took 0.7 s. But 0b44131a's slowest saves did not wait there on these machines either, so this does not prove the cure.
4. **Browsers pay for onlookers.** They ask the manager for each name, and take 2.5 times as long.
5. **The last are on machines that are a sixth slower,** and the tail of packs is only a tenth of their time.

## Release 0.3.0
This is the full size again, 600 nodes on 200 machines, with the loss of power after 15 s. No run had an error or a wrong byte.
The first three runs of the new program were worse than 0b44131a's, because of [a herd](herds-after-a-move.md). The table is from after that cure, `5ae38a21`.

| | 0b44131a | 0.3.0 | 0.3.0 with twins |
|---|---|---|---|
| Save p99, s | 5.0, 6.2, 4.3 | 3.8, 3.7, 3.8 | 1.5 |
| Its median, s | 2.2, 2.1, 1.9 | 1.6, 1.5, 1.5 | 0.8 |
| Read and saved, GB/s | 8.3, 8.3, 8.8 | 10.5, 11.0, 10.3 | 11.8 |
| The longest call, s | 4.5, 10.3, 7.6 | 95, 6.1, 4.3 | 6.6 |
| Showing a directory, median, s | 0.19, 0.21, 0.20 | 0.54, 0.51, 0.49 | 0.76 |
| Processor seconds for a GB | 35.2, 35.5, 32.9 | 28.6, 27.3, 28.8 | 24.2 |

| | 0b44131a, its best run | 0.3.0, its best run | 0.3.0 with twins |
|---|---|---|---|
| Bare TCP into a machine: least / median / most | 78 / 165 / 231 MB/s, 86% busy | 78 / 165 / 231 MB/s, 86% busy | 78 / 165 / 231 MB/s, 86% busy |
| Read + saved | 5.0 + 3.9 GB/s | 6.2 + 4.7 GB/s | 3.4 + 8.5 GB/s |
| That, with parity, as a share of bare TCP | 30% of 33 GB/s | 37% of 33 GB/s | 42% of 33 GB/s |
| Limit for a save | 0.38 s | 0.38 s | 0.38 s |
| Limit for the first pack | 24.2 s | 24.2 s | 24.2 s |
| The first pack: half / 90% / the last | 96.08 / 104.53 / 150.11 s | 86.13 / 96.31 / 174.58 s | 102.05 / 110.39 / 121.02 s |
| A save: median / 90% / p99 / slowest | 1.89 / 3.09 / 4.29 / 7.30 s, of 4773 | 1.51 / 2.53 / 3.66 / 6.56 s, of 5826 | 0.82 / 1.09 / 1.54 / 4.04 s, of 10321 |
| A save, 1 MiB calls: median / p99 | 0.63 / 2.15 s | 0.58 / 1.26 s | 0.79 / 1.46 s |
| A save, 4 KiB calls: median / p99 | 2.57 / 4.80 s | 2.07 / 4.48 s | 0.88 / 1.62 s |
| A save, 4-13 KB, patched: median / p99 | 2.42 / 4.31 s | 2.02 / 3.78 s | 0.79 / 1.52 s |
| A save, 8 KiB calls: median / p99 | 1.65 / 3.41 s | 1.26 / 2.23 s | 0.83 / 1.56 s |
| Calls in the quickest 90% of saves | write 1388, chmod 130, rename 77, create 64, close 40 ms | write 1071, chmod 168, create 52, rename 44, close 36 ms | write 424, chmod 201, close 73, create 56, rename 45 ms |
| Calls in the slowest 1% | write 3921, rename 556, create 166, chmod 166, close 83 ms | write 3914, chmod 145, close 103, create 84, rename 52 ms | write 882, chmod 397, rename 198, create 158, close 126 ms |
| Processors | computing 17%, in Linux 52%, stolen 15%, idle while a page is awaited 10%, idle 6% | computing 18%, in Linux 55%, stolen 16%, idle while a page is awaited 8%, idle 4% | computing 15%, in Linux 54%, stolen 16%, idle while a page is awaited 9%, idle 5% |
| The median machine | sends 51 MB/s and writes 26 MB/s; disks are 6% busy | sends 62 MB/s and writes 32 MB/s; disks are 7% busy | sends 79 MB/s and writes 56 MB/s; disks are 10% busy |
| Processor seconds for a GB | 32.9: tunnel 7.9, its link 6.0, fuse 4.0, net-receive 3.9, kworker 3.6, net-control 2.0, artists 1.4, lane 1.0, renders 0.7 | 27.3: tunnel 6.5, its link 4.9, net-receive 3.5, kworker 3.0, fuse 2.6, net-control 1.4, artists 1.0, lane 1.0, renders 0.8 | 24.2: tunnel 6.4, its link 4.7, kworker 3.1, net-receive 2.5, net-control 1.3, lane 1.3, artists 1.0, net-send 0.7, net-datagram 0.7 |
| An artist's program | runs 8%, waits for a processor 17% | runs 7%, waits for a processor 11% | runs 8%, waits for a processor 29% |
| The slowest 1% of saves | 48 on 34 machines, which have 16% of their time stolen, 1.03 of the median's bare speed, and send 0.93 of its bytes | 59 on 38 machines, which have 17% of their time stolen, 0.99 of the median's bare speed, and send 1.00 of its bytes | 104 on 45 machines, which have 18% of their time stolen, 0.99 of the median's bare speed, and send 0.73 of its bytes |
| Those of them that met the death | 7 | 1 | 26 |
| The last 10% of first packs | 40 on 25 machines, which have 17% of their time stolen, 0.97 of the median's bare speed, and send 0.78 of its bytes | 40 on 27 machines, which have 18% of their time stolen, 0.98 of the median's bare speed, and send 0.86 of its bytes | 40 on 28 machines, which have 19% of their time stolen, 0.98 of the median's bare speed, and send 0.77 of its bytes |

`docs/results` has the records of the middle column. `earlier-figures/studio-0.3.jsonl` has the other runs' reports: three before the cure in turn with three of 0b44131a, and then the one with twins.

**What it says.**
1. **The p99 is ten times the limit, and it is all small calls.** The slowest saves spend 3.9 of 4.3 s in `write`. In calls of 1 MiB the p99 is 1.3 s. Neither the death nor slow machines make this tail.
2. **The machines are busy.** They carry 37% of what bare TCP does, against 30%.
3. **Twins bring the p99 to four times the limit,** and halve the reads, since artists save back to back.
4. **One machine collapsed in the first run** (N530). From the start it sent 2 MB/s, its host took 30% of its time, the tunnel took most of the rest, and its three nodes spent 14 s on datagrams. We guess that probes and renewals multiply once answers are late, and keep it so. Its save took 199 s, and nobody else waited for it.

## Crowds
[The questions](studio.md#again-with-crowds) were about saves in place, one log and one lock. Every figure here is of one run.

### The studio's peak
600 nodes ran on 200 machines, in the order of the columns, and the leader's machine lost power after about 15 s. With `--crowds`, each render also reads a scene every few seconds and publishes a frame, and each artist lists frames. No run had an error or a wrong byte, and the victims' saves read back.
6bcd7c8e has all the work on crowds. It still went round a reader's first fill, which [N953](turns-at-a-file.md) has since ended, and it [lent writers nothing](escorts.md#without-a-loan).

Bare TCP gave a machine 49, 188 and 320 MB/s at the least, the median and the most, and 37 GB/s in all. So the limit for a save is 0.33 s.

| | 40c8c4e3, crowds | 40c8c4e3, none | 6bcd7c8e, crowds |
|---|---|---|---|
| Saves made | 4,817 | 6,017 | 7,427 |
| A save: median / **p99** / slowest, s | 1.40 / **10.1** / 21.7 | 1.36 / **4.2** / 6.9 | 1.14 / **2.9** / 9.0 |
| Its p99 in calls of 1 MiB; of 4 KiB, s | 10.3; 11.1 | | 2.2; 3.3 |
| A busy scene in place: median / slowest, s | 4.8 / 21.7 | | 1.6 / 2.5 |
| A busy scene by `rename` | 2.1 / 9.2 | | 1.4 / 2.6 |
| Loading a scene that is saved in place: median / p99, s | 2.4 / 14 | | 5.7 / 16 |
| Loading one that is renamed | 6.3 / 21 | | 8.3 / 28 |
| Publishing a frame: median / p99, s | 0.42 / 11.6 | | 0.60 / 2.4 |
| Showing the frames: median / p99, s | 3.8 / 32 | | 2.8 / 31 |
| Showing an artist's directory: median / p99, s | 0.36 / 8.6 | 0.48 / 2.6 | 0.60 / 2.8 |
| Read and saved, GB/s | 9.6 | 14.5 | 10.0 |
| The longest call, a `read` with crowds, s | 15 | 4.5 | 22 |
| Processors: computing, in Linux, stolen, awaiting a page, idle | 15, 49, 16, 12, 8% | 16, 51, 17, 9, 6% | 17, 49, 18, 13, 4% |
| Of their running time: the tunnel with `kworker`; `fuse`; the programs | 50; 7; 10% | 50; 9; 11% | 51; 11; 7% |
| The median machine sends; disks are busy | 56 MB/s; 7% | 80 MB/s; 7% | 64 MB/s; 9% |
| Calls in the slowest 1% of saves, ms | | | write 2,367, chmod 295, create 285, rename 276, close 255 |

- **Crowds took the p99 from 4.2 s to 10, and it is now 2.9.** That is still nine times the limit. Two thirds of the slowest saves are again small calls on full cores.
- **Readers pay.** A scene that is saved in place takes them twice as long, in part because they now get all of it. Artists make half as many saves again, so there is also more that is new to read.
- **The machines that receive least are those whose hosts take most,** 35 to 69% of their time against a mean of 18.
- 51 nodes of 6bcd7c8e lost a lease within three seconds while the cluster formed, and none under the load. In both runs of 40c8c4e3 together, two did. That is K57, and we do not know whether it has become likelier.

**What is missing.** The parts' raw records were too large to fetch, which we saw only after the machines had gone. So there are no times for half, 90% and the last of the packs, and no account of which machines had the slowest saves.
A fourth run, of e443246d with no crowds, is void: 229 of the 600 parts saw the note of the start over 4 s after it was written, and gave up. One part had seen it after 3.3, 0.9 and 1.8 s in the other three. The cause is not traced, and may be the new code.

### A fleet's uneven work
An independent script ran 600 nodes on 100 machines, with no faults. 150 artists save about once a second, and 400 renders read scenes and publish frames, a few far busier than the rest. The first two columns ran in turn on the same machines, and the third on others.
Its checker judged 134,000, 152,000 and 155,000 calls, and found no wrong byte, lost line or doubled count. In the first two runs, 5 MB was saved over 50 MB, so we taught it that the old tail stays, and that such a file grows in steps.

| | Target | 40c8c4e3 | b605d911 | e443246d |
|---|---|---|---|---|
| The two busiest 50 MB scenes in place, medians, s | Twice `rename` | 15.8, 16.9 | 1.0, 1.2 | 1.4, 1.5 |
| The two busiest by `rename` | | 0.6, 0.4 | 0.6, 0.5 | 0.9, 0.4 |
| All 50 MB saves, p99: emptied; overwritten; renamed, s | | 14.7; 12.5; 1.5 | 2.6; 2.1; 1.5 | 2.5; 4.3; 1.7 |
| All 5 MB saves, the same | Twice `rename` | 3.4; 4.3; 0.9 | 1.3; 1.4; 1.4 | 1.2; 1.1; 0.9 |
| Reading a 50 MB scene, p99, s | 2 | 13.9 | **5.2** | **4.4** |
| A texture that 400 machines have mapped, median, s | 0.5 | 0.91 | 0.16 | 0.09 |
| Listing frames: median; p99, s | 0.3; 2 | 6.2; 43 | **7.9; 43** | **6.4; 43** |
| Publishing a frame, p99: with browsers; without, s | A quarter more | 3.6; 1.6 | **4.2**; 1.5 | **4.2**; 2.2 |
| Turns of one lock in a second | 50 | | **32** | **33** |
| Appends to one log in a second | 500 | | **168** | **277** |
| All of it at once: an append's median; slowest, s | 5 | Over half never ended | **3.6; 16** | **5.5; 9.4** |
| A turn at the lock | 5 | Three quarters never ended | **54; 60** | **55; 63** |
| A listing's median, s | | 6.5 | **15** | **51** |
| A frame's p99; that of a save by `rename`, s | | 7.9; 3.5 | 5.7; 5.0 | 3.0; 2.6 |
| The largest node, MiB | 556 | 945 | 487 | 433 |
| Leases lost | 0 | 1 | 1 | 0 |

So saves in place are about as fast as they should be, although the busiest take two to three times as long as the mean of the two by `rename`. Nothing stands still any more. The rest is missed.

| Missed | What stands in the way | The measurement |
|---|---|---|
| The log | Messages at its manager | With b605d911, that node took half a core and its tunnel 70% of one. The machine was 10% idle, and all others about 80%. |
| The lock | Rounds in a row, [five for a turn](lock-lines.md) | A turn takes 30 ms while the manager's machine is half idle. Beside the other load it takes 140 ms, so a queue builds up. |
| Listings | **We do not know.** Lulls have gained nothing at this size, and beside the log and the lock listings are eight times slower than before. | With b605d911, a quieter directory listed in a few round trips. In the busiest, each question took 0.1 to 3.7 s, and no node took over a fifth of a core. Our guess that large pages filled the manager's link led to [smaller ones](lulls.md#at-full-size-it-first-gained-nothing), which changed nothing here. |

### 24 nodes on one host
`scripts/bench-saves silent crowds` ran the three in turn, three times, on a virtual machine that did nothing else. Each cell has the three runs, in ms.

| | 40c8c4e3 | e443246d | MooseFS |
|---|---|---|---|
| **Save p99,** through a silent death | 149, 116, 125 | 123, 120, 131 | 416, 345, 406 |
| **The same with crowds** | 334, 393, 450 | 164, 145, 166 | 559, 468, 452 |
| The busy scene in place, p99 | 559, 538, 720 | 206, 171, 171 | 342, 398, 356 |
| The busy scene by `rename`, p99 | 121, 130, 130 | 145, 127, 150 | 508, 337, 360 |
| Loading a scene that is saved in place, median | 138, 138, 144 | 169, 157, 169 | 56, 58, 53 |
| Showing the frames, median | 113, 220, 102 | 116, 77, 119 | 4, 6, 4 |

So the fixes since 40c8c4e3 have cost the plain peak nothing that these runs can show. Before the work on crowds, at d266fb7a, the p99 with crowds was 533, 393 and 393, beside 765, 474 and 389 for 40c8c4e3 on a noisier host.

## What stands in the way
| Obstacle | The measurement |
|---|---|
| Each small call is a round trip on full cores. Twins end that, but [can lose data](twins.md). | A p99 of 3.7 s, against 1.5 with them |
| With twins, an artist waits for a core over three times as long as it runs, and a quarter of a save is the `chmod` that waits for the bytes to be stored. | 29% against 8%; 201 of 800 ms |
| The cores are full, and half of their time is the tunnel's. [Longer chunks do not help.](chunks-on-real-machines.md) | 14.4 of 27.3 s for a GB, with `kworker` |
| Browsers ask the manager for each name of a watched directory. | 0.5 s to show one, against 0.2 |
| A virtual machine's first touch of a page is dear. | About a fifth of a busy manager's samples |
| These kernels group threads by session, and `scripts/studio` gives each node its own. So the nice values of loans and of favoured saves count for nothing against other processes. | Not measured apart |
