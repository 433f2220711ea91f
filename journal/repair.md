# Repair: who rebuilds, how fast, and where the room comes from

The first section is reconstructed from the code and its commit messages; no figures were kept from then. The rest was measured
on an 8-core machine with 24 nodes, unless it says otherwise.

## Each node answers for its own slots
The starting design gave each segment a keeper. Instead, the node that is given a slot lists the slot's group and restores what
it lacks. There is no coordinator and nothing on disk, so repair can always start over. The same audit serves a new slot, a reboot
and an emptied disk. A lost node had sixteen slots, so about sixteen *heirs* rebuild it.

Two things were learned early:
- A dead segment must be deleted from all its holders at once. Swept one holder at a time, each part was rebuilt from the
  others as fast as it went.
- A last fragment that never arrives must be noticed without its writer. So whoever stores a fragment asks the next two
  holders about theirs, five seconds later. That costs nothing while nothing is written.

## The pace
**The problem.** Under the peak, with links of 200 Mbit/s, 119 MB took 63 s to rebuild. A workstation holds 80 GB.

**The first guess was wrong.** We took it for a fault of the pacing. It is mostly arithmetic. Rebuilding a byte of an 8+2 stripe moves
eight. At the peak every reader's link is full, so each of those bytes displaces one of a user's. Users may lose 3%, which is 12 MB/s
of 400, and so 1.5 MB/s are rebuilt, plus whatever lands on idle links. No pacing can do much better at 24 such nodes.

**What was at fault.** A busy heir rested fifteen times as long as its last fragment had taken. That had three flaws.
- Most of that time was spent waiting for the slowest source, not using the link.
- "Busy" meant that any user had touched the node within a second. In a studio that is always so, however idle the links.
- Each fragment came as a burst of 8 MB, into a switch port that can queue 20 ms.

**Now** (`intake.rs`) an heir asks in slices of 64 KiB, at an even rate. It takes what others leave of 60% of its incoming link. On a
full link it takes a share: 1.25% (at first 2%) of all the cluster's links divided among sixteen heirs, and never over an eighth. It learns the
link's rate from the most that it has seen arrive, and probes for more unless its user is loading. A segment with no parity left gets half the link.
Cleaning jobs read at the same pace, in a line of their own. Sources need no pacing, because they already send background bytes last.

| `scripts/bench-peak --fault cut --seconds 50` | Lost | Rebuilt in | Survivors meanwhile (MB/s) |
|---|---|---|---|
| No fault | | | 399, 399, 404 |
| Resting fifteen times as long (`a3321ae`, in memory) | 119 MB | 63 s | 373 |
| Even pace, share of 3% (in memory) | 125 MB | 49 s | 370 |
| Share of 2.5% | 124-127 MB | 32, 53 s | 375, 374 |
| Share of 2% | 121-126 MB | 32, 34, 34, 34 s | 373, 376, 372, 376 |

The peak lasts for the first 26 s of each repair, and whatever is left then goes on idle links. The allowance at 24 nodes is 1/24 + 3%,
or 7.2%. That left no slack, so we took the cost apart. Each row is one run on one machine, with the peak going on for 20 s of the repair.

| | MB/s before the repair | During it |
|---|---|---|
| No fault (two builds) | 401; 422 | 400; 416 |
| As above | 391, 391 | 370, 379 |
| No repair traffic at all | 394 | 394 |
| Only each heir's share, with no probe and no use of idle links | 391 | 384 |
| Each of the eight reads paced by itself, and more eager probes | 395, 396 | 362, 364 |
| No probe while the heir's user is loading (two builds) | 409; 403 | 394; 380 |
| And a share of 1.25%, and background bytes at 1/64 of a saving node's link, not 1/32 (chosen) | 424, 408 | 410, 405 |

We had suspected the bursts of eight reads, and that was wrong or at least hidden. Our reading is that a saving node's spare seventh of its link is what all readers wait for, so
background bytes cost their weight there whatever the heirs' share. The last two changes were not measured apart.

**It did not hold up as well as that.** On the final code (`fbd67de`, `scripts/bench-peak --fault cut --seconds 50`), three alternating pairs gave 400, 363 and 360 MB/s during
the repair, against 395, 409 and 389 with no fault. The medians differ by 8%. The machine was noisy: the second of those runs had only 358 before its repair began.
[failover.md](failover.md) has the medians of five.

**The price** is that little is rebuilt while every link is full. Those repairs of 120 to 125 MB took 33 to 34 s, as before, but only because the peak ended after 26 of them. An heir
that reads flat out would need over two minutes (worked out), where it needed 70 s. The stripes are one parity short for that long.

**On lightly used links** (`bench-space death --fill 0.5 --link 1gbit --overwrite-rate 40MB --capacity 512MiB`) the old pace took 28 s
for 288 MB, and the new one 22 s for 366 MB. That was far less than we had hoped. The first estimator gave up for 20 s after one
unlucky probe, which a test with bursty traffic showed (11% of the link, now 45%). On real nodes, fifteen heirs then finished within
9 s, and one still waited out those 20 s: others' traffic was near the first guess of the link's rate, and passed for a full link.
The reader now says when its link is full, so that guess is gone.

**Paying for nothing.** One repair on 12 nodes took from 40 to over 120 s (`scripts/scale --nodes 12 --seconds 14 deaths`, on three overloaded cores).
The meters showed why. For 100 s one node's debt fell by a steady 1 MB/s, while it restored five fragments. The benchmark had deleted its files just after
the slots were listed. Each read was charged to the link before it was sent, also if the answer was "absent", and a slice takes up to ten such reads to give up.
Since nothing arrived, the guess at the link's rate never rose either. Now a read that brings nothing is refunded. In the next run the same step took 21 s, not 105.
Where the deletes do not fall into the listing there is no gain: a pair on cores of their own took 2.5 s before and 12 s after.

**Considered, not built.**
- *Chains, in which each source adds its part and passes it on.* The same eight bytes cross the wire. It only spreads them, and
  a chain is as slow as its slowest link.
- *Rebuilding on nodes whose incoming link is idle,* which then send the heir one byte in eight. At the peak those are the artists'
  nodes, whose outgoing link is the one that matters most.
- *Locally repairable codes* would halve the traffic, for another eighth of disk space and a new stripe format.

**At the studio's size (predicted, not measured).** 600 nodes, 10 GbE, 80 GB lost. Each heir rebuilds 5 GB and so pulls 40 GB.

| Limit | Rate | Time |
|---|---|---|
| An heir that reads flat out all the while | 1/8 of its link, 156 MB/s | 4.3 min |
| An heir with an idle link | 60% of it, 750 MB/s | 53 s, if it has a core to spare |
| A source that saves flat out (about 160 sources, 4 GB each) | 1/64 of its link, 20 MB/s | 3.4 min |

So the rebuild takes about as long as the five minutes for which a node is waited for. It uses 0.3% of the cluster's links, and
slows sixteen nodes by an eighth. With 1 GbE, multiply the times by ten. Small files cost a round trip and an fsync for each
fragment, eight at a time; the cleaner's repacking keeps their number down.

## The room
[room.md](room.md) says where a rebuild finds room on full disks, and what becomes of a slot that has no heir.

The sweeps also found that a group with three disks *replaced by empty ones* waited for them for ever. Heirs now wait only for
nodes that could still return.
