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
