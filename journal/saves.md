# Where a save's time goes at the peak

The wait of the slowest 1% of saves is the number that matters most. Unless it says otherwise, a figure is of 24 nodes at
1 Gbit/s with 5 MB saves, where wire time is 50 ms. That setting is the hard one: at 200 Mbit/s the wire hides everything else.

```
scripts/bench-peak --link 1gbit --save-size 5MB --pack-size 200MB --seconds 10 --pack-budget 1.6GB    # "the 1 Gbit peak"
scripts/bench-peak                                                                                    # 200 Mbit/s
```

## Where it stands
`d4aea34` and `c744530` alternately, on a quiet machine, on disk. `docs/benchmarks.md` has the commands, the packs and the CPU.

| Save p99 / wire | 1 Gbit/s | 200 Mbit/s |
|---|---|---|
| before | 1.80, 1.78, 1.80 | 1.21, 1.17, 1.22 |
| now | 1.44, 1.44, 1.42 | 1.16, 1.22, 1.14 |
| now, in a directory that another node made | 1.70, 1.66, 1.74 | |

Most of the gain is from managing a directory where it was made (`first-writer.md`). At 200 Mbit/s only the median moved for certain, from 0.40 to 0.385 s.

### Beside the peers, earlier
`c840108` and the baseline were run alternately on one quiet machine, on disk, and each peer once. No run had an error or a wrong byte.

| p99 / wire | 1 Gbit/s: save | pack | 200 Mbit/s: save | pack |
|---|---|---|---|---|
| larkfs | 1.76, 1.82, 1.78 | 1.48, 1.51, 1.42 | 1.19, 1.17, 1.21 | 1.89, 1.55, 1.59 |
| the baseline | 2.54, 2.22, 2.42 | 2.09, 1.97, 1.98 | 1.42, 1.44, 1.44 | 2.25, 2.27, 2.18 |
| MooseFS | 14.5 | 2.8 | 6.9 | 3.3 |
| Gluster | 4.2 | 27.7 | 3.5 | 21.2 |
| Ceph | 7.6 | 6.5 | 5.3 | 8.8 |
| one server | 23.9 | 23.0 | 11.0 | 19.0 |

| One client, uncapped | Write and `fsync`, MB/s | Host's CPU s/GB | Cold read, MB/s | Host's CPU s/GB |
|---|---|---|---|---|
| larkfs | 1,175, 1,212, 1,077 | 3.4 to 3.8 | 1,084, 1,044, 953 | 3.1 to 3.4 |
| MooseFS | 584, 600, 578 | 9.8 to 10.3 | 690, 697, 692 | 4.2 |

```
scripts/bench-peers RIG SYSTEM...
scripts/bench-peers RIG SYSTEM... --link 1gbit --save-size 5MB --pack-size 200MB --seconds 20 --pack-budget 3GB
scripts/bench-peers RIG SYSTEM... --stream --nodes 12
```

The one server's run at 200 Mbit/s shared the machine with both of MooseFS's. Two aims were missed then: 1.5 times wire time at 1 Gbit/s, and a cold
read of 1.2 GB/s. The save p99 at 1 Gbit/s is also no better than the 1.7 measured below, before the short first segment and later changes to
the readers' window, though packs are quicker. Those runs were shorter and went through the lab's router, not the rig; we did not separate the causes.

### Real sizes
`d4aea34` and `6d85f61` alternately, 12 nodes on a machine of eight cores, on disk, with 50 MB saves. Times in ms.

| | Wire time | Before: p50 | p99 | Now: p50 | p99 |
|---|---|---|---|---|---|
| The peak at 1 Gbit/s | 500 | 530, 538, 537 | 616, 597, 600 | 522, 535, 539 | 596, 586, 590 |
| Three writers and no readers at 10 Gbit/s | 50 | 64, 58, 62 | 130, 133, 124 | 57, 57, 56 | 120, 115, 121 |

```
scripts/bench-peak --nodes 12 --link 1gbit --save-size 50MB --pack-size 200MB --seconds 15 --capacity 4GiB --pack-budget 2GB
scripts/bench-peak --nodes 12 --link 10gbit --save-size 50MB --pack-size 1MB --seconds 12 --capacity 4GiB --pack-budget 1MB --rest 0.6
```

The second row has only about a hundred saves, so its p99 is most likely that of the first three, which start together in fresh memory. No host of ours can run the peak at 10 Gbit/s.

## The steps
A save by rename has four steps in a row, each with one `fsync`. A save by overwrite has the first three, with a truncation for the create.

| Step | Mean, ms | What it waits for |
|---|---|---|
| create | 5.5 | client → manager → two of four followers, `fsync` → manager → client |
| write, encode | 3 + 1.7 | copying; now mostly behind the next step (`fragments.md`) |
| fragments | 48 | 42 for eight fragments on the writer's link; then the queue at a store's port, and its `fsync` |
| commit | 5.5 | as create |
| rename | 5.5 | as create |

The lookup before the create, and the `close` after the `fsync`, send nothing. **No round can go without breaking a promise.**
Create and rename must be durable and visible when they return, and the pointer must follow the data. A truncation could wait in the
write buffer, but the slowest saves are those by rename, so the p99 would not move. With disks modelled at 2 ms a sync and 500 MB/s
(`--disk 2 500`), the median was 78 to 80 ms, against 71 in the calmest run without: the four syncs, and no more.

## The queue at a reader's port
At first a round to the manager took 8 ms, and 16 in the slowest saves. Two nodes in three are readers. What they have asked for waits at
their switch port, and a switch cannot tell a commit from a texture. A round crosses such a port up to three times, and a save has
three rounds. Only the reader can shorten that queue, by asking for less at once.

| Reader's window, in time on its link | Mean save, ms | Read, MB/s |
|---|---|---|
| 8 ms | 84.1 | 1,628 |
| 4 ms | 73.6 | 1,537 |
| 3 ms | 70.5 | 1,485 |
| 2 ms | 67.7 | 1,351 |

These were switched every 3 s in one running peak, on a busy host. Then 8 and 4 were run alternately on a calm machine:

| | Save p99 / wire | Pack p99 / wire |
|---|---|---|
| 8 ms (`fac8cb6`) | 2.28, 2.10, 2.13 | 1.48, 1.44, 1.46 |
| 4 ms | 1.71, 1.69, 1.67 | 1.53, 1.52, 1.61 |

We took 4 ms, and only while a node is receiving saves (`faf23c8`): a fifth off the save p99, for 5% on packs. Below 4, each
millisecond costs readers as much as it gives to writers, or more.

## The writer's own link
A writer also serves its fragments to readers. Three things keep its save ahead. Each was switched off in turn in one running peak,
on a busy host, for 6 to 8 s; "slowest" is the slowest save in that time.

| Switched off | 1 Gbit/s: mean, slowest, ms | 200 Mbit/s: mean, slowest, ms |
|---|---|---|
| nothing | 80, 117 | 425, 505 |
| the pacer, leaving it to TCP (`transport.md`) | 83, 145 | 462, 569 |
| sending one parity last, as a spare | 87, 124 | |
| keeping one parity on the writer's own disk | 89, 113 | |
| both of those | 87, 119 | 436, 562 |

With the spare and its own parity, a save waits for eight fragments and not ten.
Giving reads a third of their share of a saving link gained 1 ms and cost readers 6%, so we did not.

## The order of a save's bytes
Peers took turns on the writer's link, whatever they were waiting for. So a file's segments all ended together, and all their syncs were at the end.
The first segment's spare also took 4% of the link from the second. Now messages go by when they are due (`net/shares.rs`): small saves, then
segments in order, then spares. Switched in one running peak of 12 nodes on disk, twice; mean ms:

| | Sending | From the last byte to the last receipt | Sum |
|---|---|---|---|
| Peers take turns | 43.4, 43.8 | 10.2, 9.6 | 53.6, 53.4 |
| Spares last | 41.2, 41.3 | 10.3, 10.4 | 51.5, 51.7 |
| **And segments in order** | 41.8, 42.5 | 8.9, 8.3 | 50.7, 50.8 |
| And three fragments at a time, the longest round trip first | 43.1, 43.1 | 7.4, 7.0 | 50.5, 50.1 |
| And one at a time | 43.6, 43.8 | 6.4, 5.8 | 50.0, 49.6 |

The last two send to a loading node at up to the whole rate of its port. At 100 Mbit/s, three at a time raised the p90 from 437 to 456 ms, so we left them.
Where the link keeps up with the sender, a fragment is too short a burst to matter, and they do go one at a time. With 50 MB saves at 10 Gbit/s the
median was then 62.9, 65.5 and 65.6 ms, against 67.8, 66.9 and 67.4. The p99 there follows the shared disk, and told nothing.

**Reads on a saving link.** What is left of a slow save on a slow link is the reads that its node must serve meanwhile: up to 22% of the link.
`3a66eed` gives them a third of that share, and `df45d44` takes that out. In a switched run it looked free. Whole runs showed otherwise:

| 24 nodes, 200 Mbit/s, in memory, two runs | Save p99, ms | Pack p99, s | Read, MB/s |
|---|---|---|---|
| Reads' usual share (kept) | 483, 479 | 4.0, 4.2 | 275, 271 |
| A third of it | 441, 442 | **12.8, 15.6** | 192, 156 |

The writers then served *more* read bytes in each save, not fewer. Most likely a late chunk is rebuilt from parity, which asks the writers again.
After the readers' patience had been reworked we tried smaller steps, three runs each. It is a plain trade, and the packs have less room below their limit of 5.12 s.

| Reads' share | Save p99, ms | Pack p99, s |
|---|---|---|
| usual (kept) | 495, 503, 496 | 4.4, 4.9, 4.5 |
| two thirds | 465, 469, 475 | 4.9, 5.2, 5.3 |
| half | 461, 455, 451 | 5.8, 6.5, 8.5 |

## What a small save costs in a large cluster
Counted with 192 nodes on eight cores, 48 of them saving 1 MB about once a second, for 20 s, with no packs to speak of. Two runs each.

| For each save | Before | Now (`cebcb75`) |
|---|---|---|
| Fragments | 10 | 10 |
| Syncs: fragments; erasing the old version's; metadata logs | 10; 9.6; 18.2 | 10; 9.1; 18.2 |
| Messages | 94 | 94 |
| New connections | 13.1, 12.6 | 5.3, 5.6 |
| From the last fragment's sync to its receipt, ms | 4.2, 3.5 | 0.7, 0.4 |

A new group costs a connection each way to each store, and later the same between each store and the manager. So a writer now stays with a group for
a segment's worth of bytes (`log/stay.rs`). The first version did so on disks of 32 MiB too, and two tests of even filling failed: a stay is now at most
1/256 of a disk. A store dials back as soon as a writer connects, and not when it has the receipt. Fragments from 32 KiB have a spare, not from 128, which
takes a ninth off the bytes that a 1 MB save waits for: its median fell from 94 to 90 ms at 100 Mbit/s.

The p99 (0.28 to 0.34 s) was that of the first saves, on full processors, and did not move. Nor could we see a change in CPU, which varied from 45 to 86 ms a
save, idle nodes included. Syncs were not cut: each erasure could wait for a put to share its sync, but would hold up a full disk.

## Other ways to save
`bench peak` can save in other ways, and `scripts/long-wire.c` models a worse network. The lab's links always have an MTU of 1,500; with loss, packets really
are that small. 12 nodes at 400 Mbit/s, 5 MB saves (wire time 125 ms), on disk, on eight cores. Save p99 in ms, two runs each, alternately.

| Options | Before | `6c24159` |
|---|---|---|
| none | 165, 167 | 157, 153 |
| `--wire 2 0` (2 ms more of round trip) | 187, 179 | 166, 151 |
| `-- --in-step 0.3` (all start at once) | 152, 174 | 150, 153 |
| `-- --writers-read` | 217, 186 | 168, 175 |
| `-- --write-size 4KiB` | 208, 191 | 176, 211 |
| `-- --section-size 4KiB --in-place` (seek back to each header) | 548, 457 | 333, 476 |

```
scripts/bench-peak --nodes 12 --link 400mbit --save-size 5MB --pack-size 80MB --seconds 8 --pack-budget 500MB OPTIONS
```

One cliff was ours. A header that is filled in afterwards made two extents for each section, and the slowest `fsync`s took 250 to 300 ms. A write that goes back over
the last one is now folded into it (`client/files/buffer.rs`), and they take 70 to 100. The rest of that row is its 3,700 calls.

**Tiny writes stay slow.** Each call is a round trip through FUSE, about 45 µs on that busy machine: with writes of 300 bytes the p99 was 883 ms. The kernel's
write-back cache would cure that, but it writes whole pages in any order, which the promises forbid. Without `fsync`, or with sections of 64 KiB, nothing changed. Loss is no cliff: at
100 Mbit/s, 2 MB saves had a p99 of 302 ms, and 360 and 362 with 2 ms more and 0.1% or 1% lost (one run each, before these changes). That needs Linux 6.15,
or a lost packet can cost 200 ms and not 50.

## A dead node, and a slow one
A stripe needs all but one, so a silent store costs a save nothing but its spare. Only a save whose manager died waits, for the failover.

Each row adds its options to `scripts/bench-peak --seconds 20 --fault-at 5`, at 200 Mbit/s, on disk, on a busy host, at `5893793` or just before.

| Options | Save p99, s | Slowest save in the 10 s after, s | Pack p99 / wire |
|---|---|---|---|
| `--fault none` | 0.486, 0.524 | 0.488, 0.574 | 1.63, 1.72 |
| `--fault cut`, with `--victim` idle, reader, writer (16 s) | 0.510, 0.509, 0.485 | 0.544, 0.516, 0.487 | 1.64, 1.63, 1.54 |
| `--fault slow-link` | 0.508, 0.541, 0.568 | 0.517, 0.557, 0.621 | 1.86, 1.83, 1.77 |
| `--disk 2 500` | 0.494 | | 1.66 |
| `--disk 2 500 --fault slow-disk` | 0.571, 0.512, 0.494 | 0.640, 0.514, 0.515 | 1.57, 1.65, 1.59 |

In those cuts no save seems to have needed the victim's duties. Two earlier ones each had a save of 1.24 s. We traced one, and its fragments
were on time, so it had waited for a manager. At 1 Gbit/s, one run, the slowest save after a cut took 109 ms. A slow disk there gave a p99
of 96, 99 and 96 ms, against 96, 100 and 99 without; a slow link 92, 120 and 98, against 102, 87 and 106 (`752ab5c`, the 1 Gbit peak with `--fault-at 3`).

**A slow manager.** One of those runs had a p99 of 120 ms against 87, because the slow node managed a writer and kept its duties. A leader gave way only when
its round trips passed 16 ms. So we made a writer's manager slow on purpose, at the 1 Gbit peak with `--shared-setup`, in memory. A slow node that is also
loading has round trips of 15 ms (the median), and gives way under either rule. One that is not has 4.5, and 18 in one sample of ten; the other nodes have 1 to 5, and 7.
The limit is now 8 ms, and three times the followers' lag instead of twice (`1e009ce`).

| The manager's link is ten times slower | Save p99, ms | Slowest save, before it has given way |
|---|---|---|
| no slow link | 85, 85 | 95, 94 |
| it is loading; the old rule | 88, 88 | 215, 213 |
| it is loading | 89, 86, 88 | 233, 226, 226 |
| it is idle (one run) | 88 | 293 |

**That did not cure the miss.** At `6d85f61` we slowed the idle node 0, which makes the directories and so as a rule manages one. Alternately, in memory, the p99 was 88, 77 and 87 ms
without the fault, and 88, **136** and 99 with it. (Three earlier pairs, which another cluster disturbed, gave 82, 89 and 79 against 91, 108 and 95.) We took no timeline of the
bad run. Most likely its link was full too seldom for the median of five lease renewals, two a second, to pass 8 ms. A leader could time its own appends instead.

```
scripts/bench-peak --link 1gbit --save-size 5MB --pack-size 200MB --seconds 18 --pack-budget 2.4GB --fault-at 6 --fault none|slow-link
```

The lower limit's price is more handovers where all links are slow and full: about 100 in 16 s, with 96 nodes at 25 Mbit/s and every shard in use.

## CPU
At the 1 Gbit peak the nodes use about 6 CPU seconds for each GB read or saved. The profile is flat: 60% is the kernel, and 23 of
those points are the lab's own routers and shapers. Encryption is 5%. What costs is waking threads, so we tried to wake fewer.

| Change | Effect | |
|---|---|---|
| A reader's chunk leaves in one write, not four, and on the thread that produced it | 12 to 20% less CPU at 200 Mbit/s, 9% at 100, 6% at 1,000 | kept (`44721c2`) |
| Those long writes on a full link too | 3% less, but the longer queue above | dropped (`b0b9ecb`) |
| The pacer looks every 2 ms on slow links | none that we could see | dropped, and later kept (`growth.md`) |
| mimalloc | none, and 15 MB more on a writer | dropped |
| mimalloc for small objects only | 1 to 3% less | dropped |
| Huge pages for the heap | none that we could see | dropped, and later kept (`growth.md`) |

With the studio's real sizes and uncapped links, 24 nodes fill a host of 32 cores: 4.1, 5.9 and 5.0 GB/s, at 6.0, 4.3 and 4.1 CPU seconds a GB
in the nodes, with a save p99 of 0.31 to 0.34 s (`752ab5c`; the command is in `fragments.md`).

One client's cold read runs at about 1.5 GB/s, where the limit is one thread's copy through FUSE followed by the program's own check. But a
node's *first* 256 MB came at 0.2 to 1.1 GB/s, while its cache touched memory for the first time, which is slow in a virtual machine. Huge pages
seemed to give too little to be worth their cost to idle nodes. Now only a large heap gets them (`growth.md`).

## Wrong guesses
- **TCP's slow start.** Each flow from a writer to a store is idle most of the time, so we expected every fragment to start from a small
  window. With `tcp_slow_start_after_idle` off, the p99 was 1.90 to 2.30 against 2.10 to 2.28: no change. Round trips are too short for it
  to matter. Reno, BBR and a longer retransmission timer changed nothing either.
- **The allocator** is 10% of the profile, but another is no quicker. That time seems to be cache misses, which land on whoever
  touches the memory first.
- **The first figure was 4.2 times wire time,** with ten of sixteen cores apparently spare. Compilers at idle priority were running from other
  terminals, and Linux's autogroups rank terminals equally. The same program gave 2.3 once it had priority over them.
- **Two runs in a row cannot compare CPU on a shared host.** One binary took 7.5 and 18 s/GB minutes apart, and for a while Reno seemed a third
  cheaper than CUBIC. The allocators were compared by running four clusters at once on the same cores.

Rows that say "switched" came from throwaway builds that read their constants from a file. To repeat one, change the constant and run the peak.

## What is left
Switches that honour a priority marking would take the readers' queue out of every round. It was not built, as the lab's links have one queue.

At 10 Gbit/s the limit is the one thread that seals and sends: 50 MB take it 52 ms, and the wire 42. Two fifths of that is waking the receivers, which
in the lab happens on the sender's core. A save after a pause of seconds is slower still (a median of 88 ms against 63), and its `write` calls take twice as long.
The node has given its memory back by then, and touching it again is slow in a virtual machine. Neither has been measured on real hardware.
