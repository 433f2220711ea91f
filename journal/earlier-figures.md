# Earlier figures

These were measured before the new mount, each at the commit that it names, and have not been repeated. They are kept for what they show of the design: how it compares with
Gluster and Ceph, how it grows, and what a death costs. [docs/benchmarks.md](../docs/benchmarks.md) has the present figures.

Every figure is from real processes and FUSE mounts, with encryption and real fsyncs on, fresh incompressible data, and every byte checked.
Unless it says otherwise, the nodes share one quiet host of 32 cores and one disk. Each is in its own network namespace, behind a link capped
both ways. Nothing here was measured on 10 GbE: [scale.md](scale.md) has the predictions, kept apart.

**Wire time** is the least that one link needs: size × 1.25 / rate for a save, size / rate for a pack. Misses are in bold.

## The studio: 600 nodes on 200 machines
`fb41405`, built without link-time optimisation, on virtual machines of two cores with three nodes each. For a minute, 400 renders load 2 GB packs, all beginning with the same one, while
150 artists save 50 MB scenes. About 25 s in, the machine that has the council's leader and a writer is cut off and loses power. In the first two runs it also managed the first pack.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| New bytes, GB/s | 20; aim for 40 | 21.0 | 20.3 | 21.6 |
| Errors, and confirmed saves that did not read back | none | none | none | none |
| The longest call on another machine, s | 3 | 1.1 | **6.0** | 2.0 |
| A save: median, p99 and slowest, s | | 0.82, 2.3, 3.8 | 0.70, 2.0, 6.8 | 0.72, 2.0, 3.7 |
| Processors busy: median and most | | 90%, 95% | 87%, 91% | 88%, 92% |

The processors are the limit, and the machines' traffic goes through tunnels that use them too. [Its entry](studio.md) has the commands, and what these runs do not show.

## The plain peak
All the figures from here on are of the earlier shape, in which every call is of 1 MiB. Add `--plain` to the commands for `bench-peak`, `bench-peers`, `bench-failover` and `bench peak`.

Of 24 nodes, 16 load packs that are new to them and 6 save scenes, all back to back. A save is timed from `open` to the end of `rename`.

![Save and pack-load p99, beside four other file systems](earlier-figures/peak.png)

| p99 in seconds | 200 Mbit/s: 8 MB save | 64 MB pack | MB/s | 1 Gbit/s: 5 MB save | 200 MB pack | MB/s |
|---|---|---|---|---|---|---|
| wire time | 0.4 | 2.56 | | 0.05 | 1.6 | |
| larkfs, `c744530` | 0.465, 0.489, 0.456 | 4.01, 4.04, 3.90 | 409 to 416 | 0.072, 0.072, 0.071 | 2.69, 2.40, 2.41 | 1,997 to 2,034 |
| ... if another node made the writers' directories | | | | 0.085, 0.083, 0.087 | 2.34, 2.40, 2.54 | 1,978 to 2,006 |
| larkfs, `d4aea34` | 0.482, 0.468, 0.487 | 3.97, 4.27, 3.96 | 395 to 397 | 0.090, 0.089, 0.090 | 2.98, 2.26, 2.52 | 1,894 to 1,953 |
| larkfs, [the baseline](baseline.md) | 0.568, 0.575, 0.574 | 5.76, 5.81, 5.57 | 332 to 335 | 0.127, 0.111, 0.121 | 3.34, 3.16, 3.16 | 1,656 to 1,684 |
| MooseFS 3.0, two copies | 2.77 | 8.37 | 274 | 0.725 | 4.48 | 1,327 |
| Gluster 10, 4+2 | 1.38 | 54.2 | 65 | 0.211 | 44.3 | 255 |
| Ceph 16, 4+2 | 2.12 | 22.7 | 110 | 0.379 | 10.3 | 537 |
| one server | 4.41 | 48.6 | 44 | 1.20 | 36.9 | 153 |

`c744530` and `d4aea34` ran alternately, for 15 s at 1 Gbit/s and 20 s at 200 Mbit/s, both built without link-time optimisation. The baseline and the
peers ran earlier, on a like machine, for 20 and 30 s. The host's CPU seconds a GB, the benchmark's own included, are 6.4 to 6.7 at 1 Gbit/s
and 7.5 to 8.7 at 200 Mbit/s; they were 6.9 to 8.5, and 9.1 to 9.2.
A run has few pack loads, so their p99 is nearly their maximum.

```
scripts/bench-peak                  # larkfs alone; needs only root
scripts/bench-peers RIG SYSTEM... --seconds 20   # RIG is any program that starts the systems: see --help
scripts/bench-peers RIG SYSTEM... --link 1gbit --save-size 5MB --pack-size 200MB --seconds 15 --pack-budget 2.2GB [--shared-setup]
scripts/plot                        # from the lines kept in journal/earlier-figures
```

| Target | Measured |
|---|---|
| Save p99 within 2 × wire at 200 Mbit/s and 3 × at 1 Gbit/s; aim for 1.5 | 1.14 to 1.22, and 1.42 to 1.44; **1.66 to 1.74 in a directory that another node made** ([why](first-writer.md)) |
| Pack p99 within 2 × wire; aim for 1.5 | 1.52 to 1.58, and 1.50 to 1.68: **the aim is missed** |
| Pack p99 within half of MooseFS's | 0.47 to 0.48 at 200 Mbit/s; **0.54 to 0.60 at 1 Gbit/s** |

What the gains cost: readers give up 5% while saves are coming in, and a save of a file that is open elsewhere takes one more round of recalls.
[saves.md](saves.md) and [cache.md](cache.md) have each step.

## A death at the peak
At `344a5a13`, on a quiet machine; medians of five runs, with the worst. No other node had an error in any of the 45 runs. The victim leads the council,
has used every shard, and often manages a writer's directory: that writer's save waits for its lease to end.

| | MB/s before repair | during repair | Save p99, s | Slowest save, s | of the other writers | Slowest read, s | Its duties are served after, s | Repair, s |
|---|---|---|---|---|---|---|---|---|
| **24 nodes, 200 Mbit/s, on disk** | | | | | | | | |
| no fault | 426 (422) | 426 (422) | 0.49 (0.51) | 0.51 (0.53) | 0.51 (0.53) | 0.31 (0.47) | 0.02 (0.04) | |
| killed | 417 (408) | 407 (400) | 0.54 (0.67) | 2.1 (2.2) | 0.54 (0.63) | 0.48 (0.80) | 1.7 (1.9) | 18 (18) |
| silently cut off | 419 (410) | 407 (406) | 0.61 (0.69) | 2.2 (2.3) | 0.54 (0.61) | 0.42 (0.62) | 1.8 (2.0) | 18 (18) |
| crashed, and restarted 0.5 s later | 427 (420) | 424 (419) | 0.52 (0.57) | 1.0 (1.1) | 0.58 (0.61) | 0.47 (0.64) | 0.68 (0.74) | |
| stopped cleanly | 419 (405) | 410 (392) | 0.55 (0.59) | 0.57 (0.60) | 0.57 (0.60) | 0.45 (**0.73**) | 0.06 (0.07) | 20 (20) |
| **96 nodes, 50 Mbit/s, in memory** | | | | | | | | |
| no fault | 392 (386) | 394 (389) | 0.57 (0.57) | 0.64 (0.65) | 0.64 (0.65) | 0.69 (0.71) | 0.06 (0.07) | |
| killed | 390 (388) | 386 (380) | 0.59 (0.63) | 0.73 (2.4) | 0.66 (0.73) | 0.63 (0.96) | 2.0 (2.1) | 2.7 (4.3) |
| silently cut off | 388 (387) | 387 (383) | 0.58 (0.59) | 2.2 (2.2) | 0.66 (**2.2**) | 1.0 (**1.3**) | 2.0 (2.1) | 2.7 (3.8) |
| stopped cleanly | 390 (388) | 386 (384) | 0.59 (0.60) | 0.71 (**0.87**) | 0.71 (**0.87**) | 0.67 (0.73) | 0.16 (0.18) | 2.7 (3.6) |

Every median meets its limit: 5 s for any call, 0.5 s extra for one that needs nothing of the victim, 0.2 s extra for a clean stop, and 1/N + 3% of throughput.
The worst runs in bold do not. A death holds up one or two saves. The p99 is of the whole run, and the slowest calls are of the 10 s after the fault.

`scripts/bench-failover --probe --seconds 30 --fault-at 5 --faults none,kill,cut,stop,crash`. [failover.md](failover.md) has the spreads, and the options for 96 nodes.

### Dead and sick nodes under the checker's load
`make test-stalls`, on twelve nodes and a quiet host, has been run twice. The longest call on another node took 1.6 to 2.8 s for a death,
1.0 to 1.6 s for a hung disk or a crash loop, and 2.3 to 4.3 s for a sick link. **One fault of the first run held reads for 6.5 s**; the second run, after a change
to reads, passed. Calls that needed nothing of the victim took at most 0.05 s. [Its entry](quiet-host-stalls.md) has every figure.

## Growth
The peak at 100 Mbit/s a node, with 4 MB saves and 32 MB packs: three runs of larkfs at `0d82f7d`, and one earlier run of each peer.
It was built with the link-time optimisation that became the default in `12fa261`.

![Throughput, save p99 and pack-load p99 from 12 to 192 nodes](earlier-figures/growth.png)

| Nodes | 12 | 24 | 48 | 96 | 192 |
|---|---|---|---|---|---|
| larkfs, MB/s | 105 to 106 | 204 to 208 | 398 to 400 | 788 to 789 | 1,468, 1,504, 1,529 |
| ... of linear; the target is 90% | | 97% | 94% | 93% | **87, 89**, 90% |
| ... save p99, s; it may grow by half | 0.47 to 0.50 | 0.48 to 0.51 | 0.48 to 0.49 | 0.47 to 0.48 | 0.58 to 0.60 |
| MooseFS, MB/s | 71 | 128 | 233 | 306 | 458 |
| one server, MB/s | 20 | 22 | 22 | 20 | |

At 192 nodes the host is the limit: it spends 15 to 17 processor seconds a GB, and the less time was stolen from it, the better the run.
About six points are arithmetic, since at 12 nodes a twelfth of all reads are local ([growth.md](growth.md)). The runs of 12, 24 and 48 nodes
shared the host with each other, and the one server's ran on a busy one.

```
scripts/bench-peers RIG SYSTEM... --nodes N --link 100mbit --save-size 4MB --pack-size 32MB
```

### Separate machines
Virtual machines of two cores, at `6d85f61`, with 8 MB saves and 64 MB packs. What each *sends* is capped at 200 Mbit/s. Their processors differ by up to
a factor of two, and their traffic goes through tunnels that use those processors. Each runs `larkfs-lab bench peak --part I --parts N --run-name X MOUNT`.

| Machines | MB/s, three peaks in a row | Save p99, s | Pack p99, s |
|---|---|---|---|
| 12, four such clusters | 232 to 249, 229 to 249, 228 to 242 | 0.48 to 0.53 | 3.9 to 6.6 |
| 48 | 936, 895, 938 | 0.47, 0.48, 0.46 | 4.7, 6.1, 4.6 |
| 48, one destroyed in the middle | 922 | 0.47 | 4.8 |
| the other 47, straight afterwards | 933 | 0.46 | 4.6 |

By the medians, forty-eight give 99% of four times twelve; worst against best, 90%. The lost machine was a reader and a manager: the slowest save took
1.0 s, and no call failed. In the last run the machines' processors were 33% busy at the median and 71% at most, benchmark and tunnels included.
Twelve machines used to slow from one peak to the next ([cache-memory.md](cache-memory.md)).

## The rest
Many of these were taken on a busy host, or with disks in memory. The journal entries say which, and give each run and its command.

| | Target | Measured | Entry |
|---|---|---|---|
| The slowest pack of 16 MB in a simulated peak on 96 nodes, against wire time | 2 | **2.5** | [packs](packs.md) |
| 64 cold readers of one pack, slowest against one alone | 1.5 | 1.26 to 1.28; on a busy host **up to 1.65** | [cache](cache.md), [growth](growth.md) |
| ... with a holder cut off; of one 1 MiB file | 2; 6 | 1.27 to 1.37; 3.3 to 4.9 | |
| Cold tile reads, p99 | MooseFS: 11.6 ms | 9.8 to 10.9 ms on a busy host; 6.1 to 6.6 earlier | |
| Three caches' worth, re-read from memory | 90% | 94 to 99% | |
| Republishing a texture that 64 nodes hold | +100 ms | +14 ms; at worst +25 | |
| Reads from the node's cache against a bare FUSE file system | 70% | 78 to 83% | |
| One client, uncapped: write and `fsync` | 950 MB/s | 1,077 to 1,212 (MooseFS: 584) | [saves](saves.md) |
| ... cold read | 1,200 MB/s | 1,208 to 1,247, built as for Growth (MooseFS: 692) | [growth](growth.md) |
| ... the host's CPU seconds a GB, written; read | | 3.6; 3.1 (MooseFS: 10; 4.2) | |
| The studio's real sizes, 24 nodes, uncapped | | 4.1 to 5.9 GB/s on 32 cores | |
| One link ten times slower: the others' save p99 | +25% | under +17% at 200 Mbit/s; at 1 Gbit/s, with a writer's manager on it, +0%, +14% and **+77%** | |
| 50 MB saves, 12 nodes: p99 against wire time, at the 1 Gbit/s peak | 1.5 | 1.17 to 1.19 | |
| ... at 10 Gbit/s with no readers: median; p99 | 1.5 | 1.1; **2.3 to 2.4** | |
| Churn at 87% full against 30%: throughput; bytes written per new byte | 80%; 1.2 | 83%; 1.12 | [cleaner](cleaner.md) |
| The peak at 87% full against 30%: save p99; pack p99 | 1.5 | 1.1; 1.45 in one pair on disks of 1 GiB, and **1.52** on 512 MiB | |
| Skewed overwrites at 85% full: bytes written per new byte | 3.5 | 2.96 | |
| A node cut off at the peak, 85% full: longest call | 5 s | 3.7, 3.7 and 3.9 s; **5.7 s** once on an overloaded host; **5.1 s** with caches of one pack | [room](room.md) |
| Durable creates a second, one client | MooseFS: 295 to 344; Ceph: 117 (512 on another day) | 364 to 406 | [small files](small-files.md) |
| ... twelve clients | twelve times as many | **2,320 to 2,350** (MooseFS: 2,570 to 2,880) | |
| A cold walk and read of 5,000 files, against MooseFS | 3 times as fast | 3.8 and 4.5 times | |
| 96 nodes saving frames in one directory, against separate ones | 2 | 0.55 to 1.90, by size | |
| Ten million empty files on three nodes: memory; a restart; a failover | bounded; seconds; as when empty | 157 MB; 0.2 s; 1.8 to 2.0 s, as when empty | [metadata](metadata.md) |
| Empty files a second at 6, 24 and 96 nodes, disks in memory | grows until the cores are full | 4,400, 13,000 and 22,000, on 6, 19 and 28 of 32 cores | |
| ... all on one disk | the same | **2,800, 6,500 and 5,900** | |
| 1,000 nodes on one host: founded; started cold | 120 s | 15 to 20 s; 16 s | [scale](scale.md) |
| ... a manager killed at the peak, on the one shared disk; then the council's leader | 5 s | 1.1 to 2.9 s; 1.7 to 2.2 s | [under load](failover-under-load.md) |
| ... the same at 600 nodes | 5 s | 2.3 to 3.2 s; 1.7 to 2.0 s | |
| ... peaks in which a healthy node lost its lease, at 600; at 1,000 | none | 0 of 4; 0 of 10. **One earlier stall is unexplained** | |
| ... three later peaks with two deaths, at 1,000: healthy nodes quarantined; their leases lost; the longest call | none; none; 5 s | **3 and 3; 4 and 1; 15.7 and 24.9 s**, with no wrong answer. **The other run, with extra logging, collapsed** | [quiet host](quiet-host-stalls.md) |
| ... the same, since links are tested by the kernels alone | none; none; 5 s | none; **1**, 0 and 0; **14.9, 9.1 and 13.8 s**, with no wrong answer | [connections](connection-cost.md) |
| ... an idle node; an idle seat | 30 MB, 0.3% of a core; 10% | 6 MB, 0.09%; 8.1% | |
| ... one block to 666 readers: the busiest sender's copies; with caches that lose it | 10 | 4; 172 | |
