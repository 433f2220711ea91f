# A thousand nodes: what broke, and what it predicts

`scripts/scale` reproduces every figure. "Quiet" is an otherwise idle VM of 32 cores and 128 GB with one virtual disk. Each row is
one run unless it says otherwise, because a run takes minutes of the whole machine. The peak has 1 MB saves and 32 MB packs.

A thousand nodes on one host are a thousand *overloaded* workstations: 30 nodes to a core, hundreds of threads waiting to run, and one
disk. The speeds say little about a studio. The run tests whether overload feeds on itself. It did, five ways.

## 1. The seats starved
The first peak at 600 nodes (24 shared cores, disks in memory) collapsed: 44,808 lease lapses, 3 leases lost, 4,494 elections, and
readers 33 s in one `open`. A seat needs 7% of a core, and a fair scheduler gave it one share among dozens. Its socket then queued two
seconds of renewals, so each answer was too old to use, and holders asked twice as often. The same thread also did the handshakes.
A seat on a render node that is rendering would meet the same.

Datagrams now have a thread of their own, which takes a stream in batches. It, the timers' thread and the write-ahead log's run at
nice -15 (`net/urgency.rs`). Lapses in the peak at 1,000 nodes went to 0 or 1. This needs root, which the service has.
Options that were not built: a longer lease (it lengthens every failover); real-time priority (a flood could take a core from the
artist); answering renewals outside the node's one lock (a node whose logic is stuck should lose its lease).

**A wrong step.** Raising the thread of control messages too looked like a clear gain, and `7ae601e` has it. But an ordinary thread that
holds the node's lock then waits so long for a core that the lease threads stall behind it. The next commit took it out.

| Control thread | 1,000 nodes, quiet: MB/s (peak; with deaths) | 750 nodes, 24 cores: lapses (peak; with deaths) |
|---|---|---|
| ordinary (kept) | 697; 988 | 0; 0 |
| nice -10 | 1,399; 1,690 | 14; 26,010 |

**The lock again.** Of eleven peaks with deaths since the datagram thread, at 600 to 1,000 nodes, two cost one healthy node its lease. Both were on 24
cores that other work shared; none of the seven on the quiet machine did. Where the logs were kept, it was a seat, and in both the chair had changed
five times or more. We suspect the same lock, held by a starved thread through a round of the chair's planning. So the lease threads no longer queue
for the lock, and lend their priority to its holder (`runtime/lock.rs`; `baacf0c` is without it). The allocator's lock got no such loan (section 5).

| | Plain mutex | With the loan (kept) |
|---|---|---|
| 200 nodes on four cores: renewals over 65 ms, in three peaks | 51, 485, 676 | 32, 30, 109 |
| 1,000 nodes on 24 cores, two deaths: leases lost; new chairs; elections | 1; 5; 334 | 0; 2; 42 |
| The same: MB/s; longest call | 422; 15 s | 361; 28 s |
| 24 nodes at 200 Mbit/s, side by side: save p99 over wire time | 1.17, 1.23 | 1.20, 1.25 |
| The same: pack p99 | 1.64, 1.73 | 1.57, 1.54 |

One clean run at 1,000 does not prove a cure for something that struck one run in five.

## 2. Probes fed on the delay that they caused
Every call that had waited 70 ms probed its peer, and again each 70 ms. When all calls were slow, the datagram and timer threads
took 42% of the host. A call now probes less as it ages, and as the node's recent replies get slower (`rpc/silence.rs`). Those threads
fell to 24%. With the first changes of the next section, false silences fell from 5,049 to 299, and the peak rose from 398 to 697 MB/s.
The cost: a peer that dies under a call which
has already waited a second is noticed in up to 1.3 s, not 0.35 s. A new call on a calm cluster is as quick as before.

## 3. Every "this node is slow" test was absolute
Each was meant to move duties off one bad machine. When all are slow, moving a shard only adds syncs, a roll call and a crowd of new connections.

| Test | Was | Is |
|---|---|---|
| a leader's round trips lag | any shard, by followers' last word however old | shards in use, by fresh word; a stand-in stays 20 s |
| a leader's disk is slow | one sync over 1 s | over 4 s, and 8 times its peers' (it commits without its own disk) |
| a ballot has failed | 0.4 s | plus six syncs, as lately measured |
| a leader or its followers are gone | no mail for about 1 s | that if probes fail too; else 3 s |
| a holder is deaf to recalls | 3 s | plus eight recent reply times; 15 s if it answers probes |

Elections in a peak with two deaths, at 1,000 nodes: 1,060 (`9097698`), 227 (`785f7d2`), 17 (`db594d6`). The two dead nodes led about nine groups.

## 4. A roll call opened a thousand connections
A new manager must hear from everyone on its roll, and knows none of them. Two handshakes for each of 500 readers, on a thirtieth of a
core, made a failover take 10.9 s at 750 nodes. The roll call now goes by datagram first (`rpc/hail.rs`): 2.7 s.

The council also synced each commit twice, so that a seat could never go back on a map. Nothing needed that: a restarted seat grants
nothing by its own old map (`leases.md`), and the model in `lab/model` restarts seats at the first version. It was removed.

## 5. The disk stood idle, and more locks
A failover in the peak on the one shared disk still took 11 to 21 s. [failover-under-load.md](failover-under-load.md) says why, and what cured it.

## Measured
On the quiet machine and its disk, at `6d85f61`, with `scripts/scale --cache 16MiB`, unless it says otherwise.

| Target | Measured |
|---|---|
| 1,000 nodes usable in 2 minutes | 14.8, 15.5 and 20.4 s |
| Idle: 30 MB, 16 threads, 0.3% of a core | 5.8 MB of its own (16 MB with the program), 11 threads, 0.09%, guard included |
| An idle seat: 10% of a core | 8.1% at 1,000, 7.0% at 600. The largest had 75 MB just after the founding (17 MB in an earlier run) |
| Cold start of 1,000 in 2 minutes | every mount took a write after 16.4 s (17.5 s at `b87efce`) |
| Ten nodes of one stripe lost in turn, at 1,000 | each repaired in 4.3 to 5.7 s (`larkfs forget` in place of the wait); 200 of 200 files right; `fsck` clean |
| 666 readers of one block at once | 4 queries each, for a path of two names; no node sent it more than 4 times. 636 made 2 requests for it, and 21 made 4 |
| The same in 12 waves, whose caches of 1 MiB then lose it (24 shared cores) | at most 3 requests; 124 found the copy gone; **the busiest node sent it 172 times** |

Four requests are most likely two flights: a reader that finds the first late also asks another holder. When copies are gone the holder
must serve, so it then sends the block for one reader in four.

The cold start used to be given as 54 s. That was the lab, which started and tried the nodes one after another.

**Idle traffic,** with `--link 100mbit`. Only a seat's grows, and in proportion. The first three are on 8 cores, and 192 is at `f960a94`.

| Nodes | 24 | 96 | 192 | 600 |
|---|---|---|---|---|
| The median node sends, kB/s | 2.00 | 1.98 | 2.00 | 1.98 |
| The busiest seat | 10.6 | 39.4 | 77.1 | 238 |

**The peak,** while a manager whose token all readers hold is killed, and then the council's leader. The target for both is 5 s. Every run is shown.
In each, no spared node had an error or lost its lease during the peak, and `larkfs-lab check` found nothing.

| Nodes | Manager's file can be changed, s | Leader's lease ended, s | Save p99, s | Pack p99, s | Longest call, s | MB/s |
|---|---|---|---|---|---|---|
| 600 | 2.3, 2.3, 3.2 | 1.8, 1.7, 2.0 | 2.0, 1.9, 2.2 | 25, 25, 27 | 5.0, 4.9, 7.2 | 1,188, 1,049, 893 |
| 600, at 100 Mbit/s | 0.8 | 1.7 | 2.5 | 34 | 10 | 582 |
| 1,000 | 3.3, 3.7, 1.3 | 1.8, 1.9, 2.0 | 3.0, 3.5, 3.7 | 36, 37, 36 | 10, 13, 12 | 700, 663, 659 |
| 1,000, before (`db594d6`; `703f7be`) | 20.8; 13.1 | 7.0; 10.9 | 10.8 | | | 933 |

The old MB/s is higher. It is one run from another day, so I do not know how much of that is real. On one day, on 24 shared cores, it went from 359 (`21a0f91`) to 551 and 624.

**Packs are slow.** One of 32 MB takes 36 s at 1,000 nodes, and I did not cure that. The thread that makes connections
takes 23 to 29% of the host, and the key exchange about a third of that. A quarter of the host is idle all the same, and I do not know why.
A studio's packs are 60 times as large, so connections should weigh far less there.

**Healthy nodes lost their leases** in 2 of 11 peaks at 1,000 nodes (0 of 4 at 600), and in founding at 100 Mbit/s: 9 at 600 nodes and 138 at 1,000.
[leases.md](leases.md) has the causes that were found, and their cures. Founding then lost none in three runs. At `344a5a13`, seven peaks at 1,000 nodes lost none.
Nor did three at `7b4b8770`, where every reader has a guard; they are the second row.

| Manager's file can be changed, s | Leader's lease ended, s | Save p99, s | Pack p99, s | Longest call, s | MB/s |
|---|---|---|---|---|---|
| 2.9, 2.7, 1.7, 2.3, 2.2, 2.1, 2.3 | 1.9, 1.8, 1.8, 1.7, 1.9, 1.9, 2.2 | 2.7 to 3.3 | 32 to 34 | 8 to 14 | 811 to 949 |
| 2.7, 1.1, 2.0 | 2.1, 1.8, 1.8 | 2.8 to 3.2 | 34 to 35 | 10 to 12 | 688 to 902 |

**One cause was unknown** ([connection-cost.md](connection-cost.md) has a likely one). Now and then a whole process hears nothing for about two seconds, though all its threads are hastened. It cost two nodes their leases in one
peak at `9907609d`. In the 22 peaks since, it has cost none. Six of those sampled the kernel's stacks of any node that was silent for 0.7 s, and none was. So nothing was done that would cure it.
In that same peak `larkfs-lab check` also failed, and its verdict was not kept. That build still had the race that [kernel-copies.md](kernel-copies.md) describes, and the checker already looked for it,
so that is the likely reason, or else the lost leases. It passed in the runs since whose verdict I saw, which are 21. [lost-verdict.md](lost-verdict.md) has the attempt to bring it back.

**Repair can crawl on a starved machine.** With `--nodes 12 --seconds 14 deaths` on eight cores that other work had overloaded, the two victims came back owing some
thousands of fragments, probably most of them of files since deleted. The count fell steadily, but at the end by only 3 a second. "ok" took about 40 s, about 100 s, and
once more than the script's 120 s, which failed that run. I suspect that repair's pacing charges for fragments that turn out to be gone. It did not show at 600 or 1,000 nodes.

[metadata.md](metadata.md) has the growth of metadata with the nodes, and ten million files. An empty one takes 224 B of disk on each replica.

| Metadata, for each of five replicas | Keys and values |
|---|---|
| an empty file with a name of 20 bytes | 148 B |
| a file of 213 bytes, kept in its inode | 472 B |
| a file of one short segment | 340 B |
| each further segment | 208 B, and for each of its ten fragments 128 B on a store's disk |

## Predicted, not measured
**1,000 nodes, 200 TB, 500 million files.** Assume that four files in five are tiny, and that the rest have a segment each beside the 24
million full ones. Keys and values come to 230 GB. With five replicas and the tree's slack, that is about 1.8 GB on each node's disk, and 57 MB
to move with a shard. Each node indexes 240,000 fragments of full segments and up to a million of short ones, at 56 bytes each in a B-tree: 20 to 100 MB
of memory. That is the only memory that grows with the data. A restart reads the cell tables of 250 GB, which are 240 MB.

**600 workstations on 10 GbE, at 20 GB/s.**

| | From | Comes to |
|---|---|---|
| CPU | 4 to 6 s for each GB with real sizes at 24 nodes; 21 to 25 s with tiny ones at 600, on a full host | 0.15 to 0.8 of a core on the mean node |
| Mean link | 20 GB/s over 600 | 33 MB/s each way, 3% of a link; 50 MB/s into each reader |
| Busiest link | the busiest sender sent 3.2 to 4.5 times the mean, at 600 to 1,000 nodes | 150 MB/s, 12% of a link |
| A seat | measured at 600 | 7% of a core and 0.23 MB/s, whatever the load |
| Connections | 840 sockets a node in the peak at 600 | at most 2,400 |

So 20 GB/s should hold, with about five times to spare on the busiest node. The limit that we cannot see from here is the switches. Reads take
no account of racks, so nearly every byte crosses the core: 12 Gbit/s each way for each switch of 48. With all 400 readers at wire
speed (480 GB/s), the uplinks would be full long before any node.

**At 10,000 nodes,** in the order in which things break:
1. At 4,096 nodes a seat's table of datagram peers is full, and each renewal starts to cost an extra round trip. That is a constant.
2. A seat needs three quarters of a core, under its node's one lock. Renewals would have to be gathered by deputies, one to a rack.
3. A cold start has every node fetch a map of about 2.5 MB from five seats: 25 GB. Nodes would have to fetch it from each other.
4. The managers of the top directories have everybody on their rolls, and would pass the bound of 2,048 connections.

## Both mounts at 600 nodes on one host
The question was whether the new mount's keeper and errands make a large cluster worse. They do not. Neither mount is near the targets, which are a save p99 under 1 s and no call over 5 s among 1,000 nodes.
These are runs of `scripts/scale --nodes 600 --seconds 20 idle peak` in turn, on a virtual machine of 32 cores. The old mount ran at 849d8bcc, and the new at b9e39ecd.

| Run | Mount | Save p50, p99 | MB/s | Longest call | Lapses | The machine waited for its cores |
|---|---|---|---|---|---|---|
| 1 | Old | No result in 200 s | | | | 697 s |
| 1 | New | 0.59, 26.4 s | 219 | 28.4 s | 15,018 | 270 s |
| 2 | Old | 1.02, 6.9 s | 267 | 13.7 s | 0 | 108 s |
| 2 | New | 0.51, 4.8 s | 707 | 6.8 s | 0 | 50 s |
| 3 | Old | 0.50, 5.5 s | 701 | 11.0 s | 0 | 8 s |
| 3 | New | 0.41, 4.5 s | 799 | 8.0 s | 0 | 7 s |

Only the last pair had a quiet host. An idle node has 24 threads and 14 MB with the new mount, and 17 and 9 MB with the old.
